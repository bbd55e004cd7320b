"""A contact plan that belongs to no fleet: named nodes, and one-way contacts between them."""

import math
from collections.abc import Sequence
from datetime import datetime
from typing import NamedTuple


class OneWay(NamedTuple):
    """One direction of a contact. `start_s` and `end_s` bound the time of sending, not of arrival."""

    source: str
    to: str
    start_s: float
    end_s: float
    mbps: float
    """The rate, which is infinite if the plan sets no limit."""
    light_s: float = 0.0

    @property
    def is_empty(self) -> bool:
        """Whether it has no length, as a pass that only grazes the horizon. Readers pass over it."""
        return self.start_s == self.end_s and math.isfinite(self.start_s)

    def checked(self) -> "OneWay":
        """Return this contact if it is valid.

        Otherwise raise `ValueError`, to which the reader adds the file and line.
        """
        if not -math.inf < self.start_s < self.end_s < math.inf:
            raise ValueError("a contact must start before it ends")
        if not self.mbps > 0:
            raise ValueError("a contact's rate must be above 0")
        if not 0 <= self.light_s < math.inf:
            raise ValueError("light time must be 0 or more")
        return self


class Schedule(NamedTuple):
    contacts: Sequence[OneWay]
    numbers: dict[str, int]
    """Each named node's number, by which ION and HDTN identify it."""
    epoch: datetime | None = None
    """The date of second 0, if it is known."""
    warnings: Sequence[str] = ()
