"""Several processors at one node, which deals out steps whose slots do not name one."""

from collections.abc import Callable
from random import Random

import pytest

from overfly.model.jobs.plan import Output, Task
from overfly.model.messaging.messages import Command
from overfly.satellite.booked_order import Execution
from overfly.satellite.processors import Processors
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.machine import Machine
from overfly.simulation.timeline import Timeline


class Work:
    def __init__(self) -> None:
        self.started_s: dict[Output, float] = {}

    def duration_s(self, task: Task) -> float:
        return task.end_s - task.start_s

    def has_outgrown_slot(self, task: Task) -> bool:
        return False

    def prepare(self, execution: Execution) -> Callable[[], None]:
        assert execution.task.output not in self.started_s
        self.started_s[execution.task.output] = execution.start_s
        return lambda: None


@pytest.mark.parametrize("count", [2, 3, 5])
def test_every_step_starts_in_its_slot_in_whatever_order_full_processors_were_booked(count: int) -> None:
    rng, timeline, work = Random(count), Timeline(), Work()
    host = Machine("oregon", MemoryDisk(), timeline, None, point=None, cancel=None, transmit=None, tell=None)
    processors, tasks = Processors(host, work, count), []
    for _ in range(count):
        start_s = 100
        while start_s < 2000:
            end_s = start_s + rng.randint(15, 200)
            tasks.append(
                Task(Output(f"job-{len(tasks)}", "join", 1), "mosaic", "oregon", start_s, end_s, 1, 0)
            )
            start_s = end_s + 1
    for task in tasks:
        command = Command(task.output.job, 1, (task,), (), {}, "join", 9e4, {})
        timeline.at(rng.uniform(0, task.start_s), lambda c=command: processors.assign(c, list(c.tasks)))
    timeline.run_until(3000)
    assert work.started_s == {task.output: task.start_s for task in tasks}
