"""Records of sound runs that `overfly check` rejects, or rejects for a false reason."""

from pathlib import Path

import pytest

from overfly.audit.verdict import Rule
from overfly.runs.analysts import Analysts
from tests.audit.records import WORKER, Draft
from tests.audit.test_feasibility import make_late
from tests.audit.test_variation import SLOW_STEP, held_up, slow_down
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import SUBMITTED_S, Stage, chain


@known_issue_with_control("the check knows of an admission only from the history of the run's own clients")
def test_a_job_of_another_client_fails_no_check(tmp_path: Path, is_triggered: bool) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    if is_triggered:
        assert stage.ask(stage.leader(), "submit", "other", chain("other")).code == 201
        stage.until("delivered", job="other")
    problems = stage.judge().problems
    assert all("other" in problem for problem in problems)
    with promised():
        assert problems == []


@known_issue_with_control(
    "the run's clients measure no lag of their own, so only a node's overrun excuses them"
)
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
    with promised():
        assert problems == []


@known_issue_with_control(
    "a step that a reboot interrupts leaves no event, so the check sees an idle processor"
)
def test_a_slow_step_excuses_a_job_that_waits_behind_a_step_which_a_reboot_then_interrupts(
    tmp_path: Path, is_triggered: bool
) -> None:
    """The slow step ends at 245 s. The next runs from then until 350 s, when it is dropped or its node is killed."""
    slow_down(draft := Draft(tmp_path))
    make_late(draft)
    held_up(draft, 308, SLOW_STEP)
    if is_triggered:
        draft.fault(350, "reboot", WORKER, 5)
    else:
        draft.log(350, WORKER, "abandoned", job="j", start=245, end=350, is_capture=False)
    said = list(map(str, draft.verdict().violations))
    assert all("was not logged while what it names was in the way" in one for one in said)
    with promised():
        assert said == []


@known_issue_with_control("the check takes all clocks to agree within two seconds, and never tests that")
def test_a_clock_that_is_ahead_is_not_reported_as_a_lost_copy(tmp_path: Path, is_triggered: bool) -> None:
    draft = Draft(tmp_path)
    for event in draft.events:
        if event["node"] == WORKER and event["event"] != "started":
            event |= {
                time: event[time] + (5 if is_triggered else 1) for time in ("t", "start") if time in event
            }
    said = list(map(str, draft.verdict().violations))
    with promised():
        assert not said or any("clock" in one for one in said)
