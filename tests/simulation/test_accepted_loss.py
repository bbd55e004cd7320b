"""What nodes still hold after the records or the archive were lost, and how ground control goes on beside it."""

import hashlib
import json
from collections.abc import Iterator
from io import BytesIO
from pathlib import Path

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.ground.network.membership import product_sites_in_order
from overfly.ground.network.messages import Ended, StationReport
from overfly.ground.products.parts import put_product
from overfly.ground.records.archive import Archive
from overfly.ground.records.archiver import Archiver
from overfly.ground.records.loss import Remains, records_after_loss, remains_in
from overfly.ground.records.schema import (
    JOB,
    LIVE,
    Head,
    decode_record,
)
from overfly.model.calls.listing import Query
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.errors import Unreadable
from overfly.model.identity import first_revision
from overfly.model.jobs.job import Delivery, JobRecord, Parts
from overfly.model.messaging.messages import (
    Command,
    EndJobs,
    Execute,
)
from overfly.model.ports import DAMAGE, PRODUCTS, Entry, sleep
from overfly.model.timeouts import LEADER_WALL_S
from overfly.reports.from_history import explain_history
from overfly.reports.text import render
from overfly.simulation.disk import MemoryDisk
from tests.fleets import small
from tests.simulation.stage import STEP_S, Stage, chain
from tests.simulation.test_archive import at_desk, until_archived
from tests.simulation.test_long_outages import reclaimed


def lose_the_records(stage: Stage, disks: dict[str, MemoryDisk] | None = None) -> None:
    """Restart every site as after an accepted loss of all the job records, on `disks` or on their own."""
    world = stage.world
    disks = disks or {site: world.machines[site].disk.after_crash() for site in world.fleet.sites}
    for site in disks:
        world.machines[site].kill()
    remains = {site: remains_in(disk.labels) for site, disk in disks.items()}
    records = records_after_loss({}, world.fleet.sites[0], remains, world.fleet, stage.now_s, stage.now_s)
    gone = [entry.key for entry in world.cluster.changed("", 0) if entry.key not in records]
    type(world.cluster).commit(world.cluster, {}, records, gone)  # Past the watch on the invariants.
    for site, disk in disks.items():
        world.restart(site, disk)
    world.cluster.settle()


def until_admitted(stage: Stage, key: str, **more: object) -> None:
    site = stage.world.fleet.sites[0]
    while (answer := stage.ask(site, "submit", key, chain(key, **more))) is None or answer.code == 503:
        stage.run(10)
    assert answer.code == 201, answer


def test_a_new_job_under_a_forgotten_key_gets_nothing_of_the_forgotten_job(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("captured")
    lose_the_records(stage)
    with pytest.MonkeyPatch.context() as patch:  # The key is taken before any stray's report gets through.
        patch.setattr("overfly.ground.records.strays.Strays.reported", ignore)
        stage.run(3 * 3600)
        assert any(stage.world.machines[site].core.store.jobs for site in stage.world.fleet.sites)
        admitted_s = stage.now_s
        until_admitted(stage, "a", lon=40)
    delivered = stage.until("delivered")
    (capture,) = stage.all("captured", attempt=delivered["attempts"]["cap"])
    assert admitted_s < capture["t"] < delivered["t"]
    assert min(delivered["attempts"].values()) > max(
        event["attempt"] for event in stage.all("captured") if event["t"] < admitted_s
    )
    assert stage.record("a").delivery.attempts == delivered["attempts"]
    explanation = explain_history(at_desk(stage, stage.leader(), "history", "a"))
    assert explanation.executions and "attempt" not in render(explanation)
    assert stage.record("a").delivery.era == stage.record("a").era == delivered["era"] > 0
    assert stage.all("failure", kind="plan_broken") == []


def test_a_new_job_under_a_forgotten_key_is_not_taken_for_the_one_that_ended(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=5000), shape="dense")
    world = stage.world
    empty = {site: world.machines[site].disk.after_crash() for site in world.fleet.sites}
    stage.until("ordered")
    assert stage.ask(stage.leader(), "cancel", "a").code == 200
    stage.run(1800)
    lose_the_records(stage, disks=empty)
    until_admitted(stage, "a", not_before_s=5000 - stage.now_s)
    assert set(stage.until("delivered")["attempts"].values()) == {stage.all("booked")[-1]["revision"]}
    assert stage.all("failure", kind="plan_broken") == []


def test_each_event_that_a_restore_reads_names_the_job_s_owner(tmp_path: Path) -> None:
    """The log of the site that admitted the job may be lost."""
    stage = Stage(tmp_path, chain())
    delivered = stage.until("delivered")
    assert delivered["owner"] == stage.all("booked")[0]["owner"] == stage.all("admitted")[0]["owner"]
    assert delivered["submitted_s"] == stage.record("a").submitted_s


def test_the_events_of_an_admission_tell_its_job_from_others_of_that_key(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    submitted_s = stage.until("booked")["submitted_s"]
    record = stage.ask(stage.leader(), "status", "a").record
    assert submitted_s == stage.all("admitted")[0]["submitted_s"] == record.submitted_s
    lose_the_records(stage)
    until_admitted(stage, "b")
    stage.until("delivered", job="b")
    eras = {stage.all(kind, job="b")[0]["era"] for kind in ("admitted", "booked", "delivered")}
    assert eras == {stage.record("b").era} != {record.era}


async def ignore(*_: object) -> None:
    pass


def test_a_forgotten_job_that_a_node_reports_is_failed_and_freed(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("captured")
    lose_the_records(stage)
    stage.run(4 * 3600)
    assert stage.ask(stage.leader(), "status", "a").record.status == "failed"
    assert not any(machine.core.store.jobs for machine in stage.world.machines.values())


def test_a_forgotten_job_of_which_only_stations_have_pieces_is_failed_and_freed(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("computed")
    fleet, machines = stage.world.fleet, stage.world.machines
    stage.strike("pause", *fleet.sites, for_s=2 * 3600)
    stage.run(2 * 3600 + 0.001)
    stage.strike("dropout", *(satellite.name for satellite in fleet.satellites))
    lose_the_records(stage)
    stage.run(3600)
    assert stage.ask(stage.leader(), "status", "a").record.status == "failed"
    assert not any(machines[station.name].core.store.jobs for station in fleet.stations)


def test_a_lying_station_takes_no_key_after_an_accepted_loss(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("captured")
    lose_the_records(stage)
    until_admitted(stage, "b", not_before_s=3600)
    liar = stage.world.fleet.stations[-1].name
    stage.run(600)
    for seal in (b"", stage.shard.jobs.controllers["b"].live.seal):
        stage.ground_control.handle(StationReport(liar, "unused", stage.now_s, (), seal=seal))
    stage.run(600)
    assert stage.ask(stage.leader(), "status", "unused").code == 404


def test_an_archive_from_before_an_accepted_loss_hides_no_later_job(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    world, sites = stage.world, stage.world.fleet.sites
    empty = {site: world.machines[site].disk.after_crash() for site in sites}
    until_archived(stage)
    site = world.machines[sites[0]].core.membership.product_sites("a")[0]
    old, product = world.machines[site].disk.after_crash(), stage.ask(site, "product", "a").body
    lose_the_records(stage, disks=empty)
    until_admitted(stage, "b")
    until_archived(stage, 2)
    world.machines[site].kill()
    world.restart(site, old)
    world.cluster.settle()
    stage.run(1800)
    assert stage.ask(site, "status", "b").record.status == "delivered"
    assert {stage.ask(any_site, "product", "a").body for any_site in sites} == {product}
    assert sorted(job.key for job in at_desk(stage, site, "list_jobs", Query()).jobs) == ["a", "b"]


def give_up_archive(stage: Stage) -> bool:
    answer = stage.world.machines[stage.leader()].core.operators.give_up_archive(FIRST_OPERATOR)
    while not answer.done:
        stage.world.timeline.run_until(stage.now_s + STEP_S)
    return bool(json.loads(answer.result().body)["accepted"])


def lose_the_archive(stage: Stage) -> None:
    world = stage.world
    for site in world.fleet.sites:
        disk = world.machines[site].disk.after_crash()
        disk.delete("segments", f"{1:010d}")
        disk.delete("count of segments", "count of segments")
        disk.delete("archived by key", "a")
        disk.sync()
        world.machines[site].kill()
        world.restart(site, disk)
    world.cluster.settle()
    stage.until("failure", kind="archive_lost")
    stage.run(1800)


def test_a_report_of_a_forgotten_job_does_not_fail_it_while_a_site_has_its_product(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    stage.until("booked")
    seal, station = (
        stage.shard.jobs.controllers["a"].live.seal,
        stage.world.fleet.stations[-1].name,
    )
    until_archived(stage)
    lose_the_archive(stage)
    assert give_up_archive(stage)
    stage.ground_control.handle(StationReport(station, "a", stage.now_s, (), seal=seal))
    stage.run(600)
    assert stage.ask(stage.leader(), "status", "a").record.status == "delivered"


def test_a_lost_archive_can_be_given_up_and_nothing_else_is(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    sites = stage.world.fleet.sites
    until_archived(stage)
    product = stage.ask(sites[0], "product", "a").body
    until_admitted(stage, "waiting", not_before_s=40_000)
    assert not give_up_archive(stage)
    lose_the_archive(stage)
    assert stage.ask(sites[0], "submit", "b", chain("b")).code == 503
    assert give_up_archive(stage) and not give_up_archive(stage)
    stage.run(600)
    until_admitted(stage, "b")
    assert stage.ask(sites[0], "status", "waiting").record.status == "accepted"
    assert stage.ask(sites[0], "product", "a").body == product
    assert stage.until("archived")["segment"] > 1
    assert {change.job.key for change in at_desk(stage, sites[0], "changes", 0).changes} >= {"a"}


def test_a_slow_search_for_lost_segments_answers_the_next_try(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def slowly(archive: Archive, head: Head) -> list[int]:
        await sleep(leader, 1.5 * LEADER_WALL_S * leader.speed)
        return await find_lost(archive, head)

    stage, find_lost = Stage(tmp_path, chain(), shape="dense"), Archive.find_lost
    until_archived(stage)
    lose_the_archive(stage)
    monkeypatch.setattr(Archive, "find_lost", slowly)
    leader = stage.world.machines[stage.leader()]
    first = leader.core.operators.give_up_archive(FIRST_OPERATOR)
    stage.run(2 * LEADER_WALL_S * leader.speed)
    monkeypatch.setattr(Archive, "find_lost", find_lost)
    assert first.result().code == 503
    assert give_up_archive(stage) and not give_up_archive(stage)


def test_a_list_has_no_job_of_a_segment_that_was_given_up(tmp_path: Path) -> None:
    """Damage has taken the segment at every site, and has left its rows in the index of the lists."""
    stage = Stage(tmp_path, chain(), shape="dense")
    world, sites = stage.world, stage.world.fleet.sites
    until_archived(stage)
    for site in sites:
        disk = world.machines[site].disk.after_crash()
        disk.delete("segments", f"{1:010d}")
        disk.put(DAMAGE, DAMAGE, b"rows are missing", b"")
        disk.sync()
        world.machines[site].kill()
        world.restart(site, disk)
    world.cluster.settle()
    stage.until("failure", kind="archive_lost")
    stage.run(1800)
    assert give_up_archive(stage)
    stage.run(600)
    for site in sites:
        assert at_desk(stage, site, "list_jobs", Query()).jobs == (stage.ask(site, "status", "a").record,)


def test_a_job_that_is_archived_after_later_ones_hides_none_from_a_watcher(tmp_path: Path) -> None:
    """So it is when old records have a job whose segment was given up, and a later segment is left."""
    stage, old_jobs = Stage(tmp_path, chain(), chain("b"), shape="dense", gap_s=600), Archiver._old_jobs

    async def all_but_the_first(archiver: Archiver, after_s: float) -> list[Entry]:
        return [entry for entry in await old_jobs(archiver, after_s) if entry.key != JOB + first]

    def watched(cursor: int) -> Iterator[str]:
        while (page := at_desk(stage, stage.leader(), "changes", cursor)).changes:
            yield from (change.job.key for change in page.changes)
            cursor = page.cursor

    first = stage.until("delivered")["job"]
    cursor = at_desk(stage, stage.leader(), "changes", None).cursor
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Archiver, "_old_jobs", all_but_the_first)
        stage.until("archived")
    until_archived(stage, 2)
    assert sorted(watched(0)) == ["a", "b"]
    assert set(watched(cursor)) >= {"a", "b"} - {first}


def test_a_product_that_a_salvage_brings_back_after_an_accepted_loss_gets_a_record(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    world, sites = stage.world, stage.world.fleet.sites
    empty = {site: world.machines[site].disk.after_crash() for site in sites}
    stage.until("delivered")
    site = world.machines[sites[0]].core.membership.product_sites("a")[0]
    stage.run(600)
    old = world.machines[site].disk.after_crash()
    lose_the_records(stage, disks=empty)
    stage.run(1800)
    assert stage.ask(site, "status", "a").code == 404
    world.machines[site].disk.sync()
    disk = world.machines[site].disk.after_crash()
    disk.put(PRODUCTS, "a", old.label(PRODUCTS, "a"), old.get(PRODUCTS, "a"))
    disk.put(DAMAGE, DAMAGE, b"sectors can be read again", b"")
    disk.sync()
    world.machines[site].kill()
    world.restart(site, disk)
    world.cluster.settle()
    stage.run(1800)
    assert stage.ask(site, "product", "a").body == old.get(PRODUCTS, "a")


def test_a_job_that_is_found_again_by_its_product_has_its_owner(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.ground.records.archiver.Archiver._move_old_jobs", ignore)
    stage, ada = Stage(tmp_path, chain("other")), Principal("ada", "analyst")
    stage.until("delivered")
    stage.world.machines[stage.leader()].core.service.submit(chain(), ada)
    stage.until("delivered", job="a")
    stage.run(600)
    lose_the_records(stage)
    stage.run(1800)
    record = stage.ask(stage.leader(), "status", "a").record
    assert (record.fingerprint, record.owner) == ("", "ada")


def product_of_era(era: int) -> Delivery:
    return Delivery("cap", {"cap": first_revision(era)}, f"era {era}", 1, era=era)


def record_after_loss(old: dict[str, bytes], *products: Delivery) -> JobRecord:
    disks = {str(number): Remains(its.era, {}, {"a": its}) for number, its in enumerate(products)}
    records = records_after_loss(old, "0", disks, small(), 9000.0, 9000.0)
    assert LIVE + "a" in records
    return decode_record(records[JOB + "a"])


def records_of(stage: Stage) -> dict[str, bytes]:
    return {entry.key: entry.value for entry in stage.world.cluster.changed("", 0)}


def test_a_job_under_way_is_not_given_the_product_of_a_job_that_an_earlier_loss_forgot(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain("b"))
    stage.until("captured")
    lose_the_records(stage)
    until_admitted(stage, "a", not_before_s=3600)
    own = product_of_era(stage.record("a").era)
    assert record_after_loss(records_of(stage), product_of_era(0)).status == "failed"
    assert record_after_loss(records_of(stage), own, product_of_era(0)).delivery == own


@pytest.mark.parametrize("is_large", [False, True])
def test_a_forgotten_product_on_a_site_s_old_disk_does_not_keep_out_the_next_of_its_key(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_large: bool
) -> None:
    if is_large:
        monkeypatch.setattr("overfly.model.fleets.fleet.LARGE_REAL_MB", 0)
    stage = Stage(tmp_path, chain(deadline_s=3 * 3600))
    stage.until("booked")
    forgotten = Delivery("cap", {"cap": 1}, hashlib.sha256(b"old").hexdigest(), 1)
    sites = [stage.world.machines[site] for site in stage.world.fleet.sites]
    for site in sites:
        assert put_product(site.disk, "a", forgotten, lambda _: b"old")
    stage.run(6 * 3600)
    delivery = stage.record("a").delivery
    assert delivery and stage.record("a").ended_s < stage.record("a").due_s
    assert sum(site.core.products.shelf.has("a", delivery) for site in sites) >= 2


@pytest.mark.parametrize("parts", [None, Parts(2, 6)])
def test_of_two_products_of_one_key_on_disks_that_come_back_neither_is_destroyed(
    tmp_path: Path, parts: Parts | None
) -> None:
    """The key goes to the one that comes first, though the other's job was the later."""
    stage = Stage(tmp_path, chain("b"), shape="dense")
    world, products = stage.world, {0: b"before", 5: b"later!"}
    stage.until("delivered")
    lose_the_records(stage)
    sites = product_sites_in_order("a", world.fleet.sites, world.fleet.sites, ())[:2]
    for site, (era, data) in zip(sites, products.items(), strict=True):
        disk, sha256 = MemoryDisk(), hashlib.sha256(data).hexdigest()
        put_product(disk, "a", replace(product_of_era(era), sha256=sha256, parts=parts), BytesIO(data).read)
        disk.sync()
        world.machines[site].kill()
        world.restart(site, disk)
        world.cluster.settle()
        stage.run(3 * 3600)
        assert stage.record("a").delivery.attempts == product_of_era(0).attempts
    assert world.machines[sites[1]].core.products.shelf.has("a", stage.record("a").delivery)
    assert reclaimed(stage, sites[1], tmp_path) == products[5]


def test_a_product_that_cannot_be_read_as_it_makes_way_can_be_reclaimed_later(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("b"))
    site = stage.world.machines[stage.leader()]
    old, new = (
        replace(product_of_era(0), sha256=hashlib.sha256(data).hexdigest()) for data in (b"old", b"new")
    )
    put_product(site.disk, "a", old, BytesIO(b"old").read)

    def fail(*_: str) -> bytes:
        raise Unreadable("Input/output error")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(site.disk, "get", fail)
        site.core.products.shelf.put("a", new, 0, b"new", "oregon")
    assert reclaimed(stage, stage.leader(), tmp_path) == b"old"


@pytest.mark.parametrize("parts", [None, Parts(2, 6)])
@pytest.mark.parametrize("later_era", [0, 5])
def test_each_of_the_products_that_have_made_way_at_one_site_can_be_reclaimed(
    tmp_path: Path, parts: Parts | None, later_era: int
) -> None:
    """Across a restore, two jobs of one key may even have the same attempts."""
    stage = Stage(tmp_path, chain("b"))
    site = stage.world.machines[stage.leader()]
    sums = {data: hashlib.sha256(data).hexdigest() for data in (b"first!", b"second", b"latest")}
    for era, (data, sha256) in zip((0, later_era, 9), sums.items(), strict=True):
        delivery = replace(product_of_era(era), sha256=sha256, parts=parts)
        site.core.products.shelf.put("a", delivery, 0, data, "oregon")
        put_product(site.disk, "a", delivery, BytesIO(data).read)
    given = reclaimed(stage, stage.leader(), tmp_path)
    (other,) = {b"first!", b"second"} - {given}
    command = ["reclaim", "a", str(tmp_path / stage.leader()), "--out"]
    assert sums[other] in CliRunner().invoke(app, [*command, str(tmp_path / "given")]).output
    CliRunner().invoke(app, [*command, str(tmp_path / "other"), "--sha256", sums[other]])
    assert (tmp_path / "other").read_bytes() == other


@pytest.mark.parametrize("era", [0, 5])
def test_an_end_from_before_a_loss_does_not_keep_out_a_later_job_s_empty_command(
    tmp_path: Path, era: int
) -> None:
    """A repair sends such a command to a satellite that it has taken all the work from."""
    stage = Stage(tmp_path, chain(not_before_s=5000), shape="dense")
    node = stage.until("ordered")["node"]
    assert stage.ask(stage.leader(), "cancel", "a").code == 200
    stage.run(4 * 3600)
    command = Command("a", 2, (), (), {}, "ortho", stage.now_s + 9000, {}, era=era)
    stage.world.machines[node].core.obey(Execute(command))
    assert bool(stage.all("ordered", revision=2)) == bool(era)


def test_late_word_about_a_forgotten_job_harms_no_later_job_of_its_key(tmp_path: Path) -> None:
    """The forgotten job's last command and its end reach every node again and again."""
    stage = Stage(tmp_path, chain("b"), shape="dense")
    stage.until("delivered")
    lose_the_records(stage)
    until_admitted(stage, "a")
    fleet, forgotten = stage.world.fleet, Command("a", 7, (), (), {}, "ortho", stage.now_s + 9000, {})
    while not stage.record("a").ended:
        for name, machine in stage.world.machines.items():
            if fleet.is_station(name):
                machine.core.handle(Ended("a", None))
            elif "a" in machine.core.jobs():
                machine.core.obey(Execute(forgotten))
                machine.core.obey(EndJobs((forgotten.job_id,)))
        stage.run(30)
    assert stage.record("a").status == "delivered" and not stage.all("replanned", job="a")


def test_a_satellite_drops_a_forgotten_job_s_command_for_that_of_a_later_job_of_its_key(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=5000), shape="dense")
    node = stage.until("ordered")["node"]
    stage.world.machines[node].core.obey(Execute(Command("a", 9, (), (), {}, "ortho", 9e4, {})))
    lose_the_records(stage)
    until_admitted(stage, "a", not_before_s=5000 - stage.now_s)
    stage.until("delivered")
    assert stage.all("ordered", node=node)[-1]["revision"] == stage.all("booked")[-1]["revision"]
    assert not stage.all("replanned")


def test_a_job_that_was_upgraded_after_a_loss_gets_nothing_of_a_forgotten_job_of_its_key(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """An upgrade puts both jobs in the first era, and only their attempts tell them apart."""
    stage = Stage(tmp_path, chain())
    stage.until("captured")
    monkeypatch.setattr("overfly.ground.records.loss.next_era", lambda *_: 0)
    lose_the_records(stage)
    stage.run(3 * 3600)
    assert any(stage.world.machines[site].core.store.jobs for site in stage.world.fleet.sites)
    for module in ("model.jobs.plan", "planning.assembly"):
        monkeypatch.setattr(f"overfly.{module}.first_revision", lambda _: 50_001)
    admitted_s = stage.now_s
    until_admitted(stage, "a", lon=40)
    assert record_after_loss(records_of(stage), product_of_era(0)).status == "failed"
    (capture,) = stage.all("captured", attempt=stage.until("delivered")["attempts"]["cap"])
    assert capture["t"] > admitted_s
