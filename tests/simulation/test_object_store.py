"""An object store that is shared, that loses or changes objects, or that refuses some calls."""

from pathlib import Path

import pytest

from overfly.ground.products.sweep import SWEEP_S
from overfly.ground.products.tenancy import LOOK_WALL_S, RENEW_WALL_S, SETTLE_WALL_S
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.errors import Unavailable
from overfly.model.future import Future, spawn
from overfly.model.ports import PRODUCTS
from overfly.model.timeouts import CALL_WALL_S, HUNG_WALL_S
from overfly.simulation.object_store import SimulatedObjectStore
from tests.simulation.stage import Stage, chain
from tests.simulation.test_accepted_loss import lose_the_records
from tests.simulation.test_archive import until_archived
from tests.simulation.test_removals import core, holders, remove
from tests.swarm.removing import OBJECT_STORE, with_settings

A_SWEEP_S = 3 * 3600
SHORT_BIN_WALL_S = 2 * RENEW_WALL_S
A_BIN_WALL_S = SHORT_BIN_WALL_S + 2 * RENEW_WALL_S
"""The time in the bin is counted at the renewals of the mark."""


@pytest.fixture(autouse=True)
def short_bin(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("overfly.ground.products.bin.BIN_WALL_S", SHORT_BIN_WALL_S)


def wait_for_the_bin(stage: Stage) -> None:
    stage.run(A_BIN_WALL_S * stage.world.timeline.speed)


def notices(stage: Stage) -> int:
    return sum("/bin/" in name for name in stage.world.bucket.marks)


def staged(folder: Path, *keys: str) -> Stage:
    with with_settings(OBJECT_STORE):
        return Stage(folder, *map(chain, keys or "a"))


def until_moved(stage: Stage) -> bytes:
    """Play until the product is in the store alone, and the fleet is old enough to delete from there."""
    until_archived(stage)
    stage.run(300)
    assert holders(stage) == []
    stage.run((SETTLE_WALL_S + LOOK_WALL_S) * stage.world.timeline.speed)
    return stage.ask(stage.leader(), "product", "a").body


def answers(stage: Stage) -> set[bytes | int]:
    asked = [stage.ask(site, "product", "a") for site in stage.world.fleet.sites]
    return {answer.body or answer.code for answer in asked}


def refuse(monkeypatch: pytest.MonkeyPatch, call: str, sha256: str) -> None:
    plain = getattr(SimulatedObjectStore, call)
    (refusal := Future[None]()).fail(Unavailable("refused"))
    monkeypatch.setattr(
        SimulatedObjectStore,
        call,
        lambda it, name, *more: refusal if sha256 in name else plain(it, name, *more),
    )


def test_a_deletion_spares_another_fleets_product_of_the_same_key_and_bytes(tmp_path: Path) -> None:
    one, other = staged(tmp_path / "one"), staged(tmp_path / "other")
    other.world.bucket, other.world.store_owner = one.world.bucket, "other"
    for site in other.world.fleet.sites:
        other.world.machines[site].objects.owner = "other"
    assert (product := until_moved(one)) == until_moved(other)
    remove(other, "deleted")
    wait_for_the_bin(other)
    assert answers(one) == {product} and len(one.world.bucket.objects) == 1


def test_an_object_without_an_owner_is_copied_into_the_fleets_folder_and_never_deleted(
    tmp_path: Path,
) -> None:
    product = until_moved(stage := staged(tmp_path))
    bucket, site = stage.world.bucket, stage.world.fleet.sites[-1]
    owned, ownerless = bucket.objects, {name.partition("/")[2]: data for name, data in bucket.objects.items()}
    bucket.objects = dict(ownerless)
    for fault in ("reboot", "dropout"):
        stage.strike(fault, site, for_s=100)
        stage.run(A_SWEEP_S)
    assert answers(stage) == {product} and stage.all("failure", kind="product_lost") == []
    assert bucket.objects == owned | ownerless
    remove(stage, "deleted")
    wait_for_the_bin(stage)
    assert bucket.objects == ownerless


@pytest.mark.parametrize("harm", ["lost", "replaced", "rotten"])
def test_a_loss_is_reported_though_nobody_asks_and_ends_when_the_object_is_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, harm: str
) -> None:
    if harm == "rotten":
        (same := Future[str]()).resolve("the same")
        monkeypatch.setattr(SimulatedObjectStore, "tag", lambda *_: same, raising=False)
    product = until_moved(stage := staged(tmp_path))
    bucket, good = stage.world.bucket, stage.world.bucket.objects
    bucket.objects = {} if harm == "lost" else dict.fromkeys(good, b"other")
    stage.run(A_SWEEP_S)
    assert stage.all("failure", kind="product_lost", jobs=["a"])
    bucket.objects = good
    stage.run(A_SWEEP_S)
    assert answers(stage) == {product} and not any(core(stage, n).scrubber.missing for n in range(5))


def test_a_store_of_any_size_is_read_whole_in_a_fixed_time(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Its tags show nothing, and each site looks after more than `READ_MB`."""
    (same := Future[str]()).resolve("the same")
    monkeypatch.setattr(SimulatedObjectStore, "tag", lambda *_: same)
    monkeypatch.setattr("overfly.ground.products.object_sweep.READ_MB", 0)
    monkeypatch.setattr("overfly.ground.products.object_sweep.READ_ALL_S", SWEEP_S, raising=False)
    keys = [f"job {number}" for number in range(12)]
    stage = staged(tmp_path, *keys)
    while len({event["job"] for event in stage.all("uploaded")}) < len(keys):
        stage.until("uploaded")
    stage.run(900)
    stage.world.bucket.objects = dict.fromkeys(stage.world.bucket.objects, b"rotten")
    stage.run(SWEEP_S + 1800)
    assert {key for event in stage.all("failure", kind="product_lost") for key in event["jobs"]} == set(keys)


@pytest.mark.parametrize("is_in_parts", [False, True])
def test_a_wrong_object_is_never_served(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_in_parts: bool
) -> None:
    if is_in_parts:
        monkeypatch.setattr("overfly.model.fleets.fleet.LARGE_REAL_MB", 0)
    until_moved(stage := staged(tmp_path))
    objects = stage.world.bucket.objects
    assert (len(objects) > 1) == is_in_parts
    objects[max(objects)] = objects[max(objects)][::-1]
    assert answers(stage) == {503}
    stage.run(900)
    assert stage.all("failure", kind="product_lost", jobs=["a"])


def test_a_damaged_copy_gives_way_to_the_one_in_the_store(tmp_path: Path) -> None:
    stage = staged(tmp_path)
    stage.world.bucket.is_down = True
    until_archived(stage)
    machine = stage.world.machines[core(stage).membership.usual_sites("a")[0]]
    stage.run(60)  # No upload that has read the good bytes is under way any more.
    stage.strike("pause", machine.name, for_s=600)
    machine.disk.put(PRODUCTS, "a", machine.disk.label(PRODUCTS, "a"), b"damaged")
    assert machine.core.products.read("a", stage.record("a").delivery) is None
    stage.world.bucket.is_down = False
    stage.run(A_SWEEP_S)
    assert holders(stage) == [] and machine.core.scrubber.has_share


def test_an_outage_is_reported_while_there_is_nothing_to_upload(tmp_path: Path) -> None:
    until_moved(stage := staged(tmp_path))
    stage.world.bucket.is_down = True
    stage.run(A_SWEEP_S)
    assert core(stage).uploader.trouble and stage.all("failure", kind="product_lost") == []
    stage.world.bucket.is_down = False
    stage.run(300)
    assert not any(core(stage, number).uploader.trouble for number in range(5))


def test_an_object_that_cannot_be_put_or_deleted_is_reported_and_holds_up_no_other(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.ground.products.uploader._AT_ONCE", 1)
    with with_settings(f"product_copies = 5\n{OBJECT_STORE}"):
        stage = Stage(tmp_path, chain("a"), chain("b", lon=-130))
    (bucket := stage.world.bucket).is_down = True
    while len(stage.all("delivered")) < 2:
        stage.until("delivered")
    stage.run(A_SWEEP_S)
    stuck = stage.record("a").delivery.sha256
    with pytest.MonkeyPatch.context() as patch:
        refuse(patch, "put", stuck)
        bucket.is_down = False
        stage.run(600)
        assert holders(stage, "a") and not holders(stage, "b") and core(stage).uploader.trouble
    stage.run((SETTLE_WALL_S + LOOK_WALL_S) * stage.world.timeline.speed)
    with pytest.MonkeyPatch.context() as patch:
        refuse(patch, "delete", stuck)
        for key in "ab":
            remove(stage, "deleted", key)
        wait_for_the_bin(stage)
        assert [stuck in name for name in bucket.objects] == [True] and core(stage).uploader.trouble
    stage.run(600)
    assert bucket.objects == {} and not core(stage).uploader.trouble


def test_an_upload_that_reaches_the_store_after_the_deletion_is_deleted_too(tmp_path: Path) -> None:
    """The product goes into the bin while the store lacks it, and the upload takes as long as any call may."""
    until_moved(stage := staged(tmp_path))
    bucket, late = stage.world.bucket, dict(stage.world.bucket.objects)
    remove(stage, "deleted")
    bucket.objects.clear()
    stage.until("archived")
    stage.run(300)
    assert late and bucket.objects == {} and notices(stage) == 1
    stage.run(HUNG_WALL_S * stage.world.timeline.speed - 300)
    bucket.objects |= late
    wait_for_the_bin(stage)
    assert bucket.objects == {}


def test_a_product_in_the_store_is_found_again_after_an_accepted_loss(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def archive_nothing(*_: object) -> None: ...

    monkeypatch.setattr("overfly.ground.records.archiver.Archiver._move_old_jobs", archive_nothing)
    stage = staged(tmp_path)
    stage.until("uploaded")
    stage.run(300)
    (product,) = stage.world.bucket.objects.values()
    assert holders(stage) == []
    for site in stage.world.fleet.sites:
        stage.world.machines[site].disk.sync()
    lose_the_records(stage)
    stage.run(1800)
    assert answers(stage) == {product}


def test_an_object_without_an_owner_that_two_fleets_have_stored_outlasts_ones_deletion(
    tmp_path: Path,
) -> None:
    one, other = staged(tmp_path / "one"), staged(tmp_path / "other")
    product, _ = until_moved(one), until_moved(other)
    shared = {name.partition("/")[2]: data for name, data in one.world.bucket.objects.items()}
    for stage in (one, other):
        stage.world.bucket.objects = shared
        stage.world.machines[stage.leader()].disk.put("uploaded products", "a", bytes(8), b"")
    remove(other, "deleted")
    wait_for_the_bin(other)
    assert answers(one) == {product}


def held_reads(stage: Stage, monkeypatch: pytest.MonkeyPatch) -> list[Future[bytes | None]]:
    """Leave each read of a product from the store unanswered. Return the list that they go to."""
    plain, reads = SimulatedObjectStore.get, list[Future[bytes | None]]()

    def get(store: SimulatedObjectStore, name: str) -> Future[bytes | None]:
        if name not in stage.world.bucket.objects:
            return plain(store, name)
        reads.append(Future())
        return reads[-1]

    monkeypatch.setattr(SimulatedObjectStore, "get", get)
    return reads


def test_the_tries_of_a_slow_download_share_one_read(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    product = until_moved(stage := staged(tmp_path))
    reads, service = held_reads(stage, monkeypatch), core(stage).service
    record = stage.ask(stage.leader(), "status", "a").record
    tries = [spawn(service.part(record, 0)) for _ in range(5)]
    stage.run(CALL_WALL_S * stage.world.timeline.speed)
    [read] = reads
    read.resolve(product)
    stage.run(10)
    assert [one.result() for one in tries] == [product] * 5


def test_descriptions_that_nobody_waits_for_do_not_flood_the_store(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.ground.products.descriptions._KEPT", 0)
    until_moved(stage := staged(tmp_path))
    reads, service = held_reads(stage, monkeypatch), core(stage).service
    asked = [service.describe("a", FIRST_OPERATOR) for _ in range(20)]
    stage.run(2 * CALL_WALL_S * stage.world.timeline.speed)
    assert len(reads) == 1  # The two that have a place are of one product.
    assert [answer.result().code for answer in asked if answer.done] == [503] * 18
    [data] = stage.world.bucket.objects.values()
    monkeypatch.undo()
    for read in reads:
        read.resolve(data)
    stage.run(CALL_WALL_S * stage.world.timeline.speed)
    assert sum(answer.result().code == 200 for answer in asked) == 2
