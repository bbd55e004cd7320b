"""`change` marks all change and nothing else, and a series marks it as new once, whatever the view and the weather."""

import random
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import rasterio
import shapely
from msgspec.structs import replace
from rasterio.transform import Affine

from overfly.audit.products import shot_of
from overfly.imaging import clipping
from overfly.imaging.encoding import decode
from overfly.imaging.grid import Grid
from overfly.imaging.imager import Imager, scenes_of
from overfly.imaging.new_change import NewChange
from overfly.imaging.product import describe
from overfly.imaging.raster import Raster, Shot
from overfly.imaging.vegetation import summed
from overfly.imaging.windows import centres
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job import CAPTURE, Job
from overfly.model.jobs.job_format import job_to_json, output_sizes_mb, parse_job
from overfly.orders.areas import Tile, tiles_of
from overfly.orders.recipes import Terms, job_over
from tests.fleets import EXAMPLES
from tests.imaging.test_imagery import CLOUD, DAY_S, FELLED, FOREST, gains_among_specks, state

NOON_S = 11 * 3600
GROUND = 9.9, 0.9, 10.4, 1.3
SIDE = 400
DARK_FOREST = 300, 500, 250, 2400
PALE = 900, 1100, 900, 2800
"""Dark forest has this colour under thin haze."""
GAP = 0, 0, 0, 0
PLACE = Affine((GROUND[2] - GROUND[0]) / SIDE, 0, GROUND[0], 0, (GROUND[1] - GROUND[3]) / SIDE, GROUND[3])


def fleet_with(folder: Path, weather: str = "", keys: str = "", **scenes: np.ndarray) -> Fleet:
    """Each scene covers `GROUND`, and is named by its date, as in `on_2026_06_01`. The epoch is 2027-01-04.

    `keys` go under `[[overfly.scene]]`.
    """
    text = (EXAMPLES / "kestrel.toml").read_text() + (weather and f"\n[weather]\n{weather}\n")
    (folder / "scenes").mkdir()
    for name, planes in scenes.items():
        path, place = folder / "scenes" / f"{name.replace('_', '-')}.tif", PLACE
        with rasterio.open(
            path, "w", "GTiff", SIDE, SIDE, len(planes), "EPSG:4326", place, "uint16", 0
        ) as file:
            file.write(planes.round().astype("uint16"))
            state(file)
    (folder / "fleet.toml").write_text(
        text + f'\n[overfly]\nimagery = "scenes"\n[[overfly.scene]]\n{keys}\n' * bool(scenes)
    )
    return load_fleet(folder / "fleet.toml")


def patches(seed: int, side: int, share: float) -> np.ndarray:
    """Return which pixels of a scene lie in random squares of that side."""
    chosen = np.random.default_rng(seed).random((SIDE // side,) * 2) < share
    return np.kron(chosen, np.ones((side, side))) > 0


def coloured(where: np.ndarray, colour: tuple[int, ...], rest: object = FOREST) -> np.ndarray:
    return np.where(
        where, np.reshape(colour, (4, 1, 1)), rest if np.ndim(rest) == 3 else np.reshape(rest, (4, 1, 1))
    )


def box(west: float, south: float, east: float, north: float) -> list[Tile]:
    ring = [[west, south], [east, south], [east, north], [west, north], [west, south]]
    return tiles_of({"type": "Polygon", "coordinates": [ring]})


Series = list[tuple[Terms, bytes]]
"""The terms and the product of each period of a standing order so far."""


def product_of(fleet: Fleet, job: Job, time_s: float, draw: random.Random, steepest_deg: float = 45) -> bytes:
    """Return a job's product, with each tile seen from its own angle."""
    job = parse_job(job_to_json(job), fleet)
    imager, sizes_mb, outputs = Imager(fleet), output_sizes_mb(job, fleet), {}
    for step in job.steps[:-1]:
        if step.op == CAPTURE:
            angles = {"off_nadir_deg": draw.uniform(0, steepest_deg), "azimuth_deg": draw.uniform(0, 360)}
            shot, time_s = shot_of(SimpleNamespace(node="a-000", start=time_s, **angles), step), time_s + 20
            outputs[step.id] = imager.capture(shot, sizes_mb[step.id], product=False)
        else:
            inputs = [outputs[name] for name in step.inputs]
            outputs[step.id] = imager.compute(
                step.op, inputs, sizes_mb[step.id], product=step.id == job.product, pixel_m=step.pixel_m
            )
    return outputs[job.product]


def opened(product: bytes) -> Raster:
    """Return a product as GDAL reads it."""
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        bands, place = file.read(), file.transform
    grid = Grid(*bands.shape[:0:-1], place.c, place.f, place.a, place.e)
    pixels, quality = np.ascontiguousarray(np.moveaxis(bands[:4], 0, 2)), bands[4] if len(bands) > 4 else None
    return Raster(pixels, grid, grid.bounds, shots=describe(product).shots, quality=quality)


def ordered(
    fleet: Fleet,
    tiles: list[Tile],
    terms: Terms,
    time_s: float,
    draw: random.Random,
    series: Series | None = None,
    steepest_deg: float = 45,
) -> Raster:
    """Return the product of a `change`, or in a `series` what is new in it."""
    if series is not None and terms.baseline_s is None:
        terms = replace(terms, baseline_s=series[0][0].baseline_s if series else time_s, before_baseline=True)
    product = product_of(fleet, job_over(tiles, "change", terms), time_s, draw, steepest_deg)
    if series is None:
        return opened(product)
    new = NewChange(product, scenes_of(fleet))
    for number, (_, earlier) in reversed(list(enumerate(series))):
        new.look_back_to(str(number), earlier)
    series.append((terms, product))
    return opened(new.as_cog(fleet.epoch))


def all_over(colour: tuple[int, ...]) -> np.ndarray:
    return coloured(np.ones((SIDE, SIDE), bool), colour)


def marks(result: Raster) -> np.ndarray:
    return result.has_data & (abs(result.pixels[..., 3].astype(int) - 128) >= 16)


def within(where: np.ndarray, result: Raster, reach: int) -> np.ndarray:
    """Return the pixels of `result` around which all of the scene is `where`, for `reach` of the result's pixels."""
    grid, found, (west, south, east, north) = result.grid, np.ones(result.words.shape, bool), GROUND
    steps = np.arange(-reach, reach + 0.1, 0.25) + 0.5
    for down in steps:
        rows = (north - grid.lat - (np.arange(grid.height) + down) * grid.lat_per_row) / (north - south)
        for across in steps:
            columns = (grid.lon + (np.arange(grid.width) + across) * grid.lon_per_column - west) / (
                east - west
            )
            found &= where[np.ix_((rows * SIDE).astype(int), (columns * SIDE).astype(int))]
    return found


@pytest.mark.parametrize("seed", range(18))
def test_unchanged_ground_is_never_marked_at_any_resolution(tmp_path: Path, seed: int) -> None:
    draw = random.Random(seed)
    weather, tile_mb = draw.choice(["", "dark = false", f"seed = {seed}"]), 10 ** draw.uniform(2.5, 5.3)
    if seed % 3:
        fleet = fleet_with(tmp_path, weather)
        west, south = draw.choice([(23.55, 37.9), (4.1, 44.9), (3.9, 51.9), (179.7, -16.9), (18, 69.5)])
    else:
        fields = coloured(patches(seed, draw.choice([1, 2, 8]), 0.5), FELLED)
        cloudy = coloured(patches(seed + 1, 20, 0.1), CLOUD, fields)
        fleet, west, south = fleet_with(tmp_path, weather, on_2026_05_01=fields, on_2026_06_01=cloudy), 10, 1
    tiles = box(west, south, west + draw.uniform(0.05, 0.28), south + draw.uniform(0.05, 0.15))
    shown = 0
    for time_s in (NOON_S + day * DAY_S for day in range(12) if shown < 2000):
        terms = Terms(tile_mb=tile_mb, baseline_s=None if fleet.scenes else time_s)
        result = ordered(fleet, tiles, terms, time_s, draw)
        assert not marks(result).any()
        shown += result.has_data.sum()
    assert shown >= 2000


@pytest.mark.parametrize("seed", range(6))
def test_a_lasting_change_is_marked_once_by_the_first_period_that_sees_it(tmp_path: Path, seed: int) -> None:
    draw, is_felled = random.Random(seed), patches(seed, 40, 0.5)
    day = draw.choice([0, 1, 2])
    scenes = {
        "on_2026_06_01": coloured(is_felled, FOREST),
        f"on_2027_01_0{4 + day}": coloured(is_felled, FELLED),
    }
    fleet = fleet_with(
        tmp_path, f"dark = true\nseed = {seed}", on_2026_05_01=scenes["on_2026_06_01"], **scenes
    )
    tiles, tile_mb = box(10, 1, 10 + draw.uniform(0.1, 0.3), 1.15), 10 ** draw.uniform(3, 4.7)
    nights = {draw.randrange(10), draw.randrange(10), day if seed % 3 == 2 else None}
    series, results = Series(), []
    for time_s in (NOON_S + DAY_S * (n + 0.5 * (n in nights)) for n in range(10)):
        result = ordered(fleet, tiles, Terms(tile_mb=tile_mb), time_s, draw, series)
        assert not (marks(result) & within(~is_felled, result, 3)).any()
        results += [result] if time_s > day * DAY_S else []
    inside = within(is_felled, results[0], 2)
    has_data, is_marked = (
        np.array([of(it)[inside] for it in results]) for of in (lambda it: it.has_data, marks)
    )
    is_first = has_data & (has_data.cumsum(axis=0) == 1)
    assert is_first[1:].sum() > 50 and (has_data & ~is_first).any(), "the weather has put nothing to the test"
    assert ((is_marked & ~is_first).sum(), (is_first & ~is_marked).sum()) == (0, 0)


NO_DATA, SAME, MARKED = range(3)


def readings(result: Raster, lons: np.ndarray, lats: np.ndarray) -> np.ndarray:
    """Return what the product of a result, which is clipped to its area, says at each of these places."""
    grid = result.grid
    said = np.pad((result.has_data.astype(int) + marks(result)) * clipping.ordered(grid, result.shots), 1)
    rows, columns = (lats - grid.lat) // grid.lat_per_row, (lons - grid.lon) // grid.lon_per_column
    return said[rows.clip(-1, grid.height).astype(int) + 1, columns.clip(-1, grid.width).astype(int) + 1]


def wrong_pixels(results: list[Raster]) -> tuple[int, int]:
    """Return how many pixels deny a felling of all the ground, and how many repeat it. Each goes by its centre."""
    denied = repeated = 0
    for number, result in enumerate(results):
        places = centres(result.grid, 10)
        *before, now = (readings(it, *places) for it in results[: number + 1])
        most = np.max(before, axis=0, initial=NO_DATA)
        denied += int(((now == SAME) & (most == NO_DATA)).sum())
        repeated += int(((now == MARKED) & (most != NO_DATA)).sum())
    return denied, repeated


def felled_fleet(folder: Path, weather: str = "", cloud: np.ndarray | None = None) -> Fleet:
    """All the forest went before the epoch. The scene of the first two days may have cloud."""
    forest, felled = (coloured(np.ones((SIDE, SIDE), bool), colour) for colour in (FOREST, FELLED))
    first = felled if cloud is None else coloured(cloud, CLOUD, felled)
    return fleet_with(folder, weather, on_2026_06_01=forest, on_2027_01_03=first, on_2027_01_06=felled)


def any_area(draw: random.Random) -> list[Tile]:
    def place() -> tuple[float, float]:
        return draw.uniform(10.02, 10.28), draw.uniform(1.02, 1.18)

    shapes = [
        shapely.Point(place()),
        shapely.Point(place()).buffer(draw.uniform(0.04, 0.1), 3),
        shapely.LineString([place(), place()]).buffer(0.02, 1),
        shapely.box(10, 1, draw.uniform(10.1, 10.3), draw.uniform(1.1, 1.22)),
    ]
    return tiles_of(draw.choice(shapes).__geo_interface__)


@pytest.mark.parametrize("seed", [*range(6), 8, 11, 15, 29])
def test_a_lasting_change_is_marked_once_through_edits_steep_views_and_late_captures(
    tmp_path: Path, seed: int
) -> None:
    draw, series, results = random.Random(seed), Series(), []
    sky = ("", patches(seed, 20, 0.2)) if seed % 2 else (f"dark = true\nseed = {seed}", None)
    fleet = felled_fleet(tmp_path, *sky)
    for day in range(7):
        if not day or draw.random() < 0.3:
            tiles = any_area(draw)
        if not day or draw.random() < 0.4:
            terms = Terms(tile_mb=10 ** draw.uniform(3, 5))
        time_s, late_s = NOON_S + DAY_S * (day + (draw.random() < 0.1) / 2), draw.choice([0, 50, 300])
        results.append(ordered(fleet, tiles, terms, time_s + late_s, draw, series, 60))
    assert any(marks(result).any() for result in results)
    assert wrong_pixels(results) == (0, 0)


def test_tiles_that_are_added_later_have_the_orders_first_baseline_however_far_off(tmp_path: Path) -> None:
    fleet, draw, series = felled_fleet(tmp_path), random.Random(0), Series()
    areas = box(9.93, 1, 9.96, 1.1), box(9.93, 1, 10.38, 1.1)
    results = [
        ordered(fleet, it, Terms(), NOON_S + 3 * n * DAY_S, draw, series) for n, it in enumerate(areas)
    ]
    assert marks(results[1]).any() and wrong_pixels(results) == (0, 0)


@pytest.mark.parametrize("is_standing", [True, False])
def test_a_change_marks_nothing_from_before_its_baseline(tmp_path: Path, is_standing: bool) -> None:
    cloud = np.zeros((SIDE, SIDE), bool)
    cloud[:250, 200:] = True
    forest, felled, cloudy = (
        coloured(cloud, FOREST),
        coloured(cloud, FELLED, FELLED),
        coloured(cloud, CLOUD, FELLED),
    )
    scenes = {"on_2027_01_03": felled, "on_2027_01_05": cloudy, "on_2027_01_06": felled}
    fleet, draw = fleet_with(tmp_path, on_2026_06_01=forest, **scenes), random.Random(0)
    terms, series = Terms(baseline_s=NOON_S), Series() if is_standing else None
    for day in (1, 3):
        result = ordered(fleet, box(10, 1, 10.17, 1.1), terms, NOON_S + day * DAY_S, draw, series)
        assert result.has_data.all() == (day == 3) and not marks(result).any()


@pytest.mark.parametrize("tile_mb", [3000, 30_000])
def test_a_change_beside_a_scenes_own_cloud_is_marked_once(tmp_path: Path, tile_mb: float) -> None:
    draw, is_felled = random.Random(0), patches(0, 40, 0.5)
    forest, felled = coloured(is_felled, FOREST), coloured(is_felled, FELLED)
    cloudy = coloured(patches(9, 20, 0.3), CLOUD, felled)
    fleet = fleet_with(tmp_path, on_2026_06_01=forest, on_2027_01_03=cloudy, on_2027_01_06=felled)
    tiles, series, terms = box(10, 1, 10.25, 1.15), Series(), Terms(tile_mb=tile_mb)
    results = [ordered(fleet, tiles, terms, NOON_S + day * DAY_S, draw, series) for day in range(4)]
    assert set(sum(map(marks, results))[within(is_felled, results[0], 2)]) == {1}


def test_ground_that_a_standing_order_gains_is_compared_with_its_first_baseline(tmp_path: Path) -> None:
    everywhere, old = np.ones((SIDE, SIDE), bool), np.zeros((SIDE, SIDE), bool)
    old[200:250, 120:160] = True
    forest, felled = coloured(everywhere, FOREST), coloured(everywhere, FELLED)
    fleet, draw, series = (
        fleet_with(tmp_path, on_2026_05_01=forest, on_2026_06_01=felled),
        random.Random(0),
        [],
    )
    ordered(fleet, box(10.05, 1.05, 10.1, 1.1), Terms(), NOON_S, draw, series)
    grown, again = (
        ordered(fleet, box(9.97, 1, 10.36, 1.15), Terms(), NOON_S + day * DAY_S, draw, series)
        for day in (1, 2)
    )
    assert marks(grown)[within(~old, grown, 2)].all() and not marks(again).any()
    assert set(marks(grown)[within(old, grown, 2)]) == {False}


def test_rounding_marks_nothing_on_a_dark_lake(tmp_path: Path) -> None:
    lake = np.multiply.outer((1, 1.6, 1.4, 1.1), np.tile(np.linspace(30, 120, SIDE), (SIDE, 1)))
    fleet = fleet_with(tmp_path, on_2026_05_01=lake, on_2026_06_01=1.2 * lake)
    result = ordered(fleet, box(10, 1, 10.15, 1.15), Terms(), NOON_S, random.Random(0))
    assert result.has_data.any() and not marks(result).any()


def test_a_felling_of_one_or_two_pixels_is_marked_and_no_hole(tmp_path: Path) -> None:
    is_felled = patches(1, 4, 0.02)
    fleet = fleet_with(
        tmp_path, on_2026_05_01=coloured(is_felled, FOREST), on_2026_06_01=coloured(is_felled, FELLED)
    )
    result = ordered(fleet, [Tile(1.1, 10.1)], Terms(), NOON_S, random.Random(0))
    assert result.has_data.all() and marks(result)[within(is_felled, result, 0)].all()


def test_a_fine_and_a_coarse_capture_of_the_synthetic_earth_show_the_same_ground(tmp_path: Path) -> None:
    imager, [tile] = Imager(fleet_with(tmp_path)), box(23.58, 37.92, 23.64, 37.97)
    shots = (Shot(name, tile.lat, tile.lon, 0, 0, 0, tile.outline) for name in ("a-000", "a-001"))
    captures = [
        imager.capture(shot, mb, product=False) for shot, mb in zip(shots, (4000, 12_000), strict=True)
    ]
    result = decode(imager.compute("change", captures, 4000, product=False))
    assert result.has_data.sum() > 2000 and not marks(result).any()


@pytest.mark.parametrize("size_mb", [300, 3000])
def test_two_views_of_one_job_mark_each_narrow_felling_and_no_old_edge(
    tmp_path: Path, size_mb: float
) -> None:
    fields, is_felled = coloured(patches(2, 2, 0.3), FELLED), patches(1, 4, 0.02)
    before, after = (coloured(is_felled, colour, fields) for colour in (FOREST, FELLED))
    imager = Imager(fleet_with(tmp_path, on_2026_05_01=before, on_2027_01_05=after))
    shots = Shot("a-000", 1.1, 10.1, 0, 10, 0), Shot("a-000", 1.1, 10.1, 2 * DAY_S, 35, 130)
    captures = [imager.capture(shot, 3000, product=False) for shot in shots]
    result = decode(imager.compute("change", captures, size_mb, product=False))
    assert set(marks(result)[within(is_felled, result, 0)]) == {True}
    assert set(marks(result)[within(~is_felled, result, 2)]) == {False}


def test_a_loss_shows_among_roofs_that_no_other_scene_has(tmp_path: Path) -> None:
    gains = gains_among_specks(tmp_path, (FOREST, 1), (FELLED, None))
    assert np.sum(gains <= -16) > 900


@pytest.mark.parametrize("tile_mb", [3000, 10_000])
@pytest.mark.parametrize(
    ("felled_share", "keys"), [(0, "cloud = { band = 5 }"), (0.5, "cloud = { band = 5 }"), (0.5, "")]
)
def test_small_clouds_with_hazy_edges_mark_no_unchanged_ground(
    tmp_path: Path, felled_share: float, keys: str, tile_mb: float
) -> None:
    ground, cores = coloured(patches(2, 2, felled_share), FELLED), patches(1, 1, 0.03)
    opacity = np.minimum(cores + 0.1 * summed(cores, (1, 1)) + 0.04 * summed(cores, (2, 2)), 1)
    cloudy = ground + (np.reshape(CLOUD, (4, 1, 1)) - ground) * opacity
    cloudy, ground = (
        np.concatenate([it, mask[None]]) for it, mask in ((cloudy, opacity > 0), (ground, 0 * cores))
    )
    fleet = fleet_with(tmp_path, keys=keys, on_2026_05_01=cloudy, on_2026_06_01=ground)
    result = ordered(fleet, box(10, 1, 10.15, 1.15), Terms(tile_mb=tile_mb), NOON_S, random.Random(0))
    assert result.has_data.any() and marks(result).sum() == 0


def test_a_felling_of_one_or_two_pixels_is_no_hole_between_two_captures_of_one_job(tmp_path: Path) -> None:
    before, after = (coloured(patches(1, 4, 0.02), colour) for colour in (FOREST, FELLED))
    imager = Imager(fleet_with(tmp_path, on_2026_05_01=before, on_2027_01_05=after))
    shots = Shot("a-000", 1.1, 10.1, 0, 10, 0), Shot("a-000", 1.1, 10.1, 2 * DAY_S, 35, 130)
    captures = [imager.capture(shot, 3000, product=False) for shot in shots]
    assert decode(imager.compute("change", captures, 300, product=False)).has_data.all()


def test_ground_that_is_gained_within_the_box_of_the_old_area_is_new_too(tmp_path: Path) -> None:
    forest, felled = (coloured(np.ones((SIDE, SIDE), bool), colour) for colour in (FOREST, FELLED))
    fleet = fleet_with(tmp_path, on_2026_05_01=forest, on_2026_06_01=felled)
    draw, series = random.Random(0), Series()
    half = tiles_of({"type": "Polygon", "coordinates": [[[10, 1], [10.1, 1], [10, 1.1], [10, 1]]]})
    ordered(fleet, half, Terms(), NOON_S, draw, series)
    whole = ordered(fleet, box(10, 1, 10.1, 1.1), Terms(), NOON_S + DAY_S, draw, series)
    assert marks(whole).mean() > 0.4


@pytest.mark.parametrize("opacities", [(0.1, 0), (0, 0.08)])
def test_thin_haze_hides_no_felling(tmp_path: Path, opacities: tuple[float, float]) -> None:
    first, second = (
        coloured(np.ones((SIDE, SIDE), bool), np.average([colour, CLOUD], axis=0, weights=(1 - it, it)))
        for colour, it in zip((FOREST, FELLED), opacities, strict=True)
    )
    fleet = fleet_with(tmp_path, on_2026_05_01=first, on_2026_06_01=second)
    assert marks(ordered(fleet, box(10, 1, 10.15, 1.15), Terms(), NOON_S, random.Random(0))).all()


def two_periods(
    folder: Path, before: tuple[int, ...], after: tuple[int, ...], keys: str = ""
) -> list[Raster]:
    """Return the results of a standing order over ground that has turned from one colour to another."""
    first, second = (coloured(np.ones((SIDE, SIDE), bool), colour) for colour in (before, after))
    fleet, tiles = (
        fleet_with(folder, "", keys, on_2026_05_01=first, on_2026_06_01=second),
        box(10, 1, 10.1, 1.1),
    )
    draw, series = random.Random(0), Series()
    return [ordered(fleet, tiles, Terms(), NOON_S + day * DAY_S, draw, series) for day in range(2)]


@pytest.mark.parametrize("is_loss", [True, False])
@pytest.mark.parametrize(
    "grey",
    [(1300, 1250, 1150, 2500), (800, 850, 750, 2400), (1400, 1250, 1100, 3000), (900, 1100, 900, 3400)],
)
def test_a_change_between_forest_and_grey_ground_is_marked_once(
    tmp_path: Path, grey: tuple[int, ...], is_loss: bool
) -> None:
    first, second = two_periods(tmp_path, *((DARK_FOREST, grey) if is_loss else (grey, DARK_FOREST)))
    assert marks(first).all()
    assert second.has_data.all() and not marks(second).any()


@pytest.mark.parametrize("side", [4, 40])
@pytest.mark.parametrize("way", ["past imagery", "an earlier look", "two captures"])
def test_gaps_in_either_scene_mark_no_unchanged_fields(tmp_path: Path, way: str, side: int) -> None:
    fields, draw, series = coloured(patches(0, 4, 0.5), FELLED), random.Random(0), Series()
    first, second = (coloured(patches(seed, side, 0.3), (0, 0, 0, 0), fields) for seed in (1, 2))
    fleet, tiles = fleet_with(tmp_path, on_2026_05_01=first, on_2027_01_05=second), [Tile(1.1, 10.1)]
    if way == "two captures":
        imager, shots = Imager(fleet), (Shot("a-000", 1.1, 10.1, day * DAY_S, 20, 60 * day) for day in (0, 2))
        captures = [imager.capture(shot, 3000, product=False) for shot in shots]
        result = decode(imager.compute("change", captures, 600, product=False))
    else:
        if way == "an earlier look":
            ordered(fleet, tiles, Terms(), 0, draw, series)
        result = ordered(fleet, tiles, Terms(), 2 * DAY_S, draw, series)
    assert result.has_data.sum() > 1000 and marks(result).sum() == 0


def test_a_felling_is_marked_between_the_gaps_of_two_scenes(tmp_path: Path) -> None:
    first, second = (coloured(patches(n, 4, 0.1), (0, 0, 0, 0), it) for n, it in enumerate((FOREST, FELLED)))
    fleet = fleet_with(tmp_path, on_2026_05_01=first, on_2026_06_01=second)
    result = ordered(fleet, [Tile(1.1, 10.1)], Terms(), NOON_S, random.Random(0))
    assert result.has_data.mean() > 0.7 and (marks(result) == result.has_data).all()


def verdicts(fleet: Fleet, *days: int) -> list[str]:
    """Return what is new in each period, over all its ground."""
    names = {(0, 0): "no data", (1, 0): "no change", (1, 1): "marked"}
    return [names.get((it.has_data.mean(), marks(it).mean()), "mixed") for it in periods(fleet, *days)]


def periods(fleet: Fleet, *days: int) -> list[Raster]:
    draw, series = random.Random(0), Series()
    return [ordered(fleet, box(10, 1, 10.15, 1.15), Terms(), NOON_S + n * DAY_S, draw, series) for n in days]


def test_a_loss_with_just_the_colour_of_haze_is_marked_in_a_clear_scene(tmp_path: Path) -> None:
    first, second = two_periods(tmp_path, DARK_FOREST, PALE, keys='cloud = "none"')
    assert (marks(first) | marks(second)).all()


def test_a_gain_from_just_the_colour_of_haze_is_marked_in_a_clear_scene(tmp_path: Path) -> None:
    pale = all_over(PALE)
    fleet = fleet_with(
        tmp_path,
        keys='cloud = "none"',
        on_2026_04_01=pale,
        on_2026_05_01=pale,
        on_2026_06_01=all_over(DARK_FOREST),
    )
    assert verdicts(fleet, 0, 1) == ["marked", "no change"]


def test_a_loss_on_the_edges_of_gaps_is_marked_once_through_an_edit(tmp_path: Path) -> None:
    flawed = coloured(patches(1, 4, 0.3), GAP, FELLED)
    fleet = fleet_with(
        tmp_path, on_2026_06_01=all_over(FOREST), on_2027_01_03=flawed, on_2027_01_06=all_over(FELLED)
    )
    draw, series, areas = random.Random(0), [], [box(10, 1, 10.15, 1.15), *[box(10, 1, 10.1, 1.1)] * 2]
    results = [
        ordered(fleet, it, Terms(), NOON_S + 3 * n * DAY_S, draw, series) for n, it in enumerate(areas)
    ]
    assert results[-1].has_data.mean() > 0.5
    assert wrong_pixels(results) == (0, 0)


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


def test_a_series_that_begins_at_the_first_scene_of_a_place_compares_later_ones_with_that(
    tmp_path: Path,
) -> None:
    fleet = fleet_with(tmp_path, on_2026_06_01=all_over(FOREST), on_2027_01_06=all_over(FELLED))
    assert verdicts(fleet, 0, 3, 4) == ["no data", "marked", "no change"]


def test_ground_that_has_grown_back_is_new_though_it_is_as_at_the_baseline(tmp_path: Path) -> None:
    forest, felled = all_over(FOREST), all_over(FELLED)
    fleet = fleet_with(tmp_path, on_2026_05_01=forest, on_2026_06_01=felled, on_2027_01_06=forest)
    lost, grown = (it.pixels[..., 3].astype(int) - 128 for it in periods(fleet, 0, 3))
    assert (lost <= -16).all() and (grown == -lost).all()


@pytest.mark.parametrize("tile_mb", [1000, 3000, 20_000])
def test_the_edges_of_an_old_change_are_not_new_after_an_edit(tmp_path: Path, tile_mb: float) -> None:
    fleet = fleet_with(
        tmp_path, on_2026_05_01=all_over(FOREST), on_2026_06_01=coloured(patches(0, 20, 0.5), FELLED)
    )
    draw, series = random.Random(0), Series()
    first = ordered(fleet, box(10, 1, 10.15, 1.15), Terms(), NOON_S, draw, series)
    new = ordered(fleet, box(10.011, 1, 10.149, 1.14), Terms(tile_mb=tile_mb), NOON_S + DAY_S, draw, series)
    assert marks(first).any() and new.has_data.mean() > 0.7 and not marks(new).any()


@pytest.mark.parametrize("seed", range(3))
def test_another_view_of_the_synthetic_earths_old_changes_shows_next_to_nothing_new(
    tmp_path: Path, seed: int
) -> None:
    fleet, draw, series = fleet_with(tmp_path, "dark = false"), random.Random(seed), Series()
    tiles, terms = box(4.1, 44.9, 4.3, 45.05), Terms(tile_mb=3000 * 3**seed)
    first, second = (ordered(fleet, tiles, terms, NOON_S, draw, series) for _ in range(2))
    assert marks(first).sum() > 50 and second.has_data.mean() > 0.3
    # One view may catch a field that is smaller than a pixel, and the other miss it.
    assert marks(second)[first.has_data].mean() < 0.002
