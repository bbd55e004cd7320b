"""A bug that one job meets costs that job at most, and never the leader. Nor does it go unseen."""

from collections.abc import Callable
from pathlib import Path

import pytest

from overfly.ground.admission import admissions
from overfly.ground.jobs.controller import JobController
from overfly.ground.jobs.vacating import Vacating
from overfly.model.job import Job
from tests.simulation.stage import Stage, chain
from tests.swarm.trial import raise_internal_error

Plant = Callable[[str], None]


@pytest.fixture
def plant(monkeypatch: pytest.MonkeyPatch) -> Plant:
    """Make one of the controller's methods raise for the job `a`."""

    def plant_in(name: str) -> None:
        method = getattr(JobController, name)

        def faulty(controller: JobController, *arguments: object) -> object:
            if controller.record.key == "a":
                raise RecursionError("planted")
            return method(controller, *arguments)

        monkeypatch.setattr(JobController, name, faulty)

    return plant_in


def judged(stage: Stage) -> Stage:
    stage.listeners.remove(raise_internal_error)
    problems = stage.judge().problems
    assert any("internal_error" in problem for problem in problems)
    assert all(problem.startswith(("promise-5", "calm")) for problem in problems), problems
    assert len(stage.all("elected")) == 1 and stage.record("b").status == "delivered"
    assert "planted" in stage.all("failure", kind="internal_error", jobs=["a"])[0]["detail"]
    return stage


@pytest.mark.parametrize("method", ["_decide", "plan_request", "_save_plan"])
def test_a_job_whose_repair_raises_fails_with_that_reason(tmp_path: Path, plant: Plant, method: str) -> None:
    stage = Stage(tmp_path, chain("a"), chain("b", lon=20))
    stage.until("booked", job="b")
    plant(method)
    stage.strike("dropout", stage.plan("a").tasks[0].node, for_s=3000)
    assert "an error in Overfly itself (RecursionError)" in judged(stage).record("a").reason


@pytest.mark.parametrize("method", ["_decide", "_reported", "_announce_end"])
def test_a_job_whose_plan_still_works_is_delivered_by_it(tmp_path: Path, plant: Plant, method: str) -> None:
    stage = Stage(tmp_path, chain("a"), chain("b", lon=20))
    stage.until("booked", job="b")
    plant(method)
    stage.listeners.remove(raise_internal_error)
    stage.run(3 * 3600)
    assert stage.all("failure", kind="internal_error")
    assert [record.status for record in stage.records()] == ["delivered", "delivered"]


def test_a_job_that_cannot_be_closed_harms_no_other(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Vacating, "close", lambda *_: 1 / 0)
    stage = Stage(tmp_path, chain("a"), chain("b"), gap_s=3600)
    stage.listeners.remove(raise_internal_error)
    stage.run(3 * 3600)
    assert len(stage.all("failure", kind="internal_error")) == len(stage.all("delivered")) == 2


def test_a_job_whose_admission_raises_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    async def faulty(job: Job, *_: object) -> None:
        if job.key == "a":
            raise RecursionError("planted")

    monkeypatch.setattr(admissions, "refusal_unplanned", faulty)
    stage = judged(Stage(tmp_path, chain("a"), chain("b", lon=20)))
    assert "an error in Overfly itself (RecursionError)" in stage.all("refused", job="a")[0]["reason"]


def test_any_other_test_stops_at_such_an_error(tmp_path: Path, plant: Plant) -> None:
    plant("_decide")
    with pytest.raises(AssertionError, match="planted"):
        Stage(tmp_path, chain("a")).judge()
