"""Repairs that no fault calls for."""

from pathlib import Path

from tests.known_issues.marks import known_issue, promised
from tests.simulation.stage import Stage
from tests.simulation.test_ground_processing import two_tiles


@known_issue("a site that lags with its stand-in is taken to be down")
def test_a_site_whose_whole_process_lags_for_minutes_at_a_time_causes_no_repair(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *(two_tiles(f"j{number}") for number in range(20)), shape="ground", gap_s=20)
    stage.until("booked")
    site = stage.world.machines[stage.leader()]
    for _ in range(15):
        site.pause()
        stage.run(120)
        site.pause()  # The time until now then does not count as frozen.
        site.resume()
        stage.run(5)
    with promised():
        assert not stage.all("replanned", cause="plan_broken")
