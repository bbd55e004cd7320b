"""Renders a synthetic Earth, with the real coasts, fixed hills, woods and fields, and crops and clouds that change.

A pixel depends on nothing but its own place, its size and the time, so neighbouring tiles join up. Small pixels also
show hedges, furrows, trees and waves, which only shade the ground and leave its colour alone. Coordinates are integers,
with 2**32 units to 360 degrees. Longitude is only ever multiplied by whole numbers, so the picture wraps around with
it and joins up across the antimeridian too.

The kernels have no branches (a weight is multiplied by a condition instead), so that they vectorise.
"""

from collections.abc import Mapping
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.camera import Cloudiness
from overfly.imaging.coasts import Axis, draw_land
from overfly.imaging.grid import Grid
from overfly.imaging.noise import BILLOW, HEIGHT, MOISTURE, SLOPE, level, sample, scramble, texel
from overfly.imaging.packed import clamp, gather, in_vectors, mix, spread
from overfly.imaging.raster import Shot, Words, blank
from overfly.orbits.kernel import checked_kernel, inlined_kernel

CROP_LOG2_S = 23
"""A field keeps its crop for 2**23 s, or 97 days. Each field has its own calendar."""
ARCHIVE_AGE_S = 30 * 86400
"""How far back `change` looks, unless a capture names its baseline."""
WIND = 640
"""The speed at which clouds drift east, in coordinate units (2**32 to 360 degrees) per second. It is about 6 m/s."""
FINE_PIXEL_DEG = 0.0004
"""Pixels that are smaller than this, about 45 m, show fine detail."""


def _land(red: int, green: int, infrared: int) -> tuple[int, ...]:
    """Return a colour of clear land. As on the real Earth its blue follows from its red: see `clouds.py`."""
    return red, green, red // 2 + 14, infrared


# Colours are red, green, blue and near infrared.
_WATER = {0: (14, 42, 84, 6), 20: (20, 66, 108, 8), 28: (34, 100, 124, 12), 31: (66, 136, 132, 22)}
_DRY = {
    32: _land(206, 190, 200),
    34: _land(176, 160, 186),
    48: _land(168, 132, 168),
    63: _land(150, 130, 146),
}
_GRASS = {
    32: _land(190, 182, 200),
    34: _land(108, 146, 216),
    48: _land(122, 138, 200),
    63: _land(146, 134, 156),
}
_WOOD = {32: _land(150, 164, 200), 34: _land(44, 98, 210), 50: _land(38, 84, 190), 63: _land(112, 116, 160)}
_CROPS = [
    _land(86, 142, 240),
    _land(118, 160, 236),
    _land(66, 120, 226),
    _land(146, 168, 230),
    _land(104, 150, 228),
    _land(200, 180, 208),
    _land(156, 124, 164),
    _land(182, 162, 194),
]
_CLOUD = int.from_bytes((250, 252, 255, 240), "little")
_CLOUD_IN_SHADE = int.from_bytes((170, 180, 200, 170), "little")
_DARK = int.from_bytes((6, 8, 16, 4), "little")


class Terrain:
    """The synthetic Earth that captures show, unless the fleet file has its own `imagery`."""

    states_cloud = False

    def ground_of(self, shot: Shot) -> "Terrain":
        return self

    def seen(self, grid: Grid, time_s: float) -> Words:
        return _render(grid, time_s, cloudy=True)

    def cloudless(self, grid: Grid, time_s: float, present_s: float | None = None) -> Words:
        return _render(grid, time_s, cloudy=False)

    def shown(self, grid: Grid, time_s: float, present_s: float | None = None) -> Words:
        return self.cloudless(grid, time_s)

    def clouded(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        """Each pixel shows one point, so nothing is blended."""
        return np.zeros((grid.height, grid.width), np.bool_)

    def patched(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        return np.zeros((grid.height, grid.width), np.bool_)

    def sky(self, grid: Grid, time_s: float) -> NDArray[np.uint8]:
        return np.full((grid.height, grid.width), Cloudiness.UNSTATED, np.uint8)

    def covers(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        return np.ones((grid.height, grid.width), np.bool_)

    def as_of_s(self, time_s: float) -> float:
        return time_s

    def unstated(self, grid: Grid, time_s: float, *, earlier: bool = False) -> NDArray[np.bool_]:
        return np.zeros((grid.height, grid.width), np.bool_)

    def lacks_infrared(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        return np.zeros((grid.height, grid.width), np.bool_)

    def may_lack_infrared(self, grid: Grid, time_s: float) -> bool:
        return False

    def tags(self, grid: Grid, time_s: float) -> dict[str, str]:
        return {}

    def earlier(self, grid: Grid, time_s: float, present_s: float | None = None) -> Words:
        return self.cloudless(grid, time_s - ARCHIVE_AGE_S)


def axes_of(grid: Grid) -> tuple[Axis, Axis]:
    """Return the longitudes and the latitudes of the grid's pixels, in the form that the kernels take."""
    unit = 2**48 / 360
    lon = grid.lon + (grid.lon_per_column + grid.lon_per_row) / 2
    lat = grid.lat + (grid.lat_per_column + grid.lat_per_row) / 2
    xs = int(lon * unit), int(grid.lon_per_column * unit), int(grid.lon_per_row * unit)
    ys = int(lat * unit), int(grid.lat_per_column * unit), int(grid.lat_per_row * unit)
    return xs, ys


def _render(grid: Grid, time_s: float, *, cloudy: bool) -> Words:
    out, (xs, ys) = blank(grid), axes_of(grid)
    draw_land(out, xs, ys)
    is_fine = abs(grid.lat_per_row) + abs(grid.lat_per_column) < FINE_PIXEL_DEG
    _draw(out, xs, ys, int(time_s), cloudy, is_fine)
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


@checked_kernel
def _draw(out: Words, xs: Axis, ys: Axis, time_s: int, cloudy: bool, is_fine: bool) -> None:
    """Render the terrain into `out`, which holds what `draw_land` put there."""
    width = in_vectors(out.shape[1])
    line, cover = np.zeros(width, np.uint32), np.empty(width, np.int32)
    for row in range(out.shape[0]):
        for i in range(out.shape[1]):
            line[i] = out[row, i]
        # Each loop is compiled for its own level of detail.
        if is_fine:
            for i in range(width):
                line[i], cover[i] = _ground(line[i], _place(xs, ys, i, row), time_s, True)
        else:
            for i in range(width):
                line[i], cover[i] = _ground(line[i], _place(xs, ys, i, row), time_s, False)
        if cloudy:
            for i in range(width):
                x, y = _place(xs, ys, i, row)
                line[i] = gather(under_clouds(spread(line[i]), cover[i], x - WIND * time_s, y + 97 * time_s))
        for i in range(out.shape[1]):
            out[row, i] = line[i]


@inlined_kernel
def _place(xs: Axis, ys: Axis, column: int, row: int) -> tuple[int, int]:
    x = xs[0] + column * xs[1] + row * xs[2] >> 16
    return x, (ys[0] + column * ys[1] + row * ys[2]) * 5 >> 18  # true to shape at 37 degrees


@inlined_kernel
def _ground(land: int, place: tuple[int, int], time_s: int, is_fine: bool) -> tuple[int, int]:
    """Return the colour of the ground, and how cloudy its region is."""
    x, y = place
    region = sample(3 * x + y >> 12, x - 3 * y >> 12)
    local = sample(x >> 7, -y >> 7)
    hills = level(local, HEIGHT)
    inland = abs(2 * level(region, HEIGHT) + hills + 48) + 16
    coves = level(local, MOISTURE) * land * (256 - land) >> 13
    height = min(inland, (max(land, 32) - 128) * (2 + (land > 128)) + (hills >> 1) + coves)
    moisture = level(region, MOISTURE) + level(local, MOISTURE)
    wild = _PALETTE[64 * clamp(16 + (moisture >> 3), 0, 31) + clamp(32 + (height >> 3), 0, 63)]

    # Fields lie in strips that bend with the lie of the land.
    across = 4 * y + x + (level(region, HEIGHT) << 11)
    along = 4 * x - y + (across >> 19 & 3) * 200_000
    field = scramble(along >> 19 & 0x1FFF, across >> 19 & 0x1FFF)
    crop = _PALETTE[64 * 32 + (scramble(field, time_s + (field >> 9) >> CROP_LOG2_S) & 7)]
    farmed = (height > 12) & (height < 130) & (moisture > -50) & (moisture < 24)

    shade = clamp(24 - (level(local, SLOPE) * clamp(height, 40, 200) >> 8), 0, 128) * (height >= 0)
    if is_fine:
        grain, close = level(sample(x >> 1, y >> 1), SLOPE), sample(x + y >> 4, x - y >> 4)
        relief = (grain + level(close, SLOPE)) * (clamp(moisture + 40, 32, 72) if height >= 0 else 24) >> 7
        shade = clamp(
            shade + (_furrows(along, across, field) + (grain >> 4) if farmed else 8 - relief), 0, 150
        )
    colour = mix(mix(spread(wild), spread(crop), 208 * farmed), spread(_DARK), shade)
    return gather(colour), (level(region, BILLOW) >> 1) - 52


@inlined_kernel
def _furrows(along: int, across: int, field: int) -> int:
    """Return the shade of a place in a field, which hedges divide into plots that are each ploughed their own way."""
    long, wide = 17 - (field & 1), 16 + (field & 1)
    plot = scramble(along >> long & 0x7FFF, across >> wide & 0x7FFF)
    is_hedge = (along & (1 << long) - 1 < 4500) | (across & (1 << wide) - 1 < 4500)
    furrow = abs(((along if plot & 1 else across) >> 9 & 31) - 16) >> 1
    return int((plot >> 8 & 31) - 20 + furrow + 56 * is_hedge * (plot & 6 != 0))


@inlined_kernel
def under_clouds(ground: int, cover: int, x: int, y: int) -> int:
    """Draw cloud and its shadow over a pixel. There is cloud where `cover` lifts the texture above 0."""
    u, v = 2 * x + y >> 8, x - 2 * y >> 8
    thickness = level(sample(u, v), BILLOW) + cover
    sunward = level(texel(u - 256, v - 512), BILLOW) + cover
    shaded = mix(ground, spread(_DARK), clamp(8 * sunward, 0, 88))
    cloud = mix(spread(_CLOUD), spread(_CLOUD_IN_SHADE), clamp(4 * (sunward - thickness), 0, 160))
    colour: int = mix(shaded, cloud, min(48 + 16 * thickness, 256) * (thickness > 0))
    return colour
