"""Gathers the looks of earlier products, each with its `Sight`, and shares them out among a new job's tiles."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from operator import attrgetter, itemgetter
from typing import TYPE_CHECKING, NamedTuple

from msgspec.structs import replace

from overfly.model.history import JobHistory
from overfly.model.job import CAPTURE, DROPPED, LONGEST_WITHHELD, Earlier, Moment, Outline, Sight, beside
from overfly.model.job_format import MAX_LOOKS, MAX_SIGHT_POSITIONS, MAX_VALUES
from overfly.orders.budget import fair_share

if TYPE_CHECKING:
    from overfly.imaging.camera import Framed
    from overfly.imaging.grid import Bounds
    from overfly.orders.areas import Tile

_VALUES_PER_TILE, _VALUES_PER_LOOK, _VALUES_PER_SIGHT, _VALUES_PER_POSITION = 36, 5, 36, 10 / 3
"""The most values that each adds to a job's JSON. Those of a sight allow for a box as its outline."""
_WITHHELD_IN_A_TILE, _WITHHELD_IN_A_JOB = 4 * LONGEST_WITHHELD, 16 * LONGEST_WITHHELD
"""The greatest length of all the notes of withheld pixels that a tile carries, and that a job does."""


class Look(NamedTuple):
    """Where and when a tile of an earlier product was captured."""

    lat: float
    lon: float
    time_s: float


def looks_of(history: JobHistory) -> dict[Look, Sight | None]:
    """Return the captures of a delivered job, and all those that it looked back to."""
    found: dict[Look, Sight | None] = {}
    sights = history.sights
    for task in (task for task in history.tasks if task.op == CAPTURE):
        step = history.job.step[task.step]
        earlier = step.earlier or Earlier(())
        found |= {
            Look(*look): sight and sight.within(step.outline) for look, sight in earlier.sight_of.items()
        }
        planned = Sight(step.lat, step.lon, (round(task.start_s, 3),))
        noted = (it for it in sights if (it.lat, it.lon) == (step.lat, step.lon))
        sight = min(noted, key=lambda it: abs(it.times_s[0] - task.start_s), default=planned)
        look = Look(step.lat, step.lon, sight.times_s[0])
        # A history that was thinned without its captures has only the outermost positions of each outline.
        outline = _boxed(step) if history.is_thinned and not history.captures else step.outline
        baseline = earlier.beyond or Moment.of_capture(look.time_s, step.baseline_s)
        found[look] = replace(sight, outline=outline, baseline=baseline)
    return found


def gathered(looks: Mapping[Look, Sight | None]) -> tuple[Sight, ...]:
    """Return the sights of some looks, with one for all those that differ only in their times."""
    times_s = defaultdict[Sight, list[float]](list)
    for look in sorted(looks):
        if sight := looks[look]:
            times_s[replace(sight, times_s=())].append(look.time_s)
    return tuple(replace(sight, times_s=tuple(its)) for sight, its in times_s.items())


def shared_out(looks: Mapping[Look, Sight | None], tiles: Sequence["Tile"]) -> Iterator[Earlier]:
    """Yield the looks under each tile. `change` pools them, so each goes to the nearest."""
    windows = {look: _window(sight or Sight(look.lat, look.lon, ())) for look, sight in looks.items()}
    under = {tile: list(_under(tile, windows)) if looks else [] for tile in tiles}
    pairs = ((remoteness(tile, look), look, tile) for tile in tiles for look in under[tile])
    nearest = {look: tile for _, look, tile in sorted(pairs, key=itemgetter(0), reverse=True)}
    latest = {}
    for tile in tiles:
        own = [look for look in under[tile] if nearest[look] == tile] or under[tile]
        latest[tile] = {look: looks[look] for look in sorted(own, key=attrgetter("time_s"))[-MAX_LOOKS:]}
    longest = min(_WITHHELD_IN_A_JOB // max(len(tiles), 1), _WITHHELD_IN_A_TILE)
    # Each note of withheld pixels takes a sight of its own. Those of old looks are the first to make room.
    for notes in (MAX_LOOKS >> halved for halved in range(MAX_LOOKS.bit_length() + 1)):
        shares = [_share(tile, latest[tile], notes, longest) for tile in tiles]
        needs = [_positions(share.sights) for share in shares]
        values = _VALUES_PER_TILE * (len(tiles) + 1) + sum(
            _VALUES_PER_LOOK * len(share.looks) + _VALUES_PER_SIGHT * len(share.sights) for share in shares
        )
        spare = (MAX_VALUES - values) / _VALUES_PER_POSITION - _positions(tiles)
        most = min(fair_share(needs, spare), MAX_SIGHT_POSITIONS)
        if spare >= 0 and most >= max(needs, default=0):
            break
    return (replace(share, sights=tuple(_affordable(share.sights, most))) for share in shares)


def _share(tile: "Tile", looks: Mapping[Look, Sight | None], notes: int, longest: int) -> Earlier:
    """Return what a tile carries of its looks. The latest keep so many notes, of at most that length in all."""
    kept, carried = set[Sight](), dict(looks)
    for look, sight in reversed(list(looks.items())):
        if sight and sight.withheld and (timeless := replace(sight, times_s=())) not in kept:
            longest -= len(sight.withheld)
            if len(kept) < notes and longest >= 0 and sight.withheld != DROPPED:
                kept.add(timeless)
            else:
                carried[look] = replace(sight, withheld=DROPPED if kept else "")
    return Earlier(tuple(looks), sights=tuple(_carried_by(tile, sight) for sight in gathered(carried)))


def _carried_by(tile: "Tile", sight: Sight) -> Sight:
    return replace(sight, outline=(), same_outline=True) if tile.outline == sight.outline != () else sight


def _positions(framed: Iterable["Framed"]) -> int:
    return sum(len(ring) for it in framed for ring in it.outline)


def remoteness(tile: "Tile", look: Look) -> tuple[float, float]:
    east_deg = (beside(look.lon, tile.lon) - tile.lon) * math.cos(math.radians(tile.lat))
    return round(math.hypot(look.lat - tile.lat, east_deg), 6), -look.time_s


def _affordable(sights: Sequence[Sight], most: int) -> Iterator[Sight]:
    """Yield the sights, latest first. Once their outlines would have too many positions, boxes take their place."""
    fits = _positions(sights) <= most
    left = most - sum(4 for sight in sights if sight.outline)
    for sight in sorted(sights, key=lambda sight: -sight.times_s[-1]):
        left -= max(_positions([sight]) - 4, 0)
        yield sight if left >= 0 or fits else replace(sight, outline=_boxed(sight))


def _boxed(framed: "Framed") -> Outline:
    return Sight.outline_of(_window(framed).bbox) if framed.outline else ()


def _under(tile: "Tile", windows: Mapping[Look, "Bounds"]) -> Iterator[Look]:
    new = _window(tile)
    for look, old in windows.items():
        turn_deg = beside(old.west, new.west) - old.west
        is_level = old.south < new.north and new.south < old.north
        if is_level and old.west + turn_deg < new.east and new.west < old.east + turn_deg:
            yield look


def _window(framed: "Framed") -> "Bounds":
    from overfly.imaging.camera import window_of  # loads NumPy, which most commands can do without

    return window_of(framed)
