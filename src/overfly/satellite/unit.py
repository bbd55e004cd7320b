"""Runs the tasks of the camera or of the processor, one at a time and in the order of their reserved slots.

`booked_order.py` has the rules for which task may run when.

Time for which the satellite was frozen does not count as work. It postpones the task's end, and marks it as stalled.

A plug-in runs in another process, and may need longer than its task's slot. The task then frees the unit for the
next one, and ends when the plug-in does.
"""

import math
import weakref
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Protocol

from overfly.dtn.hold_ups import log_hold_up
from overfly.model.events.failures import SlowStep, StepSuspended
from overfly.model.future import Future
from overfly.model.jobs.plan import Output, Task
from overfly.model.messaging.messages import ON_TIME_S, Command, Run
from overfly.model.overruns import Overdue, log_overrun
from overfly.model.ports import Countdown, Host
from overfly.satellite.booked_order import BookedOrder, Execution

RECHECK_S = 60
"""A task that waits behind its slot is checked this often, to tell ground control if it will miss a transfer."""
_ROUNDING_S = 1e-6


class Work(Protocol):
    """The interface through which a `Unit` runs its tasks. `Camera` and `Processor` in `payload.py` implement it."""

    def duration_s(self, task: Task) -> float:
        """Return how long the task is expected to take."""

    def has_outgrown_slot(self, task: Task) -> bool:
        """Return whether the task is known to need more than its slot, so that it may run only where it harms none."""

    def prepare(self, execution: Execution) -> Callable[[], None] | None:
        """Start the task, and return what to call at its end. Return None if it cannot start now."""

    def may_start_early(self, task: Task) -> bool:
        """Return whether the task can do without what is reserved for it only from its slot on."""

    def behind(self, job: str) -> None:
        """Handle a job whose step has lost its turn or will miss a transfer, although nothing here has failed."""

    def held_up(self, task: Task) -> None:
        """Handle a task that is just ending late, for a cause."""

    def is_held_up(self, task: Task) -> bool:
        """Return whether the task has missed its start for a cause, and not merely by the jitter of a host."""

    def overdue(self, task: Task, *, was_told_late: bool = False) -> None:
        """Handle a task that has missed its reserved slot, or that runs outside it.

        `was_told_late` says that its command came only after the slot had begun.
        """

    def abandon(self, execution: Execution) -> None:
        """Stop whatever `prepare` has started."""


class Unit:
    """A camera or a processor, with the tasks that wait for it and the one that it is running."""

    def __init__(self, host: Host, work: Work) -> None:
        self._host = host
        self._work = work
        self._order = BookedOrder(host)
        self.pending = self._order.pending
        self._first_s = math.inf
        """No pending task may start earlier. Until then there is nothing to look through, however many wait."""
        self.overrunning: dict[Output, Execution] = {}
        """The executions whose planned duration has passed, but whose plug-in is still running."""
        self._postponed: set[Output] = set()
        """The tasks that a repair has given a later slot. They may run sooner if a detour brings their inputs."""
        self._slow: Execution | None = None
        """The latest step that took longer than was booked, until the unit has caught up with its slots."""
        self._lag_s = 0.0
        """How far the unit is behind its slots because its host was slow to end tasks."""
        self._freed_s = -math.inf
        """When its latest task ended."""

    @property
    def running(self) -> Execution | None:
        return self._order.running

    def assign(self, command: Command, tasks: list[Task]) -> None:
        """Replace the tasks of the command's job on this unit with `tasks`."""
        self._withdraw(command.job, keep={task.output for task in tasks})
        self._order.commands[command.job] = command
        under_way = {task.output for _, task in self._under_way(command.job)}
        for task in tasks:
            if task.output not in under_way and self.pending.get(task.output) != task:
                if task.output in self.pending and command.is_repaired:
                    self._postponed.add(task.output)
                self._schedule(task, was_told_late=self._host.now() > task.start_s)
        self.advance()

    def cancel(self, job: str) -> None:
        """Stop and forget all of the job's tasks."""
        self._withdraw(job, keep=())
        self._order.commands.pop(job, None)
        self._order.behind = {output: s for output, s in self._order.behind.items() if output.job != job}
        self.advance()

    def interrupt(self) -> None:
        """Stop the running task and queue it again. It has produced no output, so this does not repeat an attempt."""
        if (running := self.running) is not None:
            self.abandon(running)
            for output in (task.output for task in running.tasks):
                self._schedule(next(t for t in self._order.commands[output.job].tasks if t.output == output))

    def is_idle_for(self, job: str) -> bool:
        return not self._under_way(job) and all(output.job != job for output in self.pending)

    def runs(self, job: str, latest_s: float = math.inf) -> list[Run]:
        """Return the job's executions that are under way, each with its expected end.

        Ground control replans the job whenever an expected end changes. To keep that rare, the estimate for an
        overrunning step changes only once it has passed. The estimated overrun is then doubled, up to an end at
        `latest_s`.
        """
        now_s, runs = self._host.now(), []
        for execution, task in self._under_way(job):
            end_s = execution.end_s
            if execution is not self.running or (execution.step is not None and now_s > end_s):
                doublings = math.ceil(math.log2(max(1, (now_s - end_s) / ON_TIME_S)))
                end_s = max(now_s + ON_TIME_S, min(end_s + ON_TIME_S * 2**doublings, latest_s))
            runs.append(Run(task.output, end_s, execution.start_s if execution.step else None))
        return runs

    def behind(self, job: str, begun: Iterable[Run]) -> list[Run]:
        """Return the job's tasks that end late through no failure here, each with its real or expected end.

        `begun` has the ends of those that have begun. An end is infinite if there is no time left for the task.
        """
        if not self._order.behind or job not in self._order.commands:
            return []
        ends_s = {run.output: run.end_s for run in begun if self._order.is_behind(run.output)}
        ends_s |= self._order.expected_ends_s()
        tasks = (task for task in self._order.commands[job].tasks if task.output in ends_s)
        return [Run(t.output, ends_s[t.output]) for t in tasks if ends_s[t.output] > t.end_s + ON_TIME_S]

    def late_jobs(self) -> set[str]:
        """Return the jobs with a task that has missed its slot, and is not merely behind."""
        now_s = self._host.now()
        pending = self.pending.values() if now_s > self._first_s + ON_TIME_S else ()
        missed = (task.output for task in pending if now_s > task.start_s + ON_TIME_S)
        late = {output.job for output in missed if not self._order.is_behind(output)}
        return late | {output.job for output, e in self.overrunning.items() if now_s > e.end_s + ON_TIME_S}

    def advance(self) -> None:
        """Start the first task in the booked order that can run and may, if the unit is idle."""
        now_s = self._host.now()
        if self.running is not None:
            return
        if now_s >= self._first_s or self._postponed:
            self._first_s = min(map(self._order.earliest_s, self.pending.values()), default=math.inf)
            due = [
                t
                for t in self.pending.values()
                if self._order.earliest_s(t) <= now_s or t.output in self._postponed
            ]
            if any(map(self._start, sorted(due, key=lambda task: task.start_s))):
                return
        self._slow = None

    def _start(self, task: Task) -> bool:
        """Start `task` if it can run and may, and return whether it has. If not, it has lost its turn."""
        now_s, output = self._host.now(), task.output
        execution = Execution(self._host, task, self._work.duration_s(task))
        execution.is_in_turn = self._order.is_in_turn(task) and not self._work.has_outgrown_slot(task)
        self._order.queued.discard(output)
        is_early = now_s < task.start_s and output not in self._postponed
        # The jobs that wait behind a slow step are named, and so may be pushed back.
        execution.is_held_up = now_s > task.start_s and self._slow is None and self._work.is_held_up(task)
        if not execution.may_push and self._order.harms(task, execution.end_s, is_early=is_early):
            return False
        if (is_early and not self._work.may_start_early(task)) or not (
            finish := self._work.prepare(execution)
        ):
            if execution.needs_a_slot and now_s > task.start_s:
                self._order.unpowered.add(output)
            return False
        for begun in execution.tasks:
            del self.pending[begun.output]
        self._order.running = execution
        if now_s <= task.start_s:
            self._slow = None
        self._note_lag(execution, self._lag_s, task.start_s)
        self._await_end(execution, finish)
        if now_s < task.start_s and not is_early:
            self._work.overdue(task)
        return True

    def _withdraw(self, job: str, keep: Collection[Output]) -> None:
        for execution, task in self._under_way(job):
            if task.output not in keep and execution.others:
                execution.leave_out(task)
            elif task.output not in keep:
                self.abandon(execution)
        for output in [o for o in self.pending if o.job == job and o not in keep]:
            del self.pending[output]
        self._postponed.intersection_update(self.pending)
        self._order.queued.intersection_update(self.pending)
        self._order.unpowered.intersection_update(self.pending)

    def _under_way(self, job: str) -> list[tuple[Execution, Task]]:
        executions = (self.running, *self.overrunning.values())
        return [(e, task) for e in executions if e for task in e.tasks if task.output.job == job]

    def abandon(self, execution: Execution) -> None:
        """Stop an execution that is under way."""
        if self.running is execution:
            self._order.running = None
        else:
            del self.overrunning[execution.task.output]
        if execution.overdue:
            execution.overdue.end()
        self._work.abandon(execution)

    def _schedule(self, task: Task, *, was_told_late: bool = False) -> None:
        host, output = self._host, task.output
        frozen_s, is_in_time = host.frozen_s, host.now() <= task.start_s

        def when_due() -> None:
            if is_in_time and host.frozen_s > frozen_s and host.now() > task.start_s + ON_TIME_S:
                self._log_slept_through(task)
            if self.pending.get(output) is task and self._order.is_in_the_way(task):
                if self.running and self.running.stalled:
                    self._log_suspended(self.running.task)
                self.interrupt()
            self.advance()
            if self.pending.get(output) is task:
                self._fall_behind(task)
                when_late = partial(self._when_late, task, was_told_late=was_told_late)
                host.at(max(host.now(), task.start_s + ON_TIME_S + 1), when_late)

        self._order.behind.pop(output, None)
        self._order.queued.discard(output)
        self._order.unpowered.discard(output)
        self.pending[output], self._first_s = task, min(self._first_s, self._order.earliest_s(task))
        host.at(task.start_s, when_due)
        if host.now() < self._order.earliest_s(task) < task.start_s:
            host.at(self._order.earliest_s(task), self.advance)

    def _when_late(self, task: Task, *, was_told_late: bool = False) -> None:
        output = task.output
        self.advance()
        if self.pending.get(output) is not task:
            return
        if task.target and self._freed_s > task.start_s and not was_told_late:
            # A capture's window may leave less time than the lag that counts as an overrun by itself.
            log_overrun(self._host.log, self._host.name, self._lag_s, [output.job], "tasks")
        if not self._order.is_behind(output):
            self._work.overdue(task, was_told_late=was_told_late)
        elif not self._report_if_missing(task, self._order.expected_ends_s()[output]):
            if output not in self._order.queued:
                self._work.behind(
                    output.job
                )  # Only ground control can tell whether an input is late or lost.
            self._host.at(self._host.now() + RECHECK_S, partial(self._when_late, task))

    def _log_slept_through(self, task: Task) -> None:
        """Log a failure if a step has lost its slot while the satellite was frozen. A capture logs its own."""
        output, running = task.output, self.running
        has_just_begun = running and running.task is task and running.start_s > task.start_s + ON_TIME_S
        if has_just_begun or self.pending.get(output) is task:
            self._log_suspended(task)

    def _log_suspended(self, task: Task) -> None:
        if task.target is None:
            about, output = [self._host.name], task.output
            self._host.log(StepSuspended(about, [output.job], output.step))

    def _fall_behind(self, task: Task) -> None:
        """Note why a task cannot start now that it is due, unless its command was late or the satellite was frozen."""
        running, output = self.running, task.output
        if task.target is not None or not self._order.is_in_turn(task) or (running and running.stalled):
            return
        if running and (running.is_in_turn or running.task.output.job != output.job):
            self._order.queued.add(output)
        if output in self._order.queued or self._order.allowance_s(task):
            self._order.behind[output] = self._host.frozen_s
        self._log_held_up()

    def _report_if_missing(self, task: Task, end_s: float) -> bool:
        """Tell ground control if a task that ends at `end_s` is too late for its transfers. Return whether it is."""
        if is_missing := task.output.job in self._order.commands and (
            end_s == math.inf or end_s > self._order.needed_s(task) + ON_TIME_S
        ):
            self._work.behind(task.output.job)
        return is_missing

    def _await_end(self, execution: Execution, finish: Callable[[], None]) -> None:
        step = execution.step

        def ended() -> None:
            if self.running is not execution:
                return
            self._order.running = None
            if self._slow or execution.stalled or not execution.may_push:
                for task in execution.tasks:
                    self._work.held_up(task)
            now_s, lag_s = self._host.now(), self._lag_s
            ending = Countdown(
                self._host, 0, now_s if step and step.overran.done else min(now_s, execution.end_s)
            )
            if step is None or step.plug_in is None or step.plug_in.done:
                finish()
            else:
                self._await_plug_in(execution, step.plug_in, finish)
            self._note_lag(execution, lag_s + ending.worked_s, execution.task.end_s)
            self._freed_s = self._host.now()
            self.advance()
            if self._order.is_behind(execution.task.output):
                self._report_if_missing(execution.task, self._host.now())
            elif step and (execution.start_s > execution.task.start_s + ON_TIME_S or execution.stalled):
                self._work.overdue(execution.task)

        if step is None:
            execution.when_over(ended)
        else:
            # Most steps never overrun. A cycle of references would keep their images until a garbage collection.
            still_there = weakref.ref(execution)
            step.overran.when_done(lambda: self._overran(still_there()))
            step.ended.when_done(ended)

    def _note_lag(self, execution: Execution, lag_s: float, due_s: float) -> None:
        """Log an overrun once delays, which may each be too short for one, can cost a task its slot."""
        self._lag_s = lag_s = min(lag_s, max(0, self._host.now() - due_s))
        if lag_s > ON_TIME_S / 2:
            tasks = (*execution.tasks, *(self.running or execution).tasks)
            jobs = sorted({task.output.job for task in tasks})
            log_overrun(self._host.log, self._host.name, lag_s, jobs, "tasks")

    def _overran(self, execution: Execution | None) -> None:
        if execution and self.running is execution:
            self._slow, output = execution, execution.task.output
            if not execution.stalled and execution.start_s <= execution.task.start_s + ON_TIME_S:
                self._order.behind[output] = self._host.frozen_s
            self._log_held_up()
            if self._host.now() < execution.task.end_s - _ROUNDING_S:
                self._host.at(execution.task.end_s, partial(self._overran, execution))

    def _log_held_up(self) -> None:
        """Log a failure for each job that the latest slow step newly holds up: those that are queued behind it, and
        its own unless it began early and is still within its slot.
        """
        if (slow := self._slow) is None:
            return
        jobs = {output.job for output in self._order.queued}
        if slow is self.running and self._host.now() >= slow.task.end_s - _ROUNDING_S:
            jobs.add(slow.task.output.job)
        if jobs := jobs - slow.held_up:
            slow.held_up |= jobs
            log_hold_up(
                self._host.log,
                partial(SlowStep, start=slow.start_s),
                [self._host.name],
                jobs,
                slow.task.output,
            )

    def _await_plug_in(
        self, execution: Execution, plug_in: Future[bytes], finish: Callable[[], None]
    ) -> None:
        output = execution.task.output
        overdue = execution.overdue = Overdue(self._host, "plug_in", output)

        def ended() -> None:
            if self.overrunning.get(output) is execution:
                overdue.end()
                del self.overrunning[output]
                if self._host.now() > execution.end_s + ON_TIME_S:
                    self._work.overdue(execution.task)
                finish()
                self.advance()

        self.overrunning[output] = execution
        plug_in.when_done(ended)
