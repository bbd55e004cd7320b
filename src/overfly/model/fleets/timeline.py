"""One satellite's timeline: its orbits in order of time, each of which holds until the next begins."""

import struct
from bisect import bisect_right
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from itertools import zip_longest
from operator import attrgetter

from overfly.model.codec import Extensible
from overfly.model.fleets.fleet import Elements

_NUMBERS = (
    "inclination_deg",
    "raan_deg",
    "mean_anomaly_deg",
    "mean_motion_rev_per_day",
    "eccentricity",
    "arg_perigee_deg",
    "bstar",
)
PACKED = struct.Struct(f"<{1 + len(_NUMBERS)}d")
"""One satellite's epoch as a Unix time, and then its `_NUMBERS`."""


class Segment(Extensible, frozen=True):
    from_s: float
    orbit: bytes
    """Its elements, packed, since every node keeps every version."""
    is_manoeuvre: bool = False
    """Whether an ephemeris has planned it. Elements that begin earlier then leave it in place."""


Timeline = tuple[Segment, ...]


def pack(elements: Elements) -> bytes:
    return PACKED.pack(elements.epoch.timestamp(), *(getattr(elements, name) for name in _NUMBERS))


def unpack(satellite: str, orbit: bytes) -> Elements:
    epoch_s, *numbers = PACKED.unpack(orbit)
    return Elements(
        satellite, datetime.fromtimestamp(epoch_s, UTC), **dict(zip(_NUMBERS, numbers, strict=True))
    )


def tidied(segments: Iterable[Segment]) -> Timeline:
    """Return the segments in order, without those that change nothing. Of two with one start, the latter holds."""
    kept: list[Segment] = []
    for _, segment in sorted({segment.from_s: segment for segment in segments}.items()):
        if not kept or segment.orbit != kept[-1].orbit:
            kept.append(segment)
    return tuple(kept)


def since(timeline: Sequence[Segment], from_s: float) -> Timeline:
    """Return the timeline from a time on. Its first segment then begins at exactly that time."""
    first, *later = timeline[max(bisect_right(timeline, from_s, key=attrgetter("from_s")) - 1, 0) :]
    return first if first.from_s == from_s else Segment(float(from_s), first.orbit), *later


def spliced(old: Timeline, new: Timeline) -> Timeline:
    """Return the `old` timeline up to the start of the `new` one, and then that."""
    return tidied((*(segment for segment in old if segment.from_s < new[0].from_s), *new))


def first_difference_s(one: Timeline, other: Timeline) -> float | None:
    """Return when two tidy timelines with the same start begin to differ, or None if they never do."""
    pair = next((pair for pair in zip_longest(one, other) if pair[0] != pair[1]), ())
    return min((segment.from_s for segment in pair if segment), default=None)
