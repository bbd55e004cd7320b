"""Renders a synthetic Earth, with fixed seas, hills, woods and fields, and crops and clouds that change over time.

A pixel depends on nothing but its own place and the time, so neighbouring tiles join up. Coordinates are integers,
with 2**32 units to 360 degrees. Longitude is only ever multiplied by whole numbers, so the picture wraps around with
it and joins up across the antimeridian too.

The kernels have no branches (a weight is multiplied by a condition instead), so that they vectorise.
"""

from collections.abc import Mapping
from itertools import pairwise

import numpy as np
from numba import njit

from overfly.imaging.grid import Grid
from overfly.imaging.noise import BILLOW, HEIGHT, MOISTURE, SLOPE, level, sample, scramble, texel
from overfly.imaging.packed import clamp, gather, mix, spread
from overfly.imaging.raster import Words, blank

CROP_LOG2_S = 23
"""A field keeps its crop for 2**23 s, or 97 days. Each field has its own calendar."""
WIND = 640
"""The speed at which clouds drift east, in coordinate units (2**32 to 360 degrees) per second. It is about 6 m/s."""

# Colours are red, green, blue and near infrared. Only clouds have much blue.
_WATER = {0: (14, 42, 84, 6), 20: (20, 66, 108, 8), 28: (34, 100, 124, 12), 31: (66, 136, 132, 22)}
_DRY = {32: (206, 190, 132, 200), 34: (176, 160, 100, 186), 48: (168, 132, 88, 168), 63: (150, 130, 112, 146)}
_GRASS = {
    32: (190, 182, 126, 200),
    34: (108, 146, 70, 216),
    48: (122, 138, 72, 200),
    63: (146, 134, 110, 156),
}
_WOOD = {32: (150, 164, 108, 200), 34: (44, 98, 52, 210), 50: (38, 84, 50, 190), 63: (112, 116, 94, 160)}
_CROPS = [
    (86, 142, 58, 240),
    (118, 160, 66, 236),
    (66, 120, 56, 226),
    (146, 168, 78, 230),
    (104, 150, 72, 228),
    (200, 180, 98, 208),
    (156, 124, 84, 164),
    (182, 162, 106, 194),
]
_CLOUD = int.from_bytes((250, 252, 255, 240), "little")
_CLOUD_IN_SHADE = int.from_bytes((170, 180, 200, 170), "little")
_DARK = int.from_bytes((6, 8, 16, 4), "little")


class Terrain:
    """The synthetic Earth that captures show, unless the fleet file names a GeoTIFF as its `imagery`."""

    def seen(self, grid: Grid, time_s: float) -> Words:
        return _render(grid, time_s, cloudy=True)

    def cloudless(self, grid: Grid, time_s: float) -> Words:
        return _render(grid, time_s, cloudy=False)


def _render(grid: Grid, time_s: float, *, cloudy: bool) -> Words:
    unit = 2**48 / 360
    lon = grid.lon + (grid.lon_per_column + grid.lon_per_row) / 2
    lat = grid.lat + (grid.lat_per_column + grid.lat_per_row) / 2
    xs = int(lon * unit), int(grid.lon_per_column * unit), int(grid.lon_per_row * unit)
    ys = int(lat * unit), int(grid.lat_per_column * unit), int(grid.lat_per_row * unit)
    out = blank(grid)
    _draw(out, xs, ys, int(time_s), cloudy)
    return out


def _palette() -> Words:
    """Return the terrain's colour table, as 33 rows of 64 colours, flattened.

    Rows 0 to 31 go from dry to wet, and their columns from deep sea to hilltop, with the shore at column 32. Row 32
    has the crop colours.
    """
    dry, grass, wood = (_ramp(_WATER | land) for land in (_DRY, _GRASS, _WOOD))
    rows = [_ramp({0: d, 10: g, 17: g, 21: w, 31: w}) for d, g, w in zip(dry, grass, wood, strict=True)]
    colours = np.array([*zip(*rows, strict=True), _CROPS * 8], np.uint8)
    return colours.view(np.uint32).ravel()


def _ramp(stops: Mapping[int, tuple[int, ...]]) -> list[tuple[int, ...]]:
    places = sorted(stops)
    return [
        tuple(a + (b - a) * (i - low) // (high - low) for a, b in zip(stops[low], stops[high], strict=True))
        for low, high in pairwise(places)
        for i in range(low, high)
    ] + [stops[places[-1]]]


_PALETTE = _palette()


@njit(cache=True)
def _draw(out: Words, xs: tuple[int, int, int], ys: tuple[int, int, int], time_s: int, cloudy: bool) -> None:
    """Render the terrain into `out`.

    `xs` and `ys` each hold the first pixel's coordinate, its step per column and its step per row, all times 2**16.
    """
    for row in range(out.shape[0]):
        for column in range(out.shape[1]):
            x = xs[0] + column * xs[1] + row * xs[2] >> 16
            y = (ys[0] + column * ys[1] + row * ys[2]) * 5 >> 18  # true to shape at 37 degrees
            region = sample(3 * x + y >> 12, x - 3 * y >> 12)
            cover = (level(region, BILLOW) >> 1) - (52 if cloudy else 1000)
            ground = _ground(region, x, y, time_s)
            out[row, column] = gather(_under_clouds(ground, cover, x - WIND * time_s, y + 97 * time_s))


@njit(cache=True, inline="always")
def _ground(region: int, x: int, y: int, time_s: int) -> int:
    local = sample(x >> 7, -y >> 7)
    height = 2 * level(region, HEIGHT) + level(local, HEIGHT) + 64
    moisture = level(region, MOISTURE) + level(local, MOISTURE)
    wild = _PALETTE[64 * clamp(16 + (moisture >> 3), 0, 31) + clamp(32 + (height >> 3), 0, 63)]

    # Fields lie in strips that bend with the lie of the land.
    strip = 4 * y + x + (level(region, HEIGHT) << 11) >> 19
    field = scramble(4 * x - y + (strip & 3) * 200_000 >> 19 & 0x1FFF, strip & 0x1FFF)
    crop = _PALETTE[64 * 32 + (scramble(field, time_s + (field >> 9) >> CROP_LOG2_S) & 7)]
    farmed = (height > 12) & (height < 130) & (moisture > -50) & (moisture < 24)

    shade = clamp(24 - (level(local, SLOPE) * clamp(height, 40, 200) >> 8), 0, 128) * (height >= 0)
    colour: int = mix(mix(spread(wild), spread(crop), 208 * farmed), spread(_DARK), shade)
    return colour


@njit(cache=True, inline="always")
def _under_clouds(ground: int, cover: int, x: int, y: int) -> int:
    u, v = 2 * x + y >> 8, x - 2 * y >> 8
    thickness = level(sample(u, v), BILLOW) + cover
    sunward = level(texel(u - 256, v - 512), BILLOW) + cover
    shaded = mix(ground, spread(_DARK), clamp(8 * sunward, 0, 88))
    cloud = mix(spread(_CLOUD), spread(_CLOUD_IN_SHADE), clamp(4 * (sunward - thickness), 0, 160))
    colour: int = mix(shaded, cloud, min(48 + 16 * thickness, 256) * (thickness > 0))
    return colour
