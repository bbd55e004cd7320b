"""Input that is taken though it cannot be used, or refused though it can."""

from datetime import UTC, datetime

from overfly.model.job import Job, Step
from overfly.orbits.light import allowed_spans, start_of
from tests.known_issues.marks import known_issue, promised

DAY_S = 86_400


@known_issue("daylight is looked for only two days ahead, so the job starts at once and is refused")
def test_a_job_starts_at_its_next_daylight_though_that_is_days_off() -> None:
    winter = datetime(2027, 1, 4, tzinfo=UTC)
    capture = Step("cap", "capture", size_mb=1, lat=58.2, lon=12, min_sun_elevation_deg=10)
    dawn_s = allowed_spans(capture, winter, 0, 20 * DAY_S)[0, 0]
    assert dawn_s > 3 * DAY_S
    start_s = start_of(
        Job("a", (capture, Step("out", "downlink", ("cap",))), start="when_possible"), winter, 0
    )
    with promised():
        assert abs(start_s - dawn_s) < 60
