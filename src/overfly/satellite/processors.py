"""A node's processors: one on a satellite, and any number at a station.

A plan says when a step runs, but not on which processor, and books no more steps at once than the node has processors.
So the node deals its steps out itself. Taking them in the order of their slots, it gives each a processor that is free
by then, which always finds one if the slots fit (interval graph colouring).
"""

import math
from collections.abc import Iterator

from overfly.model.jobs.plan import Output, Task
from overfly.model.messaging.messages import Command, Run
from overfly.model.ports import Host
from overfly.satellite.booked_order import Execution
from overfly.satellite.unit import Unit, Work


class Processors:
    """Runs a node's processing steps on `count` units, each of which takes one at a time."""

    def __init__(self, host: Host, work: Work, count: int) -> None:
        self._host = host
        self.units = [Unit(host, work) for _ in range(count)]
        self._commands: dict[str, Command] = {}

    def assign(self, command: Command, tasks: list[Task]) -> None:
        """Replace the steps of the command's job with `tasks`."""
        if len(self.units) == 1:
            self.units[0].assign(command, tasks)
        elif self.units:
            self._commands[command.job] = command
            for unit, hand in zip(self.units, self._deal(command.job, tasks), strict=True):
                for job, dealt in hand.items():
                    unit.assign(self._commands[job], dealt)

    def cancel(self, job: str) -> None:
        self._commands.pop(job, None)
        for unit in self.units:
            unit.cancel(job)

    def advance(self) -> None:
        for unit in self.units:
            unit.advance()

    def is_idle_for(self, job: str) -> bool:
        return all(unit.is_idle_for(job) for unit in self.units)

    def reading(self, output: Output) -> list[Unit]:
        """Return the units whose running step reads `output`."""
        return [unit for unit in self.units if unit.running and output in unit.running.task.inputs]

    def runs(self, job: str, latest_s: float) -> list[Run]:
        return [run for unit in self.units for run in unit.runs(job, latest_s)]

    def behind(self, job: str, begun: list[Run]) -> list[Run]:
        return [run for unit in self.units for run in unit.behind(job, begun)]

    def late_jobs(self) -> set[str]:
        return {job for unit in self.units for job in unit.late_jobs()}

    def overrunning(self) -> list[tuple[Unit, Execution]]:
        return [(unit, execution) for unit in self.units for execution in unit.overrunning.values()]

    def _deal(self, job: str, tasks: list[Task]) -> list[dict[str, list[Task]]]:
        """Deal out the `tasks` of `job` and the other jobs' steps. Return each unit's steps of the jobs that change.

        A step that has begun stays where it is, and so does any other whose processor is free in time.
        """
        places = {task.output: i for i, unit in enumerate(self.units) for task in _tasks_of(unit)}
        others = [task for unit in self.units for task in _tasks_of(unit) if task.output.job != job]
        begun = {
            task.output for unit in self.units for task in _tasks_of(unit) if task.output not in unit.pending
        }
        hands: list[dict[str, list[Task]]] = [{} for _ in self.units]
        free_s, changed = [-math.inf] * len(self.units), {job}
        for task in sorted([*others, *tasks], key=lambda task: (task.output not in begun, task.start_s)):
            place = old = places.get(task.output, 0)
            if task.output not in begun and free_s[old] > task.start_s:
                place = free_s.index(min(free_s))
            if place != old:
                changed.add(task.output.job)
            hands[place].setdefault(task.output.job, []).append(task)
            # A step that runs ahead of its slot, or has missed it, keeps no other from a processor.
            if task.output not in begun or task.start_s <= self._host.now():
                free_s[place] = max(free_s[place], task.end_s)
        return [{key: hand.get(key, []) for key in sorted(changed)} for hand in hands]


def _tasks_of(unit: Unit) -> Iterator[Task]:
    yield from (execution.task for execution in (unit.running, *unit.overrunning.values()) if execution)
    yield from unit.pending.values()
