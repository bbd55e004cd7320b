"""How far real steps and links depart from the figures in the fleet file.

Only the drivers and the check may use this module. A node's core learns a step's time and size when the step ends, and
a contact's rate as bytes cross.
"""

import hashlib
import math
from typing import Annotated

from msgspec import Meta

from overfly.model.inputs.fields import Table

_Factor = Annotated[float, Meta(ge=0.001, le=1000)]
_Share = Annotated[float, Meta(ge=0.001, le=1)]
_Factors = Annotated[tuple[_Factor, _Factor], Meta(description="[low, high], both from 0.001 to 1,000")]
_Shares = Annotated[tuple[_Share, _Share], Meta(description="[low, high], both from 0.001 to 1")]

_NO_RANGE = (1.0, 1.0)
RANGES = ("step_time", "output_size", "link_rate")


class Variation(Table, frozen=True, omit_defaults=True):
    """The ranges from which each step and each contact gets its factors, and the seed that chooses them."""

    seed: Annotated[int, Meta(ge=-(10**18), le=10**18)]
    step_time: _Factors = _NO_RANGE
    output_size: _Factors = _NO_RANGE
    link_rate: _Shares = _NO_RANGE

    def __post_init__(self) -> None:
        for name in RANGES:
            low, high = getattr(self, name)
            if low > high:
                raise ValueError(f"`{name}` goes down from {low:g} to {high:g}; put the lower factor first")

    def time_factor(self, job: str, step: str) -> float:
        """Return how many times as long as its figure a processing step takes, in every attempt."""
        return self._factor("step_time", f"{job}/{step}")

    def size_factor(self, job: str, step: str) -> float:
        """Return how many times as large as its figure a processing step's output is, in every attempt."""
        return self._factor("output_size", f"{job}/{step}")

    def rate_factor(self, a: str, b: str, start_s: float) -> float:
        """Return the share of its rate that the contact between two nodes carries, both ways."""
        return self._factor("link_rate", f"{min(a, b)}/{max(a, b)}/{math.floor(start_s)}")

    def _factor(self, range_name: str, name: str) -> float:
        bounds: tuple[float, float] = getattr(self, range_name)
        low, high = bounds
        if low == high:
            return low
        digest = hashlib.sha256(f"{self.seed}/{range_name}/{name}".encode()).digest()
        return low + (high - low) * (int.from_bytes(digest[:8]) / 2**64)


EXACT = Variation(0)
"""A world that keeps to its figures."""
