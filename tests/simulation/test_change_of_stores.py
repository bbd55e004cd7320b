"""The hosts take up an object store, or another one, one at a time."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.ground.products.known_stores import filled_stores, filled_stores_in
from overfly.ground.records.schema import STORES
from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.simulation.object_store import Bucket
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import until_archived
from tests.simulation.test_object_store import (
    A_SWEEP_S,
    answers,
    short_bin,  # noqa: F401
    staged,
    until_moved,
    wait_for_the_bin,
)
from tests.simulation.test_outages import answer
from tests.simulation.test_removals import core, holders, remove
from tests.simulation.test_tenancy import troubles

NEW = ProductStoreSettings("http://127.0.0.1:2", "new", "/none")


def restart_on(stage: Stage, store: ProductStoreSettings | None, *sites: str) -> None:
    for site in sites:
        stage.world.stores[site] = store
        stage.strike("reboot", site, for_s=100)
        stage.run(1200)


def filled(stage: Stage) -> list[str]:
    return [
        it.url for it in filled_stores({STORES: answer(stage, core(stage).host.records.get(STORES)).value})
    ]


def test_no_copy_is_given_up_until_the_last_site_reads_the_store(tmp_path: Path) -> None:
    until_archived(stage := Stage(tmp_path, chain()))
    (product,), sites, keepers = answers(stage), stage.world.fleet.sites, holders(stage)
    last = next(site for site in sites if site not in keepers)
    restart_on(stage, NEW, last)
    restart_on(stage, None, last)
    restart_on(stage, NEW, *(site for site in sites if site != last))
    assert answers(stage) == {product} and set(keepers) <= set(holders(stage))
    assert any(f"start {last} with" in trouble for trouble in troubles(stage) if trouble)
    restart_on(stage, NEW, last)
    stage.run(1200)
    assert answers(stage) == {product} and holders(stage) == [] and troubles(stage) == {None}


def test_sites_that_all_start_on_a_store_within_moments_raise_no_alert(tmp_path: Path) -> None:
    until_archived(stage := Stage(tmp_path, chain()))
    stage.world.stores = dict.fromkeys(sites := stage.world.fleet.sites, NEW)
    stage.strike("reboot", *(first := holders(stage)), for_s=100)
    stage.run(900)
    stage.strike("reboot", *(site for site in sites if site not in first), for_s=100)
    stage.run(3600)
    assert holders(stage) == [] and stage.all("store_failing") == []


def test_a_site_that_has_lost_its_disk_and_the_table_calls_nothing_lost(tmp_path: Path) -> None:
    until_moved(stage := staged(tmp_path))
    site = core(stage).membership.usual_sites("a")[0]
    stage.world.stores[site] = None
    stage.strike("dropout", site, for_s=100)
    stage.run(A_SWEEP_S)
    assert "another site" in stage.ask(site, "product", "a").reason
    assert stage.all("failure", kind="product_lost") == []


@pytest.mark.parametrize("is_copied", [False, True])
def test_a_change_of_stores_leaves_nothing_behind(tmp_path: Path, is_copied: bool) -> None:
    product = until_moved(stage := staged(tmp_path))
    old, new = stage.world.bucket, stage.world.other_buckets.setdefault(NEW.url, Bucket())
    new.objects, new.marks = dict(old.objects) if is_copied else {}, dict(old.marks)
    stage.run(A_SWEEP_S)
    for site in stage.world.fleet.sites:
        restart_on(stage, NEW, site)
        assert answers(stage) == {product}
        assert not any(f"only in {NEW.url}" in trouble for trouble in troubles(stage) if trouble)
    stage.run(A_SWEEP_S)
    assert filled(stage) == [NEW.url] and troubles(stage) == {None}
    old.is_down = True
    assert answers(stage) == {product} and stage.all("failure", kind="product_lost") == []
    remove(stage, "deleted")
    wait_for_the_bin(stage)
    assert new.objects == {}


def test_an_old_store_that_is_down_is_named_and_waited_for_though_both_receipts_are_lost(
    tmp_path: Path,
) -> None:
    product = until_moved(stage := staged(tmp_path))
    old, (url,) = stage.world.bucket, filled(stage)
    stage.world.other_buckets[NEW.url], old.is_down = Bucket(), True
    restart_on(stage, NEW, *stage.world.fleet.sites)
    stage.strike("dropout", *core(stage).membership.usual_sites("a"), for_s=100)
    stage.run(A_SWEEP_S)
    assert url in filled(stage) and all(troubles(stage)) and answers(stage) == {503}
    old.is_down = False
    stage.run(A_SWEEP_S)
    old.is_down = True
    assert answers(stage) == {product} and stage.all("failure", kind="product_lost") == []
    assert filled(stage) == [NEW.url]


def test_the_status_names_the_old_store_from_the_start_and_beside_any_other_trouble(tmp_path: Path) -> None:
    until_moved(stage := staged(tmp_path))
    (url,), sites = filled(stage), stage.world.fleet.sites
    stage.world.other_buckets[NEW.url] = Bucket(is_down=True)
    stage.world.stores = dict.fromkeys(sites, NEW)
    stage.strike("reboot", *sites, for_s=100)
    stage.until("started", node=sites[-1])
    for _ in range(8):
        words = [
            it.store_trouble for it in answer(stage, core(stage).status.status()).sites if it.store_trouble
        ]
        assert any(url in word for word in words)
        stage.run(150)
    assert words and all(url in word and "the object store fails" in word for word in words)


def test_a_site_s_disk_describes_the_stores_that_have_products(tmp_path: Path) -> None:
    until_moved(stage := staged(tmp_path))
    old, disk = (
        stage.world.fleet.settings.product_store,
        stage.world.machines[core(stage).membership.usual_sites("a")[0]].disk,
    )
    assert filled_stores_in(disk.after_crash().labels) == [old]
    stage.world.other_buckets[NEW.url] = Bucket()
    restart_on(stage, NEW, *stage.world.fleet.sites)
    stage.run(A_SWEEP_S)
    assert filled_stores_in(core(stage).host.disk.labels) == [NEW]


def test_an_old_store_that_lacks_its_objects_for_a_while_is_not_forgotten(tmp_path: Path) -> None:
    product = until_moved(stage := staged(tmp_path))
    objects, stage.world.bucket.objects = stage.world.bucket.objects, {}
    restart_on(stage, NEW, *stage.world.fleet.sites)
    stage.run(A_SWEEP_S)
    stage.world.bucket.objects = objects
    stage.run(2 * A_SWEEP_S)
    assert answers(stage) == {product} and filled(stage) == [NEW.url]


def test_nor_is_it_forgotten_when_the_sites_disks_are_replaced_meanwhile(tmp_path: Path) -> None:
    product = until_moved(stage := staged(tmp_path))
    objects, stage.world.bucket.objects = stage.world.bucket.objects, {}
    restart_on(stage, NEW, *stage.world.fleet.sites)
    for site in stage.world.fleet.sites:
        stage.strike("dropout", site, for_s=100)
        stage.run(2400)
    stage.run(A_SWEEP_S)
    assert stage.world.fleet.settings.product_store.url in filled(stage)
    stage.world.bucket.objects = objects
    stage.run(2 * A_SWEEP_S)
    assert answers(stage) == {product} and filled(stage) == [NEW.url]


def test_another_name_for_the_same_store_is_not_taken_for_a_rival(tmp_path: Path) -> None:
    product = until_moved(stage := staged(tmp_path))
    renamed = replace(stage.world.fleet.settings.product_store, endpoint=NEW.endpoint)
    restart_on(stage, renamed, *stage.world.fleet.sites)
    stage.run(A_SWEEP_S)
    assert answers(stage) == {product} and troubles(stage) == {None} and filled(stage) == [renamed.url]


def test_what_is_in_the_bin_is_deleted_from_the_new_store_too(tmp_path: Path) -> None:
    until_moved(stage := staged(tmp_path))
    new = stage.world.other_buckets[NEW.url] = Bucket(dict(stage.world.bucket.objects))
    remove(stage, "deleted")
    stage.until("archived")
    stage.run(1200)
    restart_on(stage, NEW, *stage.world.fleet.sites)
    wait_for_the_bin(stage)
    wait_for_the_bin(stage)
    assert new.objects == {}


def test_a_product_that_release_0_4_0_left_in_an_earlier_store_is_not_called_lost(tmp_path: Path) -> None:
    product = until_moved(stage := staged(tmp_path))
    (url,), new = filled(stage), stage.world.other_buckets.setdefault(NEW.url, Bucket())
    answer(stage, core(stage).host.records.commit({}, {}, [STORES]))
    stage.world.stores = dict.fromkeys(sites := stage.world.fleet.sites, NEW)
    stage.strike("reboot", *sites, for_s=100)
    stage.run(A_SWEEP_S)
    assert answers(stage) == {503} and stage.all("failure", kind="product_lost") == []
    assert any(f"was left in {url}" in trouble for trouble in troubles(stage) if trouble)
    new.objects |= stage.world.bucket.objects
    stage.run(A_SWEEP_S)
    assert answers(stage) == {product} and troubles(stage) == {None}
