"""Works out when a capture's own terms allow it to be taken, whatever satellites there are, and when a job starts."""

from collections.abc import Iterator
from datetime import datetime

import numpy as np

from overfly.model.job import CAPTURE, Job, Step
from overfly.model.job_format import MAX_NOT_BEFORE_S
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
    return _start_from(job, submitted_s, list(_openings_s(job, epoch, submitted_s)))


async def start_in_turns(job: Job, epoch: datetime, submitted_s: float, clock: Clock) -> float:
    """Return the same as `start_of`, but let a site's other work run meanwhile. A job may have hundreds of captures."""
    openings_s = []
    for opening_s in _openings_s(job, epoch, submitted_s):
        openings_s.append(opening_s)
        if len(openings_s) % CAPTURES_PER_TURN == 0:
            await next_turn(clock)
    return _start_from(job, submitted_s, openings_s)


def _openings_s(job: Job, epoch: datetime, submitted_s: float) -> Iterator[float]:
    captures = () if job.start == "now" else (step for step in job.steps if step.op == CAPTURE)
    return (_opening_s(capture, epoch, submitted_s + job.not_before_s) for capture in captures)


def _start_from(job: Job, submitted_s: float, openings_s: list[float]) -> float:
    start_s = min(openings_s, default=np.inf)
    return start_s if start_s <= submitted_s + MAX_NOT_BEFORE_S else submitted_s + job.not_before_s


def _opening_s(capture: Step, epoch: datetime, from_s: float) -> float:
    from_s = max(from_s, capture.window_s(epoch)[0])
    spans = allowed_spans(capture, epoch, from_s, from_s + _LOOK_AHEAD_S).tolist()
    if not spans and capture.min_sun_elevation_deg is not None:
        up, until_s = ground_point(capture.lat, capture.lon).up, from_s + MAX_NOT_BEFORE_S
        if (
            noon_s := first_lit_noon_s(up, epoch, from_s, until_s, capture.min_sun_elevation_deg)
        ) is not None:
            spans = allowed_spans(capture, epoch, max(from_s, noon_s - _LOOK_AHEAD_S), noon_s + 60).tolist()
    if (
        len(spans) > 1
        and spans[0][0] == from_s
        and spans[0][1] - from_s < min(LAST_LIGHT_S, np.ptp(spans[1]))
    ):
        del spans[0]
    return float(spans[0][0]) if spans else np.inf
