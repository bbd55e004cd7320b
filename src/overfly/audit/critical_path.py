"""Finds the critical path of a delivered job in the record of a run, to show where its latency came from.

The path is followed backward from the delivery: from the product's last piece to the step that made it, from that
step to the input that arrived last, and so on to a capture and its command. Its legs cover the latency exactly,
without gap or overlap.

Time spent waiting at a node counts as *repair* until that node restarted, or received a new plan that changed what
the step was waiting for. A holder's own detour leaves no such event, so it counts as gathering or downlink. Time in
which all of a node's processors were busy is always a *queue*.
"""

from bisect import bisect_right
from collections.abc import Collection, Iterable
from typing import NamedTuple

from overfly.audit.events import Booked, Captured, Computed, Delivered, Kept, Ordered, Output, Stored
from overfly.audit.job_log import JobLog
from overfly.audit.tolerance import SIZE_MB, SKEW_S
from overfly.model.fleets.fleet import Fleet
from overfly.model.operations.latency import PARTS, Part


class Leg(NamedTuple):
    part: Part
    step: str
    node: str
    """The node where the work or the data was."""
    from_s: float
    until_s: float


def critical_path(log: JobLog, fleet: Fleet) -> list[Leg]:
    """Return the critical path of a delivered job, as consecutive legs from its start to its delivery.

    The list is empty unless the record shows the delivery and every step before it.
    """
    deliveries = log.all(Delivered)
    if log.job is None or log.ending != "delivered" or not deliveries:
        return []
    walk, product = _Walk(log, fleet), log.job.product
    output = Output(product, deliveries[0].attempts.get(product, 0))
    walk.carry("downlink", walk.last_piece([output], {s.name for s in fleet.stations}, log.ended_s))
    while isinstance(made := log.made.get(output), Computed) and made.inputs:
        walk.back("work", made.step, made.node, made.start)
        inputs = [Output(*named) for named in made.inputs.items()]
        piece = walk.last_piece(inputs, {made.node}, made.start)
        if piece is None:
            return []
        walk.queue(made.step, made.node, piece.t)
        walk.carry("gathering", piece)
        output = piece.output
    if made is None:
        return []
    walk.command(made)
    return walk.legs[::-1]


def time_spent_s(legs: Iterable[Leg]) -> dict[Part, float]:
    """Return the total time of the legs of each kind."""
    spent_s = dict.fromkeys(PARTS, 0.0)
    for leg in legs:
        spent_s[leg.part] += leg.until_s - leg.from_s
    return spent_s


class _Walk:
    """Builds a job's critical path by walking backward in time from its delivery.

    The walk never steps forward, even if clock skew puts two events out of order.
    """

    def __init__(self, log: JobLog, fleet: Fleet) -> None:
        self.legs: list[Leg] = []
        self._log, self._fleet = log, fleet
        self._now_s = log.ended_s
        self._plans = log.all(Booked)
        replanned_s = self._plans[1].t if len(self._plans) > 1 else log.ended_s
        first = (self._plans[0].revision if self._plans else None) or 1
        # A command of the first plan may be slow on its way up, and is no sign of repair.
        again = (
            command for command in log.all(Ordered) if command.t >= replanned_s and command.revision != first
        )
        self._resumptions: list[Ordered | Kept] = [*again, *log.all(Kept)]

    def back(self, part: Part, step: str, node: str, to_s: float) -> None:
        """Add a leg from `to_s` to the walk's current time, and move the walk to `to_s`, if that is earlier."""
        to_s = max(to_s, self._log.start_s)
        if to_s < self._now_s:
            goes_on = bool(self.legs) and part == "queue" and self.legs[-1][:3] == (part, step, node)
            self.legs.append(Leg(part, step, node, to_s, self.legs.pop().until_s if goes_on else self._now_s))
            self._now_s = to_s

    def wait(self, part: Part, step: str, node: str, since_s: float) -> None:
        """Add the legs for the time that `step` waited at `node` since `since_s`.

        The time before the node last restarted or got new orders for it counts as `repair`, and the rest as `part`.
        """
        self.back(part, step, node, self._resumed_s(part, step, node, since_s))
        self.back("repair", step, node, since_s)

    def queue(self, step: str, node: str, since_s: float) -> None:
        """Add the legs for the wait for a processor as `wait` does, but with no repair while none was free."""
        self.back("queue", step, node, self._resumed_s("queue", step, node, since_s))
        changes = [
            change
            for start_s, end_s in self._log.steps_at.get(node, ())
            if end_s > since_s and start_s < self._now_s
            for change in ((end_s, 1), (start_s, -1))
        ]
        busy, processors = 0, self._fleet.capabilities[node].processors
        for time_s, change in (*sorted(changes, reverse=True), (since_s, 0)):
            self.back("queue" if busy >= processors else "repair", step, node, max(time_s, since_s))
            busy += change

    def _resumed_s(self, part: Part, step: str, node: str, since_s: float) -> float:
        """Return when the node last restarted, or got a new slot for the step or for its output, or else `since_s`."""
        resumed_s = since_s
        for event in (e for e in self._resumptions if e.node == node and since_s < e.t <= self._now_s):
            changed = (
                (event.tasks if part == "queue" else event.transfers) if isinstance(event, Ordered) else None
            )
            resumed_s = max(resumed_s, event.t) if changed is None or step in changed else resumed_s
        return resumed_s

    def last_piece(self, outputs: Collection[Output], nodes: Collection[str], by_s: float) -> Stored | None:
        """Return the `stored` event of the last piece of `outputs` to reach any of `nodes` by `by_s`, or None.

        If a piece arrived more than once, only its first arrival counts.
        """
        firsts: dict[tuple[Output, float], Stored] = {}
        for piece in self._log.all(Stored):
            if piece.node in nodes and piece.t <= by_s + SKEW_S and piece.output in outputs:
                firsts.setdefault((piece.output, piece.offset_mb), piece)
        return max(firsts.values(), key=lambda piece: piece.t, default=None)

    def carry(self, part: Part, piece: Stored | None) -> None:
        """Add a leg for each hop that `piece` took, going backward to the node that made it."""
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

    def command(self, capture: Captured | Computed) -> None:
        """Add the legs from the job's start to `capture`: the command's uplink, and the wait for the access window.

        If a revised plan asked for the capture, the time between the first plan and that one counts as `repair`. The
        time for which commands are held back on purpose, until shortly before the capture, counts as `access`.
        So does the wait for another job's product.
        """
        step, node = capture.step, capture.node
        known = self._plans[: bisect_right(self._plans, capture.start, key=lambda plan: plan.t)]
        asking = next((plan for plan in known if plan.revision == capture.attempt), None)
        asking = asking or next((plan for plan in known if node in plan.nodes), None)
        asked_s = asking.t if asking else self._log.start_s
        commands = (o.t for o in self._log.all(Ordered) if o.node == node and o.t >= asked_s - SKEW_S)
        self.back("access", step, node, min(next(commands, asked_s), capture.start))
        if asking and asking.uplink_s and asking.uplink_s > asked_s:
            self.back("command", step, node, asking.uplink_s)
            self.back("access", step, node, asked_s)
        if asking and asking is not known[0]:
            self.back("command", step, node, asked_s)
            self.back("repair", step, node, known[0].t)
        self.back("command", step, node, self._log.start_s)
