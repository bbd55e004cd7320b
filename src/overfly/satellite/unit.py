"""Runs the tasks of the camera or of the processor, one at a time and in their reserved slots.

A task does not start before its slot, because a command for that time may still be on its way. A task that has
missed its slot, or whose slot a repair has postponed, runs as soon as there is a gap. It is interrupted if the gap
turns out to be reserved, so a job in trouble takes nothing from a job that is on plan.

Ground control never books one slot for two jobs at once. So if the tasks of two jobs overlap, the earlier booking has
been withdrawn, and word of that is late or lost. The task that was booked later has the slot, in whatever order their
commands came, and the other is treated like one that has missed its slot.

Time for which the satellite was frozen does not count as work. It postpones the task's end, and marks it as stalled.

A step may take longer than its slot. It is not cut short for that, and the jobs that it holds up are logged.

A plug-in runs in another process, and may need longer than its task's slot. The task then frees the unit for the
next one, and ends when the plug-in does.
"""

import math
from collections.abc import Callable, Collection
from typing import Protocol

from overfly.dtn.hold_ups import log_hold_up
from overfly.model.future import Future
from overfly.model.messages import ON_TIME_S, Command, Run
from overfly.model.plan import Output, Task
from overfly.model.ports import Countdown, Host, StepRun


class Execution(Countdown):
    """One run of a task on the camera or the processor, with its start time and expected end."""

    def __init__(self, host: Host, task: Task, duration_s: float) -> None:
        super().__init__(host, duration_s, host.now())
        self.task = task
        self.step: StepRun | None = None
        """The computer's side of a processing step, which may end before or after `end_s`. A capture has none."""
        self.held_up: set[str] = set()
        """The jobs that this step has been reported to hold up, by taking longer than was booked."""


class Work(Protocol):
    """The interface through which a `Unit` runs its tasks. `Camera` and `Processor` in `payload.py` implement it."""

    def duration_s(self, task: Task) -> float:
        """Return how long the task is expected to take."""

    def prepare(self, execution: Execution) -> Callable[[], None] | None:
        """Start the task, and return what to call at its end. Return None if it cannot start now."""

    def overdue(self, task: Task) -> None:
        """Handle a task that has missed its reserved slot, or that runs outside it."""

    def abandon(self, execution: Execution) -> None:
        """Stop whatever `prepare` has started."""


class Unit:
    """A camera or a processor, with the tasks that wait for it and the one that it is running."""

    def __init__(self, host: Host, work: Work) -> None:
        self._host = host
        self._work = work
        self.pending: dict[Output, Task] = {}
        self._first_s = math.inf
        """No pending task has an earlier slot. Until then there is nothing to look through, however many wait."""
        self.running: Execution | None = None
        self.overrunning: dict[Output, Execution] = {}
        """The executions whose planned duration has passed, but whose plug-in is still running."""
        self._postponed: set[Output] = set()
        """The tasks that a repair has given a later slot. They may run sooner if a detour brings their inputs."""
        self._commands: dict[str, Command] = {}
        """The latest command of each job."""

    def assign(self, command: Command, tasks: list[Task]) -> None:
        """Replace the tasks of the command's job on this unit with `tasks`."""
        self._withdraw(command.job, keep={task.output for task in tasks})
        self._commands[command.job] = command
        under_way = {execution.task.output for execution in self._under_way(command.job)}
        for task in tasks:
            if task.output not in under_way and self.pending.get(task.output) != task:
                if task.output in self.pending and command.is_repaired:
                    self._postponed.add(task.output)
                self._schedule(task)
        self.advance()

    def cancel(self, job: str) -> None:
        """Stop and forget all of the job's tasks."""
        self._withdraw(job, keep=())
        self._commands.pop(job, None)
        self.advance()

    def interrupt(self) -> None:
        """Stop the running task and queue it again. It has produced no output, so this does not repeat an attempt."""
        if self.running is not None:
            output = self.running.task.output
            self.abandon(self.running)
            self._schedule(next(task for task in self._commands[output.job].tasks if task.output == output))

    def is_idle_for(self, job: str) -> bool:
        return not self._under_way(job) and all(output.job != job for output in self.pending)

    def runs(self, job: str, latest_s: float = math.inf) -> list[Run]:
        """Return the job's executions that are under way, each with its expected end.

        Ground control replans the job whenever an expected end changes. To keep that rare, the estimate for an
        overrunning step changes only once it has passed. The estimated overrun is then doubled, up to an end at
        `latest_s`.
        """
        now_s, runs = self._host.now(), []
        for execution in self._under_way(job):
            end_s = execution.end_s
            if execution is not self.running or (execution.step is not None and now_s > end_s):
                doublings = math.ceil(math.log2(max(1, (now_s - end_s) / ON_TIME_S)))
                end_s = max(now_s + ON_TIME_S, min(end_s + ON_TIME_S * 2**doublings, latest_s))
            runs.append(Run(execution.task.output, end_s))
        return runs

    def late_jobs(self) -> set[str]:
        now_s = self._host.now()
        pending = self.pending.values() if now_s > self._first_s + ON_TIME_S else ()
        late = {task.output.job for task in pending if now_s > task.start_s + ON_TIME_S}
        return late | {output.job for output, e in self.overrunning.items() if now_s > e.end_s + ON_TIME_S}

    def advance(self) -> None:
        """Start the first task that is due and can run, if the unit is idle."""
        now_s = self._host.now()
        if self.running is not None or (now_s < self._first_s and not self._postponed):
            return
        self._first_s = min((task.start_s for task in self.pending.values()), default=math.inf)
        due = [
            task for task in self.pending.values() if task.start_s <= now_s or task.output in self._postponed
        ]
        for task in sorted(due, key=lambda t: t.start_s):
            execution = Execution(self._host, task, self._work.duration_s(task))
            if self._may_run(task, now_s, execution.end_s) and (finish := self._work.prepare(execution)):
                del self.pending[task.output]
                self.running = execution
                self._await_end(execution, finish)
                if now_s < task.start_s:
                    self._work.overdue(task)
                return

    def _withdraw(self, job: str, keep: Collection[Output]) -> None:
        for execution in self._under_way(job):
            if execution.task.output not in keep:
                self.abandon(execution)
        for output in [o for o in self.pending if o.job == job and o not in keep]:
            del self.pending[output]
        self._postponed.intersection_update(self.pending)

    def _has_slot(self, task: Task) -> bool:
        """Return whether no part of the task's slot has since been booked for another job."""
        known = (*self.pending.values(), self.running.task) if self.running else self.pending.values()
        return not any(
            other.start_s < task.end_s
            and task.start_s < other.end_s
            and other.output.job != task.output.job
            and self._booked_s(other) > self._booked_s(task)
            for other in known
        )

    def _booked_s(self, task: Task) -> float:
        """Return when the task's slot was booked. A running task that has since been given another slot ranks last."""
        command = self._commands[task.output.job]
        return command.booked_s.get(task.output.step, task.issued_s) if task in command.tasks else -math.inf

    def _is_in_slot(self, task: Task, time_s: float) -> bool:
        return task.start_s <= time_s <= task.start_s + ON_TIME_S and self._has_slot(task)

    def _under_way(self, job: str) -> list[Execution]:
        return [e for e in (self.running, *self.overrunning.values()) if e and e.task.output.job == job]

    def abandon(self, execution: Execution) -> None:
        """Stop an execution that is under way."""
        if self.running is execution:
            self.running = None
        else:
            del self.overrunning[execution.task.output]
        self._work.abandon(execution)

    def _schedule(self, task: Task) -> None:
        def when_due() -> None:
            self._report_slow_step()
            if self.pending.get(task.output) is task and self._is_in_the_way(task):
                self.interrupt()
            self.advance()
            if self.pending.get(task.output) is task:
                self._host.at(max(self._host.now(), task.start_s + ON_TIME_S + 1), when_late)

        def when_late() -> None:
            self.advance()
            if self.pending.get(task.output) is task:
                self._work.overdue(task)

        self.pending[task.output], self._first_s = task, min(self._first_s, task.start_s)
        self._host.at(task.start_s, when_due)

    def _is_in_the_way(self, task: Task) -> bool:
        """Return whether another job's task, which is running outside its own slot, would make `task` miss its slot."""
        running = self.running
        if (
            running is None
            or running.task.output.job == task.output.job
            or self._is_in_slot(running.task, running.start_s)
        ):
            return False
        return self._is_in_slot(task, self._host.now()) and running.end_s > task.start_s + ON_TIME_S

    def _may_run(self, task: Task, now_s: float, end_s: float) -> bool:
        return self._is_in_slot(task, now_s) or not any(
            other.output.job != task.output.job
            and now_s <= other.start_s + ON_TIME_S < end_s
            and self._has_slot(other)
            for other in self.pending.values()
        )

    def _await_end(self, execution: Execution, finish: Callable[[], None]) -> None:
        step = execution.step

        def ended() -> None:
            if self.running is not execution:
                return
            self._report_slow_step()
            self.running = None
            if step is None or step.plug_in is None or step.plug_in.done:
                finish()
            else:
                self._await_plug_in(execution, step.plug_in, finish)
            self.advance()

        if step is None:
            execution.when_over(ended)
        else:
            step.overran.when_done(self._report_slow_step)
            step.ended.when_done(ended)

    def _report_slow_step(self) -> None:
        """If the running step has had its booked time, log a failure for each job that it newly holds up.

        Those are its own job, and the jobs whose slots it has run into, or into which it pushes the tasks between.
        """
        if (slow := self.running) is None or slow.step is None or not slow.step.overran.done:
            return
        jobs, free_s = {slow.task.output.job}, self._host.now()
        for task in sorted(self.pending.values(), key=lambda task: task.start_s):
            if slow.start_s <= task.start_s + ON_TIME_S and task.start_s <= free_s:
                jobs.add(task.output.job)
                free_s += task.end_s - task.start_s if free_s <= task.start_s + ON_TIME_S else 0
        if jobs := jobs - slow.held_up:
            slow.held_up |= jobs
            log_hold_up(
                self._host.log, "slow_step", [self._host.name], jobs, slow.task.output, start=slow.start_s
            )

    def _await_plug_in(
        self, execution: Execution, plug_in: Future[bytes], finish: Callable[[], None]
    ) -> None:
        output = execution.task.output

        def ended() -> None:
            if self.overrunning.get(output) is execution:
                del self.overrunning[output]
                if self._host.now() > execution.end_s + ON_TIME_S:
                    self._work.overdue(execution.task)
                finish()
                self.advance()

        self._host.log(
            "failure", kind="overrun", about=[self._host.name], jobs=[output.job], step=output.step
        )
        self.overrunning[output] = execution
        plug_in.when_done(ended)
