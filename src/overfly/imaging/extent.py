"""Works out how much ground a step's captures cover, and how many empty pixels lie between them.

Empty pixels are neither stored nor sent, so no size, quota or booking counts them. But each takes the host's time and
memory, so a job may have only so many.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from overfly.imaging.camera import window_of
from overfly.imaging.grid import KM_PER_DEG, MAX_ACROSS_KM, MAX_EMPTY_PIXELS, Bounds, union
from overfly.imaging.raster import BANDS
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE, CLOUD_MASK, Job
from overfly.model.jobs.job_format import output_sizes_mb

MAX_EMPTY_PIXELS_OF_A_JOB = 4 * MAX_EMPTY_PIXELS
"""The most empty pixels that a job's steps may go over in all. A recipe has at most two steps with any."""
_SPARSE_FROM = 1.5
"""An output is stored without its empty parts if its box is this many times the ground that was captured."""
_ONCE_FOR_EACH_INPUT = (CLOUD_MASK, "change")


class Extent(NamedTuple):
    ground: float | None
    """The `Context.ground` of a step."""
    is_sparse: bool


def extent_of(windows: Sequence[Bounds]) -> Extent:
    """Return the extent of a step whose captures read out these windows."""
    if len(windows) <= 1:
        return Extent(None, False)
    areas = list(dict.fromkeys(windows))
    box, ground = union(areas), math.fsum(area.ground for area in areas)
    if max(box.sides_deg) * KM_PER_DEG > 1.25 * MAX_ACROSS_KM:
        return Extent(None, False)
    return Extent(ground, box.ground > _SPARSE_FROM * ground)


def empty_per_pixel(windows: Sequence[Bounds]) -> float:
    """Return how many empty pixels a step that joins these windows has for each that shows ground."""
    ground = extent_of(windows).ground
    return max(union(windows).ground / ground - 1, 0) if ground else 0


class EmptyPixels(NamedTuple):
    step: str
    own: float
    """How many its output needs to keep its resolution."""
    gone_over: float
    """How many it goes over, in its output or else in its inputs."""


def empty_pixels(job: Job, fleet: Fleet) -> Iterator[EmptyPixels]:
    """Yield about how many empty pixels each step of `job` has."""
    sizes_mb, pixels_per_mb = output_sizes_mb(job, fleet), 1e6 / fleet.settings.byte_scale / BANDS
    behind: dict[str, frozenset[Bounds]] = {}
    empty_for_each: dict[frozenset[Bounds], float] = {}
    empty: dict[str, float] = {}
    for step in job.steps[:-1]:
        own = frozenset([window_of(step)] if step.op == CAPTURE else [])
        windows = behind[step.id] = own.union(*(behind[source] for source in step.inputs))
        if windows not in empty_for_each:
            empty_for_each[windows] = empty_per_pixel(list(windows))
        needed = sizes_mb[step.id] * pixels_per_mb * empty_for_each[windows]
        empty[step.id] = min(needed, MAX_EMPTY_PIXELS) if 1 + empty_for_each[windows] > _SPARSE_FROM else 0
        written = empty[step.id] * (len(step.inputs) if step.op in _ONCE_FOR_EACH_INPUT else 1)
        yield EmptyPixels(step.id, needed, max(written, sum(empty[source] for source in step.inputs)))
