"""Tracks the step attempts that repairs have replaced, and requests spare copies of data that no plan protects.

A repair plans a new second copy of everything that it builds on. That does not cover the outputs of replaced attempts,
which are needed until the new attempt is saved. Nor does it cover any data while no repair can be found. A satellite
that has the only copy of such data is asked to leave a *spare* copy with a neighbour. A spare has no reservation. It
uses idle link time, and the share of a store that plans leave free.
"""

import math

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.actions import Log
from overfly.model.messages import Holding, Report
from overfly.model.plan import Output, Plan, Task


class Attempts:
    def __init__(self, state: FleetState, telemetry: JobTelemetry) -> None:
        self._state, self._telemetry, self._policy = state, telemetry, state.fleet.policy.repair
        self._replaced: set[Output] = set()
        """The attempts that the plan no longer uses, and that have not been superseded yet."""
        self._superseded: set[Output] = set()
        self._former: Plan | None = None
        """The latest plan that had a capture which was due to have started, and which a repair then replaced as lost.
        """
        self._spares_asked_s: dict[str, float] = {}

    def replan(self, old: Plan, new: Plan) -> bool:
        """Record which of the `old` plan's attempts the `new` plan replaces.

        Return whether any of those may have run.
        """
        chosen = {task.output for task in new.tasks}
        replaced = [task for task in old.tasks if task.output not in chosen]
        self._replaced = self._replaced.union(task.output for task in replaced) - chosen
        if any(task.target and task.start_s < self._state.now_s for task in replaced):
            self._former = old
        return any(map(self._may_have_run, replaced))

    def supersede(self, plan: Plan) -> list[Log]:
        """Mark a replaced attempt as superseded once the step's new attempt is saved, and return the events to log.

        Until then, the replaced attempt may be the step's only saved result.
        """
        if not self._replaced:
            return []
        chosen = {task.output for task in plan.tasks}
        saved = {output.step for output in chosen if output in self._telemetry.saved}
        outputs = sorted(output for output in self._replaced - chosen if output.step in saved)
        self._replaced.difference_update(outputs)
        self._superseded.update(outputs)
        if self._former and any(task.output in outputs for task in self._former.tasks):
            self._former = None
        return [Log("superseded", {"step": output.step, "attempt": output.attempt}) for output in outputs]

    def revive(self, plan: Plan) -> Plan | None:
        """Return a variant of `plan` that goes back to attempts that were replaced as lost, or None.

        There is such a variant only if a working satellite has reported holding the output of one of those attempts.
        """
        if self._former is None:
            return None
        chosen = {task.output: task for task in plan.tasks}
        tasks = tuple(chosen.get(task.output, task) for task in self._former.tasks)
        outputs, down = {task.output for task in tasks}, self._state.detector.down
        found = {
            o for node, report in self._telemetry.satellites.items() if node not in down for o in report.held
        }
        if not found.intersection(outputs - chosen.keys()):
            return None
        self._telemetry.dropped |= outputs - chosen.keys()
        transfers = tuple(transfer for transfer in plan.transfers if transfer.output in outputs)
        return replace(
            plan, tasks=tasks, transfers=transfers, protected=tuple(outputs.intersection(plan.protected))
        )

    def spares_wanted(
        self, node: str, report: Report, plan: Plan, *, is_stalled: bool
    ) -> tuple[Holding, ...]:
        """Return the pieces in `report` of which satellite `node` should send a spare copy to a neighbour.

        These are pieces that no other node holds, and that the plan will not copy soon.
        """
        now_s = self._state.now_s
        held = {holding.output for holding in report.held} - self._superseded
        # Attempts that an earlier leader replaced are known only from the reports of satellites that still hold them.
        self._replaced |= held.difference(task.output for task in plan.tasks)
        if now_s < self._spares_asked_s.get(node, -math.inf) + self._policy.spare_retry_s:
            return ()
        is_far_off = plan.is_repaired and plan.delivery_s > now_s + self._policy.far_off_s
        unplanned, alone = held if is_far_off or is_stalled else self._replaced, []
        for holding in (holding for holding in report.held if holding.output in unplanned):
            if pieces := set(holding.pieces) - self._held_elsewhere(node, holding.output):
                alone.append(Holding(holding.output, tuple(sorted(pieces))))
                self._spares_asked_s[node] = now_s
        return tuple(alone)

    def needed(self, plan: Plan) -> set[Output]:
        """Return the outputs that the job still needs.

        These are the product, the inputs of every needed output that is not yet saved, and replaced attempts that are
        not yet superseded.
        """
        needed = {plan.tasks[-1].output}
        for task in reversed(plan.tasks):
            if task.output in needed and task.output not in self._telemetry.saved:
                needed.update(task.inputs)
        return needed | self._replaced

    def to_free(self, node: str, plan: Plan) -> tuple[Output, ...]:
        """Return the outputs that satellite `node` holds and the job no longer needs, and record them as freed."""
        unneeded = self._superseded.union(task.output for task in plan.tasks) - self.needed(plan)
        report = self._telemetry.satellites.get(node)
        outputs = tuple(output for output in report.held if output in unneeded) if report else ()
        self._telemetry.freed.update(outputs)
        return outputs

    def _may_have_run(self, task: Task) -> bool:
        was_cut_short = self._state.detector.was_out(task.node, task.start_s, task.end_s)
        return task.output in self._telemetry.ends_s or (task.start_s < self._state.now_s and was_cut_short)

    def _held_elsewhere(self, node: str, output: Output) -> set[int]:
        detector, since_s = self._state.detector, self._state.now_s - self._policy.report_lifetime_s
        pieces = self._telemetry.on_ground(self._state, since_s).get(output, set())
        for other, report in self._telemetry.satellites.items():
            is_current = report.at_s > since_s and report.boot_s >= detector.boot_s(other)
            if other != node and is_current and other not in detector.down:
                pieces.update(report.held.get(output, ()))
        return pieces
