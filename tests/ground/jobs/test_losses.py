"""Who is told that a holder of one job's capture is lost. `one_job.py` has the plan."""

import pytest
from msgspec.structs import replace

from overfly.ground.estimation.holders import Holders
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.losses import Losses
from overfly.ground.network.messages import Heartbeat
from overfly.model.jobs.plan import Hop
from overfly.model.messaging.messages import Holding
from tests.ground.one_job import CAMERA, CAPTURE, FLEET, MERGER, PLAN, PRODUCT, RELAY, STATION, Ground


class Watcher(Ground):
    """The capture is on its relay, and its maker has reported it."""

    def __init__(self) -> None:
        super().__init__()
        self.telemetry = JobTelemetry(Holders(self.state))
        self.losses = Losses(self.state, self.telemetry)
        self.at(230)
        self.hears(CAMERA, 0, 1)
        self.at(240)

    def hears(self, satellite: str, *pieces: int) -> None:
        self.telemetry.add(*self.report(satellite, holds=(Holding(CAPTURE, pieces),)))

    def tells(self) -> dict[str, list[str]]:
        return {node: list(word.lost) for node, word in self.losses.notices(PLAN, lambda _: ()).items()}


def test_the_relay_and_the_destination_are_told_that_the_origin_is_down_and_later_again() -> None:
    ground = Watcher()
    assert not ground.tells()
    ground.goes_down(CAMERA)
    assert ground.tells() == {RELAY: [CAMERA], MERGER: [CAMERA]} and not ground.tells()
    ground.at(1200)
    assert ground.tells() == {MERGER: [CAMERA]}


def test_so_they_are_if_it_reports_a_piece_less() -> None:
    ground = Watcher()
    ground.hears(CAMERA, 0)
    assert ground.tells() == {RELAY: [CAMERA], MERGER: [CAMERA]}


def test_nobody_is_told_of_a_restart_after_which_it_has_reported_every_piece() -> None:
    ground = Watcher()
    ground.state.detector.hear(CAMERA, 235, 240)
    ground.hears(CAMERA, 0, 1)
    assert not ground.tells()


def test_nobody_is_told_of_an_output_that_is_not_needed() -> None:
    ground = Watcher()
    ground.goes_down(CAMERA)
    assert not ground.losses.notices(PLAN, lambda _: {CAPTURE})


def test_a_holder_that_has_lost_pieces_of_two_outputs_is_named_with_the_later_loss() -> None:
    for first, second in ((CAPTURE, PRODUCT), (PRODUCT, CAPTURE)):
        ground = Watcher()
        for at_s, outputs in ((460, (first, second)), (470, (second,)), (480, ())):
            ground.at(at_s)
            for node, held in ((RELAY, (first, second)), (MERGER, outputs)):
                ground.telemetry.add(*ground.report(node, holds=tuple(Holding(o, (0,)) for o in held)))
        assert ground.losses.notices(PLAN, lambda _: ())[RELAY].lost == {MERGER: 480}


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


def test_a_holder_that_turns_up_after_the_others_were_told_is_told_at_once() -> None:
    ground = Watcher()
    ground.goes_down(CAMERA)
    ground.tells()
    ground.hears(FLEET.names[5], 0)
    assert ground.tells() == {FLEET.names[5]: [CAMERA]}


def test_so_is_a_relay_that_was_down_then() -> None:
    ground = Watcher()
    ground.goes_down(CAMERA)
    ground.goes_down(RELAY)
    assert RELAY not in ground.tells()
    ground.at(250)
    ground.state.detector.hear(RELAY, 0, 250)
    assert ground.tells() == {RELAY: [CAMERA]}


def test_so_are_the_nodes_of_a_transfer_that_has_begun_since() -> None:
    ground, (first, down) = Watcher(), PLAN.transfers
    later = replace(first, source=MERGER, route=(Hop(FLEET.names[5], 260, 270, 280),))
    plan = replace(PLAN, transfers=(first, later, down))
    ground.goes_down(CAMERA)
    assert list(ground.losses.notices(plan, lambda _: ())) == [MERGER, RELAY]
    ground.at(260)
    assert list(ground.losses.notices(plan, lambda _: ())) == [FLEET.names[5]]
