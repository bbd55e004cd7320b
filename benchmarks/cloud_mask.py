"""Holds a cloud mask to real scenes whose clouds people have labelled.

For each NAME.tif in the folder there is a NAME.labels.tif, with CloudSEN12's classes: 0 clear, 1 thick cloud, 2 thin
cloud and 3 cloud shadow. Any other value is not labelled. Shadow counts as clear. A scene is read as a fleet's own
imagery is, and goes through the operation as a capture would. journal/cloud-mask.md says where such scenes are.
Each must name its bands and state its scale, since no fleet file does.
"""

import argparse
from pathlib import Path

import numpy as np
import rasterio
from rasterio.warp import reproject

from overfly.imaging.grid import grid_over
from overfly.imaging.operations import Context, Operation
from overfly.imaging.registry import find_operation
from overfly.imaging.scenes.resampling import affine_of
from overfly.imaging.scenes.scene import Scene
from overfly.imaging.terrain import Terrain
from overfly.model.errors import InputError

CLEAR, THICK, THIN, SHADOW = range(4)
TARGET = 0.9
"""The share of the cloudy pixels, and of the clear ones, on which the mask should agree with the labels."""
_LABELS = ".labels.tif"


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path, help="the scenes and their labels")
    parser.add_argument(
        "--op", default="cloud_mask", help="the mask: the built-in one, or an installed plug-in"
    )
    parser.add_argument("--each", action="store_true", help="print a line for each scene too")


def run(args: argparse.Namespace) -> bool:
    paths = sorted(args.folder.glob(f"*{_LABELS}"))
    if not paths:
        raise InputError(f"{args.folder} has no file NAME{_LABELS}; see --help")
    mask, total = find_operation(args.op), np.zeros((4, 2), int)
    print(f"{'agreement on':<24}{'cloud':>8}{'thick':>8}{'thin':>8}{'clear':>8}")
    for path in paths:
        name = path.name.removesuffix(_LABELS)
        total += (counts := _count(mask, path.with_name(f"{name}.tif"), path))
        if args.each:
            _print(name, counts)
    cloud, _, _, clear = _print(f"{len(paths)} scenes", total)
    return bool(min(cloud, clear) >= TARGET)


def _count(mask: Operation, scene_path: Path, labels_path: Path) -> np.ndarray:
    """Return, for each class, how many of its pixels the mask kept and how many it removed."""
    scene = Scene(scene_path)
    with rasterio.open(labels_path) as file:
        pixels = file.width * file.height
        seen = scene.read(grid := grid_over(scene.bounds, pixels))
        labels = np.full((grid.height, grid.width), 255, np.uint8)
        reproject(
            rasterio.band(file, 1), labels, dst_transform=affine_of(grid), dst_crs="EPSG:4326", dst_nodata=255
        )
    removed = ~mask([seen], Context(pixels, Terrain())).has_data
    return np.array(
        [np.bincount(removed[seen.has_data & (labels == kind)], minlength=2) for kind in range(4)]
    )


def _print(name: str, counts: np.ndarray) -> list[float]:
    groups = (
        counts[THICK] + counts[THIN],
        counts[THICK],
        counts[THIN],
        (counts[CLEAR] + counts[SHADOW])[::-1],
    )
    shares = [right / (wrong + right) if wrong + right else np.nan for wrong, right in groups]
    print(f"{name:<24}" + "".join(f"{'-':>8}" if np.isnan(share) else f"{share:8.1%}" for share in shares))
    return shares
