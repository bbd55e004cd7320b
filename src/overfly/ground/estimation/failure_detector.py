"""The failure detector: which nodes are down, as far as their neighbours' reports and their own telemetry show.

Nothing in orbit sends heartbeats, so the evidence is missed contacts, and each of those has two ends.

- A node is *suspected* when one witness has missed it, and *down* once two agree. (Suspicion before a verdict is as in
  SWIM: Das, Gupta and Motivala, 2002.) Any later telemetry from the node itself clears it.
- One of the two must have had another contact up, which shows that its own radio worked. Failing that it takes three
  misses, of which no two come in a row from a witness that had no contact at all.
- A witness that misses several peers in a row, which no sound witness has missed, is more likely at fault itself.
  Those misses then count against the witness, and any verdict that rested on them is withdrawn.
- An outage breaks all of a node's contacts at once. So a contact that breaks well after an earlier miss shows that the
  node was still up after that miss, which then no longer counts against it.
- A node that is heard within seconds of two broken contacts has lost only those, and has had no outage.
- Most outages are reboots, which end within minutes. So a node that has just gone down is expected back.

A broken contact does not recover, so no command or repair is routed over it. The silent satellite's other contacts may
have broken too, so it gets no new work until that contact's planned end.
"""

import copy
import math
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from typing import NamedTuple

from overfly.ground.network.messages import Miss
from overfly.model import codec
from overfly.model.fleets.contact import BrokenContact
from overfly.model.messaging.messages import ON_TIME_S, MissedContact
from overfly.model.policy import DetectionPolicy

_OUTAGES_KEPT = 8
_MISSES_KEPT = 8
_RUNS_KEPT = 4


class Outage(NamedTuple):
    """A span in which a node is known to have been out, and that has ended."""

    since_s: float
    until_s: float


@dataclass(slots=True)
class _Node:
    boot_s: float = 0.0
    heard_s: float = -math.inf
    up_s: float = -math.inf
    """The latest time at which the node was surely up. No miss until then counts against it."""
    troubled_s: float = -math.inf
    misses: list[Miss] = field(default_factory=list)
    """The first few missed contacts that count against this node."""
    runs: dict[float, dict[str, MissedContact]] = field(default_factory=dict)
    """The peers that this node has missed in a row, by the time at which a contact had last come up there."""
    outages: list[Outage] = field(default_factory=list)


class Evidence(NamedTuple):
    """All that a failure detector knows."""

    nodes: dict[str, _Node]
    down: dict[str, float]
    suspected: dict[str, None]
    inherited: set[str]
    back_s: dict[str, float]
    broken: frozenset[BrokenContact]


class FailureDetector:
    """Weighs missed contacts and signs of life, and says which nodes are down and when others were."""

    def __init__(
        self, policy: DetectionPolicy, down: dict[str, float], suspicions: Iterable[tuple[str, Miss]] = ()
    ) -> None:
        """Start from what the previous leader knew: the nodes that were `down` and since when, and its `suspicions`."""
        self._policy = policy
        self._nodes: dict[str, _Node] = {}
        self.down = dict(down)
        """The nodes that are down, and since when."""
        self.suspected: dict[str, None] = dict.fromkeys(down)
        """The nodes that are down, and those that only one witness has missed."""
        self._inherited = set(down)
        """The nodes that are down on the previous leader's evidence."""
        self._back_s = {name: since_s + policy.expected_back_s for name, since_s in down.items()}
        """When each node that is down, and has not been given up, is expected back."""
        self._broken: frozenset[BrokenContact] = frozenset()
        self._doubt_s = 0.0
        """How much of the beginning of each past outage does not count."""
        self.changes = 0
        """How many missed contacts and signs of life have been weighed."""
        for name, miss in suspicions:
            self._node(name).misses.append(miss)
            self.suspected[name] = None

    def evidence(self) -> bytes:
        """Return what another detector needs in order to `recall` all that this one knows."""
        return codec.encode(
            Evidence(self._nodes, self.down, self.suspected, self._inherited, self._back_s, self._broken)
        )

    def recall(self, evidence: bytes) -> None:
        self._nodes, self.down, self.suspected, self._inherited, self._back_s, self._broken = codec.decode(
            evidence, Evidence
        )

    def verdicts(self) -> set[tuple[str, float, float]]:
        """Return each known outage, as its node, its start and its end."""
        over = ((name, *outage) for name, node in self._nodes.items() for outage in node.outages)
        return {*over, *((name, since_s, math.inf) for name, since_s in self.down.items())}

    def suspicions(self) -> tuple[tuple[str, Miss], ...]:
        """Return each miss against a node that is not down yet. In a sparse fleet, the next may be an hour away."""
        return tuple(
            (name, miss)
            for name in self.suspected
            if name not in self.down
            for miss in self._nodes[name].misses
        )

    def suspect(self, witness: str, miss: MissedContact) -> list[str]:
        """Record that `witness` missed a contact with `miss.peer`.

        Return the nodes about whose outages this changes the verdict.
        """
        self.changes += 1
        peer, observer = self._node(miss.peer), self._node(witness)
        peer.troubled_s = max(peer.troubled_s, miss.at_s)
        observer.troubled_s = max(observer.troubled_s, miss.at_s)
        if miss.cut_until_s:
            self._broken |= {BrokenContact(witness, miss.peer, miss.cut_until_s)}
        if self.was_out(witness, miss.at_s, miss.at_s):
            return []
        outage = self.latest_outage(witness)
        if (
            outage
            and miss.is_alone
            and miss.linked_s is not None
            and miss.linked_s < outage.until_s < miss.at_s
        ):
            # The witness wrote its telemetry while it was cut off, so its outage lasted longer than that showed.
            observer.outages[-1] = Outage(outage.since_s, miss.at_s)
            return [witness]
        unexplained = self._add_to_run(witness, miss)
        if len(unexplained) >= self._policy.own_fault_misses:
            return self._blame_witness(witness, unexplained, is_alone=miss.is_alone)
        if miss.cut_until_s and miss.peer not in self.down:
            peer.up_s = max(peer.up_s, min(miss.at_s, miss.cut_until_s) - 2 * self._policy.notice_s)
        new = Miss(witness, miss.at_s, miss.linked_s if miss.is_alone else None)
        is_repeat = miss.is_alone and any(
            (old.witness, old.alone_since_s) == (witness, new.alone_since_s) for old in peer.misses
        )
        if len(peer.misses) < _MISSES_KEPT and not is_repeat and new not in peer.misses:
            peer.misses.append(new)
        return [miss.peer] if self._judge(miss.peer) else []

    def is_news(self, name: str, boot_s: float, at_s: float) -> bool:
        """Return whether `hear` would change anything."""
        return boot_s > self.boot_s(name) or at_s > self.heard_s(name)

    def hear(self, name: str, boot_s: float, at_s: float) -> bool:
        """Record that node `name`, last started at `boot_s`, was up at `at_s`.

        Return whether this shows that it has restarted, or is back after being down.
        """
        if not self.is_news(name, boot_s, at_s):
            return False
        self.changes += 1
        node, notice_s = self._node(name), self._policy.notice_s
        has_restarted = boot_s > node.boot_s
        node.boot_s, node.heard_s = max(node.boot_s, boot_s), max(node.heard_s, at_s)
        # If no peer reported a missed contact, assume that the outage before a restart was brief.
        since_s = self.down.get(name, min((miss.at_s for miss in node.misses), default=boot_s) - notice_s)
        lost_only_links = self.may_have_lost_only_links(name) and at_s < node.misses[-1].at_s + ON_TIME_S
        # A contact that was due just before a restart is reported missed just after it.
        node.up_s = max(node.up_s, at_s, boot_s + notice_s if has_restarted else at_s)
        if at_s > since_s + notice_s:
            self._inherited.discard(name)
        is_back = self._judge(name)
        ended = [Outage(min(since_s, boot_s), boot_s)] if has_restarted else []
        if is_back and not lost_only_links and not (has_restarted and boot_s >= since_s):
            ended.append(Outage(since_s, at_s))
        if ended:
            node.outages = [*node.outages[-_OUTAGES_KEPT:], *ended]
            node.troubled_s = max(node.troubled_s, ended[-1].until_s)
        return has_restarted or is_back

    def give_up_overdue(self, now_s: float) -> list[str]:
        """Stop expecting the nodes that should have been back by now, and return them."""
        overdue = [name for name, back_s in self._back_s.items() if back_s <= now_s]
        for name in overdue:
            del self._back_s[name]
        return overdue

    def _add_to_run(self, witness: str, miss: MissedContact) -> list[MissedContact]:
        """Add a miss to those that `witness` has had in a row, and return the ones that no other evidence explains."""
        if miss.linked_s is None:
            return [miss]
        runs = self._node(witness).runs
        run = runs.setdefault(miss.linked_s, {})
        run.setdefault(miss.peer, miss)
        if len(runs) > _RUNS_KEPT:
            del runs[min(runs)]
        return [missed for missed in run.values() if not self._is_explained(missed, witness)]

    def _is_explained(self, miss: MissedContact, witness: str) -> bool:
        """Return whether the peer seems to have been out at the time, without the word of `witness`."""
        peer = self._node(miss.peer)
        others = [other for other in peer.misses if other.witness != witness]
        return (
            miss.peer in self._inherited
            or self._are_enough(others)
            or any(other.alone_since_s is None for other in others)
            or any(
                since_s <= miss.at_s <= until_s + self._policy.notice_s for since_s, until_s in peer.outages
            )
        )

    def _blame_witness(self, witness: str, run: list[MissedContact], *, is_alone: bool) -> list[str]:
        """Count a run of misses against its witness and not against the peers. Return the nodes whose verdict changes.

        A miss beside a contact that worked counts against nobody, since the witness's radio was not dead then.
        """
        since_s = min(miss.linked_s or 0 for miss in run)
        for miss in run:
            peer = self._node(miss.peer)
            peer.misses = [other for other in peer.misses if other.witness != witness or other.at_s < since_s]
        if is_alone:
            self._node(witness).misses += (Miss(miss.peer, miss.at_s, since_s) for miss in run)
        return [name for name in (*(miss.peer for miss in run), witness) if self._judge(name)]

    def _are_enough(self, misses: list[Miss]) -> bool:
        is_vouched_for = any(miss.alone_since_s is None for miss in misses)
        agree = is_vouched_for and len({miss.witness for miss in misses}) >= 2
        return agree or len(misses) >= self._policy.lone_witness_misses

    def _judge(self, name: str) -> bool:
        """Bring the verdict on a node into line with the evidence. Return whether it went down, or ceased to be."""
        node, was_down = self._node(name), name in self.down
        node.misses = [miss for miss in node.misses if miss.at_s > node.up_s]
        is_down = name in self._inherited or self._are_enough(node.misses)
        if is_down or node.misses:
            self.suspected[name] = None
        else:
            self.suspected.pop(name, None)
        if is_down and not was_down:
            self.down[name] = min(miss.at_s for miss in node.misses) - self._policy.notice_s
            self._back_s[name] = self.down[name] + self._policy.expected_back_s
        elif was_down and not is_down:
            del self.down[name]
            self._back_s.pop(name, None)
        return is_down != was_down

    def broken_contacts(self, now_s: float) -> frozenset[BrokenContact]:
        """Return the contacts that a witness has lost, and that should still be open."""
        if over := [contact for contact in self._broken if contact.end_s <= now_s]:
            self._broken = self._broken.difference(over)
        return self._broken

    def supposing(self, down: dict[str, float]) -> "FailureDetector":
        """Return a read-only copy of the detector in which the nodes in `down` also go down, at the times given."""
        supposed = copy.copy(self)
        supposed.down = down | self.down
        supposed._back_s = {name: back_s for name, back_s in self._back_s.items() if name not in down}
        return supposed

    def excusing(self, names: set[str]) -> "FailureDetector":
        """Return a read-only copy in which the nodes in `names` have not been out since they last started."""
        excused = copy.copy(self)
        excused.down = {name: since_s for name, since_s in self.down.items() if name not in names}
        excused._nodes = self._nodes | {
            name: replace(node, outages=[outage for outage in node.outages if outage.until_s <= node.boot_s])
            for name in names
            if (node := self._nodes.get(name))
        }
        return excused

    def beyond_doubt(self, heard: Iterable[str]) -> "FailureDetector":
        """Return a read-only copy with only those outages that the evidence proves.

        Each begins when it was first noticed. A station that is `heard` has none if its witnesses may all have failed.
        """
        sure = self.excusing({name for name in heard if self.doubtful_witnesses(name)})
        sure._doubt_s = self._policy.notice_s
        sure.down = {name: since_s + sure._doubt_s for name, since_s in sure.down.items()}
        return sure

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

    def doubtful_witnesses(self, name: str) -> set[str]:
        """Return the witnesses against a node that is down, if each of them may have been at fault itself."""
        misses = self._node(name).misses if name in self.down else ()
        is_doubtful = all(miss.alone_since_s is not None for miss in misses)
        return {miss.witness for miss in misses if is_doubtful}

    def may_have_lost_only_links(self, name: str) -> bool:
        """Return whether all that puts a node down is two open contacts that have broken. It may have had others."""
        witnesses = [miss.witness for miss in self._nodes[name].misses] if name in self._nodes else []
        cut_from = {contact.witness for contact in self._broken if contact.peer == name}
        return name in self.down and len(witnesses) == 2 and cut_from.issuperset(witnesses)

    def latest_outage(self, name: str) -> Outage | None:
        node = self._nodes.get(name)
        return node.outages[-1] if node and node.outages else None

    def was_out(self, name: str, from_s: float, to_s: float, *, as_relay: bool = False) -> bool:
        """Return whether node `name` was down, or is expected to be down, at any time from `from_s` to `to_s`.

        A relay needs nothing that a restart loses, so `as_relay` counts on the return of a node that is expected back.
        """
        if self.down.get(name, math.inf) <= to_s and not (
            as_relay and self._back_s.get(name, math.inf) <= from_s
        ):
            return True
        node = self._nodes.get(name)
        for since_s, until_s in node.outages if node else ():
            if from_s < until_s and min(since_s + self._doubt_s, until_s) <= to_s:
                return True
        return False

    def troubled_since(self, name: str, time_s: float) -> bool:
        return name in self.down or self.troubled_s(name) >= time_s

    def _node(self, name: str) -> _Node:
        if name not in self._nodes:
            self._nodes[name] = _Node()
        return self._nodes[name]
