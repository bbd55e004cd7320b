"""One GeoTIFF of the user's, and what is needed to read it as a raster's four bands."""

import json
import math
import warnings
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import datetime
from functools import cached_property
from pathlib import Path

import numpy as np
import rasterio
from msgspec.structs import replace
from numpy.typing import NDArray
from rasterio._err import CPLE_BaseError
from rasterio.enums import ColorInterp, Resampling
from rasterio.errors import NotGeoreferencedWarning, RasterioError
from rasterio.warp import reproject, transform_bounds

from overfly.imaging.change_bands import VEGETATION_CHANGE
from overfly.imaging.clouds import is_cloud
from overfly.imaging.grid import Bounds, Grid
from overfly.imaging.raster import FULL_REFLECTANCE, NEAR_INFRARED, NO_INFRARED, Raster, Words, as_pixels
from overfly.imaging.scenes.bands import COLOURS, bands_of
from overfly.imaging.scenes.dates import date_of
from overfly.imaging.scenes.ends import check_end
from overfly.imaging.scenes.header import Header, Unsettled
from overfly.imaging.scenes.resampling import affine_of, averaged, reach_of_a_mean
from overfly.imaging.scenes.values import DTYPES, check_alpha, check_cloud_values, check_values, coding_of
from overfly.imaging.scenes.views import views_of
from overfly.imaging.shares import as_shares
from overfly.imaging.stored import INFRARED_TAG
from overfly.imaging.vegetation import CHANGE_THRESHOLD, summed
from overfly.imaging.windows import centres
from overfly.model.errors import InputError, OverflyError, SceneUnreadable
from overfly.model.fleets.fleet import CloudMask, SceneKeys
from overfly.model.fleets.scene_files import keys_for
from overfly.model.jobs.job import beside

_CLOUD_PIXELS = 2**20
"""Small clouds are looked for among at most so many pixels. Over a whole tile, each is 20 m wide."""
_MOST_BLENDED = CHANGE_THRESHOLD / 256 / 3
"""How far small clouds may shift a pixel's NDVI. The rest of the threshold is for their edges, which are not found."""
_MOST_CLOUD = 3
"""A pixel is clear if stated cloud covers at most so many 255ths of it."""
_SAME_SIZE = 1.01
"""A scene is enlarged if one of its pixels spans more than so many of a grid's."""
_MOST_BLUR = 256
"""A cloud's rim is followed for at most so many pixels, which bounds the memory for a very coarse scene."""
MEASURED, ABSENT, MIXED, UNKNOWN = "measured", "absent", "partly absent", "unknown"
"""What a scene has for near infrared. Pixels cannot tell: measured bands may be equal, and resampling blends a copy."""
_STATED = {it: it for it in (MEASURED, ABSENT, MIXED)} | {"green": ABSENT, "partly green": MIXED}
"""What the tag may say. Up to release 0.4.0, a product had a copy of green where it now has no data."""
_INFRARED_TROUBLES = {
    ABSENT: "has no near infrared, so it shows no vegetation index. An operator must give it that band",
    MIXED: "was made of scenes with and without near infrared. An operator must put those in its place",
    UNKNOWN: f"does not say whether its near infrared was measured. An operator must give it the tag {INFRARED_TAG}",
}
_GDAL_ERRORS = RasterioError, CPLE_BaseError


class UnsettledScene(InputError):
    """A scene leaves something open, which these `keys` of `[[overfly.scene]]` would settle."""

    trouble: str
    keys: str


class Scene:
    """`tables` are the fleet file's `[[overfly.scene]]`. A file that cannot be used raises `InputError`."""

    def __init__(self, path: Path, tables: Sequence[SceneKeys] = (), place: str | None = None) -> None:
        self.path, self.place = path, place or f"fleet file, [overfly] imagery: {path}"
        self._keys = keys = keys_for(path, tables)
        try:
            with (
                self._settling(),
                warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning),
                rasterio.open(path) as file,
            ):
                self._check(file)
                self._header = header = Header.of(path, file)
                bands = _bands_of(file, header, keys)
                has_infrared = len(bands) == len(COLOURS)
                self._is_own = (
                    file.descriptions[3:] in ((NEAR_INFRARED,), (NO_INFRARED,)) and file.dtypes[0] == "uint8"
                )
                stated = header.tags.get(INFRARED_TAG, UNKNOWN if self._is_own else MEASURED)
                self.infrared = _STATED.get(stated, UNKNOWN) if has_infrared or stated == MIXED else ABSENT
                self.lacks_infrared, self.states_cloud = self.infrared in (ABSENT, MIXED), bool(keys.cloud)
                self._bands = [*bands[:3], bands[1]] if self.lacks_infrared else bands
                mask = [keys.cloud.band] if isinstance(keys.cloud, CloudMask) else []
                self._alpha, self._nodata = _alpha_of(file, [*bands, *mask]), file.nodata or 0
                _check_cloud(file, self._bands, keys)
                self._codings = [coding_of(file, header, band, keys) for band in self._bands]
                west, south, east, north = self._degrees(file)
                self.bounds = Bounds(west, min(south, north), east + 360 * (east < west), max(south, north))
                self.pixels: int = file.width * file.height
                self._pixel_deg = (self.bounds.east - west) / file.width, abs(north - south) / file.height
                self._pixels_per_square_deg = self.pixels / (
                    (self.bounds.east - west) * abs(north - south) or 1
                )
        except _GDAL_ERRORS as error:
            raise InputError(f"{self.place} cannot be read ({error}). Name a GeoTIFF.") from error

    def __str__(self) -> str:
        """Say how the scene is read."""
        bands = ", ".join(
            f"{colour} {band}" for colour, band in zip(COLOURS, dict.fromkeys(self._bands), strict=False)
        )
        coding = self._codings[0]
        cloud = f"in band {mask.band}" if isinstance(mask := self._keys.cloud, CloudMask) else mask
        stated = "; no near infrared" * self.lacks_infrared + (f"; cloud {cloud}" if cloud else "")
        return f"bands {bands}; reflectance = value * {coding.scale:g} {coding.offset:+g}{stated}"

    @cached_property
    def date(self) -> datetime:
        with self._settling():
            return date_of(self._header, self._keys, is_own_product=self._is_own)

    def check_pixels(self) -> None:
        """Raise InputError if the scene or its mask is cut short, or if its values cannot be reflectance."""
        check_end(self.path, self.place)
        for mask in (Path(f"{self.path}{suffix}") for suffix in (".msk", ".MSK")):
            if mask.exists():
                check_end(mask, f"{self.place}: its mask {mask.name}")
        try:
            with self._settling(), rasterio.open(self.path) as file:
                if self._alpha and self._keys.bands is None and len(set(self._bands)) < len(COLOURS):
                    check_alpha(file, self._alpha)
                check_values(file, self._bands, self._codings)
                if isinstance(self._keys.cloud, CloudMask):
                    check_cloud_values(file, self._keys.cloud)
        except _GDAL_ERRORS as error:
            raise InputError(f"{self.place} is damaged ({error}). Copy it again.") from error

    @contextmanager
    def _settling(self) -> Iterator[None]:
        try:
            yield
        except Unsettled as error:
            trouble, key = error.args
            refusal = UnsettledScene(
                f"{self.place} {trouble}. Add these lines to the fleet file, with the values that are true of it:\n"
                f"[[overfly.scene]]\nfiles = {json.dumps(self.path.name, ensure_ascii=False)}\n{key}"
            )
            refusal.trouble, refusal.keys = trouble, key
            raise refusal from None

    def overlaps(self, grid: Grid) -> bool:
        """Return whether the scene may have data within `grid`."""
        half_lon = (grid.width * grid.lon_per_column / 2, grid.height * grid.lon_per_row / 2)
        half_lat = (grid.width * grid.lat_per_column / 2, grid.height * grid.lat_per_row / 2)
        west, south, east, north = (
            self.bounds.west,
            self.bounds.south,
            self.bounds.east,
            self.bounds.north,
        )
        lon, lat = beside(grid.lon + sum(half_lon), (west + east) / 2), grid.lat + sum(half_lat)
        wide, tall = sum(map(abs, half_lon)), sum(map(abs, half_lat))
        return west - wide < lon < east + wide and south - tall < lat < north + tall

    def reaches(self, grid: Grid) -> NDArray[np.bool_]:
        """Return the pixels of `grid` that lie in the box around the scene."""
        (lons, lats), box = centres(grid, (self.bounds.west + self.bounds.east) / 2), self.bounds
        return np.asarray((box.west < lons) & (lons < box.east) & (box.south < lats) & (lats < box.north))

    def read(self, grid: Grid) -> Raster:
        planes = self._warped(self._bands, grid, Resampling.bilinear)
        counts = [
            np.nan_to_num((plane * coding.scale + coding.offset) * FULL_REFLECTANCE)
            .round()
            .clip(1, 255)
            .astype(np.uint8)
            for plane, coding in zip(planes, self._codings, strict=True)
        ]
        pixels = np.dstack(counts)
        pixels[np.isnan(planes).any(axis=0)] = 0
        return Raster(pixels, grid, self.bounds)

    def _warped(self, bands: list[int], grid: Grid, resampling: Resampling) -> NDArray[np.float32]:
        """Return the stored values of some bands on `grid`, with NaN where there are none."""
        planes = np.full((len(bands), grid.height, grid.width), np.nan, np.float32)
        try:
            # A GDAL handle does not survive a fork, so the scene is opened for each read.
            with rasterio.open(self.path) as file:
                views, reach = views_of(file, bands), reach_of_a_mean(file, grid)
            for view in views:
                with rasterio.open(view.source) as file:
                    reproject(
                        rasterio.band(file, bands),
                        planes,
                        dst_transform=affine_of(grid),
                        dst_crs="EPSG:4326",
                        src_nodata=view.nodata,
                        src_alpha=self._alpha,
                        SRC_ALPHA_MAX=1,  # Files differ in what they call opaque, so all but 0 is.
                        UNIFIED_SRC_NODATA="YES" if view.is_unified else "NO",
                        dst_nodata=math.nan,
                        init_dest_nodata=view is views[0],
                        resampling=resampling,
                        **reach,
                    )
        except (*_GDAL_ERRORS, IndexError, AttributeError) as error:
            # A file that has taken its place may lack a band, or a coordinate system.
            raise unreadable(self.path) from error
        return planes

    def cloud_in(self, picture: Raster) -> NDArray[np.bool_]:
        """Return which pixels of what `read` gave are cloud: as the scene states, or else by their colours."""
        return is_cloud(picture) if (stated := self.stated_cloud(picture.grid)) is None else stated

    def stated_cloud(self, grid: Grid) -> NDArray[np.bool_] | None:
        """Return the pixels of `read` that have cloud in them, or None if the scene does not say."""
        if not isinstance(mask := self._keys.cloud, CloudMask):
            return None if mask is None else np.zeros((grid.height, grid.width), np.bool_)
        fine = self.finer(grid) or grid
        rows, columns = self._blur(grid, fine)
        padded = fine.window(-rows, -columns, fine.height + 2 * rows, fine.width + 2 * columns)
        values = np.nan_to_num(self._warped([mask.band], padded, Resampling.nearest)[0], nan=self._nodata)
        is_marked = (values != 0) & (values != self._nodata) & ~np.isnan(values)
        cloud = np.isin(values, mask.values) if mask.values else is_marked
        if rows or columns:
            cloud = (
                summed(cloud, (rows, columns))[rows : rows + fine.height, columns : columns + fine.width] > 0
            )
        if fine is grid:
            return np.asarray(cloud)
        return averaged(Raster(as_pixels(as_shares(cloud)), fine, self.bounds), grid) & 255 > _MOST_CLOUD

    def _blur(self, grid: Grid, fine: Grid) -> tuple[int, int]:
        """Return over how many rows and columns of `fine` a cloud's colour spreads, if `read` enlarges the scene.

        That is half of the scene's own pixel, since a pixel of `grid` then mixes the four that are nearest.
        """
        if not (self._spans(grid) > _SAME_SIZE).any():
            return 0, 0
        columns, rows = np.minimum(np.ceil(self._spans(fine) / 2), _MOST_BLUR).astype(int).tolist()
        return rows, columns

    def _spans(self, grid: Grid) -> NDArray[np.float64]:
        """Return how many columns and rows of `grid` one of the scene's pixels spans."""
        return np.asarray(abs(np.reshape(~affine_of(grid), (3, 3))[:2, :2]) @ self._pixel_deg)

    def finer(self, grid: Grid) -> Grid | None:
        """Return a grid on which the scene shows what `grid` blends, unless that blends nothing."""
        padded = grid.window(-1, -1, grid.height + 2, grid.width + 2)  # A mean reaches beyond its pixel.
        square_deg = abs(grid.lon_per_column * grid.lat_per_row - grid.lon_per_row * grid.lat_per_column)
        pixels = padded.width * padded.height
        finer = min(round(4 * pixels * square_deg * self._pixels_per_square_deg), _CLOUD_PIXELS)
        return padded.resized(finer) if finer > pixels else None

    def blends_cloud(self, grid: Grid) -> NDArray[np.bool_]:
        """Return the pixels of `read` that are spoilt by clouds, or bright ground, too small to be found in it."""
        if not (finer := self.finer(grid)) or not (cloud := self.cloud_in(fine := self.read(finer))).any():
            return np.zeros((grid.height, grid.width), np.bool_)
        clear = averaged(replace(fine, pixels=as_pixels(fine.words * ~cloud)), grid)
        return np.where(clear == 0, True, abs(_ndvi(clear) - _ndvi(averaged(fine, grid))) > _MOST_BLENDED)

    def has_gaps(self, grid: Grid) -> NDArray[np.bool_]:
        """Return the pixels of `read` for a part of which the scene has no data."""
        if not (finer := self.finer(grid)) or (fine := self.read(finer)).has_data.all():
            return np.zeros((grid.height, grid.width), np.bool_)
        return averaged(replace(fine, pixels=as_pixels(as_shares(fine.has_data))), grid) & 255 < 255

    def check_infrared(self) -> None:
        """Raise OverflyError unless the scene has the near infrared that a vegetation index needs."""
        if trouble := _INFRARED_TROUBLES.get(self.infrared):
            raise OverflyError(f"the scene {self.path.name} {trouble}")

    def _degrees(self, file: rasterio.DatasetReader) -> tuple[float, float, float, float]:
        left, right = sorted(file.bounds[::2])  # Its columns may run westward.
        with suppress(*_GDAL_ERRORS):
            edges = left, file.bounds.bottom, right, file.bounds.top
            west, south, east, north = transform_bounds(file.crs, "EPSG:4326", *edges)
            if math.isfinite(west + south + east + north):
                return west, south, east, north
        raise InputError(
            f"{self.place} has edges that are not on the Earth. Give it another coordinate system with `rio warp`."
        )

    def _check(self, file: rasterio.DatasetReader) -> None:
        if file.crs is None:
            raise InputError(
                f"{self.place} has no coordinate system. Give it one with `rio edit-info --crs`."
            )
        if file.count < 3 or file.dtypes[0] not in DTYPES:
            raise InputError(
                f"{self.place} has {file.count} band(s) of {file.dtypes[0]}, but needs red, green and blue as one of "
                f"{', '.join(DTYPES)}. `rio stack` and `rio convert` can make such a file."
            )
        if VEGETATION_CHANGE in file.descriptions:
            raise InputError(f"{self.place} is a change product, and does not show the ground. Use a mosaic.")


def as_a_picture(path: Path) -> tuple[SceneKeys, ...]:
    """Return the table that keeps the colours of a file of 8 bits without a scale, or none for any other file."""
    with (
        suppress(*_GDAL_ERRORS),
        warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning),
        rasterio.open(path) as file,
    ):
        if set(file.dtypes) == {"uint8"} and set(file.scales) == {1}:
            return (SceneKeys(scale=1 / FULL_REFLECTANCE, offset=0),)
    return ()


def _ndvi(words: Words) -> NDArray[np.float64]:
    red, infrared = (as_pixels(words)[..., band].astype(np.float64) for band in (0, 3))
    return (infrared - red) / np.maximum(infrared + red, 1)


def unreadable(path: Path) -> SceneUnreadable:
    return SceneUnreadable(
        f"the scene {path.name} cannot be read. An operator must put a whole copy in its place"
    )


def _bands_of(file: rasterio.DatasetReader, header: Header, keys: SceneKeys) -> list[int]:
    """Return `bands_of` the file. If its values are in doubt too, one refusal gives the lines for both."""
    try:
        return bands_of(file, header, keys.bands)
    except Unsettled as bands:
        try:
            coding_of(file, header, 1, keys)
        except Unsettled as values:
            troubles, lines = zip(bands.args, values.args, strict=True)
            raise Unsettled(", and ".join(troubles), "\n".join(lines)) from None
        raise


def _check_cloud(file: rasterio.DatasetReader, bands: Sequence[int], keys: SceneKeys) -> None:
    if isinstance(mask := keys.cloud, CloudMask) and (mask.band > file.count or mask.band in bands):
        raise Unsettled(
            f"has no mask of cloud in band {mask.band}, which is not a further one of its {file.count} bands",
            'cloud = "none"  # or { band = 5 }, with the number of the band that is not 0 under cloud',
        )


def _alpha_of(file: rasterio.DatasetReader, bands: Sequence[int]) -> int:
    """Return the number of the band that says where the file is transparent, or 0."""
    meanings = enumerate(file.colorinterp, 1)
    return next((band for band, meaning in meanings if meaning == ColorInterp.alpha and band not in bands), 0)
