"""Ground control is out until hours after a job's deadline, as when a cluster is stopped overnight."""

from pathlib import Path

import pytest

from overfly.backup.unclaimed import reclaim_product
from overfly.ground.network.messages import Arrival, StationReport
from overfly.model.ports import UNCLAIMED
from overfly.runtime.node.disk import SqliteDisk
from overfly.workloads.faults import Kind
from tests.simulation.stage import Stage, chain, diamond

HOUR_S = 3600


@pytest.mark.parametrize("kind", ["reboot", "pause"])
def test_a_product_that_has_waited_on_the_ground_is_delivered(tmp_path: Path, kind: Kind) -> None:
    stage = Stage(tmp_path, chain(deadline_s=HOUR_S))
    stage.until("computed")
    sites = stage.world.fleet.sites
    keepers = stage.world.machines[sites[0]].core.membership.product_sites("a")[:2]
    stage.strike(kind, *(site for site in sites if site not in keepers), for_s=5.2 * HOUR_S)
    stage.keeps_every_promise()
    assert stage.record("a").status == "delivered"


def test_a_job_that_the_outage_has_ruined_is_named_by_a_failure_before_it_fails(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("a"), diamond("b"))
    stage.until("booked", job="b")
    stage.run(60)
    stage.strike("reboot", *stage.world.fleet.names, for_s=8 * HOUR_S)
    stage.keeps_every_promise()
    assert [record.status for record in stage.records()] == ["failed", "failed"]
    assert not any("unknown" in record.reason for record in stage.records())


def cut_off(stage: Stage, kind: Kind, stations: list[str], for_s: float) -> None:
    if kind == "isolate":
        stage.isolate(*stations, for_s=for_s)
    else:
        stage.strike(kind, *stations, for_s=for_s)


def reclaimed(stage: Stage, station: str, folder: Path) -> bytes:
    """Return what `overfly reclaim` reads of job `a` from a copy of the station's disk."""
    simulated, disk = stage.world.machines[station].disk, SqliteDisk(folder / station)
    for key, label in simulated.labels(UNCLAIMED):
        disk.put(UNCLAIMED, key, label, simulated.get(UNCLAIMED, key))
    disk.sync()
    disk.close()
    reclaim_product("a", [folder / station], folder / f"{station}.product")
    return (folder / f"{station}.product").read_bytes()


@pytest.mark.parametrize("kind", ["reboot", "pause", "isolate"])
def test_a_product_outlasts_the_silence_of_all_the_stations_that_have_it(tmp_path: Path, kind: Kind) -> None:
    """It lands while no site leads, and all that was in orbit has expired by the time that one does."""
    stage = Stage(tmp_path, chain(deadline_s=HOUR_S))
    stage.until("computed")
    sites, machines = stage.world.fleet.sites, stage.world.machines
    keepers = machines[sites[0]].core.membership.product_sites("a")[:2]
    stage.strike("pause", *(site for site in sites if site not in keepers), for_s=8 * HOUR_S)
    stage.run(8 * HOUR_S - 60)
    stations = (station.name for station in stage.world.fleet.stations)
    holders = [name for name in stations if machines[name].core.store.of_job("a")]
    store = machines[holders[0]].core.store
    product = store.read_whole(next(held.piece.output for held in store.of_job("a") if held.piece.is_product))
    cut_off(stage, kind, holders, 3 * HOUR_S)
    stage.keeps_every_promise()
    assert stage.record("a").status == "failed"
    assert len(holders) >= 2 and all(reclaimed(stage, name, tmp_path) == product for name in holders)


def test_a_job_whose_product_was_never_made_ends_in_time_though_two_stations_are_gone(tmp_path: Path) -> None:
    job = chain(deadline_s=HOUR_S)
    job["steps"][0] |= {"window": ["2027-01-04T00:00:00Z", "2027-01-04T00:10:00Z"]}
    stage = Stage(tmp_path, job)
    camera = stage.until("captured")["node"]
    plan = stage.shard.jobs.controllers["a"].live.plan
    on_its_way = {hop.to for transfer in plan.transfers for hop in transfer.route}
    stage.strike("dropout", camera, stage.leader(), *filter(stage.world.fleet.is_station, sorted(on_its_way)))
    stage.run(6 * HOUR_S)
    assert stage.record("a").ended


def failed_by_silence(folder: Path, kind: Kind) -> tuple[Stage, str, bytes]:
    """Fail job `a` while the only station that has its product is silent. Return that station, and the product."""
    stage = Stage(folder, chain(deadline_s=HOUR_S))
    stage.until("computed")
    sites, machines = stage.world.fleet.sites, stage.world.machines
    keepers = machines[sites[0]].core.membership.product_sites("a")[:2]
    stage.strike("pause", *(site for site in sites if site not in keepers), for_s=8 * HOUR_S)
    stage.run(8 * HOUR_S - 60)
    stations = (station.name for station in stage.world.fleet.stations)
    holders = [name for name in stations if machines[name].core.store.of_job("a")]
    last = next(name for name in holders if name not in sites)
    store = machines[last].core.store
    product = store.read_whole(next(held.piece.output for held in store.of_job("a") if held.piece.is_product))
    stage.strike(kind, last, for_s=3 * HOUR_S)
    stage.strike("dropout", *(name for name in holders if name != last), for_s=120)
    stage.keeps_every_promise()
    assert stage.record("a").status == "failed"
    return stage, last, product


@pytest.mark.parametrize("kind", ["reboot", "pause"])
def test_a_station_that_was_silent_for_too_long_keeps_the_product_of_the_failed_job(
    tmp_path: Path, kind: Kind
) -> None:
    stage, last, product = failed_by_silence(tmp_path, kind)
    assert reclaimed(stage, last, tmp_path) == product


@pytest.mark.parametrize(
    ("policy", "hours"), [("", 1.7), ("[policy.repair]\nlisten_wall_s = 600\nmax_hearings = 3", 3)]
)
def test_leaders_that_come_and_go_do_not_keep_a_job_for_ever(
    tmp_path: Path, policy: str, hours: float
) -> None:
    """A station is gone for good, and no leader lasts the hour for which it would wait."""
    job = chain(deadline_s=HOUR_S)
    job["steps"][0] |= {"window": ["2027-01-04T00:00:00Z", "2027-01-04T00:10:00Z"]}
    stage = Stage(tmp_path, job, policy=policy)
    fleet = stage.world.fleet
    stage.strike("dropout", stage.until("captured")["node"], fleet.stations[-1].name)
    stage.strike("reboot", *fleet.sites, for_s=5.5 * HOUR_S)
    back_s = stage.until("elected")["t"]
    while stage.now_s < back_s + hours * HOUR_S:
        stage.run(1200)
        stage.strike("reboot", stage.leader(), for_s=60)
        stage.until("elected")
    assert back_s + HOUR_S <= stage.all("failed")[0]["t"]


def test_a_new_leader_gives_up_on_no_station_as_soon_as_it_hears_of_an_overdue_product(
    tmp_path: Path,
) -> None:
    job = chain(deadline_s=HOUR_S)
    job["steps"][0] |= {"window": ["2027-01-04T00:00:00Z", "2027-01-04T00:10:00Z"]}
    stage = Stage(tmp_path, job)
    camera = stage.until("captured")["node"]
    product, station = stage.plan("a").tasks[-1], stage.world.fleet.stations[-1].name
    stage.strike("dropout", camera, station, stage.leader())
    stage.run(4 * HOUR_S)
    stage.strike("reboot", stage.leader(), for_s=60)
    stage.until("elected")
    for _ in range(10):
        arrivals = (Arrival(product.output, (0,), 1, None),)
        stage.ground_control.handle(StationReport(station, "a", stage.now_s, arrivals, (), 1))
        stage.run(30)
    telemetry = stage.shard.jobs.controllers["a"].telemetry
    assert not telemetry.holders.stranded and not telemetry.unable


@pytest.mark.parametrize("has_product", [False, True])
def test_a_mere_change_of_leader_keeps_a_job_past_its_grace_only_while_the_next_one_listens(
    tmp_path: Path, has_product: bool
) -> None:
    """A station is gone for good, or reports a product that gets to no site. The last leader had waited for hours."""
    job = chain(deadline_s=HOUR_S)
    job["steps"][0] |= {"window": ["2027-01-04T00:00:00Z", "2027-01-04T00:10:00Z"]}
    stage = Stage(tmp_path, job)
    fleet, policy = stage.world.fleet, stage.world.fleet.policy.repair
    camera = stage.until("captured")["node"]
    product, station = stage.plan("a").tasks[-1], fleet.stations[-1].name
    stage.strike("dropout", camera, station, stage.leader())
    over_s = stage.record("a").due_s + policy.grace_s
    stage.run(over_s - 300 - stage.now_s)
    stage.strike("reboot", stage.leader(), for_s=60)
    elected_s = stage.until("elected")["t"]
    # Any leader collects a product for that long after the grace.
    last_s = (over_s if has_product else elected_s) + policy.listen_wall_s * stage.world.timeline.speed
    while stage.now_s < last_s + 120:
        arrivals = (Arrival(product.output, (0,), 1, None),) * has_product
        stage.ground_control.handle(StationReport(station, "a", stage.now_s, arrivals, (), 1))
        stage.run(30)
    assert stage.record("a").status == "failed" and stage.record("a").ended_s >= last_s - 1
