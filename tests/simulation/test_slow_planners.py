"""The planners cannot keep up, so that a site stops waiting for the leader and its client must ask again."""

from collections import Counter
from pathlib import Path
from statistics import median

import pytest

from overfly.ground.sequencer.booking.committer import Committer
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.errors import Unavailable
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.future import Future
from overfly.model.jobs.job import Quote
from overfly.model.jobs.plan import PlanChange, PlanRequest
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.policy import QueuePolicy
from overfly.model.timeouts import FROZEN_WALL_S, LEADER_WALL_S, PATIENCE_WALL_S
from overfly.simulation import planners, records
from overfly.simulation.planners import SimulatedPlanners
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission
from tests.planning.bench import tiled
from tests.simulation.stage import SUBMITTED_S, Stage, chain
from tests.simulation.test_outages import answer
from tests.swarm.fleets import contacts_of, fleet_of
from tests.swarm.trial import Trial

Patch = pytest.MonkeyPatch
POLICY = QueuePolicy()


def flood(folder: Path, patch: Patch) -> Stage:
    """Jobs come six times as fast as they can be planned. Every tenth is urgent."""
    patch.setattr(planners, "PLANNING_S", 240)
    priorities = ("routine" if i % 10 else "urgent" for i in range(300))
    jobs = (chain(f"j{i}", deadline_s=9000, priority=priority) for i, priority in enumerate(priorities))
    return Stage(folder, *jobs, gap_s=10)


def test_each_job_of_a_flood_is_answered_and_none_is_late(tmp_path: Path, monkeypatch: Patch) -> None:
    monkeypatch.setattr(SimulatedPlanners, "pace", lambda _: 1)
    stage = flood(tmp_path, monkeypatch)
    figures = stage.keeps_every_promise().figures
    assert figures["admitted"] + figures["refused"] == 300
    assert figures["delivered"] == figures["admitted"] > 10
    assert figures["late"] == 0
    turned_away = Counter(e["priority"] for e in stage.all("refused") if "more jobs than" in e["reason"])
    assert turned_away["routine"] > 100
    assert turned_away["urgent"] < turned_away["routine"] / 20


def test_a_clock_that_slows_for_the_planners_turns_nobody_away(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = flood(tmp_path, monkeypatch)
    stage.run(SUBMITTED_S + 2000)
    backlogs_s = []  # The backlog swings, since all the planners answer at about the same time.
    for _ in range(10):
        stage.run(100)
        backlogs_s.append(stage.world.machines[stage.leader()].core.planning_backlog_s)
        assert backlogs_s[-1] < FROZEN_WALL_S * stage.world.timeline.speed
    assert POLICY.slow_clock_backlog_s < median(backlogs_s)
    assert not [e for e in stage.all("refused") if "more jobs than" in e["reason"]]


def test_a_client_that_asks_again_hears_the_refusal_of_its_first_try(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=1))
    monkeypatch.setattr(planners, "PLANNING_S", 2.5 * LEADER_WALL_S * stage.world.timeline.speed)
    assert stage.keeps_every_promise().figures["refused"] == 1
    assert len(stage.all("refused")) == 1


def test_a_job_starts_at_its_first_try_though_that_got_no_answer(tmp_path: Path, monkeypatch: Patch) -> None:
    stage, lost = Stage(tmp_path, chain()), Future[None]()
    with monkeypatch.context() as patch:
        patch.setattr(SimulatedPlanners, "plan", lambda *_: lost)
        stage.run(SUBMITTED_S + 1000)
    lost.fail(Unavailable("the planner worker died"))
    stage.until("booked")
    assert stage.record("a").start_s == pytest.approx(SUBMITTED_S, abs=5)


def test_commands_that_leave_late_still_catch_their_contacts(tmp_path: Path, monkeypatch: Patch) -> None:
    """Each job comes just before a pass ends, and its plan takes as much longer than expected as it may."""
    monkeypatch.setattr(planners, "PLANNING_S", 7.4)
    passes = (contacts_of("dense").of(station.name, 200, 3600) for station in fleet_of("dense").stations)
    jobs = [
        Submission(end_s - 6, chain(f"j{i}", lon=i * 37 % 360 - 180, size_mb=100))
        for i, end_s in enumerate(sorted(contact.end_s for contacts in passes for contact in contacts))
    ]
    stage = Trial(tmp_path, "dense", jobs, policy="queue.lead_wall_s = [0, 0]")
    due_s = stage.commands_due_s()
    assert stage.judge().problems == []
    delays_s = [e["t"] - due_s[e["job"], e["node"]] for e in stage.events if e["event"] == "ordered"]
    assert 7 < max(delays_s) < stage.world.fleet.settings.command_guard_s


def test_a_leader_that_sends_commands_later_than_their_guard_allows_logs_an_overrun(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    monkeypatch.setattr(records, "ONE_WAY_S", 10)
    stage = Stage(tmp_path, chain())
    booked = stage.until("booked")
    (overrun,) = stage.all("failure", kind="overrun")
    assert (overrun["t"], overrun["about"], overrun["jobs"]) == (booked["t"], [booked["node"]], ["a"])


def test_ten_times_the_fleet_and_its_jobs_keep_few_more_plans_under_way(tmp_path: Path) -> None:
    """Plans that are under way together may conflict, and each is then made again."""
    world = Stage(tmp_path, chain()).world
    machine = world.machines[world.fleet.sites[0]]
    request = PlanRequest(tiled("a", 12), 0, 0, 9000)

    def duration_s(name: str) -> float:
        fleet = load_fleet(Path(__file__).parents[2] / "examples" / name)
        return SimulatedPlanners(machine, fleet, world.replicas, []).duration_s(request)

    assert 10 * duration_s("kestrel-x10.toml") < 2 * duration_s("kestrel.toml")


def plan_for_seven_seconds(stage: Stage, patch: Patch) -> None:
    patch.setattr(planners, "PLANNING_S", 7 * stage.world.timeline.speed)


def test_a_job_that_is_slow_to_plan_is_admitted(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Stage(tmp_path, chain(deadline_s=43_200))
    plan_for_seven_seconds(stage, monkeypatch)
    stage.until("admitted")
    assert len(stage.world.plan_ms) == 2
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_a_job_whose_repair_is_slow_to_plan_is_repaired(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Stage(tmp_path, chain(not_before_s=1800, deadline_s=43_200))
    stage.until("booked")
    plan_for_seven_seconds(stage, monkeypatch)
    stage.strike("dropout", stage.plan("a").tasks[0].node)
    stage.until("replanned")
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_a_job_whose_deadline_passes_while_it_is_planned_is_told_so(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    calm = Stage(tmp_path / "calm", chain())
    wait_s = calm.until("booked")["expected_s"] - SUBMITTED_S
    stage = Stage(tmp_path / "slow", chain(deadline_s=wait_s + 1500))
    monkeypatch.setattr(planners, "PLANNING_S", wait_s)
    assert "so long to plan" in stage.until("refused")["reason"]


def test_a_slow_job_that_others_keep_overtaking_is_refused(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Stage(tmp_path, chain(deadline_s=43_200))
    plan_for_seven_seconds(stage, monkeypatch)
    monkeypatch.setattr(Committer, "commit", lambda *_: False)
    assert stage.until("refused")["reason"] == Refusal(Obstacle.OVERTAKEN).reason


def test_new_jobs_wait_for_a_slow_repair_that_they_keep_overtaking(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    """Here every new plan that is committed conflicts with the repair that is being planned."""
    jobs = (chain(f"j{i}", lon=i * 37 % 360 - 180, size_mb=50, deadline_s=43_200) for i in range(60))
    stage = Stage(tmp_path, chain(not_before_s=1800, deadline_s=43_200), *jobs, gap_s=200)
    stage.until("booked")
    slow_s, commit, overtaken = 7 * stage.world.timeline.speed, Committer.commit, set()

    def duration_s(_: SimulatedPlanners, request: PlanRequest) -> float:
        overtaken.discard(request.job.key)
        return slow_s if request.job.key == "a" else planners.PLANNING_S

    def conflict(committer: Committer, change: PlanChange) -> bool:
        overtaken.update(["a"] * (change.plan.revision == 1))
        return change.plan.job not in overtaken and commit(committer, change)

    monkeypatch.setattr(SimulatedPlanners, "duration_s", duration_s)
    monkeypatch.setattr(Committer, "commit", conflict)
    stage.strike("dropout", stage.plan("a").tasks[0].node)
    stage.until("replanned", job="a")
    assert not stage.all("admitted", job="j59"), "it had to wait until no more jobs came"


def test_new_jobs_that_wait_for_a_slow_repair_keep_no_other_repair_waiting(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    jobs = (chain(f"j{i}", lon=i * 37 % 360 - 180, size_mb=50, deadline_s=43_200) for i in range(60))
    later = (
        chain(not_before_s=1800, deadline_s=43_200),
        chain("b", lon=20, not_before_s=9000, deadline_s=43_200),
    )
    stage = Stage(tmp_path, *later, *jobs, gap_s=200)
    stage.until("booked", job="b")
    commit, conflicts = Committer.commit, []

    def duration_s(_: SimulatedPlanners, request: PlanRequest) -> float:
        slow_s = 7 * stage.world.timeline.speed if len(conflicts) < POLICY.slow_conflicts else 20_000
        return slow_s if request.job.key == "a" else planners.PLANNING_S

    def conflict(committer: Committer, change: PlanChange) -> bool:
        conflicts.extend([change] * (change.plan.job == "a"))
        return change.plan.job != "a" and commit(committer, change)

    monkeypatch.setattr(SimulatedPlanners, "duration_s", duration_s)
    monkeypatch.setattr(Committer, "commit", conflict)
    stage.strike("dropout", stage.plan("a").tasks[0].node)
    while not (conflicts and stage.ground_control.sequencer.planners.backlog_s > 200):
        stage.run(100)
    stage.strike("dropout", stage.plan("b").tasks[0].node)
    stage.run(10_000)
    assert stage.all("replanned", job="b") and len(conflicts) == POLICY.slow_conflicts


@pytest.mark.parametrize("pause_wall_s", [0.2, 5])
def test_a_dry_run_that_is_slow_to_plan_is_answered_on_a_later_try(
    tmp_path: Path, monkeypatch: Patch, pause_wall_s: float
) -> None:
    stage = Stage(tmp_path, chain("other"))
    stage.until("booked")
    plan_for_seven_seconds(stage, monkeypatch)
    site = next(site for site in stage.world.fleet.sites if site != stage.leader())
    service = stage.world.machines[site].core.service
    assert answer(stage, service.quote(chain(), FIRST_OPERATOR)).code == 503
    stage.run(pause_wall_s * stage.world.timeline.speed)
    assert isinstance(answer(stage, service.quote(chain(), FIRST_OPERATOR)), Quote)


def hold_up_the_next_plan(patch: Patch, for_s: float) -> None:
    """Its worker is held up, which says nothing about its job."""
    delays_s = iter([for_s])
    patch.setattr(SimulatedPlanners, "duration_s", lambda *_: next(delays_s, planners.PLANNING_S))


def test_a_job_whose_planner_was_held_up_once_is_not_refused_as_slow_to_plan(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    calm = Stage(tmp_path / "calm", chain(not_before_s=9000, deadline_s=43_200))
    wait_s = calm.until("booked")["expected_s"] - SUBMITTED_S
    stage = Stage(tmp_path / "held", chain(not_before_s=9000, deadline_s=wait_s - 9000 + 1500))
    hold_up_the_next_plan(monkeypatch, 6000)
    stage.run(SUBMITTED_S + 6100)
    assert stage.all("admitted") and not stage.all("refused")


def test_a_repair_whose_planner_was_held_up_once_begins_at_once(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Stage(tmp_path, chain(not_before_s=1800, deadline_s=43_200))
    stage.until("booked")
    hold_up_the_next_plan(monkeypatch, held_s := 60 * stage.world.timeline.speed)
    stage.strike("dropout", stage.plan("a").tasks[0].node)
    stage.until("replanned")
    leaves_s = min(way.route[0].start_s for way in stage.plan("a").command_routes.values())
    assert leaves_s < stage.now_s + held_s


def test_a_slow_plan_does_not_make_the_leader_forget_the_outage_that_its_job_waited_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=4 * 3600))
    monkeypatch.setattr(planners, "PLANNING_S", 1500)
    for site in stage.world.fleet.sites:
        stage.inject(Fault(SUBMITTED_S - 1, "reboot", site, for_s=4 * 3600))
    assert stage.keeps_every_promise().figures["late"] == 1


def stop_the_leader_as_it_plans(stage: Stage, patch: pytest.MonkeyPatch, after_s: float) -> None:
    hold_up_the_next_plan(patch, 6 * 3600)
    stage.run(SUBMITTED_S + after_s)
    stage.strike("reboot", stage.leader(), for_s=600)


def test_a_new_leader_knows_how_long_a_job_had_waited_for_the_old_one_s_planner(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=4 * 3600))
    stop_the_leader_as_it_plans(stage, monkeypatch, 4 * 3600 - 300)
    assert stage.keeps_every_promise().figures["late"] == 1


def test_a_job_that_is_still_being_planned_at_its_deadline_is_refused(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=2 * 3600))
    stop_the_leader_as_it_plans(stage, monkeypatch, 3 * 3600)
    stage.keeps_every_promise()
    assert "its deadline has passed while it waited" in stage.all("refused")[0]["reason"]


def test_a_job_that_was_refused_as_it_waited_takes_no_planner_afterwards(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    slow = (chain(f"slow{i}", deadline_s=12 * 3600) for i in range(POLICY.min_workers))
    stage = Stage(tmp_path, *slow, chain("a", deadline_s=1800), gap_s=10)
    planned: list[str] = []

    def duration_s(_: SimulatedPlanners, request: PlanRequest) -> float:
        planned.append(request.job.key)
        return 3600 if len(planned) <= POLICY.min_workers else planners.PLANNING_S

    monkeypatch.setattr(SimulatedPlanners, "duration_s", duration_s)
    stage.keeps_every_promise()
    assert Refusal(Obstacle.PLANNED_TOO_LATE).reason in stage.all("refused", job="a")[0]["reason"]
    assert "a" not in planned


@pytest.mark.parametrize("clients", [1, 2])
def test_a_refusal_that_one_client_of_a_job_has_heard_does_not_restart_the_time_of_another(
    tmp_path: Path, monkeypatch: Patch, clients: int
) -> None:
    """The job is refused between its clients' tries. A lone client may submit it anew once it has heard."""
    stage, job = Stage(tmp_path, chain("first")), chain("a", deadline_s=3600)
    stage.until("booked")
    sites = [stage.world.machines[site].core.service for site in stage.world.fleet.sites]
    with monkeypatch.context() as patch:
        patch.setattr(SimulatedPlanners, "plan", lambda *_: Future[None]())
        for _ in range(2):
            tries = [site.submit(job, FIRST_OPERATOR) for site in sites[:clients]]
            assert {answer(stage, asked).code for asked in tries} == {503}
        stage.until("refused")
    assert answer(stage, sites[0].submit(job, FIRST_OPERATOR)).code == 409
    assert answer(stage, sites[1].submit(job, FIRST_OPERATOR)).code == (201 if clients == 1 else 409)
    stage.run(PATIENCE_WALL_S * stage.world.timeline.speed)
    assert answer(stage, sites[1].submit(job, FIRST_OPERATOR)).record


def repair_slowly_and_for_nothing(stage: Stage, patch: Patch, for_s: float) -> list[str]:
    """Have job `a` repaired for a satellite that is back in time. Return the jobs that planners take from now on."""
    planned: list[str] = []

    def duration_s(_: SimulatedPlanners, request: PlanRequest) -> float:
        planned.append(request.job.key)
        return for_s

    patch.setattr(SimulatedPlanners, "duration_s", duration_s)
    stage.strike("pause", stage.plan("a").tasks[0].node, for_s=2400)
    stage.until("failure", kind="plan_broken")
    return planned


@pytest.mark.parametrize("policy", ["", "shards.count = 2"])
def test_a_job_is_delivered_while_a_planner_is_still_at_its_repair(
    tmp_path: Path, monkeypatch: Patch, policy: str
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=6000, deadline_s=43_200), policy=policy)
    expected_s = stage.until("booked")["expected_s"]
    stage.run(600)
    planned = repair_slowly_and_for_nothing(stage, monkeypatch, expected_s + 3600)
    assert stage.until("delivered")["t"] < expected_s + 60
    stage.run(expected_s + 3600)
    assert planned == ["a"] and not stage.all("replanned")
    assert not stage.ground_control.sequencer.committer.unsaved
    stage.keeps_every_promise()


def test_a_job_is_delivered_while_its_repair_waits_for_a_planner_and_then_takes_none(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    slow = (chain(f"slow{i}", deadline_s=12 * 3600) for i in range(POLICY.min_workers))
    stage = Stage(tmp_path, chain(not_before_s=6000, deadline_s=43_200), *slow, gap_s=100)
    expected_s = stage.until("booked")["expected_s"]
    with monkeypatch.context() as patch:
        patch.setattr(planners, "PLANNING_S", expected_s + 3600)
        stage.run(100 * POLICY.min_workers + 100)
    planned = repair_slowly_and_for_nothing(stage, monkeypatch, planners.PLANNING_S)
    assert stage.until("delivered", job="a")["t"] < expected_s + 60
    stage.keeps_every_promise()
    assert "a" not in planned
