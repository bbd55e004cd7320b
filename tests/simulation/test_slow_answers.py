"""Calls whose work takes longer than their site waits for the leader."""

from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from overfly.ground.sequencer.fleet_versions import reviews
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.fleets.almanac import FleetVersion, OrbitsChanged
from overfly.model.fleets.roster import RosterChange
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import Answer, Quote
from overfly.model.jobs.plan import PlanRequest, Proposal
from overfly.model.ports import sleep
from overfly.model.timeouts import LEADER_WALL_S, PATIENCE_WALL_S
from overfly.simulation import planners
from overfly.simulation.planners import SimulatedPlanners
from overfly.simulation.timeline import NOMINAL_SPEED
from tests.simulation.stage import Stage, chain
from tests.simulation.test_new_orbits import CROWD, last_camera, planned
from tests.simulation.test_outages import answer, service
from tests.simulation.test_quotas import ADA, EVE, Services, later

Patch = pytest.MonkeyPatch


def plans_take(patch: Patch, wall_s: float, prefix: str = "") -> list[str]:
    """Slow the plans of the keys with this prefix. Return a list that gains each key as its planning begins."""
    begun, plan = list[str](), SimulatedPlanners.plan

    def duration_s(_: SimulatedPlanners, request: PlanRequest) -> float:
        return wall_s * NOMINAL_SPEED if request.job.key.startswith(prefix) else planners.PLANNING_S

    def noted(workers: SimulatedPlanners, request: PlanRequest) -> Future[Proposal]:
        begun.append(request.job.key)
        return plan(workers, request)

    patch.setattr(SimulatedPlanners, "duration_s", duration_s)
    patch.setattr(SimulatedPlanners, "pace", lambda _: 1)
    patch.setattr(SimulatedPlanners, "plan", noted)
    return begun


def test_one_analysts_slow_dry_runs_hold_up_no_other(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Services(tmp_path)
    plans_take(monkeypatch, 2 * LEADER_WALL_S, "slow")
    stage.send(EVE, [chain("slow-1", lon=10), chain("slow-2", lon=20)], "quote")
    stage.run(10)
    assert [type(it) for it in stage.hear(stage.send(ADA, [chain()], "quote"))] == [Quote]


def test_an_urgent_dry_run_passes_routine_jobs(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Services(tmp_path)
    begun = plans_take(monkeypatch, 0.3)
    stage.send(FIRST_OPERATOR, later("j", 16))
    stage.run(5)
    ahead = len(begun)
    assert ahead + 2 < len(stage.submissions)
    stage.hear(stage.send(ADA, [chain("urgent", priority="urgent")], "quote"))
    assert list(dict.fromkeys(begun)).index("urgent") == ahead


def test_a_dry_run_that_nobody_waits_for_is_not_planned(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Services(tmp_path)
    begun, workers = (
        plans_take(monkeypatch, 3 * LEADER_WALL_S),
        stage.ground_control.sequencer.planners.at_once,
    )
    for number in range(workers):
        stage.send(Principal(f"a{number}", "analyst"), [chain(f"slow-{number}")], "quote")
    stage.run(10)
    [unheard] = stage.hear(stage.send(ADA, [chain("given up")], "quote"))
    assert (unheard.code, unheard.limit) == (503, None)
    stage.run(PATIENCE_WALL_S * NOMINAL_SPEED)
    assert len(begun) == workers and "given up" not in begun


def test_a_slow_dry_run_is_found_again_under_another_key(tmp_path: Path, monkeypatch: Patch) -> None:
    stage = Services(tmp_path)
    begun = plans_take(monkeypatch, 1.5 * LEADER_WALL_S)
    [first], [second] = (stage.hear(stage.send(ADA, [chain(key)], "quote")) for key in ("one", "two"))
    assert first.code == 503 and isinstance(second, Quote) and begun == ["one"]


def slow_reviews(patch: Patch) -> None:
    """Have the review of eight jobs take three tries."""
    patch.setattr(reviews, "_JOBS_PER_TURN", 1)
    patch.setattr(reviews, "next_turn", lambda clock: sleep(clock, clock.speed))


def ask_until_answered(stage: Stage, draft: FleetVersion, *, is_dry_run: bool = False) -> list[Answer]:
    answers = [answer(stage, service(stage).change_orbits(draft, is_dry_run=is_dry_run))]
    while answers[-1].code == 503 and len(answers) < 10:
        stage.run(stage.world.timeline.speed)
        answers.append(answer(stage, service(stage).change_orbits(draft, is_dry_run=is_dry_run)))
    return answers


def manoeuvre(stage: Stage, satellite: str, degrees: float = 90) -> FleetVersion:
    old = stage.world.fleet.satellites[int(satellite)]
    return FleetVersion.of(0, 0, 0, [replace(old, mean_anomaly_deg=old.mean_anomaly_deg + degrees)])


@pytest.mark.parametrize("is_dry_run", [True, False])
def test_a_slow_review_of_new_orbits_answers_a_later_try(
    tmp_path: Path, monkeypatch: Patch, is_dry_run: bool
) -> None:
    stage, plans = planned(tmp_path, *CROWD)
    key, camera = last_camera(plans)
    slow_reviews(monkeypatch)
    first, *_, last = ask_until_answered(stage, manoeuvre(stage, camera), is_dry_run=is_dry_run)
    assert first.limit == "queue" and ("nothing is changed" if is_dry_run else "is made") in first.reason
    said = msgspec.json.decode(last.body, type=OrbitsChanged)
    assert (last.code, said.version, said.satellites) == (200 if is_dry_run else 201, 2, (camera,))
    assert key in said.jobs and len(stage.all("fleet_changed")) == (not is_dry_run)


@pytest.mark.parametrize("is_lost", [True, False])
def test_an_update_of_the_orbits_says_what_it_changed_though_the_leader_is_lost(
    tmp_path: Path, monkeypatch: Patch, is_lost: bool
) -> None:
    stage, plans = planned(tmp_path, *CROWD)
    _, camera = last_camera(plans)
    slow_reviews(monkeypatch)
    draft = manoeuvre(stage, camera)
    assert "is made" in answer(stage, service(stage).change_orbits(draft)).reason
    if is_lost:
        stage.strike("reboot", stage.leader(), for_s=600)
        stage.until("elected")
        stage.run(60)
    said = msgspec.json.decode(ask_until_answered(stage, draft)[-1].body, type=OrbitsChanged)
    assert (said.version, said.satellites, said.are_jobs_unknown) == (2, (camera,), is_lost)
    again = msgspec.json.decode(ask_until_answered(stage, draft)[-1].body, type=OrbitsChanged)
    assert (again.version, again.satellites) == (2, ())


def test_a_slow_review_outlasts_the_term_that_its_change_ends(tmp_path: Path, monkeypatch: Patch) -> None:
    stage, plans = planned(tmp_path, *CROWD)
    _, camera = last_camera(plans)
    file = stage.world.fleet.first
    file = replace(file, satellites=tuple(one for one in file.satellites if one.name != camera))
    file = replace(file, stations=(replace(file.stations[0], antennas=5), *file.stations[1:]))
    slow_reviews(monkeypatch)
    draft = FleetVersion.of(0, 0, 0, file.satellites, nodes=RosterChange.listing(file))
    first, *_, last = ask_until_answered(stage, draft)
    assert (first.code, last.code, len(stage.all("elected"))) == (503, 201, 2)
    assert msgspec.json.decode(last.body, type=OrbitsChanged).leaving == (camera,)


def test_a_review_holds_up_no_change_and_does_not_answer_for_a_later_one(
    tmp_path: Path, monkeypatch: Patch
) -> None:
    stage = Services(tmp_path)
    stage.submit(FIRST_OPERATOR, later("j", 8))
    there, further = (manoeuvre(stage, "0", degrees) for degrees in (90, 120))
    slow_reviews(monkeypatch)
    for draft in (there, further):
        assert "is made" in answer(stage, service(stage).change_orbits(draft)).reason
    assert answer(stage, service(stage).set_pause("for a test", FIRST_OPERATOR)).code == 200
    assert msgspec.json.decode(ask_until_answered(stage, there)[-1].body, type=OrbitsChanged).version == 4


def test_a_change_whose_turn_comes_after_its_site_has_given_up_is_not_made(tmp_path: Path) -> None:
    stage = Services(tmp_path)
    host, mutex = stage.world.machines[stage.leader()], stage.ground_control.sequencer._versions.mutex

    async def hold() -> None:
        async with mutex.held():
            await sleep(host, 2 * LEADER_WALL_S * host.speed)

    held = spawn(hold())
    assert answer(stage, service(stage).set_pause("too late", FIRST_OPERATOR)).code == 503
    answer(stage, held)
    stage.run(100)
    assert stage.all("admission_paused") == []
