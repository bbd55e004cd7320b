"""Draws the energy for captures and steps from a battery, and cuts a step short that would take another job's.

Ground control may book a battery to its limit before it hears of any energy that was drawn outside a slot. So a step
that is out of its slot, is slow, or has been drawn out by a pause, takes no more of that than the margin which no plan
books. A slow step that needs more is cut short, and a repair books it a longer slot. That margin is a minute of work,
unless the battery is larger than its array can refill in the time that a plan has for that.

But the processor's energy is booked in every slot of a job, whichever of its steps then runs. So a chain of slow steps
goes on through the slots of those that wait, and only what it draws outside them all counts against the margin.
"""

import dataclasses
from collections.abc import Callable, Iterable
from typing import Protocol

from msgspec import UNSET, UnsetType

from overfly.model.events.failures import BatteryLow, TaskFailure
from overfly.model.events.jobs import Abandoned, Drawing, Work
from overfly.model.jobs.plan import Task
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.ports import Host
from overfly.satellite.battery import GRANT_S, LEAST_GRANT_S, Battery, Load
from overfly.satellite.booked_order import Execution


def _is_in_slot(execution: Execution) -> bool:
    return 0 <= execution.start_s - execution.task.start_s <= ON_TIME_S


def _other_slots(task: Task, tasks: Iterable[Task]) -> frozenset[tuple[float, float]]:
    """Return the slots of the other processing steps among `tasks`. A capture has no use for those."""
    steps = (other for other in tasks if other != task and not other.target and not task.target)
    return frozenset((step.start_s, step.end_s) for step in steps)


def _first_load(battery: Battery, execution: Execution, of_its_job: Iterable[Task]) -> Load:
    """Return what a task may draw before it must ask again. That is no more for being known to exceed its slot."""
    task, start_s = execution.task, execution.start_s
    end_s = min(execution.end_s, start_s + task.end_s - task.start_s)
    load = battery.load_of(task, start_s, end_s + GRANT_S)
    if _is_in_slot(execution) and not battery.can_bear(load):
        load.end_s = end_s + LEAST_GRANT_S
    load.shared_s = _other_slots(task, of_its_job)
    return load


class Consumer(Protocol):
    """What a `Supply` needs to know of the satellite's core, and how it stops a task."""

    def waiting_tasks(self) -> Iterable[Task]: ...

    def tasks_to_run(self, job: str) -> Iterable[Task]:
        """Return the tasks in the job's command that wait or are under way."""

    def has_made(self, task: Task) -> bool: ...

    def report_charge(self) -> None:
        """Send telemetry soon."""

    def give_up(self, execution: Execution, kind: type[TaskFailure], detail: str) -> None:
        """Stop a task, for good, and log a `failure` event of the given `kind`."""

    def note_slowness(self, execution: Execution) -> None:
        """Note that a step is to be cut short after more than its booked time, so that a repair books it longer."""


class Supply:
    """Draws the energy for captures and processing steps from the `battery`. Without one, it refuses nothing."""

    def __init__(self, host: Host, battery: Battery | None, consumer: Consumer) -> None:
        self._host, self._battery, self._consumer = host, battery, consumer
        self._loads: dict[Execution, Load] = {}
        self._refused: set[Task] = set()

    def allows(self, execution: Execution) -> bool:
        """Return whether a task may start now. One that is not in its slot must leave enough for those that will be."""
        if (battery := self._battery) is None:
            return True
        task, now_s, waiting = execution.task, execution.start_s, self._consumer.waiting_tasks
        load = _first_load(battery, execution, self._consumer.tasks_to_run(task.output.job))
        if not _is_in_slot(execution):
            later = {other.use: other for other in waiting() if other.start_s > now_s and other is not task}
            booked = [battery.load_of(other, other.start_s, other.end_s) for other in later.values()]
            execution.needs_a_slot = not (battery.fits_the_margin(load) and battery.can_bear(load, booked))
            return not execution.needs_a_slot
        if not (is_borne := battery.can_bear(load)) and task not in self._refused:
            self._refused = {task, *self._refused.intersection(waiting())}
            output = task.output
            self._host.log(BatteryLow([self._host.name], [output.job], output.step, battery.doubt()))
        return is_borne

    def draw(self, execution: Execution, finish: Callable[[], None]) -> Callable[[], None]:
        """Pay for a task that has just been allowed. Return what to call at its end, in place of `finish`."""

        def finish_or_log() -> None:
            finish()
            self._log_if_fruitless(execution)

        if (battery := self._battery) is None:
            return finish_or_log
        of_its_job = self._consumer.tasks_to_run(execution.task.output.job)
        load = self._loads[execution] = _first_load(battery, execution, of_its_job)
        load.is_open, load.is_booked = True, _is_in_slot(execution)
        battery.take(load)
        self._log(Drawing, execution, load.end_s)
        if not load.is_booked:
            self._consumer.report_charge()

        def fits_until(until_s: float) -> bool:
            return battery.fits_the_margin(dataclasses.replace(load, start_s=load.end_s, end_s=until_s))

        def extend(until_s: float) -> bool:
            return (until_s <= load.end_s or fits_until(until_s)) and battery.extend(load, until_s)

        def overran() -> None:
            # Otherwise the grants of many steps that are each a little slow would add up to more than the margin.
            if load.is_open and not fits_until(load.end_s):
                self._cut_short(execution)

        def ask_again() -> None:
            if load.is_open and extend(self._host.now() + GRANT_S):
                self._log(Drawing, execution, load.end_s)
                self._host.at(load.end_s, ask_again)
            elif load.is_open:
                self._cut_short(execution)

        def finish_if_borne() -> None:
            is_borne = extend(self._host.now())
            self._close(execution)
            if is_borne:
                finish_or_log()
            else:
                self._log(Abandoned, execution, min(load.end_s, self._host.now()))
                self._cut_short(execution)

        if execution.step:
            execution.step.overran.when_done(overran)
        self._host.at(load.end_s, ask_again)
        return finish_if_borne

    def follow(self, job: str) -> None:
        """Hold the job's steps that are under way to the slots of its new command.

        Ground control keeps a slot that has begun by the time that its command comes. Any other may be gone.
        """
        now_s, battery = self._host.now(), self._battery
        for execution, load in list(self._loads.items()):
            if battery and load.is_open and execution.task.output.job == job:
                old_s, tasks = load.shared_s, self._consumer.tasks_to_run(job)
                load.shared_s = _other_slots(execution.task, tasks) | {s for s in old_s if s[0] < now_s}
                has_lost = any(start_s < load.end_s for start_s, _ in old_s - load.shared_s)
                if has_lost and not battery.fits_the_margin(Load(now_s, max(load.end_s, now_s), 0)):
                    self._cut_short(execution)

    def _cut_short(self, execution: Execution) -> None:
        if execution.step and execution.step.overran.done:
            self._consumer.note_slowness(execution)
        self._consumer.give_up(execution, BatteryLow, self._battery.doubt() if self._battery else "")

    def stop(self, execution: Execution) -> None:
        """Stop paying for a task that will not end, and log it, since no other event shows its time and energy."""
        load, now_s = self._loads.get(execution), self._host.now()
        self._log(Abandoned, execution, min(load.end_s, now_s) if load else now_s)
        self._close(execution)

    def _log_if_fruitless(self, execution: Execution) -> None:
        if not any(map(self._consumer.has_made, execution.tasks)):
            self._log(Abandoned, execution, self._host.now())

    def _log(self, event: type[Work], execution: Execution, end_s: float) -> None:
        task = execution.task
        if task.target and not self._battery:
            return  # A step keeps others waiting, but a capture costs only energy.
        self._host.log(event(task.output.job, bool(task.target), execution.start_s, end_s))

    def _close(self, execution: Execution) -> None:
        if self._battery and (load := self._loads.pop(execution, None)):
            self._battery.close(load, min(load.end_s, self._host.now()))

    def logged_wh(self) -> float | UnsetType:
        """Return the battery's charge for the event of a finished task."""
        return round(self._battery.charge_wh(), 1) if self._battery else UNSET
