"""A control site says that it is ready only once it holds all that it should."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from overfly.ground.products import sweep
from overfly.ground.products.parts import put_product
from overfly.ground.products.prompter import Prompter
from overfly.ground.products.scrubber import Scrubber
from overfly.ground.records.archive import segment_in
from overfly.model.errors import Unreadable
from overfly.model.future import spawn
from overfly.model.ports import PRODUCTS, SEGMENTS
from overfly.simulation.disk import MemoryDisk
from overfly.workloads.faults import Kind
from tests.simulation.stage import PATIENCE_S, Stage, chain
from tests.simulation.test_archive import at_desk, fail_to_fetch, until_archived
from tests.simulation.test_ground_faults import holders_of
from tests.simulation.test_removals import holders
from tests.swarm.removing import with_settings


def is_ready(stage: Stage, site: str) -> bool:
    if not stage.world.machines[site].running:
        stage.run(1)
        return False
    reason = spawn(stage.world.machines[site].core.why_not_ready())
    while not reason.done:
        stage.run(0.2)
    stage.run(0.2)
    return reason.result() is None


def until_ready(stage: Stage, *sites: str) -> None:
    give_up_s = stage.now_s + PATIENCE_S
    while not all(is_ready(stage, site) for site in sites):
        assert stage.now_s < give_up_s


def delivered(folder: Path) -> tuple[Stage, list[str]]:
    """A fleet with one product, and the two sites that have it."""
    stage = Stage(folder, chain())
    stage.until("delivered")
    stage.run(600)
    until_ready(stage, *stage.world.fleet.sites)
    return stage, sorted(holders_of(stage, "a") & set(stage.world.fleet.sites))


@pytest.mark.parametrize("archived", [False, True])
def test_sites_that_are_replaced_as_soon_as_each_is_ready_lose_nothing(
    tmp_path: Path, archived: bool
) -> None:
    stage, holders = delivered(tmp_path)
    if archived and not stage.all("archived"):
        stage.until("archived")
    for site in stage.world.fleet.sites:
        stage.strike("dropout", site, for_s=1)
        stage.run(2)
        until_ready(stage, site)
        assert holders_of(stage, "a") >= set(holders)
        assert stage.world.machines[site].core.scrubber.progress().products_fetched == (site in holders)
    assert not stage.all("failure", kind="product_lost")


def test_the_others_are_ready_once_they_have_made_up_for_a_site_that_is_gone(tmp_path: Path) -> None:
    stage, (gone, _) = delivered(tmp_path)
    stage.strike("dropout", gone)
    stage.until("failure", about=[gone])
    until_ready(stage, *(site for site in stage.world.fleet.sites if site != gone))
    assert len(holders_of(stage, "a")) == 2


@pytest.mark.parametrize("kind", ["reboot", "dropout"], ids=["it has the product", "it is empty too"])
def test_an_erased_site_is_not_ready_while_the_other_holder_is_down(tmp_path: Path, kind: Kind) -> None:
    stage, (erased, away) = delivered(tmp_path)
    stage.strike("dropout", erased, for_s=1)
    stage.strike(kind, away, for_s=4000)
    stage.run(3000)
    assert [site for site in stage.world.fleet.sites if not is_ready(stage, site)] == [
        site for site in stage.world.fleet.sites if site in (erased, away)
    ]
    assert stage.world.machines[erased].core.scrubber.progress().products_out_of_reach == 1
    until_ready(stage, erased)
    assert bool(stage.world.machines[erased].disk.get(PRODUCTS, "a")) == (kind == "reboot")


def with_a_lost_product(folder: Path) -> tuple[Stage, list[str], str]:
    """Return the fleet, the product's two sites, and a third that does not lead."""
    stage, holders = delivered(folder)
    for site in holders:
        stage.strike("dropout", site, for_s=60)
    stage.until("failure", kind="product_lost")
    until_ready(stage, *stage.world.fleet.sites)
    return stage, holders, next(s for s in stage.world.fleet.sites if s not in (*holders, stage.leader()))


@pytest.mark.parametrize("meanwhile", [None, "reboot", "dropout"])
def test_a_product_that_is_lost_for_good_keeps_no_site_unready_while_another_is_down(
    tmp_path: Path, meanwhile: Kind | None
) -> None:
    stage, holders, down = with_a_lost_product(tmp_path)
    stage.strike("reboot", down, for_s=12 * 3600)
    stage.run(600)
    for site in holders if meanwhile else ():
        stage.strike(meanwhile, site, for_s=60)
        stage.run(1800)
    stage.run(2 * 3600)
    assert [site for site in stage.world.fleet.sites if not is_ready(stage, site)] == [down]
    assert not stage.all("failure", kind="product_out_of_reach")[1:]
    assert "is lost" in stage.ask(holders[0], "product", "a").reason


@pytest.mark.parametrize("is_copied", [False, True])
def test_a_lost_product_that_comes_back_on_an_old_disk_is_waited_for_again(
    tmp_path: Path, is_copied: bool
) -> None:
    """Its site goes down again, before or after the others have asked it. Then all that they have is lost again."""
    stage, holders = delivered(tmp_path)
    world, product = stage.world, stage.ask(holders[0], "product", "a")
    for site in holders:
        stage.strike("dropout", site, for_s=60)
    stage.until("failure", kind="product_lost")
    until_ready(stage, *world.fleet.sites)
    finder = next(site for site in world.fleet.sites if site not in (*holders, stage.leader()))
    put_product(disk := MemoryDisk(), "a", product.record.delivery, lambda _: product.body)
    disk.sync()
    world.machines[finder].kill()
    world.restart(finder, disk)
    world.cluster.settle()
    stage.run(1800 if is_copied else 5)
    assert (holders_of(stage, "a") >= set(holders)) == is_copied
    stage.strike("reboot", finder, for_s=6 * 3600)
    stage.strike("dropout", *holders, for_s=60)
    stage.run(2 * 3600)
    assert not any(is_ready(stage, site) for site in holders)
    until_ready(stage, *holders)
    assert holders_of(stage, "a") >= set(holders)


def test_a_site_that_is_ready_has_the_third_copy_of_a_product_that_has_just_come(tmp_path: Path) -> None:
    with with_settings("product_copies = 3"):
        stage = Stage(tmp_path, chain(not_before_s=2000))
    stage.until("delivered")
    third = stage.world.machines[stage.leader()].core.membership.usual_sites("a")[2]
    assert third not in holders(stage)

    async def answer() -> tuple[str | None, bool]:
        return await stage.world.machines[third].core.why_not_ready(), third in holders(stage)

    answered = spawn(answer())
    stage.run(300)
    assert answered.result() == (None, True)


@pytest.mark.parametrize("restarts", [True, False], ids=["after a start", "after one bad read"])
def test_a_site_is_not_ready_while_it_has_yet_to_find_its_corrupt_products(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, restarts: bool
) -> None:
    monkeypatch.setattr(sweep, "_PAUSES_AFTER_A_BAD_READ", 500)  # As if the disk held far more.
    stage = Stage(tmp_path, *(chain(f"j{i}", size_mb=100, lon=6 * i) for i in range(24)))
    until_archived(stage, 24)
    site = stage.world.fleet.sites[1]
    until_ready(stage, site)
    disk = stage.world.machines[site].disk
    whole = [(key, label, disk.get(PRODUCTS, key)) for key, label in disk.labels(PRODUCTS)]
    for key, label, data in whole:
        disk.put(PRODUCTS, key, label, data[:-1] + bytes([data[-1] ^ 1]))
    disk.sync()
    if restarts:
        stage.strike("reboot", site, for_s=1)
        stage.run(2)
    else:
        assert stage.ask(site, "product", whole[-1][0]).code == 200
    until_ready(stage, site)
    disk = stage.world.machines[site].disk
    assert len(whole) > 5 and [key for key, _, data in whole if disk.get(PRODUCTS, key) != data] == []


def with_an_archive(folder: Path) -> tuple[Stage, str]:
    """Return a fleet with one segment that every site has checked, and a site that does not lead."""
    stage = Stage(folder, chain(), shape="dense")
    until_archived(stage)
    stage.run(sweep.SWEEP_S - stage.now_s % sweep.SWEEP_S + 600)
    until_ready(stage, *stage.world.fleet.sites)
    return stage, next(site for site in stage.world.fleet.sites if site != stage.leader())


def spoil_segment(stage: Stage, site: str) -> None:
    disk = stage.world.machines[site].disk
    disk.put(SEGMENTS, *next(disk.labels(SEGMENTS)), b"spoilt")
    disk.sync()


def has_intact_segment(stage: Stage, site: str) -> bool:
    return segment_in(stage.world.machines[site].disk.get, 1) is not None


def test_a_site_that_starts_before_it_can_read_the_records_reads_its_archive_before_it_is_ready(
    tmp_path: Path,
) -> None:
    stage, site = with_an_archive(tmp_path)
    spoil_segment(stage, site)
    stage.isolate(site, for_s=60)
    stage.strike("reboot", site, for_s=1)
    stage.run(2)
    until_ready(stage, site)
    assert has_intact_segment(stage, site)


@pytest.mark.parametrize("restarts", [True, False], ids=["after a start", "after one bad read"])
def test_a_site_is_not_ready_while_it_cannot_replace_a_corrupt_segment(
    tmp_path: Path, restarts: bool
) -> None:
    stage, site = with_an_archive(tmp_path)
    spoil_segment(stage, site)
    with pytest.MonkeyPatch.context() as patch:
        for other in set(stage.world.fleet.sites) - {site}:
            patch.setattr(stage.world.machines[other].core.archive, "read", Mock(side_effect=Unreadable))
        if restarts:
            stage.strike("reboot", site, for_s=1)
        else:
            assert at_desk(stage, site, "history", "a").code == 503
        stage.run(1800)
        assert not is_ready(stage, site)
    until_ready(stage, site)
    assert has_intact_segment(stage, site)


def test_a_segment_that_is_corrupt_at_every_site_is_not_waited_for(tmp_path: Path) -> None:
    stage, site = with_an_archive(tmp_path)
    for each in stage.world.fleet.sites:
        spoil_segment(stage, each)
    stage.strike("reboot", site, for_s=1)
    stage.run(2)
    until_ready(stage, *stage.world.fleet.sites)
    assert at_desk(stage, site, "history", "a").code == 503
    until_ready(stage, site)


def test_a_segment_that_is_corrupt_everywhere_raises_one_alarm_and_is_mended_once_a_disk_is_back(
    tmp_path: Path,
) -> None:
    stage, site = with_an_archive(tmp_path)
    disk = stage.world.machines[stage.leader()].disk
    name, label = next(disk.labels(SEGMENTS))
    intact = disk.get(SEGMENTS, name)
    for each in stage.world.fleet.sites:
        spoil_segment(stage, each)
    assert at_desk(stage, site, "history", "a").code == 503
    stage.run(1800)
    assert len(stage.all("failure", kind="archive_lost", node=site)) == 1
    disk.put(SEGMENTS, name, label, intact)
    assert is_ready(stage, site) and has_intact_segment(stage, site)


def test_a_site_is_not_ready_while_it_lacks_a_segment_that_is_newer_than_its_last_check(
    tmp_path: Path,
) -> None:
    stage, (site, _) = delivered(tmp_path)
    assert not stage.all("archived")
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(stage.world.machines[site].core.archive, "_take_next", fail_to_fetch)
        stage.until("archived")
        assert not is_ready(stage, site)
    until_ready(stage, site)
    assert has_intact_segment(stage, site)


def test_a_product_counts_as_fetched_if_another_site_has_prompted_that(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The other sites go by a site's last heartbeat, so their prompt can come just before its own round."""
    stage, (holder, *_) = delivered(tmp_path)
    monkeypatch.setattr(Scrubber, "_mend_soon", lambda *_: None)
    monkeypatch.setattr(Prompter, "_sites_to_prompt", lambda self: {holder} - {self._host.name})
    stage.strike("dropout", holder, for_s=1)
    stage.run(1800)
    assert holder in holders_of(stage, "a")
    assert stage.world.machines[holder].core.scrubber.progress().products_fetched == 1
