"""Estimates where one job's data is and will be, from its plan and from telemetry that may be minutes old.

The plan is a timetable, and it is taken to hold wherever nothing contradicts it. Two things can contradict it: an
outage of a node at a time when the plan needs it, and telemetry that shows otherwise. A wrong estimate costs only time.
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
from collections.abc import Collection, Iterator

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry, SatelliteReport
from overfly.ground.network.membership import SILENT_WALL_S
from overfly.model.fleet import GROUND
from overfly.model.messages import ON_TIME_S, REPORT_PIECES_S, Detour
from overfly.model.plan import Copy, Hop, Output, Plan, Progress, Task, Transfer

_DETECTION_S = 300
"""A node that is only suspected may have been down for this long."""


def _hops(transfer: Transfer) -> Iterator[tuple[str, Hop]]:
    """Yield each hop of the transfer's route, with its sender."""
    return zip((transfer.source, *(hop.to for hop in transfer.route)), transfer.route, strict=False)


class JobEstimate:
    def __init__(
        self,
        state: FleetState,
        plan: Plan,
        telemetry: JobTelemetry,
        leaving: dict[str, float] | None = None,
        *,
        is_hopeful: bool = False,
        patience_s: float = 0,
        slack_s: float = 0,
    ) -> None:
        """Estimate the job's state as of now, assuming that the nodes in `leaving` go down at the times given.

        A hopeful estimate counts on the detours of pieces that were merely late. It can spare the job a repair, but no
        repair is built on it. The same holds for one that lets work on the ground be late by `patience_s`.

        The output of a step that is behind, and has not ended, is expected `slack_s` later than its node has said.
        """
        self._patience_s, self._slack_s = patience_s, slack_s
        self._is_hopeful = is_hopeful and state.allowance_s > 0
        self._fleet, self._plan, self._telemetry, self._now_s = state.fleet, plan, telemetry, state.now_s
        self._unreachable = state.unreachable_stations()
        if state.fleet.ground and self._unreachable:
            # Stations then have steps and data of their own, which are out of reach while they are silent.
            leaving = (leaving or {}) | state.silent_since_s()
        self._detector = state.detector.supposing(leaving) if leaving else state.detector
        self._radios = self._detector
        """Tells which stations cannot take a pass."""
        if patience_s:
            heard = {station.name for station in state.fleet.stations}.difference(leaving or ())
            self._detector = self._radios.excusing(heard)
        self._on_ground = {} if state.fleet.ground else telemetry.on_ground(state)
        self._read_s = state.read_s
        self._reported_by_s = self._read_s - max(REPORT_PIECES_S + ON_TIME_S, state.wall(SILENT_WALL_S))
        """A station that takes commands has reported each piece that it had by this time."""
        self._contacts, self._allowance_s = state.contacts, state.allowance_s
        self._counts = {task.output: state.fleet.artifact(task.size_mb).piece_count for task in plan.tasks}
        self._product = plan.tasks[-1].output
        self._ready_s: dict[Output, dict[str, dict[int, float]]] = {output: {} for output in self._counts}
        """The time from which each node holds each piece, by output, node and piece."""
        self._detours_s: dict[int, float] = {}
        """When each piece of the product that is on a detour should reach the ground."""
        self._sound: set[str] = set()
        self._waiting: set[str] = set()
        self._transfers: list[Transfer] = []
        self._supplied: list[Transfer] = []
        """The transfers whose source has their pieces in time, whatever becomes of them on the way."""
        self._unconfirmed: set[Output] = set()
        self._behind: set[Output] = set()
        self._free_s: dict[tuple[str, str, float], float] = {}
        """Until when the job's late pieces take up each contact, by its sender, its receiver and its start."""
        self.blamed: set[str] = set()
        """The nodes that broke the plan. Where the cause is unknown, it has every node involved in the broken part."""
        self._follow_timetable()

    @property
    def delivery_s(self) -> float:
        """When the whole product will be on the ground without a repair. It is infinite if it will not be.

        If the plan has sites, the product must be at those. A line may have no idle time, so a product that has
        landed needs slots to get there. Until it has, a site that is lost calls for no repair, since it may be back.
        """
        if not (sites := self._plan.sites):
            return self._whole_s(self._detours_s, *self._landed_s().values())
        line_s = len(sites) * self._fleet.line_s(self._plan.tasks[-1].size_mb)
        landed_s = self._landed_s()
        at_sites_s = max(self._whole_s(landed_s.get(site, {})) for site in sites)
        if at_sites_s < math.inf or self.has_landed:
            return at_sites_s
        return self._whole_s(self._detours_s, *landed_s.values()) + line_s

    @property
    def has_landed(self) -> bool:
        """Whether the stations that plans can use hold the whole product between them."""
        return self._whole_s(*self._landed_s().values()) <= self._now_s

    def _landed_s(self) -> dict[str, dict[int, float]]:
        surviving = self._surviving(self._product)
        return {node: ready_s for node, ready_s in surviving.items() if self._fleet.is_on_ground(node)}

    def _whole_s(self, *sources: dict[int, float]) -> float:
        """Return when `sources`, each of which has the times of some pieces, have the whole product between them."""
        pieces = range(self._counts[self._product])
        return max(min((ready_s.get(i, math.inf) for ready_s in sources), default=math.inf) for i in pieces)

    @property
    def is_delayed(self) -> bool:
        """Whether the product will come so late, or not at all, that the plan needs a repair."""
        if self._product in self._behind and not self._detours_s:
            return self.delivery_s == math.inf
        tolerated_s = self._fleet.policy.repair.tolerated_delay_s
        return self.delivery_s > max(self._plan.delivery_s + tolerated_s, self._now_s)

    @property
    def is_behind(self) -> bool:
        """Whether variation has made any of the job's steps or pieces late."""
        detours = self._telemetry.detours.values()
        is_known = self._allowance_s > 0 or any(r.behind for r in self._telemetry.satellites.values())
        return bool(self._behind) or (is_known and any(detour.is_late for detour in detours))

    @property
    def product_leaves_s(self) -> float:
        """When the last piece of the product will have left its satellite. It is minus infinity if none will."""
        return max(
            (s.route[0].end_s for s in self._transfers if s.output == self._product), default=-math.inf
        )

    def fewest_holders(self, output: Output) -> int:
        """Return how many nodes hold, or will hold, the piece of `output` that has the fewest holders."""
        holders = self._surviving(output).values()
        return min(sum(i in pieces for pieces in holders) for i in range(self._counts[output]))

    def missing_steps(self) -> set[str]:
        """Return the steps that must run again, since the product needs their outputs and no node will have those."""
        inputs = {task.output: task.inputs for task in self._plan.tasks}
        missing, pending = set[str](), [self._product]
        while pending:
            if (output := pending.pop()).step not in missing:
                copies = self._surviving(output).items()
                # Nothing goes back to orbit, so a spare at a station without processors is no input.
                usable = (pieces for node, pieces in copies if node != GROUND or output == self._product)
                if len(set[int]().union(*usable)) < self._counts[output]:
                    missing.add(output.step)
                    pending += inputs[output]
        return missing

    def lost_holders(self) -> set[str]:
        """Return the nodes that are down with copies of outputs that must be made again."""
        missing = self.missing_steps()
        holders = (node for o, nodes in self._ready_s.items() if o.step in missing for node in nodes)
        return self._detector.down.keys() & holders

    def progress(self) -> Progress:
        """Return the estimate in the form that the planner repairs from.

        A copy keeps its date. With a later one, it would seem to come too late for a transfer that has left with it.
        """
        copies = []
        for output in self._counts:
            for node, ready_s in self._surviving(output).items():
                together: dict[float, list[int]] = {}
                for piece, time_s in sorted(ready_s.items()):
                    together.setdefault(time_s, []).append(piece)
                copies += [Copy(output, tuple(pieces), node, time_s) for time_s, pieces in together.items()]
        return Progress(
            self._plan,
            frozenset(self._sound),
            frozenset(self._waiting),
            tuple(self._transfers),
            tuple(copies),
            frozenset(o.step for o in self._counts if o in self._telemetry.ends_s),
            tuple(
                Copy(output, tuple(sorted(pieces)), node, report.at_s)
                for node, report in self._telemetry.satellites.items()
                for output, pieces in report.held.items()
                if output not in self._counts and report.boot_s >= self._detector.boot_s(node)
            ),
            dict(self._detector.down),
            tuple(self._trail()),
        )

    def _trail(self) -> Iterator[tuple[Transfer, Copy]]:
        """Yield the copies that the plan's transfers leave at their relays, as far as each gets along its route."""
        detector, detours = self._detector, self._telemetry.detours
        taken = {(copy.output, copy.node) for copy in self._plan.copies}
        for transfer in (t for t in self._supplied if not self._fleet.is_station(t.destination)):
            keys = ((transfer.output, i, transfer.destination, transfer.issued_s) for i in transfer.pieces)
            missed = {node for key in keys if key in detours for node in detours[key].about[:-1]}
            holder, since_s = transfer.source, transfer.issued_s
            for hop in transfer.route[:-1]:
                is_in_doubt = hop.to in detector.suspected and hop.end_s > self._now_s - _DETECTION_S
                if is_in_doubt or hop.to in missed or detector.was_out(holder, since_s, hop.end_s):
                    break
                holder, since_s = hop.to, hop.start_s
                # A copy that the plan has taken up already is known from its holder's reports.
                is_known = (transfer.output, holder) in taken or self._telemetry.freed_at(
                    holder, transfer.output
                )
                if not is_known and not detector.was_out(holder, hop.end_s, max(hop.end_s, self._now_s)):
                    yield transfer, Copy(transfer.output, transfer.pieces, holder, hop.end_s)

    def _follow_timetable(self) -> None:
        """Walk through the plan's tasks and transfers, and record which will succeed and where their data will be."""
        self._follow_detours()
        for copy in self._plan.copies:
            if copy.output in self._counts:
                due_s = copy.ready_s + self._fleet.policy.detection.unreported_s
                self._expect(copy.output, copy.pieces, copy.node, copy.ready_s, due_s)
        transfers: dict[Output, list[Transfer]] = {}
        for transfer in sorted(self._plan.transfers, key=lambda s: s.route[0].start_s):
            transfers.setdefault(transfer.output, []).append(transfer)
        holders: dict[Output, list[str]] = {}
        for node, report in self._telemetry.satellites.items():
            for output in report.held:
                holders.setdefault(output, []).append(node)
        for task in self._plan.tasks:
            self._follow_task(task)
            self._add_reported(task.output, holders.get(task.output, ()))
            for transfer in transfers.get(task.output, ()):
                self._follow_transfer(transfer)

    def _follow_detours(self) -> None:
        """Expect the pieces of the product that are on detours to the ground, and are not yet overdue.

        A detour gets only idle link time, and often fails. So these can spare the job a repair, but no repair counts on
        them. Any other detour round a failure counts only once it has arrived, since waiting for it costs more than a
        repair does.
        """
        policy = self._fleet.policy.detection
        for detour in self._telemetry.detours.values():
            is_going_down = detour.output == self._product and self._fleet.is_on_ground(detour.destination)
            if is_going_down and detour.arrival_s is not None and self._can_leave(detour):
                arrival_s = detour.arrival_s + policy.detour_slack_s
                if self._read_s <= arrival_s + policy.unreported_s:
                    self._detours_s[detour.piece] = min(
                        arrival_s, self._detours_s.get(detour.piece, math.inf)
                    )

    def _follow_task(self, task: Task) -> None:
        output, node = task.output, task.node
        end_s = self._telemetry.ends_s.get(output, task.end_s)
        report = self._telemetry.satellites.get(node)
        if self._is_awaited(task, end_s):
            self._sound.add(output.step)
            self._place(output, node, dict.fromkeys(range(self._counts[output]), task.end_s))
            return
        if report and output in report.behind:
            self._behind.add(output)
            end_s += 0 if output in self._telemetry.made else self._slack_s
        if output not in self._telemetry.ends_s and (output in self._behind or self._has_late_inputs(task)):
            end_s = self._late_end_s(task, report)
        if output not in self._telemetry.made:
            restarted = self._detector.boot_s(node) > task.issued_s
            if (
                output in self._telemetry.dropped
                or restarted
                or self._detector.down.get(node, math.inf) < (end_s if end_s < math.inf else task.end_s)
            ):
                self.blamed.add(node)
                # An outage that began only after the slot does not explain why the task has not run.
                is_refused = output in self._telemetry.dropped and not restarted
                if is_refused or not self._detector.was_out(node, task.issued_s, task.end_s):
                    self._blame_command(task)
                    for source in self._blame_ways_of_inputs(task):
                        self._blame_unconfirmed(source)
                return
            if output not in self._telemetry.ends_s:
                is_behind = output in self._behind
                missed = not is_behind and report is not None and report.at_s > task.start_s + ON_TIME_S
                if missed or (end_s == math.inf if is_behind else not self._has_inputs(task)):
                    if missed:
                        self.blamed.add(node)
                        self._blame_command(task)
                    if task.target is None and node not in self._detector.down:
                        self._waiting.add(output.step)
                    return
        if end_s > task.end_s + ON_TIME_S and output not in self._behind:
            self._blame_command(task)
        self._sound.add(output.step)
        ready_s = task.end_s if abs(end_s - task.end_s) <= ON_TIME_S else end_s
        self._expect(output, range(self._counts[output]), node, ready_s, end_s + 1)

    def _is_awaited(self, task: Task, end_s: float) -> bool:
        """Return whether a step that ends at `end_s`, or has not begun, is at a sound station and within patience."""
        if not self._patience_s or not self._fleet.is_station(task.node):
            return False
        output, node, by_s = task.output, task.node, task.end_s + self._patience_s
        if output in self._telemetry.dropped or self._detector.was_out(node, task.issued_s, by_s):
            return False
        if output in self._telemetry.made:
            report = self._telemetry.satellites.get(node)
            is_whole = report is not None and len(report.held.get(output, ())) == self._counts[output]
            return is_whole and task.end_s < end_s <= by_s
        return max(self._now_s, end_s, self._inputs_s(task)) <= by_s

    def _has_late_inputs(self, task: Task) -> bool:
        """Return whether the task's inputs will come after its start only because they are behind, and note that."""
        if self._behind.isdisjoint(task.inputs) or not task.start_s < self._inputs_s(task) < math.inf:
            return False
        report = self._telemetry.satellites.get(task.node)
        if report is not None and report.at_s > task.start_s + ON_TIME_S:
            return False  # The satellite would have said so.
        self._behind.add(task.output)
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
            ready_s = self._ready_s[source].get(task.node, {})
            if len(ready_s) < self._counts[source]:
                return math.inf
            inputs_s = max(inputs_s, *ready_s.values())
        return inputs_s

    def _blame_command(self, task: Task) -> None:
        """Blame the nodes that carried the command of a task that had its inputs and still missed its slot."""
        if self._has_inputs(task):
            self.blamed.update(self._telemetry.inherited_paths.get(task.node, ()))
            for revision in (task.output.attempt, self._telemetry.rebooked_in.get(task.output, 0)):
                self.blamed.update(self._telemetry.command_paths.get(revision, {}).get(task.node, ()))

    def _blame_unconfirmed(self, output: Output) -> None:
        """Blame all that a missing output depends on, as far back as telemetry has not shown it to have worked."""
        pending = [output]
        while pending:
            if (output := pending.pop()) in self._telemetry.made or output in self._unconfirmed:
                continue
            self._unconfirmed.add(output)
            task = next(task for task in self._plan.tasks if task.output == output)
            self.blamed.add(task.node)
            if task.node not in self._telemetry.satellites:
                self._blame_command(task)
            pending += self._blame_ways_of_inputs(task)

    def _blame_ways_of_inputs(self, task: Task) -> list[Output]:
        """Blame the way of each input that the timetable has brought to a task, but that its node has not reported.

        Return those inputs.
        """
        report, unreported = self._telemetry.satellites.get(task.node), []
        for source in task.inputs if self._has_inputs(task) else ():
            if report is None or len(report.held.get(source, ())) < self._counts[source]:
                unreported.append(source)
                for transfer in self._transfers:
                    if (transfer.output, transfer.destination) == (source, task.node):
                        self._blame_route(transfer)
        return unreported

    def _blame_route(self, transfer: Transfer) -> None:
        self.blamed.update((transfer.source, *(hop.to for hop in transfer.route)))

    def _has_inputs(self, task: Task) -> bool:
        return self._inputs_s(task) <= task.start_s + ON_TIME_S

    def _follow_transfer(self, transfer: Transfer) -> None:
        output = transfer.output
        destination = self._fleet.address(transfer.destination)
        if self._is_hopeful and self._telemetry.detours and not self._fleet.is_on_ground(destination):
            self._follow_late_detours(transfer)
        at_source = self._ready_s[output].get(transfer.source, {})
        leaves_s = transfer.route[0].start_s
        # If the source got the pieces too late for their slot, its latest report lists them as detours, which are
        # handled below.
        by_s = max(
            leaves_s + ON_TIME_S,
            report.at_s if (report := self._telemetry.satellites.get(transfer.source)) else 0,
        )
        ready_s, arrival_s = max(at_source.get(i, math.inf) for i in transfer.pieces), transfer.arrival_s
        if output in self._behind and ready_s < math.inf:
            arrival_s = self._late_arrival_s(transfer, ready_s)
            by_s = ready_s if arrival_s < math.inf else -math.inf
        if is_supplied := ready_s <= by_s:
            self._supplied.append(transfer)
        is_clear = self._is_clear(transfer)
        on_its_way = is_clear and is_supplied
        if not is_clear and self._fleet.is_on_ground(destination) and self._now_s > transfer.needed_s:
            # A broken route down does not explain why nobody has reported making the product either.
            self._blame_unconfirmed(output)
        if not on_its_way or not self._telemetry.freed_at(destination, output).isdisjoint(transfer.pieces):
            return
        detours = self._telemetry.detours
        on_route = [i for i in transfer.pieces if (output, i, destination, transfer.issued_s) not in detours]
        due_s = max(arrival_s + ON_TIME_S, self._needed_s(transfer))
        if self._allowance_s and self._now_s > due_s and not self._has_arrived(transfer):
            due_s = max(due_s, self._slowest_s(transfer, arrival_s))
        late_s = arrival_s - transfer.arrival_s + self._allowance_s + ON_TIME_S
        for address, kept_s in transfer.arrivals_s(self._fleet).items():
            if address != destination:  # A station keeps what it passes on, and reports it as it lands.
                self._expect(output, on_route, address, kept_s, min(due_s, kept_s + late_s))
        awaited = self._awaited_pieces(transfer, on_route) if self._patience_s else ()
        self._place(output, destination, dict.fromkeys(awaited, transfer.arrival_s))
        if not self._expect(output, [i for i in on_route if i not in awaited], destination, arrival_s, due_s):
            self._blame_route(transfer)
            self._blame_unconfirmed(output)
        elif len(on_route) == len(transfer.pieces):
            self._transfers.append(transfer)

    def _needed_s(self, transfer: Transfer) -> float:
        """Return when the plan first needs a transfer's pieces at their destination.

        A transfer that a repair has kept may say later, since it may have been planned only for a second copy.
        """
        if not self._plan.is_repaired:
            return transfer.needed_s
        return min(transfer.needed_s, self._plan.first_use_s(transfer))

    def _awaited_pieces(self, transfer: Transfer, pieces: list[int]) -> Collection[int]:
        """Return those of a transfer's `pieces` that are within patience, and lack only their way over a line.

        A piece that the station where it lands has had time to report, and has not, was lost in orbit. A late piece
        needs each station on its way for longer than was planned.
        """
        is_station = self._fleet.is_station
        if not is_station(transfer.destination) or self._now_s > transfer.arrival_s + self._patience_s:
            return ()
        since_s = {transfer.source: transfer.issued_s} | {hop.to: hop.start_s for hop in transfer.route}
        for station in filter(is_station, since_s):
            if station in self._unreachable or self._detector.was_out(station, since_s[station], self._now_s):
                return ()
        if is_station(transfer.source):
            return pieces
        landing = next(hop for hop in transfer.route if is_station(hop.to))
        if self._reported_by_s <= landing.end_s + ON_TIME_S:
            return pieces
        report = self._telemetry.satellites.get(landing.to)
        return set(report.held.get(transfer.output, ()) if report else ()).intersection(pieces)

    def _slowest_s(self, transfer: Transfer, arrival_s: float) -> float:
        """Return until when pieces that were to come at `arrival_s` are taken to be slow, and not lost.

        Nobody reports a piece that is slow on its way, unless it misses a contact. But a loss must be found before it
        has made the job late, so the wait ends in time for one more review.
        """
        *_, (sender, last) = _hops(transfer)
        slowest_s = min(arrival_s + self._allowance_s, self._contacts.closes_s(sender, last)) + ON_TIME_S
        if self._plan.delivery_s > (due_s := self._telemetry.due_s):
            return slowest_s
        return min(slowest_s, due_s - self._fleet.policy.repair.min_gap_s)

    def _follow_late_detours(self, transfer: Transfer) -> None:
        """Expect the pieces that were too late for a contact of their route, if a detour brings them in time."""
        output, node, policy = transfer.output, transfer.destination, self._fleet.policy.detection
        for piece in transfer.pieces:
            detour = self._telemetry.detours.get((output, piece, node, transfer.issued_s))
            if detour and detour.is_late and detour.arrival_s is not None:
                arrival_s = detour.arrival_s + policy.detour_slack_s
                if arrival_s <= transfer.needed_s and self._can_leave(detour):
                    self._expect(output, (piece,), node, arrival_s, arrival_s + policy.unreported_s)

    def _has_arrived(self, transfer: Transfer) -> bool:
        """Return whether the transfer's destination is known to have its pieces."""
        held = self._ready_s[transfer.output].get(self._fleet.address(transfer.destination), {})
        return all(piece in held for piece in transfer.pieces)

    def _late_arrival_s(self, transfer: Transfer, ready_s: float) -> float:
        """Return when pieces that are ready at `ready_s` arrive by their route, or infinity if they miss a contact."""
        time_s = ready_s
        for sender, hop in _hops(transfer):
            contact = sender, hop.to, hop.opens_s
            if (start_s := max(time_s, self._free_s.get(contact, time_s))) <= hop.start_s:
                return transfer.arrival_s
            time_s = start_s + hop.end_s - hop.start_s
            if time_s > self._contacts.closes_s(sender, hop):
                return math.inf
            self._free_s[contact] = time_s
            time_s += self._fleet.settings.hop_guard_s
        return time_s

    def _can_leave(self, detour: Detour) -> bool:
        """Return whether the satellite that rerouted a piece stays up until it has sent it, and blame it if not.

        An outage counts only if the satellite is still down or has restarted, since otherwise it still has the new
        route.
        """
        holder, detector = detour.about[-1], self._detector
        is_gone = holder in detector.down or detector.boot_s(holder) > detour.at_s
        if is_gone and detector.was_out(holder, detour.at_s, detour.leaves_s):
            self.blamed.add(holder)
            return False
        return True

    def _is_clear(self, transfer: Transfer) -> bool:
        """Return whether each node on the transfer's route is up while it carries the pieces.

        Blame the first that is not.
        """
        holder, since_s = transfer.source, transfer.issued_s
        for hop in transfer.route:
            if self._detector.was_out(holder, since_s, hop.end_s, as_relay=holder != transfer.source):
                self.blamed.add(holder)
                return False
            is_pass = self._fleet.is_station(hop.to) and not self._fleet.is_station(holder)
            if is_pass and self._radios.was_out(hop.to, hop.start_s, hop.end_s, as_relay=True):
                self.blamed.add(hop.to)
                return False
            holder, since_s = hop.to, hop.start_s
        if holder in self._unreachable or self._detector.was_out(holder, since_s, transfer.arrival_s):
            self.blamed.add(holder)
            return False
        return True

    def _expect(
        self, output: Output, pieces: Collection[int], node: str, ready_s: float, due_s: float
    ) -> bool:
        """Record that `node` holds `pieces` from `ready_s` on, and return whether that is true of all of them.

        If the node has reported after `due_s`, or has restarted since `ready_s`, only the pieces that it reported
        count. If it has restarted, it is blamed for the others.
        """
        expected: Collection[int] = pieces
        if node == GROUND:
            if self._read_s > due_s:
                expected = self._on_ground.get(output, set()).intersection(pieces)
        elif self._fleet.is_station(node) and self._reported_by_s > due_s:
            # A station need have no command, and then says nothing unless a piece comes.
            report = self._telemetry.satellites.get(node)
            expected = set(report.held.get(output, ()) if report else ()).intersection(pieces)
        elif (report := self._telemetry.satellites.get(node)) and (
            report.at_s > due_s or report.boot_s > ready_s
        ):
            expected = set(report.held.get(output, ())).intersection(pieces)
            if report.boot_s > ready_s and len(expected) < len(pieces):
                self.blamed.add(node)
        self._place(output, node, dict.fromkeys(expected, ready_s))
        return len(expected) == len(pieces)

    def _add_reported(self, output: Output, holders: Collection[str]) -> None:
        for node in holders:
            self._place(output, node, self._telemetry.satellites[node].held[output])
        if output in self._on_ground:
            self._place(output, GROUND, dict.fromkeys(self._on_ground[output], self._now_s))

    def _place(self, output: Output, node: str, ready_s: dict[int, float]) -> None:
        """Record that `node` holds each piece in `ready_s` from the time given.

        If a time is already known, keep the earlier.
        """
        if freed := self._telemetry.freed_at(node, output):
            ready_s = {piece: time_s for piece, time_s in ready_s.items() if piece not in freed}
        if known := self._ready_s[output].get(node):
            for piece, time_s in ready_s.items():
                if time_s < known.get(piece, math.inf):
                    known[piece] = time_s
        elif ready_s:
            self._ready_s[output][node] = ready_s.copy()

    def _surviving(self, output: Output) -> dict[str, dict[int, float]]:
        """Return the copies of `output` that still exist, as the time from which each node holds each piece.

        A node that is down holds none, and one that has restarted keeps only those that it has reported or received
        since.
        """
        surviving = {}
        for node, ready_s in self._ready_s[output].items():
            boot_s, report = self._detector.boot_s(node), self._telemetry.satellites.get(node)
            reconciled = report is not None and report.boot_s >= boot_s
            pieces = (
                {}
                if node in self._detector.down
                else {i: s for i, s in ready_s.items() if reconciled or s >= boot_s}
            )
            if len(pieces) < len(ready_s):
                self.blamed.add(node)
            if pieces:
                surviving[node] = pieces
        return surviving
