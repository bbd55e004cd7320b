"""A fleet and a copy of its data, which have the same folder in the object store."""

from pathlib import Path

import pytest

from overfly.ground.products.tenancy import FOLDERS, LOOK_WALL_S, RENEW_WALL_S
from overfly.reports.status import render
from tests.simulation.stage import Stage
from tests.simulation.test_accepted_loss import lose_the_records
from tests.simulation.test_object_store import answers, staged, until_moved
from tests.simulation.test_outages import answer
from tests.simulation.test_removals import core, remove


def play(wall_s: float, *stages: Stage) -> None:
    """Let these fleets run side by side."""
    for _ in range(round(2 * wall_s / LOOK_WALL_S)):
        for stage in stages:
            stage.run(LOOK_WALL_S / 2 * stage.world.timeline.speed)


def start_again(stage: Stage, moved: int = 0) -> None:
    """Restart the sites, of which the first `moved` have their data in a new place."""
    sites = stage.world.fleet.sites
    stage.world.places = dict.fromkeys(sites[:moved], "elsewhere")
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
    return {core(stage, number).uploader.trouble for number in range(5)}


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
    play(2 * RENEW_WALL_S, copy, original)
    assert answers(original) == {product}
    remove(original, "deleted")
    play(RENEW_WALL_S, copy, original)
    assert original.world.bucket.objects and is_stopped(original, "copy") and is_stopped(copy, "copy")


def test_a_copy_deletes_nothing_while_the_original_is_stopped_and_the_original_does_once_it_is_told(
    tmp_path: Path,
) -> None:
    original, copy, product = with_copy(tmp_path)
    start_again(copy, moved=5)
    remove(copy, "deleted")
    play(3 * RENEW_WALL_S, copy)
    assert is_stopped(copy, "moved or copied") and answers(original) == {product}
    remove(original, "deleted")
    play(RENEW_WALL_S, original)
    assert original.world.bucket.objects and is_stopped(original, "moved or copied")
    original.world.bucket.marks.clear()
    play(RENEW_WALL_S, original)
    assert original.world.bucket.objects == {} and troubles(original) == {None}


def test_after_a_reboot_of_all_machines_the_status_says_how_to_resume_and_no_deletion_is_forgotten(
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
    assert "have restarted at once" in line and "delete the object simulated/mark.json" in line
    assert stage.world.bucket.objects
    stage.world.bucket.marks.clear()
    play(RENEW_WALL_S, stage)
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
    bucket.marks.clear()
    play(RENEW_WALL_S, stage)
    assert bucket.objects == {} and troubles(stage) == {None}


def test_new_hosts_one_after_another_and_an_accepted_loss_are_not_taken_for_a_copy(tmp_path: Path) -> None:
    until_moved(stage := staged(tmp_path))
    for moved in (2, 5):
        start_again(stage, moved)
        play(2 * RENEW_WALL_S, stage)
    lose_the_records(stage)
    play(RENEW_WALL_S, stage)
    remove(stage, "deleted")
    play(RENEW_WALL_S, stage)
    assert stage.world.bucket.objects == {} and stage.all("store_failing") == []


@pytest.mark.parametrize("is_store_down", [False, True])
def test_all_disks_may_be_replaced_within_a_minute(tmp_path: Path, is_store_down: bool) -> None:
    until_moved(stage := staged(tmp_path))
    stage.world.bucket.is_down = is_store_down
    for site in stage.world.fleet.sites:
        stage.world.places[site] = f"new {site}"
        stage.strike("dropout", site, for_s=10)
        play(LOOK_WALL_S, stage)
    stage.world.bucket.is_down = False
    play(3 * RENEW_WALL_S, stage)
    remove(stage, "deleted")
    play(RENEW_WALL_S, stage)
    assert stage.world.bucket.objects == {} and troubles(stage) == {None}


def test_a_fleet_that_was_moved_is_safe_from_its_old_folders_however_long_those_have_run(
    tmp_path: Path,
) -> None:
    old, moved, product = with_copy(tmp_path)
    play(10 * RENEW_WALL_S, old)
    start_again(moved, moved=5)
    moved.world.bucket.marks.clear()
    play(RENEW_WALL_S, moved)
    assert troubles(moved) == {None}
    remove(old, "deleted")
    play(3 * RENEW_WALL_S, old)
    assert is_stopped(old, "moved or copied") and answers(moved) == {product}
