"""New orbits while jobs run. Each scenario is first played without them, to learn which satellites to move."""

import csv
from collections import Counter
from pathlib import Path
from random import Random

import msgspec
import pytest
from msgspec.structs import replace

from overfly.ground.uplink import Uplinks
from overfly.model.fleets.almanac import FleetVersion, Manoeuvre, OrbitsChanged
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.plan import Plan
from overfly.model.messaging.messages import NewVersions
from overfly.satellite.core import SatelliteCore
from tests.new_orbits import Shift, refresh
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer, service
from tests.swarm.jobs import Json

CROWD = [chain(f"j{i}", lon=-140 + 45 * i) for i in range(8)]
AT_S = 300


def planned(folder: Path, *jobs: Json, shape: str = "crowded") -> tuple[Stage, dict[str, Plan]]:
    stage = Stage(folder / "rehearsal", *jobs, shape=shape, shifts=[Shift(5000, 5000, {})])
    stage.run(AT_S)
    return stage, {job["key"]: stage.plan(job["key"]) for job in jobs}


def touched(stage: Stage) -> set[str]:
    return {job for event in stage.all("failure", kind="orbit_changed") for job in event["jobs"]}


def last_camera(plans: dict[str, Plan]) -> tuple[str, str]:
    capture = max((plan.tasks[0] for plan in plans.values()), key=lambda task: task.start_s)
    return capture.output.job, capture.node


def test_a_manoeuvre_touches_only_the_jobs_that_use_that_satellite(tmp_path: Path) -> None:
    _, plans = planned(tmp_path, *CROWD)
    key, camera = last_camera(plans)
    stage = Stage(tmp_path, *CROWD, shape="crowded", shifts=[Shift(AT_S, AT_S, {camera: 1500})])
    assert stage.keeps_every_promise().figures["delivered"] == len(CROWD)
    assert {key} <= {event["job"] for event in stage.all("replanned")} <= touched(stage)
    assert touched(stage) <= {key for key, plan in plans.items() if camera in plan.nodes()} < plans.keys()
    first, second = (load_fleet(tmp_path / "record" / "fleets" / number / "fleet.toml") for number in "12")
    assert [one.name for one in set(second.satellites) - set(first.satellites)] == [camera]


def test_a_refresh_touches_no_job(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *CROWD, shape="crowded", shifts=[Shift(AT_S, AT_S, refresh(48, Random(0)))])
    assert stage.keeps_every_promise().figures["delivered"] == len(CROWD)
    assert stage.all("failure") == stage.all("replanned") == []


def test_an_order_for_tomorrow_outlasts_more_manoeuvres_than_it_has_reruns(tmp_path: Path) -> None:
    shifts = [Shift(1000 * i, 1000 * i, refresh(24, Random(i), 600)) for i in range(1, 5)]
    stage = Stage(
        tmp_path, chain(not_before_s=40_000), shape="dense", shifts=shifts, policy="repair.max_reruns = 2"
    )
    stage.run(5000)
    assert len(stage.all("replanned")) > 2
    figures = stage.keeps_every_promise().figures
    assert (figures["delivered"], figures["late"]) == (1, 0)


def test_the_world_changes_while_no_site_leads(tmp_path: Path) -> None:
    _, plans = planned(tmp_path, *CROWD)
    key, camera = last_camera(plans)
    from_s = plans[key].tasks[0].start_s - 1
    stage = Stage(tmp_path, *CROWD, shape="crowded", shifts=[Shift(from_s, from_s, {camera: 1500})])
    stage.run(from_s - 1)
    assert stage.all("ordered", job=key, node=camera)
    stage.strike("reboot", *stage.world.fleet.sites, for_s=3000)
    assert stage.keeps_every_promise().figures["delivered"] == len(CROWD)
    assert stage.all("fleet_changed")[0]["t"] > from_s + 2999
    assert stage.all("captured", job=key, attempt=1) == []


@pytest.mark.parametrize(("kind", "struck_s"), [("blackout", 100), ("dropout", 3000), ("reboot", 3000)])
def test_word_reaches_a_satellite_that_was_away_or_erased(tmp_path: Path, kind: str, struck_s: float) -> None:
    stage = Stage(tmp_path, chain(), shape="dense", shifts=[Shift(AT_S, 1000, {"7": 1500})])
    stage.run(struck_s)
    stage.strike(kind, "7", for_s=6000)
    stage.run(1000)
    stage.strike("dropout", stage.leader(), for_s=600)
    stage.run(20_000)
    stage.keeps_every_promise()
    heard_s, back_s = stage.all("fleet_heard", node="7")[-1]["heard_s"], struck_s + 6000
    assert (heard_s > back_s) == (kind != "reboot")
    rows = csv.DictReader((tmp_path / "record" / "contacts.csv").read_text().splitlines())
    added_s = [float(row["start_s"]) for row in rows if row["added_s"] and "7" in (row["a"], row["b"])]
    assert max(added_s) > heard_s
    assert not any(back_s + 60 < start_s < heard_s for start_s in added_s)


def test_the_satellite_that_moves_furthest_is_told_first(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    told, send = [], Uplinks.send

    def note(uplinks: Uplinks, satellite: str, order: object, *way: object) -> object:
        told.extend([satellite] * isinstance(order, NewVersions))
        return send(uplinks, satellite, order, *way)

    monkeypatch.setattr(Uplinks, "send", note)
    Stage(
        tmp_path, chain(), shape="crowded", shifts=[Shift(AT_S, 400, refresh(48, Random(0)) | {"9": 900})]
    ).run(400)
    assert told[0] == "9"


def test_a_dry_run_names_the_jobs_and_changes_nothing(tmp_path: Path) -> None:
    stage, plans = planned(tmp_path, *CROWD)
    key, camera = last_camera(plans)
    old = stage.world.fleet.satellites
    moved = replace(old[int(camera)], mean_anomaly_deg=old[int(camera)].mean_anomaly_deg + 90)
    draft = FleetVersion.of(0, 0, 0, [moved if one.name == camera else one for one in old])
    said = answer(stage, service(stage).change_orbits(draft, is_dry_run=True))
    foreseen = msgspec.json.decode(said.body, type=OrbitsChanged)
    assert (foreseen.version, foreseen.satellites) == (2, (camera,))
    assert key in foreseen.jobs
    stage.run(1000)
    assert stage.all("fleet_changed") == stage.all("failure") == []


def test_a_later_manoeuvre_outlasts_a_refresh_and_a_leader_and_holds_back_neither(tmp_path: Path) -> None:
    stage, burn_s = Stage(tmp_path, chain(), shape="dense"), 15_000
    stage.run(AT_S)
    old = stage.world.fleet.satellites[4]
    burn, refreshed = (
        FleetVersion.of(0, 0, from_s, [replace(old, raan_deg=deg)])
        for from_s, deg in ((burn_s, 2), (1000, 1))
    )
    said = answer(stage, service(stage).change_orbits(FleetVersion.of(0, 0, 0, ()), later=(burn,)))
    assert msgspec.json.decode(said.body, type=OrbitsChanged).manoeuvres == (Manoeuvre(burn_s, old.name),)
    answer(stage, service(stage).change_orbits(refreshed))
    stage.strike("dropout", stage.leader(), for_s=600)
    stage.run(5000)
    assert {e["version"]: e["from_s"] for e in stage.all("fleet_changed")} == {2: burn_s, 3: 1000}
    almanac = stage.ground_control.state.contacts.almanac
    assert [almanac.elements_at(old, time_s).raan_deg for time_s in (1000, burn_s - 1, burn_s)] == [1, 1, 2]


def test_old_and_decayed_elements_show_in_the_vitals(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense", shifts=[Shift(AT_S, AT_S, {"3": 5 * 86_400})])
    stage.run(AT_S - 1)
    assert stage.ground_control.sequencer.vitals().elements_age_s == pytest.approx(AT_S - 1)
    stage.run(100)
    fallen = replace(stage.world.fleet.satellites[4], mean_motion_rev_per_day=18)
    assert answer(stage, service(stage).change_orbits(FleetVersion.of(0, 0, 0, [fallen]))).code == 201
    vitals = stage.ground_control.sequencer.vitals()
    assert (vitals.elements_age_s // 86_400, vitals.satellites_decayed) == (5, 1)


def test_a_shared_exposure_that_is_out_of_view_is_tried_again_once_for_all_its_jobs(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    jobs = [chain(f"j{i}") for i in range(6)]
    _, plans = planned(tmp_path, *jobs)
    exposures = Counter((plan.tasks[0].node, plan.tasks[0].start_s) for plan in plans.values())
    [((camera, start_s), sharers)] = exposures.most_common(1)
    assert sharers > 1
    tries, try_capture = Counter[float](), SatelliteCore.try_capture

    def counted(core: SatelliteCore) -> None:
        tries[core.host.now()] += 1
        if tries.total() < 1000:
            try_capture(core)

    monkeypatch.setattr(SatelliteCore, "try_capture", counted)
    stage = Stage(tmp_path, *jobs, shape="crowded", shifts=[Shift(start_s - 1, start_s - 1, {camera: 1500})])
    assert stage.keeps_every_promise().figures["delivered"] == len(jobs)
    assert len(tries) > 1 and max(tries.values()) == 1
