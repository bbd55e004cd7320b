"""A job that no fault has touched is refused or on time, whatever a fault has done to the jobs before it."""

import math
from collections.abc import Sequence
from pathlib import Path

import pytest

from overfly.model.fleets.variation import EXACT, Variation
from overfly.orbits.sky import Sky
from overfly.runtime.node.gauge import FileGauge
from overfly.satellite.battery import Battery
from overfly.simulation.machine import Machine
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission
from tests.simulation.stage import Stage, job
from tests.simulation.test_capture_terms import asking
from tests.swarm.fleets import ALL_SHAPES, SHAPES, fleet_of
from tests.swarm.jobs import Json
from tests.swarm.trial import Trial

HOUR_S = 3600
POWER = """
[power]
array_w = 400
battery_wh = 300
reserve_wh = 200
bus_w = 50
capture_w = 300
compute_w = 300
crosslink_w = 30
downlink_w = 50
"""
PASSES_ONLY = SHAPES["five-sites"]._replace(terminals=0)
OWN_SHAPES = {
    "passes-only": PASSES_ONLY,
    "slow-turns-passes-only": PASSES_ONLY._replace(slew="\nslew_deg_per_s = 0.25\nsettle_s = 20"),
    "hungry": SHAPES["five-sites"]._replace(tables=POWER),
    "large-battery": PASSES_ONLY._replace(tables=POWER.replace("battery_wh = 300", "battery_wh = 2000")),
    "weak-dozen": ALL_SHAPES["weak-array"]._replace(satellites=12, planes=3),
    "weak-passes-only": ALL_SHAPES["weak-array"]._replace(satellites=8, planes=2, terminals=0),
    "hungry-passes-only": PASSES_ONLY._replace(tables=POWER),
}


@pytest.fixture(autouse=True)
def own_shapes(monkeypatch: pytest.MonkeyPatch) -> None:
    for name, shape in OWN_SHAPES.items():
        monkeypatch.setitem(ALL_SHAPES, name, shape)


class Timed(Stage):
    """A stage on which each job has its own time, and the faults are given at the start."""

    def __init__(
        self,
        folder: Path,
        shape: str,
        jobs: Sequence[tuple[float, Json]],
        faults: Sequence[Fault] = (),
        variation: Variation = EXACT,
    ) -> None:
        Trial.__init__(
            self, folder, shape, [Submission(at_s, asked) for at_s, asked in jobs], variation=variation
        )
        for fault in faults:
            self.inject(fault)


def below(shape: str, satellite: str, time_s: float) -> Json:
    """Return the terms of a capture that only this satellite can take at about this time."""
    x, y, z = Sky(fleet_of(shape)).position_km(satellite, time_s).tolist()
    lat, lon = math.degrees(math.atan2(z, math.hypot(x, y))), math.degrees(math.atan2(y, x))
    return {"lat": round(lat, 2), "lon": round(lon, 2), "max_off_nadir_deg": 20}


def long_step(key: str, size_mb: float, terms: Json, **more: object) -> Json:
    steps = ("cap", "capture"), ("diff", "change", "cap")
    return asking(job(key, *steps, size_mb=size_mb, deadline_s=20_000, **more), **terms)


def pressed(folder: Path, shape: str, jobs: Sequence[tuple[float, Json]], *faults: Fault) -> Timed:
    """Return a stage on which the last job's first plan meets its deadline with little more than the usual margin."""
    rehearsal = Timed(folder / "rehearsal", shape, jobs, faults)
    rehearsal.run(jobs[-1][0] + 60)
    return Timed(folder / "run", shape, with_little_margin(rehearsal, jobs), faults)


def with_little_margin(rehearsal: Timed, jobs: Sequence[tuple[float, Json]]) -> list[tuple[float, Json]]:
    *others, (at_s, last) = jobs
    for booked in rehearsal.all("booked", job=last["key"])[:1]:
        latency_s = booked["expected_s"] - rehearsal.record(last["key"]).start_s
        last = last | {"deadline_s": round(latency_s / 0.92 + 65)}
    return [*others, (at_s, last)]


def test_pieces_that_are_stranded_on_a_relay_take_no_room_that_another_job_has_booked(tmp_path: Path) -> None:
    jobs = []
    for number in range(3):
        steps = ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far")
        merge = job(f"a{number}", *steps, lon=20, size_mb=380, deadline_s=20_000)
        merge["steps"][1] |= {"lat": 20, "lon": -20, "size_mb": 400, "max_off_nadir_deg": 35}
        jobs.append((200 + number, merge))
    rehearsal = Timed(tmp_path / "routes", "tight", jobs)
    rehearsal.run(230)
    transfer = next(t for t in rehearsal.plan("a2").transfers if t.output.step == "cap")
    assert len(transfer.route) > 1
    untouched = job("b", ("cap", "capture"), size_mb=3200, not_before_s=480, deadline_s=5000)
    jobs.append((220, asking(untouched, **below("tight", transfer.route[0].to, 730))))
    pressed(
        tmp_path, "tight", jobs, Fault(395, "dropout", transfer.source, for_s=HOUR_S)
    ).keeps_every_promise()


def test_of_two_jobs_that_are_booked_far_ahead_the_later_keeps_its_room(tmp_path: Path) -> None:
    steps = ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far")
    earlier = job("a", *steps, lon=100, not_before_s=9000, deadline_s=10_800)
    earlier["steps"][1] |= {"lat": 20, "lon": -100, "size_mb": 300, "max_off_nadir_deg": 25}
    rehearsal = Stage(tmp_path / "first", earlier, shape="tight")
    rehearsal.until("booked")
    plan = rehearsal.plan("a")
    first, second = (next(t for t in plan.tasks if t.output.step == step) for step in ("cap", "far"))
    start_s = plan.delivery_s + HOUR_S + 300
    later = job("b", ("cap", "capture"), size_mb=3000, not_before_s=start_s - 210, deadline_s=5000)
    jobs = [(200, earlier), (210, asking(later, **below("tight", first.node, start_s + 60)))]
    pressed(tmp_path, "tight", jobs, Fault(second.start_s - 1, "dropout", second.node)).keeps_every_promise()


def test_a_step_that_a_pause_has_suspended_takes_no_slot_that_is_booked_after_the_pause(
    tmp_path: Path,
) -> None:
    shape = "passes-only"
    jobs = [
        (200, long_step("a", 5000, below(shape, "s-014", 11_100), not_before_s=10_700)),
        (11_626, long_step("b", 5000, below(shape, "s-014", 11_820))),
    ]
    stage = pressed(tmp_path, shape, jobs, Fault(11_009, "pause", "s-014", for_s=597))
    assert stage.keeps_every_promise().figures["delivered"] == 2


def test_a_new_leader_books_no_energy_that_an_ended_job_has_spent(tmp_path: Path) -> None:
    jobs = [
        (1300, long_step("a", 4000, below("hungry", "s-008", 1900))),
        (2951, long_step("b", 4000, below("hungry", "s-008", 3101))),
    ]
    stage = pressed(tmp_path, "hungry", jobs, Fault(2731, "reboot", fleet_of("hungry").sites[0], for_s=20))
    assert stage.keeps_every_promise().figures["delivered"] == 2


def test_a_step_that_a_pause_has_drawn_out_takes_no_energy_that_a_later_job_is_promised(
    tmp_path: Path,
) -> None:
    shape = "hungry-passes-only"
    jobs = [
        (200, long_step("a", 3000, below(shape, "s-006", 4400), not_before_s=4000)),
        (4531, long_step("b", 3000, below(shape, "s-006", 5590))),
    ]
    stage = pressed(tmp_path, shape, jobs, Fault(4311, "pause", "s-006", for_s=200))
    assert stage.keeps_every_promise().figures["delivered"] == 2


def test_a_restart_that_was_over_before_a_job_came_does_not_cost_it_its_capture(tmp_path: Path) -> None:
    jobs = [(800, job("a", ("cap", "capture"), size_mb=100, lon=70))]
    stage = pressed(tmp_path, "slow-turns-passes-only", jobs, Fault(700, "reboot", "s-002", for_s=20))
    assert stage.keeps_every_promise().figures["delivered"] == 1


def restart_hosts(stage: Stage, folder: Path, down_s: float, *nodes: str) -> None:
    """Reboot `nodes`, and do to the gauges of the satellites among them what a host does when it starts."""
    stage.strike("reboot", *nodes, for_s=down_s)
    stage.run(1)
    for name in (node for node in nodes if not stage.world.fleet.is_station(node)):
        gauge, file = stage.world.machines[name].gauge, FileGauge(folder / "gauge")
        file.record(gauge.read())
        file.doubt()
        gauge.record(file.read())


def test_a_job_that_comes_after_a_host_has_restarted_has_its_time_to_turn(tmp_path: Path) -> None:
    jobs = [(800, job("a", ("cap", "capture"), size_mb=100, lon=70))]
    stage = pressed(tmp_path, "slow-turns-passes-only", jobs)
    stage.run(700)
    restart_hosts(stage, tmp_path, 20, "s-002")
    assert stage.keeps_every_promise().figures["delivered"] == 1


def after_a_restart_of_its_host(folder: Path, down_s: float, *others: tuple[float, Json]) -> Timed:
    """A job comes for a satellite in the shadow, whose host has just been down while it was out of touch."""
    shape = "hungry-passes-only"
    stage = pressed(folder, shape, [*others, (8020, long_step("a", 1000, below(shape, "s-009", 8800)))])
    stage.run(8002 - down_s)
    restart_hosts(stage, folder, down_s, "s-009")
    return stage


@pytest.mark.parametrize("down_s", [2, 600])
def test_a_job_that_comes_after_a_host_has_restarted_finds_its_energy(tmp_path: Path, down_s: float) -> None:
    assert after_a_restart_of_its_host(tmp_path, down_s).keeps_every_promise().figures["delivered"] == 1


def test_a_job_finds_its_energy_though_a_host_was_down_while_its_satellite_had_work(tmp_path: Path) -> None:
    earlier = 200, long_step("b", 100, below("hungry-passes-only", "s-009", 7450), not_before_s=7000)
    after_a_restart_of_its_host(tmp_path, 600, earlier).keeps_every_promise()


def after_ten_minutes_down(folder: Path, shape: str, from_s: float, asked: Json, *stations: str) -> Timed:
    """All satellites and the `stations` are down for ten minutes, and a job comes as soon as they are back."""
    satellites = [satellite.name for satellite in fleet_of(shape).satellites]

    def played(folder: Path, jobs: Sequence[tuple[float, Json]]) -> Timed:
        stage = Timed(folder, shape, jobs)
        stage.run(from_s)
        restart_hosts(stage, folder, 600, *satellites, *stations)
        return stage

    rehearsal = played(folder / "rehearsal", jobs := [(from_s + 601, asked)])
    rehearsal.run(1200)
    return played(folder / "run", with_little_margin(rehearsal, jobs))


def test_no_energy_is_booked_of_which_satellites_are_unsure_after_the_whole_fleet_has_restarted(
    tmp_path: Path,
) -> None:
    asked, stations = long_step("a", 1500, below("hungry", "s-004", 4250)), fleet_of("hungry").stations
    stage = after_ten_minutes_down(tmp_path, "hungry", 3000, asked, *(station.name for station in stations))
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert not stage.all("failure", kind="battery_low")


def test_hours_of_idleness_before_the_sites_restart_are_not_taken_for_work(tmp_path: Path) -> None:
    stage = Timed(tmp_path, "large-battery", [(20_000, job("a", ("cap", "capture")))])
    stage.run(3 * HOUR_S)
    stage.strike("reboot", *fleet_of("large-battery").sites, for_s=20)
    stage.run(1)
    stage.until("elected")
    assert min(level.charge_wh for level in stage.ground_control.sequencer.committer.flight.levels()) > 1800


@pytest.fixture
def in_a_cluster(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(Machine, "is_in_cluster", True)


@pytest.mark.usefixtures("in_a_cluster")
def test_a_job_finds_its_energy_though_a_host_was_down_while_its_satellite_had_crosslinks(
    tmp_path: Path,
) -> None:
    asked = long_step("a", 1500, below("small-battery", "s-010", 2850))
    stage = after_ten_minutes_down(tmp_path, "small-battery", 1700, asked)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert not stage.all("failure", kind="battery_low")


def after_a_host_is_replaced(folder: Path, from_s: float, asked: Json) -> Timed:
    """All satellites come back without their gauges, and a job comes before they have been heard."""
    satellites = [satellite.name for satellite in fleet_of("weak-dozen").satellites]

    def played(folder: Path, jobs: Sequence[tuple[float, Json]]) -> Timed:
        stage = Timed(folder, "weak-dozen", jobs)
        stage.run(from_s)
        restart_hosts(stage, folder, 10, *satellites)
        for name in satellites:
            stage.world.machines[name].gauge.record(None)
        return stage

    rehearsal = played(folder / "rehearsal", jobs := [(from_s + 15, asked)])
    rehearsal.run(70)
    return played(folder / "run", with_little_margin(rehearsal, jobs))


@pytest.mark.usefixtures("in_a_cluster")
@pytest.mark.parametrize(("from_s", "satellite", "over_s"), [(8130, "s-003", 8940), (8620, "s-009", 8930)])
def test_a_job_finds_its_energy_though_its_satellite_has_just_lost_its_gauge(
    tmp_path: Path, from_s: float, satellite: str, over_s: float
) -> None:
    asked = long_step("a", 600, below("weak-dozen", satellite, over_s))
    stage = after_a_host_is_replaced(tmp_path, from_s, asked)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert not stage.all("failure", kind="battery_low")


@pytest.mark.usefixtures("in_a_cluster")
def test_the_slack_for_a_restart_does_not_grow_while_a_cluster_is_idle(tmp_path: Path) -> None:
    stage = Timed(tmp_path, "weak-array", [(15_000, job("a", ("cap", "capture"), lon=20, deadline_s=HOUR_S))])
    stage.run(15_100)
    assert stage.all("admitted")


def test_a_job_that_is_refused_only_for_the_slack_is_told_so(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    jobs = [(9000, long_step("a", 600, below("weak-passes-only", "s-003", 9400)) | {"deadline_s": HOUR_S})]
    alone = Timed(tmp_path / "alone", "weak-passes-only", jobs)
    alone.run(9100)
    monkeypatch.setattr(Machine, "is_in_cluster", True)
    stage = Timed(tmp_path / "cluster", "weak-passes-only", jobs)
    assert alone.all("admitted") and "kept as slack" in stage.until("refused")["reason"]


def long_after_a_host_is_replaced(folder: Path, *, with_leader: bool) -> Timed:
    """All satellites of an idle fleet come back without their gauges and report, and then a job comes for each."""
    satellites = [satellite.name for satellite in fleet_of("weak-dozen").satellites]
    asked = [long_step(name, 600, below("weak-dozen", name, 9200)) for name in satellites]
    stage = Timed(folder, "weak-dozen", [(8500, each | {"deadline_s": 2400}) for each in asked])
    stage.run(7000)
    restart_hosts(stage, folder, 10, *satellites, *[stage.leader()] * with_leader)
    for name in satellites:
        stage.world.machines[name].gauge.record(None)
    stage.run(1600)
    return stage


@pytest.mark.usefixtures("in_a_cluster")
def test_an_idle_cluster_admits_jobs_though_its_satellites_have_lost_their_gauges(tmp_path: Path) -> None:
    stage = long_after_a_host_is_replaced(tmp_path, with_leader=False)
    assert stage.keeps_every_promise().figures["delivered"] == 12
    assert not stage.all("failure", kind="battery_low")


@pytest.mark.usefixtures("in_a_cluster")
def test_a_refusal_for_a_charge_that_was_reported_after_a_restart_says_that_it_may_be_assumed(
    tmp_path: Path,
) -> None:
    """A new leader has no earlier report to send back."""
    stage = long_after_a_host_is_replaced(tmp_path, with_leader=True)
    reasons = [event["reason"] for event in stage.all("refused") if "too little energy" in event["reason"]]
    assert reasons and all("only assumed" in reason for reason in reasons)
    assert all("may help" in reason for reason in reasons)


def test_a_job_that_loses_its_energy_to_a_host_s_restart_is_named_for_that_before_it_is_late(
    tmp_path: Path,
) -> None:
    asked = long_step("a", 1500, below("small-battery", "s-010", 2850))
    stage = after_ten_minutes_down(tmp_path, "small-battery", 1700, asked)
    named = stage.until("failure", kind="battery_low", jobs=["a"], about=["s-010"])
    assert named["t"] < stage.record("a").due_s and "its host restarted" in named["detail"]
    assert "at 2300 s" in named["detail"]


def test_a_slow_step_in_the_shadow_is_booked_again_for_longer_and_costs_a_later_job_nothing(
    tmp_path: Path,
) -> None:
    shape, varied = "hungry-passes-only", Variation(79, step_time=(0.9, 4))
    assert varied.time_factor("a", "diff") > 3.5 and varied.time_factor("b", "diff") < 1
    jobs = [
        (200, long_step("a", 3000, below(shape, "s-006", 4400), not_before_s=4000)),
        (4531, long_step("b", 3000, below(shape, "s-006", 5590))),
    ]
    stage = Timed(tmp_path, shape, jobs, variation=varied)
    assert stage.keeps_every_promise().figures["delivered"] == 2
    named = [failure["jobs"] for failure in stage.all("failure", kind="battery_low")]
    assert 1 <= named.count(["a"]) == len(named) <= 3


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_an_idle_fleet_delivers_a_job_whose_slow_steps_need_more_than_a_battery_holds(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_cut_short: bool
) -> None:
    """The case without cuts shows that the batteries could bear the job."""
    if not is_cut_short:
        monkeypatch.setattr(Battery, "fits_the_margin", lambda *_: True)
    steps = ("s0", "capture"), ("s1", "mosaic", "s0"), ("s2", "mosaic", "s1")
    asked = job("a", *steps, size_mb=16_000, deadline_s=2 * HOUR_S)
    stage = Timed(tmp_path, "hungry", [(200, asked)], variation=Variation(1, step_time=(3, 4)))
    stage.run(7 * HOUR_S)
    assert stage.all("delivered")


def test_a_late_job_does_not_fail_by_finding_out_one_step_at_a_time_that_its_steps_are_slow(
    tmp_path: Path,
) -> None:
    steps = ("s0", "capture"), ("s1", "mosaic", "s0"), ("s2", "mosaic", "s1")
    asked = job("a", *steps, size_mb=16_000, deadline_s=HOUR_S)
    stage = Timed(tmp_path, "hungry", [(200, asked)], variation=Variation(1, step_time=(3, 4)))
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert len(stage.all("failure", kind="battery_low")) == 1


@pytest.mark.parametrize(("is_cut_short", "seed"), [(False, 1), (True, 1), (True, 3)])
def test_an_idle_fleet_delivers_a_job_whose_slow_steps_each_take_half_of_an_orbit_s_sunlight(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_cut_short: bool, seed: int
) -> None:
    """The case without cuts shows that there was time for the job."""
    if not is_cut_short:
        monkeypatch.setattr(Battery, "fits_the_margin", lambda *_: True)
    steps = ("s0", "capture"), ("s1", "mosaic", "s0"), ("s2", "mosaic", "s1"), ("s3", "mosaic", "s2")
    asked = job("a", *steps, size_mb=16_000, deadline_s=1.5 * HOUR_S)
    stage = Timed(tmp_path, "hungry", [(200, asked)], variation=Variation(seed, step_time=(3, 4)))
    stage.run(6 * HOUR_S)
    assert stage.all("delivered")


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_an_idle_fleet_delivers_a_job_whose_slow_step_had_far_to_go_when_it_was_cut_short(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_cut_short: bool
) -> None:
    """The case without cuts shows that there was time for the job."""
    if not is_cut_short:
        monkeypatch.setattr(Battery, "fits_the_margin", lambda *_: True)
    steps = ("s0", "capture"), ("s1", "mosaic", "s0"), ("s2", "mosaic", "s1")
    asked = job("a", *steps, size_mb=16_000, deadline_s=HOUR_S)
    stage = Timed(tmp_path, "hungry", [(3800, asked)], variation=Variation(1019, step_time=(3, 4)))
    stage.run(7 * HOUR_S)
    assert stage.all("delivered")


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_an_idle_fleet_without_crosslinks_delivers_a_job_that_is_cut_short_twice(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_cut_short: bool
) -> None:
    """The case without cuts shows that there was time for the job."""
    if not is_cut_short:
        monkeypatch.setattr(Battery, "fits_the_margin", lambda *_: True)
    steps = ("s0", "capture"), ("s1", "mosaic", "s0"), ("s2", "mosaic", "s1")
    asked = job("a", *steps, size_mb=16_000, deadline_s=1.5 * HOUR_S)
    stage = Timed(tmp_path, "hungry-passes-only", [(2000, asked)], variation=Variation(17, step_time=(2, 3)))
    stage.run(7 * HOUR_S)
    assert stage.all("delivered")


@pytest.mark.parametrize("is_triggered", [True, False], ids=["cuts", "control"])
def test_an_idle_fleet_delivers_a_job_of_three_long_steps_that_a_battery_cuts_short(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    """The control has no cuts, and shows that there was time for the job."""
    monkeypatch.setitem(ALL_SHAPES, "hungry", OWN_SHAPES["hungry"])
    if not is_triggered:
        monkeypatch.setattr(Battery, "fits_the_margin", lambda *_: True)
    steps = ("s0", "capture"), ("s1", "mosaic", "s0"), ("s2", "mosaic", "s1"), ("s3", "mosaic", "s2")
    asked, endings = job("a", *steps, size_mb=16_000, deadline_s=5400), []
    for factor in (4, 4.1):
        slow = Variation(1, step_time=(factor, factor))
        stage = Timed(tmp_path / str(factor), "hungry", [(200, asked)], variation=slow)
        stage.run(8 * 3600)
        endings.append(stage.record("a").status)
    assert set(endings) == {"delivered"}, endings
