"""Tracks the step attempts that repairs have replaced, until each is superseded."""

from collections.abc import Callable

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.actions import Log
from overfly.ground.jobs.revival import Revival
from overfly.model.events.data import Superseded
from overfly.model.jobs.plan import Output, Plan, Task
from overfly.model.messaging.messages import Report


class Attempts:
    def __init__(self, state: FleetState, telemetry: JobTelemetry) -> None:
        self._state, self._telemetry = state, telemetry
        self.replaced: set[Output] = set()
        """The attempts that the plan no longer uses, and that have not been superseded yet."""
        self.superseded: set[Output] = set()
        self.revival = Revival(state, telemetry)

    def replan(self, old: Plan, new: Plan) -> bool:
        """Record which of the `old` plan's attempts the `new` plan replaces.

        Return whether any of those may have run.
        """
        chosen = {task.output for task in new.tasks}
        replaced = [task for task in old.tasks if task.output not in chosen]
        self.replaced = self.replaced.union(task.output for task in replaced) - chosen
        self.revival.given_up(replaced)
        self.revival.chosen(chosen)
        return any(map(self._may_have_run, replaced))

    def supersede(self, plan: Plan, unsafe: Callable[[Plan], set[Output]]) -> list[Log]:
        """Mark a replaced attempt as superseded once the step's new attempt is saved, and return the events to log.

        Until then, the replaced attempt may be the step's only saved result. One that may yet be revived is kept too,
        and so is a cloudy capture, for which the job may yet settle. `unsafe` returns the new attempts that were
        once saved, and have lost a holder since.
        """
        if not self.replaced:
            return []
        chosen, cloudy = self._telemetry.index(plan).outputs, self._telemetry.cloudy
        outputs = sorted(
            old
            for old in self.replaced
            if (new := chosen.get(old.step)) in self._telemetry.saved
            and not (new == old or new in cloudy or old in cloudy)
            and not (self.revival.is_awaited(old) or self.revival.is_rescued(chosen[old.step]))
        )
        weak = unsafe(plan) if outputs else ()
        return self.discard([output for output in outputs if chosen[output.step] not in weak])

    def discard(self, outputs: list[Output]) -> list[Log]:
        """Mark these replaced attempts as superseded, and return the events to log."""
        self.replaced.difference_update(outputs)
        self.superseded.update(outputs)
        self.revival.forget(outputs)
        return [Log(Superseded(output.job, output.step, output.attempt)) for output in outputs]

    def reported(self, report: Report, plan: Plan) -> None:
        """Take note of attempts that an earlier leader replaced. Only their holders' reports tell of those.

        An attempt has the number of the revision that planned it. So one beyond this plan's is a later leader's.
        """
        held = {h.output for h in report.held if h.output.attempt <= plan.revision} - self.superseded
        self.replaced |= held.difference(self._telemetry.index(plan).tasks)

    def _may_have_run(self, task: Task) -> bool:
        was_cut_short = self._state.detector.was_out(task.node, task.start_s, task.end_s)
        return task.output in self._telemetry.ends_s or (task.start_s < self._state.now_s and was_cut_short)
