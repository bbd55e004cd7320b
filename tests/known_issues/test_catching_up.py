"""A cluster whose satellites share one core, which is about half used, and is too slow for 27 minutes."""

from pathlib import Path

import pytest

from overfly.model.messaging.bundles import Bundle
from overfly.satellite.core import SatelliteCore
from overfly.simulation.machine import Machine
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, chain

JOBS = 180


class SharedCore:
    """Each bundle that a satellite receives takes its turn."""

    bundle_s, free_s = 1.6, 0.0

    def __init__(self, monkeypatch: pytest.MonkeyPatch) -> None:
        receive = SatelliteCore.receive

        def in_turn(core: SatelliteCore, peer: str, bundle: Bundle) -> None:
            receive(core, peer, bundle)
            self.free_s = max(self.free_s, core.host.now()) + self.bundle_s
            if not core.host.is_busy:
                core.host.stay_busy(self.free_s - core.host.now())

        monkeypatch.setattr(SatelliteCore, "receive", in_turn)


@known_issue_with_control("on hosts that have overruns at any load, the bound only creeps back")
def test_a_cluster_that_has_time_to_spare_catches_up_after_a_trouble(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    monkeypatch.setattr(Machine, "is_in_cluster", True)
    core = SharedCore(monkeypatch)
    jobs = [chain(f"j{n}", lon=-180 + n * 37 % 360, size_mb=600, deadline_s=7200) for n in range(JOBS)]
    stage = Stage(tmp_path, *jobs, shape="dense", gap_s=60)
    stage.run(3200)
    core.bundle_s *= 3.3 if is_triggered else 1
    stage.run(1600)
    core.bundle_s = SharedCore.bundle_s
    stage.run(60 * JOBS)
    assert not stage.all("failed")
    with promised():
        assert len(stage.all("admitted")) == JOBS
