"""Works out how much ground a step's captures cover, and how many empty pixels lie between them.

Empty pixels are neither stored nor sent, so no size, quota or booking counts them. But each takes the host's time and
memory, so a job may have only so many.
"""

import math
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

from overfly.imaging.camera import TILE_DEG, window_of
from overfly.imaging.grid import KM_PER_DEG, LONGEST_DEG_M, MAX_ACROSS_KM, MAX_EMPTY_PIXELS, Bounds, union
from overfly.imaging.raster import BANDS
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE, CLOUD_MASK, MOSAIC, PRODUCT, Job, Step
from overfly.model.jobs.job_format import output_sizes_mb

MAX_EMPTY_PIXELS_OF_A_JOB = 4 * MAX_EMPTY_PIXELS
"""The most empty pixels that a job's steps may go over in all. A recipe has at most two steps with any."""
_SPARSE_FROM = 1.5
"""An output is stored without its empty parts if its box is this many times the ground that was captured."""
_ONCE_FOR_EACH_INPUT = (CLOUD_MASK, "change")
_SLACK = 1.002
"""A `pixel_m` may be off by this factor, so that four digits of it are enough."""


class Extent(NamedTuple):
    ground: float | None
    """The `Context.ground` of a step."""
    is_sparse: bool


class Cover(NamedTuple):
    """The box around some captures, and how much ground they have in it."""

    box: Bounds
    ground: float

    @classmethod
    def of(cls, step: Step) -> "Cover | None":
        """Return what a capture or a product brings into its job."""
        if step.op == CAPTURE:
            return cls(window := window_of(step), window.ground)
        return cls(Bounds(*step.extent_deg[:4]), step.extent_deg[4]) if step.extent_deg else None

    @classmethod
    def joined(cls, covers: "Collection[Cover]") -> "Cover":
        return cls(union([it.box for it in covers]), math.fsum(it.ground for it in covers))

    @property
    def is_overview(self) -> bool:
        """Whether its tiles lie too far apart for one picture at their own resolution."""
        return max(self.box.sides_deg) * KM_PER_DEG > 1.25 * MAX_ACROSS_KM

    @property
    def empty_per_pixel(self) -> float:
        return 0 if self.is_overview else max(self.box.ground / self.ground - 1, 0)


def _cover_of(windows: Sequence[Bounds]) -> Cover:
    return Cover.joined([Cover(area, area.ground) for area in dict.fromkeys(windows)])


def extent_of(windows: Sequence[Bounds]) -> Extent:
    """Return the extent of a step whose captures read out these windows."""
    if len(windows) <= 1 or (cover := _cover_of(windows)).is_overview:
        return Extent(None, False)
    return Extent(cover.ground, cover.box.ground > _SPARSE_FROM * cover.ground)


def empty_per_pixel(windows: Sequence[Bounds]) -> float:
    """Return how many empty pixels a step that joins these windows has for each that shows ground."""
    return _cover_of(windows).empty_per_pixel


def extent_deg_of(job: Job) -> tuple[float, float, float, float, float] | None:
    """Return the `Step.extent_deg` of a step that stands for this job's product."""
    if not (covers := dict.fromkeys(filter(None, map(Cover.of, job.steps)))):
        return None
    box, ground = Cover.joined(covers)
    return box.west, box.south, box.east, box.north, ground


class EmptyPixels(NamedTuple):
    step: str
    own: float
    """How many its output needs to keep its resolution."""
    gone_over: float
    """How many it goes over, in its output or else in its inputs."""


def empty_pixels(job: Job, fleet: Fleet) -> Iterator[EmptyPixels]:
    """Yield about how many empty pixels each step of `job` has."""
    sizes_mb = output_sizes_mb(job, fleet)
    behind: dict[str, frozenset[Cover]] = {}
    empty_for_each: dict[frozenset[Cover], float] = {}
    empty: dict[str, float] = {}
    for step in job.steps[:-1]:
        own = frozenset([cover] if (cover := Cover.of(step)) else [])
        covers = behind[step.id] = own.union(*(behind[source] for source in step.inputs))
        if covers not in empty_for_each:
            empty_for_each[covers] = Cover.joined(covers).empty_per_pixel if covers else 0
        size_mb = sum(sizes_mb[it] for it in step.inputs) if _is_join(job, step) else sizes_mb[step.id]
        needed = _pixels(size_mb, fleet) * empty_for_each[covers]
        empty[step.id] = min(needed, MAX_EMPTY_PIXELS) if 1 + empty_for_each[covers] > _SPARSE_FROM else 0
        written = empty[step.id] * (len(step.inputs) if step.op in _ONCE_FOR_EACH_INPUT else 1)
        yield EmptyPixels(step.id, needed, max(written, sum(empty[source] for source in step.inputs)))


def check_pixel_sizes(job: Job, fleet: Fleet) -> None:
    """Raise `InputError` unless each `pixel_m` is the one that the job's sizes give, by which it is planned.

    Other jobs' products may be finer than is needed.
    """
    if not any(step.pixel_m for step in job.steps):
        return
    sizes_mb, origins = output_sizes_mb(job, fleet), dict[str, set[str]]()
    covers = {step.id: cover for step in job.steps if (cover := Cover.of(step))}
    for step in job.steps:
        origins[step.id] = set[str]().union(*(origins[it] for it in step.inputs)) or {step.id}
        if not step.pixel_m:
            continue
        names = sorted(origins[step.id])
        if not covers.keys() >= origins[step.id] or Cover.joined([covers[it] for it in names]).is_overview:
            raise InputError(
                f"step {step.id!r}: its ground is over {MAX_ACROSS_KM} km across, or no longer known; remove `pixel_m`"
            )
        # A tile at a pole is cut short, but has the size of any other.
        ground = sum(TILE_DEG**2 if _is_whole_tile(job.step[it]) else covers[it].ground for it in names)
        read_mb = sum(sizes_mb[source] for source in step.inputs)
        pixels = _pixels(read_mb, fleet) * fleet.ops[step.op].pixel_ratio
        planned_m = LONGEST_DEG_M * math.sqrt(ground / pixels)
        if step.pixel_m * _SLACK < planned_m or (step.pixel_m > _SLACK * planned_m and not job.product_steps):
            raise InputError(
                f"step {step.id!r}: `pixel_m` is {step.pixel_m:g}, but on this fleet the sizes of its inputs give "
                f"pixels of {planned_m:.4g} m; give that, remove it, or order the resolution again"
            )


def _is_join(job: Job, step: Step) -> bool:
    """Return whether a step copies the pixels of whole products, and so has as many as they do."""
    inputs = (job.step[source] for source in step.inputs)
    return (
        step.op == MOSAIC and not step.pixel_m and all(it.op == PRODUCT and not it.outline for it in inputs)
    )


def _is_whole_tile(step: Step) -> bool:
    return step.op == CAPTURE and not step.outline


def _pixels(size_mb: float, fleet: Fleet) -> float:
    return size_mb * 1e6 / fleet.settings.byte_scale / BANDS
