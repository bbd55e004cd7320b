"""Many jobs need repairs at once, and the planners cannot take them all."""

from pathlib import Path

import pytest

from overfly.ground.jobs.actions import RequestPlan, Terms
from overfly.ground.jobs.events import NodeChanged
from overfly.ground.jobs.replanning import Replanner
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.booking.triage import Priority
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.future import spawn
from overfly.model.jobs.job_format import parse_job
from overfly.model.jobs.plan import PlanRequest
from overfly.model.shares import Share
from tests.simulation.stage import chain
from tests.simulation.test_quotas import Services, outcomes


def test_repairs_go_by_slack_and_new_jobs_are_admitted_meanwhile(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, repaired = Services(tmp_path, "dense", "queue.rivals = 64"), list[str]()
    jobs = [
        chain(
            f"j{i}",
            lon=i * 47 % 360 - 180,
            size_mb=50,
            not_before_s=3000,
            deadline_s=20_000 if i % 8 else 4000,
        )
        for i in range(1, 65)
    ]
    assert outcomes(stage.submit(FIRST_OPERATOR, jobs)) == {201: 64}

    def delay_s(request: PlanRequest) -> float:
        repaired.extend([request.job.key] if request.progress else [])
        return 60

    stage.world.machines[stage.leader()].planners._delay_s = delay_s
    triage, shard = stage.ground_control.sequencer.planners.triage, stage.shard
    with monkeypatch.context() as patch:  # Each job finds at the same moment that it needs a new plan.
        patch.setattr(
            Replanner, "review", lambda _, record, live: RequestPlan("outage", [], Terms(live.plan))
        )
        for job in jobs:
            shard.jobs.handle(shard.jobs.controllers[job["key"]], NodeChanged(stage.leader()))
    stage.run(1)
    assert outcomes(stage.submit(FIRST_OPERATOR, [chain("new")])) == {201: 1} and triage.repairs > 40
    stage.run(300)
    assert {job["key"] for job in jobs if job["deadline_s"] == 4000} <= set(
        list(dict.fromkeys(repaired))[:14]
    )


def test_a_repair_waits_for_its_rivals_unless_they_are_slow_and_others_go_ahead(tmp_path: Path) -> None:
    stage = Services(tmp_path)
    here, there = (parse_job(chain(lon=lon), stage.world.fleet) for lon in (-140, 40))
    triage = stage.ground_control.sequencer.planners.triage
    turns = [triage.queue(Priority.REPAIR, job) for job in (here, here, here, here, there)]
    assert [turn.begun.done for turn in turns] == [True, True, False, False, True]
    triage.end(turns[0])
    stage.run(1)
    assert [turn.begun.done for turn in turns[2:4]] == [True, False]
    stage.run(150)
    assert turns[3].begun.done


def test_a_plan_that_needs_room_which_is_still_being_freed_is_not_made_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, asked, first_s = Services(tmp_path), list[PlanRequest](), list[float]()

    def is_unsaved(*_: object) -> bool:
        first_s.append(stage.now_s)
        return stage.now_s < first_s[0] + 1

    monkeypatch.setattr(Committer, "may_need_unsaved", is_unsaved)
    stage.world.machines[stage.leader()].planners._delay_s = lambda request: asked.append(request) or 0
    assert outcomes(stage.submit(FIRST_OPERATOR, [chain()])) == {201: 1} and len(asked) == 1


def test_urgent_jobs_pass_a_long_queue_but_only_with_their_share_of_the_workers(tmp_path: Path) -> None:
    stage = Services(tmp_path)
    job, triage = parse_job(chain(), stage.world.fleet), stage.ground_control.sequencer.planners.triage
    routine = [triage.queue(Priority.ROUTINE, job) for _ in range(20)]
    stage.run(600)
    urgent = [triage.queue(Priority.URGENT, job) for _ in range(2)]
    for turn in routine[:2]:
        triage.end(turn)
    stage.run(1)
    assert [turn.begun.done for turn in (*urgent, routine[triage.at_once])] == [True, False, True]


def test_endless_news_slows_admission_to_its_share_and_does_not_stop_it(tmp_path: Path) -> None:
    stage = Services(tmp_path, policy="queue.min_workers = 8")
    job, sequencer = parse_job(chain(), stage.world.fleet), stage.ground_control.sequencer
    triage, machine, begun = sequencer.planners.triage, stage.world.machines[stage.leader()], list[Priority]()

    async def book(priority: Priority) -> None:
        await (turn := triage.queue(priority, job)).begun
        begun.append(priority)
        machine.charge(20)
        triage.end(turn)

    def read() -> None:
        machine.charge(1)
        machine.shares.add(Share.NEWS, read)

    read()
    for priority in [Priority.REPAIR] * 100 + [Priority.ROUTINE] * 100:
        spawn(book(priority))
    stage.run(2 * machine.speed)
    # Two seconds have room for a hundred, and the bookings' share of that is four ninths.
    assert 40 <= len(begun) <= 46 and begun.count(Priority.ROUTINE) == pytest.approx(len(begun) / 2, abs=1)


def test_a_request_that_has_stepped_aside_is_next_but_gets_no_worker_beyond_those_there_are(
    tmp_path: Path,
) -> None:
    stage = Services(tmp_path)
    job, triage = parse_job(chain(), stage.world.fleet), stage.ground_control.sequencer.planners.triage
    first, *others, heir, last = (triage.queue(Priority.ROUTINE, job) for _ in range(triage.at_once + 2))
    triage.step_aside(first)
    stage.run(1)
    again = triage.resume(first)
    stage.run(1)
    assert heir.begun.done and not again.done
    triage.end(others[0])
    stage.run(1)
    assert again.done and not last.begun.done
