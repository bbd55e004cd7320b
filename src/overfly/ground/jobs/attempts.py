"""Tracks the step attempts that repairs have replaced, until each is superseded."""

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.actions import Log
from overfly.model.messages import Report
from overfly.model.plan import Output, Plan, Task


class Attempts:
    def __init__(self, state: FleetState, telemetry: JobTelemetry) -> None:
        self._state, self._telemetry = state, telemetry
        self.replaced: set[Output] = set()
        """The attempts that the plan no longer uses, and that have not been superseded yet."""
        self.superseded: set[Output] = set()
        self._former: Plan | None = None
        """The latest plan that had a capture which was due to have started, and which a repair then replaced as lost.
        """

    def replan(self, old: Plan, new: Plan) -> bool:
        """Record which of the `old` plan's attempts the `new` plan replaces.

        Return whether any of those may have run.
        """
        chosen = {task.output for task in new.tasks}
        replaced = [task for task in old.tasks if task.output not in chosen]
        self.replaced = self.replaced.union(task.output for task in replaced) - chosen
        if any(task.target and task.start_s < self._state.now_s for task in replaced):
            self._former = old
        return any(map(self._may_have_run, replaced))

    def supersede(self, plan: Plan) -> list[Log]:
        """Mark a replaced attempt as superseded once the step's new attempt is saved, and return the events to log.

        Until then, the replaced attempt may be the step's only saved result.
        """
        if not self.replaced:
            return []
        chosen = {task.output for task in plan.tasks}
        saved = {output.step for output in chosen if output in self._telemetry.saved}
        outputs = sorted(output for output in self.replaced - chosen if output.step in saved)
        self.replaced.difference_update(outputs)
        self.superseded.update(outputs)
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

    def reported(self, report: Report, plan: Plan) -> None:
        """Take note of attempts that an earlier leader replaced. Only their holders' reports tell of those."""
        held = {holding.output for holding in report.held} - self.superseded
        self.replaced |= held.difference(task.output for task in plan.tasks)

    def _may_have_run(self, task: Task) -> bool:
        was_cut_short = self._state.detector.was_out(task.node, task.start_s, task.end_s)
        return task.output in self._telemetry.ends_s or (task.start_s < self._state.now_s and was_cut_short)
