"""The camera or the processor: runs one task at a time, by the timetable.

A task does not start before its slot, because an order for that time may still be on its way. One that has
missed its slot, or whose slot a repair has put off, runs as soon as there is a gap. It is interrupted if the gap
turns out to be booked, so a job in trouble takes nothing from a job that is not.

Time for which the satellite was frozen is no work: it puts the end of a task off, and marks it as stalled.
"""

from collections.abc import Callable
from typing import Protocol

from overfly.model.messages import ON_TIME_S
from overfly.model.plan import Output, Task
from overfly.model.ports import Host


class Execution:
    def __init__(self, host: Host, task: Task, duration_s: float) -> None:
        self._host = host
        self._frozen_s = host.frozen_s
        self._duration_s = duration_s
        self.task = task
        self.start_s = host.now()

    @property
    def end_s(self) -> float:
        return self.start_s + self._duration_s + (self._host.frozen_s - self._frozen_s)

    @property
    def stalled(self) -> bool:
        return self._host.frozen_s > self._frozen_s


class Work(Protocol):
    def duration_s(self, task: Task) -> float: ...

    def prepare(self, execution: Execution) -> Callable[[], None] | None:
        """What to do when the task has had its time, or None if it cannot start now."""

    def overdue(self, task: Task) -> None: ...


def _is_in_slot(task: Task, time_s: float) -> bool:
    return task.start_s <= time_s <= task.start_s + ON_TIME_S


class Unit:
    def __init__(self, host: Host, work: Work) -> None:
        self._host = host
        self._work = work
        self.pending: dict[Output, Task] = {}
        self.running: Execution | None = None
        self._put_off: set[Output] = set()
        """Tasks that a repair has given a later slot. Their inputs may yet come sooner, by a detour."""

    def assign(self, job: str, tasks: list[Task]) -> None:
        """Make these the job's tasks here, in place of any others."""
        wanted = {task.output: task for task in tasks}
        running = self.running.task.output if self.running else None
        if running and running.job == job and wanted.pop(running, None) is None:
            self.running = None
        for output in [o for o in self.pending if o.job == job and o not in wanted]:
            del self.pending[output]
        for task in wanted.values():
            if self.pending.get(task.output) != task:
                if task.output in self.pending:
                    self._put_off.add(task.output)
                self._schedule(task)
        self._put_off.intersection_update(self.pending)
        self.advance()

    def interrupt(self) -> None:
        """Stop the running task. It has made nothing, so it may start again."""
        if self.running is not None:
            task, self.running = self.running.task, None
            self._schedule(task)

    def is_idle_for(self, job: str) -> bool:
        running = (self.running.task.output,) if self.running else ()
        return all(output.job != job for output in (*running, *self.pending))

    def late_jobs(self) -> set[str]:
        now_s = self._host.now()
        return {task.output.job for task in self.pending.values() if now_s > task.start_s + ON_TIME_S}

    def advance(self) -> None:
        if self.running is not None or not self.pending:
            return
        now_s = self._host.now()
        due = [
            task for task in self.pending.values() if task.start_s <= now_s or task.output in self._put_off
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

    def _schedule(self, task: Task) -> None:
        def when_due() -> None:
            if self.pending.get(task.output) is task and self._is_in_the_way(task):
                self.interrupt()
            self.advance()
            if self.pending.get(task.output) is task:
                self._host.at(max(self._host.now(), task.start_s + ON_TIME_S + 1), when_late)

        def when_late() -> None:
            self.advance()
            if self.pending.get(task.output) is task:
                self._work.overdue(task)

        self.pending[task.output] = task
        self._host.at(task.start_s, when_due)

    def _is_in_the_way(self, task: Task) -> bool:
        """Whether the running task took a gap that has since been booked for this one."""
        running = self.running
        if (
            running is None
            or running.task.output.job == task.output.job
            or _is_in_slot(running.task, running.start_s)
        ):
            return False
        return _is_in_slot(task, self._host.now()) and running.end_s > task.start_s + ON_TIME_S

    def _may_run(self, task: Task, now_s: float, end_s: float) -> bool:
        return _is_in_slot(task, now_s) or not any(
            other.output.job != task.output.job and now_s <= other.start_s + ON_TIME_S < end_s
            for other in self.pending.values()
        )

    def _await_end(self, execution: Execution, finish: Callable[[], None]) -> None:
        end_s = execution.end_s

        def elapsed() -> None:
            if self.running is not execution:
                return
            if execution.end_s > end_s:
                self._await_end(execution, finish)
            else:
                self.running = None
                finish()
                self.advance()

        self._host.at(end_s, elapsed)
