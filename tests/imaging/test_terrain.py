"""The synthetic Earth."""

import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from overfly.imaging.grid import Grid
from overfly.imaging.raster import as_pixels
from overfly.imaging.terrain import Terrain


def ground(lat: float, lon: float, pixel_deg: float, side: int = 64) -> np.ndarray:
    grid = Grid(side, side, lon - side / 2 * pixel_deg, lat + side / 2 * pixel_deg, pixel_deg, -pixel_deg)
    return as_pixels(Terrain().cloudless(grid, 0)).astype(int)


@pytest.mark.parametrize(
    ("lat", "lon", "least", "most"),
    [
        pytest.param(48.85, 2.35, 1, 1, id="Paris"),
        pytest.param(-25, 135, 1, 1, id="Australia"),
        pytest.param(30, -40, 0, 0, id="the Atlantic"),
        pytest.param(47.6, -87.5, 0, 0, id="Lake Superior"),
        pytest.param(37.94, 23.63, 0.3, 0.8, id="Piraeus"),
        pytest.param(-16.8, 180, 0.1, 0.7, id="Fiji, across the antimeridian"),
    ],
)
def test_land_is_where_the_real_earth_has_it(lat: float, lon: float, least: float, most: float) -> None:
    assert least <= (ground(lat, lon, 0.003)[:, :, 3] > 50).mean() <= most


def test_pixels_of_ten_metres_show_more_than_an_enlargement_would() -> None:
    green = ground(45, 4.2, 0.00009, side=256)[:, :, 1]
    assert np.median(np.abs(np.diff(green))) >= 2


def test_a_damaged_cache_of_the_coasts_changes_no_picture(tmp_path: Path) -> None:
    (tmp_path / "overfly").mkdir()
    np.save(tmp_path / "overfly" / "land-17280.npy", np.zeros((8640, 2160), np.uint8))
    script = "from tests.imaging.test_terrain import ground; print(ground(48.85, 2.35, 0.003).sum())"
    cached = os.environ | {"XDG_CACHE_HOME": str(tmp_path)}
    printed = subprocess.check_output(
        [sys.executable, "-c", script], env=cached, cwd=Path(__file__).parents[2]
    )
    assert int(printed) == ground(48.85, 2.35, 0.003).sum()


@pytest.mark.parametrize("damage", ["kept.write_bytes(b'')", "kept.write_bytes(bytes(kept.stat().st_size))"])
def test_damage_to_the_cache_of_the_coasts_harms_no_process_that_has_read_it(
    tmp_path: Path, damage: str
) -> None:
    draw = "from tests.imaging.test_terrain import Path, ground; print(ground(48.85, 2.35, 0.003).sum())"
    kept = f"kept = Path({str(tmp_path / 'overfly' / 'land-17280.npy')!r})"
    cached = os.environ | {"XDG_CACHE_HOME": str(tmp_path)}
    made, read = (
        subprocess.check_output([sys.executable, "-c", script], env=cached, cwd=Path(__file__).parents[2])
        for script in (draw, f"{draw}; {kept}; {damage}; {draw}")
    )
    assert read == 2 * made
