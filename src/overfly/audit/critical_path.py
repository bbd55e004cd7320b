"""Where a delivered job's wait went, read from the record of a run.

The critical path is walked back from the delivery: the product's last piece to the step that made it, that
step to the input that was whole there last, and so on to a capture and its order. Its legs cover the wait
exactly, without gap or overlap.

A wait at a node is *repair* up to the moment when that node restarted, or took in the orders of a new plan.
A holder's own detour leaves no such sign, so it counts as gathering or downlink.
"""

from bisect import bisect_right
from collections.abc import Collection, Iterable
from typing import Literal, NamedTuple, get_args

from overfly.audit.events import Booked, Captured, Computed, Delivered, Kept, Ordered, Output, Stored
from overfly.audit.job_log import JobLog
from overfly.audit.tolerance import SIZE_MB, SKEW_S
from overfly.model.fleet import Fleet

Part = Literal["order", "look", "queue", "work", "gathering", "downlink", "repair"]
"""`order` includes admission, and `look` the capture itself. `queue` and `work` are a processor's."""
PARTS: tuple[Part, ...] = get_args(Part)


class Leg(NamedTuple):
    part: Part
    step: str
    node: str
    """Where the work or the data was."""
    from_s: float
    until_s: float


def critical_path(log: JobLog, fleet: Fleet) -> list[Leg]:
    """In order of time. Empty unless the record shows the job's delivery and every step on the way."""
    deliveries = log.all(Delivered)
    if log.job is None or log.ending != "delivered" or not deliveries:
        return []
    walk, product = _Walk(log), log.job.product
    output = Output(product, deliveries[0].attempts.get(product, 0))
    walk.carry("downlink", walk.last_piece([output], {s.name for s in fleet.stations}, log.ended_s))
    while isinstance(made := log.made.get(output), Computed):
        walk.back("work", made.step, made.node, made.start)
        inputs = [Output(*named) for named in made.inputs.items()]
        piece = walk.last_piece(inputs, {made.node}, made.start)
        if piece is None:
            return []
        walk.wait("queue", made.step, made.node, piece.t)
        walk.carry("gathering", piece)
        output = piece.output
    if made is None:
        return []
    walk.order(made)
    return walk.legs[::-1]


def time_spent_s(legs: Iterable[Leg]) -> dict[Part, float]:
    spent_s = dict.fromkeys(PARTS, 0.0)
    for leg in legs:
        spent_s[leg.part] += leg.until_s - leg.from_s
    return spent_s


class _Walk:
    """Goes back in time from the delivery, and never forward: clocks may disagree a little."""

    def __init__(self, log: JobLog) -> None:
        self.legs: list[Leg] = []
        self._log = log
        self._now_s = log.ended_s
        self._plans = log.all(Booked)
        replanned_s = self._plans[1].t if len(self._plans) > 1 else log.ended_s
        # An order of the first plan may be slow on its way up, and is no sign of repair.
        again = (order for order in log.all(Ordered) if order.t >= replanned_s and order.revision != 1)
        self._resumptions: list[Ordered | Kept] = [*again, *log.all(Kept)]

    def back(self, part: Part, step: str, node: str, to_s: float) -> None:
        to_s = max(to_s, self._log.start_s)
        if to_s < self._now_s:
            self.legs.append(Leg(part, step, node, to_s, self._now_s))
            self._now_s = to_s

    def wait(self, part: Part, step: str, node: str, since_s: float) -> None:
        resumed_s = (e.t for e in self._resumptions if e.node == node and since_s < e.t <= self._now_s)
        self.back(part, step, node, max(resumed_s, default=since_s))
        self.back("repair", step, node, since_s)

    def last_piece(self, outputs: Collection[Output], nodes: Collection[str], by_s: float) -> Stored | None:
        """The piece that completed these outputs there. A piece that comes twice counts when it first did."""
        firsts: dict[tuple[Output, float], Stored] = {}
        for piece in self._log.all(Stored):
            if piece.node in nodes and piece.t <= by_s + SKEW_S and piece.output in outputs:
                firsts.setdefault((piece.output, piece.offset_mb), piece)
        return max(firsts.values(), key=lambda piece: piece.t, default=None)

    def carry(self, part: Part, piece: Stored | None) -> None:
        """Follow a piece back, holder by holder, to where it was made."""
        if piece is None:
            return
        self.back(part, piece.step, piece.node, piece.t)
        output, byte_mb = piece.output, piece.offset_mb + SIZE_MB
        copies = [
            copy
            for copy in self._log.all(Stored)
            if copy.output == output and copy.offset_mb <= byte_mb < copy.offset_mb + copy.size_mb
        ]
        passed = {piece.node}
        while piece.source not in passed and (held := [c for c in copies if c.node == piece.source]):
            piece = held[0]
            passed.add(piece.node)
            self.wait(part, piece.step, piece.node, piece.t)
        if made := self._log.made.get(output):
            self.back(part, made.step, made.node, made.t)

    def order(self, capture: Captured) -> None:
        """All that came before the plan that asked for this capture is repair, if that was not the first."""
        step, node = capture.step, capture.node
        known = self._plans[: bisect_right(self._plans, capture.start, key=lambda plan: plan.t)]
        asking = next((plan for plan in known if plan.revision == capture.attempt), None)
        asking = asking or next((plan for plan in known if node in plan.nodes), None)
        asked_s = asking.t if asking else self._log.start_s
        orders = (o.t for o in self._log.all(Ordered) if o.node == node and o.t >= asked_s - SKEW_S)
        self.back("look", step, node, min(next(orders, asked_s), capture.start))
        if asking and asking is not known[0]:
            self.back("order", step, node, asked_s)
            self.back("repair", step, node, known[0].t)
        self.back("order", step, node, self._log.start_s)
