"""Stations that are continents apart, and have no fault."""

from pathlib import Path

import pytest

from overfly.simulation import records, terrestrial
from overfly.workloads.workload import Submission
from tests.simulation.stage import Stage, chain
from tests.simulation.test_ground_processing import two_tiles
from tests.swarm.jobs import Json
from tests.swarm.trial import Trial


class FarApart(Stage):
    """The stations move apart once the job has made its first capture, so that no command is affected."""

    def __init__(
        self,
        folder: Path,
        patch: pytest.MonkeyPatch,
        job: Json,
        shape: str,
        speed: float,
        round_trip_ms: float,
    ) -> None:
        Trial.__init__(self, folder, shape, [Submission(1000, job)], speed=speed)
        self.until("captured")
        one_way_s = round_trip_ms / 2000 * speed
        patch.setattr(records, "ONE_WAY_S", one_way_s)
        patch.setattr(terrestrial, "MIN_DELAY_S", one_way_s)
        patch.setattr(terrestrial, "MAX_DELAY_S", one_way_s)
        self.until("delivered")
        assert len(self.all("elected")) == 1 and not self.all("fault")


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_delivery_by_far_sites_on_a_fast_clock_is_not_logged_as_held_up(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    stage = FarApart(tmp_path, monkeypatch, chain(), "five-sites", 120 if is_triggered else 30, 250)
    assert not stage.all("failure", kind="delivery_held_up")


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_job_keeps_its_plan_on_lines_with_a_long_round_trip(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    stage = FarApart(
        tmp_path, monkeypatch, two_tiles(), "ground-slow-lines", 10, 300 if is_triggered else 200
    )
    assert not stage.all("replanned")
