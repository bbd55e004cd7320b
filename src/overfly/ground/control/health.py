"""Which nodes are down, as far as their neighbours' word and their own can show.

Nothing in orbit sends heartbeats. A node is *accused* when a contact with it carries nothing, but that may be the
witness's own fault, or just a missed window. It is *down* once two witnesses agree. Any later word from the node
itself clears it.

An outage cuts all of a node's windows at once. So one that is cut well after a silence shows that the node outlived
that silence, and the two do not add up. A window that was cut stays dead, and planners know nodes and not windows: so
a satellite at one end of it is kept out of new plans until it would have closed.
"""

import copy
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from overfly.model.messages import Silence

NOTICE_S = 20
"""A witness needs up to this long to notice silence."""
AT_ONCE_S = 2 * NOTICE_S
LONE_WITNESS_SILENCES = 3
"""In a sparse fleet there may be only one witness."""
OUTAGES_KEPT = 8


class Outage(NamedTuple):
    since_s: float
    until_s: float


@dataclass(slots=True)
class _Node:
    boot_s: float = 0.0
    heard_s: float = -math.inf
    linked_s: float = -math.inf
    """It had a window up then, which has been cut since."""
    troubled_s: float = -math.inf
    accusations: list[tuple[str, float]] = field(default_factory=list)
    outages: list[Outage] = field(default_factory=list)


class Health:
    def __init__(self, down: dict[str, float]) -> None:
        self._nodes: dict[str, _Node] = {}
        self.down = dict(down)
        """The nodes that are down, and since when."""
        self.accused: dict[str, None] = dict.fromkeys(down)
        """Those, and the nodes that only one witness has found silent."""
        self._cut_until_s: dict[str, float] = {}

    def accuse(self, witness: str, silence: Silence) -> bool:
        """True if this shows that the peer is down."""
        node = self._node(silence.peer)
        node.troubled_s = max(node.troubled_s, silence.at_s)
        self._node(witness).troubled_s = max(self._node(witness).troubled_s, silence.at_s)
        self._cut_until_s[silence.peer] = max(silence.cut_until_s, self._cut_until_s.get(silence.peer, 0))
        if (
            silence.peer in self.down
            or silence.at_s <= node.heard_s
            or self.was_out(witness, silence.at_s, silence.at_s)
        ):
            return False
        if silence.cut_until_s:
            node.linked_s = max(node.linked_s, min(silence.at_s, silence.cut_until_s) - AT_ONCE_S)
        node.accusations = [a for a in (*node.accusations, (witness, silence.at_s)) if a[1] > node.linked_s]
        self.accused[silence.peer] = None
        if len({name for name, _ in node.accusations}) < 2 and len(node.accusations) < LONE_WITNESS_SILENCES:
            return False
        self.down[silence.peer] = min(at_s for _, at_s in node.accusations) - NOTICE_S
        return True

    def hear(self, name: str, boot_s: float, at_s: float) -> bool:
        """Take a sign of life. True if the node is back, or turns out to have restarted."""
        node = self._node(name)
        restarted = boot_s > node.boot_s
        back = name in self.down and at_s > max(
            [self.down[name] + NOTICE_S, *(s for _, s in node.accusations)]
        )
        if restarted or back:
            # A restart that nobody noticed missed no contact, so it is taken to have been brief.
            until_s = boot_s if restarted else at_s
            noticed_s = min((s for _, s in node.accusations), default=until_s)
            since_s = self.down.get(name, noticed_s - NOTICE_S)
            node.outages = [*node.outages[-OUTAGES_KEPT:], Outage(min(since_s, until_s), until_s)]
            node.troubled_s = max(node.troubled_s, until_s)
            node.boot_s = max(node.boot_s, boot_s)
        if back:
            del self.down[name]
        node.heard_s = max(node.heard_s, at_s)
        if name in self.accused and name not in self.down:
            node.accusations = [(witness, s) for witness, s in node.accusations if s > at_s]
            if not node.accusations:
                del self.accused[name]
        return restarted or back

    def cut(self, now_s: float) -> list[str]:
        """The nodes whose witnesses have lost a window with them that is still open."""
        self._cut_until_s = {name: until_s for name, until_s in self._cut_until_s.items() if until_s > now_s}
        return list(self._cut_until_s)

    def supposing(self, down: dict[str, float]) -> "Health":
        """To be read only: how things would be if these nodes also went down, at these times."""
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
        """When it last restarted, or was at either end of a silent contact."""
        node = self._nodes.get(name)
        return node.troubled_s if node else -math.inf

    def was_out(self, name: str, from_s: float, to_s: float) -> bool:
        """Whether the node was, or will be, away at some time in this span."""
        if self.down.get(name, math.inf) <= to_s:
            return True
        node = self._nodes.get(name)
        if node is None or not node.outages:
            return False
        return any(since_s <= to_s and from_s < until_s for since_s, until_s in node.outages)

    def troubled_since(self, name: str, time_s: float) -> bool:
        return name in self.down or (name in self._nodes and self._nodes[name].troubled_s >= time_s)

    def _node(self, name: str) -> _Node:
        if name not in self._nodes:
            self._nodes[name] = _Node()
        return self._nodes[name]
