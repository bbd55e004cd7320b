"""Lays the weather's cloud and the night's darkness over the ground, as the fleet's `[weather]` table asks.

The weather says what share of the sky is cloudy at the nodes of a fixed lattice. The clouds themselves are a texture,
of which as much is drawn as gives that share. So neighbouring tiles join up, and so do the strips of a large capture.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import cached_property
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from overfly.imaging.camera import Cloudiness, Earth
from overfly.imaging.coasts import Axis
from overfly.imaging.grid import Grid
from overfly.imaging.noise import BILLOW, levels_of
from overfly.imaging.packed import gather, mix, spread
from overfly.imaging.raster import Words, as_pixels
from overfly.imaging.terrain import WIND, axes_of, under_clouds
from overfly.model.errors import InputError, SceneUnreadable
from overfly.model.fleets.fleet import FULL_LIGHT_DEG, Fleet
from overfly.orbits.earth import days_since_j2000, ground_point, sun_elevation_deg
from overfly.orbits.kernel import checked_kernel
from overfly.weather.truth import CloudCover, SeededCover, cloud_cover

_NODE_BITS = 36
"""The lattice's nodes are 2**36 apart, where 2**48 make 360 degrees. That is 10 km."""
_DUSK_DEG = -6
"""With the Sun this low, at the end of civil twilight, a camera sees nothing."""
_NIGHT = int.from_bytes((1, 1, 2, 1), "little")
"""A dark pixel still has data, so none of its bands is 0."""
_GREY = 32
"""The thinnest cloud brightens ground of this count, and no shadow does."""
_THICKNESS = np.array([-200, *np.quantile(-levels_of(BILLOW), np.arange(1, 64) / 64, method="lower"), 200])
"""For each 64th of cover, what must be added to the texture so that this share of it lies above 0, and is cloud."""


class Conditions:
    """An `Earth` as it looks under the fleet's weather.

    Every node makes one as it starts, so making one never fails. A bad GRIB file fails the captures that need it.
    """

    def __init__(self, ground: Earth, fleet: Fleet) -> None:
        self._ground, self._fleet, self._epoch = ground, fleet, fleet.epoch
        with suppress(InputError):
            _ = self._cover
        self._is_dark_at_night = fleet.weather is not None and fleet.weather.dark
        self.cloudless, self.earlier, self.tags = ground.cloudless, ground.earlier, ground.tags
        self.shown, self.clouded, self.as_of_s = ground.shown, ground.clouded, ground.as_of_s
        self.covers, self.patched, self.unstated = ground.covers, ground.patched, ground.unstated
        self.lacks_infrared, self.may_lack_infrared = ground.lacks_infrared, ground.may_lack_infrared
        self.ground_of = ground.ground_of

    @property
    def states_cloud(self) -> bool:
        return self._ground.states_cloud

    @cached_property
    def _cover(self) -> CloudCover | None:
        return cloud_cover(self._fleet)

    def seen(self, grid: Grid, time_s: float) -> Words:
        with _reading_the_weather(self._fleet):
            cover = self._cover
        # The weather's cloud replaces that of the synthetic Earth, and comes on top of any in the user's scenes.
        under_it = self._ground.cloudless if cover and not self._fleet.scenes else self._ground.seen
        words = np.array(under_it(grid, time_s))
        if cover is not None:
            with _reading_the_weather(self._fleet):
                _cloud_over(words, grid, cover, time_s)
        if darkness := self.darkness(grid, time_s):
            _darken(words, darkness)
        return words

    def sky(self, grid: Grid, time_s: float) -> NDArray[np.uint8]:
        """A scene cannot state the weather's cloud, so that is added wherever the scene's word stands for the mask."""
        sky = self._ground.sky(grid, time_s)
        with _reading_the_weather(self._fleet):
            if (cover := self._cover) is not None:
                words = np.full(sky.shape, _GREY * 0x01010101, np.uint32)
                _cloud_over(words, grid, cover, time_s)
                sky[(sky == Cloudiness.CLEAR) & (as_pixels(words)[..., 2] > _GREY)] = Cloudiness.CLOUD
        return sky

    def darkness(self, grid: Grid, time_s: float) -> int:
        """Return how dark it is in the middle of `grid`, from 0 by day to 256 by night."""
        if not self._is_dark_at_night:
            return 0
        lon = grid.lon + (grid.width * grid.lon_per_column + grid.height * grid.lon_per_row) / 2
        lat = grid.lat + (grid.width * grid.lat_per_column + grid.height * grid.lat_per_row) / 2
        days = np.array([days_since_j2000(self._epoch) + time_s / 86_400])
        sun_deg = float(sun_elevation_deg(ground_point(lat, lon).up, days)[0])
        return 16 * math.floor(16 - 16 * np.interp(sun_deg, (_DUSK_DEG, FULL_LIGHT_DEG), (0, 1)) ** 2)


@contextmanager
def _reading_the_weather(fleet: Fleet) -> Iterator[None]:
    """The GRIB file was sound when the fleet started, so an error is this host's, and may pass."""
    try:
        yield
    except InputError as error:
        assert fleet.weather and fleet.weather.grib
        name = Path(fleet.weather.grib).name
        raise SceneUnreadable(
            f"the weather's file {name} cannot be read. An operator must put a whole copy in its place"
        ) from error


def _cloud_over(words: Words, grid: Grid, cover: CloudCover, time_s: float) -> None:
    xs, ys = axes_of(grid)
    corners = [(column, row) for column in (0, grid.width) for row in (0, grid.height)]
    easts, norths = (
        [first + c * across + r * down >> _NODE_BITS for c, r in corners] for first, across, down in (xs, ys)
    )
    north, east = np.mgrid[min(norths) : max(norths) + 2, min(easts) : max(easts) + 2] * (
        360 / 2 ** (48 - _NODE_BITS)
    )
    shares = cover.at(north.ravel(), east.ravel(), np.full(east.size, time_s)).reshape(east.shape)
    _draw(
        words, xs, ys, _THICKNESS[np.rint(64 * shares).astype(np.int64)], min(easts), min(norths), int(time_s)
    )


@checked_kernel
def _draw(
    words: Words, xs: Axis, ys: Axis, nodes: NDArray[np.int64], west: int, south: int, time_s: int
) -> None:
    """Draw cloud over `words`. `nodes` has its thickness at the lattice's nodes, from node (`south`, `west`) on."""
    for row in range(words.shape[0]):
        for column in range(words.shape[1]):
            x, y = xs[0] + column * xs[1] + row * xs[2], ys[0] + column * ys[1] + row * ys[2]
            i, j = (y >> _NODE_BITS) - south, (x >> _NODE_BITS) - west
            up, across = y >> _NODE_BITS - 8 & 255, x >> _NODE_BITS - 8 & 255
            below = nodes[i, j] * (256 - across) + nodes[i, j + 1] * across
            above = nodes[i + 1, j] * (256 - across) + nodes[i + 1, j + 1] * across
            thickness = below * (256 - up) + above * up >> 16
            clouded = under_clouds(
                spread(words[row, column]), thickness, (x >> 16) - WIND * time_s, y * 5 >> 18
            )
            words[row, column] = gather(clouded) * (words[row, column] != 0)


@checked_kernel
def _darken(words: Words, darkness: int) -> None:
    for row in range(words.shape[0]):
        for column in range(words.shape[1]):
            word = words[row, column]
            words[row, column] = gather(mix(spread(word), spread(_NIGHT), darkness)) * (word != 0)


def warm_up(words: Words, grid: Grid) -> None:
    """Compile or load these kernels."""
    _cloud_over(np.array(words), grid, SeededCover(0), 0.0)
    _darken(np.array(words), 1)
