"""The rules for which of the tasks of one camera or processor may run when. They keep the order of the reserved slots.

A task is *in turn* if it starts in its slot, or if it was due in time and has only waited for the tasks before it. So a
step that takes longer than was booked is not cut short. It pushes the later steps back, and their jobs are logged.
A step that a pause has suspended is no longer in turn, since the later steps may have been booked after that pause.

A slot may be begun a few seconds late, which absorbs jitter. But a task that is late for a cause, such as a late input,
may not pass even those seconds on, since they could cost another job a contact, and nothing would name that job.

Any other task runs only where it harms no other job, and is interrupted if a new command shows that it would. So a job
in trouble takes nothing from a job that is on plan. In an exact world that leaves it the gaps between slots, and no
task starts early unless a repair has postponed it. Where steps and links vary, a command has an *allowance*. Its steps
may then start that much early, and may be pushed back that far, so long as their outputs are still in time for their
transfers.

Ground control never books one slot for two jobs at once, unless their captures share an exposure. So if other tasks of
two jobs overlap, the earlier booking has been withdrawn, and word of that is late or lost. The task that was booked
later has the slot, in whatever order their commands came, and the other is treated like one that has missed its slot.
"""

import math

from overfly.model.jobs.plan import Output, Task
from overfly.model.messaging.messages import ON_TIME_S, Command
from overfly.model.overruns import Overdue
from overfly.model.ports import Countdown, Host, StepRun


class Execution(Countdown):
    """One run of a task on the camera or the processor, with its start time and expected end."""

    def __init__(self, host: Host, task: Task, duration_s: float) -> None:
        super().__init__(host, duration_s, host.now())
        self.task = task
        self.others: list[Task] = []
        """The other jobs' captures that the same exposure yields."""
        self.step: StepRun | None = None
        """The computer's side of a processing step, which may end before or after `end_s`. A capture has none."""
        self.overdue: Overdue | None = None
        """Measures for how long its plug-in works on after the step's time is up."""
        self.is_in_turn = False
        self.is_held_up = False
        """Whether it began late for a cause that has named no other job here, such as an input that came late."""
        self.needs_a_slot = False
        """Whether it could not start, as the battery has no energy for it outside a slot."""
        self.held_up: set[str] = set()
        """The jobs that this step has been reported to hold up, by taking longer than was booked."""

    @property
    def tasks(self) -> tuple[Task, ...]:
        return self.task, *self.others

    def leave_out(self, task: Task) -> None:
        """Go on without one of several captures."""
        self.task, *self.others = (other for other in self.tasks if other is not task)

    @property
    def may_push(self) -> bool:
        """Whether the tasks of other jobs must wait for this one, whatever that costs them."""
        return self.is_in_turn and not self.is_held_up


class BookedOrder:
    """The tasks of one unit, and where each stands against its slot. The `Unit` changes them, and asks about them."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self.pending: dict[Output, Task] = {}
        self.running: Execution | None = None
        self.commands: dict[str, Command] = {}
        """The latest command of each job."""
        self.behind: dict[Output, float] = {}
        """The tasks that are behind their slots through no failure here, so long as `frozen_s` is still as given."""
        self.queued: set[Output] = set()
        """Those of them that are still in turn."""
        self.unpowered: set[Output] = set()
        """The tasks that are past their slots, and that the battery has refused for that."""

    def is_behind(self, output: Output) -> bool:
        """Return whether the task that makes `output` is behind its slot through no failure here."""
        return self.behind.get(output) == self._host.frozen_s

    def allowance_s(self, task: Task) -> float:
        """Return how far the task may move from its slot. A capture never does."""
        return self.commands[task.output.job].allowance_s if task.target is None else 0

    def earliest_s(self, task: Task) -> float:
        return task.start_s - self.allowance_s(task)

    def needed_s(self, task: Task) -> float:
        """Return the start of the first slot that is reserved for sending the task's output, or infinity."""
        transfers = self.commands[task.output.job].transfers
        return min((t.route[0].start_s for t in transfers if t.output == task.output), default=math.inf)

    def is_in_turn(self, task: Task) -> bool:
        return task.start_s <= self._host.now() and self._keeps_its_place(task)

    def is_in_the_way(self, task: Task) -> bool:
        """Return whether another job's task, which is running out of turn, must give way now that `task` is due."""
        running = self.running
        if running is None or not any(map(task.is_rival_of, running.tasks)) or not self.is_in_turn(task):
            return False
        is_ahead = running.start_s < running.task.start_s <= task.start_s and self.allowance_s(running.task)
        if (running.may_push or is_ahead) and not running.stalled and any(map(self._has_slot, running.tasks)):
            return False
        return self.harms(running.task, running.end_s)

    def harms(self, task: Task, end_s: float, *, is_early: bool = False) -> bool:
        """Return whether it would harm another task if `task` kept the unit until `end_s`.

        A late task may push the tasks of other jobs within their allowance, so long as each output is still in time
        for its transfers. An early one may delay none that was booked before it. One that a repair has postponed
        spares the earlier tasks of its own job too, whose outputs would miss their transfers.
        """
        now_s = self._host.now()
        free_s, unharmed_s = end_s, now_s
        for other in self._in_order():
            if free_s <= max(unharmed_s, other.start_s) or (is_early and other is task):
                break
            is_overtaken = max(now_s, other.start_s) < task.start_s
            if is_early:
                if now_s <= other.start_s + ON_TIME_S + self.allowance_s(other):
                    return free_s > other.start_s
            elif (is_overtaken or other.is_rival_of(task)) and self._keeps_its_place(other):
                slot_s = other.end_s - other.start_s
                latest_s = min(other.start_s + self.allowance_s(other), self.needed_s(other) - slot_s)
                if free_s > max(latest_s, other.start_s):
                    return True
                free_s, unharmed_s = free_s + slot_s, max(unharmed_s, other.start_s) + slot_s
        return False

    def expected_ends_s(self) -> dict[Output, float]:
        """Return when each waiting task that is behind, or that those will push back, can be expected to end.

        One that has lost its turn gets the first gap, and no end if that is beyond its allowance, or if the battery
        has refused it.
        """
        now_s, ends_s = self._host.now(), {}
        free_s = max(now_s, self.running.end_s) if self.running else now_s
        gaps, lost = [], []
        for task in self._in_order():
            slot_s = task.end_s - task.start_s
            if not self._keeps_its_place(task):
                lost.append(task)
                continue
            latest_s = min(task.start_s + self.allowance_s(task), self.needed_s(task) - slot_s)
            gaps.append((free_s, max(latest_s, task.start_s)))
            if free_s > task.start_s + ON_TIME_S or self.is_behind(task.output):
                ends_s[task.output] = free_s + slot_s
            free_s = max(free_s, task.start_s) + slot_s
        for task in (task for task in lost if self.is_behind(task.output)):
            slot_s = task.end_s - task.start_s
            start_s = next((from_s for from_s, until_s in gaps if from_s + slot_s <= until_s), free_s)
            is_in_time = start_s <= task.start_s + self.allowance_s(task) + ON_TIME_S
            may_run = is_in_time and task.output not in self.unpowered
            ends_s[task.output] = start_s + slot_s if may_run else math.inf
        return ends_s

    def _has_slot(self, task: Task) -> bool:
        """Return whether no part of the task's slot has since been booked for another job."""
        known = (*self.pending.values(), self.running.task) if self.running else self.pending.values()
        return not any(
            other.start_s < task.end_s
            and task.start_s < other.end_s
            and other.is_rival_of(task)
            and self._booked_s(other) > self._booked_s(task)
            for other in known
        )

    def _booked_s(self, task: Task) -> float:
        """Return when the task's slot was booked. A running task that has since been given another slot ranks last."""
        command = self.commands[task.output.job]
        return command.booked_s.get(task.output.step, task.issued_s) if task in command.tasks else -math.inf

    def _keeps_its_place(self, task: Task) -> bool:
        """Return whether the task will be in turn, if it is ready when the tasks before it have run."""
        is_queued = task.output in self.queued and self.is_behind(task.output)
        return (is_queued or self._host.now() <= task.start_s + ON_TIME_S) and self._has_slot(task)

    def _in_order(self) -> list[Task]:
        return sorted(self.pending.values(), key=lambda task: task.start_s)
