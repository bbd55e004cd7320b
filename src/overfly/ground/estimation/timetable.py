"""Walks through one job's plan, to find where its data is and will be, and where the plan *breaks*.

The plan is a timetable, and it is taken to hold wherever nothing contradicts it. Three things can: an outage of a
node when the plan needs it, a new orbit, and telemetry that shows otherwise. A wrong estimate costs only time.
A repair that is built on it sends commands, the satellites answer with telemetry, and that corrects the estimate.

Lateness is no loss. A step is *behind* if its satellite says so, or if its inputs are. That is carried forward through
the later steps and transfers, and breaks the plan only where a piece would not get across before its contact closes.
But what has slipped once slips again. So a repair may be built on an estimate that adds *slack* to such a step's end.

Nor is lag a loss. A line never closes, and a station runs a late step in the first gap, so what has reached the ground
goes on without its slots. While stations lag, a repair would only book slots that are lost in turn, and add to the lag.
So a *patient* estimate takes such work to be on time, unless a station fails or the patience runs out.
A station whose passes fail while its heartbeats still come has then lost those passes, and not its line or its steps.
"""

import math
import sys
from collections.abc import Collection
from itertools import repeat
from typing import NamedTuple

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.plan_index import Leg
from overfly.ground.estimation.telemetry import JobTelemetry, SatelliteReport
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.plan import Output, Plan, Task, Transfer, hops_of
from overfly.model.messaging.messages import ON_TIME_S, REPORT_PIECES_S, Detour
from overfly.model.timeouts import SILENT_WALL_S

_NEVER = repeat(math.inf)


class Outlook(NamedTuple):
    """What an estimate assumes, beyond what has been reported."""

    leaving: dict[str, float] | None = None
    """The nodes that will go down, and when."""
    is_hopeful: bool = False
    """Whether the detours of pieces that were merely late count. That can spare a repair, but none is built on it."""
    patience_s: float = 0
    """How late work on the ground may be. No repair is built on that either."""
    slack_s: float = 0
    """How much later than its node has said a step will end, if it is behind."""
    needs_proof: bool = False
    """Whether an outage counts only as far as it is beyond doubt. No repair is built on that."""


class NodeFailed(NamedTuple):
    """A node was out when the plan needed it, or has not done its part."""

    node: str


class MissedSlot(NamedTuple):
    """A task has not run in its slot, so its command may have been late or lost."""

    task: Task


class MissingInputs(NamedTuple):
    """A task has not run, and its node may never have had its inputs."""

    task: Task


class NeverCame(NamedTuple):
    """A transfer's destination has not reported pieces that are due."""

    transfer: Transfer


class Unconfirmed(NamedTuple):
    """An output has not arrived, and may never have been made."""

    output: Output


Break = NodeFailed | MissedSlot | MissingInputs | NeverCame | Unconfirmed


class Timetable:
    """What has become of each task and transfer of a plan, and what will. Nothing changes once it is built."""

    def __init__(
        self,
        state: FleetState,
        plan: Plan,
        telemetry: JobTelemetry,
        outlook: Outlook,
    ) -> None:
        self._patience_s, self._slack_s = outlook.patience_s, outlook.slack_s
        self._is_hopeful = outlook.is_hopeful and state.allowance_s > 0
        self._fleet, self.plan, self._telemetry, self._now_s = state.fleet, plan, telemetry, state.now_s
        self._holders, self._index = telemetry.holders, telemetry.index(plan)
        self._unreachable = state.unreachable_stations()
        leaving = outlook.leaving
        if silent := self._holders.silent():
            leaving = (leaving or {}) | silent
        detector = state.detector
        if not any(task.target for task in plan.tasks):  # As in `FleetState.to_avoid_for`.
            detector = detector.excusing(
                set(filter(state.fleet.is_station, detector.down)) - self._unreachable
            )
        self.detector = detector.supposing(leaving) if leaving else detector
        if outlook.needs_proof:
            self.detector = self.detector.beyond_doubt(state.fleet.station_names - self._unreachable)
        self._radios = self.detector
        """Tells which stations cannot take a pass."""
        if outlook.patience_s:
            heard = {station.name for station in state.fleet.stations}.difference(leaving or ())
            self.detector = self._radios.excusing(heard)
        from_s, was_out = self._index.carried_from_s, self._radios.was_out
        self._troubled = {node for node in self._index.carriers if was_out(node, from_s, sys.float_info.max)}
        """Only a transfer that uses one of these nodes can have met an outage."""
        self._troubled |= self._unreachable
        self._detoured = {detour.output for detour in telemetry.detours.values()}
        self._on_ground = telemetry.holders.on_ground()
        self._read_s = state.read_s
        self._reported_by_s = self._read_s - max(REPORT_PIECES_S + ON_TIME_S, state.wall(SILENT_WALL_S))
        """A station that takes commands has reported each piece that it had by this time."""
        self._contacts, self._allowance_s = state.contacts, state.allowance_s
        self._lost = state.losses(plan)
        self.counts = self._index.counts
        self._product = plan.tasks[-1].output
        self.ready_s: dict[Output, dict[str, dict[int, float]]] = {output: {} for output in self.counts}
        """The time from which each node holds each piece, by output, node and piece."""
        self.detours_s: dict[int, float] = {}
        """When each piece of the product that is on a detour should reach the ground."""
        self.sound: set[str] = set()
        """The steps that have run, or will."""
        self.waiting: set[str] = set()
        """The steps that have missed their slots, and still wait at a node that is up."""
        self.transfers: list[Transfer] = []
        """The transfers that bring all their pieces."""
        self.supplied: list[Transfer] = []
        """The transfers whose source has their pieces in time, whatever becomes of them on the way."""
        self.behind: set[Output] = set()
        self._unsupplied: set[Output] = set()
        """The outputs that wait for another job's product, which is late. That is no failure of their nodes."""
        self._free_s: dict[tuple[str, str, float], float] = {}
        """Until when the job's late pieces take up each contact, by its sender, its receiver and its start."""
        self.breaks: list[Break] = []
        self._follow_timetable()

    def _follow_timetable(self) -> None:
        """Walk through the plan's tasks and transfers, and record which will succeed and where their data will be."""
        self._follow_detours()
        for copy in self.plan.copies:
            if copy.output in self.counts:
                due_s = copy.ready_s + self._fleet.policy.detection.unreported_s
                self._expect(copy.output, copy.pieces, copy.node, copy.ready_s, due_s)
        legs, listed = self._index.legs, self._holders.listed()
        for task in self.plan.tasks:
            self._follow_task(task)
            self._add_reported(task.output, listed.get(task.output, ()))
            for leg in legs.get(task.output, ()):
                self._follow_transfer(leg)

    def _follow_detours(self) -> None:
        """Expect the pieces of the product that are on detours to the ground, and are not yet overdue.

        A detour gets only idle link time, and often fails. So these can spare the job a repair, but no repair counts on
        them. Any other detour round a failure counts only once it has arrived, since waiting for it costs more than a
        repair does.
        """
        policy = self._fleet.policy.detection
        for detour in self._telemetry.detours.values():
            is_going_down = detour.output == self._product and self._fleet.is_on_ground(detour.destination)
            if is_going_down and detour.arrival_s is not None:
                arrival_s = self._follow_detour(detour)
                if self._read_s <= arrival_s + policy.unreported_s < math.inf:
                    self.detours_s[detour.piece] = min(arrival_s, self.detours_s.get(detour.piece, math.inf))

    def _follow_task(self, task: Task) -> None:
        output, node = task.output, task.node
        end_s = self._telemetry.ends_s.get(output, task.end_s)
        report = self._telemetry.satellites.get(node)
        if self._telemetry.sources and self._is_unsupplied(task):
            return
        if self._patience_s and self._is_awaited(task, end_s):
            self.sound.add(output.step)
            self._place(output, node, dict.fromkeys(range(self.counts[output]), task.end_s))
            return
        if report and output in report.behind:
            self.behind.add(output)
            end_s += 0 if output in self._telemetry.made else self._slack_s
        if output not in self._telemetry.ends_s and (output in self.behind or self._has_late_inputs(task)):
            end_s = self._late_end_s(task, report)
        if self._lost.captures and task in self._lost.captures and output not in self._telemetry.ends_s:
            self.breaks.append(NodeFailed(node))
            return
        if output not in self._telemetry.made:
            restarted = self.detector.boot_s(node) > task.issued_s
            if (
                self._telemetry.is_dropped(output)
                or restarted
                or self.detector.down.get(node, math.inf) < (end_s if end_s < math.inf else task.end_s)
            ):
                self.breaks.append(NodeFailed(node))
                # An outage that began only after the slot does not explain why the task has not run.
                is_refused = self._telemetry.is_dropped(output) and not restarted
                if is_refused or not self.detector.was_out(node, task.issued_s, task.end_s):
                    self.breaks += MissedSlot(task), MissingInputs(task)
                return
            if output not in self._telemetry.ends_s:
                is_behind = output in self.behind
                missed = not is_behind and report is not None and report.at_s > task.start_s + ON_TIME_S
                if missed or (end_s == math.inf if is_behind else not self.has_inputs(task)):
                    if missed:
                        self.breaks += NodeFailed(node), MissedSlot(task)
                    if task.target is None and node not in self.detector.down:
                        self.waiting.add(output.step)
                    return
        if end_s > task.end_s + ON_TIME_S and output not in self.behind:
            self.breaks.append(MissedSlot(task))
        self.sound.add(output.step)
        ready_s = task.end_s if abs(end_s - task.end_s) <= ON_TIME_S else end_s
        if self._is_still_running(task, report):
            self._place(output, node, dict.fromkeys(range(self.counts[output]), ready_s))
        else:
            self._expect(output, range(self.counts[output]), node, ready_s, end_s + 1)

    def _is_still_running(self, task: Task, report: SatelliteReport | None) -> bool:
        """Return whether a station's latest word is that the step runs. The end that it gave was only a guess."""
        output, telemetry = task.output, self._telemetry
        if report is None or output in telemetry.made or not self._fleet.is_station(task.node):
            return False
        return report.at_s < telemetry.ends_s.get(output, -math.inf)

    def _is_unsupplied(self, task: Task) -> bool:
        """Return whether the task only waits for a late source, at a node that is well, and note that."""
        output, telemetry = task.output, self._telemetry
        if output in telemetry.ends_s or (
            self._unsupplied.isdisjoint(task.inputs) and not telemetry.awaits_source(task, self._now_s)
        ):
            return False
        self._unsupplied.add(output)
        if telemetry.is_dropped(output) or self.detector.was_out(task.node, task.issued_s, self._now_s):
            self.breaks.append(NodeFailed(task.node))
        else:
            self.waiting.add(output.step)
        return True

    def _is_awaited(self, task: Task, end_s: float) -> bool:
        """Return whether a step that ends at `end_s`, or has not begun, is at a sound station and within patience."""
        if not self._fleet.is_station(task.node):
            return False
        output, node, by_s = task.output, task.node, task.end_s + self._patience_s
        if self._telemetry.is_dropped(output) or self.detector.was_out(node, task.issued_s, by_s):
            return False
        if output in self._telemetry.made:
            is_whole = len(self._holders.pieces(node, output)) == self.counts[output]
            return is_whole and task.end_s < end_s <= by_s
        return max(self._now_s, end_s, self._inputs_s(task)) <= by_s

    def _has_late_inputs(self, task: Task) -> bool:
        """Return whether the task's inputs will come after its start only because they are behind, and note that."""
        if self.behind.isdisjoint(task.inputs) or not task.start_s < self._inputs_s(task) < math.inf:
            return False
        report = self._telemetry.satellites.get(task.node)
        if report is not None and report.at_s > task.start_s + ON_TIME_S:
            return False  # The satellite would have said so.
        self.behind.add(task.output)
        return True

    def _late_end_s(self, task: Task, report: SatelliteReport | None) -> float:
        """Return when a task that is behind and has not begun will end, or infinity if it needs a new slot."""
        told_s = task.end_s
        if report and task.output in report.behind:
            told_s = report.behind[task.output] + self._slack_s
        end_s = self._inputs_s(task) + task.end_s - task.start_s
        is_in_time = end_s <= max(told_s, task.end_s + self._allowance_s) + ON_TIME_S
        return max(told_s, end_s, task.end_s) if is_in_time else math.inf

    def _inputs_s(self, task: Task) -> float:
        """Return when all of the task's inputs are whole at its node, or infinity if they never will be."""
        inputs_s = -math.inf
        for source in task.inputs:
            ready_s = self.ready_s[source].get(task.node, {})
            if len(ready_s) < self.counts[source]:
                return math.inf
            inputs_s = max(inputs_s, *ready_s.values())
        return inputs_s

    def has_inputs(self, task: Task) -> bool:
        return self._inputs_s(task) <= task.start_s + ON_TIME_S

    def _follow_transfer(self, leg: Leg) -> None:
        transfer, destination, arrival_s, needed_s, _, kept_on_the_way_s = leg
        output, pieces = transfer.output, transfer.pieces
        has_detours = output in self._detoured
        if has_detours and self._is_hopeful and not self._fleet.is_on_ground(destination):
            self._follow_late_detours(transfer)
        at_source = self.ready_s[output].get(transfer.source)
        ready_s = max(map(at_source.get, pieces, _NEVER)) if at_source else math.inf
        by_s = transfer.route[0].start_s + ON_TIME_S
        # If the source got the pieces too late for their slot, its latest report lists them as detours, which are
        # handled below.
        if ready_s > by_s and (report := self._telemetry.satellites.get(transfer.source)):
            by_s = report.at_s
        if output in self.behind and ready_s < math.inf:
            arrival_s = self._late_arrival_s(transfer, ready_s)
            by_s = ready_s if arrival_s < math.inf else -math.inf
        if is_supplied := ready_s <= by_s:
            self.supplied.append(transfer)
        if failed := self._first_failed(leg):
            self.breaks.append(NodeFailed(failed))
            if self._fleet.is_on_ground(destination) and self._now_s > transfer.needed_s:
                # A broken route down does not explain why nobody has reported making the product either.
                self.breaks.append(Unconfirmed(output))
            return
        is_supplied = is_supplied or self._is_handed_over(transfer)
        if not is_supplied or not self._holders.freed(destination, output).isdisjoint(pieces):
            return
        on_route = self._still_on_route(leg) if has_detours else pieces
        due_s = max(arrival_s + ON_TIME_S, needed_s)
        if self._allowance_s and self._now_s > due_s and not self._has_arrived(transfer):
            due_s = max(due_s, self._slowest_s(transfer, arrival_s))
        for address, kept_s in kept_on_the_way_s.items():  # A station reports what it passes on as it lands.
            late_s = arrival_s - leg.arrival_s + self._allowance_s + ON_TIME_S
            self._expect(output, on_route, address, kept_s, min(due_s, kept_s + late_s))
        due = self._unawaited(leg, on_route) if self._patience_s else on_route
        if not self._expect(output, due, destination, arrival_s, due_s):
            self.breaks.append(NeverCame(transfer))
        elif len(on_route) == len(pieces):
            self.transfers.append(transfer)

    def _still_on_route(self, leg: Leg) -> tuple[int, ...]:
        transfer, detours = leg.transfer, self._telemetry.detours
        output, issued_s = transfer.output, transfer.issued_s
        return tuple(i for i in transfer.pieces if (output, i, leg.destination, issued_s) not in detours)

    def _unawaited(self, leg: Leg, on_route: tuple[int, ...]) -> tuple[int, ...]:
        """Count on the pieces that are within patience, and return the others of those `on_route`."""
        transfer = leg.transfer
        awaited = self._awaited_pieces(transfer, on_route)
        if len(on_route) < len(transfer.pieces):
            awaited = {*awaited, *self._landed_elsewhere(transfer, set(transfer.pieces).difference(on_route))}
        self._place(transfer.output, leg.destination, dict.fromkeys(awaited, leg.arrival_s))
        return tuple(i for i in on_route if i not in awaited)

    def _is_handed_over(self, transfer: Transfer) -> bool:
        """Return whether a transfer's source lacks pieces only since it has sent them, to a satellite that is unheard.

        Once that satellite has reported, its own word says what it has made of them.
        """
        reports, output = self._telemetry.satellites, transfer.output
        if (report := reports.get(transfer.source)) is None or not report.handed_over:
            return False
        if transfer.destination in reports or self._fleet.is_on_ground(transfer.destination):
            return False
        kept = self._holders.pieces(transfer.source, output)
        return all(piece in kept or (output, piece) in report.handed_over for piece in transfer.pieces)

    def _awaited_pieces(self, transfer: Transfer, pieces: tuple[int, ...]) -> Collection[int]:
        """Return those of a transfer's `pieces` that are within patience, and lack only their way over a line.

        A piece that the station where it lands has had time to report, and has not, was lost in orbit. A late piece
        needs each station on its way for longer than was planned.
        """
        is_station = self._fleet.is_station
        if not is_station(transfer.destination) or self._now_s > transfer.arrival_s + self._patience_s:
            return ()
        since_s = {transfer.source: transfer.issued_s} | {hop.to: hop.start_s for hop in transfer.route}
        for station in filter(is_station, since_s):
            if station in self._unreachable or self.detector.was_out(station, since_s[station], self._now_s):
                return ()
        if is_station(transfer.source):
            return pieces
        landing = next(hop for hop in transfer.route if is_station(hop.to))
        if self._reported_by_s <= landing.end_s + ON_TIME_S:
            return pieces
        return self._holders.pieces(landing.to, transfer.output).keys() & pieces

    def _landed_elsewhere(self, transfer: Transfer, pieces: set[int]) -> set[int]:
        """Return those rerouted `pieces` that have landed at a sound station, and lack only their way over a line."""
        output, to = transfer.output, transfer.destination
        if not self._fleet.is_station(to) or self._now_s > transfer.arrival_s + self._patience_s:
            return set()
        sound = [
            station.name
            for station in self._fleet.stations
            if station.name not in self._unreachable
            and not self.detector.was_out(station.name, transfer.route[0].start_s, self._now_s)
        ]
        landed = (self._holders.pieces(station, output) for station in sound if to in sound)
        return pieces & set[int]().union(*landed)

    def _slowest_s(self, transfer: Transfer, arrival_s: float) -> float:
        """Return until when pieces that were to come at `arrival_s` are taken to be slow, and not lost.

        Nobody reports a piece that is slow on its way, unless it misses a contact. But a loss must be found before it
        has made the job late, so the wait ends in time for one more review.
        """
        *_, (sender, last) = hops_of(transfer.source, transfer.route)
        slowest_s = min(arrival_s + self._allowance_s, self._contacts.closes_s(sender, last)) + ON_TIME_S
        if self.plan.delivery_s > (due_s := self._telemetry.due_s):
            return slowest_s
        return min(slowest_s, due_s - self._fleet.policy.repair.min_gap_s)

    def _follow_late_detours(self, transfer: Transfer) -> None:
        """Expect the pieces that were too late for a contact of their route, if a detour brings them in time."""
        output, node, policy = transfer.output, transfer.destination, self._fleet.policy.detection
        for piece in transfer.pieces:
            detour = self._telemetry.detours.get((output, piece, node, transfer.issued_s))
            if detour and detour.is_late and detour.arrival_s is not None:
                is_in_time = detour.arrival_s + policy.detour_slack_s <= transfer.needed_s
                if is_in_time and (arrival_s := self._follow_detour(detour)) < math.inf:
                    self._expect(output, (piece,), node, arrival_s, arrival_s + policy.unreported_s)

    def _has_arrived(self, transfer: Transfer) -> bool:
        """Return whether the transfer's destination is known to have its pieces."""
        held = self.ready_s[transfer.output].get(self._fleet.address(transfer.destination), {})
        return all(piece in held for piece in transfer.pieces)

    def _late_arrival_s(self, transfer: Transfer, ready_s: float) -> float:
        """Return when pieces that are ready at `ready_s` arrive by their route, or infinity if they miss a contact."""
        time_s = ready_s
        for sender, hop in hops_of(transfer.source, transfer.route):
            contact = sender, hop.to, hop.opens_s
            if (start_s := max(time_s, self._free_s.get(contact, time_s))) <= hop.start_s:
                return transfer.arrival_s
            time_s = start_s + hop.end_s - hop.start_s
            if time_s > self._contacts.closes_s(sender, hop):
                return math.inf
            self._free_s[contact] = time_s
            time_s += self._fleet.settings.hop_guard_s
        return time_s

    def _follow_detour(self, detour: Detour) -> float:
        """Return when a rerouted piece should arrive. That is never if its satellite fails before it has sent it.

        An outage counts only if the satellite is still down or has restarted, since otherwise it still has the new
        route.
        """
        assert detour.arrival_s is not None
        holder, detector = detour.about[-1], self.detector
        is_gone = holder in detector.down or detector.boot_s(holder) > detour.at_s
        if is_gone and detector.was_out(holder, detour.at_s, detour.leaves_s):
            self.breaks.append(NodeFailed(holder))
            return math.inf
        return detour.arrival_s + self._fleet.policy.detection.detour_slack_s

    def _first_failed(self, leg: Leg) -> str | None:
        """Return the first node on the transfer's route that is out while it is to carry the pieces, if any.

        A satellite whose new orbit has spoiled the route comes before all others.
        """
        transfer = leg.transfer
        if self._lost.transfers and transfer in self._lost.transfers:
            return min(self._lost.transfers[transfer].about)
        if self._troubled.isdisjoint(leg.nodes):
            return None
        holder, since_s = transfer.source, transfer.issued_s
        for hop in transfer.route:
            if self.detector.was_out(holder, since_s, hop.end_s, as_relay=holder != transfer.source):
                return holder
            is_pass = self._fleet.is_station(hop.to) and not self._fleet.is_station(holder)
            if is_pass and self._radios.was_out(hop.to, hop.start_s, hop.end_s, as_relay=True):
                return hop.to
            holder, since_s = hop.to, hop.start_s
        is_out = holder in self._unreachable or self.detector.was_out(holder, since_s, transfer.arrival_s)
        return holder if is_out else None

    def _expect(
        self, output: Output, pieces: Collection[int], node: str, ready_s: float, due_s: float
    ) -> bool:
        """Record that `node` holds `pieces` from `ready_s` on, and return whether that is true of all of them.

        If the node has reported after `due_s`, or has restarted since `ready_s`, only the pieces that it reported
        count. If it has restarted, it has failed the others.
        """
        expected: Collection[int] = pieces
        if node == GROUND:
            if self._read_s > due_s:
                expected = self._on_ground.get(output, set()).intersection(pieces)
        elif self._reported_by_s > due_s and self._fleet.is_station(node):
            # A station need have no command, and then says nothing unless a piece comes.
            expected = self._holders.pieces(node, output).keys() & pieces
        elif (report := self._telemetry.satellites.get(node)) and (
            report.at_s > due_s or report.boot_s > ready_s
        ):
            expected = self._holders.pieces(node, output).keys() & pieces
            if report.boot_s > ready_s and len(expected) < len(pieces):
                self.breaks.append(NodeFailed(node))
        if expected:
            self._place(output, node, dict.fromkeys(expected, ready_s))
        return len(expected) == len(pieces)

    def _add_reported(self, output: Output, holders: Collection[str]) -> None:
        for node in holders:
            self._place(output, node, self._holders.pieces(node, output).copy())
        if output in self._on_ground:
            self._place(output, GROUND, dict.fromkeys(self._on_ground[output], self._now_s))

    def _place(self, output: Output, node: str, ready_s: dict[int, float]) -> None:
        """Record that `node` holds each piece in `ready_s` from the time given.

        If a time is already known, keep the earlier. The timetable may keep `ready_s`, and change it.
        """
        if freed := self._holders.freed(node, output):
            ready_s = {piece: time_s for piece, time_s in ready_s.items() if piece not in freed}
        if known := self.ready_s[output].get(node):
            for piece, time_s in ready_s.items():
                if time_s < known.get(piece, math.inf):
                    known[piece] = time_s
        elif ready_s:
            self.ready_s[output][node] = ready_s
