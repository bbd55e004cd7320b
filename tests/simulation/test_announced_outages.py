"""An outage is announced at short notice, and nothing is taken down."""

from pathlib import Path
from unittest.mock import patch

from overfly.ground.sequencer.booking.planner_queue import PlannerQueue
from overfly.model.operations.outage import PlannedOutage
from tests.simulation.reading import reader
from tests.simulation.stage import Stage
from tests.simulation.test_booked_passes import booking, is_relayed, pointed, run_to
from tests.simulation.test_needed_sources import DAY_S, announce_for_camera, is_on_time, pinned, staged, west
from tests.simulation.test_outages import answer, service


def announce(stage: Stage, node: str, from_s: float, for_s: float) -> None:
    stage.announced_s.append(stage.now_s)
    assert answer(stage, service(stage).announce(PlannedOutage(node, from_s, for_s))).code == 201


def test_a_station_keeps_the_pass_of_a_satellite_that_cannot_hear_of_its_new_plan_in_time(
    tmp_path: Path,
) -> None:
    stage, transfer = booking(tmp_path, lambda it: not is_relayed(it))
    booked = transfer.booked_pass
    run_to(stage, booked.start_s - stage.world.fleet.pointing_s - 6)
    announce(stage, booked.satellite, booked.start_s, 3600)
    stage.until("replanned", job=transfer.output.job, cause="outage")
    stage.keeps_every_promise()
    assert pointed(stage, booked) == {booked.satellite, booked.station}


def test_a_reader_follows_its_moved_source_though_every_site_has_an_outage_ahead(tmp_path: Path) -> None:
    stage = staged(
        tmp_path,
        west(not_before_s=600, deadline_s=4 * 3600),
        reader("west", op="orthorectify", deadline_s=6 * 3600),
    )
    first_s = stage.plan("joined").delivery_s
    announce_for_camera(stage)
    stage.until("replanned", job="west")
    for site in stage.world.fleet.sites:
        announce(stage, site, first_s, 8 * 3600)
    stage.keeps_every_promise()
    assert is_on_time(stage, "joined") and stage.record("joined").ended_s > first_s


def test_a_job_for_days_ahead_that_cannot_avoid_an_outage_seldom_tries_again(tmp_path: Path) -> None:
    stage = staged(tmp_path, pinned(not_before_s=2 * DAY_S, deadline_s=DAY_S))
    with patch.object(PlannerQueue, "plan", autospec=True, side_effect=PlannerQueue.plan) as searches:
        announce(stage, "s-003", 2 * DAY_S, DAY_S)
        stage.run(3 * 3600)
    assert searches.call_count == 1
