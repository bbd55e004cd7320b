"""The failure detector: which nodes are down, as far as their neighbours' reports and their own telemetry show.

Nothing in orbit sends heartbeats. A node is *suspected* when a contact with it carries nothing, but that may be the
witness's own fault, or only a missed contact. It is *down* once two witnesses agree. Any later telemetry from the node
itself clears it. (Suspicion before a verdict is as in SWIM: Das, Gupta and Motivala, 2002.)

An outage breaks all of a node's contacts at once. So a contact that breaks well after an earlier miss shows that the
node was still up after that miss, which then no longer counts against it. A broken contact does not recover, and the
planner can avoid nodes but not single contacts. So the silent satellite is kept out of new plans until the contact's
planned end.
"""

import copy
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from overfly.model.messages import MissedContact
from overfly.model.policy import DetectionPolicy

_OUTAGES_KEPT = 8


class Outage(NamedTuple):
    since_s: float
    until_s: float


@dataclass(slots=True)
class _Node:
    boot_s: float = 0.0
    heard_s: float = -math.inf
    linked_s: float = -math.inf
    """The latest time at which the node was surely up, judging by a contact that worked until it broke."""
    troubled_s: float = -math.inf
    misses: list[tuple[str, float]] = field(default_factory=list)
    """Each peer that has reported a missed contact with this node, and the time of the miss."""
    outages: list[Outage] = field(default_factory=list)


class FailureDetector:
    def __init__(self, policy: DetectionPolicy, down: dict[str, float]) -> None:
        """Start from `down`: the nodes that the previous leader considered down, and since when."""
        self._policy = policy
        self._nodes: dict[str, _Node] = {}
        self.down = dict(down)
        """The nodes that are down, and since when."""
        self.suspected: dict[str, None] = dict.fromkeys(down)
        """The nodes that are down, and those that only one witness has missed."""
        self._broken_until_s: dict[str, float] = {}

    def suspect(self, witness: str, miss: MissedContact) -> bool:
        """Record that `witness` missed a contact with `miss.peer`.

        Return whether that peer is newly considered down.
        """
        node, policy = self._node(miss.peer), self._policy
        node.troubled_s = max(node.troubled_s, miss.at_s)
        self._node(witness).troubled_s = max(self._node(witness).troubled_s, miss.at_s)
        self._broken_until_s[miss.peer] = max(miss.cut_until_s, self._broken_until_s.get(miss.peer, 0))
        if miss.peer in self.down or miss.at_s <= node.heard_s or self.was_out(witness, miss.at_s, miss.at_s):
            return False
        if miss.cut_until_s:
            node.linked_s = max(node.linked_s, min(miss.at_s, miss.cut_until_s) - 2 * policy.notice_s)
        node.misses = [
            (name, at_s) for name, at_s in (*node.misses, (witness, miss.at_s)) if at_s > node.linked_s
        ]
        self.suspected[miss.peer] = None
        if len({name for name, _ in node.misses}) < 2 and len(node.misses) < policy.lone_witness_misses:
            return False
        self.down[miss.peer] = min(at_s for _, at_s in node.misses) - policy.notice_s
        return True

    def hear(self, name: str, boot_s: float, at_s: float) -> bool:
        """Record that node `name`, last started at `boot_s`, was up at `at_s`.

        Return whether this shows that it has restarted, or is back after being down.
        """
        node, notice_s = self._node(name), self._policy.notice_s
        has_restarted = boot_s > node.boot_s
        is_back = name in self.down and at_s > max([self.down[name] + notice_s, *(s for _, s in node.misses)])
        if has_restarted or is_back:
            # If no peer reported a missed contact, assume that the outage before the restart was brief.
            until_s = boot_s if has_restarted else at_s
            noticed_s = min((s for _, s in node.misses), default=until_s)
            since_s = self.down.get(name, noticed_s - notice_s)
            node.outages = [*node.outages[-_OUTAGES_KEPT:], Outage(min(since_s, until_s), until_s)]
            node.troubled_s = max(node.troubled_s, until_s)
            node.boot_s = max(node.boot_s, boot_s)
        if is_back:
            del self.down[name]
        node.heard_s = max(node.heard_s, at_s)
        if name in self.suspected and name not in self.down:
            node.misses = [(witness, s) for witness, s in node.misses if s > at_s]
            if not node.misses:
                del self.suspected[name]
        return has_restarted or is_back

    def with_broken_contact(self, now_s: float) -> list[str]:
        """Return the nodes with which a witness has lost a contact that should still be open."""
        self._broken_until_s = {
            name: until_s for name, until_s in self._broken_until_s.items() if until_s > now_s
        }
        return list(self._broken_until_s)

    def supposing(self, down: dict[str, float]) -> "FailureDetector":
        """Return a read-only copy of the detector in which the nodes in `down` also go down, at the times given."""
        supposed = copy.copy(self)
        supposed.down = down | self.down
        return supposed

    def heard_s(self, name: str) -> float:
        node = self._nodes.get(name)
        return node.heard_s if node else -math.inf

    def boot_s(self, name: str) -> float:
        node = self._nodes.get(name)
        return node.boot_s if node else 0.0

    def troubled_s(self, name: str) -> float:
        """Return when the node last restarted, or was at either end of a missed contact."""
        node = self._nodes.get(name)
        return node.troubled_s if node else -math.inf

    def was_out(self, name: str, from_s: float, to_s: float) -> bool:
        """Return whether node `name` was down, or is expected to be down, at any time from `from_s` to `to_s`."""
        if self.down.get(name, math.inf) <= to_s:
            return True
        node = self._nodes.get(name)
        if node is None or not node.outages:
            return False
        return any(since_s <= to_s and from_s < until_s for since_s, until_s in node.outages)

    def troubled_since(self, name: str, time_s: float) -> bool:
        return name in self.down or self.troubled_s(name) >= time_s

    def _node(self, name: str) -> _Node:
        if name not in self._nodes:
            self._nodes[name] = _Node()
        return self._nodes[name]
