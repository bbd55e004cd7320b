"""A bug that one job meets costs that job at most, and never the leader. Nor does it go unseen."""

from collections.abc import Callable
from pathlib import Path

import pytest

from overfly.ground.jobs.controller import JobController
from overfly.ground.records.schema import VACATING, decode_live
from overfly.ground.sequencer import sequencer
from overfly.ground.sequencer.admission import first_entries, first_plans
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.stores.vacating import Vacating
from overfly.ground.uplink import Uplinks
from overfly.model.jobs.job import Job
from overfly.model.ports import UNCLAIMED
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


@pytest.mark.parametrize("method", ["_decide", "_reported", "_ended"])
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

    monkeypatch.setattr(first_plans, "refusal_unplanned", faulty)
    stage = judged(Stage(tmp_path, chain("a"), chain("b", lon=20)))
    assert "an error in Overfly itself (RecursionError)" in stage.all("refused", job="a")[0]["reason"]


def raise_for_a(monkeypatch: pytest.MonkeyPatch, owner: object, name: str) -> None:
    """Make a function raise whenever one of its arguments is, or is part of, the job `a`."""
    function = getattr(owner, name)

    def is_of_a(thing: object) -> bool:
        if isinstance(thing, bytes):
            return is_of_a(decode_live(thing).job)
        if isinstance(thing, list):
            return any(map(is_of_a, thing))
        thing = getattr(thing, "command", thing)
        return any(getattr(thing, field, None) == "a" for field in ("key", "job", "owner"))

    def faulty(*arguments: object, **more: object) -> object:
        if any(map(is_of_a, arguments)):
            raise RecursionError("planted")
        return function(*arguments, **more)

    monkeypatch.setattr(owner, name, faulty)


def played_out(stage: Stage, terms: int) -> Stage:
    stage.listeners.remove(raise_internal_error)
    stage.run(9 * 3600)
    assert len(stage.all("elected")) == terms and stage.record("b").status == "delivered"
    assert "planted" in stage.all("failure", kind="internal_error", jobs=["a"])[0]["detail"]
    assert not stage.ground_control.sequencer.committer.ledger.held
    assert not any(machine.core.store.jobs for machine in stage.world.machines.values())
    return stage


@pytest.mark.parametrize(
    ("owner", "name"), [(sequencer, "decode_live"), (Committer, "adopt"), (JobController, "__init__")]
)
def test_a_job_that_a_new_leader_cannot_take_on_fails_with_that_reason(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, owner: object, name: str
) -> None:
    stage = Stage(tmp_path, chain("a"), chain("b", lon=20))
    stage.until("captured", job="a")
    raise_for_a(monkeypatch, owner, name)
    stage.strike("reboot", stage.leader(), for_s=60)
    assert "an error in Overfly itself (RecursionError)" in played_out(stage, 2).record("a").reason
    assert stage.all("failed", job="a")
    assert any(list(machine.disk.labels(UNCLAIMED)) for machine in stage.world.machines.values())


def test_a_job_that_one_leader_cannot_take_on_is_delivered_by_the_next_that_can(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("a", not_before_s=3600))
    stage.until("booked")
    stage.listeners.remove(raise_internal_error)
    with pytest.MonkeyPatch.context() as patch:
        raise_for_a(patch, JobController, "__init__")
        stage.strike("reboot", stage.leader(), for_s=60)
        stage.run(1800)
    stage.strike("reboot", stage.leader(), for_s=60)
    stage.until("delivered")
    assert stage.all("failure", kind="internal_error")


def test_storage_of_an_ended_job_that_a_new_leader_cannot_read_ends_no_leader(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("b"))
    stage.until("booked")
    stage.listeners.remove(raise_internal_error)
    cluster = stage.world.cluster
    type(cluster).commit(cluster, {}, {VACATING + "a": b"x"}, ())
    stage.strike("reboot", stage.leader(), for_s=60)
    stage.run(3 * 3600)
    assert stage.all("failure", kind="internal_error", jobs=["a"]) and stage.all("delivered")
    assert not cluster.changed(VACATING, 0)


@pytest.mark.parametrize(("owner", "name"), [(JobController, "__init__"), (Uplinks, "send")])
def test_a_job_that_is_saved_and_cannot_be_started_fails(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, owner: object, name: str
) -> None:
    raise_for_a(monkeypatch, owner, name)
    assert played_out(Stage(tmp_path, chain("a"), chain("b", lon=20)), 1).record("a").status == "failed"


def test_a_job_that_has_a_plan_and_cannot_be_saved_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    raise_for_a(monkeypatch, first_entries, "fingerprint")
    stage = played_out(Stage(tmp_path, chain("a"), chain("b", lon=20)), 1)
    assert "an error in Overfly itself (RecursionError)" in stage.all("refused", job="a")[0]["reason"]


def test_any_other_test_stops_at_such_an_error(tmp_path: Path, plant: Plant) -> None:
    plant("_decide")
    with pytest.raises(AssertionError, match="planted"):
        Stage(tmp_path, chain("a")).judge()
