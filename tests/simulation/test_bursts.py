"""Many clients order at once, and some do not wait for their answers."""

from pathlib import Path

import pytest

from overfly.ground.network.first_try import ThisTry
from overfly.ground.network.turned_away import mark_of
from overfly.ground.sequencer.admission.fair_share import FairShare
from overfly.ground.sequencer.admission.usage import POOLS, Usage
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.future import Future
from overfly.model.timeouts import LEADER_WALL_S
from overfly.resources.ledger import Ledger
from overfly.simulation import planners
from overfly.simulation.planners import SimulatedPlanners
from tests.simulation.stage import SUBMITTED_S, Stage, chain
from tests.simulation.test_quotas import Services, chains, later, outcomes

Patch = pytest.MonkeyPatch


def slow_planners(patch: Patch, planning_s: float) -> None:
    patch.setattr(planners, "PLANNING_S", planning_s)
    patch.setattr(SimulatedPlanners, "pace", lambda _: 1)


@pytest.mark.parametrize("call", ["submit", "quote"])
def test_a_burst_is_told_at_once_when_to_come_back(tmp_path: Path, monkeypatch: Patch, call: str) -> None:
    slow_planners(monkeypatch, 30)
    stage = Services(tmp_path)
    asked = [stage.send(Principal(f"a{i}", "analyst"), later(f"j{i}-", 1), call)[0] for i in range(300)]
    stage.run(5)
    answers = [future.result() for future in asked if future.done]
    assert len(answers) > 200
    assert {(answer.code, answer.limit, answer.retry_after_wall_s) for answer in answers} == {
        (503, "queue", 1)
    }


def test_an_urgent_job_and_a_repeat_get_through_a_burst(tmp_path: Path, monkeypatch: Patch) -> None:
    slow_planners(monkeypatch, 30)
    stage = Services(tmp_path)
    stage.send(FIRST_OPERATOR, later("j", 300))
    stage.run(5)
    jobs = [chain("routine"), chain("urgent", priority="urgent"), chain("first")]
    assert [answer.code for answer in stage.submit(FIRST_OPERATOR, jobs)] == [503, 201, 200]


@pytest.mark.usefixtures("clients")
def test_clients_that_ask_again_get_every_job_of_a_burst_in_and_none_is_late(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    slow_planners(monkeypatch, 60)
    stage = Stage(
        tmp_path, *(chain(f"j{i}", lon=i * 7 % 360 - 180, size_mb=50) for i in range(150)), shape="dense"
    )
    figures = stage.keeps_every_promise().figures
    assert (figures["delivered"], figures["late"]) == (150, 0)
    assert all(record.start_s == pytest.approx(SUBMITTED_S, abs=5) for record in stage.records())


@pytest.fixture(params=["say how long they have waited", "plain"])
def clients(request: pytest.FixtureRequest, monkeypatch: Patch) -> None:
    if request.param == "plain":
        monkeypatch.setattr("overfly.simulation.world.ThisTry", lambda _, left: ThisTry(left=left))


def test_no_job_is_admitted_once_its_client_has_hung_up(tmp_path: Path, monkeypatch: Patch) -> None:
    slow_planners(monkeypatch, 30)
    stage, left = Services(tmp_path), Future[None]()
    service = stage.world.machines[stage.world.fleet.sites[-1]].core.service
    for job in later("j", 20):
        service.submit(job, FIRST_OPERATOR, this_try=ThisTry(left=left))
    stage.until("admitted")
    left.resolve(None)
    left_s = stage.now_s
    stage.run(3000)
    assert max(event["t"] for event in stage.all("admitted")) < left_s + 5
    assert len(stage.all("admitted")) < 10


def test_no_job_is_admitted_after_its_only_try_has_had_a_503(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Services(tmp_path)
    slow_planners(monkeypatch, 1.1 * LEADER_WALL_S * stage.world.timeline.speed)
    assert outcomes(stage.submit(FIRST_OPERATOR, later("j", 10))) == {503: 10}
    stage.run(10_000)
    assert [event["job"] for event in stage.all("admitted")] == ["first"]


def test_a_plain_client_that_a_busy_site_has_turned_away_is_not_admitted_late(tmp_path: Path) -> None:
    stage = Services(tmp_path)
    stage.run(5000)
    first, second = (stage.world.machines[site].core.service for site in stage.world.fleet.sites[-2:])
    crowded = ThisTry(turned_away_wall_s={mark_of("", "plain"): 2000 / stage.world.timeline.speed})
    stage.hear([first.submit(chain("in the crowd"), FIRST_OPERATOR, this_try=crowded)])
    [plain] = stage.hear([second.submit(chain("plain", deadline_s=2100), FIRST_OPERATOR)])
    [quote] = stage.hear([second.quote(chain(), FIRST_OPERATOR)])
    job = chain("says", deadline_s=quote.earliest_deadline_s + 600)
    [says] = stage.hear([second.submit(job, FIRST_OPERATOR, this_try=ThisTry(0))])
    assert plain.is_refusal and says.code == 201 and not stage.all("failure")


@pytest.mark.parametrize("waited_wall_s", [None, 0])
def test_a_job_must_make_up_for_its_wait_in_a_batch(tmp_path: Path, waited_wall_s: float | None) -> None:
    stage = Services(tmp_path)
    stage.run(5000)
    service = stage.world.machines[stage.world.fleet.sites[-1]].core.service
    [quote] = stage.hear([service.quote(chain(), FIRST_OPERATOR)])
    job = chain(deadline_s=quote.earliest_deadline_s + 600)
    for queued_s, code in ((2000, 409), (10, 201)):
        this_try = ThisTry(waited_wall_s, queued_s=queued_s)
        assert outcomes(stage.hear([service.submit(job, FIRST_OPERATOR, this_try=this_try)])) == {code: 1}


@pytest.mark.parametrize("not_before_s", [0, 300, 5000])
def test_a_jobs_times_count_from_when_its_batch_came(tmp_path: Path, not_before_s: float) -> None:
    stage = Services(tmp_path)
    stage.run(5000)
    service, came_s = stage.world.machines[stage.world.fleet.sites[-1]].core.service, stage.now_s - 600
    job, this_try = (
        chain(not_before_s=not_before_s, deadline_s=20_000),
        ThisTry(queued_s=600),
    )
    [answer] = stage.hear([service.submit(job, FIRST_OPERATOR, this_try=this_try)])
    times_s = answer.record.submitted_s, answer.record.start_s, answer.record.due_s
    assert times_s == pytest.approx((came_s, came_s + not_before_s, came_s + not_before_s + 20_000))


def test_the_check_of_a_limit_reads_no_other_job_and_has_a_turn_to_itself(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage = Services(tmp_path)
    analysts = [Principal(f"a{i}", "analyst") for i in range(20)]
    for who in analysts:
        assert outcomes(stage.submit(who, later(who.name, 1))) == {201: 1}
    checks, unpacked = list[float](), list[object]()
    exhausted_share, unpack = FairShare.exhausted_share, Ledger.unpack

    def check(*asked: object) -> object:
        checks.append(stage.now_s)
        with monkeypatch.context() as patch:
            patch.setattr(Ledger, "unpack", lambda *rows: unpacked.append(rows) or unpack(*rows))
            return exhausted_share(*asked)

    monkeypatch.setattr(FairShare, "exhausted_share", check)
    stage.hear([stage.send(who, later(f"{who.name}-again", 1))[0] for who in analysts])
    assert len(set(checks)) == len(analysts) and not unpacked


def test_the_totals_follow_repairs_and_ends_and_leave_nothing_behind(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    made, make = list[Usage](), Usage.__init__
    monkeypatch.setattr(Usage, "__init__", lambda usage, *rest: made.append(usage) or make(usage, *rest))
    stage, eve = Services(tmp_path), Principal("eve", "analyst")
    assert outcomes(stage.submit(eve, chains("e", 4))) == {201: 4}
    stage.strike("dropout", stage.until("captured", job="e0")["node"])
    stage.until("replanned", job="e0")
    usage, afresh = made[-1], Usage(stage.world.fleet, Ledger(stage.world.fleet))
    for controller in stage.shard.jobs.controllers.values():
        afresh.follow(controller.record, controller.live.job, controller.live.plan)
    uses = [[totals.of_pool("eve", pool, 0, 86_400) for pool in POOLS] for totals in (usage, afresh)]
    assert uses[0] == uses[1] and all(0 < use.own_s <= use.all_s for use in uses[0][::2])
    assert (usage.jobs["eve"], usage.data_mb["eve"]) == (afresh.jobs["eve"], afresh.data_mb["eve"])
    while stage.shard.jobs.controllers:
        stage.run(600)
    assert not (usage.has_reserved("eve") or usage.jobs["eve"] or usage.data_mb["eve"])
