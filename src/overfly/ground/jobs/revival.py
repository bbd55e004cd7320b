"""Takes up again the attempts that a repair gave up for lost, if their outputs turn up.

Most satellites that go down are back within minutes, with all that they held. By then a repair has planned those steps
again, often half an hour later. So an attempt that was replaced is *revived* if a working satellite reports holding its
whole output. It comes back together with the attempts that it was made from, and whatever read their replacements runs
again, so that a product never mixes two attempts of one step.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.model.plan import Output, Plan, Task

_NO_ATTEMPT = 0
"""The attempt number of a step that has yet to be planned. Real attempts count from 1."""


class Revival:
    """One job's replaced attempts that have not been superseded, and so may still be used."""

    def __init__(self, state: FleetState, telemetry: JobTelemetry) -> None:
        self._state, self._telemetry = state, telemetry
        self._tasks: dict[Output, Task] = {}
        self._given_up_s: dict[Output, float] = {}
        self._found: set[Output] = set()

    def given_up(self, tasks: Iterable[Task]) -> None:
        """Note that a repair has replaced these tasks."""
        for task in tasks:
            self._tasks[task.output], self._given_up_s[task.output] = task, self._state.now_s

    def forget(self, outputs: Iterable[Output]) -> None:
        """Note that these attempts are superseded. Neither they nor anything made from them can be revived."""
        for output in outputs:
            self._tasks.pop(output, None)

    def is_awaited(self, output: Output) -> bool:
        """Return whether `output` was replaced so recently that its satellite may still come back with it."""
        wait_s = self._state.fleet.policy.repair.revive_s
        return output in self._tasks and self._state.now_s < self._given_up_s[output] + wait_s

    def has_turned_up(self, node: str, plan: Plan) -> bool:
        """Return whether the latest report of `node` is the first to show the whole output of a replaced attempt."""
        found = self._whole_at(node).difference(self._found, (task.output for task in plan.tasks))
        self._found |= found
        return bool(found)

    def revive(self, plan: Plan) -> Plan | None:
        """Return a variant of `plan` that goes back to the attempts that have turned up, or None if none has.

        It is only a basis for the planner. Every other step keeps its attempt, unless one of its inputs has changed.
        """
        revived = self._choose(plan)
        return self.with_attempts(plan, revived) if revived else None

    def with_attempts(self, plan: Plan, attempts: Mapping[str, Task | None]) -> Plan:
        """Return `plan` with these steps put back to earlier attempts, or left for the planner where that is None."""
        tasks: dict[str, Task] = {}
        for task in plan.tasks:
            step, inputs = task.output.step, tuple(tasks[source.step].output for source in task.inputs)
            unplanned = replace(task, output=Output(plan.job, step, _NO_ATTEMPT), inputs=inputs)
            tasks[step] = attempts.get(step, task if inputs == task.inputs else None) or unplanned
        outputs = {task.output for task in tasks.values()}
        # No satellite has a command for the tasks that are put back. They count only by the outputs that exist.
        self._telemetry.dropped |= outputs.difference(task.output for task in plan.tasks)
        return replace(
            plan,
            tasks=tuple(tasks.values()),
            transfers=tuple(transfer for transfer in plan.transfers if transfer.output in outputs),
            protected=tuple(output for output in plan.protected if output in outputs),
        )

    def _choose(self, plan: Plan) -> dict[str, Task]:
        """Return, by step, the attempts to revive and those that they were made from.

        Later steps are chosen first, since they save most work. A step that the plan has already got beyond is left.
        """
        current, made = {task.output: task for task in plan.tasks}, self._telemetry.made
        known = self._tasks | current
        whole = {o for node in self._telemetry.satellites for o in self._whole_at(node) if o not in current}
        passed = {source.step for task in plan.tasks if task.output in made for source in task.inputs}
        chosen: dict[str, Output] = {}
        for step in (task.output.step for task in reversed(plan.tasks) if task.output.step not in passed):
            for output in sorted(output for output in whole if output.step == step):
                lineage = _lineage(output, known)
                if all(o in known and chosen.get(o.step, o) == o for o in lineage):
                    chosen.update((o.step, o) for o in lineage)
        return {step: known[output] for step, output in chosen.items()}

    def _whole_at(self, node: str) -> set[Output]:
        """Return the outputs of once replaced attempts of which `node`, if it works, has reported every piece."""
        detector, report = self._state.detector, self._telemetry.satellites[node]
        if not self._tasks or node in detector.down or report.boot_s < detector.boot_s(node):
            return set()
        artifact = self._state.fleet.artifact
        return {
            output
            for output, pieces in report.held.items()
            if output in self._tasks
            and output not in self._telemetry.cloudy
            and len(pieces) == artifact(self._tasks[output].size_mb).piece_count
        }


def _lineage(output: Output, tasks: dict[Output, Task]) -> set[Output]:
    """Return `output` and all that it was made from, as far as `tasks` shows."""
    lineage, pending = set(), [output]
    while pending:
        if (ancestor := pending.pop()) not in lineage:
            lineage.add(ancestor)
            pending += tasks[ancestor].inputs if ancestor in tasks else ()
    return lineage
