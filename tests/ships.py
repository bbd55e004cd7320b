"""The example detector, and a sea with ships for it to find."""

import os
import shutil
import tomllib
from collections.abc import Mapping
from pathlib import Path

import numpy as np
import rasterio
from rasterio.transform import Affine

from overfly.imaging.registry import GROUP
from tests.fleets import EXAMPLES

SHIPS = EXAMPLES / "ships"
WATER, SHIP = (12, 20, 30, 6), (90, 90, 90)


def install_example(folder: Path) -> str:
    """Install `examples/ships` in the folder as pip would, and give a PYTHONPATH that finds it."""
    points = tomllib.loads((SHIPS / "pyproject.toml").read_text())["project"]["entry-points"]
    (info := folder / "overfly_ships-1.dist-info").mkdir(parents=True)
    (info / "METADATA").write_text("Name: overfly-ships\nVersion: 1\n")
    (info / "entry_points.txt").write_text(f"[{GROUP}]\nships = {points[GROUP]['ships']}\n")
    shutil.copy(SHIPS / "overfly_ships.py", folder)
    return os.pathsep.join(filter(None, [str(folder), os.environ.get("PYTHONPATH")]))


def write_sea(
    path: Path, box: tuple[float, float, float, float], ships: Mapping[tuple[float, float], int]
) -> Path:
    """Write open water with ships of about 70 m. Each has a longitude and latitude, and a count of near infrared."""
    pixel_deg, (west, south, east, north) = 0.0002, box
    planes = np.empty((4, round((north - south) / pixel_deg), round((east - west) / pixel_deg)), np.uint8)
    planes[:] = np.reshape(WATER, (4, 1, 1))
    for (lon, lat), infrared in ships.items():
        row, column = int((north - lat) / pixel_deg), int((lon - west) / pixel_deg)
        planes[:, row - 1 : row + 2, column - 1 : column + 2] = np.reshape((*SHIP, infrared), (4, 1, 1))
    place = {"crs": "EPSG:4326", "transform": Affine(pixel_deg, 0, west, 0, -pixel_deg, north)}
    _, height, width = planes.shape
    with rasterio.open(
        path, "w", width=width, height=height, count=4, dtype="uint8", photometric="minisblack", **place
    ) as file:
        file.descriptions, file.scales = ("red", "green", "blue", "nir"), [1 / 400] * 4
        file.write(planes)
    return path
