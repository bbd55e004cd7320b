"""Reads from a run's record when each node had an injected fault, and when each node started or restarted.

A fault's `begin` is logged after it has taken effect, and its `end` just before it is lifted. So the fault is
certainly active between the two events, and may extend a little beyond them.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from overfly.audit.record import Record
from overfly.audit.tolerance import SKEW_S

KILLS = frozenset({"reboot", "dropout", "rollback", "damage"})
STOPS = KILLS | {"pause"}
NO_CONTACT = STOPS | {"blackout"}
ONE_SHOT = frozenset({"miss", "corrupt"})
TAKE_COPIES = frozenset({"dropout", "rollback", "damage", "corrupt"})
DELAYS = frozenset({"lag", "shard"})
"""These may cost a job time, and nothing else."""
DISTURBANCES = DELAYS | {"noise"}
TROUBLES = STOPS | DISTURBANCES | {"isolate"}
"""At a control site, these may keep ground control from acting."""


@dataclass
class Outage:
    kind: str
    nodes: tuple[str, ...]
    at_s: float
    for_s: float | None
    begin_s: float
    end_s: float = math.inf
    onset_s: float = 0.0
    """For how long before `begin_s` the fault was being brought about, as an operator has declared."""
    links: frozenset[tuple[str, str]] | None = None
    spares_records: bool = False

    def lasts(self, start_s: float, end_s: float) -> bool:
        """Return whether this fault certainly holds from `start_s` to `end_s`."""
        return self.begin_s + SKEW_S < start_s and end_s < self.end_s - SKEW_S

    def blocks(self, sender: str, receiver: str) -> bool:
        """Return whether this partition keeps the messages of one station from another."""
        is_across = (sender in self.nodes) != (receiver in self.nodes)
        return is_across and (self.links is None or (sender, receiver) in self.links)

    @property
    def for_good(self) -> bool:
        return self.for_s is None and self.kind not in ONE_SHOT

    @property
    def struck_s(self) -> float:
        return self.end_s if self.kind in ONE_SHOT else self.begin_s - self.onset_s

    def __str__(self) -> str:
        return f"the {self.kind} of {', '.join(self.nodes)} ({self.begin_s:.1f} to {self.end_s:.1f} s)"


class Outages:
    def __init__(self, record: Record) -> None:
        self.all: list[Outage] = []
        self._of: defaultdict[str, list[Outage]] = defaultdict(list)
        self._starts: defaultdict[str, list[float]] = defaultdict(list)
        begun: dict[tuple[str, tuple[str, ...], float, float | None], list[Outage]] = {}
        for event in record.faults:
            name = (event.kind, event.nodes or (event.node,), event.at, event.for_s)
            if event.phase == "begin":
                # A replaced host plays a fault again. That must not reopen the one that has ended.
                unended = [other for other in begun.get(name, ()) if other.end_s == math.inf]
                onset_s = 0.0 if event.struck_s is None else event.t - event.struck_s
                outage = Outage(*name, event.t, math.inf, onset_s, event.links, event.spares_records)
                begun[name] = [*unended, outage]
                self.all.append(outage)
                for node in outage.nodes:
                    self._of[node].append(outage)
            else:
                for outage in begun.get(name, ()):  # Partitions can be just alike.
                    outage.end_s = event.t
        self._disturbed: defaultdict[str, list[Outage]] = defaultdict(list)
        for it in record.disturbances:
            outage = Outage(it.kind, it.nodes, it.t, it.for_s, it.t, it.t + it.for_s)
            for node in outage.nodes:
                self._disturbed[node].append(outage)
        for start in record.starts:
            self._starts[start.node].append(start.t)
        self.records_lost_s = math.inf
        """When at least half of the control sites had first lost their disks at once.

        Promise 1 does not apply from then.
        """
        self.without_control: list[tuple[float, float]] = []
        """The spans from the loss of a majority of the control sites until all of them are back."""
        self._follow_control(record.fleet.sites)

    def of(self, node: str) -> list[Outage]:
        return self._of.get(node, [])

    def causes(self, nodes: Iterable[str], by_s: float) -> list[tuple[str, Outage]]:
        """Return each fault or disturbance that had struck one of `nodes` by `by_s`, with that node."""
        return [
            (node, outage)
            for node in nodes
            for outage in (*self.of(node), *reversed(self._disturbed.get(node, ())))
            if outage.struck_s <= by_s
        ]

    def during(self, node: str, start_s: float, end_s: float, kinds: Collection[str]) -> list[Outage]:
        """Return the faults of `node` of the given `kinds` that overlap the interval from `start_s` to `end_s`."""
        return [o for o in self.of(node) if o.begin_s < end_s and o.end_s > start_s and o.kind in kinds]

    def throughout(self, node: str, start_s: float, end_s: float, kinds: Collection[str]) -> Outage | None:
        """Return a fault of `node`, of one of `kinds`, that certainly lasts from `start_s` to `end_s`, or None."""
        for outage in self.of(node):
            if outage.kind in kinds and outage.lasts(start_s, end_s):
                return outage
        return None

    def seconds(self, node: str, start_s: float, end_s: float, kinds: Collection[str]) -> float:
        """Return for how many seconds between `start_s` and `end_s` the node had faults of the given `kinds`."""
        overlapping = self.during(node, start_s, end_s, kinds)
        return sum(min(o.end_s, end_s) - max(o.begin_s, start_s) for o in overlapping)

    def life(self, node: str, time_s: float) -> int:
        """Return how many times `node` has started by `time_s`. Each start begins a new *life* of the node."""
        return bisect_right(self._starts[node], time_s)

    def next_start_s(self, node: str, time_s: float) -> float:
        return min(self._starts[node][self.life(node, time_s) :], default=math.inf)

    def death(self, node: str, life: int) -> tuple[float, str] | None:
        """Return the time and the kind of the fault that killed `node` after its start number `life`.

        Return None if the node was not killed, or if it has not restarted yet and may still have its data.
        """
        starts = self._starts[node]
        born_s = starts[life - 1] if life else -math.inf
        next_s = starts[life] if life < len(starts) else math.inf
        kills = [o for o in self.of(node) if o.kind in KILLS and born_s - SKEW_S < o.begin_s < next_s]
        kills = [o for o in kills if o.end_s > born_s + SKEW_S]
        # Of several kills with no start in between, the one that does most harm to the disk counts.
        for kind in ("dropout", "rollback", "damage", "reboot"):
            for kill in kills:
                if kill.kind == kind and (next_s < math.inf or kind == "dropout" or kill.for_good):
                    return kill.begin_s, kind
        return (next_s, "reboot") if next_s < math.inf else None

    def control_is_out(self, time_s: float, grace_s: float) -> bool:
        return time_s >= self.records_lost_s or any(
            start_s <= time_s <= end_s + grace_s for start_s, end_s in self.without_control
        )

    def _follow_control(self, sites: tuple[str, ...]) -> None:
        faults = [o for o in self.all if o.kind in STOPS | {"isolate"} and set(o.nodes) & set(sites)]
        since_s = None
        for time_s in sorted({t for o in faults for t in (o.begin_s, o.end_s)}):
            holding = [o for o in faults if o.begin_s <= time_s < o.end_s]
            stopped = {o.nodes[0] for o in holding if o.kind in STOPS}
            wiped = {o.nodes[0] for o in holding if o.kind in KILLS - {"reboot"}}
            cuts = [o.nodes for o in holding if o.kind == "isolate"]
            sides = [tuple(site in cut for cut in cuts) for site in sites if site not in stopped]
            if 2 * len(wiped) >= len(sites):
                self.records_lost_s = min(self.records_lost_s, time_s)
            if since_s is None and 2 * max(map(sides.count, sides), default=0) <= len(sites):
                since_s = time_s
            elif since_s is not None and not holding:
                self.without_control.append((since_s, time_s))
                since_s = None
