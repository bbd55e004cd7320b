"""What a satellite remembers of one job. None of it is on disk: after a restart the ground says it again."""

from dataclasses import dataclass, field

from overfly.model.messages import Detour, DetourKey, Order, StepError
from overfly.model.plan import Output, Shipment, Task


@dataclass(slots=True)
class Assignment:
    mentioned_s: float
    """When the ground last had reason to know that this satellite has a part in the job."""
    order: Order | None = None
    made: dict[Output, float] = field(default_factory=dict)
    saved: set[Output] = field(default_factory=set)
    dropped: set[Output] = field(default_factory=set)
    launched: set[Shipment] = field(default_factory=set)
    to_ship: list[Shipment] = field(default_factory=list)
    detours: dict[DetourKey, Detour] = field(default_factory=dict)
    errors: list[StepError] = field(default_factory=list)
    troubled: bool = False
    """Something has gone off plan here, at some time."""

    @property
    def tasks(self) -> tuple[Task, ...]:
        return self.order.tasks if self.order else ()

    def to_run(self) -> list[Task]:
        return [
            task for task in self.tasks if task.output not in self.made and task.output not in self.dropped
        ]

    def unneeded(self) -> list[Output]:
        """Outputs made here whose every reader is saved, or is itself unneeded, and that are not shipped."""
        if self.order is None:
            return []
        covered: set[str] = set()
        shipped = {shipment.output for shipment in self.order.shipments}
        unneeded = []
        for task in reversed(self.order.tasks):
            step = task.output.step
            if covered.issuperset(self.order.readers[step]):
                covered.add(step)
                if task.output not in shipped:
                    unneeded.append(task.output)
            elif task.output in self.saved:
                covered.add(step)
        return unneeded
