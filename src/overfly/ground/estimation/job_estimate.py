"""Answers what ground control asks of a job's plan: when it will deliver, what it has lost, and who is to blame.

The answers follow from the plan's `Timetable` and from the table of holders. No question changes another's answer.
"""

import math
from collections.abc import Collection, Iterable, Iterator

from overfly.ground.estimation.blame import blamed_for, carriers
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.holders import Since
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.estimation.timetable import MissedSlot, NeverCame, Outlook, Timetable
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.plan import Copy, Output, Plan, Progress, Task, Transfer

_DETECTION_S = 300
"""A node that is only suspected may have been down for this long."""
_AS_REPORTED = Outlook()


class JobEstimate:
    """The state of one job as of now, from its plan and from telemetry that may be minutes old."""

    def __init__(
        self, state: FleetState, plan: Plan, telemetry: JobTelemetry, outlook: Outlook = _AS_REPORTED
    ) -> None:
        self._state, self._fleet, self._now_s = state, state.fleet, state.now_s
        self._plan, self._product = plan, plan.tasks[-1].output
        self._telemetry, self._holders = telemetry, telemetry.holders
        self._timetable = Timetable(state, plan, telemetry, outlook)
        self._detector, self._counts = self._timetable.detector, self._timetable.counts

    @property
    def delivery_s(self) -> float:
        """When the whole product will be on the ground without a repair. It is infinite if it will not be.

        If the plan has sites, the product must be at those. A line may have no idle time, so a product that has
        landed needs slots to get there. Until it has, a site that is lost calls for no repair, since it may be back.
        """
        if not (sites := self._plan.sites):
            return self._whole_s(self._timetable.detours_s, *self._landed_s().values())
        line_s = len(sites) * self._fleet.line_s(self._plan.tasks[-1].size_mb)
        landed_s = self._landed_s()
        at_sites_s = max(self._whole_s(landed_s.get(site, {})) for site in sites)
        if at_sites_s < math.inf or self.has_landed:
            return at_sites_s
        return self._whole_s(self._timetable.detours_s, *landed_s.values()) + line_s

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
        if self._product in self._timetable.behind and not self._timetable.detours_s:
            return self.delivery_s == math.inf
        tolerated_s = self._fleet.policy.repair.tolerated_delay_s
        return self.delivery_s > max(self._plan.delivery_s + tolerated_s, self._now_s)

    @property
    def is_behind(self) -> bool:
        """Whether variation has made any of the job's steps or pieces late."""
        detours = self._telemetry.detours.values()
        is_known = self._state.allowance_s > 0 or any(r.behind for r in self._telemetry.satellites.values())
        return bool(self._timetable.behind) or (is_known and any(detour.is_late for detour in detours))

    @property
    def has_missed_a_slot(self) -> bool:
        """Whether a node has not run a task in its slot, although it has reported every input and was not slow."""
        excused = self._telemetry.given_up_for_variation()
        # Of a step that has run late, nothing shows whether its inputs had come in time.
        excused |= {
            one.output.step for one in self._plan.tasks if one.inputs and one.output in self._telemetry.ends_s
        }
        return any(not (lacking or task.output.step in excused) for task, lacking in self._missed_slots())

    def suppliers(self, earlier: Iterable[str]) -> set[str]:
        """Return the nodes that were to bring the inputs without which tasks have missed their slots.

        If a repair has counted on an input that an earlier plan was to bring, they are those blamed `earlier`.
        """
        lacking = {(task.node, source) for task, sources in self._missed_slots() for source in sources}
        ways = (one for one in self._plan.transfers if (one.destination, one.output) in lacking)
        is_old = any((copy.node, copy.output) in lacking for copy in self._plan.copies)
        return set(earlier if is_old else ()).union(*map(carriers, ways))

    def _missed_slots(self) -> Iterator[tuple[Task, list[Output]]]:
        """Yield each task that has missed its slot, with the inputs that its node has not reported."""
        for task in (one.task for one in self._timetable.breaks if isinstance(one, MissedSlot)):
            yield task, [o for o in task.inputs if len(self._holders.pieces(task.node, o)) < self._counts[o]]

    @property
    def awaits_a_maker(self) -> bool:
        """Whether pieces have not come, and the node that was to make them has not said that it has."""
        missing = (one.transfer.output for one in self._timetable.breaks if isinstance(one, NeverCame))
        return not self._telemetry.made.issuperset(missing)

    @property
    def product_leaves_s(self) -> float:
        """When the last piece of the product will have left its satellite. It is minus infinity if none will."""
        return max(
            (s.route[0].end_s for s in self._timetable.transfers if s.output == self._product),
            default=-math.inf,
        )

    def fewest_holders(self, output: Output) -> int:
        """Return how many nodes hold, or will hold, the piece of `output` that has the fewest holders."""
        holders = self._surviving(output).values()
        return min(sum(i in pieces for pieces in holders) for i in range(self._counts[output]))

    def will_hold(self, node: str, output: Output) -> bool:
        return len(self._surviving(output).get(node, ())) == self._counts[output]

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

    def blamed(self) -> set[str]:
        """Return the nodes that broke the plan. Where the cause is unknown, all that the broken part depended on."""
        return blamed_for(self._timetable, self._telemetry) | self.losers([self._product])

    def losers(self, outputs: Iterable[Output]) -> set[str]:
        """Return the nodes that have lost pieces of these outputs, by going down or by restarting."""
        return {
            node
            for output in outputs
            for node, ready_s in self._timetable.ready_s[output].items()
            if len(self._holders.surviving(node, ready_s, self._detector)) < len(ready_s)
        }

    def lost_holders(self) -> set[str]:
        """Return the nodes that are down with copies of outputs that must be made again."""
        missing = self.missing_steps()
        holders = (
            node for o, nodes in self._timetable.ready_s.items() if o.step in missing for node in nodes
        )
        return self._detector.down.keys() & holders

    def makers(self, steps: Collection[str]) -> set[str]:
        return {task.node for task in self._plan.tasks if task.output.step in steps}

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
            frozenset(self._timetable.sound),
            frozenset(self._timetable.waiting),
            tuple(self._timetable.transfers),
            tuple(copies),
            frozenset(o.step for o in self._counts if o in self._telemetry.ends_s),
            tuple(self._leftovers()),
            dict(self._detector.down),
            tuple(self._trail()),
        )

    def _leftovers(self) -> Iterator[Copy]:
        """Yield the copies of attempts that the plan does not have, which still take room."""
        for node, report in self._telemetry.satellites.items():
            for output, pieces in self._holders.has_what(node).items():
                if output not in self._counts and report.boot_s >= self._detector.boot_s(node):
                    yield Copy(output, tuple(sorted(pieces)), node, report.at_s)

    def _trail(self) -> Iterator[tuple[Transfer, Copy]]:
        """Yield the copies that the plan's transfers leave at their relays, as far as each gets along its route."""
        detector, detours = self._detector, self._telemetry.detours
        taken = {(copy.output, copy.node) for copy in self._plan.copies}
        for transfer in (t for t in self._timetable.supplied if not self._fleet.is_station(t.destination)):
            keys = ((transfer.output, i, transfer.destination, transfer.issued_s) for i in transfer.pieces)
            missed = {node for key in keys if key in detours for node in detours[key].about[:-1]}
            holder, since_s = transfer.source, transfer.issued_s
            for hop in transfer.route[:-1]:
                is_in_doubt = hop.to in detector.suspected and hop.end_s > self._now_s - _DETECTION_S
                if is_in_doubt or hop.to in missed or detector.was_out(holder, since_s, hop.end_s):
                    break
                holder, since_s = hop.to, hop.start_s
                # A copy that the plan has taken up already is known from its holder's reports.
                is_known = (transfer.output, holder) in taken or self._holders.freed(holder, transfer.output)
                if not is_known and not detector.was_out(holder, hop.end_s, max(hop.end_s, self._now_s)):
                    yield transfer, Copy(transfer.output, transfer.pieces, holder, hop.end_s)

    def _surviving(self, output: Output) -> dict[str, Since]:
        """Return the copies of `output` that the timetable expects and that are not lost, by node."""
        return {
            node: pieces
            for node, ready_s in self._timetable.ready_s[output].items()
            if (pieces := self._holders.surviving(node, ready_s, self._detector))
        }
