"""Takes up again the attempts that a repair gave up for lost, if their outputs turn up.

Most satellites that go down are back within minutes, with all that they held. By then a repair has planned those steps
again, often half an hour later. So an attempt that was replaced is *revived* if working satellites report holding its
whole output. It comes back together with the attempts that it was made from, and whatever read their replacements runs
again, so that a product never mixes two attempts of one step.

That is tried to win time, and also when no repair can be found otherwise, since a capture's window may have closed. So
the replaced attempts are saved with each plan. A new leader uses those only in place of outputs that are missing, for
its predecessor may have superseded them since. Its order to delete may even be on its way still, so no other attempt is
ever superseded in favour of one that was *rescued* in this way.
"""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import NO_ATTEMPT, JobTelemetry
from overfly.ground.records.schema import MAX_REVIVABLE_BYTES, encode
from overfly.model.jobs.plan import Output, Plan, Task


class Revival:
    """One job's replaced attempts that have not been superseded, and so may still be used."""

    def __init__(self, state: FleetState, telemetry: JobTelemetry) -> None:
        self._state, self._telemetry = state, telemetry
        self._tasks: dict[Output, Task] = {}
        self._given_up_s: dict[Output, float] = {}
        self._found: set[Output] = set()
        self._inherited: dict[Output, Task] = {}
        self.rescued: dict[str, int] = {}
        """As in `LiveJob.rescued`."""

    def inherit(self, tasks: Iterable[Task], rescued: dict[str, int]) -> None:
        """Note that earlier leaders have replaced these tasks, and have `rescued` those attempts."""
        self._inherited, self.rescued = {task.output: task for task in tasks}, rescued
        self._telemetry.called_off.update(self._inherited)

    def chosen(self, outputs: Iterable[Output]) -> None:
        """Note that a new plan has these attempts."""
        self.rescued = self.rescued | {o.step: o.attempt for o in sorted(self._inherited.keys() & outputs)}

    def is_rescued(self, output: Output) -> bool:
        return self.rescued.get(output.step) == output.attempt

    def task(self, output: Output) -> Task | None:
        return self._tasks.get(output) or self._inherited.get(output)

    def to_save(self, plan: Plan) -> tuple[Task, ...]:
        """Return the attempts for the next leader. If they are too many, those that exist and captures come first."""
        chosen, cloudy = {task.output for task in plan.tasks}, self._telemetry.cloudy
        held = self._telemetry.holders.listed().keys()
        tasks = sorted(
            (task for task in (self._inherited | self._tasks).values() if task.output not in chosen),
            key=lambda task: (task.output not in held, task.target is None, -task.output.attempt),
        )
        kept, size_bytes = [], 0
        for task in (without_outline(task) for task in tasks if task.output not in cloudy):
            if (size_bytes := size_bytes + len(encode(task))) > MAX_REVIVABLE_BYTES:
                break
            kept.append(task)
        return tuple(kept)

    def given_up(self, tasks: Iterable[Task]) -> None:
        """Note that a repair has replaced these tasks."""
        for task in tasks:
            self._tasks[task.output], self._given_up_s[task.output] = task, self._state.now_s
            self._telemetry.called_off.add(task.output)

    def forget(self, outputs: Iterable[Output]) -> None:
        """Note that these attempts are superseded. Neither they nor anything made from them can be revived."""
        for output in outputs:
            self._tasks.pop(output, None)
            self._inherited.pop(output, None)

    def forget_all(self) -> None:
        self._tasks, self._inherited = {}, {}

    def is_awaited(self, output: Output) -> bool:
        """Return whether `output` was replaced so recently that its satellite may still come back with it."""
        wait_s = self._state.fleet.policy.repair.revive_s
        return output in self._tasks and self._state.now_s < self._given_up_s[output] + wait_s

    def notice_turned_up(self, node: str, plan: Plan) -> bool:
        """Note which replaced attempts the latest report of `node` makes whole. Return whether any is new."""
        held, chosen = self._telemetry.holders.has_what(node), self._telemetry.index(plan).tasks
        found = self._whole((held.keys() - self._found).difference(chosen), self._tasks)
        self._found |= found
        return bool(found)

    def revive(self, plan: Plan) -> Plan | None:
        """Return a variant of `plan` that goes back to the attempts that have turned up, or None if none has.

        It is only a basis for the planner. Every other step keeps its attempt, unless one of its inputs has changed.
        """
        made = self._telemetry.made
        passed = {source.step for task in plan.tasks if task.output in made for source in task.inputs}
        return self._revive(plan, {task.output.step for task in plan.tasks} - passed, self._tasks)

    def rescue(self, plan: Plan, missing: Collection[str]) -> Plan | None:
        """Return a basis like that of `revive`, in which earlier attempts stand in for the `missing` steps."""
        return self._revive(plan, missing, self._inherited | self._tasks)

    def with_attempts(self, plan: Plan, attempts: Mapping[str, Task | None]) -> Plan:
        """Return `plan` with these steps put back to earlier attempts, or left for the planner where that is None."""
        tasks: dict[str, Task] = {}
        for task in plan.tasks:
            step, inputs = task.output.step, tuple(tasks[source.step].output for source in task.inputs)
            unplanned = replace(task, output=replace(task.output, attempt=NO_ATTEMPT), inputs=inputs)
            earlier = attempts.get(step, task if inputs == task.inputs else None) or unplanned
            if earlier.target and task.target:
                target = replace(earlier.target, outline=task.target.outline)
                earlier = replace(earlier, target=target)
            tasks[step] = earlier
        outputs = {task.output for task in tasks.values()}
        return replace(
            plan,
            tasks=tuple(tasks.values()),
            transfers=tuple(transfer for transfer in plan.transfers if transfer.output in outputs),
            protected=tuple(output for output in plan.protected if output in outputs),
        )

    def _revive(self, plan: Plan, steps: Collection[str], replaced: dict[Output, Task]) -> Plan | None:
        """Return `plan` with those of `steps` put back for which one of the `replaced` attempts is whole.

        Later steps are chosen first, since they save most work. Each brings the attempts that it was made from.
        """
        current = {task.output: task for task in plan.tasks}
        known = replaced | current
        held = self._telemetry.holders.listed().keys()
        whole = self._whole(held - current.keys(), replaced)
        chosen: dict[str, Output] = {}
        for step in (task.output.step for task in reversed(plan.tasks) if task.output.step in steps):
            for output in sorted(output for output in whole if output.step == step):
                lineage = _lineage(output, known)
                if all(o in known and chosen.get(o.step, o) == o for o in lineage):
                    chosen.update((o.step, o) for o in lineage)
        return self.with_attempts(plan, {step: known[o] for step, o in chosen.items()}) if chosen else None

    def _whole(self, outputs: Iterable[Output], replaced: dict[Output, Task]) -> set[Output]:
        """Return those of `outputs` that are of `replaced` attempts, and of which working nodes have every piece."""
        telemetry = self._telemetry
        usable = (output for output in outputs if output in replaced and output not in telemetry.cloudy)
        return {output for output in usable if telemetry.holders.usable_copies(replaced[output])}


def without_outline(task: Task) -> Task:
    """Return `task` as the records keep it once it has left the plan. `Revival.with_attempts` puts the rest back."""
    return replace(task, target=replace(task.target, outline=())) if task.target else task


def _lineage(output: Output, tasks: dict[Output, Task]) -> set[Output]:
    """Return `output` and all that it was made from, as far as `tasks` shows."""
    lineage, pending = set(), [output]
    while pending:
        if (ancestor := pending.pop()) not in lineage:
            lineage.add(ancestor)
            pending += tasks[ancestor].inputs if ancestor in tasks else ()
    return lineage
