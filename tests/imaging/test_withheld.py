"""A pixel that a `change` could not judge keeps its baseline, so that a later product marks what happened there."""

import json
import random
from pathlib import Path

import numpy as np
import pytest

from overfly.api.replies import _check_shape
from overfly.imaging.raster import Raster, Shot
from overfly.imaging.withheld import is_withheld, withhold
from overfly.model.fleet import Fleet
from overfly.model.fleet_file import load_fleet
from overfly.model.history import JobHistory
from overfly.model.job import CAPTURE, DROPPED, LONGEST_WITHHELD, Sight
from overfly.model.job_format import job_to_json, parse_job
from overfly.orders.areas import tiles_of
from overfly.orders.recipes import Look, Terms, job_over
from tests.fleets import SMALL
from tests.imaging.test_change import (
    DARK_FOREST,
    NOON_S,
    SIDE,
    box,
    coloured,
    fleet_with,
    marks,
    ordered,
    patches,
    wrong_pixels,
)
from tests.imaging.test_imagery import CLOUD, DAY_S, FELLED, FOREST
from tests.orders.test_parts import fields

PALE = 900, 1100, 900, 2800
"""Dark forest has this colour under thin haze."""
GAP = 0, 0, 0, 0


def all_over(colour: tuple[int, ...]) -> np.ndarray:
    return coloured(np.ones((SIDE, SIDE), bool), colour)


def periods(fleet: Fleet, *days: int, tile_mb: float = 3000) -> list[Raster]:
    draw, series, terms = random.Random(0), list[JobHistory](), Terms(tile_mb=tile_mb)
    return [ordered(fleet, box(10, 1, 10.15, 1.15), terms, NOON_S + n * DAY_S, draw, series)[0] for n in days]


def verdicts(results: list[Raster]) -> list[str]:
    """Return what each result says of all its ground."""
    names = {(0, 0): "no data", (1, 0): "no change", (1, 1): "marked"}
    return [names.get((it.has_data.mean(), marks(it).mean()), "mixed") for it in results]


def test_a_loss_with_just_the_colour_of_haze_is_never_denied(tmp_path: Path) -> None:
    scenes = {"on_2026_05_01": DARK_FOREST, "on_2026_06_01": PALE, "on_2027_01_06": FELLED}
    fleet = fleet_with(tmp_path, **{name: all_over(colour) for name, colour in scenes.items()})
    assert verdicts(periods(fleet, 0, 1, 2, 3)) == ["no data", "no data", "marked", "no change"]


def test_looks_whose_notes_found_no_room_go_by_a_later_note_of_their_scene(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.orders.looks._WITHHELD_IN_A_TILE", 1200)
    flawed = coloured(patches(1, 4, 0.1), GAP, FELLED)
    fleet = fleet_with(
        tmp_path, on_2026_06_01=all_over(FOREST), on_2027_01_03=flawed, on_2027_01_06=all_over(FELLED)
    )
    draw, series = random.Random(0), list[JobHistory]()
    *earlier, last = (
        ordered(fleet, box(10, 1, 10.15, 1.15), Terms(), NOON_S + n * DAY_S, draw, series)[0]
        for n in (0, 1, 1.1, 3)
    )
    assert DROPPED in {sight.withheld for sight in series[-1].job.steps[0].earlier.sights}
    assert marks(last)[~np.any([it.has_data for it in earlier], axis=0)].mean() > 0.95


@pytest.mark.parametrize("opacity", [0, 0.05, 0.1])
def test_haze_that_lifts_thins_or_stays_marks_nothing(tmp_path: Path, opacity: float) -> None:
    hazy, later = (tuple(np.average([DARK_FOREST, CLOUD], 0, (1 - it, it))) for it in (0.1, opacity))
    scenes = {"on_2026_05_01": DARK_FOREST, "on_2026_06_01": hazy, "on_2027_01_05": later}
    fleet = fleet_with(tmp_path, **{name: all_over(colour) for name, colour in scenes.items()})
    assert verdicts(periods(fleet, 0, 1)) == ["no data", "no data" if opacity else "no change"]


@pytest.mark.parametrize("first", [GAP, CLOUD, PALE])
def test_a_baseline_that_is_to_blame_for_a_hole_is_not_kept(tmp_path: Path, first: tuple[int, ...]) -> None:
    oldest = coloured(patches(0, 4, 0.5), first, DARK_FOREST)
    fleet = fleet_with(tmp_path, on_2026_05_01=oldest, on_2026_06_01=all_over(DARK_FOREST))
    assert verdicts(periods(fleet, 0, 1)) == ["mixed", "no change"]


@pytest.mark.parametrize(("flaw", "side", "share"), [(CLOUD, 1, 0.01), (GAP, 4, 0.1)])
def test_a_loss_beside_small_clouds_or_in_small_gaps_is_marked_once_it_shows(
    tmp_path: Path, flaw: tuple[int, ...], side: int, share: float
) -> None:
    flawed = coloured(patches(1, side, share), flaw, FELLED)
    fleet = fleet_with(
        tmp_path, on_2026_06_01=all_over(FOREST), on_2027_01_03=flawed, on_2027_01_06=all_over(FELLED)
    )
    results = periods(fleet, 0, 1, 2, 3)
    assert results[-1].has_data.all() and wrong_pixels(results) == (0, 0)


@pytest.mark.parametrize(("side", "share"), [(9, 0), (9, 1), (60, 0.5), (700, 0.0005), (700, 0.02)])
def test_a_note_has_no_marked_pixel_and_every_hole_that_is_not_near_one(side: int, share: float) -> None:
    pixels, marked = np.random.default_rng(0).random((side, side)) < share, np.zeros((side, side), np.bool_)
    marked[:5, :5], pixels[:5, :5] = True, False
    halves = np.s_[0:side, 0 : side // 2 + 2], np.s_[0:side, side // 2 - 1 : side]
    boxes = {Shot("a", 0, number, 0, 0, 0): [half] for number, half in enumerate(halves)}
    notes, is_far = withhold(pixels, marked, boxes), np.ones((side, side), np.bool_)
    is_far[:32, :32] = False
    for shot, [half] in boxes.items():
        note = notes.get(shot, "")
        assert len(note) <= LONGEST_WITHHELD
        noted = is_withheld(note, *np.ogrid[half])
        assert not noted[marked[half]].any() and noted[(pixels & is_far)[half]].all()
        assert (noted == pixels[half]).all() or pixels.sum() > 5000


def test_a_note_that_is_too_long_takes_no_data_from_its_product(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    flawed = coloured(patches(1, 4, 0.1), GAP, FELLED)
    fleet = fleet_with(tmp_path, on_2026_06_01=all_over(FOREST), on_2027_01_03=flawed)
    [roomy] = periods(fleet, 0)
    monkeypatch.setattr("overfly.imaging.withheld.LONGEST_WITHHELD", 128)
    [tight] = periods(fleet, 0)
    assert marks(roomy).any() and (tight.has_data == roomy.has_data).all()


@pytest.mark.parametrize("note", ["x", "1", "0 4 0 9", "-1 4 0 9", "1 4 0 " + "9" * 30])
def test_a_note_that_cannot_be_read_has_no_pixels(note: str) -> None:
    assert not is_withheld(note, *np.ogrid[0:4, 0:4]).any()


@pytest.mark.parametrize(("side", "runs"), [(1, 2), (1, 2000), (27, 2)])
def test_the_notes_of_a_long_series_fit_in_a_request_and_the_latest_stay(side: int, runs: int) -> None:
    tiles, looks = tiles_of(fields(side, 0.5, 0.4 if side > 1 else 1).__geo_interface__), {}
    for tile in tiles:
        for day in range(64):
            note, pixels = f"1 99 {day}" + " 1" * runs, (20, 10, 21, 11, 99, 99)
            looks[Look(tile.lat, tile.lon, day)] = Sight(
                tile.lat, tile.lon, (day,), tile.outline, pixels, 2, withheld=note
            )
    job = job_to_json(job_over(tiles, "change", Terms().with_looks(looks)))
    _check_shape(body := json.dumps(job).encode())
    assert len(body) < 500_000
    for step in (it for it in parse_job(job, load_fleet(SMALL)).steps if it.op == CAPTURE):
        assert step.earlier and len(sights := step.earlier.sight_of) == 64
        assert all(
            sights[step.lat, step.lon, day].withheld.startswith(f"1 99 {day} ") for day in (61, 62, 63)
        )
