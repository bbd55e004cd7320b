"""What the ground makes of a lost contact: whom it names, what it plans round, and when it gives a job up."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.network.messages import Admit, Arrival, StationReport
from overfly.ground.sequencer.booking.planner_queue import PlannerQueue
from overfly.ground.sequencer.booking.triage import Triage
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.job_format import parse_job
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.messaging.messages import Detour, MissedContact, Report, Run, Telemetry
from overfly.model.policy import RepairPolicy
from overfly.planning.planner import Planner
from overfly.runs.calls import Call
from overfly.satellite.core import SatelliteCore
from overfly.simulation.planners import SimulatedPlanners
from overfly.workloads.workload import Submission
from tests.simulation.stage import STEP_S, Stage, chain, slow_join
from tests.swarm.trial import Trial


@pytest.fixture
def requests(monkeypatch: pytest.MonkeyPatch) -> list[PlanRequest]:
    """All that the planners are asked."""
    asked: list[PlanRequest] = []
    plan = SimulatedPlanners.plan
    monkeypatch.setattr(SimulatedPlanners, "plan", lambda self, r: asked.append(r) or plan(self, r))
    return asked


def test_a_repair_keeps_clear_of_the_relay_whose_silence_set_it_off(
    tmp_path: Path, requests: list[PlanRequest]
) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("captured")
    transfer = stage.plan("a").transfers[0]
    source, relay, now_s = transfer.source, transfer.route[0].to, stage.now_s
    lost = Detour(transfer.output, 0, "ground", transfer.issued_s, now_s, None, (relay, source))
    report = Report("a", 1, False, (), (), (), (), (lost,), ())
    stage.downlink(Telemetry(source, 0, now_s, (report,), (MissedContact(relay, now_s),)))
    assert requests[-1].is_repair
    assert relay in requests[-1].avoid


def test_a_missed_capture_names_the_way_of_its_command(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("booked")
    capture = stage.plan("a").tasks[0]
    way = stage.plan("a").command_routes[capture.node]
    report = Report("a", 1, False, (), (), (), (capture.output,), (), ())
    stage.downlink(Telemetry(capture.node, 0, stage.now_s, (report,), ()))
    assert set(stage.until("replanned")["about"]) == {
        stage.leader(),
        way.station,
        *(hop.to for hop in way.route),
    }


def test_a_capture_that_began_late_names_the_way_of_its_command(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("booked")
    capture = stage.plan("a").tasks[0]
    way = stage.plan("a").command_routes[capture.node]
    report = Report("a", 1, False, (), (Run(capture.output, capture.end_s + 200),), (), (), (), ())
    stage.downlink(Telemetry(capture.node, 0, stage.now_s, (report,), ()))
    assert set(stage.until("replanned")["about"]) == {
        stage.leader(),
        way.station,
        *(hop.to for hop in way.route),
    }


def test_a_piece_that_never_came_names_its_route_and_not_a_bystander(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(lon=20), shape="dense")
    stage.until("captured")
    plan = stage.plan("a")
    route = {hop.to for hop in plan.transfers[0].route}
    bystanders = plan.nodes() - route - {plan.tasks[0].node}  # They only carried the command.
    assert plan.command_routes[plan.tasks[0].node].station in bystanders
    for bystander in sorted(bystanders):
        stage.ground_control.state.detector.suspect(bystander, MissedContact(bystander, stage.now_s))
    relay = stage.world.machines[plan.transfers[0].route[0].to].core
    relay.custody.forward = lambda _: None  # It sits on what it is given, and says nothing.
    about = stage.until("replanned")["about"]
    assert route <= set(about)
    assert bystanders.isdisjoint(about)


def test_nothing_new_is_planned_over_a_window_that_was_cut(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.run(1000)
    machines, fleet = stage.world.machines, stage.world.fleet
    crosslinks = (
        (contact.end_s, satellite.name, contact.peer)
        for satellite in fleet.satellites
        for contact in machines[satellite.name].core.links.up.values()
        if not fleet.is_station(contact.peer)
    )
    end_s, one, other = max(crosslinks)
    stage.strike("blackout", one, for_s=1)
    stage.run(end_s - stage.now_s - 1)
    assert not {one, other} & stage.ground_control.state.detector.suspected.keys()
    assert {one, other} & stage.ground_control.state.to_avoid()
    stage.run(1800)
    assert not stage.ground_control.state.to_avoid()


def test_a_window_that_never_opened_comes_up_when_its_peer_does(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    contact = next(c for c in stage.world.contacts.of("s-000", 1000, 5000) if c.start_s > 1000)
    stage.run(contact.start_s - 5)
    stage.strike("reboot", "s-000", for_s=40)
    stage.run(60)
    assert stage.world.machines["s-000"].core.links.up[contact.peer] == contact


def test_no_number_of_repairs_that_run_nothing_again_fails_a_job(tmp_path: Path) -> None:
    stage = Stage(
        tmp_path, chain(not_before_s=20_000), shape="dense", policy="transfers.uplink_lead_s = 30_000"
    )
    stage.until("ordered")
    while stage.plan("a").revision <= 70:
        stage.run(10)
        stage.strike("reboot", stage.plan("a").tasks[0].node, for_s=1)
        stage.until("replanned")
    stage.keeps_every_promise()
    assert stage.record("a").status == "delivered"


def test_one_search_that_finds_nothing_does_not_fail_a_job_that_is_long_overdue(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(deadline_s=700), shape="dense")
    stage.until("ordered")
    plan, refusals = PlannerQueue.plan, [Refusal(Obstacle.STORAGE)]

    async def refuse_once(queue: PlannerQueue, *asked: object, **more: object) -> Plan | Refusal:
        return refusals.pop() if refusals else await plan(queue, *asked, **more)

    monkeypatch.setattr(PlannerQueue, "plan", refuse_once)
    stage.strike("dropout", stage.plan("a").tasks[0].node)
    stage.strike("reboot", *stage.world.fleet.sites, for_s=2 * RepairPolicy().keep_trying_s)
    stage.keeps_every_promise()
    assert not refusals
    assert stage.record("a").status == "delivered"


def test_a_job_that_has_used_up_its_budget_still_gets_its_second_copies(tmp_path: Path) -> None:
    stage = Stage(tmp_path, slow_join())
    maker = stage.until("saved")
    controller = stage.shard.jobs.controllers["a"]
    controller.live = replace(controller.live, reruns=RepairPolicy().max_reruns + 1)
    stage.run(600)
    stage.strike("dropout", *stage.holders("a", maker["step"]) - {stage.plan("a").tasks[-1].node})
    stage.until("failure", kind="copy_lost")
    assert stage.until("replanned")


def test_a_relay_that_keeps_a_copy_says_so_and_spares_the_job_a_second_capture(tmp_path: Path) -> None:
    stage = Stage(tmp_path, slow_join())
    saved = stage.until("saved")
    stage.strike("dropout", saved["node"])
    stage.keeps_every_promise()
    assert stage.record("a").delivery.attempts[saved["step"]] == 1


def test_a_saved_attempt_that_was_given_up_for_lost_gets_its_second_copy(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(SatelliteCore, "kept", lambda *_: None)  # The relay's word of its copy is lost.
    stage = Stage(tmp_path, slow_join())
    saved = stage.until("saved")
    stage.strike("dropout", saved["node"])  # So soon that the ground takes the copy not to have left.
    figures = stage.keeps_every_promise().figures
    assert stage.record("a").delivery.attempts[saved["step"]] > 1
    assert figures["second_copies_remade"] == 1


@pytest.mark.parametrize("behind", [False, True])
def test_good_news_takes_no_planner_while_they_are_behind(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, requests: list[PlanRequest], behind: bool
) -> None:
    if behind:
        monkeypatch.setattr(Triage, "is_behind", True)
    stage = Stage(tmp_path, slow_join())
    stage.strike("blackout", stage.until("captured")["node"], for_s=900)
    stage.keeps_every_promise()
    assert stage.all("replanned")
    assert any(request.aim == "improve" for request in requests) != behind


def test_a_leader_that_lost_its_records_but_was_never_silent_is_blamed_for_a_late_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    stuck, cluster = stage.until("booked")["node"], stage.world.cluster
    answers = cluster.answers
    monkeypatch.setattr(cluster, "answers", lambda site: site != stuck and answers(site))
    leader = stage.until("elected")["node"]
    assert stage.ask(leader, "submit", "b", chain("b")).code == 201
    controller = stage.shard.jobs.controllers["b"]
    assert controller.live.unseen_s > 0
    assert controller.live.held_up_by == (stuck,)


def refuse_once(stage: Stage, monkeypatch: pytest.MonkeyPatch, planning_s: float) -> None:
    with monkeypatch.context() as patch:
        patch.setattr("overfly.simulation.planners.PLANNING_S", planning_s)
        patch.setattr(Planner, "plan", lambda *_: Refusal(Obstacle.STORAGE))
        stage.ask(stage.leader(), "submit", "b", chain("b"))
        stage.run(600)
    assert stage.all("refused", job="b")


@pytest.mark.parametrize("planning_s", [4, 300])
def test_a_refusal_that_came_too_late_to_be_heard_counts_towards_the_next_try(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, planning_s: float
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    leader = stage.until("booked")["node"]
    first_try_s = stage.now_s
    refuse_once(stage, monkeypatch, planning_s)
    start_s = first_try_s if planning_s == 300 else stage.now_s
    assert stage.ask(leader, "submit", "b", chain("b")).code == 201
    assert stage.record("b").start_s == pytest.approx(start_s, abs=1)
    assert stage.shard.jobs.controllers["b"].live.unseen_s == 0


def test_a_try_that_has_only_waited_at_the_leader_shows_no_trouble(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It waits for the refusal of another job with its key. That overtakes its ticket, so its site sends it again."""
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    leader = stage.until("booked")["node"]
    with monkeypatch.context() as patch:
        patch.setattr("overfly.simulation.planners.PLANNING_S", 150)
        patch.setattr(Planner, "plan", lambda *_: Refusal(Obstacle.STORAGE))
        stage.world.call(leader, Call("submit", "b", chain("b")))
        stage.run(1)
        stage.ask(leader, "submit", "b", chain("b", lon=20))
    assert stage.ask(leader, "submit", "c", chain("c", deadline_s=3000)).code == 201
    assert not stage.all("failure")


def test_a_try_that_was_held_up_and_refused_counts_towards_the_next(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    leader = stage.until("booked")["node"]
    first_try_s = stage.now_s
    stage.run(900)
    hopeless = parse_job(chain("b", deadline_s=1), stage.world.fleet)
    stage.ground_control.handle(Admit(leader, "long given up", hopeless, first_try_s, FIRST_OPERATOR))
    stage.until("refused")
    assert stage.ask(leader, "submit", "b", chain("b")).code == 201
    assert stage.shard.jobs.controllers["b"].live.unseen_s >= stage.now_s - first_try_s


def test_a_held_up_try_does_not_admit_what_was_refused_meanwhile(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    leader = stage.until("booked")["node"]
    first_try = Admit(
        leader, "held up", parse_job(chain("b"), stage.world.fleet), stage.now_s, FIRST_OPERATOR
    )
    stage.run(500)
    refuse_once(stage, monkeypatch, 4)
    stage.ground_control.handle(first_try)
    stage.run(100)
    assert stage.ask(leader, "status", "b").code == 404


def test_a_held_up_try_does_not_make_the_leader_forget_one_that_it_saw(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    leader = stage.until("booked")["node"]
    first_try_s = stage.now_s
    with monkeypatch.context() as patch:
        patch.setattr("overfly.simulation.planners.PLANNING_S", 1500)
        patch.setattr(Planner, "plan", lambda *_: Refusal(Obstacle.STORAGE))
        stage.ask(leader, "submit", "b", chain("b"))
        stage.until("refused")
        stage.run(300)
        again = parse_job(chain("b"), stage.world.fleet)
        stage.ground_control.handle(Admit(leader, "held up", again, stage.now_s - 200, FIRST_OPERATOR))
        stage.until("refused")
    stage.run(30)
    assert stage.ask(leader, "submit", "b", chain("b")).code == 201
    controller = stage.shard.jobs.controllers["b"]
    assert controller.record.start_s - controller.live.unseen_s <= first_try_s + 1


def test_another_job_under_a_key_that_was_slowly_refused_starts_afresh(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    leader = stage.until("booked")["node"]
    refuse_once(stage, monkeypatch, 300)
    start_s = stage.now_s
    assert stage.ask(leader, "submit", "b", chain("b", deadline_s=9000)).code == 201
    assert stage.record("b").start_s == pytest.approx(start_s, abs=1)


def test_a_slow_refusal_that_was_heard_brings_no_capture_forward(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    job = chain(not_before_s=3000)
    trial = Trial(tmp_path, "dense", [Submission(200, job), Submission(2200, job)])
    with monkeypatch.context() as patch:
        patch.setattr("overfly.simulation.planners.PLANNING_S", 150)
        patch.setattr(Planner, "plan", lambda *_: Refusal(Obstacle.STORAGE))
        trial.run(1000)
    assert trial.judge().problems == []
    assert trial.record("a").due_s == pytest.approx(200 + 3000 + 10_800, abs=5)


@pytest.mark.parametrize("is_seen", [True, False])
def test_a_slowed_clock_does_not_shorten_how_far_back_a_first_try_may_lie(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_seen: bool
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=20_000))
    leader = stage.until("booked")["node"]
    first_try_s = stage.now_s
    if not is_seen:
        stage.ground_control.state.membership.first_tries.trouble(leader)
        stage.run(900)
    for machine in stage.world.machines.values():
        machine.speed /= 10
    stage.run(30)
    if is_seen:
        first_try_s = stage.now_s
        refuse_once(stage, monkeypatch, 300)
    assert stage.ask(leader, "submit", "b", chain("b")).code == 201
    controller = stage.shard.jobs.controllers["b"]
    # So sudden a slowing looks like trouble, and the guess which follows would hide a try that was forgotten.
    assert controller.record.start_s - (0 if is_seen else controller.live.unseen_s) <= first_try_s + 1


def test_a_delivery_that_was_written_in_time_but_told_late_has_its_failure(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=700), shape="dense")
    stage.until("saved")
    while not stage.record("a").ended:
        stage.world.timeline.run_until(stage.now_s + STEP_S)
    stage.strike("pause", *stage.world.fleet.sites, for_s=900)
    assert stage.keeps_every_promise().figures["late"] == 1
    assert stage.record("a").ended_s < stage.record("a").due_s


def test_a_job_that_is_delivered_ahead_of_its_repair_keeps_the_slots_of_its_pieces_under_way(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(lon=20, deadline_s=30_000), shape="slow")
    stage.until("stored", step="ortho")
    plan = stage.plan("a")
    stage.run(max(0, min(s.route[0].opens_s for s in plan.transfers) - stage.now_s))  # A piece can leave now.
    controller = stage.shard.jobs.controllers["a"]
    controller.live = replace(controller.live, plan=replace(plan, is_repaired=True))
    arrival_s = max(s.arrival_s for s in plan.transfers if s.route[0].opens_s <= stage.now_s)
    whole = Arrival(plan.tasks[-1].output, (0,), 1, Delivery("ortho", {"ortho": 1}, "", 1))
    for product_site in stage.world.fleet.sites[:2]:
        stage.report(StationReport(product_site, "a", stage.now_s, (whole,)))
    stage.until("delivered")
    assert arrival_s > stage.now_s + 10
    stage.world.timeline.run_until(arrival_s - 1)
    assert "a" in stage.shard.jobs.controllers
    stage.world.timeline.run_until(plan.delivery_s + 1)
    assert "a" not in stage.shard.jobs.controllers


def test_a_lost_command_is_blamed_though_its_satellite_has_restarted_since(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=700), shape="dense")
    stage.until("booked")
    camera, sites = stage.plan("a").tasks[0].node, stage.world.fleet.sites
    stations = [station.name for station in stage.world.fleet.stations]
    stage.strike("reboot", *stations, for_s=3000)  # The command has not left, and nobody sends it again.
    stage.run(2500)
    stage.strike("reboot", camera, for_s=20)
    assert stage.keeps_every_promise().figures["late"] == 1
    assert not stage.all("ordered", revision=1) or stage.all("ordered")[0]["t"] > 3000
    assert set(stage.all("replanned")[0]["about"]) & set(sites)


def test_a_station_is_relied_on_for_as_long_as_it_holds_a_command(tmp_path: Path) -> None:
    jobs = (chain(f"j{i}", deadline_s=30_000) for i in range(8))
    stage = Stage(tmp_path, *jobs, shape="sparse", gap_s=400)
    while True:
        booked = stage.until("booked")
        way = max(stage.plan(booked["job"]).command_routes.values(), key=lambda way: way.route[0].opens_s)
        if way.route[0].opens_s > booked["t"] + 10:
            break
    assert booked["spans"][way.station][0] <= booked["t"]
