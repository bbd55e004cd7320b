"""What ground control concludes about one job from outages and telemetry. `one_job.py` has the plan."""

import math

import pytest
from msgspec.structs import replace

from overfly.ground.estimation.holders import Holders
from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.estimation.timetable import Outlook
from overfly.ground.jobs.attempts import Attempts
from overfly.ground.jobs.copies import Copies
from overfly.ground.network.messages import Arrival, StationReport
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.plan import Hop, Transfer
from overfly.model.messaging.messages import Detour, Holding, Run
from tests.ground.one_job import (
    CAMERA,
    CAPTURE,
    FLEET,
    JOB,
    MERGER,
    PLAN,
    PRODUCT,
    RELAY,
    SITE,
    STATION,
    Ground,
)


class Estimator(Ground):
    def __init__(self) -> None:
        super().__init__()
        self.telemetry, self.plan = (
            JobTelemetry(Holders(self.state), command_paths={1: {CAMERA: (SITE, CAMERA)}}),
            PLAN,
        )

    def hears(self, satellite: str, **report: object) -> None:
        self.telemetry.add(*self.report(satellite, **report))

    def estimate(self, leaving: dict[str, float] | None = None) -> JobEstimate:
        return JobEstimate(self.state, self.plan, self.telemetry, Outlook(leaving))

    def repairs(self, without: Transfer) -> None:
        """Adopt a plan that drops a transfer, and counts on the copies that are now expected at its destination."""
        brought = without.output, FLEET.address(without.destination)
        copies = tuple(
            copy for copy in self.estimate().progress().copies if (copy.output, copy.node) == brought
        )
        transfers = tuple(transfer for transfer in self.plan.transfers if transfer != without)
        self.plan = replace(self.plan, revision=2, transfers=transfers, copies=copies)

    def wants_backup(self, estimate: JobEstimate) -> bool:
        copies = Copies(self.state, JOB, self.telemetry, Attempts(self.state, self.telemetry))
        return bool(copies.short_of_backup(PLAN, estimate))

    def holders(self, step: str) -> set[str]:
        return {copy.node for copy in self.estimate().progress().copies if copy.output.step == step}


def test_a_plan_holds_while_nothing_contradicts_it() -> None:
    ground = Estimator()
    ground.at(500)
    estimate = ground.estimate()
    assert (estimate.delivery_s, estimate.is_delayed, ground.wants_backup(estimate)) == (1020, False, False)
    assert estimate.progress().sound == {"cap", "change"} and not estimate.blamed()
    assert ground.holders("cap") == {CAMERA, MERGER} and ground.holders("change") == {MERGER, GROUND}


def test_a_relay_that_goes_down_before_its_turn_leaves_the_next_step_waiting() -> None:
    ground = Estimator()
    ground.at(150)
    ground.goes_down(RELAY)
    estimate = ground.estimate()
    assert estimate.delivery_s == math.inf and estimate.blamed() == {RELAY}
    assert (estimate.progress().sound, estimate.progress().waiting) == ({"cap"}, {"change"})
    assert ground.holders("cap") == {CAMERA}


def test_a_relay_that_is_needed_only_much_later_is_expected_back_until_it_is_overdue() -> None:
    ground, back_s = Estimator(), FLEET.policy.detection.expected_back_s
    down = Transfer(
        PRODUCT, (0,), MERGER, (Hop(RELAY, 1990, 2000, 2020), Hop(STATION, 2090, 2100, 2120)), 2180, 0
    )
    plan = replace(PLAN, transfers=(PLAN.transfers[0], down), delivery_s=2120)
    ground.at(500)
    ground.goes_down(RELAY)
    assert not JobEstimate(ground.state, plan, ground.telemetry).is_delayed
    assert JobEstimate(ground.state, plan, ground.telemetry, Outlook({RELAY: 1500})).is_delayed
    assert ground.state.detector.give_up_overdue(500 + back_s) == [RELAY]
    assert JobEstimate(ground.state, plan, ground.telemetry).is_delayed


def test_a_relay_that_goes_down_after_its_turn_changes_nothing() -> None:
    ground = Estimator()
    ground.at(360)
    ground.goes_down(RELAY)
    assert not ground.estimate().is_delayed and not ground.estimate().blamed()


def test_a_repair_is_offered_the_copy_at_a_relay_that_has_stayed_up() -> None:
    ground = Estimator()
    ground.at(360)
    ground.goes_down(MERGER)
    assert [copy.node for _, copy in ground.estimate().progress().trail] == [RELAY]
    assert ground.holders("cap") == {CAMERA}
    ground.goes_down(RELAY)
    assert not ground.estimate().progress().trail


def test_losing_the_camera_after_its_tile_has_left_costs_only_the_second_copy() -> None:
    ground = Estimator()
    ground.at(360)
    ground.goes_down(CAMERA)
    estimate = ground.estimate()
    assert not estimate.is_delayed and ground.wants_backup(estimate)
    assert estimate.losers([CAPTURE]) == {CAMERA}
    ground.at(800)  # By now the product is about to leave, so a new copy would come too late to matter.
    assert not ground.wants_backup(ground.estimate())


def test_a_satellite_that_has_restarted_holds_only_what_it_reports_afterwards() -> None:
    ground = Estimator()
    ground.at(350)
    ground.state.detector.hear(CAMERA, boot_s=340, at_s=350)
    assert CAMERA not in ground.holders("cap")
    ground.hears(CAMERA, holds=(Holding(CAPTURE, (0, 1)),))
    assert CAMERA in ground.holders("cap")


def test_a_piece_that_its_destination_does_not_report_blames_its_whole_route() -> None:
    ground = Estimator()
    ground.at(405)
    ground.hears(CAMERA, ran=(Run(CAPTURE, 115),), holds=(Holding(CAPTURE, (0, 1)),))
    ground.hears(MERGER, holds=(Holding(CAPTURE, (0,)),))
    estimate = ground.estimate()
    assert estimate.is_delayed and estimate.blamed() == {CAMERA, RELAY, MERGER}


def test_a_product_that_never_came_blames_all_that_telemetry_has_not_confirmed() -> None:
    ground = Estimator()
    ground.at(1100)
    assert ground.estimate().blamed() == {SITE, CAMERA, RELAY, MERGER, STATION}
    ground.hears(MERGER, ran=(Run(PRODUCT, 450),), holds=(Holding(PRODUCT, (0,)), Holding(CAPTURE, (0, 1))))
    assert ground.estimate().blamed() == {MERGER, STATION}


@pytest.mark.parametrize(("boot_s", "blamed"), [(90, {CAMERA}), (2000, {SITE, CAMERA})])
def test_only_a_restart_before_its_slot_explains_a_capture_that_was_never_reported(
    boot_s: float, blamed: set[str]
) -> None:
    ground = Estimator()
    ground.at(boot_s + 10)
    ground.state.detector.hear(CAMERA, boot_s=boot_s, at_s=boot_s + 10)
    assert ground.estimate().blamed() == blamed


def test_a_step_that_a_later_restart_does_not_explain_blames_its_unconfirmed_inputs() -> None:
    ground = Estimator()
    ground.at(2010)
    ground.state.detector.hear(MERGER, boot_s=2000, at_s=2010)
    estimate = ground.estimate()
    assert estimate.is_delayed and estimate.blamed() == {SITE, CAMERA, RELAY, MERGER}


def test_a_holder_that_has_restarted_is_blamed_for_the_pieces_that_it_no_longer_has() -> None:
    ground = Estimator()
    ground.at(120)
    ground.hears(CAMERA, ran=(Run(CAPTURE, 115),), holds=(Holding(CAPTURE, (0, 1)),))
    ground.at(170)
    ground.state.detector.hear(CAMERA, boot_s=160, at_s=170)
    ground.hears(CAMERA, revision=0)
    estimate = JobEstimate(ground.state, replace(PLAN, transfers=()), ground.telemetry)
    assert estimate.is_delayed and estimate.blamed() == {CAMERA}


def going_down_another_way() -> Estimator:
    """The product has missed its pass, and is to come down a minute later by way of OTHER."""
    ground = Estimator()
    ground.at(1005)
    detour = Detour(PRODUCT, 0, GROUND, 0, 1002, 1080, (STATION, MERGER), leaves_s=1040)
    ground.hears(MERGER, ran=(Run(PRODUCT, 450),), holds=(Holding(PRODUCT, (0,)),), detours=(detour,))
    return ground


def test_a_detour_to_the_ground_counts_until_its_holder_is_lost() -> None:
    ground = going_down_another_way()
    assert not ground.estimate().is_delayed
    ground.at(1030)
    ground.goes_down(MERGER)
    assert ground.estimate().is_delayed


def test_a_detour_to_a_satellite_counts_only_once_it_has_arrived() -> None:
    ground = Estimator()
    ground.at(210)
    detours = tuple(Detour(CAPTURE, i, MERGER, 0, 205, 360, (RELAY, CAMERA), leaves_s=300) for i in (0, 1))
    ground.hears(CAMERA, ran=(Run(CAPTURE, 115),), holds=(Holding(CAPTURE, (0, 1)),), detours=detours)
    assert ground.estimate().is_delayed
    ground.at(370)
    ground.hears(MERGER, holds=(Holding(CAPTURE, (0, 1)),))
    assert not ground.estimate().is_delayed


def test_no_repair_counts_on_a_detour() -> None:
    ground = going_down_another_way()
    assert ground.holders("change") == {MERGER}


def test_a_repair_does_not_make_a_copy_seem_too_late_for_the_step_that_has_read_it() -> None:
    ground = Estimator()
    ground.at(440)
    ground.repairs(without=PLAN.transfers[0])
    assert not ground.estimate().is_delayed


def test_a_detour_that_arrives_after_the_next_slot_breaks_the_plan() -> None:
    ground = Estimator()
    ground.at(210)
    late = Detour(CAPTURE, 1, MERGER, 0, 205, 700, (RELAY, CAMERA), leaves_s=300)
    ground.hears(CAMERA, ran=(Run(CAPTURE, 115),), holds=(Holding(CAPTURE, (0, 1)),), detours=(late,))
    assert ground.estimate().progress().waiting == {"change"}


def test_a_product_that_no_station_reports_is_overdue() -> None:
    ground = Estimator()
    ground.at(1100)
    assert ground.estimate().is_delayed
    ground.telemetry.holders.stations[STATION] = ground.received(STATION)
    assert not ground.estimate().is_delayed


def test_a_station_that_seems_down_does_not_hide_the_satellites_that_never_reported() -> None:
    ground = Estimator()
    ground.at(500)
    ground.goes_down(STATION)
    assert ground.estimate().blamed() == {STATION}
    ground.at(1100)
    assert ground.estimate().blamed() >= {STATION, MERGER, CAMERA}


def test_an_announced_outage_can_be_supposed_without_making_the_node_down() -> None:
    ground = Estimator()
    assert ground.estimate(leaving={MERGER: 420}).is_delayed
    assert not ground.estimate().is_delayed and not ground.state.detector.down


def test_a_product_may_come_down_at_several_stations() -> None:
    ground = Estimator()
    half = StationReport(STATION, "a", 0, (Arrival(PRODUCT, (0,), 2, None),))
    ground.telemetry.holders.stations[STATION] = half
    assert not ground.telemetry.holders.is_product_on_ground
    ground.telemetry.holders.stations[SITE] = replace(
        half, station=SITE, arrivals=(Arrival(PRODUCT, (1,), 2, None),)
    )
    assert ground.telemetry.holders.is_product_on_ground
    ground.at(1000)  # Stations repeat what they hold, so these two must have lost their pieces.
    assert not ground.telemetry.holders.is_product_on_ground


@pytest.mark.parametrize("is_sent_on", [False, True], ids=["a step reads it", "it is sent on"])
def test_a_second_copy_that_has_not_come_is_missed_as_soon_as_a_repair_needs_it(is_sent_on: bool) -> None:
    ground = Estimator()
    backup = replace(PLAN.transfers[0], needed_s=1500)
    onward = Transfer(CAPTURE, (0, 1), MERGER, (Hop(RELAY, 390, 400, 420),), 500, 350)
    ground.plan = replace(
        PLAN,
        is_repaired=True,
        tasks=(PLAN.tasks[0], replace(PLAN.tasks[1], node=RELAY if is_sent_on else MERGER)),
        transfers=(backup, *[onward] * is_sent_on, PLAN.transfers[1]),
    )
    ground.at(390)
    ground.hears(MERGER)
    assert MERGER in ground.holders("cap")
    ground.at(410)
    ground.hears(MERGER)
    assert ground.holders("cap") == {CAMERA} and CAMERA in ground.estimate().blamed()


def test_no_question_changes_who_is_blamed() -> None:
    ground = Estimator()
    ground.at(360)
    ground.goes_down(CAMERA)
    estimate = ground.estimate()
    before = estimate.blamed()
    assert (
        estimate.fewest_holders(CAPTURE) == 1 and not estimate.missing_steps() and estimate.progress().copies
    )
    assert estimate.blamed() == before == set()


def test_a_failed_contact_says_nothing_against_one_that_the_piece_had_only_been_late_for() -> None:
    ground = Estimator()
    ground.at(400)
    second = Detour(CAPTURE, 0, MERGER, 0, 400, None, (STATION, MERGER, RELAY), 0, is_late=False)
    ground.hears(RELAY, detours=(second,))
    assert (ground.telemetry.failed, ground.telemetry.missed) == ({MERGER, RELAY}, {STATION, MERGER, RELAY})


@pytest.mark.parametrize("is_handed_over", [True, False])
def test_a_new_leader_takes_an_input_for_lost_only_if_it_was_not_handed_over(is_handed_over: bool) -> None:
    ground, sent = Estimator(), (Holding(CAPTURE, PLAN.transfers[0].pieces),)
    ground.at(900)
    telemetry, report = ground.report(CAMERA, runs=(Run(CAPTURE, PLAN.tasks[0].end_s),))
    ground.telemetry.add(telemetry, replace(report, handed_over=sent if is_handed_over else ()))
    assert ground.estimate().is_delayed != is_handed_over
    ground.hears(MERGER)
    assert ground.estimate().is_delayed, "the reader's own word counts as soon as it has come"
