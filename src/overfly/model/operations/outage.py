"""An outage that an operator has announced."""

from msgspec import Struct

from overfly.model.codec import Extensible


class PlannedOutage(Extensible, frozen=True):
    node: str
    from_s: float
    for_s: float

    @property
    def until_s(self) -> float:
        return self.from_s + self.for_s


class PlannedOutages(Struct, frozen=True):
    """The outages that are not yet over, soonest first."""

    now_s: float
    outages: tuple[PlannedOutage, ...]
