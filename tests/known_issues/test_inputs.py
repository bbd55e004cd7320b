"""Input that is taken though it cannot be used, or refused though it can."""

import zlib
from contextlib import suppress
from datetime import UTC, datetime

from overfly.model.cloud_forecast import CloudForecast, Grid
from overfly.model.errors import InputError
from overfly.model.job import Job, Step
from overfly.orbits.light import allowed_spans, start_of
from tests.known_issues.marks import known_issue, promised

DAY_S = 86_400


@known_issue("any negative step is taken, and planners then overflow as they divide by it")
def test_a_forecast_whose_rows_have_no_height_is_refused() -> None:
    def is_taken(lat_step: float) -> bool:
        with suppress(InputError):
            return bool(
                CloudForecast(Grid(90, 0, lat_step, 180, 2, 2), (0, DAY_S), zlib.compress(bytes(8))).values()
            )
        return False

    assert is_taken(-90)
    with promised():
        assert not is_taken(-5e-324)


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
