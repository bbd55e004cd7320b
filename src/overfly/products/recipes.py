"""Jobs for people who would rather not write one. The command line, the client and STAPI all order from these.

Every recipe captures each tile, masks its clouds and rectifies it, and then joins the tiles with its own steps.
"""

import secrets
from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from overfly.model.errors import InputError
from overfly.model.fields import suggestion
from overfly.model.job import CAPTURE, DOWNLINK, Job, Step
from overfly.model.job_format import DEFAULT_DEADLINE_S

TILE_MB = 3000.0
_FOR_EACH_TILE = {"mask": "cloud_mask", "ortho": "orthorectify"}


class Recipe(Struct, frozen=True):
    description: str
    joining: tuple[str, ...]
    """The operations after the tiles' own, each on the output of the one before. The last names the recipe."""

    @property
    def ops(self) -> set[str]:
        """All that a fleet must have."""
        return {*_FOR_EACH_TILE.values(), *self.joining}


RECIPES = {
    "mosaic": Recipe("The area in colour and near infrared, with clouds cut out.", ("mosaic",)),
    "change": Recipe("Where vegetation came (green) or went (red) in the last month.", ("mosaic", "change")),
}


class Terms(Struct, frozen=True, kw_only=True):
    """All that an order says besides what and where. The fields are those of a job and its captures."""

    key: str | None = None
    """By default a new one, so that ordering a place again gets a new picture."""
    priority: Literal["routine", "urgent"] = "routine"
    deadline_s: float = DEFAULT_DEADLINE_S
    not_before_s: float = 0
    min_sun_elevation_deg: float | None = None
    tile_mb: float = TILE_MB


USUAL_TERMS = Terms()


def write_job(recipe: str, area: object, terms: Terms = USUAL_TERMS) -> Job:
    """`area` is decoded GeoJSON. Whether the terms are valid is for a control site to say."""
    from overfly.products.areas import tiles_of  # loads GEOS, which most commands can do without

    if recipe not in RECIPES:
        raise InputError(f"there is no recipe {recipe!r}; {suggestion(recipe, RECIPES)}")
    return job_over(tiles_of(area), recipe, terms)


def job_over(tiles: Iterable[tuple[float, float]], recipe: str, terms: Terms) -> Job:
    """The same, for an area that is cut into tiles already. Each is a latitude and a longitude."""
    steps, ends = [], []
    for number, (lat, lon) in enumerate(tiles):
        steps.append(Step(f"cap{number}", CAPTURE, (), lat, lon, terms.tile_mb, terms.min_sun_elevation_deg))
        for name, op in _FOR_EACH_TILE.items():
            steps.append(Step(f"{name}{number}", op, (steps[-1].id,)))
        ends.append(steps[-1].id)
    for op in (*RECIPES[recipe].joining, DOWNLINK):
        steps.append(Step(op, op, tuple(ends)))
        ends = [op]
    key = f"{recipe}-{secrets.token_hex(5)}" if terms.key is None else terms.key
    return Job(key, tuple(steps), terms.priority, terms.deadline_s, terms.not_before_s)


def recipe_of(job: Job) -> str | None:
    """Which kind of product a job yields, however it was written."""
    op = job.step[job.product].op
    return op if op in RECIPES else None
