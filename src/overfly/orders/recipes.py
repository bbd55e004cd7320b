"""Builds a job from an area and a recipe, such as "mosaic". The command line, the client and STAPI all use it.

Every recipe captures each tile, masks its clouds and rectifies it, and then joins the tiles with its own steps.
A detector that runs on each tile comes before they are joined.
"""

import secrets
from collections.abc import Container, Iterable, Mapping, Sequence
from datetime import datetime
from typing import TYPE_CHECKING, Annotated, Literal, NamedTuple

from msgspec import Meta, Struct
from msgspec.structs import replace

from overfly.model.codec import Extensible
from overfly.model.errors import InputError
from overfly.model.inputs.fields import Latitude, Longitude, shown, suggestion
from overfly.model.inputs.parameters import Parameters, Value, arguments_of, parameters_of
from overfly.model.jobs.captures import MAX_CAPTURES, BaselineBox, PastTime
from overfly.model.jobs.job import (
    CAPTURE,
    CLOUD_MASK,
    DOWNLINK,
    MOSAIC,
    PRODUCT,
    IfCloudy,
    Job,
    Start,
    Step,
)
from overfly.model.jobs.job_format import DAYLIGHT_DEG, DEFAULT_DEADLINE_S
from overfly.orders.opportunity import NamedOverflight

if TYPE_CHECKING:
    from overfly.orders.areas import Tile

TILE_MB = 3000.0
_FOR_EACH_TILE = {"mask": CLOUD_MASK, "ortho": "orthorectify"}
_ByStep = Mapping[str, Mapping[str, Value]]


class Recipe(Struct, frozen=True):
    description: str
    joining: tuple[str, ...]
    """The operations that combine the processed tiles, in order."""
    for_each_tile: tuple[str, ...] = ()
    """Those that run on each rectified tile before that."""

    @property
    def chain(self) -> tuple[str, ...]:
        """The operations that each capture goes through, in order."""
        return *_FOR_EACH_TILE.values(), *self.for_each_tile, *self.joining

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


def recipe_named(name: str, each_tile: Container[str] = ()) -> Recipe:
    """Return one of `RECIPES`, or else the recipe of that plug-in. `each_tile` is the fleet's."""
    if name in each_tile:
        return Recipe(f"What the plug-in {name} finds on each tile.", (MOSAIC,), (name,))
    return RECIPES.get(name) or Recipe(f"What the plug-in {name} makes of the mosaic.", ("mosaic", name))


class BaselineTile(Extensible, frozen=True, array_like=True):
    """One capture of the product from which a `change` is measured."""

    bbox: tuple[Longitude, Latitude, Longitude, Latitude]
    time_s: PastTime
    layer: int = 0
    """Where two overlap, the product shows the higher. Of equal ones it may show either."""


class Baseline(NamedTuple):
    """What a capture is compared with, as in its `Step`."""

    baseline_s: float | None
    baseline_boxes: tuple[BaselineBox, ...] = ()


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
    """The mission time with which a `change` compares. A standing order without one gets it at its first period."""
    before_baseline: bool = False
    """Whether a `change` goes back from `baseline_s` by a month or a scene, as it otherwise does from its capture."""
    preview: bool = True
    """Whether a small picture of each capture comes down at once."""
    own_captures: bool = False
    """Whether the parts of an order never share tiles with others, however crowded their place."""
    baseline_tiles: Annotated[tuple[BaselineTile, ...], Meta(max_length=MAX_CAPTURES)] = ()
    """An earlier product's captures, if their times differ. `baseline_s` then holds only where there is none."""
    parameters: dict[str, dict[str, Value]] = {}
    """Values for the steps' parameters, by operation and name, such as `{"ships": {"contrast": 20}}`."""
    opportunity: str | None = None
    """The `id` of an opportunity. Only its satellite then captures, and only in that overflight."""
    pixel_m: float | None = None
    """The resolution that was ordered, which `at_resolution` fills in together with the `tile_mb` that it takes."""

    def within_opportunity(self) -> "Terms":
        """Return these terms with the window and the steepest view of their `opportunity`, if they name one."""
        if self.opportunity is None:
            return self
        if self.window not in (None, (named := NamedOverflight.of(self.opportunity)).window):
            raise InputError("opportunity: has its own times; give either that or a window")
        limits_deg = (it for it in (self.max_off_nadir_deg, named.max_off_nadir_deg) if it is not None)
        return replace(self, window=named.window, max_off_nadir_deg=min(limits_deg, default=None))

    def since(self, tiles: Sequence[BaselineTile]) -> "Terms":
        """Return these terms for a `change` that is measured from the product with these captures."""
        if not (times_s := {tile.time_s for tile in tiles}):
            raise InputError("that product's history does not say when it was captured; give a time instead")
        if len(tiles) > MAX_CAPTURES:
            raise InputError(f"that product has over {MAX_CAPTURES} captures; give a time instead")
        return replace(self.since_time(min(times_s)), baseline_tiles=tuple(tiles) if len(times_s) > 1 else ())

    def since_time(self, time_s: float) -> "Terms":
        """Return these terms for a `change` that is measured from one mission time."""
        return replace(self, baseline_s=time_s, before_baseline=False, baseline_tiles=())


DEFAULT_TERMS = Terms()


def at_resolution(resolution_m: float, recipe: str, terms: Terms, usual_m: Mapping[str, float]) -> Terms:
    """Return `terms` with pixels of that size, and the `tile_mb` for them. `usual_m` has each recipe's at `TILE_MB`."""
    if recipe not in usual_m:
        raise InputError(f"this fleet has no recipe {recipe!r}; {suggestion(recipe, usual_m)}")
    if not 0.01 <= resolution_m <= 10_000:
        raise InputError(f"a resolution must be from 0.01 to 10,000 m, not {resolution_m}")
    return replace(terms, tile_mb=TILE_MB * (usual_m[recipe] / resolution_m) ** 2, pixel_m=resolution_m)


def check_parameters(recipe: str, given: _ByStep, declared: _ByStep) -> None:
    """Raise `InputError` unless an order's parameters fit those that the fleet has `declared`."""
    for op, parameters in _by_step(recipe, given).items():
        arguments_of(op, declared.get(op, {}), parameters, "parameters")


def _by_step(recipe: str, given: _ByStep) -> dict[str, Parameters]:
    chain = recipe_named(recipe).chain
    for op in (op for op in given if op not in chain):
        raise InputError(f"parameters: the recipe {recipe} has no step {shown(op)}; {suggestion(op, chain)}")
    return {op: parameters_of(values, "parameters") for op, values in given.items()}


def write_job(recipe: str, area: object, terms: Terms = DEFAULT_TERMS) -> Job:
    """Return the job that applies `recipe` to `area`, which is decoded GeoJSON.

    `terms` are not checked here: ground control validates them when the job is submitted.
    """
    from overfly.orders.areas import tiles_of  # loads GEOS, which most commands can do without

    if recipe not in RECIPES:
        raise InputError(f"there is no recipe {recipe!r}; {suggestion(recipe, RECIPES)}")
    return job_over(tiles_of(area), recipe, terms)


def job_over(tiles: Iterable["Tile"], recipe: str, terms: Terms, each_tile: Container[str] = ()) -> Job:
    """Return the job for a recipe and a list of tiles. `each_tile` is as for `recipe_named`."""
    made = recipe_named(recipe, each_tile)
    parameters = _by_step(recipe, terms.parameters)
    terms, steps, ends = terms.within_opportunity(), [], []
    capture = Step(
        "",
        CAPTURE,
        min_sun_elevation_deg=terms.min_sun_elevation_deg,
        window=terms.window,
        satellite=NamedOverflight.of(terms.opportunity).satellite if terms.opportunity else "",
        max_off_nadir_deg=terms.max_off_nadir_deg,
        max_cloud_percent=terms.max_cloud_percent,
        before_baseline=terms.before_baseline,
    )

    def step_of(name: str, op: str, inputs: Sequence[str]) -> Step:
        pixel_m = terms.pixel_m if op == recipe else None
        return Step(name, op, tuple(inputs), parameters=parameters.get(op, ()), pixel_m=pixel_m)

    tiles = list(tiles)
    for number, (tile, baseline) in enumerate(zip(tiles, baselines_of(tiles, terms), strict=True)):
        size_mb = terms.tile_mb * round(tile.share, 12)
        steps.append(
            replace(capture, id=f"cap{number}", size_mb=size_mb, **baseline._asdict(), **tile._asdict())
        )
        for name, op in (*_FOR_EACH_TILE.items(), *((f"{op}-", op) for op in made.for_each_tile)):
            steps.append(step_of(f"{name}{number}", op, [steps[-1].id]))
        ends.append(steps[-1].id)
    for op in (*made.joining, DOWNLINK):
        steps.append(step_of(op, op, ends))
        ends = [op]
    key = new_key(recipe) if terms.key is None else terms.key
    given = terms.priority, terms.deadline_s, terms.not_before_s, terms.start, terms.if_cloudy
    return Job(key, tuple(steps), *given, preview=terms.preview)


def baselines_of(tiles: Sequence["Tile"], terms: Terms) -> list[Baseline]:
    """Return the baselines of each tile of one job. Raise `InputError` if some ground has two that are far apart."""
    if not terms.baseline_tiles:
        return [Baseline(terms.baseline_s)] * len(tiles)
    from overfly.orders.baselines import baselines_over  # loads GEOS, which most commands can do without

    return list(baselines_over(tiles, terms.baseline_tiles, terms.baseline_s))


def new_key(recipe: str) -> str:
    return f"{recipe}-{secrets.token_hex(5)}"


def makers_of(job: Job) -> tuple[set[str], set[str]]:
    """Return the recipes whose pixels or finds a job's product has, and the keys of the products that it passes on.

    A mosaic only puts its inputs together, so a mosaic of changes is a `change`.
    """
    recipes, keys, behind = set[str](), set[str](), {job.product}
    for step in (step for step in reversed(job.steps) if step.id in behind):
        if step.op in (MOSAIC, *_FOR_EACH_TILE.values()):
            behind.update(step.inputs)
        elif step.op == PRODUCT and not step.outline:
            keys.add(step.job)
        else:
            recipes.add(MOSAIC if step.op in (CAPTURE, PRODUCT) else step.op)
    return recipes, keys


def recipe_of(job: Job) -> str | None:
    """Return the name of the one of `RECIPES` that ends as `job` does, even if that was written by hand."""
    return op if (op := job.step[job.product].op) in RECIPES else None


def collection_of(job: Job, among: Container[str], passed_on: Iterable[str] = ()) -> str | None:
    """Return the recipe whose kind of product a job has, if there is just one and it is `among` these.

    `passed_on` has the recipes of the products that `makers_of` names.
    """
    op = job.step[job.product].op
    recipes = makers_of(job)[0].union(passed_on) if op == MOSAIC else {op}
    return min(recipes) if len(recipes) == 1 and min(recipes) in among else None
