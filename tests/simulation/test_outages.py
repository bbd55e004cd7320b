"""Outages that are announced, and then really happen. Every story ends with the whole record being checked."""

from pathlib import Path
from typing import TypeVar

import msgspec
import pytest

from overfly.ground.estimation.outages import MARGIN_S
from overfly.ground.service.operators import OperatorService
from overfly.model.future import Future
from overfly.model.operations.incident import Incidents
from overfly.model.operations.outage import PlannedOutage
from overfly.model.operations.overview import Overview
from overfly.workloads.faults import Fault
from tests.simulation.stage import SUBMITTED_S, Stage, chain
from tests.swarm.fleets import ALL_SHAPES, SHAPES

T = TypeVar("T")
CROWD = [chain(f"j{i}", lon=-140 + 35 * i, deadline_s=20000) for i in range(8)]


def service(stage: Stage) -> OperatorService:
    """At a site that does not lead."""
    site = next(site for site in reversed(stage.world.fleet.sites) if site != stage.leader())
    return stage.world.machines[site].core.operators


def answer(stage: Stage, asked: Future[T]) -> T:
    while not asked.done:
        stage.run(0.1)
    return asked.result()


def take_out(stage: Stage, node: str, from_s: float, for_s: float, *, announced: bool = True) -> None:
    if announced:
        assert answer(stage, service(stage).announce(PlannedOutage(node, from_s, for_s))).code == 201
    stage.inject(Fault(from_s, "reboot", node, for_s=for_s))


def set_back(stage: Stage) -> set[str]:
    return {key for failure in stage.all("failure") for key in failure["jobs"]}


@pytest.mark.parametrize("announced", [True, False])
@pytest.mark.parametrize("role", ["camera", "processor", "station"])
def test_an_admitted_job_is_set_back_only_if_the_outage_was_not_announced(
    tmp_path: Path, role: str, announced: bool
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=2400, deadline_s=20000))
    stage.until("booked")
    plan = stage.plan("a")
    down = max(plan.transfers, key=lambda transfer: transfer.arrival_s)
    node, needed_s = {
        "camera": (plan.tasks[0].node, plan.tasks[0].start_s),
        "processor": (plan.tasks[-1].node, plan.tasks[-1].start_s + 5),
        "station": (down.destination, down.route[-1].opens_s),
    }[role]
    take_out(stage, node, needed_s - 1, 1500, announced=announced)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert set_back(stage) == (set() if announced else {"a"})
    if announced:
        (moved,) = stage.all("replanned")
        assert moved["about"] == [node] and moved["t"] < SUBMITTED_S + 60


def test_no_plan_counts_on_a_node_coming_back(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=4000, deadline_s=20000))
    stage.until("booked")
    down = max(stage.plan("a").transfers, key=lambda transfer: transfer.arrival_s)
    take_out(stage, down.destination, 1000, 1500)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert set_back(stage) == set()


def test_the_next_leader_plans_round_them_too(tmp_path: Path) -> None:
    calm = Stage(tmp_path / "calm", *CROWD, gap_s=600)
    calm.keeps_every_promise()
    needed_s = {event["node"]: event["t"] for event in calm.all("captured") if event["t"] > 3000}
    assert len(needed_s) >= 3

    stage = Stage(tmp_path / "outages", *CROWD, gap_s=600)
    stage.run(100)
    for node, time_s in needed_s.items():
        take_out(stage, node, time_s - 300, 900)
    stage.strike("reboot", stage.leader(), for_s=60)
    stage.until("elected")
    assert len(answer(stage, service(stage).outages()).outages) == len(needed_s)
    assert stage.keeps_every_promise().figures["delivered"] == len(CROWD)
    assert set_back(stage) == set() and stage.all("replanned") == []


def test_a_node_is_used_before_its_outage_and_once_that_is_called_off(tmp_path: Path) -> None:
    calm = Stage(tmp_path / "calm", chain())
    calm.until("booked")
    camera, delivery_s = calm.plan("a").tasks[0].node, calm.plan("a").delivery_s

    stage = Stage(tmp_path / "outages", chain())
    stage.run(100)
    for from_s in (300.0, delivery_s + 300):
        assert answer(stage, service(stage).announce(PlannedOutage(camera, from_s, 9000))).code == 201
    assert [answer(stage, service(stage).withdraw(camera, 300)).code for _ in range(2)] == [200, 404]
    stage.until("booked")
    assert stage.plan("a").tasks[0].node == camera


def test_an_announcement_alone_makes_no_job_late(tmp_path: Path) -> None:
    calm = Stage(tmp_path / "calm", chain(not_before_s=2400))
    wait_s = calm.until("booked")["expected_s"] - SUBMITTED_S - 2400
    stage = Stage(tmp_path / "outages", chain(not_before_s=2400, deadline_s=1.1 * wait_s + 90))
    stage.until("booked")
    for node in (
        *stage.world.fleet.names[: len(stage.world.fleet.satellites) : 2],
        stage.plan("a").tasks[0].node,
    ):
        assert answer(stage, service(stage).announce(PlannedOutage(node, 1000, 9000))).code == 201
    stage.until("delivered")
    assert stage.record("a").ended_s <= stage.record("a").due_s


def test_the_overview_calls_no_station_down_that_only_has_no_satellite_to_talk_to(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    stage.strike("reboot", *(satellite.name for satellite in stage.world.fleet.satellites), for_s=20_000)
    stage.run(6000)
    overview = msgspec.json.decode(answer(stage, service(stage).overview()).body, type=Overview)
    assert overview.without_contacts and not any(map(stage.world.fleet.is_station, overview.down))


def test_the_overview_and_the_incidents_have_what_satellites_reported(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=2400, deadline_s=20000))
    stage.until("booked")
    camera = stage.plan("a").tasks[0]
    stage.run(camera.start_s - 1500 - stage.now_s)
    stage.strike("reboot", camera.node, for_s=9000)
    stage.until("replanned")
    overview = msgspec.json.decode(answer(stage, service(stage).overview()).body, type=Overview)
    assert camera.node in overview.down
    listed = msgspec.json.decode(answer(stage, service(stage).incidents(9, None, "a")).body, type=Incidents)
    (incident,) = listed.incidents
    assert (incident.about, incident.jobs) == ((camera.node,), ("a",)) and incident.failures[
        "plan_broken"
    ] == 1
    from_orbit = [f for f in incident.evidence if not stage.world.fleet.is_station(f.witness)]
    assert from_orbit
    for failure in from_orbit:
        noticed_s = [event["t"] for event in stage.all("failure", node=failure.witness)]
        assert failure.noticed_s in noticed_s and failure.heard_s > failure.noticed_s


def test_a_job_that_is_refused_for_planned_outages_is_told_so(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=3600))
    stage.run(100)
    for i, station in enumerate(stage.world.fleet.stations):
        assert (
            answer(stage, service(stage).announce(PlannedOutage(station.name, 900 + 300 * i, 120))).code
            == 201
        )
    reason = stage.until("refused")["reason"]
    assert "planned outage" in reason and "commanded" not in reason


def test_commands_that_are_held_back_use_no_contact_that_opened_during_an_outage(tmp_path: Path) -> None:
    """The outage is over, with its margin, when the commands leave."""
    jobs = [chain(f"j{i}", lon=-140 + 35 * i, not_before_s=9000) for i in range(4)]
    calm = Stage(tmp_path / "calm", *jobs)
    calm.run(SUBMITTED_S + 60)
    plan, hop = next(
        (plan, hop)
        for plan in (calm.plan(job["key"]) for job in jobs)
        for way in plan.command_routes.values()
        for hop in way.route
        if hop.opens_s + 20 + MARGIN_S < plan.uplink_s
    )
    stage, until_s = Stage(tmp_path / "outage", *jobs), hop.opens_s + 10
    stage.run(100)
    take_out(stage, hop.to, until_s - 1500, 1500)
    assert stage.keeps_every_promise().figures["delivered"] == len(jobs)
    (booked,) = stage.all("booked", job=plan.job)
    assert hop.to not in booked["spans"] or booked["spans"][hop.to][0] >= until_s


@pytest.mark.parametrize("leader_restarts", [False, True])
def test_a_station_keeps_a_pass_that_its_satellite_cannot_be_told_to_give_up(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, leader_restarts: bool
) -> None:
    monkeypatch.setitem(
        ALL_SHAPES, "booked-passes-only", SHAPES["five-sites"]._replace(terminals=0, bookable=1)
    )
    stage = Stage(tmp_path, chain(lon=160, size_mb=100, deadline_s=6 * 3600), shape="booked-passes-only")
    stage.until("captured")
    (booked,) = stage.plan("a").booked_passes()
    assert (
        answer(stage, service(stage).announce(PlannedOutage(booked.station, stage.now_s + 130, 10))).code
        == 201
    )
    stage.until("replanned")
    assert booked not in stage.plan("a").booked_passes()
    if leader_restarts:
        stage.strike("reboot", stage.leader(), for_s=5)
    stage.run(booked.end_s + 60 - stage.now_s)
    pointed = {event["node"] for event in stage.all("pointed", start_s=booked.start_s)}
    assert pointed == {booked.satellite, booked.station}
    assert [event for event in stage.all("failure") if event["t"] > booked.start_s] == []


def test_the_last_outage_that_there_is_room_for_can_be_announced_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.ground.sequencer.operators.admin.MAX_OUTAGES", 1)
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    outages = [PlannedOutage(stage.world.fleet.names[0], from_s, 60) for from_s in (1e6, 1e6, 2e6)]
    assert [answer(stage, service(stage).announce(outage)).code for outage in outages] == [201, 201, 409]
