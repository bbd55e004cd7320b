"""Old jobs leave the replicated records, and every site still answers for them, or says that it cannot."""

from pathlib import Path
from typing import Any
from unittest.mock import AsyncMock

import pytest

from overfly.ground.products import scrubber, sweep
from overfly.ground.products.shelf import Shelf
from overfly.ground.records import archive, archiver, catalogue
from overfly.ground.records.schema import JOB, LIVE, SEGMENT
from overfly.model.calls.listing import Query
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.errors import Unavailable
from overfly.model.ports import PRODUCTS
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission
from tests.simulation.stage import STEP_S, Stage, chain

ADA = Principal("ada", "analyst")


def at_desk(stage: Stage, site: str, call: str, what: object, who: Principal = FIRST_OPERATOR) -> Any:
    answer = getattr(stage.world.machines[site].core.service, call)(what, who)
    while not answer.done:
        stage.world.timeline.run_until(stage.now_s + STEP_S)
    return answer.result()


def until_archived(stage: Stage, jobs: int = 1) -> None:
    while sum(event["jobs"] for event in stage.all("archived")) < jobs:
        stage.until("archived")
    stage.run(10)
    assert stage.world.cluster.scan(JOB, "", 1) == stage.world.cluster.scan(SEGMENT, "", 1) == []


def test_an_archived_job_answers_as_before_after_two_of_five_disks_are_lost_twice(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    sites = stage.world.fleet.sites
    stage.until("delivered")
    history, product = at_desk(stage, sites[0], "history", "a"), stage.ask(sites[0], "product", "a").body
    until_archived(stage)
    product_sites = stage.world.machines[sites[0]].core.membership.product_sites("a")
    for pair in (product_sites[0:3:2], product_sites[1:4:2], product_sites[4:]):
        stage.strike("dropout", *pair, for_s=100)
        stage.run(1800)
    for site in sites:
        assert stage.ask(site, "status", "a").record == history.record
        assert stage.ask(site, "product", "a").body == product
        assert stage.ask(site, "submit", "a", chain()).code == 200
        assert "is taken" in stage.ask(site, "submit", "a", chain(size_mb=5)).reason
        assert stage.ask(site, "cancel", "a").code == 409
        assert stage.ask(site, "status", "b").code == 404
        assert at_desk(stage, site, "history", "a") == history
    stage.keeps_every_promise()


@pytest.mark.parametrize("kind", ["dropout", "rollback"])
def test_a_site_that_cannot_complete_its_archive_is_not_sure(tmp_path: Path, kind: str) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    site = stage.world.fleet.sites[-1]
    age_s = 1500 if kind == "rollback" else None
    stage.inject(Fault(stage.now_s + 1500, kind, site, for_s=20, age_s=age_s))
    struck_s = stage.now_s + 1500
    until_archived(stage)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("overfly.ground.records.archive.Archive.read", lambda *_: None)
        stage.run(struck_s + 600 - stage.now_s)
        assert stage.world.cluster.answers(site)
        assert stage.ask(site, "status", "a").code == 503
        assert stage.ask(site, "submit", "a", chain()).code == 200  # the leader knows
        stage.world.machines[stage.leader()].core.archive.count = 0
        assert stage.ask(site, "submit", "a", chain()).code == 503
        assert at_desk(stage, site, "list_jobs", Query()).code == 503
    assert stage.ask(site, "status", "a").record.status == "delivered"


def test_an_archive_that_no_site_has_is_reported_and_one_backup_brings_it_back(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    away, *holders = stage.world.fleet.sites
    stage.strike("pause", away, for_s=7200)
    until_archived(stage)
    backup = stage.world.machines[holders[0]].disk.after_crash()
    stage.strike("dropout", *holders, for_s=100)
    stage.run(3 * 3600)
    assert len(stage.all("failure", kind="archive_lost")) == 3
    assert stage.all("failure", kind="product_lost") == []  # Nobody knows any more that there was one.
    assert {stage.ask(away, "status", key).code for key in "ab"} == {503}
    stage.world.machines[holders[0]].kill()
    stage.world.restart(holders[0], backup)
    stage.world.cluster.settle()
    stage.run(1800)
    assert [stage.ask(away, "product", key).code for key in "ab"] == [200, 404]


def test_a_segment_stays_in_the_records_until_most_disks_have_it(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    with pytest.MonkeyPatch.context() as patch:
        for site in stage.world.fleet.sites[2:]:
            archive = stage.world.machines[site].core.archive
            patch.setattr(archive, "_take_next", fail_to_fetch)
        stage.until("archived")
        stage.run(3600)
        assert stage.world.cluster.scan(SEGMENT, "", 1)
    stage.keeps_every_promise()


async def fail_to_fetch() -> None:
    raise Unavailable


def test_bad_bytes_in_the_archive_or_in_an_old_product_are_replaced(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    site = stage.world.machines["oregon"].core.membership.product_sites("a")[0]
    disk = stage.world.machines[site].disk

    def blobs() -> list[tuple[str, str, bytes, bytes]]:
        buckets = ("segments", PRODUCTS)
        return [(s, key, label, disk.get(s, key)) for s in buckets for key, label in disk.labels(s)]

    whole = blobs()
    for bucket, key, label, data in whole:
        disk.put(bucket, key, label, data[:-1] + bytes([data[-1] ^ 1]))
    stage.run(scrubber.ROUND_S + 300)
    assert blobs() == whole


def test_every_copy_of_a_product_is_read_within_two_hours_however_much_is_archived(
    tmp_path: Path, monkeypatch: Any
) -> None:
    """It is read once in that time, and no more."""
    monkeypatch.setattr(archiver, "SEGMENT_JOBS", 1)
    monkeypatch.setattr(sweep, "_BATCH", 2)
    stage = Stage(tmp_path, *(chain(f"j{i}", size_mb=100, lon=30 * i) for i in range(6)))
    until_archived(stage, 6)
    stage.run(sweep.SWEEP_S - stage.now_s % sweep.SWEEP_S + 600)
    read, original = [], Shelf.read
    monkeypatch.setattr(Shelf, "read", lambda self, key, *a: read.append(key) or original(self, key, *a))
    stage.run(sweep.SWEEP_S)
    copies = [key for machine in stage.world.machines.values() for key, _ in machine.disk.labels(PRODUCTS)]
    assert sorted(read) == sorted(copies) and len(set(read)) == 6


def test_lists_and_changes_span_the_records_and_the_archive(tmp_path: Path, monkeypatch: Any) -> None:
    monkeypatch.setattr(archiver, "SEGMENT_JOBS", 2)
    monkeypatch.setattr(catalogue, "MAX_SCANNED", 3)
    jobs = [
        chain(f"j{i}", size_mb=100, lon=25 * i, priority="urgent" if i % 3 else "routine") for i in range(7)
    ]
    stage = Stage(tmp_path, *jobs, gap_s=900)
    sites, cursor, seen = stage.world.fleet.sites, 0, {}

    def listed(site: str, who: Principal = FIRST_OPERATOR, **filters: Any) -> list[str]:
        keys, after = [], ""
        while after is not None:
            page = at_desk(stage, site, "list_jobs", Query(after=after, limit=2, **filters), who)
            keys, after = keys + [job.key for job in page.jobs], page.next
        return keys

    def follow(site: str, cursor: int, seen: dict[str, Any]) -> int:
        while True:
            found = at_desk(stage, site, "changes", cursor)
            for change in found.changes:
                assert change.cursor > cursor and not (change.job.key in seen and seen[change.job.key].ended)
                cursor, seen[change.job.key] = change.cursor, change.job
            cursor = found.cursor
            if not found.more:
                return cursor

    stage.run(250)
    assert at_desk(stage, sites[0], "submit", chain("hers", not_before_s=20_000), ADA).code == 201
    for turn in range(30):
        stage.run(300)
        site = sites[turn % 3]
        cursor = follow(site, cursor, seen)
        assert listed(site) == sorted(seen, key=lambda key: -seen[key].submitted_s)
    assert len(stage.all("archived")) > 2 and stage.world.cluster.scan(JOB, "", 1)
    late: dict[str, Any] = {}
    follow(sites[4], 0, late)
    assert late == seen == {record.key: record for record in stage.records()}
    assert listed(sites[3], priority="routine", statuses=frozenset(["delivered"])) == ["j6", "j3", "j0"]
    assert listed(sites[3], since_s=seen["j2"].submitted_s, until_s=seen["j4"].submitted_s) == ["j3", "j2"]
    assert listed(sites[3], ADA) == listed(sites[3], owner="ada") == ["hers"]
    assert {change.job.key for change in at_desk(stage, sites[3], "changes", 0, ADA).changes} <= {"hers"}
    assert at_desk(stage, sites[3], "list_jobs", Query(owner=""), ADA).code == 403
    assert at_desk(stage, sites[3], "history", "j0", ADA).code == 403


@pytest.mark.parametrize("is_archived", [False, True], ids=["in the records", "in the archive"])
def test_changes_omit_none_of_the_jobs_that_ended_in_one_commit(
    tmp_path: Path, monkeypatch: Any, is_archived: bool
) -> None:
    monkeypatch.setattr(archiver, "SEGMENT_JOBS", 3)
    monkeypatch.setattr(catalogue, "MAX_SCANNED", 4)
    keys = [f"j{i}" for i in range(12)]
    stage = Stage(tmp_path, *(chain(key, size_mb=100, not_before_s=20_000) for key in keys))
    stage.run(600)
    site = stage.leader()
    for key in keys:
        stage.world.machines[site].core.service.cancel(key, FIRST_OPERATOR)
    stage.run(60)
    assert len({entry.revision for entry in stage.world.cluster.scan(JOB, "", 100)}) <= 2
    if is_archived:
        until_archived(stage, len(keys))
    answers = [at_desk(stage, site, "changes", 0)]
    while answers[-1].more:
        answers.append(at_desk(stage, site, "changes", answers[-1].cursor))
    assert sorted(change.job.key for answer in answers for change in answer.changes) == sorted(keys)


@pytest.mark.parametrize(("per_read", "reads"), [(archive.SEGMENTS_PER_READ, 1), (2, 3)])
def test_a_watcher_catches_up_on_many_segments_with_each_read(
    tmp_path: Path, monkeypatch: Any, per_read: int, reads: int
) -> None:
    monkeypatch.setattr(archiver, "SEGMENT_JOBS", 1)
    monkeypatch.setattr(archive, "SEGMENTS_PER_READ", per_read)
    keys = [f"j{i}" for i in range(6)]
    stage = Stage(tmp_path, *(chain(key, size_mb=100, not_before_s=20_000) for key in keys))
    stage.run(600)
    for key in keys:
        stage.ask(stage.leader(), "cancel", key)
    until_archived(stage, len(keys))
    found, cursor = list[str](), 0
    for _ in range(reads):
        assert len(found) < len(keys)
        answer = at_desk(stage, "oregon", "changes", cursor)
        found, cursor = found + [change.job.key for change in answer.changes], answer.cursor
    assert found == keys


def test_a_history_tells_what_ran_where_and_why_the_plan_changed(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    lost = stage.until("captured")["node"]
    stage.strike("dropout", lost, for_s=3 * 3600)
    stage.until("replanned")
    stage.until("saved", attempt=stage.plan("a").tasks[0].output.attempt)
    while (history := at_desk(stage, "oregon", "history", "a")).tasks[0].reported_end_s is None:
        stage.run(30)
    assert not history.record.ended
    until_archived(stage)
    history = at_desk(stage, "oregon", "history", "a")
    assert [step.id for step in history.job.steps] == ["cap", "mask", "ortho", "out"]
    assert [chapter.cause for chapter in history.revisions[:2]] == ["admitted", "plan_broken"]
    assert lost in history.revisions[1].about
    capture = stage.all("captured", attempt=history.tasks[0].attempt)[0]
    assert (history.tasks[0].node, history.tasks[0].reported_end_s) == (
        capture["node"],
        pytest.approx(capture["t"], abs=1),
    )
    down = [s for s in history.transfers if stage.world.fleet.is_station(s.route[-1].to)]
    assert sum(s.size_mb for s in down) == pytest.approx(history.record.delivery.size_mb)


class WithACancelledJob(Stage):
    def __init__(self, folder: Path) -> None:
        lines = [Submission(200, chain(not_before_s=30_000), 400), Submission(600, chain("b"))]
        super(Stage, self).__init__(folder, "five-sites", lines)


def test_a_cancelled_job_whose_satellites_have_no_route_holds_up_no_archiving(tmp_path: Path) -> None:
    stage = WithACancelledJob(tmp_path)
    stage.until("booked")
    records, fleet = stage.world.cluster, stage.world.fleet
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("overfly.ground.uplink.CommandRouter.route", lambda *_: None)
        stage.until("delivered")
        stage.run(2 * 3600)
    assert sum(event["jobs"] for event in stage.all("archived")) == 2 and records.scan(LIVE, "", 1)

    with pytest.MonkeyPatch.context() as patch:  # A new leader takes that plan over without the archive.
        patch.setattr("overfly.ground.records.archive.Archive.follow", AsyncMock(side_effect=Unavailable))
        stage.strike("reboot", stage.leader(), for_s=100)
        stage.run(600)
    assert len(stage.all("cancelled")) == 2
    stage.run(2 * 3600)
    assert records.scan(LIVE, "", 1) == records.scan("draining/", "", 1) == []
    assert stage.ask(fleet.sites[0], "status", "a").record.status == "cancelled"
    stage.keeps_every_promise()


def test_a_cancelled_job_gives_up_its_plan_once_its_satellites_have_routes_again(tmp_path: Path) -> None:
    stage = WithACancelledJob(tmp_path)
    stage.until("booked")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("overfly.ground.uplink.CommandRouter.route", lambda *_: None)
        stage.until("cancelled")
    stage.run(3 * 3600)
    assert stage.world.cluster.scan(LIVE, "", 1) == []
    stage.keeps_every_promise()


def test_whoever_joins_a_team_keeps_their_earlier_jobs_and_no_mate_gains_them(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    site, (member, mate) = stage.leader(), (Principal(name, "analyst", team="t") for name in ("ada", "eve"))
    for key, who in ("hers", ADA), ("ours", member):
        assert at_desk(stage, site, "submit", chain(key), who).code == 201
        stage.run(10)

    def listed(who: Principal, **query: Any) -> list[str]:
        return [job.key for job in at_desk(stage, site, "list_jobs", Query(**query), who).jobs]

    def repeated(key: str) -> list[int]:
        return [at_desk(stage, site, "submit", chain(key), who).code for who in (mate, member)]

    assert listed(member) == ["ours", "hers"]
    assert (repeated("hers"), repeated("ours")) == ([409, 200], [200, 200])
    until_archived(stage, 3)
    assert (repeated("hers"), repeated("ours")) == ([409, 200], [200, 200])
    assert (listed(member), listed(member, owner="ada"), listed(mate)) == (
        ["ours", "hers"],
        ["hers"],
        ["ours"],
    )
    assert at_desk(stage, site, "list_jobs", Query(owner="ada"), mate).code == 403
    for call in "status", "product", "delete_product":
        assert [at_desk(stage, site, call, "hers", who).code for who in (mate, member)] == [403, 200]


def test_lists_and_changes_are_bounded_in_bytes_and_omit_nothing(tmp_path: Path, monkeypatch: Any) -> None:
    monkeypatch.setattr(catalogue, "CHANGES_BYTES", 1)
    monkeypatch.setattr(catalogue, "PAGE_BYTES", 1)
    stage = Stage(tmp_path, *(chain(key, size_mb=100, not_before_s=20_000) for key in "abc"), gap_s=100)
    stage.run(600)
    site = stage.leader()
    answers, pages = [at_desk(stage, site, "changes", 0)], [at_desk(stage, site, "list_jobs", Query())]
    while answers[-1].more:
        answers.append(at_desk(stage, site, "changes", answers[-1].cursor))
    while pages[-1].next:
        pages.append(at_desk(stage, site, "list_jobs", Query(after=pages[-1].next)))
    assert [[it.job.key for it in answer.changes] for answer in answers if answer.changes] == [
        ["a"],
        ["b"],
        ["c"],
    ]
    assert [[job.key for job in page.jobs] for page in pages] == [["c"], ["b"], ["a"]]
