"""A fleet and a copy of its data, which have the same folder in the object store."""

import json
from pathlib import Path

import pytest

from overfly.ground.products.tenancy import FOLDERS, LOOK_WALL_S, RENEW_WALL_S, Mark, Tenancy
from overfly.ground.records.schema import STORE_MARK, STORES
from overfly.model import codec
from overfly.reports.status import render
from overfly.simulation.object_store import SimulatedObjectStore
from tests.simulation.stage import Stage
from tests.simulation.test_accepted_loss import lose_the_records
from tests.simulation.test_object_store import (  # noqa: F401
    A_BIN_WALL_S,
    SHORT_BIN_WALL_S,
    answers,
    short_bin,
    staged,
    until_moved,
)
from tests.simulation.test_outages import answer
from tests.simulation.test_removals import core, remove

MARK = "simulated/mark.json"


def play(wall_s: float, *stages: Stage) -> None:
    """Let these fleets run side by side."""
    for _ in range(round(2 * wall_s / LOOK_WALL_S)):
        for stage in stages:
            stage.run(LOOK_WALL_S / 2 * stage.world.timeline.speed)


def start_again(stage: Stage, moved: int = 0) -> None:
    """Restart the sites, of which the first `moved` have their data in a new place."""
    sites = stage.world.fleet.sites
    stage.world.places = dict.fromkeys(sites[:moved], ("elsewhere",))
    stage.strike("reboot", *sites, for_s=100)
    stage.run(900)


def with_copy(folder: Path) -> tuple[Stage, Stage, bytes]:
    """One seed gives two fleets the same disks and records. From then on they share a store."""
    original, copy = staged(folder / "original"), staged(folder / "copy")
    product = until_moved(original)
    assert product == until_moved(copy) and original.world.bucket == copy.world.bucket
    copy.world.bucket = original.world.bucket
    return original, copy, product


def troubles(stage: Stage) -> set[str | None]:
    uploaders = (core(stage, number).uploader for number in range(5))
    return {uploader.trouble for uploader in uploaders if uploader}


def is_stopped(stage: Stage, why: str) -> bool:
    return all(trouble and why in trouble and "simulated/mark.json" in trouble for trouble in troubles(stage))


@pytest.mark.parametrize("is_first", [True, False])
def test_neither_deletes_while_both_run_though_the_copy_is_in_the_same_place(
    tmp_path: Path, is_first: bool
) -> None:
    original, copy, product = with_copy(tmp_path)
    play(0 if is_first else 2 * RENEW_WALL_S, original)
    start_again(copy)
    remove(copy, "deleted")
    play(A_BIN_WALL_S, copy, original)
    assert answers(original) == {product}
    remove(original, "deleted")
    play(A_BIN_WALL_S, copy, original)
    assert original.world.bucket.objects and is_stopped(original, "copy") and is_stopped(copy, "copy")


def test_a_copy_deletes_nothing_while_the_original_is_stopped_and_the_original_does_once_it_is_told(
    tmp_path: Path,
) -> None:
    original, copy, product = with_copy(tmp_path)
    start_again(copy, moved=5)
    remove(copy, "deleted")
    play(A_BIN_WALL_S, copy)
    assert is_stopped(copy, "moved or copied") and answers(original) == {product}
    remove(original, "deleted")
    play(RENEW_WALL_S, original)
    assert original.world.bucket.objects and is_stopped(original, "moved or copied")
    del original.world.bucket.marks[MARK]
    play(A_BIN_WALL_S, original)
    assert original.world.bucket.objects == {} and troubles(original) == {None}


def test_after_a_move_the_status_says_how_to_resume_and_no_deletion_is_forgotten(
    tmp_path: Path,
) -> None:
    def told() -> list[str]:
        lines = render(answer(stage, core(stage).status.status()), stage.world.fleet.epoch)
        return [line for line in lines if line.startswith("OBJECT STORE")]

    until_moved(stage := staged(tmp_path))
    assert told() == []
    start_again(stage, moved=5)
    remove(stage, "deleted")
    play(3 * RENEW_WALL_S, stage)
    [line] = told()
    assert "moved or copied" in line and "delete the object simulated/mark.json" in line
    assert stage.world.bucket.objects
    del stage.world.bucket.marks[MARK]
    play(A_BIN_WALL_S, stage)
    assert stage.world.bucket.objects == {} and told() == []


def test_a_folder_of_an_earlier_release_may_be_shared_until_an_operator_says_otherwise(
    tmp_path: Path,
) -> None:
    until_moved(stage := staged(tmp_path))
    for site in stage.world.fleet.sites[1:]:
        stage.world.machines[site].disk.put(FOLDERS, "simulated", b"", b"")
        stage.world.machines[site].disk.sync()
    (bucket := stage.world.bucket).marks.clear()
    start_again(stage)
    remove(stage, "deleted")
    play(2 * RENEW_WALL_S, stage)
    assert bucket.objects and is_stopped(stage, "upgraded")
    del bucket.marks[MARK]
    play(A_BIN_WALL_S, stage)
    assert bucket.objects == {} and troubles(stage) == {None}


def test_new_hosts_one_after_another_and_an_accepted_loss_are_not_taken_for_a_copy(tmp_path: Path) -> None:
    until_moved(stage := staged(tmp_path))
    for moved in (2, 5):
        start_again(stage, moved)
        play(2 * RENEW_WALL_S, stage)
    lose_the_records(stage)
    play(RENEW_WALL_S, stage)
    remove(stage, "deleted")
    play(A_BIN_WALL_S, stage)
    assert stage.world.bucket.objects == {} and stage.all("store_failing") == []


@pytest.mark.parametrize("is_store_down", [False, True])
def test_all_disks_may_be_replaced_within_a_minute(tmp_path: Path, is_store_down: bool) -> None:
    until_moved(stage := staged(tmp_path))
    stage.world.bucket.is_down = is_store_down
    for site in stage.world.fleet.sites:
        stage.world.places[site] = (f"new {site}",)
        stage.strike("dropout", site, for_s=10)
        play(LOOK_WALL_S, stage)
    stage.world.bucket.is_down = False
    play(3 * RENEW_WALL_S, stage)
    remove(stage, "deleted")
    play(A_BIN_WALL_S, stage)
    assert stage.world.bucket.objects == {} and troubles(stage) == {None}


def test_a_fleet_that_was_moved_is_safe_from_its_old_folders_however_long_those_have_run(
    tmp_path: Path,
) -> None:
    old, moved, product = with_copy(tmp_path)
    play(10 * RENEW_WALL_S, old)
    start_again(moved, moved=5)
    del moved.world.bucket.marks[MARK]
    play(RENEW_WALL_S, moved)
    assert troubles(moved) == {None}
    remove(old, "deleted")
    play(A_BIN_WALL_S, old)
    assert is_stopped(old, "another fleet") and answers(moved) == {product}


def test_a_new_mark_of_a_younger_copy_is_disputed_at_once(tmp_path: Path) -> None:
    original, copy, product = with_copy(tmp_path)
    play(6 * RENEW_WALL_S, original)
    start_again(copy, moved=5)
    remove(copy, "deleted")
    del copy.world.bucket.marks[MARK]
    play(2 * LOOK_WALL_S, copy)
    assert troubles(copy) == {None}
    play(3 * LOOK_WALL_S, original, copy)
    assert is_stopped(copy, "another fleet")
    play(A_BIN_WALL_S, original, copy)
    assert answers(original) == {product}


def test_a_renewal_that_was_under_way_erases_no_dispute(tmp_path: Path) -> None:
    original, copy, _ = with_copy(tmp_path)
    play(2 * RENEW_WALL_S, original)
    renewal = original.world.bucket.marks[MARK]
    play(2 * LOOK_WALL_S, copy)
    original.world.bucket.marks[MARK] = renewal
    remove(original, "deleted")
    play(A_BIN_WALL_S, original)
    assert original.world.bucket.objects and is_stopped(original, "another fleet")


def test_a_snapshot_that_passes_for_its_stopped_original_destroys_nothing_within_the_time_of_the_bin(
    tmp_path: Path,
) -> None:
    original, snapshot, product = with_copy(tmp_path)
    remove(snapshot, "deleted")
    play(SHORT_BIN_WALL_S - RENEW_WALL_S, snapshot)
    assert troubles(snapshot) == {None} and answers(snapshot) == {410}
    play(2 * LOOK_WALL_S, original)
    play(A_BIN_WALL_S, snapshot)
    assert answers(original) == {product}


def test_an_original_takes_its_product_out_of_the_bin_even_if_no_mark_is_ever_disputed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def overlook(*_: object) -> None: ...

    original, copy, product = with_copy(tmp_path)
    monkeypatch.setattr(Mark, "is_known_to", lambda *_: True)
    monkeypatch.setattr(Tenancy, "_dispute", overlook)
    remove(copy, "deleted")
    play(2 * A_BIN_WALL_S, copy, original)
    assert answers(original) == {product} and answers(copy) == {410}


def test_the_time_in_the_bin_begins_again_after_a_dispute(tmp_path: Path) -> None:
    until_moved(stage := staged(tmp_path))
    bucket = stage.world.bucket
    remove(stage, "deleted")
    play(SHORT_BIN_WALL_S - RENEW_WALL_S / 2, stage)
    bucket.marks[MARK] = b'{"dispute": "of a rival"}'
    play(A_BIN_WALL_S, stage)
    del bucket.marks[MARK]
    play(SHORT_BIN_WALL_S - LOOK_WALL_S, stage)
    assert bucket.objects
    play(A_BIN_WALL_S, stage)
    assert bucket.objects == {} and list(bucket.marks) == [MARK]


def test_a_store_that_takes_no_mark_for_hours_is_not_taken_for_a_rival(tmp_path: Path) -> None:
    until_moved(stage := staged(tmp_path))
    bucket = stage.world.bucket
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("overfly.ground.products.tenancy._MOST_EARLIER", 1)
        plain = SimulatedObjectStore.put
        patch.setattr(SimulatedObjectStore, "put", lambda it, name, _: plain(it, name, bucket.marks[name]))
        play(5 * RENEW_WALL_S, stage)
    play(2 * RENEW_WALL_S, stage)
    assert stage.all("store_failing") == []


def mark_as_release_0_4_0(stage: Stage, behind: int = 0) -> None:
    mark = Mark(count=7, written_s=stage.now_s, tenure=json.loads(stage.world.bucket.marks[MARK])["tenure"])
    answer(stage, core(stage).host.records.commit({}, {STORE_MARK: codec.encode(mark)}, [STORES]))
    found = {
        "era": mark.era,
        "count": 7 - behind,
        "written_s": mark.written_s,
        "tenure": mark.tenure,
        "dispute": None,
    }
    stage.world.bucket.marks[MARK] = json.dumps(found).encode()


@pytest.mark.parametrize("behind", [0, 1])
def test_a_mark_of_release_0_4_0_goes_on_without_an_operator(tmp_path: Path, behind: int) -> None:
    product = until_moved(stage := staged(tmp_path))
    mark_as_release_0_4_0(stage, behind)
    start_again(stage)
    assert answers(stage) == {product}
    remove(stage, "deleted")
    play(A_BIN_WALL_S, stage)
    assert stage.world.bucket.objects == {} and stage.all("store_failing") == []


def test_a_copy_that_is_upgraded_before_its_stopped_original_deletes_nothing(tmp_path: Path) -> None:
    original, copy, product = with_copy(tmp_path)
    mark_as_release_0_4_0(copy)
    start_again(copy, moved=5)
    remove(copy, "deleted")
    play(2 * A_BIN_WALL_S, copy)
    assert is_stopped(copy, "moved or copied") and answers(original) == {product}


def test_a_site_keeps_the_tenure_while_each_start_leaves_its_place_one_name(tmp_path: Path) -> None:
    """It is upgraded, rebooted, given a new network card, and rebooted again."""
    until_moved(stage := staged(tmp_path))
    sites = stage.world.fleet.sites
    for boot, hardware in (("", "old"), ("2", "old"), ("2", "new"), ("3", "new")):
        stage.world.places = {site: (site + boot, site + hardware) for site in sites}
        stage.strike("reboot", *sites, for_s=100)
        play(2 * RENEW_WALL_S, stage)
    remove(stage, "deleted")
    play(A_BIN_WALL_S, stage)
    assert stage.world.bucket.objects == {} and stage.all("store_failing") == []
