"""What is left to do of a broken plan, and what it must go on holding meanwhile.

- An output is *available* if each of its pieces is, or will be, at some holder that can be relied on.
- A needed step whose output is not available is placed again, and so is everything that descends from it:
  otherwise a diamond could join two attempts of one step.
- All other tasks, and their outputs' shipments, stay exactly as they are booked.
- Whatever a satellite may do before a new order reaches it stays booked too.
"""

import math
from collections import Counter
from collections.abc import Iterable
from functools import cached_property
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from overfly.model.fleet import GROUND
from overfly.model.job import CAPTURE
from overfly.model.plan import Copy, Output, Progress, Shipment
from overfly.planning.ledger import decode
from overfly.planning.search import RELEASE_S
from overfly.planning.situation import Situation
from overfly.planning.timeline import END, FLAGS, NEVER, PARTS, START, SUNK, TO_THE_END, WHERE, Rows
from overfly.planning.work import Holders, Shape, Work


class Remains:
    def __init__(self, situation: Situation, shape: Shape, progress: Progress) -> None:
        self._situation, self._shape, self._progress = situation, shape, progress
        self.plan = progress.plan
        self.tasks = {task.output.step: task for task in progress.plan.tasks}
        self._held = self._holders()
        self.again = self._to_place_again()
        self.shipments = [
            shipment
            for shipment in progress.shipments
            if self._stands(shipment) or (self._departs(shipment) and shipment.arrival_s > situation.now_s)
        ]
        self.resumable = {
            step
            for step in self.again
            if self.tasks[step].op != CAPTURE
            and (step in progress.waiting or (step in progress.sound and self._unfinished(step)))
        }
        """The steps that keep their attempt, if they stay on their satellite and their inputs keep theirs."""

    def work(self) -> Work:
        shape, index = self._shape, self._situation.fleet.index
        strands = [strand for capture, strand in shape.strands.items() if capture in self.again]
        under_way = (strand for capture, strand in shape.strands.items() if capture not in self.again)
        tails = [[step for step in strand.steps if step.id in self.again] for strand in under_way]
        stock = {
            step: pieces for step, pieces in self._held.items() if step not in self.again and all(pieces)
        }
        guarded = {output.step for output in self.plan.protected} | {shape.job.product}
        guarded.update(step for strand in shape.strands.values() for step in strand.exports)
        return Work(
            shape,
            strands,
            trunk=[step for step in shape.trunk if step.id in self.again],
            tails=[tail for tail in tails if tail],
            stock=stock,
            to_protect=[step for step in self._needed() if step in guarded and step in stock],
            old_nodes={step: index[self.tasks[step].node] for step in self.resumable},
        )

    def bookings(self, hold_until_s: int, shipments: Iterable[Shipment] = ()) -> Rows:
        """All that the new plan takes over. It fits wherever the old plan did.

        The new plan's `shipments` change only when some of these rows end.
        """
        stores = self._stores(hold_until_s, [*self.shipments, *shipments])
        return np.concatenate((self._kept, np.array(stores, np.int32).reshape(-1, 5)))

    def copies(self) -> list[Copy]:
        """Those that stand, and that no task or shipment of the new plan accounts for."""
        explained = {(s.output, self._name(s.destination), p) for s in self.shipments for p in s.pieces}
        copies = []
        for copy in self._progress.copies:
            task = self.tasks[copy.output.step]
            made_here = copy.node == task.node and copy.output.step in self._progress.sound
            pieces = tuple(p for p in copy.pieces if (copy.output, self._name(copy.node), p) not in explained)
            if self._stands(copy) and pieces and not made_here:
                copies.append(Copy(copy.output, pieces, copy.node, copy.ready_s))
        return copies

    def _name(self, node: str) -> str:
        return GROUND if self._situation.fleet.is_station(node) else node

    def _stands(self, thing: Copy | Shipment) -> bool:
        return thing.output == self.tasks[thing.output.step].output and thing.output.step not in self.again

    def _unfinished(self, step: str) -> bool:
        return self.tasks[step].end_s > self._situation.now_s

    def _departs(self, shipment: Shipment) -> bool:
        """Whether it leaves before its source could be told not to send it."""
        return shipment.route[0].start_s < self._told_s(shipment.source)

    def _is_past_recall(self, shipment: Shipment) -> bool:
        """Whether it leaves, or is queued in the radio, by then. A radio is given pieces once their contact opens."""
        queued_s = max(shipment.route[0].opens_s, self.tasks[shipment.output.step].end_s)
        return self._departs(shipment) or queued_s < self._told_s(shipment.source)

    def _told_s(self, node: str) -> float:
        situation = self._situation
        index = situation.fleet.index[node]
        return float(situation.ordered_s[index] if situation.usable[index] else situation.now_s)

    def _holders(self) -> dict[str, list[Holders]]:
        situation = self._situation
        held: dict[str, list[Holders]] = {step: [{} for _ in n] for step, n in self._shape.pieces.items()}
        for copy in self._progress.copies:
            step, grounded = copy.output.step, self._name(copy.node) == GROUND
            node = situation.ground if grounded else situation.fleet.index[copy.node]
            counts = step == self._shape.job.product if grounded else situation.usable[node]
            if counts and copy.output == self.tasks[step].output:
                for holders in (held[step][piece] for piece in copy.pieces):
                    holders[node] = min(math.ceil(copy.ready_s), holders.get(node, math.ceil(copy.ready_s)))
        return held

    def _to_place_again(self) -> set[str]:
        job, again = self._shape.job, set()
        pending = [] if all(self._held[job.product]) else [job.product]
        while pending:
            step = pending.pop()
            if step in self.tasks and step not in again:
                again.add(step)
                pending += job.readers[step]
                pending += (name for name in job.step[step].inputs if not all(self._held[name]))
        return again

    def _needed(self) -> list[str]:
        """The outputs that some step reads whose own output is needed and not yet saved."""
        shape, now_s = self._shape, self._situation.now_s
        unsettled, needed = {shape.job.steps[-1].id}, []
        for step in reversed(shape.steps):
            if unsettled.intersection(shape.job.readers[step.id]):
                needed.append(step.id)
                present = ([n for n, t in holders.items() if t <= now_s] for holders in self._held[step.id])
                saved = all(len(nodes) > 1 or self._situation.ground in nodes for nodes in present)
                if step.id in self.again or not saved:
                    unsettled.add(step.id)
        return needed

    @cached_property
    def _kept(self) -> Rows:
        """The old rows that are still needed. Room for copies at rest is not among them: `_stores` books it anew."""
        situation = self._situation
        old = decode(self.plan.bookings)
        old = old[(old[:, END] > situation.now_s) & (old[:, FLAGS] & TO_THE_END == 0)]
        lanes, pools = old[old[:, PARTS] == 0], old[old[:, PARTS] > 0]
        pools[:, FLAGS] = SUNK
        index, satellites = situation.fleet.index, lanes[:, WHERE] // situation.ledger.lanes_each
        standing = (task for step, task in self.tasks.items() if step in self._progress.sound - self.again)
        slots = {(index[task.node], int(task.start_s)) for task in standing}
        relayed: set[tuple[int, int]] = set()
        for shipment in (*self.shipments, *filter(self._is_past_recall, self.plan.shipments)):
            senders = (shipment.source, *(hop.to for hop in shipment.route[:-1]))
            slots.update((index[s], int(hop.start_s)) for s, hop in zip(senders, shipment.route, strict=True))
            relayed.update((index[a.to], int(b.end_s) + RELEASE_S) for a, b in pairwise(shipment.route))
        given_up = (self.tasks[step] for step in self.again if self._shape.strand_of.get(step) in self.again)
        starts = {(index[task.node], int(task.start_s)) for task in given_up}
        run_anyway = {(node, start_s) for node, start_s in starts if start_s < situation.ordered_s[node]}
        is_too_soon = lanes[:, START] < situation.ordered_s[satellites]
        is_for_orders = pools[:, WHERE] >= situation.ledger.outbox(0)
        holds_data = _among(relayed, pools[:, WHERE], pools[:, END]) | _among(
            run_anyway, pools[:, WHERE], pools[:, START]
        )
        return np.concatenate(
            (
                lanes[_among(slots, satellites, lanes[:, START]) | is_too_soon],
                pools[is_for_orders | holds_data],
            )
        )

    def _stores(self, hold_until_s: int, shipments: list[Shipment]) -> list[tuple[int, int, int, int, int]]:
        """A booking for each copy, from when it or its strand is begun: to the job's end, or until it may be freed."""
        situation, shape = self._situation, self._shape
        left_s: dict[tuple[Output, int], int] = {}
        for shipment in sorted(shipments, key=lambda shipment: -shipment.route[0].end_s):
            left_s.update(
                ((shipment.output, piece), int(shipment.route[0].end_s)) for piece in shipment.pieces
            )
        rows = []
        for step, pieces in self._held.items():
            first = self.tasks[shape.strand_of.get(step) or step]
            ready_s = min((time_s for holders in pieces for time_s in holders.values()), default=0)
            from_s = max(situation.now_s, min(int(first.start_s), ready_s))
            freed_s = self._freed_s(step, left_s)
            until_s, flags = (
                (max(freed_s, from_s + 1), SUNK) if freed_s else (hold_until_s, SUNK | TO_THE_END)
            )
            counts = Counter(node for holders in pieces for node in holders if node != situation.ground)
            for node, count in counts.items():
                parts = situation.parts(count * shape.size_mb[step] / len(pieces))
                rows.append((node, min(from_s, until_s - 1), until_s, parts, flags))
        for copy in self._progress.leftovers:
            step, node = copy.output.step, situation.fleet.index[copy.node]
            parts = situation.parts(len(copy.pieces) * shape.size_mb[step] / len(shape.pieces[step]))
            rows.append(
                (node, min(situation.now_s, hold_until_s - 1), hold_until_s, parts, SUNK | TO_THE_END)
            )
        return rows

    def _freed_s(self, step: str, left_s: dict[tuple[Output, int], int]) -> int | None:
        """When a strand's working output goes, if its exports are sure to be saved. `left_s` has their first hops."""
        strand = self._shape.strands.get(self._shape.strand_of.get(step, ""))
        if strand is None or step in strand.exports or self.again.intersection(strand.exports):
            return None
        saved_s = self._situation.now_s
        for export in strand.exports:
            for piece, holders in enumerate(self._held[export]):
                second_s = sorted([*holders.values(), NEVER, NEVER])[1]
                saved_s = max(saved_s, min(second_s, left_s.get((self.tasks[export].output, piece), NEVER)))
        is_at_its_maker_only = len(set().union(*self._held[step])) <= 1
        return saved_s + RELEASE_S if saved_s < NEVER and is_at_its_maker_only else None


def _among(pairs: set[tuple[int, int]], nodes: Rows, times_s: Rows) -> NDArray[np.bool_]:
    return np.array([pair in pairs for pair in zip(nodes.tolist(), times_s.tolist(), strict=True)], np.bool_)
