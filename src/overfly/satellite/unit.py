"""Runs the tasks of the camera or of the processor, one at a time and in the order of their reserved slots.

A task is *in turn* if it starts in its slot, or if it was due in time and has only waited for the tasks before it. So a
step that takes longer than was booked is not cut short. It pushes the later steps back, and their jobs are logged.

Any other task runs only where it harms no other job, and is interrupted if a new command shows that it would. So a job
in trouble takes nothing from a job that is on plan. In an exact world that leaves it the gaps between slots, and no
task starts early unless a repair has postponed it. Where steps and links vary, a command has an *allowance*. Its steps
may then start that much early, and may be pushed back that far, so long as their outputs are still in time for their
transfers.

Ground control never books one slot for two jobs at once. So if the tasks of two jobs overlap, the earlier booking has
been withdrawn, and word of that is late or lost. The task that was booked later has the slot, in whatever order their
commands came, and the other is treated like one that has missed its slot.

Time for which the satellite was frozen does not count as work. It postpones the task's end, and marks it as stalled.

A plug-in runs in another process, and may need longer than its task's slot. The task then frees the unit for the
next one, and ends when the plug-in does.
"""

import math
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import Protocol

from overfly.dtn.hold_ups import log_hold_up
from overfly.model.future import Future
from overfly.model.messages import ON_TIME_S, Command, Run
from overfly.model.plan import Output, Task
from overfly.model.ports import Countdown, Host, StepRun

RECHECK_S = 60
"""A task that waits behind its slot is checked this often, to tell ground control if it will miss a transfer."""
_ROUNDING_S = 1e-6


class Execution(Countdown):
    """One run of a task on the camera or the processor, with its start time and expected end."""

    def __init__(self, host: Host, task: Task, duration_s: float) -> None:
        super().__init__(host, duration_s, host.now())
        self.task = task
        self.step: StepRun | None = None
        """The computer's side of a processing step, which may end before or after `end_s`. A capture has none."""
        self.is_in_turn = False
        self.held_up: set[str] = set()
        """The jobs that this step has been reported to hold up, by taking longer than was booked."""


class Work(Protocol):
    """The interface through which a `Unit` runs its tasks. `Camera` and `Processor` in `payload.py` implement it."""

    def duration_s(self, task: Task) -> float:
        """Return how long the task is expected to take."""

    def prepare(self, execution: Execution) -> Callable[[], None] | None:
        """Start the task, and return what to call at its end. Return None if it cannot start now."""

    def may_start_early(self, task: Task) -> bool:
        """Return whether the task can do without what is reserved for it only from its slot on."""

    def behind(self, job: str) -> None:
        """Handle a job whose output will miss its first reserved hop, although nothing here has failed."""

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
        """No pending task may start earlier. Until then there is nothing to look through, however many wait."""
        self.running: Execution | None = None
        self.overrunning: dict[Output, Execution] = {}
        """The executions whose planned duration has passed, but whose plug-in is still running."""
        self._postponed: set[Output] = set()
        """The tasks that a repair has given a later slot. They may run sooner if a detour brings their inputs."""
        self._commands: dict[str, Command] = {}
        """The latest command of each job."""
        self._behind: dict[Output, float] = {}
        """The tasks that are behind their slots through no failure here, so long as `frozen_s` is still as given."""
        self._queued: set[Output] = set()
        """Those of them that are still in turn."""
        self._slow: Execution | None = None
        """The latest step that took longer than was booked, until the unit has caught up with its slots."""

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
        self._behind = {output: s for output, s in self._behind.items() if output.job != job}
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

    def is_behind(self, output: Output) -> bool:
        """Return whether the task that makes `output` is behind its slot through no failure here."""
        return self._behind.get(output) == self._host.frozen_s

    def behind(self, job: str, begun: Iterable[Run]) -> list[Run]:
        """Return the job's tasks that end late through no failure here, each with its real or expected end.

        `begun` has the ends of those that have begun. An end is infinite if there is no time left for the task.
        """
        if not self._behind or job not in self._commands:
            return []
        ends_s = {run.output: run.end_s for run in begun if self.is_behind(run.output)}
        ends_s |= self._expected_ends_s()
        tasks = (task for task in self._commands[job].tasks if task.output in ends_s)
        return [Run(t.output, ends_s[t.output]) for t in tasks if ends_s[t.output] > t.end_s + ON_TIME_S]

    def late_jobs(self) -> set[str]:
        """Return the jobs with a task that has missed its slot, and is not merely behind."""
        now_s = self._host.now()
        pending = self.pending.values() if now_s > self._first_s + ON_TIME_S else ()
        missed = (task.output for task in pending if now_s > task.start_s + ON_TIME_S)
        late = {output.job for output in missed if not self.is_behind(output)}
        return late | {output.job for output, e in self.overrunning.items() if now_s > e.end_s + ON_TIME_S}

    def advance(self) -> None:
        """Start the first task in the booked order that can run and may, if the unit is idle."""
        now_s = self._host.now()
        if self.running is not None:
            return
        if now_s >= self._first_s or self._postponed:
            self._first_s = min(map(self._earliest_s, self.pending.values()), default=math.inf)
            due = [
                t
                for t in self.pending.values()
                if self._earliest_s(t) <= now_s or t.output in self._postponed
            ]
            if any(map(self._start, sorted(due, key=lambda task: task.start_s))):
                return
        self._slow = None

    def _start(self, task: Task) -> bool:
        """Start `task` if it can run and may, and return whether it has. If not, it has lost its turn."""
        now_s, output = self._host.now(), task.output
        execution = Execution(self._host, task, self._work.duration_s(task))
        execution.is_in_turn = self._is_in_turn(task)
        self._queued.discard(output)
        is_early = now_s < task.start_s and output not in self._postponed
        if not execution.is_in_turn and self._harms(task, execution.end_s, is_early=is_early):
            return False
        if (is_early and not self._work.may_start_early(task)) or not (
            finish := self._work.prepare(execution)
        ):
            return False
        del self.pending[output]
        self.running = execution
        if now_s <= task.start_s:
            self._slow = None
        self._await_end(execution, finish)
        if now_s < task.start_s and not is_early:
            self._work.overdue(task)
        return True

    def _allowance_s(self, task: Task) -> float:
        """Return how far the task may move from its slot. A capture never does."""
        return self._commands[task.output.job].allowance_s if task.target is None else 0

    def _earliest_s(self, task: Task) -> float:
        return task.start_s - self._allowance_s(task)

    def _needed_s(self, task: Task) -> float:
        """Return the start of the first slot that is reserved for sending the task's output, or infinity."""
        transfers = self._commands[task.output.job].transfers
        return min((t.route[0].start_s for t in transfers if t.output == task.output), default=math.inf)

    def _withdraw(self, job: str, keep: Collection[Output]) -> None:
        for execution in self._under_way(job):
            if execution.task.output not in keep:
                self.abandon(execution)
        for output in [o for o in self.pending if o.job == job and o not in keep]:
            del self.pending[output]
        self._postponed.intersection_update(self.pending)
        self._queued.intersection_update(self.pending)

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

    def _keeps_its_place(self, task: Task) -> bool:
        """Return whether the task will be in turn, if it is ready when the tasks before it have run."""
        is_queued = task.output in self._queued and self.is_behind(task.output)
        return (is_queued or self._host.now() <= task.start_s + ON_TIME_S) and self._has_slot(task)

    def _is_in_turn(self, task: Task) -> bool:
        return task.start_s <= self._host.now() and self._keeps_its_place(task)

    def _in_order(self) -> list[Task]:
        return sorted(self.pending.values(), key=lambda task: task.start_s)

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
        host, output = self._host, task.output
        frozen_s, is_in_time = host.frozen_s, host.now() <= task.start_s

        def when_due() -> None:
            if is_in_time and host.frozen_s > frozen_s and host.now() > task.start_s + ON_TIME_S:
                self._log_slept_through(task)
            if self.pending.get(output) is task and self._is_in_the_way(task):
                self.interrupt()
            self.advance()
            if self.pending.get(output) is task:
                self._fall_behind(task)
                host.at(max(host.now(), task.start_s + ON_TIME_S + 1), when_late)

        def when_late() -> None:
            self.advance()
            if self.pending.get(output) is not task:
                return
            if not self.is_behind(output):
                self._work.overdue(task)
            elif not self._report_if_missing(task, self._expected_ends_s()[output]):
                host.at(host.now() + RECHECK_S, when_late)

        self._behind.pop(output, None)
        self._queued.discard(output)
        self.pending[output], self._first_s = task, min(self._first_s, self._earliest_s(task))
        host.at(task.start_s, when_due)
        if host.now() < self._earliest_s(task) < task.start_s:
            host.at(self._earliest_s(task), self.advance)

    def _log_slept_through(self, task: Task) -> None:
        """Log a failure if a step has lost its slot while the satellite was frozen. A capture logs its own."""
        output, running = task.output, self.running
        has_just_begun = running and running.task is task and running.start_s > task.start_s + ON_TIME_S
        if task.target is None and (has_just_begun or self.pending.get(output) is task):
            about = [self._host.name]
            self._host.log("failure", kind="step_suspended", about=about, jobs=[output.job], step=output.step)

    def _fall_behind(self, task: Task) -> None:
        """Note why a task cannot start now that it is due, unless its command was late or the satellite was frozen."""
        running, output = self.running, task.output
        if task.target is not None or not self._is_in_turn(task) or (running and running.stalled):
            return
        if running and (running.is_in_turn or running.task.output.job != output.job):
            self._queued.add(output)
        if output in self._queued or self._allowance_s(task):
            self._behind[output] = self._host.frozen_s
        self._log_held_up()

    def _is_in_the_way(self, task: Task) -> bool:
        """Return whether another job's task, which is running out of turn, must give way now that `task` is due."""
        running = self.running
        if running is None or running.task.output.job == task.output.job or not self._is_in_turn(task):
            return False
        is_ahead = running.start_s < running.task.start_s <= task.start_s and self._allowance_s(running.task)
        if (running.is_in_turn or is_ahead) and self._has_slot(running.task):
            return False
        return self._harms(running.task, running.end_s)

    def _harms(self, task: Task, end_s: float, *, is_early: bool = False) -> bool:
        """Return whether it would harm another task if `task` kept the unit until `end_s`.

        A late task may push the tasks of other jobs within their allowance, so long as each output is still in time
        for its transfers. An early one may delay none that was booked before it.
        """
        now_s = self._host.now()
        free_s, unharmed_s = end_s, now_s
        for other in self._in_order():
            if free_s <= max(unharmed_s, other.start_s) or (is_early and other is task):
                break
            if is_early:
                if now_s <= other.start_s + ON_TIME_S + self._allowance_s(other):
                    return free_s > other.start_s + ON_TIME_S
            elif other.output.job != task.output.job and self._keeps_its_place(other):
                slot_s = other.end_s - other.start_s
                latest_s = min(other.start_s + self._allowance_s(other), self._needed_s(other) - slot_s)
                if free_s > max(latest_s, other.start_s + ON_TIME_S):
                    return True
                free_s, unharmed_s = free_s + slot_s, max(unharmed_s, other.start_s) + slot_s
        return False

    def _expected_ends_s(self) -> dict[Output, float]:
        """Return when each waiting task that is behind, or that those will push back, can be expected to end.

        One that has lost its turn gets the first gap, and no end if that is beyond its allowance.
        """
        now_s, ends_s = self._host.now(), {}
        free_s = max(now_s, self.running.end_s) if self.running else now_s
        gaps, lost = [], []
        for task in self._in_order():
            slot_s = task.end_s - task.start_s
            if not self._keeps_its_place(task):
                lost.append(task)
                continue
            latest_s = min(task.start_s + self._allowance_s(task), self._needed_s(task) - slot_s)
            gaps.append((free_s, max(latest_s, task.start_s)))
            if free_s > task.start_s + ON_TIME_S or self.is_behind(task.output):
                ends_s[task.output] = free_s + slot_s
            free_s = max(free_s, task.start_s) + slot_s
        for task in (task for task in lost if self.is_behind(task.output)):
            slot_s = task.end_s - task.start_s
            start_s = next((from_s for from_s, until_s in gaps if from_s + slot_s <= until_s), free_s)
            is_in_time = start_s <= task.start_s + self._allowance_s(task) + ON_TIME_S
            ends_s[task.output] = start_s + slot_s if is_in_time else math.inf
        return ends_s

    def _report_if_missing(self, task: Task, end_s: float) -> bool:
        """Tell ground control if a task that ends at `end_s` is too late for its transfers. Return whether it is."""
        if is_missing := task.output.job in self._commands and (
            end_s == math.inf or end_s > self._needed_s(task) + ON_TIME_S
        ):
            self._work.behind(task.output.job)
        return is_missing

    def _await_end(self, execution: Execution, finish: Callable[[], None]) -> None:
        step = execution.step

        def ended() -> None:
            if self.running is not execution:
                return
            self.running = None
            if step is None or step.plug_in is None or step.plug_in.done:
                finish()
            else:
                self._await_plug_in(execution, step.plug_in, finish)
            self.advance()
            if self.is_behind(execution.task.output):
                self._report_if_missing(execution.task, self._host.now())
            elif step and (execution.start_s > execution.task.start_s + ON_TIME_S or execution.stalled):
                self._work.overdue(execution.task)

        if step is None:
            execution.when_over(ended)
        else:
            step.overran.when_done(partial(self._overran, execution))
            step.ended.when_done(ended)

    def _overran(self, execution: Execution) -> None:
        if self.running is execution:
            self._slow, output = execution, execution.task.output
            if not execution.stalled and execution.start_s <= execution.task.start_s + ON_TIME_S:
                self._behind[output] = self._host.frozen_s
            self._log_held_up()
            if self._host.now() < execution.task.end_s - _ROUNDING_S:
                self._host.at(execution.task.end_s, partial(self._overran, execution))

    def _log_held_up(self) -> None:
        """Log a failure for each job that the latest slow step newly holds up: those that are queued behind it, and
        its own unless it began early and is still within its slot.
        """
        if (slow := self._slow) is None:
            return
        jobs = {output.job for output in self._queued}
        if slow is self.running and self._host.now() >= slow.task.end_s - _ROUNDING_S:
            jobs.add(slow.task.output.job)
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
