"""A product that its owner deletes, or that expires, is gone at every site for good, and its key stays taken."""

import math
from functools import partialmethod
from pathlib import Path
from typing import Any

import pytest

from overfly.ground.products.parts import products_in
from overfly.ground.records import removals
from overfly.ground.records.archive import Segment, unpack
from overfly.ground.records.schema import HEAD, SEGMENT, TOMBSTONE, UNLOGGED, head_of
from overfly.model import codec
from overfly.model.calls.audit_log import TrailQuery
from overfly.model.calls.listing import Query
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.future import Future, spawn
from overfly.model.jobs.expiry import ExpiryChange, Horizon
from overfly.model.messaging.messages import SKEW_S
from overfly.model.ports import SEGMENTS, UNCLAIMED
from overfly.simulation.disk import MemoryDisk
from tests.simulation.stage import STEP_S, Stage, chain
from tests.simulation.test_accepted_loss import lose_the_records
from tests.simulation.test_archive import ADA, at_desk, until_archived
from tests.simulation.test_clocks import Skewed
from tests.simulation.test_long_outages import HOUR_S, failed_by_silence, reclaimed
from tests.swarm import trial as trials

HOUR = 1 / 24


def result(stage: Stage, answer: Future[Any]) -> Any:
    while not answer.done:
        stage.world.timeline.run_until(stage.now_s + STEP_S)
    return answer.result()


def core(stage: Stage, number: int = 1) -> Any:
    return stage.world.machines[stage.world.fleet.sites[number]].core


def keep(stage: Stage, *days: float, dry_run: bool = False) -> Any:
    return result(stage, core(stage).expiry.change(ExpiryChange(*days, dry_run=dry_run), FIRST_OPERATOR))


def remove(stage: Stage, how: str, key: str = "a") -> None:
    if how == "deleted":
        assert at_desk(stage, stage.leader(), "delete_product", key).record.removed == how
    else:
        keep(stage, HOUR / 60)
        while not at_desk(stage, stage.leader(), "status", key).record.removed:
            stage.until("expired")


def holders(stage: Stage, key: str = "a") -> list[str]:
    return [name for name, machine in stage.world.machines.items() if key in products_in(machine.disk.labels)]


def assert_gone(stage: Stage, how: str) -> None:
    for site in stage.world.fleet.sites:
        assert stage.ask(site, "product", "a").code == 410
        record = stage.ask(site, "status", "a").record
        assert (record.status, record.removed) == ("delivered", how)
        assert record in at_desk(stage, site, "list_jobs", Query()).jobs
        assert at_desk(stage, site, "history", "a").record == record
        assert stage.ask(site, "submit", "a", chain()).code == 200
        assert "is taken" in stage.ask(site, "submit", "a", chain(size_mb=5)).reason
    assert holders(stage) == [] and stage.all("failure", kind="product_lost") == []


@pytest.mark.parametrize("how", ["deleted", "expired"])
@pytest.mark.parametrize("is_archived", [False, True])
def test_it_stays_gone_when_its_sites_return_on_old_disks(
    tmp_path: Path, how: str, is_archived: bool
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    stage.run(30)
    if is_archived:
        until_archived(stage)
    old_disks = {site: stage.world.machines[site].disk.after_crash() for site in holders(stage)}
    assert len(old_disks) == 2
    remove(stage, how)
    assert {stage.ask(site, "product", "a").code for site in stage.world.fleet.sites} == {410}
    stage.run(3 * 3600)
    assert_gone(stage, how)
    for site, disk in old_disks.items():
        stage.world.machines[site].kill()
        stage.world.restart(site, disk)
    stage.world.cluster.settle()
    stage.run(3600)
    assert_gone(stage, how)
    assert all(core(stage, number).scrubber.has_share for number in range(5))


@pytest.mark.parametrize("how", ["deleted", "expired"])
def test_it_stays_gone_after_its_segment_is_mended_and_after_the_records_are_lost(
    tmp_path: Path, how: str
) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    remove(stage, how)
    stage.run(3600)
    disk = core(stage).host.disk
    name, label = next(disk.labels(SEGMENTS))
    disk.put(SEGMENTS, name, label, b"spoilt")
    at_desk(stage, core(stage).host.name, "history", "a")
    assert_gone(stage, how)
    for site in stage.world.fleet.sites:
        stage.world.machines[site].disk.sync()
    disks = {site: stage.world.machines[site].disk.after_crash() for site in stage.world.fleet.sites}
    lose_the_records(stage, disks | {core(stage).host.name: MemoryDisk()})
    stage.world.timeline.run_until(stage.now_s + 3600)
    assert_gone(stage, how)
    assert result(stage, core(stage).expiry.status()).policy.products_days is None


def test_a_tombstone_outlasts_the_loss_of_its_jobs_segment_while_an_old_disk_has_the_product(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    disks = {site: stage.world.machines[site].disk.after_crash() for site in holders(stage)}
    remove(stage, "deleted")
    stage.run(3600)
    disks = {site: stage.world.machines[site].disk.after_crash() for site in stage.world.fleet.sites} | disks
    for disk in disks.values():
        disk.delete(SEGMENTS, next(disk.labels(SEGMENTS))[0])
        disk.sync()
    lose_the_records(stage, disks)
    stage.world.timeline.run_until(stage.now_s + 3600)
    assert {stage.ask(site, "product", "a").code for site in disks} == {410} and holders(stage) == []


@pytest.mark.parametrize("how", ["deleted", "expired"])
def test_a_copy_that_a_site_takes_between_its_start_and_its_first_look_at_the_records_is_discarded(
    tmp_path: Path, how: str
) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    world, delivery = stage.world, stage.ask(stage.leader(), "status", "a").record.delivery
    behind = next(it for it in holders(stage) if it != core(stage).host.name)
    site, answers = next(it for it in world.fleet.sites if it not in holders(stage)), world.cluster.answers
    world.cluster.answers = lambda name: name != behind and answers(name)
    stage.run(600)
    remove(stage, how)
    stage.run(3600)
    world.cluster.answers = lambda name: name not in (behind, site) and answers(name)
    world.machines[site].disk.sync()
    world.machines[site].kill()
    world.restart(site, world.machines[site].disk.after_crash())
    world.cluster.settle()
    stage.run(300)
    assert result(stage, spawn(world.machines[site].core.products.replicate("a", delivery))).code == 200
    assert site in holders(stage)
    world.cluster.answers = answers
    stage.run(600)
    assert holders(stage) == []


def test_a_station_that_was_away_gives_up_its_pieces_and_hands_them_to_no_site(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stations = {station.name for station in stage.world.fleet.stations}
    while len(on_ground := stage.holders("a", "ortho") & stations) < 2:
        stage.until("stored", step="ortho")
    stage.until("delivered")
    stage.strike("reboot", max(on_ground - {stage.leader()}), for_s=3600)
    stage.run(600)
    remove(stage, "deleted")
    stage.run(2 * 3600)
    assert_gone(stage, "deleted")
    stage.keeps_every_promise()


def test_only_the_owner_deletes_and_only_once_and_the_stream_still_tells_of_the_delivery(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(), chain("b"))
    site = stage.world.fleet.sites[1]
    stage.until("captured")
    assert [at_desk(stage, site, "delete_product", key).code for key in "ac"] == [409, 404]
    while len(stage.all("delivered")) < 2:
        stage.until("delivered")
    stage.run(5)
    for who in (ADA, Principal("olga", "observer"), Principal("otto", "operator")):
        assert at_desk(stage, site, "delete_product", "a", who).code == 403
    assert stage.world.cluster.scan(TOMBSTONE, "", 1) == []
    asked = [core(stage, n).service.delete_product(key, FIRST_OPERATOR) for n in range(5) for key in "aab"]
    assert {result(stage, answer).code for answer in asked} == {200}
    for _ in range(2):
        trail = result(stage, core(stage).operators.trail(TrailQuery(("product_deleted",)))).entries
        assert sorted(entry.subject for entry in trail) == ["a", "b"]
        told, batch = [], None
        while batch is None or batch.more:
            batch = at_desk(stage, site, "changes", batch.cursor if batch else 0)
            told += [change.job.removed for change in batch.changes if change.job.key == "a"]
        assert told == [None, "deleted"]
        stage.run(3 * 3600)
    stage.keeps_every_promise()


def test_a_policy_expires_only_what_is_old_and_a_longer_one_brings_nothing_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain(), chain("b"), gap_s=5 * 3600)
    until_archived(stage, 2)
    site, archive = core(stage).host.name, core(stage).archive
    history, [whole] = at_desk(stage, site, "history", "a"), Segment.verified(archive.read(1)).jobs
    due = keep(stage, 3 * HOUR, 3 * HOUR, dry_run=True).would_expire
    assert (due.products, due.jobs, due.size_mb, due.is_estimate) == (
        1,
        1,
        history.record.delivery.size_mb,
        False,
    )
    monkeypatch.setattr(removals, "MAX_COUNTED_SEGMENTS", 1)
    due = keep(stage, 1e-9, dry_run=True).would_expire
    assert (due.products, due.jobs, due.is_estimate) == (2, 0, True)
    stage.run(900)
    assert head_of(stage.world.cluster.get(HEAD)).horizon == Horizon()

    keep(stage, 3 * HOUR, 3 * HOUR)
    stage.run(900)
    keep(stage)
    stage.run(6 * 3600)
    assert [stage.ask(site, "product", key).code for key in "ab"] == [410, 200]
    assert [job.key for job in at_desk(stage, site, "list_jobs", Query()).jobs] == ["b"]
    assert at_desk(stage, site, "history", "a").code == 410
    [stored] = Segment.verified(archive.read(1)).jobs
    assert unpack(stored.history) == unpack(whole.history).thinned() and whole.history not in archive.read(1)
    assert len(archive.read(1)) < len(whole.history)
    assert stage.ask(site, "submit", "a", chain()).record.removed == "expired"
    left = result(stage, core(stage).service.history("a", FIRST_OPERATOR, or_captures=True))
    assert [(left.job.step[task.step].lon, task.start_s) for task in left.tasks] == [
        (-140, history.tasks[0].start_s)
    ]
    trail = result(stage, core(stage).operators.trail(TrailQuery(limit=1)))
    older = result(stage, core(stage).operators.trail(TrailQuery(after=trail.next)))
    assert [entry.detail for entry in trail.entries + older.entries] == [
        "products are kept for ever, and jobs for ever",
        "products are kept for 0.125 days, and jobs for 0.125 days",
    ]
    stage.strike("dropout", site, for_s=100)
    stage.run(1800)
    assert stage.ask(site, "status", "a").record.removed == "expired"
    stage.keeps_every_promise()


def test_one_clock_that_runs_ahead_expires_nothing(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    keep(stage, 30)
    site = next(core(stage, number) for number in range(5) if not core(stage, number).leads)
    entries = result(stage, site.host.records.get_many([HEAD, "expiry"]))
    with monkeypatch.context() as patch:
        patch.setattr(site.host, "now", lambda: 365 * 86_400)
        moving = spawn(site._removals.move_horizon(*entries, 1))
    result(stage, moving)
    assert stage.ask(site.host.name, "product", "a").code == 200


def test_sites_whose_clocks_are_as_far_ahead_as_allowed_expire_nothing_early(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(trials.Trial, "__init__", partialmethod(trials.Trial.__init__, speed=1))
    stage = Skewed(tmp_path)
    stage.clocks.ahead_s.update(dict.fromkeys(stage.world.fleet.sites, SKEW_S))
    stage.run(100)
    keep(stage, HOUR / 60)
    expired = stage.until("expired")
    assert expired["products_s"] <= expired["t"] - 60


def test_expiry_is_prompt_however_seldom_jobs_are_archived(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    text = trials.text_of("five-sites").replace("archive_after_h = 0.02", "archive_after_h = 48")
    monkeypatch.setattr(trials, "text_of", lambda _: text)
    stage = Stage(tmp_path, chain())
    assert stage.world.fleet.settings.archive_after_h == 48
    stage.until("delivered")
    keep(stage, HOUR)
    stage.run(3600 + 2100)
    assert stage.ask(stage.leader(), "product", "a").code == 410


def test_a_site_without_the_records_stops_no_expiry_and_no_archiving(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    blocked, cluster = core(stage).membership.sites_leader_last()[0], stage.world.cluster
    answers = cluster.answers
    cluster.answers = lambda site: site != blocked and answers(site)
    stage.until("delivered")
    result(stage, core(stage, -1).expiry.change(ExpiryChange(HOUR / 60), FIRST_OPERATOR))
    stage.run(3 * 3600)
    assert stage.ask(stage.leader(), "product", "a").code == 410
    assert stage.all("archived") and cluster.scan(SEGMENT, "", 1) == []


@pytest.mark.parametrize("wait_s", [0, 3 * 3600])
def test_the_changes_never_call_a_deleted_product_expired(tmp_path: Path, wait_s: int) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    stage.run(120)
    remove(stage, "deleted")
    keep(stage, HOUR / 60)
    stage.until("expired")
    stage.run(wait_s)
    told, batch = [], None
    while batch is None or batch.more:
        batch = at_desk(stage, stage.leader(), "changes", batch.cursor if batch else 0)
        told += [change.job.removed for change in batch.changes]
    assert told == [None, "deleted"]


@pytest.mark.parametrize("how", ["deleted", "expired"])
def test_what_a_station_keeps_of_a_failed_job_is_removed_though_it_was_away_then(
    tmp_path: Path, how: str
) -> None:
    stage, last, product = failed_by_silence(tmp_path, "reboot")
    keep(stage, 30)
    stage.run(HOUR_S)
    assert reclaimed(stage, last, tmp_path) == product
    stage.strike("reboot", last, for_s=HOUR_S)
    if how == "deleted":
        remove(stage, how)
    else:
        keep(stage, HOUR / 60)
    stage.run(4 * HOUR_S)
    assert not any(list(machine.disk.labels(UNCLAIMED)) for machine in stage.world.machines.values())
    listed = at_desk(stage, stage.leader(), "list_jobs", Query()).jobs
    assert [job.status for job in listed] == ["failed"] and stage.ask(
        stage.leader(), "product", "a"
    ).code == 409
    assert not stage.all("failure", kind="internal_error")


def test_a_product_does_not_expire_until_its_delivery_has_been_logged(tmp_path: Path) -> None:
    """The marker is put back as a leader leaves it that dies between the commit and the event."""
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    stage.run(2 * HOUR_S)  # The end of the job's plan deletes the marker too.
    records = core(stage).host.records
    result(stage, records.commit({}, {UNLOGGED + "a": codec.encode(math.inf)}))
    keep(stage, HOUR / 60)
    stage.run(2 * HOUR_S)
    assert len(holders(stage)) >= 2 and stage.ask(stage.leader(), "product", "a").code == 200
    result(stage, spawn(stage.ground_control.sequencer.writer.mark_logged("a")))
    stage.run(2 * HOUR_S)
    assert_gone(stage, "expired")
