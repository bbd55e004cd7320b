"""Works out when a capture's own terms allow it to be taken, whatever satellites there are, and when a job starts."""

from collections.abc import Iterator
from datetime import datetime
from typing import NamedTuple

import numpy as np

from overfly.model.jobs.job import CAPTURE, Job, Step
from overfly.model.jobs.job_format import MAX_NOT_BEFORE_S
from overfly.model.ports import Clock, next_turn
from overfly.orbits.earth import daylight, first_lit_noon_s, ground_point
from overfly.orbits.kernel import Floats

LAST_LIGHT_S = 2 * 3600
"""Less daylight than this could be too little for an overflight, so a job waits for the next, if that is longer."""
CAPTURES_PER_TURN = 16
_LOOK_AHEAD_S = 2 * 86_400


def allowed_spans(capture: Step, epoch: datetime, start_s: float, end_s: float) -> Floats:
    """Return rows of (start_s, end_s) that lie in the capture's time window, and have the daylight that it asks for."""
    from_s, until_s = capture.window_s(epoch)
    start_s, end_s = max(start_s, from_s), min(end_s, until_s)
    if start_s >= end_s:
        return np.empty((0, 2))
    if capture.min_sun_elevation_deg is None:
        return np.array([[start_s, end_s]], np.float64)
    up = ground_point(capture.lat, capture.lon).up
    lit = daylight(up, epoch, start_s, end_s, capture.min_sun_elevation_deg).clip(start_s, end_s)
    return lit[lit[:, 0] < lit[:, 1]]


def start_of(job: Job, epoch: datetime, submitted_s: float) -> float:
    """Return the start of a job that is submitted at `submitted_s`, from which its deadline and its latency count.

    A job whose captures do not become possible in 30 days, as in the polar night, starts at once and is refused.
    """
    *_, start_s = _starts_s(job, epoch, submitted_s)
    return start_s


async def start_in_turns(job: Job, epoch: datetime, submitted_s: float, clock: Clock) -> float:
    """Return the same as `start_of`, but let a site's other work run meanwhile. A job may have hundreds of captures."""
    starts_s = []
    for start_s in _starts_s(job, epoch, submitted_s):
        starts_s.append(start_s)
        if len(starts_s) % CAPTURES_PER_TURN == 0:
            await next_turn(clock)
    return starts_s[-1]


def may_wait(job: Job, epoch: datetime, submitted_s: float, for_s: float) -> bool:
    """Return whether a job's captures may put its start off by over `for_s`. One capture tells, so this is quick."""
    capture = next((step for step in job.steps if step.op == CAPTURE), None)
    if job.start == "now" or capture is None:
        return False
    return _opening(capture, epoch, submitted_s + job.not_before_s).chosen_s > submitted_s + for_s


class _Opening(NamedTuple):
    first_s: float
    """When a capture is first allowed."""
    chosen_s: float
    """The same, unless that is the last of a day's light, which is passed over."""


def _starts_s(job: Job, epoch: datetime, submitted_s: float) -> Iterator[float]:
    """Yield a provisional start after each capture that is looked at, and then the job's start.

    That is its captures' first opening. As winter ends, daylight reaches one capture days before another. If no
    deadline could span them, the search begins again, one deadline before the last of them has light.
    """
    start_s = from_s = submitted_s + job.not_before_s
    captures = [] if job.start == "now" else [step for step in job.steps if step.op == CAPTURE]
    for is_second_search in (False, True):
        first_s, last_s = np.inf, -np.inf
        for capture in captures:
            opening = _opening(capture, epoch, from_s)
            first_s, last_s = min(first_s, opening.chosen_s), max(last_s, opening.first_s)
            yield start_s
        if first_s > submitted_s + MAX_NOT_BEFORE_S:
            break
        spans_all = last_s < first_s + job.deadline_s
        if spans_all or not is_second_search:
            start_s = first_s
        if spans_all or last_s == np.inf or any(it.min_sun_elevation_deg is None for it in captures):
            break
        from_s = last_s - job.deadline_s
    yield start_s


def lacks_daylight(capture: Step, epoch: datetime, from_s: float) -> bool:
    """Return whether a capture has no daylight in its window, for as long as a job may wait."""
    return _opening(capture, epoch, from_s).first_s > from_s + MAX_NOT_BEFORE_S


def _opening(capture: Step, epoch: datetime, from_s: float) -> _Opening:
    from_s = max(from_s, capture.window_s(epoch)[0])
    spans = allowed_spans(capture, epoch, from_s, from_s + _LOOK_AHEAD_S).tolist()
    if not spans and capture.min_sun_elevation_deg is not None:
        up, until_s = ground_point(capture.lat, capture.lon).up, from_s + MAX_NOT_BEFORE_S
        if (
            noon_s := first_lit_noon_s(up, epoch, from_s, until_s, capture.min_sun_elevation_deg)
        ) is not None:
            spans = allowed_spans(capture, epoch, max(from_s, noon_s - _LOOK_AHEAD_S), noon_s + 60).tolist()
    if not spans:
        return _Opening(np.inf, np.inf)
    first_s = spans[0][0]
    if (
        len(spans) > 1
        and spans[0][0] == from_s
        and spans[0][1] - from_s < min(LAST_LIGHT_S, np.ptp(spans[1]))
    ):
        del spans[0]
    return _Opening(first_s, spans[0][0])
