"""A site comes up on a disk with another fleet's archive. Nobody answers from that, and nothing of it is deleted."""

import hashlib
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.products.parts import put_product
from overfly.ground.records.archive import UNVOUCHED, ArchivedJob, Segment, append_segment, note_era
from overfly.ground.records.carrying_over import found_again
from overfly.model.calls.listing import Query
from overfly.model.errors import Refused
from overfly.model.identity import JobId
from overfly.model.jobs.job import Delivery
from overfly.simulation.disk import MemoryDisk
from tests.simulation.stage import Stage, chain
from tests.simulation.test_accepted_loss import lose_the_records, until_admitted
from tests.simulation.test_archive import at_desk, until_archived

THEIRS = [
    Segment(n, (ArchivedJob(n, found_again(JobId(f"r{n}", 0), None, 1).record, b""),)) for n in (1, 2, 3)
]


def foreign_disk() -> MemoryDisk:
    disk = MemoryDisk()
    for segment in THEIRS:
        append_segment(disk, segment)
    return disk


def restart(stage: Stage, disks: dict[str, MemoryDisk]) -> None:
    for site, disk in disks.items():
        stage.world.machines[site].kill()
        stage.world.restart(site, disk)
    stage.world.cluster.settle()


def forget_the_digest(stage: Stage) -> bytes:
    """Leave the records as an upgrade from format 1 does, and return the digest that they had."""
    cluster = stage.world.cluster
    (before,) = cluster.changed("digest/", 0)
    type(cluster).commit(cluster, {}, {before.key: UNVOUCHED}, ["segment/1"])
    return before.value


def answers_only_for_its_own(stage: Stage) -> None:
    stage.run(1800)
    for site in stage.world.fleet.sites:
        assert [stage.ask(site, "status", key).code for key in ("a", "r1", "r3")] == [200, 404, 404]
        assert [job.key for job in at_desk(stage, site, "list_jobs", Query()).jobs] == ["a"]


@pytest.mark.parametrize("case", ["running", "upgraded", "records lost"])
@pytest.mark.parametrize("place", [0, -1])
def test_another_fleets_archive_is_neither_served_nor_spread(tmp_path: Path, case: str, place: int) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    world, others = stage.world, list(stage.world.fleet.sites)
    first = others.pop(place)
    disks = {first: foreign_disk()} | {site: world.machines[site].disk.after_crash() for site in others}
    if case == "records lost":
        with pytest.raises(Refused, match="would displace"):
            lose_the_records(stage, disks)
        lose_the_records(stage, disks | {first: MemoryDisk()})
    if case == "upgraded":
        forget_the_digest(stage)
    restart(stage, disks if case == "upgraded" else {first: disks[first]})
    answers_only_for_its_own(stage)
    disk = world.machines[first].disk
    kept = [disk.get("segments set aside", key) for key, _ in disk.labels("segments set aside")]
    assert kept == [segment.encoded() for segment in THEIRS]
    for site in others:
        restart(stage, {site: MemoryDisk()})
        answers_only_for_its_own(stage)


def test_a_segment_that_only_another_fleet_has_counts_as_lost(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    sites = stage.world.fleet.sites
    restart(stage, {site: foreign_disk() for site in sites})
    stage.until("failure", kind="archive_lost")
    assert {stage.ask(site, "status", key).code for site in sites for key in ("a", "r1")} == {503}


def test_a_fleet_with_no_archive_yet_does_not_answer_from_anothers(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    restart(stage, {stage.world.fleet.sites[-1]: foreign_disk()})
    answers_only_for_its_own(stage)
    until_archived(stage)
    answers_only_for_its_own(stage)


def test_a_segment_that_only_another_history_gave_up_does_not_count_here(tmp_path: Path) -> None:
    """So it is with a disk from before a restore, whose earlier segments are the restored ones."""
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    site = stage.world.fleet.sites[0]
    disk = stage.world.machines[site].disk.after_crash()
    append_segment(disk, Segment(2, ()))
    restart(stage, {site: disk})
    until_admitted(stage, "b")
    stage.until("archived")
    for _ in range(20):
        assert stage.ask(site, "status", "b").code == 200
        stage.run(1)


def test_what_a_foreign_disk_sealed_after_its_own_loss_does_not_come_back_at_the_next(tmp_path: Path) -> None:
    stage, disk = Stage(tmp_path, chain()), MemoryDisk()
    until_archived(stage)
    note_era(disk, 50)
    for segment in (THEIRS[0], replace(THEIRS[2], number=2)):
        append_segment(disk, segment)
    restart(stage, {stage.world.fleet.sites[0]: disk})
    answers_only_for_its_own(stage)
    lose_the_records(stage)
    answers_only_for_its_own(stage)


def test_segments_that_only_go_beyond_the_records_stay_since_the_records_may_be_old(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    site = stage.world.fleet.sites[-1]
    restart(stage, {site: foreign_disk()})
    assert stage.ask(site, "status", "r1").code in (404, 503)
    stage.run(300)
    assert not stage.all("archived") and len(list(stage.world.machines[site].disk.labels("segments"))) == len(
        THEIRS
    )


def test_a_digest_that_the_records_lack_comes_from_a_site_that_has_the_segment(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    world, (first, *others) = stage.world, stage.world.fleet.sites
    digest = forget_the_digest(stage)
    restart(stage, {site: world.machines[site].disk.after_crash() for site in others} | {first: MemoryDisk()})
    answers_only_for_its_own(stage)
    assert [entry.value for entry in world.cluster.changed("digest/", 0)] == [digest]


def test_of_two_archives_that_as_many_sites_have_neither_is_vouched_for(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    world, (first, second, *others) = stage.world, stage.world.fleet.sites
    forget_the_digest(stage)
    disks = {first: foreign_disk(), second: world.machines[second].disk.after_crash()}
    restart(stage, disks | {site: MemoryDisk() for site in others})
    stage.until("failure", kind="archive_lost")
    assert {stage.ask(site, "status", key).code for site in world.fleet.sites for key in ("a", "r1")} == {503}


def test_a_product_of_a_later_era_than_the_records_gets_no_record(tmp_path: Path) -> None:
    """It would spread to other disks, and each of those would then keep the next loss from being accepted."""
    stage, disk = Stage(tmp_path, chain()), MemoryDisk()
    stage.until("delivered")
    lose_the_records(stage)
    theirs = Delivery("cap", {"cap": 1}, hashlib.sha256(b"theirs").hexdigest(), 1, era=10**9)
    assert put_product(disk, "r1", theirs, lambda _: b"theirs")
    disk.sync()
    restart(stage, {stage.world.fleet.sites[0]: disk})
    answers_only_for_its_own(stage)
