"""How much of each kind of resource the fleet uses, and which kind binds."""

from collections.abc import Mapping, Sequence
from statistics import fmean

from msgspec import Struct

KINDS = ("cameras", "processors", "crosslinks", "antennas", "stores")
SAMPLE_S = 300
"""The leader looks this often at what is reserved until its next look."""
FULL_SHARE = 0.8
"""Jobs queue for a resource that is used this much."""


class Use(Struct, frozen=True):
    """The share of one kind of resource that is reserved. For a link or an antenna, it is of the time in contact."""

    mean: float
    busiest: float
    """The same for the tenth of them that is busiest at each moment."""


def mean_use(samples: Sequence[tuple[Mapping[str, Use], int]]) -> dict[str, Use]:
    """Average these samples, each of which comes with its weight."""
    weights = [weight for _, weight in samples]
    return {
        kind: Use(
            round(fmean([use[kind].mean for use, _ in samples], weights), 4),
            round(fmean([use[kind].busiest for use, _ in samples], weights), 4),
        )
        for kind in (KINDS if any(weights) else ())
    }


def binding(use: Mapping[str, Use]) -> str | None:
    """Return the kind that binds: the most used of those whose busiest tenth is full. None means that all have room."""
    full = (kind for kind, its in use.items() if its.busiest >= FULL_SHARE)
    return max(full, key=lambda kind: use[kind].mean, default=None)
