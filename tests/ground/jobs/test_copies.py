"""Which copies of one job's capture ground control has deleted. `one_job.py` has the plan, put off for some hours."""

from itertools import combinations

import pytest
from msgspec.structs import replace

from overfly.ground.estimation.holders import Holders
from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.attempts import Attempts
from overfly.ground.jobs.copies import Copies
from overfly.model.messaging.messages import Holding, Sending
from tests.ground.jobs.transcript import recapture
from tests.ground.one_job import CAMERA, CAPTURE, FLEET, JOB, MERGER, OTHER, PLAN, PRODUCT, STATION, Ground

SLOW = replace(PLAN, delivery_s=20_000)
OTHERS = FLEET.names[5:10]
"""Satellites that the plan does not use, and whose names come after those that it does."""


class Owner(Ground):
    def __init__(self, *holders: str) -> None:
        super().__init__()
        self.telemetry = JobTelemetry(Holders(self.state))
        self.copies = Copies(self.state, JOB, self.telemetry, Attempts(self.state, self.telemetry))
        self.at(350)
        for holder in holders:
            self.hears(holder)

    def hears(self, satellite: str, **more: object) -> None:
        self.telemetry.add(*self.report(satellite, holds=(Holding(CAPTURE, (0, 1)),), **more))

    def frees(self) -> set[str]:
        return set(self.copies.release_orders(SLOW))


def test_holders_beyond_three_are_told_to_delete_and_no_repair_counts_on_them() -> None:
    ground = Owner(CAMERA, MERGER, *OTHERS[:3])
    assert ground.frees() == set(OTHERS[1:3])
    ground.at(360)
    ground.hears(OTHERS[1])  # It left before the order came.
    copies = JobEstimate(ground.state, SLOW, ground.telemetry).progress().copies
    assert {copy.node for copy in copies if copy.output == CAPTURE} == {CAMERA, MERGER, OTHERS[0]}


def test_an_order_that_was_lost_is_given_again() -> None:
    ground = Owner(*OTHERS[:4])
    assert ground.frees() == {OTHERS[3]} and not ground.frees()
    ground.at(2200)
    ground.hears(OTHERS[3])
    assert ground.frees() == {OTHERS[3]}


def test_the_third_keeper_is_the_holder_whose_detour_arrives_first() -> None:
    ground = Owner(*OTHERS[:3])
    for holder, arrival_s in zip(OTHERS[3:], (19_000, 15_000), strict=True):
        ground.hears(holder, sending=tuple(Sending(CAPTURE, piece, arrival_s) for piece in (0, 1)))
    assert ground.frees() == set(OTHERS[2:4])


def test_the_third_keeper_is_a_holder_that_must_keep_the_piece_anyway() -> None:
    ground = Owner(*OTHERS[:3])
    ground.hears(OTHERS[3], backing=(Holding(CAPTURE, (0, 1)),))
    assert ground.frees() == {OTHERS[2]}


def test_a_holder_that_is_down_is_no_keeper() -> None:
    ground = Owner(*OTHERS[:4])
    ground.goes_down(OTHERS[0])
    assert not ground.frees()


def test_a_holder_that_is_to_read_or_send_a_piece_keeps_it() -> None:
    reader, source = OTHERS[3:]
    tasks = PLAN.tasks[0], replace(PLAN.tasks[1], node=reader)
    plan = replace(SLOW, tasks=tasks, transfers=(replace(PLAN.transfers[0], source=source),))
    assert not Owner(*OTHERS).copies.release_orders(plan)
    assert set(Owner(MERGER, *OTHERS).copies.release_orders(plan)) == {OTHERS[2], source}  # It has arrived.


def test_leaders_that_have_heard_of_different_holders_together_leave_three() -> None:
    freed = set[str]().union(*(Owner(*heard).frees() for heard in combinations(reversed(OTHERS), 4)))
    assert freed == set(OTHERS[3:])


def test_every_copy_of_an_output_goes_once_its_reader_is_saved() -> None:
    ground = Owner(CAMERA)
    assert not ground.frees()
    ground.hears(MERGER, saved=(PRODUCT,))
    assert ground.frees() == {CAMERA, MERGER}


def test_an_attempt_is_not_superseded_by_one_that_was_saved_and_has_lost_a_holder_since() -> None:
    ground, again = Owner(), recapture(2, 600)
    attempts, capture = Attempts(ground.state, ground.telemetry), again.tasks[0].output
    attempts.replaced.add(CAPTURE)
    ground.at(750)
    for holder in (OTHER, OTHERS[0]):
        ground.telemetry.add(*ground.report(holder, holds=(Holding(capture, (0, 1)),), saved=(capture,)))
    ground.goes_down(OTHERS[0])
    assert not attempts.supersede(again, ground.copies.unsafe)
    ground.at(760)
    ground.state.detector.hear(OTHERS[0], 0, 760)
    assert attempts.supersede(again, ground.copies.unsafe)


def test_an_input_stays_while_the_saved_output_of_its_reader_has_lost_a_holder() -> None:
    ground = Owner(CAMERA)
    ground.at(500)
    ground.hears(MERGER, saved=(PRODUCT,))
    ground.goes_down(MERGER)
    assert not ground.frees()


def test_an_attempt_of_a_later_revision_is_not_taken_for_one_that_was_replaced() -> None:
    ground, later = Owner(), recapture(2, 600).tasks[0].output
    attempts = Attempts(ground.state, ground.telemetry)
    _, report = ground.report(OTHER, holds=(Holding(later, (0, 1)),))
    attempts.reported(report, PLAN)
    assert not attempts.replaced
    attempts.reported(report, recapture(3, 900))
    assert attempts.replaced == {later}


def test_an_order_says_which_pieces_each_keeper_is_counted_on_for() -> None:
    ground = Owner(*OTHERS[:2], OTHERS[4])
    for piece, keeper in enumerate(OTHERS[2:4]):
        ground.telemetry.add(*ground.report(keeper, holds=(Holding(CAPTURE, (piece,)),)))
    order = ground.copies.release_orders(SLOW)[OTHERS[4]]
    shares = [{piece for _, piece in order.kept_by(keeper)} for keeper in OTHERS[:4]]
    assert shares == [{0, 1}, {0, 1}, {0}, {1}]


@pytest.mark.parametrize("is_cloudy", [True, False])
def test_word_of_a_cloudy_look_names_a_satellite_though_a_station_reported_it_last(is_cloudy: bool) -> None:
    """A look needs a second holder in orbit, so word of a station would have it copied again and again."""
    ground = Owner()
    ground.at(4000)
    ground.hears(CAMERA, cloudy=((CAPTURE, 90),) * is_cloudy)
    ground.hears(OTHER)
    ground.at(4010)
    ground.hears(STATION)
    (sighting,) = ground.copies.sightings(STATION, SLOW, 0)[CAMERA].sightings
    assert sighting.holder == (OTHER if is_cloudy else STATION)
