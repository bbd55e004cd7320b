"""A site presumes who has sent a job, and the leader decides on the job only while the tokens are as presumed."""

from pathlib import Path

from overfly.ground.network.calls import TOKENS_CHANGED
from overfly.ground.network.first_try import ThisTry
from overfly.ground.records.schema import JOB
from overfly.ground.sequencer.admission.first_entries import FirstEntries, Times
from overfly.ground.sequencer.admission.submissions import Submission
from overfly.model.calls.principal import FIRST_OPERATOR, TOKENS, Principal, Quota
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.model.ports import sleep
from tests.simulation.stage import Stage, chain
from tests.simulation.test_moves import PRESSED, URGENT_S, crowded, moved_jobs
from tests.simulation.test_quotas import ADA, Services, later
from tests.simulation.test_round_trips import Patch, trips_about
from tests.swarm.jobs import Json


def change_tokens(stage: Stage) -> int:
    """Write their head, as any site does for a revocation. Return its revision."""
    return stage.world.cluster.commit({}, {TOKENS: b""}, ()) or 0


def send(stage: Stage, job: Json, presumed: int, who: Principal = ADA) -> Future[Answer]:
    service = stage.world.machines[stage.world.fleet.sites[-1]].core.service
    return service.submit(job, who, this_try=ThisTry(tokens_revision=presumed))


def codes(stage: Stage, *asked: Future[Answer]) -> list[int]:
    while not all(answer.done for answer in asked):
        stage.run(1)
    return [answer.result().code for answer in asked]


def test_a_job_is_admitted_with_no_read_while_the_tokens_stand(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Services(tmp_path)
    presumed, trips = change_tokens(stage), trips_about(monkeypatch, f"'{TOKENS}'")
    assert codes(stage, send(stage, chain("b"), presumed)) == [201] and trips == {"commit": 1}


def test_a_change_to_the_tokens_costs_only_the_jobs_that_presumed_them(tmp_path: Path) -> None:
    stage = Services(tmp_path)
    old, _, jobs = change_tokens(stage), change_tokens(stage), later("j", 8)
    asked = (send(stage, job, old * (number % 2), FIRST_OPERATOR) for number, job in enumerate(jobs))
    assert codes(stage, *asked) == [201, TOKENS_CHANGED.code] * 4
    written, sequencer = {job["key"] for job in jobs[::2]} | {"first"}, stage.ground_control.sequencer
    assert (
        set(sequencer.committer.ledger.held) == written == {event["job"] for event in stage.all("admitted")}
    )
    assert {entry.key for entry in stage.world.cluster.scan(JOB, "", 99)} == {JOB + key for key in written}
    assert not sequencer.committer.unsaved and len(stage.all("elected")) == 1


def test_a_job_that_was_left_out_takes_none_of_its_quota_and_can_be_sent_again(tmp_path: Path) -> None:
    stage, ada = Services(tmp_path), Principal("ada", "analyst", Quota(jobs=1))
    old, new = change_tokens(stage), change_tokens(stage)
    assert codes(stage, send(stage, chain("b"), old, ada)) == [TOKENS_CHANGED.code]
    assert codes(stage, send(stage, chain("b"), new, ada)) == [201]
    assert stage.until("delivered", job="b") and len(stage.all("elected")) == 1


def test_a_write_by_old_tokens_does_not_ride_with_one_by_the_new(tmp_path: Path) -> None:
    stage = Services(tmp_path)
    old, new = change_tokens(stage), change_tokens(stage)
    asked = (
        send(stage, job, (old, new)[number % 2], FIRST_OPERATOR) for number, job in enumerate(later("j", 8))
    )
    assert codes(stage, *asked) == [TOKENS_CHANGED.code, 201] * 4


def test_no_job_is_refused_by_a_quota_that_has_changed(tmp_path: Path) -> None:
    stage, ada = Services(tmp_path), Principal("ada", "analyst", Quota(capture_gb=1))
    old, new, job = change_tokens(stage), change_tokens(stage), chain("b", size_mb=2000)
    assert codes(stage, send(stage, job, old, ada)) == [TOKENS_CHANGED.code] and not stage.all("refused")
    assert codes(stage, send(stage, job, new, ada)) == [409]


def test_a_try_by_old_tokens_keeps_no_earlier_try_alive(tmp_path: Path, monkeypatch: Patch) -> None:
    stage, times = Services(tmp_path), FirstEntries.times

    async def slow_times(entries: FirstEntries, submission: Submission, came_s: float) -> Times:
        await sleep(stage.world.machines[stage.leader()], 30)
        return await times(entries, submission, came_s)

    monkeypatch.setattr(FirstEntries, "times", slow_times)
    old, _ = change_tokens(stage), change_tokens(stage)
    first = send(stage, chain("b"), 0)
    stage.run(10)
    assert codes(stage, first, send(stage, chain("b"), old)) == [503, TOKENS_CHANGED.code]
    assert not stage.all("admitted", job="b")


def test_an_urgent_job_moves_nobody_by_old_tokens(tmp_path: Path) -> None:
    stage = crowded(tmp_path, last="no job")
    stage.run(URGENT_S)
    old, new = change_tokens(stage), change_tokens(stage)
    assert codes(stage, send(stage, PRESSED, old, FIRST_OPERATOR)) == [TOKENS_CHANGED.code]
    stage.run(5)
    sequencer = stage.ground_control.sequencer
    held = sequencer.committer.ledger.held
    plans = [job.live.plan for job in sequencer.jobs.saved.values() if not job.record.ended]
    assert plans and all(held[plan.job] == plan.reservations for plan in plans)
    assert "urgent" not in held and not moved_jobs(stage)
    assert codes(stage, send(stage, PRESSED, new, FIRST_OPERATOR)) == [201]
    assert stage.until("replanned") and len(stage.all("elected")) == 1
