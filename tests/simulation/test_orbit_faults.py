"""Faults in orbit, one story each. Every story ends with the whole record being checked."""

from pathlib import Path
from types import SimpleNamespace

import pytest

from overfly.contacts.routes import Router
from overfly.ground.uplink import CommandRouter
from overfly.model.messaging.messages import Report, Run, Telemetry
from overfly.model.policy import RepairPolicy
from overfly.satellite.payload import Camera
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission
from tests.simulation.own_fleet import OwnFleet
from tests.simulation.stage import Stage, chain, diamond, job, slow_join
from tests.swarm import fleets
from tests.swarm.trial import Trial


def test_a_missed_window_costs_no_rerun_and_touches_no_other_job(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("a"), chain("b", lon=60))
    maker = stage.until("captured", job="a")["node"]
    stage.strike("miss", maker)
    stage.keeps_every_promise()
    assert any("a" in failure["jobs"] for failure in stage.all("failure", kind="missed_contact"))
    assert stage.record("a").delivery.attempts == {"cap": 1, "mask": 1, "ortho": 1}
    assert len(stage.all("computed", job="a")) == 2
    assert not stage.all("replanned", job="b")


def test_a_lost_capture_is_taken_again(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.strike("dropout", stage.until("captured")["node"])
    stage.keeps_every_promise()
    assert stage.record("a").delivery.attempts["cap"] > 1


def test_a_saved_output_survives_its_maker(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.strike("dropout", stage.until("saved", step="ortho")["node"])
    stage.keeps_every_promise()
    assert stage.record("a").status == "delivered"
    assert len(stage.all("captured")) == 1


def test_of_two_racing_attempts_one_becomes_the_product(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    first = stage.until("captured")["node"]
    stage.strike("blackout", first, for_s=2400)  # It works on unheard, and the ground orders it all again.
    stage.keeps_every_promise()
    assert len({event["attempt"] for event in stage.all("computed", step="ortho")}) == 2
    assert len({event["sha256"] for event in stage.all("delivered")}) == 1


def test_a_diamond_never_joins_two_captures(tmp_path: Path) -> None:
    stage = Stage(tmp_path, diamond())
    maker = stage.until("computed")["node"]  # One side of the diamond is made, from the first capture.
    stage.strike("dropout", *stage.holders("a", "cap") | {maker}, for_s=600)
    stage.keeps_every_promise()
    attempts = stage.record("a").delivery.attempts
    assert attempts["cap"] > 1
    assert min(attempts["left"], attempts["right"]) >= attempts["cap"]


def test_a_rolled_back_satellite_runs_nothing_twice_and_frees_its_stale_copies(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    maker = stage.until("computed", step="mask")["node"]
    stage.inject(Fault(stage.now_s + 4000, "rollback", maker, for_s=60, age_s=3990))
    back = stage.until("kept", node=maker)
    assert stage.record("a").ended_s < back["t"]
    stage.keeps_every_promise()
    assert stage.all("released", node=maker)[-1]["t"] > back["t"]
    assert len(stage.all("computed")) == 2


def test_an_order_from_before_a_restart_is_not_run(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    maker = stage.until("computed", step="mask")["node"]
    stage.inject(Fault(stage.now_s + 20, "rollback", maker, for_s=1, age_s=10))
    stage.strike("reboot", stage.leader(), for_s=300)  # The next leader sends the same order again.
    stage.keeps_every_promise()
    assert len(stage.all("ordered", node=maker, revision=1)) == 2
    assert len(stage.all("computed", step="mask", attempt=1)) == 1


def test_a_corrupt_piece_is_never_used(tmp_path: Path) -> None:
    stage = Stage(tmp_path, job("a", ("cap", "capture"), size_mb=5000))
    stage.strike("corrupt", stage.until("captured")["node"])
    stage.keeps_every_promise()  # The check makes the product again, and compares the bytes.
    assert stage.all("set_aside") and stage.all("released", why="corrupt")
    assert stage.record("a").status == "delivered"


def test_a_second_copy_is_made_again(tmp_path: Path) -> None:
    stage = Stage(tmp_path, slow_join(), policy="transfers.trail_s = 0")  # No relay has a copy.
    maker = stage.until("saved")
    stage.run(600)
    stage.strike("dropout", *stage.holders("a", maker["step"]) - {stage.plan("a").tasks[-1].node})
    outcome = stage.keeps_every_promise()
    assert outcome.figures["second_copies_remade"] >= 1
    assert len(stage.all("captured", step=maker["step"])) == 1


def test_a_late_job_points_to_its_entry_in_the_failure_log(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(deadline_s=700))
    lost = stage.until("captured")["node"]
    stage.strike("dropout", lost)
    stage.keeps_every_promise()
    record = stage.record("a")
    assert record.ended_s > record.due_s
    entry = stage.all("failure", jobs=["a"])[-1]
    assert lost in entry["about"]
    assert all(word in record.setback for word in (entry["kind"], lost, entry["node"], f"{entry['t']:.0f} s"))


def test_a_job_that_cannot_finish_fails_with_a_reason(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("captured")
    stage.strike("dropout", *(satellite.name for satellite in stage.world.fleet.satellites))
    stage.keeps_every_promise()
    assert stage.record("a").status == "failed"
    assert "set back by s-" in stage.record("a").reason


def test_overload_is_refused_promptly_and_admitted_jobs_are_on_time(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *(chain(f"j{i}", deadline_s=3000) for i in range(120)), gap_s=2)
    figures = stage.keeps_every_promise().figures  # With no fault, that includes no repair.
    assert figures["refused"] > 20
    assert figures["delivered"] == figures["admitted"] > 20
    assert figures["late"] == 0


@pytest.mark.parametrize("for_s", [0.1, 1])
@pytest.mark.parametrize("into_s", [3, 4.1, 7.5])
def test_the_shortest_pause_spoils_a_capture(tmp_path: Path, into_s: float, for_s: float) -> None:
    stage = Stage(tmp_path, chain("a"))
    stage.until("ordered")
    capture = next(task for task in stage.plan("a").tasks if task.target)
    stage.inject(Fault(capture.start_s + into_s, "pause", capture.node, for_s=for_s))
    stage.keeps_every_promise()
    assert stage.all("failure", about=[capture.node], jobs=["a"])
    assert all(event["start"] > capture.end_s for event in stage.all("captured"))


@pytest.mark.parametrize("for_s", [1, 12, 60])
def test_a_pause_suspends_a_step_for_just_as_long(tmp_path: Path, for_s: float) -> None:
    stage = Stage(tmp_path, chain("a"))
    stage.until("captured")
    step = next(task for task in stage.plan("a").tasks if task.output.step == "mask")
    stage.inject(Fault(step.start_s + 16, "pause", step.node, for_s=for_s))
    stage.keeps_every_promise()
    (computed,) = stage.all("computed", step="mask", attempt=1)
    assert computed["t"] - computed["start"] == pytest.approx(1200 / 12 + for_s)


def test_looks_missed_on_a_slow_host_do_not_use_up_the_budget(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    prepare = Camera.prepare
    in_time = RepairPolicy().max_reruns + 3
    monkeypatch.setattr(
        Camera,
        "prepare",
        lambda self, run: prepare(self, run) if run.task.output.attempt >= in_time else None,
    )
    stage = Stage(tmp_path, chain(deadline_s=43200))
    assert stage.until("delivered")["attempts"]["cap"] >= in_time


@pytest.mark.parametrize(("lon", "revision"), [(-60, 1), (40, 2)], ids=["of-a-first-plan", "after-a-repair"])
def test_a_detour_is_not_waited_for_once_its_holder_has_restarted(
    tmp_path: Path, lon: float, revision: int
) -> None:
    # At this price of link time, the miss at the second longitude leads to a repair.
    stage = Stage(tmp_path, chain(lon=lon, deadline_s=30_000), shape="slow", policy="costs.airtime = 1.2")
    holder = stage.until("captured")["node"]
    stage.strike("miss", holder)
    detours = stage.shard.jobs.controllers["a"].telemetry.detours
    while not detours:
        stage.run(5)
    stage.run(60)
    assert stage.plan("a").revision == revision
    assert any(detour.about[-1] == holder and detour.leaves_s > stage.now_s for detour in detours.values())
    stage.inject(Fault(stage.now_s, "rollback", holder, for_s=10, age_s=1))
    while not stage.ground_control.state.detector.boot_s(holder):
        stage.run(1)
    stage.run(10)  # Enough to plan the repair.
    assert stage.plan("a").revision == revision + 1 and holder in stage.all("replanned")[-1]["about"]
    assert all(copy.ready_s <= stage.now_s for copy in stage.plan("a").copies)
    stage.keeps_every_promise()
    assert len(stage.all("replanned")) == revision


def test_no_repair_or_command_is_routed_over_a_pass_that_has_broken(tmp_path: Path) -> None:
    over_a_station = job("a", ("cap", "capture"), size_mb=6000)
    over_a_station["steps"][0] |= {"lat": 45, "lon": -120}
    stage = Stage(tmp_path, over_a_station, shape="five-sites")
    stage.until("captured")
    first = min(stage.plan("a").transfers, key=lambda transfer: transfer.arrival_s)
    (down,) = first.route
    stage.run(down.start_s + 2 - stage.now_s)
    stage.strike("blackout", first.source, for_s=1)
    stage.run(5)
    # The satellite gets word out at once that it has restarted, and still holds the capture.
    held = stage.world.machines[first.source].core.store.holdings("a")
    report = Report("a", 0, False, held, (Run(first.output, first.route[0].start_s - 5),), (), (), (), ())
    stage.downlink(Telemetry(first.source, stage.now_s - 1, stage.now_s, (report,), ()))
    repaired_s = stage.until("replanned")["t"]
    plan = stage.plan("a")
    assert plan.tasks[0].output.attempt == 1
    assert repaired_s < stage.world.contacts.closes_s(first.source, down) - 200
    assert (down.to, down.opens_s) not in {(t.route[0].to, t.route[0].opens_s) for t in plan.transfers}
    router = CommandRouter(Router(stage.world.fleet, stage.world.contacts), stage.ground_control.state)
    for way in plan.command_routes[first.source], router.route(first.source):
        assert (way.station, way.route[0].to, way.route[0].opens_s) != (down.to, first.source, down.opens_s)


def test_the_second_copy_of_a_command_does_not_revive_a_job_that_ended_hours_ago(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The only stations are side by side and see little of the sky, so the way by other relays takes hours."""
    places = ("west", -29.01, 115.34), ("east", -29.01, 115.35)
    monkeypatch.setattr(fleets, "_PLACES", places)
    shape = fleets.SHAPES["slow"]._replace(sites=2, stations=2, crosslink_mbps=200, down_mbps=400)
    text = shape.text().replace("min_elevation_deg = 10", "min_elevation_deg = 30")
    monkeypatch.setitem(fleets.ALL_SHAPES, "side-by-side", SimpleNamespace(text=lambda: text))
    asked = job("a", ("cap", "capture"), size_mb=40, lon=177.989)
    asked["steps"][0] |= {"lat": -18.465}
    trial = Trial(tmp_path, "side-by-side", [Submission(4573.8, asked)])
    trial.busy_until_s = 8 * 3600
    outcome = trial.judge()
    assert outcome.figures["delivered"] == 1 and outcome.problems == []


@pytest.mark.parametrize("steps", [(), (("mask", "cloud_mask", "cap"),)])
def test_a_tile_is_captured_again_if_its_product_cannot_come_down_in_time(
    tmp_path: Path, steps: tuple
) -> None:
    fleet = """
name = "No crosslinks"
epoch = 2027-01-04T00:00:00Z
shell = [
  { name = "s0", altitude_km = 1600, inclination_deg = 65.0, satellites = 24, planes = 4, phasing = 1 },
  { name = "s1", altitude_km = 1600, inclination_deg = 65.0, satellites = 24, planes = 4, phasing = 2 },
]
station = [
  { name = "g0", lat = 38.67, lon = -4.16, antennas = 1, control = true },
  { name = "g1", lat = 45.85, lon = -119.63, antennas = 2, control = true },
  { name = "g2", lat = -52.94, lon = -70.85, antennas = 1 },
  { name = "g3", lat = 78.23, lon = 15.41, antennas = 2, bookable = 1 },
]
satellite = { storage_mb = 64000, max_off_nadir_deg = 51, capture_s = 15 }
ground_link = { min_elevation_deg = 10, down_mbps = 10, up_mbps = 2, repoint_s = 900 }
overfly = { byte_scale = 1_000_000, archive_after_h = 0.02 }
op = { cloud_mask = { mb_per_s = 500, output_ratio = 1 } }
"""
    asked = job("a", ("cap", "capture"), *steps, size_mb=137, lon=-129.181, deadline_s=7200)
    asked["steps"][0] |= {"lat": 29.017}
    stage = OwnFleet(tmp_path, fleet, 1751, asked)
    stage.until("booked")
    last = stage.plan("a").tasks[-1]
    stage.inject(Fault(last.end_s + 1, "reboot", last.node, for_s=300))
    stage.keeps_every_promise()
    assert stage.record("a").status == "delivered" and len(stage.all("captured")) == 2
