"""What no system can prevent, and docs/limits.md therefore states. Each costs time, and keeps every promise."""

from pathlib import Path

import pytest

from tests.simulation.stage import Stage, chain
from tests.simulation.test_ground_processing import two_tiles
from tests.simulation.test_lone_pieces import with_lone_pieces_in_booked_room
from tests.swarm.fleets import text_of


def test_a_site_that_does_not_run_for_a_second_counts_as_down_and_its_jobs_are_repaired(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, *(two_tiles(f"j{number}") for number in range(20)), shape="ground", gap_s=20)
    stage.until("booked")
    site = stage.world.machines[stage.leader()]
    for _ in range(15):
        site.pause()
        stage.run(120)
        site.pause()  # The time until now then does not count as frozen.
        site.resume()
        stage.run(5)
    assert stage.all("replanned", cause="plan_broken")
    stage.run(6 * 3600)
    assert {it["job"] for it in stage.all("delivered")} == {it["job"] for it in stage.all("admitted")}


@pytest.mark.parametrize("is_starved_too", [True, False])
def test_a_busy_leader_loses_its_term_only_if_its_stand_in_is_starved_too(
    tmp_path: Path, is_starved_too: bool
) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(600)
    machine = stage.world.machines[stage.leader()]
    if is_starved_too:
        machine.core.membership.stand_in.look = dict
    machine.stay_busy(3 * machine.speed)
    stage.run(10 * machine.speed)
    assert len(stage.all("elected")) == 1 + is_starved_too


def test_a_second_copy_takes_booked_room_if_there_is_no_other(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    no_share = "[overfly]\nspare_storage_share = 0"
    monkeypatch.setattr(
        "tests.swarm.trial.text_of", lambda shape: text_of(shape).replace("[overfly]", no_share)
    )
    stage, _ = with_lone_pieces_in_booked_room(tmp_path)
    assert stage.judge().problems == []
    assert stage.all("failure", kind="store_full")
