"""When a job that asks for daylight starts."""

import random
from datetime import UTC, datetime, timedelta

import pytest

from overfly.model.job import Job, Step
from overfly.model.job_format import MAX_NOT_BEFORE_S
from overfly.orbits.light import allowed_spans, start_of

DAY_S = 86_400


def job_of(capture: Step) -> Job:
    return Job("a", (capture, Step("out", "downlink", ("cap",))), start="when_possible")


def test_a_job_that_is_submitted_in_the_dark_starts_when_a_search_of_every_minute_finds_daylight() -> None:
    draw, days_off = random.Random(1), 0
    for _ in range(600):
        epoch = datetime(2027, 1, 4, tzinfo=UTC) + timedelta(days=draw.uniform(0, 365))
        lat, lon, least_deg = draw.uniform(-90, 90), draw.uniform(-180, 180), draw.uniform(0, 70)
        capture = Step("cap", "capture", size_mb=1, lat=lat, lon=lon, min_sun_elevation_deg=least_deg)
        spans = allowed_spans(capture, epoch, 0, MAX_NOT_BEFORE_S)
        if not len(spans) or spans[0, 0] > 0:
            dawn_s = spans[0, 0] if len(spans) else 0
            assert start_of(job_of(capture), epoch, 0) == pytest.approx(dawn_s, abs=1)
            days_off += dawn_s > 2 * DAY_S
    assert days_off > 10
