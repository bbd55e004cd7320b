"""Spares may bring a product down ahead of its plan. `one_job.py` has the plan."""

import pytest
from msgspec.structs import replace

from tests.ground.jobs.transcript import LIVE, Transcript
from tests.ground.one_job import DELIVERY, PLAN, RELAY, SITE, STATION


@pytest.mark.parametrize("is_booked", [True, False])
def test_a_job_keeps_the_booked_pass_for_which_a_relay_will_point(is_booked: bool) -> None:
    first, down = PLAN.transfers
    [last] = down.route
    to_relay = replace(last, to=RELAY, opens_s=440, start_s=460, end_s=480)
    route = to_relay, replace(last, booked_until_s=1030 if is_booked else 0)
    plan = replace(PLAN, transfers=(first, replace(down, route=route)))
    job = Transcript(live=replace(LIVE, plan=plan)).start()
    job.at(600)
    job.on(job.received(STATION, DELIVERY))
    assert job.on(job.received(SITE, DELIVERY)) == ["save delivered"]
    assert ("close" in job.saved()) != is_booked
    if is_booked:
        job.saved()
        assert job.timer_fires() == ["close"] and job.clock.now_s >= last.end_s
