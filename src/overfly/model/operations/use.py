"""How much of each kind of resource the fleet uses, and which kind binds."""

from collections.abc import Mapping, Sequence
from statistics import fmean

from msgspec import Struct
from msgspec.structs import astuple, replace

KINDS = ("cameras", "processors", "crosslinks", "antennas", "stores", "lines")
"""Only a fleet whose lines between stations are limited has the last."""
SAMPLE_S = 300
"""The leader looks this often at what is reserved until its next look."""
FULL_SHARE = 0.8
"""Jobs queue for a resource that is used this much."""
LASTING_SHARE = 0.1
"""A kind that binds for less of the time than this does not count as binding."""


class Use(Struct, frozen=True):
    """The share of one kind of resource that is reserved. For a link or an antenna, it is of the time in contact."""

    mean: float
    busiest: float
    """The same for the tenth of them that is busiest at each moment."""
    bound: float = 0
    """The share of the time in which this kind has bound, as the most used of those whose busiest tenth was full."""


def mean_use(samples: Sequence[tuple[Mapping[str, Use], int]]) -> dict[str, Use]:
    """Average these samples, each of which comes with its weight."""
    means = {}
    for kind in KINDS:
        if found := [(astuple(use[kind]), weight) for use, weight in samples if weight and kind in use]:
            figures, weights = zip(*found, strict=True)
            means[kind] = Use(*(round(fmean(column, weights), 4) for column in zip(*figures, strict=True)))
    return means


def judged(sample: Mapping[str, Use]) -> dict[str, Use]:
    """Return one moment's sample, with `bound` set for the kind that binds then."""
    full = (kind for kind, use in sample.items() if use.busiest >= FULL_SHARE)
    binds = max(full, key=lambda kind: sample[kind].mean, default=None)
    return {kind: replace(use, bound=float(kind == binds)) for kind, use in sample.items()}


def binding(use: Mapping[str, Use]) -> str | None:
    """Return the kind that has bound for longest. So idle hours do not hide what the busy ones were short of."""
    lasting = (kind for kind, its in use.items() if its.bound >= LASTING_SHARE)
    return max(lasting, key=lambda kind: use[kind].bound, default=None)
