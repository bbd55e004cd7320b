"""What `overfly check` makes of clients that are not the run's own, or are behind."""

from pathlib import Path

import pytest

from overfly.audit.verdict import Rule
from overfly.runs.analysts import Analysts
from tests.simulation.stage import SUBMITTED_S, Stage, chain


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_job_of_another_client_fails_no_check(tmp_path: Path, is_triggered: bool) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    if is_triggered:
        assert stage.ask(stage.leader(), "submit", "other", chain("other")).code == 201
        stage.until("delivered", job="other")
    problems = stage.judge().problems
    assert all("other" in problem for problem in problems)
    assert problems == []


def test_a_job_that_another_client_cancels_fails_no_check(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    assert stage.ask(stage.leader(), "submit", "other", chain("other")).code == 201
    stage.until("captured", job="other")
    assert stage.ask(stage.leader(), "cancel", "other").code == 200
    assert stage.judge().problems == []


@pytest.mark.parametrize("is_triggered", [True, False])
def test_clients_that_start_a_few_seconds_late_fail_no_check(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    start, held = Analysts.start, list[Analysts]()
    monkeypatch.setattr(Analysts, "start", lambda analysts: held.append(analysts))
    stage = Stage(tmp_path, chain())
    stage.run(SUBMITTED_S + (5 if is_triggered else 0.1) * stage.world.timeline.speed)
    start(*held)
    stage.until("delivered")
    problems = stage.judge().problems
    assert all(problem.startswith(Rule.CLIENTS) for problem in problems)
    assert problems == []


def test_clients_that_start_an_hour_late_have_not_played_the_workload(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    start, held = Analysts.start, list[Analysts]()
    monkeypatch.setattr(Analysts, "start", lambda analysts: held.append(analysts))
    stage = Stage(tmp_path, chain())
    stage.run(SUBMITTED_S + 3600)
    start(*held)
    stage.until("delivered")
    assert any(problem.startswith(Rule.CLIENTS) for problem in stage.judge().problems)
