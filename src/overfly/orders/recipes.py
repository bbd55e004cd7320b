"""Builds a job from an area and a recipe, such as "mosaic". The command line, the client and STAPI all use it.

Every recipe captures each tile, masks its clouds and rectifies it, and then joins the tiles with its own steps.
"""

import math
import secrets
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import datetime
from functools import partial
from operator import attrgetter, itemgetter
from typing import TYPE_CHECKING, Literal, NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from overfly.model.codec import Extensible
from overfly.model.errors import InputError
from overfly.model.fields import suggestion
from overfly.model.history import JobHistory
from overfly.model.job import CAPTURE, CLOUD_MASK, DOWNLINK, Earlier, IfCloudy, Job, Start, Step, beside
from overfly.model.job_format import DAYLIGHT_DEG, DEFAULT_DEADLINE_S, MAX_LOOKS

if TYPE_CHECKING:
    from overfly.orders.areas import Tile

TILE_MB = 3000.0
_FOR_EACH_TILE = {"mask": CLOUD_MASK, "ortho": "orthorectify"}


class Recipe(Struct, frozen=True):
    description: str
    joining: tuple[str, ...]
    """The operations that combine the processed tiles, in order. The recipe is named after the last one."""

    @property
    def chain(self) -> tuple[str, ...]:
        """The operations that each capture goes through, in order."""
        return *_FOR_EACH_TILE.values(), *self.joining

    @property
    def ops(self) -> set[str]:
        """Return the operations that a fleet must have for this recipe."""
        return set(self.chain)


RECIPES = {
    "mosaic": Recipe("The area in colour and near infrared, with clouds cut out.", ("mosaic",)),
    "change": Recipe(
        "Where vegetation came (green) or went (red) since the last imagery.", ("mosaic", "change")
    ),
}


def recipe_named(name: str) -> Recipe:
    """Return one of `RECIPES`, or else the recipe of the plug-in with that name."""
    return RECIPES.get(name) or Recipe(f"What the plug-in {name} makes of the mosaic.", ("mosaic", name))


class Look(NamedTuple):
    """Where and when a tile of an earlier product was captured."""

    lat: float
    lon: float
    time_s: float


class Terms(Extensible, frozen=True, kw_only=True):
    """The options of an order, besides its recipe and area. The fields are those of a job and its captures."""

    key: str | None = None
    """The key that identifies the job. By default it is random, so that repeating an order creates a new job."""
    priority: Literal["routine", "urgent"] = "routine"
    deadline_s: float = DEFAULT_DEADLINE_S
    not_before_s: float = 0
    start: Start = "when_possible"
    min_sun_elevation_deg: float | None = DAYLIGHT_DEG
    """With None, captures are taken by night as well."""
    window: tuple[datetime, datetime] | None = None
    max_off_nadir_deg: float | None = None
    max_cloud_percent: float | None = None
    if_cloudy: IfCloudy = "fail"
    tile_mb: float = TILE_MB
    """The size of a capture of a whole tile. One of a part of a tile is smaller in proportion."""
    baseline_s: float | None = None
    earlier: tuple[Look, ...] = ()
    """The captures of earlier products. `baseline_s` then holds only for the ground that they could not see."""

    def since(self, histories: Sequence[JobHistory]) -> "Terms":
        """Return these terms for a `change` that looks back to some delivered jobs, and to all that those did."""
        looks, firsts_s = set[Look](), list[float | None]()
        for history in histories:
            for task in (task for task in history.tasks if task.op == CAPTURE):
                step = history.job.step[task.step]
                earlier = step.earlier or Earlier((), step.baseline_s)
                looks |= {Look(step.lat, step.lon, round(task.start_s, 3)), *map(Look._make, earlier.looks)}
                firsts_s.append(earlier.first_s)
        first_s = min((time_s for time_s in firsts_s if time_s is not None), default=None)
        return replace(self, baseline_s=first_s, earlier=tuple(sorted(looks)))

    def baseline_of(self, tile: "Tile") -> float | None:
        """Return the time that `change` looks back to where no earlier capture lies: the latest of the nearest."""
        return min(self.earlier, key=partial(_remoteness, tile)).time_s if self.earlier else self.baseline_s

    def earlier_of(self, tiles: Sequence["Tile"]) -> Iterator[Earlier | None]:
        """Share out the earlier captures under some tiles. `change` pools them, so each goes to the nearest."""
        under = {tile: [look for look in self.earlier if _overlap(look, tile)] for tile in tiles}
        pairs = ((_remoteness(tile, look), look, tile) for tile in tiles for look in under[tile])
        nearest = {look: tile for _, look, tile in sorted(pairs, key=itemgetter(0), reverse=True)}
        for tile in tiles:
            own = [look for look in under[tile] if nearest[look] == tile] or under[tile]
            latest = sorted(own, key=attrgetter("time_s"))[-MAX_LOOKS:]
            yield Earlier(tuple(latest), self.baseline_s) if own else None


def _remoteness(tile: "Tile", look: Look) -> tuple[float, float]:
    east_deg = (beside(look.lon, tile.lon) - tile.lon) * math.cos(math.radians(tile.lat))
    return round(math.hypot(look.lat - tile.lat, east_deg), 6), -look.time_s


def _overlap(look: Look, tile: "Tile") -> bool:
    from overfly.imaging.camera import (  # loads NumPy, which most commands can do without
        tile_bounds,
        window_of,
    )

    old, new = tile_bounds(look.lat, look.lon), window_of(tile)
    turn_deg = beside(old.west, new.west) - old.west
    is_level = old.south < new.north and new.south < old.north
    return is_level and old.west + turn_deg < new.east and new.west < old.east + turn_deg


DEFAULT_TERMS = Terms()


def at_resolution(resolution_m: float, recipe: str, terms: Terms, usual_m: Mapping[str, float]) -> Terms:
    """Return `terms` with the `tile_mb` that gives pixels of that size. `usual_m` has each recipe's at `TILE_MB`."""
    if recipe not in usual_m:
        raise InputError(f"this fleet has no recipe {recipe!r}; {suggestion(recipe, usual_m)}")
    if not 0.01 <= resolution_m <= 10_000:
        raise InputError(f"a resolution must be from 0.01 to 10,000 m, not {resolution_m}")
    return replace(terms, tile_mb=TILE_MB * (usual_m[recipe] / resolution_m) ** 2)


def write_job(recipe: str, area: object, terms: Terms = DEFAULT_TERMS) -> Job:
    """Return the job that applies `recipe` to `area`, which is decoded GeoJSON.

    `terms` are not checked here: ground control validates them when the job is submitted.
    """
    from overfly.orders.areas import tiles_of  # loads GEOS, which most commands can do without

    if recipe not in RECIPES:
        raise InputError(f"there is no recipe {recipe!r}; {suggestion(recipe, RECIPES)}")
    return job_over(tiles_of(area), recipe, terms)


def job_over(tiles: Iterable["Tile"], recipe: str, terms: Terms) -> Job:
    """Return the job for a recipe and a list of tiles."""
    steps, ends = [], []
    capture = Step(
        "",
        CAPTURE,
        min_sun_elevation_deg=terms.min_sun_elevation_deg,
        window=terms.window,
        max_off_nadir_deg=terms.max_off_nadir_deg,
        max_cloud_percent=terms.max_cloud_percent,
    )
    tiles = list(tiles)
    for number, (tile, earlier) in enumerate(zip(tiles, terms.earlier_of(tiles), strict=True)):
        placed = replace(
            capture, id=f"cap{number}", size_mb=terms.tile_mb * round(tile.share, 12), **tile._asdict()
        )
        steps.append(replace(placed, baseline_s=terms.baseline_of(tile), earlier=earlier))
        for name, op in _FOR_EACH_TILE.items():
            steps.append(Step(f"{name}{number}", op, (steps[-1].id,)))
        ends.append(steps[-1].id)
    for op in (*recipe_named(recipe).joining, DOWNLINK):
        steps.append(Step(op, op, tuple(ends)))
        ends = [op]
    key = new_key(recipe) if terms.key is None else terms.key
    return Job(
        key, tuple(steps), terms.priority, terms.deadline_s, terms.not_before_s, terms.start, terms.if_cloudy
    )


def new_key(recipe: str) -> str:
    return f"{recipe}-{secrets.token_hex(5)}"


def recipe_of(job: Job) -> str | None:
    """Return the name of the recipe that ends in the same operation as `job`, or None.

    This also classifies jobs that were written by hand.
    """
    op = job.step[job.product].op
    return op if op in RECIPES else None
