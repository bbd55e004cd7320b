"""A `change` since a product marks what that product did not show, and nothing that it did."""

import random
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.ground.products.descriptions import captures_in
from overfly.ground.records.carrying_over import bare_history
from overfly.imaging.baseline import by_baseline
from overfly.imaging.camera import window_of
from overfly.imaging.grid import Grid
from overfly.imaging.imager import Imager
from overfly.imaging.product import describe
from overfly.imaging.raster import Shot
from overfly.imaging.windows import centres
from overfly.model.errors import InputError
from overfly.model.jobs.captures import Capture
from overfly.model.jobs.history import JobHistory, PlacedStep
from overfly.model.jobs.job import Delivery, Job, JobRecord
from overfly.model.jobs.job_format import fingerprint, has_fingerprint
from overfly.orders.areas import Tile
from overfly.orders.baselines import tiles_in
from overfly.orders.recipes import Terms, job_over
from tests.imaging.test_change import (
    MARKED,
    SAME,
    all_over,
    any_area,
    box,
    fleet_with,
    marks,
    opened,
    ordered,
    product_of,
    readings,
)
from tests.imaging.test_imagery import DAY_S, FELLED, FOREST

HOUR_S = 3600


def history_of(job: Job, *times_s: float) -> JobHistory:
    """Return the history of a recipe's job, whose tiles were captured at these times."""
    tasks = (PlacedStep(f"cap{n}", 0, "capture", "a", it, it, 1, None) for n, it in enumerate(times_s))
    return JobHistory(JobRecord(job.key, "delivered", "", "routine", 0, 0, 0), job, (), tuple(tasks), ())


@pytest.mark.parametrize("tile_mb", [3000, 20_000])
def test_a_felling_between_the_captures_of_a_mosaic_is_marked_only_where_that_had_forest(
    tmp_path: Path, tile_mb: float
) -> None:
    fleet = fleet_with(tmp_path, on_2026_06_01=all_over(FOREST), on_2027_01_05=all_over(FELLED))
    tiles, draw, terms = box(10, 1, 10.3, 1.1), random.Random(0), Terms(tile_mb=tile_mb)
    product = product_of(fleet, mosaic := job_over(tiles, "mosaic", terms), DAY_S - 10, draw)
    history = history_of(mosaic, *sorted(shot.time_s for shot in describe(product).shots))
    result, earlier = ordered(fleet, tiles, terms.since(tiles_in(history)), 3 * DAY_S, draw), opened(product)
    red, infrared = earlier.pixels[earlier.grid.height // 2, :, ::3].T.astype(int)
    had_forest = infrared > 3 * red
    border = earlier.grid.lon + had_forest.sum() * earlier.grid.lon_per_column
    column = round((border - result.grid.lon) / result.grid.lon_per_column)
    assert 0.4 < had_forest.mean() < 0.6 and result.has_data.mean() > 0.95
    assert marks(result)[:, : column - 1].all() and not marks(result)[:, column + 1 :].any()


@pytest.mark.parametrize("is_later_on_top", [True, False])
def test_tiles_that_straddle_the_earlier_ones_mark_only_where_that_product_had_forest(
    tmp_path: Path, is_later_on_top: bool
) -> None:
    """Only the earlier product's record is left, and its two tiles are days apart."""
    scenes = {"on_2026_06_01": all_over(FOREST), "on_2027_01_05": all_over(FELLED)}
    fleet, draw = fleet_with(tmp_path, **scenes), random.Random(0)
    mosaic = job_over(box(10, 1, 10.3, 1.1), "mosaic", Terms())
    product = product_of(fleet, mosaic, 0, draw)
    times_s = (0, 2.5 * DAY_S) if is_later_on_top else (2.5 * DAY_S, 0)
    captures = tuple(replace(it, time_s=at_s) for it, at_s in zip(captures_in(product), times_s, strict=True))
    record = replace(history_of(mosaic).record, delivery=Delivery("mosaic", {}, "", 1, captures=captures))
    terms = Terms().since(tiles_in(bare_history(record)))
    result = ordered(fleet, box(10.1, 1, 10.25, 1.05), terms, 4 * DAY_S, draw)
    overlap = captures[1].bbox[0], captures[0].bbox[2]
    first, last = (round((it - result.grid.lon) / result.grid.lon_per_column) for it in overlap)
    sides = marks(result)[1:-1, 1 : first - 1].mean(), marks(result)[1:-1, last + 1 : -1].mean()
    assert sides == ((1, 0) if is_later_on_top else (0, 1)) and result.has_data.mean() > 0.95
    assert not result.has_data[:, first:last].any()


def test_a_box_of_the_baseline_may_cross_the_antimeridian() -> None:
    boxes = (179.98, 0, -179.98, 1, 5), (-179.99, 0, -179, 1, 7), (10, 0, 11, 1, 9)
    shot, grid = Shot("a", 0.5, -180, 0, 0, 0, baseline_boxes=boxes), Grid(6, 1, 179.97, 0.5, 0.01, -0.01)
    drawn = by_baseline(grid, shot, 3, lambda part, time_s: np.full((part.height, part.width), time_s))
    assert drawn.tolist() == [[3, 5, 5, 5, 7, 7]]


def test_a_field_has_the_time_of_its_tile_and_on_a_border_both() -> None:
    mosaic = job_over(box(10, 1, 10.3, 1.1), "mosaic", Terms())
    terms = Terms(key="k").since(tiles_in(history_of(mosaic, 3 * DAY_S, 10)))
    areas = box(10.02, 1, 10.1, 1.05), box(10.2, 1, 10.25, 1.05), box(10.1, 1, 10.2, 1.05)
    jobs = [job_over(it, "change", terms) for it in areas]
    assert [(job.steps[0].baseline_s, [it[-1] for it in job.steps[0].baseline_boxes]) for job in jobs] == [
        (3 * DAY_S, []),
        (10, []),
        (10, [3 * DAY_S, 10]),
    ]
    without_boxes = job_over(areas[-1], "change", terms.since_time(10))
    of_release_0_4_0 = "de41f5c2ee7d62926786ca35e7e0662a"
    assert has_fingerprint(jobs[-1], of_release_0_4_0) and has_fingerprint(without_boxes, of_release_0_4_0)
    assert not has_fingerprint(jobs[-1], fingerprint(without_boxes))
    assert not has_fingerprint(without_boxes, fingerprint(jobs[-1]))


@pytest.mark.parametrize("span_s", [490, DAY_S, DAY_S + 1])
def test_ground_that_was_captured_twice_has_the_earlier_time_within_a_day(span_s: float) -> None:
    mosaic = job_over([Tile(1, 10), Tile(1, 10.01)], "mosaic", Terms())
    terms = Terms().since(tiles_in(history_of(mosaic, 10, 10 + span_s)))
    if span_s <= DAY_S:
        capture = job_over([Tile(1, 10)], "change", terms).steps[0]
        assert (capture.baseline_s, capture.baseline_boxes[-1][-1]) == (10, 10)
    else:
        with pytest.raises(InputError, match="86,401 s apart"):
            job_over([Tile(1, 10)], "change", terms)


@pytest.mark.parametrize(("overlap_deg", "time_s"), [(2e-5, 900), (-0.01, 900), (0.02, 10)])
def test_the_overlap_of_two_tiles_has_the_upper_ones_time_though_another_part_adjoins(
    overlap_deg: float, time_s: float
) -> None:
    """The third tile lies close to the second, and is cut to its own part. Only if it is not, either may show."""
    captures = (
        Capture(1, 10, 10, (9.91, 0.95, 10.093, 1.05)),
        Capture(1, 10.18, 900, (10.087, 0.95, 10.22, 1.05)),
        Capture(1, 10.3, 500, (10.22 - overlap_deg, 0.95, 10.39, 1.05)),
    )
    record = JobRecord("joined", "delivered", "", "routine", 0, 0, 0)
    history = bare_history(replace(record, delivery=Delivery("mosaic", {}, "", 1, captures=captures)))
    job = job_over(box(10.088, 0.96, 10.092, 1.04), "change", Terms().since(tiles_in(history)))
    assert job.steps[0].baseline_s == time_s


@pytest.mark.parametrize("flaw", [(b'"lat":1.0', b'"lat":1e9'), (b'"shots"', b'"stohs"'), (b"II", b"..")])
def test_a_product_that_misstates_its_captures_has_none(tmp_path: Path, flaw: tuple[bytes, bytes]) -> None:
    fleet = fleet_with(tmp_path, on_2026_06_01=all_over(FOREST))
    product = product_of(fleet, job_over([Tile(1.0, 10)], "mosaic", Terms()), 5, random.Random(0))
    assert [(it.lat, it.lon, it.time_s) for it in captures_in(product)] == [(1, 10, 5)]
    assert captures_in(product.replace(*flaw, 1)) == ()


@pytest.mark.parametrize("is_felled_later", [False, True])
def test_a_change_since_any_cloudy_mosaic_neither_denies_nor_repeats_a_change(
    tmp_path: Path, is_felled_later: bool
) -> None:
    """The forest goes before, between or after the mosaic's captures."""
    scenes = {"on_2026_06_01": FOREST, "on_2027_01_07" if is_felled_later else "on_2027_01_05": FELLED}
    planes, draw, said, shares = (
        {name: all_over(it) for name, it in scenes.items()},
        random.Random(0),
        set[int](),
        [],
    )
    for seed in range(12):
        (folder := tmp_path / str(seed)).mkdir()
        fleet, tiles = fleet_with(folder, f"dark = false\nseed = {seed}", **planes), any_area(draw)
        old, new = (Terms(tile_mb=10 ** draw.uniform(3.3, 4.3)) for _ in range(2))
        first_s = DAY_S + draw.choice([-10, -DAY_S / 2, DAY_S / 2])
        product = product_of(fleet, mosaic := job_over(tiles, "mosaic", old), first_s, draw, 60)
        history = history_of(mosaic, *(first_s + 20 * n for n in range(len(tiles))))
        later = ordered(fleet, tiles, new.since(tiles_in(history)), 4 * DAY_S, draw, steepest_deg=60)
        lons, lats = centres(later.grid, 10)
        now = readings(later, lons, lats)
        is_new, is_old = np.zeros((2, *now.shape), np.bool_)
        for number, tile in enumerate(tiles):  # Where two tiles overlap, cloud may let either show.
            west, south, east, north = window_of(tile).bbox
            is_in = (
                (west - 0.003 < lons)
                & (lons < east + 0.003)
                & (south - 0.003 < lats)
                & (lats < north + 0.003)
            )
            (is_new if is_felled_later or first_s + 20 * number < DAY_S else is_old)[is_in] = True
        assert (((now == SAME) & ~is_old).sum(), ((now == MARKED) & ~is_new).sum()) == (0, 0)
        said |= set(now.flat)
        shares.append(opened(product).has_data.mean())
    assert said >= ({MARKED} if is_felled_later else {SAME, MARKED})
    assert any(0.1 < share < 0.9 for share in shares)


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_felling_is_not_marked_again_where_two_tiles_overlap(tmp_path: Path, is_triggered: bool) -> None:
    """The lower tile is captured after the felling, and the upper one before it."""
    scenes = {"on_2026_06_01": all_over(FOREST), "on_2027_01_05": all_over(FELLED)}
    fleet = fleet_with(tmp_path, "dark = false\nseed = 1" if is_triggered else "", **scenes)
    imager, tiles = Imager(fleet), box(10, 1, 10.3, 1.1)
    strip = box(10.148, 1.005, 10.152, 1.095)
    marked_again = 0
    for hour in range(0, 24, 4):
        shots = (
            Shot("a", *it[:2], day * DAY_S + hour * HOUR_S, 0, 0, it.outline)
            for it, day in zip(tiles, (2, 0), strict=True)
        )
        masked = [
            imager.compute("cloud_mask", [imager.capture(it, 3000, product=False)], 3000, product=False)
            for it in shots
        ]
        product = imager.compute("mosaic", masked, 6000, product=True)
        history, delivery = (
            history_of(job_over(tiles, "mosaic", Terms())),
            Delivery("", {}, "", 1, captures=captures_in(product)),
        )
        terms = Terms().since(tiles_in(replace(history, record=replace(history.record, delivery=delivery))))
        later, earlier = (
            ordered(fleet, strip, terms, 5 * DAY_S + hour * HOUR_S, random.Random(0)),
            opened(product),
        )
        rows, columns = marks(later).nonzero()
        lons, lats = (
            later.grid.lon + columns * later.grid.lon_per_column,
            later.grid.lat + rows * later.grid.lat_per_row,
        )
        then = earlier.pixels[
            ((lats - earlier.grid.lat) / earlier.grid.lat_per_row).astype(int),
            ((lons - earlier.grid.lon) / earlier.grid.lon_per_column).astype(int),
        ].astype(int)
        marked_again += ((then[:, 3] > 0) & (then[:, 3] < 2 * then[:, 0])).sum()
    assert marked_again == 0
