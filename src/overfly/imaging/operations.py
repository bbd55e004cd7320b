"""The built-in image operations, but for `change`. A plug-in operation is a function with the same signature.

An operation takes one or more rasters, from anywhere on Earth, and returns one. It must be pure: `overfly
check` runs it again, perhaps on another machine, and expects the same bytes.
"""

import math
from collections.abc import Callable, Iterable, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple, replace

from overfly.imaging.camera import Earth
from overfly.imaging.clouds import cloud_of, without
from overfly.imaging.grid import Bounds, Grid, grid_at, grid_over, union
from overfly.imaging.making import Making
from overfly.imaging.raster import BANDS, NEAR_INFRARED, Band, Raster, Shot, Words, as_pixels, blank
from overfly.imaging.warp import paint, resample, thinned_for

UNLIKE_MEASURES = "unlike measures"
"""The name of a mosaic's fourth band if those of its inputs measure different things."""
MOST_ENLARGED = 32
"""One of several inputs of a mask is drawn with at most so many times its pixels, and not with those of them all."""


class Context(Struct, frozen=True):
    """What an operation is given besides its inputs."""

    pixels: int
    """About how many pixels the output should have, so that its real size matches the size that was planned for it."""
    earth: Earth
    """The source of past imagery: `earth.cloudless(grid, time_s)` returns the ground as it was at that time."""
    ground: float | None = None
    """How much ground was captured, in square degrees of latitude. None stands for all of the output's area."""
    unlit: frozenset[Shot] = frozenset()
    """The captures behind the inputs that were too dark to tell cloud or vegetation."""
    averaged: Callable[[Raster, Grid], Words] | None = None
    """If `earth` gives each pixel the mean of its ground, this resamples a raster in the same way."""
    makings: tuple[Making, ...] = ()
    """How each input was made, if that is known of all. Only the built-in operations are told."""
    keeps_resolution: bool = False
    """Whether `mosaic` keeps the finest pixels of its inputs. It does for a step that yields detections. A step that
    yields an image has asked for the size of that by its `output_ratio`."""
    pixel_deg: float | None = None
    """The side of the output's pixels in degrees of latitude, if that was ordered. It overrides `pixels`."""
    pixel_bytes: float = BANDS
    """The size of one pixel of the output, as the fleet file declares it."""

    def at_full_resolution(self) -> "Context":
        """Return the context with which `mosaic` keeps the finest pixels of its inputs."""
        return replace(self, keeps_resolution=True)

    def with_pixels(self, pixels: int) -> "Context":
        """Return the context with which `mosaic` gives about so many pixels."""
        return replace(self, pixels=pixels, keeps_resolution=False, pixel_deg=None)

    @property
    def size_bytes(self) -> int:
        """The real size that was planned for the output."""
        return round(self.pixels * self.pixel_bytes)

    def grid_over(self, area: Bounds, bytes_per_pixel: int | None = None) -> Grid:
        """Return the north-up grid over `area` that gives the output its ordered pixels, or else its planned size."""
        heavier = (bytes_per_pixel or self.pixel_bytes) / self.pixel_bytes
        if self.pixel_deg:
            return grid_at(area, self.pixel_deg * math.sqrt(max(heavier, 1)))
        return grid_over(area, int(self.pixels / heavier), self.ground)


Operation = Callable[[Sequence[Raster], Context], Raster]


def mosaic(inputs: Sequence[Raster], context: Context) -> Raster:
    """Put all the inputs on one north-up grid. Later ones lie on top, and earlier ones fill their holes."""
    return _joined(inputs, inputs, context)


def _joined(inputs: Sequence[Raster], pictures: Iterable[Raster], context: Context) -> Raster:
    """Return the mosaic of `pictures`, one of each input. Only one at a time need be in memory."""
    area = union([raster.area for raster in inputs])
    grid = _finest_grid(inputs, area, context) if context.keeps_resolution else context.grid_over(area)
    shown = (thinned_for(it, grid) for it in pictures) if context.pixel_deg else pictures
    return drawn_together(inputs, shown, grid, area)


def drawn_together(
    inputs: Sequence[Raster], pictures: Iterable[Raster], grid: Grid, area: Bounds, *, blends: bool = True
) -> Raster:
    """Return `pictures` on one grid, with the measure that their `inputs` share."""
    canvas, (measure, scale, offset) = blank(grid), astuple(_shared_measure(inputs))
    is_scaled = measure not in (NEAR_INFRARED, UNLIKE_MEASURES)
    for raster in pictures:
        paint(canvas, grid, _rescaled(raster, scale, offset) if is_scaled else raster, blends=blends)
    return Raster(as_pixels(canvas), grid, area, measure, inputs[-1].shots, scale, offset)


def _finest_grid(inputs: Sequence[Raster], area: Bounds, context: Context) -> Grid:
    """Return a grid over `area` with the pixels of the finest input, unless that would enlarge the rest too much."""
    if len({raster.grid for raster in inputs}) == 1 and inputs[0].fits_its_area:
        return inputs[0].grid
    ground, most = context.ground or area.ground, MOST_ENLARGED * sum(it.words.size for it in inputs)
    pixels = min(ground / min(it.pixel_ground for it in inputs), most)
    if context.pixel_deg:
        return grid_at(area, math.sqrt(ground / pixels))
    return grid_over(area, round(pixels), context.ground)


def _shared_measure(inputs: Sequence[Raster]) -> Band:
    """Return the fourth band of a mosaic. If only their scales differ, it spans the values of all the inputs."""
    last = inputs[-1]
    if any(raster.measure != last.measure for raster in inputs):
        return Band(UNLIKE_MEASURES)
    if last.measure == NEAR_INFRARED or len({(raster.scale, raster.offset) for raster in inputs}) == 1:
        return Band(last.measure, last.scale, last.offset)
    ends = [
        raster.offset + count * raster.scale for raster in inputs for count in (_least_count(raster), 255)
    ]
    scale = (max(ends) - min(ends)) / 254 or 1.0
    return Band(last.measure, scale, min(ends) - scale)


def _least_count(raster: Raster) -> int:
    return int(raster.pixels[..., 3].min(where=raster.has_data, initial=1))


def _rescaled(raster: Raster, scale: float, offset: float) -> Raster:
    if (raster.scale, raster.offset) == (scale, offset):
        return raster
    counts = ((np.arange(256) * raster.scale + raster.offset - offset) / scale).round().clip(1, 255)
    pixels = raster.pixels.copy()
    pixels[..., 3] = counts.astype(np.uint8)[pixels[..., 3]] * raster.has_data
    return replace(raster, pixels=pixels)


def orthorectify(inputs: Sequence[Raster], context: Context) -> Raster:
    """Resample the inputs onto a north-up grid, cropped to their tiles. `mosaic` does just that, so this calls it."""
    return mosaic(inputs, context)


def cloud_mask(inputs: Sequence[Raster], context: Context) -> Raster:
    """Set cloud pixels and their neighbours to no data. A single input keeps its footprint; several are mosaicked."""
    return masked_by(inputs, inputs, context)


def masked_by(cloudy: Sequence[Raster], inputs: Sequence[Raster], context: Context) -> Raster:
    """Cut the cloud that each of `cloudy` has out of the input in its place, which is on the same grid."""
    if len(inputs) > 1:
        pictures = (_masked(*pair, context, MOST_ENLARGED) for pair in zip(inputs, cloudy, strict=True))
        return _joined(inputs, pictures, context)
    return _masked(inputs[0], cloudy[0], context, math.inf)


def _masked(raster: Raster, cloudy: Raster, context: Context, most_enlarged: float) -> Raster:
    grid = context.grid_over(raster.area) if raster.fits_its_area else raster.grid.resized(context.pixels)
    if grid.width * grid.height > (most_pixels := most_enlarged * raster.words.size):
        grid = grid.resized(round(most_pixels))
    # Clouds are found first, since resampling blends bright land and blue water into the colour of haze.
    if raster.measure == NEAR_INFRARED:  # In any other raster, cloud cannot be told.
        clear = without(cloudy, cloud_of(cloudy, context.earth))
        raster = replace(raster, pixels=as_pixels(clear if raster is cloudy else raster.words * (clear != 0)))
    return replace(raster, pixels=as_pixels(resample(raster, grid)), grid=grid, unmeasured=None)
