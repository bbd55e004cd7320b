"""Forty analysts send more than the planners bear, and ask again until they are answered."""

import random
from collections import Counter
from functools import partial
from pathlib import Path

import pytest

from overfly.ground.leader import Leader
from overfly.ground.network.first_try import ThisTry
from overfly.ground.network.messages import Admit
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.future import Future, spawn
from overfly.model.ports import sleep
from overfly.model.timeouts import LEADER_WALL_S
from overfly.simulation.planners import SimulatedPlanners
from tests.simulation.stage import chain
from tests.simulation.test_bursts import Patch, slow_planners
from tests.simulation.test_quotas import Services, later

JOBS, PLAN_WALL_S = 400, 0.15


def count_plans(patch: Patch) -> list[str]:
    planned, plan = list[str](), SimulatedPlanners.plan
    patch.setattr(
        SimulatedPlanners, "plan", lambda pool, asked: planned.append(asked.job.key) or plan(pool, asked)
    )
    return planned


@pytest.mark.parametrize("factor", [2, 10])
def test_a_crowd_wastes_few_plans_and_few_of_its_tries_reach_the_leader(
    tmp_path: Path, monkeypatch: Patch, factor: int
) -> None:
    stage, chance = Services(tmp_path, "dense"), random.Random(1)
    speed, sites = stage.world.timeline.speed, [stage.world.machines[it] for it in stage.world.fleet.sites]
    slow_planners(monkeypatch, PLAN_WALL_S * speed)
    planned, answers, heard, handle = (
        count_plans(monkeypatch),
        Counter[object](),
        Counter[type](),
        Leader.handle,
    )
    monkeypatch.setattr(Leader, "handle", lambda leader, it: heard.update([type(it)]) or handle(leader, it))

    async def client(number: int) -> None:
        who, first_s = Principal(f"a{chance.randrange(40)}", "analyst"), stage.now_s
        job = chain(
            f"j{number}", lon=number * 37 % 360 - 180, size_mb=1, deadline_s=43_200, not_before_s=40 * number
        )
        while True:
            this_try = ThisTry((stage.now_s - first_s) / speed)
            answer = await chance.choice(sites).core.service.submit(job, who, this_try=this_try)
            answers[answer.limit or answer.code] += 1
            if answer.code != 503:
                return
            await sleep(sites[0], speed)

    gap_s, clients = PLAN_WALL_S * speed / stage.ground_control.sequencer.planners.at_once / factor, []
    for number in range(JOBS):
        clients.append(spawn(client(number)))
        stage.world.timeline.run_until(stage.now_s + gap_s)
    stage.hear(clients)
    assert answers.keys() == {201, "queue"} and answers["queue"] > 2 * JOBS
    assert len(planned) < 1.1 * JOBS
    assert heard[Admit] < 1.2 * JOBS


def test_a_plan_that_is_ready_between_two_tries_is_kept_for_the_next(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage, left = Services(tmp_path), Future[None]()
    service, planned = stage.world.machines[stage.leader()].core.service, count_plans(monkeypatch)
    slow_planners(monkeypatch, 2)
    submit = partial(service.submit, chain(), FIRST_OPERATOR)
    submit(this_try=ThisTry(left=left))
    while not planned:
        stage.world.timeline.run_until(stage.now_s + 0.01)
    left.resolve(None)
    stage.run(4)
    assert not stage.all("admitted", job="a")
    assert stage.hear([submit()])[0].code == 200
    assert planned == ["a"]


def test_nothing_more_is_planned_for_clients_that_have_left(tmp_path: Path, monkeypatch: Patch) -> None:
    stage, left = Services(tmp_path), Future[None]()
    service, planned = stage.world.machines[stage.leader()].core.service, count_plans(monkeypatch)
    slow_planners(monkeypatch, 10)
    for job in later("j", 10):
        service.submit(job, FIRST_OPERATOR, this_try=ThisTry(left=left))
    stage.run(5)
    left.resolve(None)
    begun = len(planned)
    stage.run(LEADER_WALL_S * stage.world.timeline.speed)
    assert 0 < len(planned) == begun < 10
    assert [event["job"] for event in stage.all("admitted")] == ["first"]
