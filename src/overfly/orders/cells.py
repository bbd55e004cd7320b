"""The fixed grid of the world on which orders share tiles, and the jobs by which an order is served from it.

A *cell* is one tile of the grid. Its job captures, masks and rectifies it. The order's own job then only *merges*: it
reads the cells' products, each with the outline of what the order has of it, and runs the order's other steps.
"""

import math
from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise
from typing import NamedTuple

import shapely
from msgspec.structs import replace
from shapely.geometry.base import BaseGeometry

from overfly.imaging.camera import TILE_DEG, tile_bounds, window_of
from overfly.imaging.footprints import ground_of
from overfly.imaging.grid import KM_PER_DEG, MAX_ACROSS_KM, MIN_PIXELS, lon_stretch, union, wrap_lon
from overfly.model.fleets.fleet import BUILT_IN_OPS
from overfly.model.jobs.job import (
    CAPTURE,
    CLOUD_MASK,
    DOWNLINK,
    MOSAIC,
    ORTHORECTIFY,
    PRODUCT,
    Job,
    Outline,
    Step,
)
from overfly.model.jobs.job_format import MAX_STEPS, MAX_VALUES, check_outline
from overfly.orders.recipes import TILE_MB

PITCH_DEG = 0.18
"""The distance between two rows, and at most that between two cells of a row. Cells overlap, as an order's tiles do."""
MAX_LAT_DEG = 80
"""Nearer the poles, a tile is too far from square for a grid of rows."""
_VALUES_IN_A_STEP = 8
_ROUNDING_DEG = 1e-9


class Cell(NamedTuple):
    row: int
    column: int

    @classmethod
    def at(cls, lat: float, lon: float) -> "Cell":
        row = math.floor(lat / PITCH_DEG)
        return cls(row, math.floor(lon / _width_deg(row)) % _columns(row))

    @property
    def lat(self) -> float:
        return round((self.row + 0.5) * PITCH_DEG, 6)

    @property
    def lon(self) -> float:
        return round(wrap_lon((self.column + 0.5) * _width_deg(self.row)), 6)

    def around(self, reach: int) -> Iterator["Cell"]:
        """Yield the cells that lie within so many rows and columns."""
        steps, lon = range(-reach, reach + 1), self.lon
        for row in (self.row + step for step in steps):
            column, columns = math.floor(lon / _width_deg(row)), _columns(row)
            yield from (Cell(row, (column + step) % columns) for step in steps)


def _columns(row: int) -> int:
    return math.ceil(360 / (PITCH_DEG * lon_stretch(round((row + 0.5) * PITCH_DEG, 6))))


def _width_deg(row: int) -> float:
    return 360 / _columns(row)


class Shape(NamedTuple):
    """What an order that cells can serve consists of."""

    captures: tuple[Step, ...]
    terms: Step
    """What all its captures have in common: each of them, without its name, place and size."""
    later: tuple[Step, ...]
    """The steps that run on the ground, from the mosaic to the downlink."""

    @property
    def tile_mb(self) -> float:
        """The size of a whole tile that is as fine as the finest capture."""
        return max(
            it.size_mb * tile_bounds(it.lat, it.lon).ground / window_of(it).ground for it in self.captures
        )


def shape_of(order: Job) -> Shape | None:
    """Return the shape of an order that masks and rectifies each tile, and then has one row of built-in steps.

    An order with a limit on cloud has none, since a cell that is clear enough as a whole may hide all of its ground.
    """
    captures = tuple(step for step in order.steps if step.op == CAPTURE)
    each, later = order.steps[: 3 * len(captures)], order.steps[3 * len(captures) :]
    ops = (CAPTURE, CLOUD_MASK, ORTHORECTIFY) * len(captures)
    if not captures or tuple(step.op for step in each) != ops:
        return None
    tiles = tuple(step.id for step in each[2::3])
    if len(tiles) == 1 and later[0].op != MOSAIC:
        [name] = _unused_names(MOSAIC, 1, later)
        later = Step(name, MOSAIC, tiles), replace(later[0], inputs=(name,)), *later[1:]
    in_rows = (*zip(each[::3], each[1::3], strict=True), *zip(each[1::3], each[2::3], strict=True))
    terms = {replace(it, id=CAPTURE, lat=0.0, lon=0.0, size_mb=0.0, outline=()) for it in captures}
    is_shareable = (
        (later[0].op, later[0].inputs) == (MOSAIC, tiles)
        and all(step.inputs == (before.id,) for before, step in (*in_rows, *pairwise(later)))
        and all(step.op in BUILT_IN_OPS for step in later[:-1])
        and len(terms) == 1
        and captures[0].max_cloud_percent is None
        and not captures[0].satellite
        and all(abs(it.lat) <= MAX_LAT_DEG for it in captures)
        and max(union([window_of(it) for it in captures]).sides_deg) * KM_PER_DEG <= MAX_ACROSS_KM
    )
    return Shape(captures, terms.pop(), later) if is_shareable else None


def is_coarser_from_cells(shape: Shape, usual_m: Mapping[str, float]) -> bool:
    """Return whether cells have fewer pixels of an order's ground than the `MIN_PIXELS` that its own captures give.

    An order that states its resolution gets just that either way. `usual_m` has each recipe's at `TILE_MB`.
    """
    if any(step.pixel_m for step in shape.later) or (recipe := shape.later[-2].op) not in usual_m:
        return False
    pixel_deg = usual_m[recipe] * math.sqrt(TILE_MB / shape.tile_mb) / (1000 * KM_PER_DEG)
    least_ground = min(
        MIN_PIXELS * pixel_deg**2, (TILE_DEG - _ROUNDING_DEG) ** 2
    )  # A cell has that many too.
    return union([window_of(it) for it in shape.captures]).ground < least_ground


def cells_under(shape: Shape) -> dict[Cell, Outline] | None:
    """Return the cells that cover an order's ground, each with its part of that, or None if no job could hold them."""
    ground = shapely.union_all([ground_of(capture) for capture in shape.captures])
    cells = sorted({cell for capture in shape.captures for cell in _covering(capture)})
    parts = {
        cell: _rings(ground & ground_of(Step("", CAPTURE, lat=cell.lat, lon=cell.lon))) for cell in cells
    }
    outlines = {cell: outline for cell, outline in parts.items() if outline}
    try:
        for cell, outline in outlines.items():
            check_outline(outline, cell.lat, cell.lon)
    except ValueError:
        return None
    steps = len(outlines) + len(shape.later)
    values = _VALUES_IN_A_STEP * steps + sum(1 + 3 * len(ring) for it in outlines.values() for ring in it)
    return outlines if outlines and steps <= MAX_STEPS and values <= MAX_VALUES else None


def _covering(capture: Step) -> Iterator[Cell]:
    """Yield the fewest cells that cover a capture's window. Each reaches a little into its neighbours."""
    box = window_of(capture)
    for row in _spanned(box.south, box.north, PITCH_DEG, TILE_DEG):
        tile_deg = TILE_DEG * lon_stretch(Cell(row, 0).lat)
        yield from (
            Cell(row, it % _columns(row)) for it in _spanned(box.west, box.east, _width_deg(row), tile_deg)
        )


def _spanned(low: float, high: float, pitch: float, side: float) -> range:
    def middle(index: int) -> float:
        return round((index + 0.5) * pitch, 6)

    first, last, reach = math.floor(low / pitch), math.floor(high / pitch), side / 2 + _ROUNDING_DEG
    if first < last and middle(first + 1) - reach <= low:
        first += 1
    if first < last and middle(last - 1) + reach >= high:
        last -= 1
    return range(first, last + 1)


def _rings(ground: BaseGeometry) -> Outline:
    polygons = (part.simplify(0) for part in shapely.get_parts(ground) if part.area)
    rings = (ring for polygon in polygons for ring in (polygon.exterior, *polygon.interiors))
    return tuple(tuple(ring.coords[:-1]) for ring in rings)


def cell_steps(cell: Cell, terms: Step, size_mb: float) -> tuple[Step, ...]:
    return (
        replace(terms, lat=cell.lat, lon=cell.lon, size_mb=size_mb),
        Step("mask", CLOUD_MASK, (terms.id,)),
        Step("ortho", ORTHORECTIFY, ("mask",)),
        Step(DOWNLINK, DOWNLINK, ("ortho",)),
    )


def merging_steps(shape: Shape, outlines: Mapping[str, Outline]) -> tuple[Step, ...]:
    """Return an order's steps, with the cells that have these keys in place of its tiles."""
    mosaic, *rest = shape.later
    names = _unused_names("cell", len(outlines), shape.later)
    inputs = (
        Step(name, PRODUCT, job=key, outline=outline)
        for name, (key, outline) in zip(names, outlines.items(), strict=True)
    )
    return *inputs, replace(mosaic, inputs=tuple(names)), *rest


def _unused_names(stem: str, count: int, steps: Sequence[Step]) -> list[str]:
    used = {step.id for step in steps}
    names = (f"{stem}{number}" for number in range(count + len(used)))
    return [name for name in names if name not in used][:count]
