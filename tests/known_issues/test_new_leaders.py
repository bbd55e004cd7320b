"""The limit on new plans after an overload is only in the leader's memory."""

from pathlib import Path

import pytest

from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.simulation.machine import Machine
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import chain
from tests.simulation.test_quotas import Services
from tests.simulation.test_slow_hosts import satellites, stall


@known_issue_with_control("a new leader does not know that the hosts have just been too slow")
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
    with promised():
        assert admitted < len(jobs)
