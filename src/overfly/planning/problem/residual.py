"""The residual plan: the steps of a broken plan that must be scheduled again, and the reservations that must stay.

- An output is *available* if each of its pieces is, or will be, at some holder that can be relied on.
- A needed step whose output is not available is placed again, and so is everything that descends from it. Otherwise a
  later step could combine data from two different attempts of the same step.
- All other tasks, and the transfers of their outputs, stay exactly as they are reserved.
- Whatever a satellite may do before a new command reaches it stays reserved too.
- A job's storage on a satellite never shrinks, unless that satellite has reported needing less.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterable
from functools import cached_property
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.artifact import Artifact, Holders
from overfly.model.jobs.job import CAPTURE, unneeded_steps
from overfly.model.jobs.plan import BookedPass, Copy, Output, Progress, Task, Transfer
from overfly.planning.problem.job_graph import Work
from overfly.planning.problem.problem import Problem
from overfly.planning.problem.reopen import deliveries
from overfly.planning.problem.storage import HeldStorage
from overfly.planning.problem.trail import Trail
from overfly.resources import timelines as tl
from overfly.resources.kinds import STORE
from overfly.resources.timelines import NEVER, SUNK, UNTIL_JOB_ENDS, Row, Rows

_Use = tuple[int, int, int, int]
"""Identifies a reservation by its purpose, its step, its node and its start."""


class ResidualPlan:
    def __init__(self, problem: Problem, progress: Progress) -> None:
        self._problem = problem
        self._graph = problem.graph
        self._fleet = problem.fleet
        self.progress = progress
        self.storage = HeldStorage(
            problem.fleet, problem.ledger, progress, problem.now_s, problem.hold_until_s
        )
        self.plan = progress.plan
        self.tasks = {task.output.step: task for task in progress.plan.tasks}
        self._artifacts = self._with_holders()
        self.to_redo = self._steps_to_redo()
        """The steps that must be placed again."""
        self.transfers = [
            transfer
            for transfer in progress.transfers
            if self._stands(transfer) or (self._departs(transfer) and transfer.arrival_s > problem.now_s)
        ]
        """The old plan's transfers that stay in the new plan."""
        self.resumable = {
            step
            for step in self.to_redo
            if self.tasks[step].op != CAPTURE
            and (
                step in progress.waiting
                or (step in progress.sound and self.tasks[step].end_s > problem.now_s)
            )
        }
        """The steps to reschedule that keep their attempt number if their satellite and inputs do not change."""

    def work(self) -> Work:
        """Return the steps that the planner must schedule again, and the existing outputs that they can read."""
        graph, redo = self._graph, self.to_redo
        available = {step: a for step, a in self._artifacts.items() if step not in redo and a.is_available}
        protected = {output.step for output in self.plan.protected} | graph.exports
        return Work(
            graph,
            steps=redo,
            available=available | self._trail.inputs(),
            lasting=available,
            to_protect=[step for step in self._needed() if step in protected and step in available],
            old_nodes={step: self._fleet.index[self.tasks[step].node] for step in self.resumable},
            keeps_tiles=self._problem.request.aim == "make_way",
            running=self._running(),
        )

    def _running(self) -> set[str]:
        """Return the steps that have begun, and whose outputs are still to come."""
        begun = ((step, self._artifacts[step]) for step in self.progress.begun - self.to_redo)
        now_s = self._problem.now_s
        return {step for step, made in begun if made.is_available and min(made.holders[0].values()) > now_s}

    @property
    def is_product_overrunning(self) -> bool:
        """Whether a step that `without_product` would give up is still running, although its slot is over."""
        running = self._running() & {self._graph.job.product, *self._graph.merge}
        return any(self.tasks[step].end_s < self._problem.now_s for step in running)

    @cached_property
    def _trail(self) -> Trail:
        inputs = {
            step: artifact
            for step, artifact in self._artifacts.items()
            if step not in self.to_redo
            and artifact.is_available
            and self.to_redo.intersection(artifact.readers)
        }
        return Trail(self._problem, self.progress, inputs)

    def keeping(self, tasks: Iterable[Task], transfers: Iterable[Transfer]) -> "ResidualPlan":
        """Return this residual plan, with the relays' copies that `tasks` and `transfers` use among its own."""
        progress, used = self.progress, self._trail.used_by(tasks, transfers)
        return (
            ResidualPlan(self._problem, replace(progress, copies=(*progress.copies, *used))) if used else self
        )

    def without(self, captures: Collection[str]) -> "ResidualPlan":
        """Return the residual plan of a repair that takes `captures` again, although their data still exists.

        That data keeps its storage, but no longer has to be sent anywhere.
        """
        return self._without({step for step, root in self._graph.capture_of.items() if root in captures})

    def without_product(self) -> "ResidualPlan | None":
        """Return the residual plan of a repair that makes the product again, so that any tile may be captured again.

        Return None if this one does so already, or if the product is on the ground.
        """
        problem, product = self._problem, self._graph.job.product
        has_landed = all(
            any(node >= problem.satellites and time_s <= problem.now_s for node, time_s in holders.items())
            for holders in self._artifacts[product].holders
        )
        steps = {product, *self._graph.merge}
        return None if has_landed or steps <= self.to_redo else self._without(steps)

    def _without(self, lost: set[str]) -> "ResidualPlan":
        progress, now_s = self.progress, self._problem.now_s
        left = (copy for copy in progress.copies if copy.output.step in lost and copy.ready_s <= now_s)
        progress = replace(
            progress,
            sound=progress.sound - lost,
            waiting=progress.waiting - lost,
            copies=tuple(copy for copy in progress.copies if copy.output.step not in lost),
            leftovers=(*progress.leftovers, *left),
        )
        return ResidualPlan(self._problem, progress)

    @cached_property
    def carried_over(self) -> Rows:
        """The `reservations` while there are no new transfers. They must not be changed."""
        return self.reservations(())

    def reservations(self, new_transfers: Iterable[Transfer]) -> Rows:
        """Return the reservations that carry over from the old plan. They always fit in the ledger in its place.

        If `new_transfers` give a tile's outputs a second copy sooner, the storage of its intermediate outputs is
        released sooner.
        """
        relayed = [
            Copy(transfer.output, transfer.pieces, hop.to, hop.opens_s)
            for transfer in dict.fromkeys(self._going_ahead)
            for hop, onward in pairwise(transfer.route)
            if onward.end_s > self._problem.now_s
        ]
        stores = self._storage([*self.transfers, *new_transfers])
        stores += self.storage.rows_for(self.progress.leftovers) + self.storage.rows_for(relayed, tl.RELAY)
        return np.concatenate((self._kept, tl.to_array(stores)))

    def copies(self) -> list[Copy]:
        """Return the copies of still-valid outputs that no task or transfer of the new plan accounts for."""
        address, explained = self._fleet.address, deliveries(self._fleet, self.transfers)
        copies = []
        for copy in self.progress.copies:
            step = copy.output.step
            made_here = copy.node == self.tasks[step].node and step in self.progress.sound
            pieces = tuple(p for p in copy.pieces if (copy.output, address(copy.node), p) not in explained)
            if self._stands(copy) and pieces and not made_here:
                copies.append(replace(copy, pieces=pieces))
        return copies

    def _stands(self, thing: Copy | Transfer) -> bool:
        """Return whether a copy or transfer is of an output that stays valid, because its step is not being redone."""
        return thing.output == self.tasks[thing.output.step].output and thing.output.step not in self.to_redo

    def _departs(self, transfer: Transfer) -> bool:
        """Return whether the transfer leaves before its source could be told not to send it."""
        return transfer.route[0].start_s < self._told_s(transfer.source)

    def _is_past_recall(self, transfer: Transfer) -> bool:
        """Return whether `transfer` leaves, or is queued in the radio, before a command could cancel it.

        Pieces are queued as soon as they exist and their contact has opened.
        """
        queued_s = max(transfer.route[0].opens_s, self.tasks[transfer.output.step].end_s)
        return self._departs(transfer) or queued_s < self._stopped_s(transfer.source)

    def _stopped_s(self, name: str) -> float:
        """Return until when a node may act on the old plan. No route is booked to tell one that is to be avoided."""
        has_command = self.plan.uplink_s <= self._problem.now_s
        return math.inf if has_command and name in self.progress.leaving else self._told_s(name)

    def _told_s(self, name: str) -> float:
        problem, node = self._problem, self._fleet.index[name]
        return float(problem.commanded_s[node] if problem.usable[node] else problem.now_s)

    def _with_holders(self) -> dict[str, Artifact]:
        """Return each step's output, with the nodes that hold its pieces and that the repair can rely on."""
        problem, artifacts = self._problem, self._graph.artifacts
        held: dict[str, list[Holders]] = {step: [{} for _ in a.pieces] for step, a in artifacts.items()}
        for copy in self.progress.copies:
            step, is_any_station = copy.output.step, self._fleet.address(copy.node) == GROUND
            node = problem.ground if is_any_station else self._fleet.index[copy.node]
            # Nothing goes back to orbit. So an input on the ground is of use only if some station can process it.
            is_of_use = (
                node < problem.satellites or step == self._graph.job.product or problem.stations.can_process
            )
            counts = is_of_use and (is_any_station or problem.usable[node])
            if counts and copy.output == self.tasks[step].output:
                for holders in (held[step][piece] for piece in copy.pieces):
                    holders[node] = min(math.ceil(copy.ready_s), holders.get(node, NEVER))
        return {step: artifacts[step].held_by(holders) for step, holders in held.items()}

    def _steps_to_redo(self) -> set[str]:
        job, artifacts, redo = self._graph.job, self._artifacts, set()
        pending = [] if artifacts[job.product].is_available else [job.product]
        while pending:
            step = pending.pop()
            if step in self.tasks and step not in redo:
                redo.add(step)
                pending += artifacts[step].readers
                pending += (name for name in job.step[step].inputs if not artifacts[name].is_available)
        return redo

    def _needed(self) -> list[str]:
        """Return the steps whose outputs must still be kept, last first."""
        saved = {
            step
            for step, artifact in self._artifacts.items()
            if step not in self.to_redo and self._is_saved(artifact)
        }
        unneeded = unneeded_steps(self._graph.job.readers, saved)
        return [step for step in reversed(self._artifacts) if step not in unneeded]

    def _is_saved(self, artifact: Artifact) -> bool:
        """Return whether each piece of an output is on two nodes by now, or on the ground."""
        problem = self._problem
        present = (
            [node for node, t in holders.items() if t <= problem.now_s] for holders in artifact.holders
        )
        return all(len(nodes) > 1 or problem.ground in nodes for nodes in present)

    @cached_property
    def _kept(self) -> Rows:
        """The old reservations that are still needed, but for the storage of copies, which `_storage` makes anew."""
        old, uses = self.storage.timed_rows(), self._remaining_uses()
        is_load = np.isin(old[:, tl.PURPOSE], (tl.CAPTURE, tl.COMPUTE, tl.PASS))
        old = old[old[:, tl.END] + is_load * self._problem.limits.memory_s > self._problem.now_s]
        nodes = self._problem.ledger.resources.node[old[:, tl.RESOURCE]].tolist()
        rows = zip(tl.from_array(old), nodes, strict=True)
        return tl.to_array([row for row, node in rows if self._is_still_needed(row, node, uses)])

    def _is_still_needed(self, row: Row, node: int, uses: set[_Use]) -> bool:
        purpose, step, start_s = row.purpose, row.step, row.start_s
        match purpose:
            case tl.CAPTURE | tl.COMPUTE | tl.TRANSMIT | tl.LINE:
                return (purpose, step, node, start_s) in uses or start_s < self._problem.commanded_s[node]
            case tl.PASS:
                return self._is_pass_kept(row, node)
            case tl.HOLD | tl.HOLD_INTERMEDIATE:
                # A pipeline that is given up still runs, and needs its storage, until the satellite hears of that.
                is_given_up = self._graph.capture_of.get(self._graph.steps[step].id) in self.to_redo
                return is_given_up and start_s < self._problem.commanded_s[node]
        return purpose == tl.COMMAND

    def _is_pass_kept(self, row: Row, node: int) -> bool:
        """Return whether a booked pass goes ahead, or `node` points for it before it hears."""
        problem, fleet, name = self._problem, self._fleet, self._fleet.names[node]
        if not problem.usable[node]:
            return True
        is_station = fleet.is_station(name)
        told_s = problem.now_s + fleet.settings.command_guard_s if is_station else problem.commanded_s[node]
        return row.start_s - fleet.pointing_s < told_s or any(
            name in (booked.satellite, booked.station) and row.start_s <= booked.start_s < row.end_s
            for booked in self.passes
        )

    @cached_property
    def passes(self) -> list[BookedPass]:
        """The booked passes that a transfer which goes ahead uses, or whose satellites point before they hear."""
        problem, used = self._problem, [transfer.booked_pass for transfer in self._going_ahead]
        unheard = (
            booked
            for booked in self.plan.booked_passes()
            if booked.start_s - self._fleet.pointing_s < self._stopped_s(booked.satellite)
        )
        passes = dict.fromkeys((*filter(None, used), *unheard, *self.plan.unrecalled))
        return [
            booked for booked in passes if booked.end_s + self._fleet.ground_link.repoint_s > problem.now_s
        ]

    @cached_property
    def _going_ahead(self) -> list[Transfer]:
        """The old plan's transfers that stay in the new one, or that can no longer be stopped."""
        return [*self.transfers, *filter(self._is_past_recall, self.plan.transfers)]

    def _remaining_uses(self) -> set[_Use]:
        """Return what the tasks that stand, and the transfers that go ahead, will use."""
        index, position = self._fleet.index, self._graph.position
        uses = {
            (tl.CAPTURE if task.target else tl.COMPUTE, position[step], index[task.node], int(task.start_s))
            for step, task in self.tasks.items()
            if step in self.progress.sound and step not in self.to_redo
        }
        for transfer in self._going_ahead:
            step, sender = position[transfer.output.step], transfer.source
            for hop in transfer.route:
                if self._fleet.is_station(sender):
                    uses.update((tl.LINE, step, index[end], int(hop.start_s)) for end in (sender, hop.to))
                else:
                    uses.add((tl.TRANSMIT, step, index[sender], int(hop.start_s)))
                sender = hop.to
        return uses

    def _storage(self, transfers: list[Transfer]) -> list[Row]:
        """Return a storage reservation for each copy of each output.

        It starts with the step's task, or with the capture for a step of a large tile pipeline. It lasts until the
        output is deleted, or else until it expires.
        """
        problem, graph = self._problem, self._graph
        first_hop_s: dict[tuple[Output, int], int] = {}
        for transfer in sorted(transfers, key=lambda transfer: -transfer.route[0].end_s):
            first_hop_s.update(((transfer.output, p), int(transfer.route[0].end_s)) for p in transfer.pieces)
        rows: list[Row] = []
        for step, artifact in self._artifacts.items():
            capture = graph.capture_of.get(step)
            is_large = capture is not None and problem.is_large(graph.pipelines[capture].size_mb)
            first = self.tasks[capture if capture and is_large else step]
            ready_s = min((time_s for holders in artifact.holders for time_s in holders.values()), default=0)
            from_s = max(problem.now_s, min(int(first.start_s), ready_s))
            until_s, flags = problem.hold_until_s, SUNK | UNTIL_JOB_ENDS
            if freed_s := self._freed_s(step, first_hop_s):
                until_s, flags = max(freed_s, from_s + 1), SUNK
            is_sent = any((self.tasks[step].output, piece) in first_hop_s for piece in artifact.pieces)
            purpose = tl.HOLD_INTERMEDIATE if self._is_intermediate(step) and not is_sent else tl.HOLD
            counts = Counter(
                node for holders in artifact.holders for node in holders if node < problem.satellites
            )
            for node, count in counts.items():
                store = problem.ledger.resources.first[STORE, node]
                parts = problem.parts(node, artifact.size_of(count))
                rows.append(
                    Row(store, min(from_s, until_s - 1), until_s, parts, purpose, graph.position[step], flags)
                )
        return rows

    def _freed_s(self, step: str, first_hop_s: dict[tuple[Output, int], int]) -> int | None:
        """Return when the output of `step`, if it is an intermediate one of a tile pipeline, can be deleted.

        That is shortly after the pipeline's final outputs have a second copy. Return None if the output must be kept
        until the job ends.
        """
        pipeline = self._graph.pipelines.get(self._graph.capture_of.get(step, ""))
        if pipeline is None or not self._is_intermediate(step) or self.to_redo.intersection(pipeline.exports):
            return None
        saved_s = self._problem.now_s
        for export in pipeline.exports:
            for piece, holders in enumerate(self._artifacts[export].holders):
                second_s = sorted([*holders.values(), NEVER, NEVER])[1]
                saved_s = max(
                    saved_s, min(second_s, first_hop_s.get((self.tasks[export].output, piece), NEVER))
                )
        return saved_s + self._problem.policy.transfers.release_s if saved_s < NEVER else None

    def _is_intermediate(self, step: str) -> bool:
        """Return whether the output of `step` is an intermediate one, and only one satellite holds it."""
        holders = set[int]().union(*self._artifacts[step].holders)
        return step not in self._graph.exports and len(holders) <= 1
