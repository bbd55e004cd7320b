"""When a job that asks for daylight starts."""

import random
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from overfly.model.jobs.job import Job, Step
from overfly.model.jobs.job_format import MAX_NOT_BEFORE_S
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


def test_a_job_starts_at_its_next_daylight_though_that_is_days_off() -> None:
    winter = datetime(2027, 1, 4, tzinfo=UTC)
    capture = Step("cap", "capture", size_mb=1, lat=58.2, lon=12, min_sun_elevation_deg=10)
    dawn_s = allowed_spans(capture, winter, 0, 20 * DAY_S)[0, 0]
    assert dawn_s > 3 * DAY_S
    start_s = start_of(
        Job("a", (capture, Step("out", "downlink", ("cap",))), start="when_possible"), winter, 0
    )
    assert abs(start_s - dawn_s) < 60


@pytest.mark.parametrize(("next_day_s", "starts_now"), [(120, True), (4 * 3600, False)])
def test_a_job_passes_up_the_last_light_only_for_a_longer_one(next_day_s: float, starts_now: bool) -> None:
    epoch = datetime(2027, 6, 21, tzinfo=UTC)
    capture = Step("cap", "capture", lat=38, lon=23.6, size_mb=1, min_sun_elevation_deg=10)
    (_, dusk_s), (dawn_s, _) = allowed_spans(capture, epoch, 0, 2 * 86_400).tolist()
    capture = replace(capture, window=(epoch, epoch + timedelta(seconds=dawn_s + next_day_s)))
    job, now_s = Job("a", (capture, Step("out", "downlink", ("cap",))), start="when_possible"), dusk_s - 6000
    assert start_of(job, epoch, now_s) == pytest.approx(now_s if starts_now else dawn_s, abs=5)


@pytest.mark.parametrize("deadline_s", [3 * 3600, 30 * 3600])
def test_a_job_starts_no_sooner_than_a_deadline_before_winter_leaves_its_last_capture(
    deadline_s: int,
) -> None:
    winter = datetime(2027, 1, 4, tzinfo=UTC)
    south = Step("cap", "capture", size_mb=1, lat=58.2, lon=12, min_sun_elevation_deg=10)
    north = replace(south, id="north", lat=58.8)
    last_s = allowed_spans(north, winter, 0, 30 * DAY_S)[0, 0]
    dawns_s = allowed_spans(south, winter, 0, last_s)[:, 0]
    assert dawns_s[0] + deadline_s < last_s
    job = Job("a", (south, north), deadline_s=deadline_s, start="when_possible")
    assert start_of(job, winter, 0) == pytest.approx(dawns_s[dawns_s > last_s - deadline_s][0], abs=5)
