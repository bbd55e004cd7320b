"""Products on more than two disks, and in an object store."""

from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from overfly.ground.network.membership import Membership
from overfly.ground.products.fetcher import Fetcher
from overfly.ground.products.store import NO_ROOM, ProductStore
from overfly.ground.products.sweep import SWEEP_S
from overfly.ground.records.writer import FencedWriter
from overfly.model.errors import InputError
from overfly.model.future import Future
from overfly.simulation.object_store import SimulatedObjectStore
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import until_archived
from tests.simulation.test_object_store import notices
from tests.simulation.test_partial_cuts import drop
from tests.simulation.test_removals import core, holders, remove
from tests.swarm.removing import OBJECT_STORE, with_settings
from tests.swarm.trial import Event


def test_three_copies_outlast_the_loss_of_two_disks_twice(tmp_path: Path) -> None:
    with with_settings("product_copies = 3"):
        stage = Stage(tmp_path, chain())
    stage.until("delivered")
    stage.run(60)
    for _ in range(2):
        assert len(holders(stage)) >= 3
        stage.strike("dropout", *holders(stage)[:2], for_s=100)
        stage.run(1800)
    assert {stage.ask(site, "product", "a").code for site in stage.world.fleet.sites} == {200}
    stage.keeps_every_promise()


def test_a_lost_copy_is_remade_though_its_loss_has_taken_the_quorum_too(tmp_path: Path) -> None:
    """The third site was away at the delivery, and is back too late to catch up with the job records."""
    stage, back_s = Stage(tmp_path, chain(), shape="dense"), 3 * 3600
    stage.run(100)
    away, erased = core(stage).membership.usual_sites("a")
    stage.strike("reboot", away, for_s=back_s - stage.now_s)
    stage.until("delivered")
    stage.run(back_s - 1 - stage.now_s)
    assert away not in holders(stage) and erased in holders(stage)
    stage.strike("dropout", erased, for_s=3 * 3600)
    stage.run(1800)
    assert not stage.world.cluster.answers(away)
    assert set(holders(stage)) >= set(stage.world.fleet.sites) - {erased}
    stage.keeps_every_promise()


def test_a_copy_that_came_after_its_product_had_expired_is_deleted(tmp_path: Path) -> None:
    until_archived(stage := Stage(tmp_path, chain(), shape="dense"))
    products = stage.world.machines[site := holders(stage)[0]].core.products
    data = products.read("a", delivery := products.shelf.entry("a"))
    remove(stage, "expired")
    stage.run(1800)
    products.shelf.put("a", delivery, 0, data)
    products.shelf.keep("a", delivery)
    assert holders(stage) == [site]
    stage.run(SWEEP_S)
    assert holders(stage) == []


@pytest.mark.parametrize("shape", ["five-sites", "ground"])
def test_every_product_gets_its_third_copy_at_once_wherever_it_comes_down(tmp_path: Path, shape: str) -> None:
    jobs = [chain(f"j{lon}", lon=lon, not_before_s=2000) for lon in range(0, 180, 30)]
    with with_settings("product_copies = 3"):
        stage = Stage(tmp_path, *jobs, shape=shape)
    copies = {}

    def count_soon(event: Event) -> None:
        if event["event"] == "delivered":
            key = event["job"]
            stage.world.timeline.at(stage.now_s + 300, lambda: copies.update({key: len(holders(stage, key))}))

    stage.listeners.append(count_soon)
    stage.run(4 * 3600)
    assert len(copies) == len(jobs) and min(copies.values()) == 3
    stage.keeps_every_promise()


def test_a_site_is_not_ready_while_it_lacks_a_new_products_third_copy(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    with with_settings("product_copies = 3"):
        stage = Stage(tmp_path, chain(not_before_s=2000))
    monkeypatch.setattr(Fetcher, "to_keep", lambda *_: Future())
    stage.until("delivered")
    stage.run(300)
    third = core(stage).membership.usual_sites("a")[2]
    assert third not in holders(stage) and not stage.world.machines[third].core.scrubber.has_share


def test_a_lower_number_of_copies_deletes_none(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with with_settings("product_copies = 3"):
        stage = Stage(tmp_path, chain())
    until_archived(stage)
    start = Membership.__init__

    def with_two_copies(membership: Membership, *given: object) -> None:
        start(membership, *given)
        membership.copies = 2

    monkeypatch.setattr(Membership, "__init__", with_two_copies)
    stage.strike("reboot", *stage.world.fleet.sites, for_s=10)
    stage.run(3 * 3600)
    assert len(holders(stage)) == 3


@pytest.mark.parametrize("copies", [1, 6])
def test_too_few_or_too_many_copies_are_refused(tmp_path: Path, copies: int) -> None:
    with with_settings(f"product_copies = {copies}"), pytest.raises(InputError, match="product_copies"):
        Stage(tmp_path, chain())


@pytest.fixture
def stage(tmp_path: Path) -> Stage:
    with with_settings(OBJECT_STORE):
        return Stage(tmp_path, chain())


def test_a_product_in_the_store_outlasts_both_its_sites_disks(stage: Stage) -> None:
    until_archived(stage)
    stage.run(300)
    (product,) = stage.world.bucket.objects.values()
    stage.strike("dropout", *core(stage).membership.usual_sites("a"), for_s=100)
    stage.run(1800)
    assert holders(stage) == [] and all(core(stage, number).scrubber.has_share for number in range(5))
    assert {stage.ask(site, "product", "a").body for site in stage.world.fleet.sites} == {product}
    stage.world.bucket.is_down = True
    assert "just now" in stage.ask(stage.leader(), "product", "a").reason
    stage.world.bucket.is_down = False
    stage.keeps_every_promise()


def test_an_outage_of_the_store_only_puts_off_an_upload_and_a_deletion(
    stage: Stage, monkeypatch: pytest.MonkeyPatch
) -> None:
    bucket = stage.world.bucket
    bucket.is_down = True
    stage.until("store_failing")
    stage.run(3600)
    assert len(holders(stage)) == 2 and stage.ask(stage.leader(), "product", "a").code == 200
    bucket.is_down = False
    stage.run(300)
    assert holders(stage) == [] and len(bucket.objects) == 1
    bucket.is_down = True
    remove(stage, "deleted")
    stage.run(3600)
    assert stage.ask(stage.leader(), "product", "a").code == 410
    bucket.is_down = False
    stage.run(300)
    assert notices(stage) == 1 and len(bucket.objects) == 1
    bucket.is_down = True
    monkeypatch.setattr("overfly.ground.products.bin.BIN_WALL_S", 0)
    stage.run(3600)
    bucket.is_down = False
    stage.run(300)
    assert bucket.objects == {} and notices(stage) == 0
    stage.keeps_every_promise()


def test_an_object_that_the_store_has_spoilt_is_no_copy(
    stage: Stage, monkeypatch: pytest.MonkeyPatch
) -> None:
    put = SimulatedObjectStore.put
    monkeypatch.setattr(SimulatedObjectStore, "put", lambda store, name, data: put(store, name, data[:-1]))
    until_archived(stage)
    for site in core(stage).membership.usual_sites("a"):
        stage.strike("dropout", site, for_s=100)
        stage.run(1800)
        assert len(holders(stage)) >= 2
    assert {stage.ask(site, "product", "a").code for site in stage.world.fleet.sites} == {200}
    stage.keeps_every_promise()


@pytest.mark.parametrize("how", ["uploaded", "deleted"])
def test_no_site_gives_up_a_product_before_its_delivery_is_logged(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, how: str
) -> None:
    end = FencedWriter.end

    async def end_unheard(*given: object) -> None:
        await end(*given)
        await Future[None]()

    monkeypatch.setattr(FencedWriter, "end", end_unheard)
    with with_settings(OBJECT_STORE if how == "uploaded" else ""):
        stage = Stage(tmp_path, chain())
    stage.until("booked")
    while not stage.record("a").ended:
        stage.run(10)
    for site in stage.world.fleet.sites:  # Each begins a round, and finds the delivery in the records.
        stage.world.machines[site].core.products.has_lost_one = True
    if how == "deleted":
        remove(stage, how)
    stage.run(600)
    assert not [event for event in stage.all("released") if event["node"] in stage.world.fleet.sites]
    stage.strike("reboot", stage.leader(), for_s=60)
    stage.until("delivered")
    stage.run(600)
    assert holders(stage) == []
    stage.keeps_every_promise()


def test_a_stand_in_is_not_ready_while_it_is_cut_from_the_last_holder(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    stage.run(5000)
    monkeypatch.setattr(ProductStore, "replicate", AsyncMock(return_value=NO_ROOM))  # No third site can help.
    lost, holder, stand_in, *_ = core(stage).membership.product_sites("a")
    stage.strike("dropout", lost)
    drop(stage, lambda *ends: set(ends) == {holder, stand_in})
    stage.run(3000)
    scrubber = stage.world.machines[stand_in].core.scrubber
    assert holders(stage) == [holder] and not scrubber.has_share
    stage.strike("reboot", holder)
    stage.run(3000)
    assert scrubber.has_share


@pytest.mark.parametrize("is_holder_away_at_first", [False, True])
def test_a_second_copy_is_made_round_a_cut(tmp_path: Path, is_holder_away_at_first: bool) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    stage.run(5000)
    lost, holder, stand_in, *_ = core(stage).membership.product_sites("a")
    stage.strike("dropout", lost)
    drop(stage, lambda *ends: set(ends) == {holder, stand_in})
    if is_holder_away_at_first:
        stage.strike("reboot", holder, for_s=3000)
        stage.until("started", node=holder)
    stage.run(1000)
    assert {holder, stand_in} <= set(holders(stage))
    stage.run(5000)
    assert set(holders(stage)) == {holder, stand_in}
    assert stage.world.machines[stand_in].core.scrubber.has_share
