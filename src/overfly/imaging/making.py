"""How a raster was made from its captures, so that `change` can make its picture of the past in just the same way."""

from collections.abc import Iterator, Sequence

from msgspec import Struct

from overfly.imaging.grid import Grid
from overfly.model.jobs.job import CLOUD_MASK

_REPEATABLE = (CLOUD_MASK, "orthorectify", "mosaic")
_MOST_STEPS_IN_A_ROW = 32
_MOST_PIXELS = 2**27
"""To repeat the steps behind more pixels than this, in all, would take more memory than a step has."""


class Making(Struct, frozen=True, array_like=True):
    """One step, with those behind it. Its captures, from left to right, are those of its output's `shots`."""

    op: str
    pixels: int
    """The step's `Context.pixels`."""
    inputs: "tuple[Making, ...]" = ()
    grid: Grid | None = None
    """Only a capture has this."""

    def steps(self, depth: int = 0) -> "Iterator[tuple[Making, int]]":
        yield self, depth
        for given in self.inputs:
            yield from given.steps(depth + 1)

    @property
    def grids(self) -> list[Grid]:
        """The grid of each capture."""
        return [step.grid for step, _ in self.steps() if step.grid]

    @property
    def is_affordable(self) -> bool:
        steps = list(self.steps())
        pixels = sum(it.grid.width * it.grid.height if it.grid else abs(it.pixels) for it, _ in steps)
        return pixels <= _MOST_PIXELS and all(depth <= _MOST_STEPS_IN_A_ROW for _, depth in steps)


def making_after(op: str, pixels: int, inputs: Sequence[Making | None], shots: int) -> Making | None:
    """Return the making of a step's output. It has none if a plug-in had a part in it, or a capture had two."""
    making = Making(op, pixels, tuple(filter(None, inputs)))
    is_known = op in _REPEATABLE and all(inputs) and len(making.grids) == shots
    return making if is_known and making.is_affordable else None
