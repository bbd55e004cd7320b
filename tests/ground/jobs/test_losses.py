"""Which nodes the holders of a job's data are told to count as lost."""

import pytest

from overfly.ground.estimation.holders import Holders
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.losses import Losses
from overfly.ground.network.messages import Heartbeat
from tests.ground.one_job import FLEET, MERGER, PLAN, PRODUCT, STATION, Ground


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_station_whose_passes_fail_has_lost_no_copy_unless_it_is_silent_too(is_silent: bool) -> None:
    ground = Ground()
    losses = Losses(ground.state, JobTelemetry(holders := Holders(ground.state)))
    holders.last_listed_s[STATION] = {PRODUCT: 1000}
    for time_s in range(1100):
        ground.clock.now_s = ground.state.term.confirmed_s = time_s
        ground.state.membership.tick()
        for station in FLEET.stations:
            if not (is_silent and station.name == STATION and time_s > 1000):
                ground.state.membership.hear(Heartbeat(station.name, 0, 0))
    ground.goes_down(STATION)
    assert STATION in ground.state.detector.down
    told = {node: list(word.lost) for node, word in losses.notices(PLAN, lambda _: ()).items()}
    assert told == ({MERGER: [STATION]} if is_silent else {})
