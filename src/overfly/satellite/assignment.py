"""What a satellite remembers of one job. None of it is on disk: after a restart the ground says it again."""

import math
from collections.abc import Iterable, Set
from dataclasses import dataclass, field

from overfly.model.messages import Command, Detour, DetourKey, StepError
from overfly.model.plan import Output, Task, Transfer


@dataclass(slots=True)
class Assignment:
    mentioned_s: float
    """When the ground last had reason to know that this satellite has a part in the job."""
    command: Command | None = None
    made: dict[Output, float] = field(default_factory=dict)
    saved: set[Output] = field(default_factory=set)
    dropped: set[Output] = field(default_factory=set)
    launched: set[Transfer] = field(default_factory=set)
    to_ship: dict[Output, list[Transfer]] = field(default_factory=dict)
    ship_by_s: float = math.inf
    """The first slot of any of those."""
    detours: dict[DetourKey, Detour] = field(default_factory=dict)
    errors: list[StepError] = field(default_factory=list)
    troubled: bool = False
    """Something has gone off plan here, at some time."""

    @property
    def tasks(self) -> tuple[Task, ...]:
        return self.command.tasks if self.command else ()

    @property
    def is_off_plan(self) -> bool:
        """Whether the job has been set back, as far as this satellite knows."""
        return self.troubled or (self.command is not None and self.command.revision > 1)

    def to_run(self) -> list[Task]:
        return [
            task for task in self.tasks if task.output not in self.made and task.output not in self.dropped
        ]

    def expect(self, transfers: Iterable[Transfer]) -> None:
        """Make these the transfers that wait for their pieces, but for any that has left already."""
        self.to_ship = {}
        for transfer in transfers:
            if transfer not in self.launched:
                self.to_ship.setdefault(transfer.output, []).append(transfer)
        self._find_first_slot()

    def launch(self, output: Output, pieces: Set[int]) -> list[Transfer]:
        """The transfers that can leave, now that these pieces are here."""
        ready: list[Transfer] = []
        waiting: list[Transfer] = []
        for transfer in self.to_ship.pop(output):
            (ready if pieces >= set(transfer.pieces) else waiting).append(transfer)
        if waiting:
            self.to_ship[output] = waiting
        if ready:
            self.launched.update(ready)
            self._find_first_slot()
        return ready

    def _find_first_slot(self) -> None:
        slots_s = (transfer.route[0].start_s for waiting in self.to_ship.values() for transfer in waiting)
        self.ship_by_s = min(slots_s, default=math.inf)

    def unneeded(self) -> list[Output]:
        """Outputs made here whose every reader is saved, or is itself unneeded, and that are not shipped."""
        if self.command is None:
            return []
        covered: set[str] = set()
        shipped = {transfer.output for transfer in self.command.transfers}
        unneeded = []
        for task in reversed(self.command.tasks):
            step = task.output.step
            if covered.issuperset(self.command.readers[step]):
                covered.add(step)
                if task.output not in shipped:
                    unneeded.append(task.output)
            elif task.output in self.saved:
                covered.add(step)
        return unneeded

    def unneeded_inputs(self) -> list[Output]:
        """Inputs of the steps here whose every reader is saved, or is itself unneeded, and that are not shipped."""
        covered = {output.step for output in self.unneeded()}
        covered.update(task.output.step for task in self.tasks if task.output in self.saved)
        inputs = dict.fromkeys(source for task in self.tasks for source in task.inputs)
        return [source for source in inputs if self._is_read_only_by(source, covered)]

    def is_used_up(self, output: Output, ending: Task | None) -> bool:
        """Whether every step that reads the output has run here, or is the one that is ending."""
        ran = {task.output.step for task in self.tasks if task.output in self.made or task == ending}
        return self._is_read_only_by(output, ran)

    def _is_read_only_by(self, output: Output, steps: Set[str]) -> bool:
        if self.command is None or any(transfer.output == output for transfer in self.command.transfers):
            return False
        readers = self.command.readers.get(output.step)
        return readers is not None and steps >= set(readers)
