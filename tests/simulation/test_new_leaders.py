"""The bound on the jobs under way outlasts the leader that has set it."""

from pathlib import Path

import pytest

from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.simulation.machine import Machine
from tests.simulation.stage import chain
from tests.simulation.test_quotas import Services
from tests.simulation.test_slow_hosts import satellites, stall


@pytest.mark.parametrize("is_triggered", [True, False])
def test_new_jobs_come_in_by_turns_after_an_overload_whoever_leads(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    monkeypatch.setattr(Machine, "is_in_cluster", True)
    stage = Services(tmp_path, "dense")
    jobs = [chain(f"job-{number}", size_mb=10, lon=10 * number) for number in range(13)]
    stall(stage, satellites(stage), 20, 60, 8)
    assert stage.submit(FIRST_OPERATOR, [jobs.pop()])[0].code == 503
    stage.run(900)
    if is_triggered:
        stage.strike("reboot", stage.leader(), for_s=60)
        stage.until("elected")
    stage.run(300)
    admitted = sum(stage.submit(FIRST_OPERATOR, [job])[0].code == 201 for job in jobs)
    assert admitted
    assert admitted < len(jobs)
