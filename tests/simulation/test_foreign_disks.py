"""A site comes up on a disk with another fleet's archive. Nobody answers from that, and nothing of it is deleted."""

import re
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.records.archive import ArchivedJob, Segment, append_segment
from overfly.ground.records.loss import Remains, dispute, found_again, records_after_loss, remains_in
from overfly.ground.records.schema import HEAD, JOB, SEGMENT, Head, digest_key, encode
from overfly.model import codec
from overfly.model.listing import Query
from overfly.model.ports import SEGMENTS
from overfly.simulation.disk import MemoryDisk
from tests.fleets import small
from tests.simulation.stage import Stage, chain
from tests.simulation.test_accepted_loss import (
    archive_of,
    head_after_loss,
    lose_the_records,
    product_of_era,
    until_admitted,
)
from tests.simulation.test_archive import at_desk, until_archived

THEIRS = [Segment(n, (ArchivedJob(n, found_again(f"r{n}", None, 1)[0], b""),)) for n in (1, 2, 3)]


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


def without_digests(disk: MemoryDisk) -> MemoryDisk:
    """Return the disk as an earlier version would have left it."""
    for bucket in (SEGMENTS, "archived by key"):
        for key, label in list(disk.labels(bucket)):
            disk.relabel(bucket, key, codec.encode(codec.decode(label, list)[:3]))
    disk.sync()
    return disk


def answers_only_for_its_own(stage: Stage) -> None:
    stage.run(1800)
    for site in stage.world.fleet.sites:
        assert [stage.ask(site, "status", key).code for key in ("a", "r1", "r3")] == [200, 404, 404]
        assert [job.key for job in at_desk(stage, site, "list_jobs", Query()).jobs] == ["a"]


@pytest.mark.parametrize("case", ["running", "upgraded", "records lost"])
def test_another_fleets_archive_is_neither_served_nor_spread(tmp_path: Path, case: str) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    world, (first, *others) = stage.world, stage.world.fleet.sites
    disks = {first: foreign_disk()} | {site: world.machines[site].disk.after_crash() for site in others}
    if case == "running":
        restart(stage, {first: disks[first]})
    elif case == "upgraded":
        digests = [entry.key for entry in world.cluster.changed("digest/", 0)]
        type(world.cluster).commit(world.cluster, {}, {}, digests)
        restart(stage, {site: without_digests(disk) for site, disk in disks.items()})
    else:
        lose_the_records(stage, disks)
    answers_only_for_its_own(stage)
    disk = world.machines[first].disk
    kept = [disk.get("segments set aside", key) for key, _ in disk.labels("segments set aside")]
    assert kept == [segment.encoded() for segment in THEIRS]
    for site in others:
        restart(stage, {site: MemoryDisk()})
        answers_only_for_its_own(stage)


@pytest.mark.parametrize("older", ["theirs", "ours", "all"])
def test_at_an_accepted_loss_most_disks_outvote_another_fleets_whichever_version_wrote_them(
    tmp_path: Path, older: str
) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    world, (first, *others) = stage.world, stage.world.fleet.sites
    disks = {first: foreign_disk()} | {site: world.machines[site].disk.after_crash() for site in others}
    for site in {"theirs": [first], "ours": others, "all": disks}[older]:
        without_digests(disks[site])
    lose_the_records(stage, disks)
    answers_only_for_its_own(stage)


@pytest.mark.parametrize("left", ["digest", "segment"])
def test_at_an_accepted_loss_the_records_outvote_older_disks_of_another_fleet(left: str) -> None:
    own, disk = Segment(1, (ArchivedJob(1, found_again("a", None, 1)[0], b""),)), MemoryDisk()
    old = {HEAD: encode(Head(1))}
    if left == "digest":
        append_segment(disk, own)
        old[digest_key(1, 0.0)] = own.digest()
    else:
        old[SEGMENT + "1"] = own.encoded()
    disks = without_digests(foreign_disk()), without_digests(foreign_disk()), disk
    records = records_after_loss(old, [remains_in(disk.labels) for disk in disks], small(), 90.0)
    head = codec.decode(records[HEAD], Head)
    assert (head.count, head.given_up, records[digest_key(1, 0.0)]) == (1, (), own.digest())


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
    for segment in (THEIRS[0], replace(THEIRS[2], number=2, era=50.0)):
        append_segment(disk, segment)
    restart(stage, {stage.world.fleet.sites[0]: disk})
    answers_only_for_its_own(stage)
    lose_the_records(stage)
    answers_only_for_its_own(stage)


def sides(old: dict[str, bytes], *disks: Remains) -> tuple[str, ...] | None:
    """Return who would displace whom, of the sites x, y and z. The first has the records."""
    reason = dispute(old, "x", dict(zip("xyz", disks, strict=True)))
    return (
        re.findall(r"folders of (.*) would displace jobs in those of (.*?)\.", reason)[0] if reason else None
    )


EMPTY = Remains({}, {})


@pytest.mark.parametrize("old", [{}, {HEAD: encode(Head(1))}], ids=["no records", "records"])
def test_one_disk_of_a_fleet_that_accepted_a_loss_does_not_displace_the_archive(
    old: dict[str, bytes],
) -> None:
    own, theirs = archive_of("own"), archive_of("theirs", era=50.0)
    assert sides(old, own, own, theirs) == ("z", "x, y")
    assert sides(old, own, theirs, theirs) == ("y, z", "x")
    assert sides(old, own, own, EMPTY) is sides({}, EMPTY, EMPTY, theirs) is None


def test_one_disk_of_a_fleet_that_accepted_no_loss_is_outvoted() -> None:
    own, theirs = archive_of("own"), archive_of("theirs")
    assert sides({HEAD: encode(Head(1))}, own, own, theirs) is None
    assert head_after_loss(Head(1), own, own, theirs).includes(1, 0.0)
    assert sides({}, own, EMPTY, theirs) == ("x", "z")


def test_a_disk_from_before_a_restore_does_not_displace_the_restored_archive() -> None:
    """The restore has put the same job in a segment of era 0."""
    restored, earlier = archive_of("a"), archive_of("a", number=2, era=50.0)
    assert sides({}, restored, restored, earlier) == ("z", "x, y")


def test_records_from_before_a_restore_do_not_displace_the_restored_archive() -> None:
    restored, earlier = archive_of("a", "b"), archive_of("a")
    old = {HEAD: encode(Head(1)), digest_key(1, 0.0): earlier.segments[1].digest}
    assert sides(old, earlier, restored, restored) == ("x", "y, z")
    assert sides(old, earlier, restored, EMPTY) == ("x", "y")
    assert sides(old, earlier, earlier, restored) is None


def test_a_loss_that_the_records_do_not_know_of_displaces_nothing_of_theirs() -> None:
    record = found_again("a", product_of_era(0), 0)[0]
    assert sides({HEAD: encode(Head(1))}, EMPTY, EMPTY, archive_of("b", era=50.0)) == ("z", "x")
    assert sides({JOB + "a": encode(record)}, EMPTY, EMPTY, Remains({}, {"a": product_of_era(5)})) == (
        "z",
        "x",
    )


def test_a_product_from_after_an_unknown_loss_displaces_no_job_of_its_key() -> None:
    earlier, later = (Remains({}, {"a": product_of_era(era)}) for era in (0, 5))
    for own in (archive_of("a"), earlier):
        assert sides({}, own, own, later) == ("z", "x, y")
    assert sides({}, replace(earlier, lost_s=4.0), later, later) is None


def test_an_old_disk_is_no_cause_for_dispute_if_it_only_lags_or_the_records_know_better() -> None:
    first, second = archive_of("a"), archive_of("b", number=2, era=50.0)
    assert sides({}, first, EMPTY, Remains(first.segments | second.segments, {})) is None
    latest = {HEAD: encode(Head(1).after_loss((), 70.0))}
    assert sides(latest, first, first, archive_of("b", era=50.0)) is None


def test_a_refusal_says_which_side_is_older_since_moving_the_other_aside_would_drop_the_later_jobs() -> None:
    first, second = archive_of("a"), archive_of("b", number=2, era=50.0)
    newer = Remains(first.segments | second.segments, {}, lost_s=50.0)
    reason = dispute({HEAD: encode(Head(1))}, "x", {"x": first, "y": newer, "z": newer}) or ""
    assert "the side to move is that of x," in reason
    assert "the side to move" not in (dispute({}, "x", {"x": first, "y": EMPTY, "z": archive_of("c")}) or "")


def test_a_refusal_says_to_bring_the_fleet_s_own_old_folder_back_since_it_may_have_a_last_copy() -> None:
    old_disk = replace(archive_of("a"), products={"a": product_of_era(0)})
    newer = Remains(old_disk.segments | archive_of("b", number=2, era=50.0).segments, {})
    reason = dispute({HEAD: encode(Head(1))}, "x", {"x": old_disk, "y": newer, "z": newer}) or ""
    assert "put them back once the fleet serves" in reason
    assert "Keep the folder that each replaces" in reason
    assert "`/readyz` answers 200 at every site before each" in reason
