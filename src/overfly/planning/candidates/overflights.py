"""Finds which satellites can take a job's captures, and when.

Captures that lie close together form a *scene*. An *overflight* is one satellite crossing a scene. It has its own
access window for each of the scene's captures, or for some of them.
"""

import math
from collections.abc import Callable, Set
from typing import NamedTuple

import numpy as np

from overfly.model.jobs.job import Step
from overfly.orbits.kernel import Floats
from overfly.orbits.sky import Sky, cut_to
from overfly.planning.problem.job_graph import TilePipeline
from overfly.planning.problem.problem import Problem
from overfly.resources.timelines import NEVER, Ints

OVERFLIGHT_S = 600
"""The access windows of one overflight begin within this time."""
_OVERLAP_S = 300
"""Access windows are computed one span of time after another.

The spans overlap by this much, so that a window cut off at the end of one span is found whole in the next.
Of a longer window, only the later part is then found.
"""


class Overflights(NamedTuple):
    satellite: Ints
    start_s: Ints
    """The earliest start of a capture, indexed by overflight and tile. It is NEVER if the tile is not in view."""
    end_s: Ints
    """The latest end of a capture, indexed by overflight and tile."""


class OverflightSearch:
    """The access windows of some captures, which are computed on demand."""

    def __init__(
        self,
        sky: Sky,
        captures: list[Step],
        from_s: int,
        commanded_s: Ints,
        capture_s: Ints,
        guard_s: float,
        spans_s: Floats | None = None,
        overlap_s: int = _OVERLAP_S,
    ) -> None:
        """For each satellite, `commanded_s` has its earliest capture and `capture_s` the time that one takes.

        Each window ends `guard_s` early. If `spans_s` is given, only those within its rows of (start_s, end_s) count.
        """
        self._sky, self._captures, self._spans_s = sky, captures, spans_s
        self._commanded_s, self._capture_s, self._guard_s = commanded_s, capture_s, guard_s
        self._from_s = self._known_s = from_s
        self._overlap_s = overlap_s
        self._windows = np.empty((4, 0), np.int64)
        """The access windows found so far, one in each column. The rows are satellite, start, end and tile."""
        self.open_s: tuple[int, int] | None = None
        """If this is set, only overflights that reach into this span are offered, and none beyond those asked for."""

    def first_windows_s(self, captures: Set[str], span_s: int, limit_s: int) -> dict[str, int]:
        """Return when the first access window starts for each tile whose capture is in `captures`.

        The time is NEVER for a tile that has none by `limit_s`. Windows are computed `span_s` ahead at first, and that
        is doubled until each of those tiles has one.
        """
        tiles = {step.id: i for i, step in enumerate(self._captures) if step.id in captures}
        firsts_s = np.full(len(self._captures), NEVER)
        while True:
            np.minimum.at(firsts_s, self._windows[3], self._windows[1])
            found_s = {capture: int(firsts_s[i]) for capture, i in tiles.items()}
            if NEVER not in found_s.values() or self._known_s >= limit_s:
                return found_s
            self._compute(min(limit_s, self._known_s + span_s))
            span_s *= 2

    def round_down_s(self, until_s: int) -> int:
        """Return `until_s`, or the end of the span already searched for access windows if that is a little earlier.

        Such a short extension would mostly recompute the overlap with the last span.
        """
        return self._known_s if 0 < until_s - self._known_s < self._overlap_s else until_s

    def overflights(self, until_s: int) -> Overflights:
        """Return the overflights up to `until_s`, or further if they are known already, in order of their start."""
        self._compute(until_s)
        satellite, start_s, end_s, tile = self._windows[:, np.lexsort(self._windows[1::-1])]
        new = np.ones(len(satellite), np.bool_)
        new[1:] = (satellite[1:] != satellite[:-1]) | (start_s[1:] - start_s[:-1] > OVERFLIGHT_S)
        flight = np.cumsum(new) - 1
        starts_s = np.full((int(new.sum()), len(self._captures)), NEVER)
        ends_s = np.zeros_like(starts_s)
        starts_s[flight, tile], ends_s[flight, tile] = start_s, end_s
        order = np.argsort(start_s[new], kind="stable")
        if self.open_s:
            from_s, closes_s = self.open_s
            order = order[((ends_s.max(axis=1) >= from_s) & (start_s[new] < min(closes_s, until_s)))[order]]
        return Overflights(satellite[new][order], starts_s[order], ends_s[order])

    def _compute(self, until_s: int) -> None:
        if until_s <= self._known_s:
            return
        from_s = max(self._from_s, self._known_s - self._overlap_s)
        found = self._sky.access_windows_of(self._captures, from_s, until_s)
        if self._spans_s is not None:
            found = [cut_to(windows, self._spans_s) for windows in found]
        satellite = np.concatenate([windows.satellite for windows in found]).astype(np.int64)
        start_s = np.ceil(np.concatenate([windows.start_s for windows in found]))
        end_s = np.floor(np.concatenate([windows.end_s for windows in found]) - self._guard_s)
        tile = np.repeat(np.arange(len(found)), [len(windows.satellite) for windows in found])
        start_s = np.maximum(np.maximum(start_s, from_s), self._commanded_s[satellite])
        fresh = np.array([satellite, start_s, end_s, tile], np.int64)
        fresh = fresh[:, end_s - start_s >= self._capture_s[satellite]]
        cut = self._windows[2] >= self._known_s - self._guard_s - 1
        cut &= self._windows[1] >= from_s
        if self._known_s > self._from_s:
            fresh = fresh[:, fresh[2] >= self._known_s - self._guard_s - 1]
        self._windows, self._known_s = np.concatenate((self._windows[:, ~cut], fresh), axis=1), until_s


class Scene(OverflightSearch):
    """A group of a job's tiles that lie close together, and their access windows."""

    def __init__(
        self, sky: Sky, problem: Problem, pipelines: list[TilePipeline], spans_s: Floats | None = None
    ) -> None:
        self.pipelines = pipelines
        captures, guard_s = (
            [pipeline.capture for pipeline in pipelines],
            problem.guards.access_s,
        )
        cloudy_s = max(problem.request.cloudy_s.get(capture.id, -math.inf) for capture in captures)
        start_s = problem.request.start_s if spans_s is None else spans_s[0, 0]
        from_s = math.ceil(max(problem.now_s, start_s, cloudy_s + problem.policy.cloud.min_gap_s))
        super().__init__(sky, captures, from_s, problem.commanded_s, problem.capture_s, guard_s, spans_s)


def scenes_of(
    sky: Sky,
    problem: Problem,
    pipelines: list[TilePipeline],
    prefer: Callable[[list[Step]], Floats | None] = lambda _: None,
) -> list[Scene]:
    """Group a job's tile pipelines into scenes: tiles that lie close together and are ordered on the same terms.

    `prefer` may confine a scene, given its captures, to some spans of time.
    """
    groups: list[list[TilePipeline]] = []
    within_deg = problem.policy.search.scene_deg
    for pipeline in pipelines:
        near = next(
            (group for group in groups if _near(group[0].capture, pipeline.capture, within_deg)), None
        )
        if near is None:
            groups.append([pipeline])
        else:
            near.append(pipeline)
    return [Scene(sky, problem, group, prefer([pipeline.capture for pipeline in group])) for group in groups]


def apart_deg(a: Step, b: Step) -> float:
    """Return the distance between the targets of two nearby captures, in degrees of arc."""
    return math.hypot(a.lat - b.lat, ((a.lon - b.lon + 180) % 360 - 180) * math.cos(math.radians(a.lat)))


def _near(a: Step, b: Step, within_deg: float) -> bool:
    return _terms(a) == _terms(b) and apart_deg(a, b) <= within_deg


def _terms(capture: Step) -> tuple[object, ...]:
    view = capture.min_sun_elevation_deg, capture.window, capture.max_off_nadir_deg, capture.satellite
    return *view, capture.max_cloud_percent
