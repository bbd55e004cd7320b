"""Captures cut from the user's own GeoTIFFs, named by `imagery` in the fleet file's `[overfly]` table.

Each file is a *scene* of one date. A capture shows, at each place, the latest scene that is not in its future, and
`change` compares that with the scene before. Scenes of one day, or of one overflight, are neighbours, and neither is
before the other. A lone scene needs no date, and is shown at all times.

GDAL does the reprojection: these products are the same bit for bit only under the same version of it.
"""

import hashlib
import json
import math
import re
import struct
import warnings
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import UTC, datetime
from functools import cached_property
from pathlib import Path
from xml.sax.saxutils import escape

import numpy as np
import rasterio
from msgspec.structs import replace
from numpy.typing import NDArray
from rasterio._err import CPLE_BaseError
from rasterio.dtypes import dtype_rev, typename_fwd
from rasterio.enums import ColorInterp, MaskFlags, Resampling
from rasterio.errors import NotGeoreferencedWarning, RasterioError
from rasterio.transform import Affine
from rasterio.warp import reproject, transform, transform_bounds

from overfly.imaging.clouds import is_cloud, without_clouds
from overfly.imaging.grid import Bounds, Grid
from overfly.imaging.operations import VEGETATION_CHANGE
from overfly.imaging.raster import BANDS, FULL_REFLECTANCE, NEAR_INFRARED, Raster, Words, as_pixels, blank
from overfly.imaging.vegetation import CHANGE_THRESHOLD
from overfly.model.errors import InputError, OverflyError, SceneUnreadable
from overfly.model.job import beside

_NAMES = ({"red", "b04"}, {"green", "b03"}, {"blue", "b02"}, {NEAR_INFRARED, "nir", "b08"})
"""The descriptions by which a file may name its bands."""
_USUAL_SCALES = {"uint8": 1 / FULL_REFLECTANCE, "uint16": 1e-4, "int16": 1e-4, "float32": 1.0, "float64": 1.0}
"""The reflectance of one count, in a file that gives no scale or offset."""
_OVERFLIGHT_S = 3600
"""Scenes that are dated closer together than this are of one overflight, even on either side of midnight."""
_CLOUD_PIXELS = 2**20
"""Small clouds are looked for among at most so many pixels. Over a whole tile, each is 20 m wide."""
_MOST_BLENDED = CHANGE_THRESHOLD / 256 / 3
"""How far small clouds may shift a pixel's NDVI. The rest of the threshold is for their edges, which are not found."""
_INFRARED_TAG = "OVERFLY_NEAR_INFRARED"
"""The tag in which a product says whether green has stood in for its near infrared."""
_MEASURED, _GREEN, _MIXED, _UNKNOWN = "measured", "green", "partly green", "unknown"
"""What a scene has for near infrared. Pixels cannot tell: measured bands may be equal, and resampling blends a copy."""
_INFRARED_TROUBLES = {
    _GREEN: "has no near infrared, so it shows no vegetation index. An operator must give it that band",
    _MIXED: "was made of scenes with and without near infrared. An operator must put those in its place",
    _UNKNOWN: f"does not say whether its near infrared was measured. An operator must give it the tag {_INFRARED_TAG}",
}
_TIFF_LAYOUTS = {
    b"II*\0": ("<H", "<I", 12),
    b"MM\0*": (">H", ">I", 12),
    b"II+\0": ("<Q", "<Q", 20),
    b"MM\0+": (">Q", ">Q", 20),
}
"""By a file's first bytes: the formats of a directory's count and of its link to the next, and the size of an entry."""
_GDAL_ERRORS = RasterioError, CPLE_BaseError
_DATE = re.compile(
    r"(?<![0-9a-z])((?:19|20)\d\d)[-:]?(\d\d)[-:]?(\d\d)(?:[T ](\d\d):?(\d\d):?(\d\d))?(?![0-9a-z])"
)


class Scene:
    """One GeoTIFF of the user's, with what is needed to read it as a raster's four bands."""

    def __init__(self, path: Path) -> None:
        self.path, self.place = path, f"fleet file, [overfly] imagery: {path}"
        try:
            with (
                warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning),
                rasterio.open(path) as file,
            ):
                self._check(file)
                self._bands = _bands_of(file)
                has_band = self._bands[3] != self._bands[1]
                is_mosaic = file.descriptions[3:] == (NEAR_INFRARED,) and file.dtypes[0] == "uint8"
                untagged = _UNKNOWN if is_mosaic else _MEASURED
                stated = file.tags().get(_INFRARED_TAG, untagged) if has_band else _GREEN
                self.infrared = stated if stated in (_MEASURED, _GREEN, _MIXED) else _UNKNOWN
                self._alpha = _alpha_of(file, self._bands)
                usual = _USUAL_SCALES[file.dtypes[0]], 0.0
                given = [(file.scales[band - 1], file.offsets[band - 1]) for band in self._bands]
                self._scaling = [usual if scaling == (1, 0) else scaling for scaling in given]
                self._nodata = 0 if file.nodata is None else file.nodata
                # Where a scene declares no such value, a 0 in only some bands is data.
                self._is_unified = "YES" if file.nodata is None else "NO"
                west, south, east, north = self._degrees(file)
                self.bounds = Bounds(west, min(south, north), east + 360 * (east < west), max(south, north))
                self._pixels_per_square_deg = (
                    file.width * file.height / ((self.bounds.east - west) * abs(north - south) or 1)
                )
                self.date = _date_in(path.stem) or _date_in(file.tags().get("TIFFTAG_DATETIME", ""))
        except _GDAL_ERRORS as error:
            raise InputError(f"{self.place} cannot be read ({error}). Name a GeoTIFF.") from error

    def check_end(self) -> None:
        """Raise InputError if the scene or its mask is cut short. GDAL would silently do without such a mask."""
        _check_end(self.path, self.place)
        for mask in (Path(f"{self.path}{suffix}") for suffix in (".msk", ".MSK")):
            if mask.exists():
                _check_end(mask, f"{self.place}: its mask {mask.name}")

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

    def read(self, grid: Grid) -> Raster:
        planes = np.full((BANDS, grid.height, grid.width), np.nan, np.float32)
        with self._opened() as file:
            reproject(
                rasterio.band(file, self._bands),
                planes,
                dst_transform=affine_of(grid),
                dst_crs="EPSG:4326",
                src_nodata=self._nodata,
                src_alpha=self._alpha,
                SRC_ALPHA_MAX=1,  # Files differ in what they call opaque, so all but 0 is.
                UNIFIED_SRC_NODATA=self._is_unified,
                dst_nodata=math.nan,
                resampling=Resampling.bilinear,
                **_reach_of_a_mean(file, grid),
            )
        counts = [
            np.nan_to_num((plane * scale + offset) * FULL_REFLECTANCE).round().clip(1, 255).astype(np.uint8)
            for plane, (scale, offset) in zip(planes, self._scaling, strict=True)
        ]
        pixels = np.dstack(counts)
        pixels[np.isnan(planes).any(axis=0)] = 0
        return Raster(pixels, grid, self.bounds)

    def blends_cloud(self, grid: Grid) -> NDArray[np.bool_]:
        """Return the pixels of `read` that are spoilt by clouds, or bright ground, too small to be found in it."""
        padded = grid.window(-1, -1, grid.height + 2, grid.width + 2)  # A mean reaches beyond its pixel.
        square_deg = abs(grid.lon_per_column * grid.lat_per_row - grid.lon_per_row * grid.lat_per_column)
        pixels = padded.width * padded.height
        finer = min(round(4 * pixels * square_deg * self._pixels_per_square_deg), _CLOUD_PIXELS)
        if finer <= pixels or not (cloud := is_cloud(fine := self.read(padded.resized(finer)))).any():
            return np.zeros((grid.height, grid.width), np.bool_)
        clear = averaged(replace(fine, pixels=as_pixels(fine.words * ~cloud)), grid)
        return np.where(clear == 0, True, abs(_ndvi(clear) - _ndvi(averaged(fine, grid))) > _MOST_BLENDED)

    def check_infrared(self) -> None:
        """Raise OverflyError unless the scene has the near infrared that a vegetation index needs."""
        if trouble := _INFRARED_TROUBLES.get(self.infrared):
            raise OverflyError(f"the scene {self.path.name} {trouble}")

    @contextmanager
    def _opened(self) -> Iterator[rasterio.DatasetReader]:
        """Open the scene for one read, because a GDAL handle does not survive a fork."""
        try:
            with rasterio.open(self.path) as file:
                if file.mask_flag_enums[0] != [MaskFlags.per_dataset]:
                    yield file
                else:
                    with rasterio.open(_mask_as_nodata(file, self._nodata)) as masked:
                        yield masked
        except (*_GDAL_ERRORS, IndexError) as error:  # A file that has taken its place may lack a band.
            raise _unreadable(self.path) from error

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
        if file.count < 3 or file.dtypes[0] not in _USUAL_SCALES:
            raise InputError(
                f"{self.place} has {file.count} band(s) of {file.dtypes[0]}, but needs red, green and blue as one of "
                f"{', '.join(_USUAL_SCALES)}. `rio stack` and `rio convert` can make such a file."
            )
        if VEGETATION_CHANGE in file.descriptions:
            raise InputError(f"{self.place} is a change product, and does not show the ground. Use a mosaic.")


class Imagery:
    """The Earth as the user's scenes show it. Outside them there is no data.

    Every node makes one as it starts, so making one never fails. A bad file fails the steps that need it.
    """

    def __init__(self, paths: Sequence[str], epoch: datetime) -> None:
        self._paths, self._epoch, self._epoch_s = [Path(path) for path in paths], epoch, epoch.timestamp()
        with suppress(SceneUnreadable):
            _ = self._latest_first  # Headers that are known spare other jobs, should a file be lost later.

    def check(self) -> None:
        """Raise InputError if a fleet should not start with these scenes."""
        dated = [self._dated(path) for path in self._paths]
        if (first := min(dated, key=lambda entry: entry[0]))[0] > 0:
            raise InputError(
                f"{first[1].place} is the earliest scene, but is later than the fleet's `epoch`, so the first captures "
                "would be empty. Move the epoch, or add an earlier scene."
            )
        for _, scene in dated:
            scene.check_end()

    @cached_property
    def _latest_first(self) -> list[tuple[float, Scene]]:
        """The scenes and their times. One whose header cannot be read might lie anywhere, so none can do without it."""
        dated = []
        for path in self._paths:
            try:
                dated.append(self._dated(path))
            except Exception as error:  # A damaged header may hold anything.
                raise _unreadable(path) from error
        return sorted(dated, key=lambda entry: -entry[0])

    def _dated(self, path: Path) -> tuple[float, Scene]:
        scene = Scene(path)
        return _seconds(scene, self._epoch) if len(self._paths) > 1 else -math.inf, scene

    def tags(self, grid: Grid, time_s: float) -> dict[str, str]:
        """Every scene that may show in the product counts, even if later ones hide it."""
        kinds = {
            scene.infrared
            for date_s, scene in self._latest_first
            if date_s <= time_s and scene.overlaps(grid)
        }
        if len(kinds) > 1:
            return {_INFRARED_TAG: _UNKNOWN if _UNKNOWN in kinds else _MIXED}
        return {_INFRARED_TAG: kinds.pop()} if kinds else {}

    def seen(self, grid: Grid, time_s: float) -> Words:
        picture = blank(grid)
        for _, _, layer in self._layers(grid, time_s):
            np.copyto(picture, layer.words, where=picture == 0)
            if picture.all():
                break
        return picture

    def clouded(self, grid: Grid, time_s: float) -> NDArray[np.bool_]:
        found, is_open = (
            np.zeros((grid.height, grid.width), np.bool_),
            np.ones((grid.height, grid.width), np.bool_),
        )
        for _, scene, layer in self._layers(grid, time_s):
            if (shown := is_open & layer.has_data).any():
                scene.check_infrared()
                found |= shown & (is_cloud(layer) | scene.blends_cloud(grid))
            if not (is_open := is_open & ~shown).any():
                break
        return found

    def cloudless(self, grid: Grid, time_s: float) -> Words:
        return self._clear_ground(grid, time_s, before_shown=False)

    def earlier(self, grid: Grid, time_s: float) -> Words:
        return self._clear_ground(grid, time_s, before_shown=True)

    def _clear_ground(self, grid: Grid, time_s: float, *, before_shown: bool) -> Words:
        """Return each pixel from the latest scene in which it is clear.

        With `before_shown`, that scene must be of an earlier day than the one that a capture shows there.
        Specks that may be cloud leave a hole: if they are ground, an older scene would show an old change.
        """
        picture, is_open = blank(grid), np.ones((grid.height, grid.width), np.bool_)
        before_s = np.full(picture.shape, np.nan if before_shown else np.inf)
        for date_s, scene, layer in self._layers(grid, time_s):
            clear = without_clouds(layer)
            if (settled := is_open & (date_s < before_s) & (clear != 0)).any():
                scene.check_infrared()
                np.copyto(picture, clear, where=settled & ~scene.blends_cloud(grid))
            midnight_s = date_s - (self._epoch_s + date_s) % 86_400
            before_s[layer.has_data & np.isnan(before_s)] = min(midnight_s, date_s - _OVERFLIGHT_S)
            if not (is_open := is_open & ~settled).any():
                break
        return picture

    def _layers(self, grid: Grid, time_s: float) -> Iterator[tuple[float, Scene, Raster]]:
        for date_s, scene in self._latest_first:
            if date_s <= time_s and scene.overlaps(grid):
                yield date_s, scene, scene.read(grid)


def averaged(raster: Raster, grid: Grid) -> Words:
    """Return `raster` on `grid`, resampled just as a scene is. Each pixel is a mean of all that it covers."""
    planes, source = np.zeros((BANDS, grid.height, grid.width), np.uint8), raster.grid
    reproject(
        np.ascontiguousarray(np.moveaxis(raster.pixels, 2, 0)),
        planes,
        src_transform=affine_of(replace(source, lon=beside(source.lon, grid.lon))),
        dst_transform=affine_of(grid),
        src_crs="EPSG:4326",
        dst_crs="EPSG:4326",
        src_nodata=0,
        dst_nodata=0,
        resampling=Resampling.bilinear,
    )
    return Raster(np.ascontiguousarray(np.moveaxis(planes, 0, 2)), grid, raster.area).words


def _reach_of_a_mean(file: rasterio.DatasetReader, grid: Grid) -> dict[str, float]:
    """Return GDAL's options for how many of the grid's pixels go to one of the file's, unless that cannot be told.

    Left to itself, GDAL takes the part of the file that it reads for filling the grid, and then averages too little.
    """
    columns, rows = grid.width / 2 + np.array([0, 1, -1, 0, 0]), grid.height / 2 + np.array([0, 0, 0, 1, -1])
    lons, lats = np.reshape(affine_of(grid), (3, 3))[:2] @ [columns, rows, np.ones(5)]
    with suppress(*_GDAL_ERRORS), np.errstate(invalid="ignore"):
        places = np.reshape(~file.transform, (3, 3))[:2, :2] @ transform("EPSG:4326", file.crs, lons, lats)
        # Of two opposite steps, one may cross the seam of a map of the world.
        across, down = abs(places[:, 1:] - places[:, :1]).reshape(2, 2, 2).min(axis=2).T
        spans = np.hypot(across, down)
        if np.isfinite(spans).all() and spans.all():
            return {"XSCALE": round(1 / spans[0], 9), "YSCALE": round(1 / spans[1], 9)}
    return {}


def _ndvi(words: Words) -> NDArray[np.float64]:
    red, infrared = (as_pixels(words)[..., band].astype(np.float64) for band in (0, 3))
    return (infrared - red) / np.maximum(infrared + red, 1)


def sidecar_checksum(paths: Sequence[str]) -> str:
    """Return a checksum of what sidecars can say of these scenes. Not of their bytes, since viewers rewrite them."""
    digest = hashlib.sha256()
    for path in paths:
        with (
            suppress(RasterioError),
            warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning),
            rasterio.open(path) as file,
        ):
            place = list(file.transform)[:6], file.crs.to_epsg() if file.crs else None
            digest.update(
                json.dumps([place, file.scales, file.offsets, file.nodata, file.descriptions]).encode()
            )
            for mask in (name for name in file.files if name.lower().endswith(".msk")):
                digest.update(Path(mask).read_bytes())
    return digest.hexdigest()


def affine_of(grid: Grid) -> Affine:
    return Affine(
        grid.lon_per_column, grid.lon_per_row, grid.lon, grid.lat_per_column, grid.lat_per_row, grid.lat
    )


def _check_end(path: Path, place: str) -> None:
    try:
        with (
            warnings.catch_warnings(action="ignore", category=NotGeoreferencedWarning),
            rasterio.open(path) as file,
        ):
            corner = (file.height - 1, file.height), (file.width - 1, file.width)
            file.read(window=corner, masked=True)
        _read_directories(path)
    except (*_GDAL_ERRORS, OSError, struct.error) as error:
        raise InputError(f"{place} cannot be read to its end. Copy it again.") from error


def _read_directories(path: Path) -> None:
    """Raise `struct.error` if a TIFF's chain of directories leaves the file. An inner mask has one of its own."""
    with path.open("rb") as file:
        if (layout := _TIFF_LAYOUTS.get(file.read(4))) is None:
            return

        def number_at(offset: int, form: str) -> int:
            file.seek(min(offset, path.stat().st_size))
            return int(struct.unpack(form, file.read(struct.calcsize(form)))[0])

        (count, link, entry_bytes), seen = layout, {0}
        offset = number_at(struct.calcsize(link), link)
        while offset not in seen:
            seen.add(offset)
            offset = number_at(offset + struct.calcsize(count) + number_at(offset, count) * entry_bytes, link)


def _unreadable(path: Path) -> SceneUnreadable:
    return SceneUnreadable(
        f"the scene {path.name} cannot be read. An operator must put a whole copy in its place"
    )


def _mask_as_nodata(file: rasterio.DatasetReader, nodata: float) -> str:
    """Return a VRT of the file with `nodata` where its mask is 0. GDAL warps by that value or by a mask, never both."""
    bands = "".join(
        f'<VRTRasterBand band="{band}" dataType="{typename_fwd[dtype_rev[dtype]]}">'
        f"<NoDataValue>{nodata!r}</NoDataValue><ComplexSource><SourceFilename>{escape(file.name)}</SourceFilename>"
        f"<SourceBand>{band}</SourceBand><UseMaskBand>true</UseMaskBand></ComplexSource></VRTRasterBand>"
        for band, dtype in enumerate(file.dtypes, 1)
    )
    return (
        f'<VRTDataset rasterXSize="{file.width}" rasterYSize="{file.height}"><SRS>{escape(file.crs.to_wkt())}</SRS>'
        f"<GeoTransform>{','.join(map(repr, file.transform.to_gdal()))}</GeoTransform>{bands}</VRTDataset>"
    )


def _bands_of(file: rasterio.DatasetReader) -> list[int]:
    """Return the numbers of the file's red, green, blue and near infrared bands. Green stands in for the last."""
    described = [(text or "").lower() for text in file.descriptions]
    named = [next((i for i, text in enumerate(described, 1) if text in names), 0) for names in _NAMES]
    if all(named[:3]):
        return [*named[:3], named[3] or named[1]]
    return [1, 2, 3, 4 if file.count > 3 and file.colorinterp[3] != ColorInterp.alpha else 2]


def _alpha_of(file: rasterio.DatasetReader, bands: Sequence[int]) -> int:
    """Return the number of the band that says where the file is transparent, or 0."""
    meanings = enumerate(file.colorinterp, 1)
    return next((band for band, meaning in meanings if meaning == ColorInterp.alpha and band not in bands), 0)


def _date_in(text: str) -> datetime | None:
    for found in _DATE.finditer(text):
        with suppress(ValueError):
            year, month, day, hour, minute, second = (int(number or 0) for number in found.groups())
            return datetime(year, month, day, hour, minute, second, tzinfo=UTC)
    return None


def _seconds(scene: Scene, epoch: datetime) -> float:
    if scene.date is None:
        raise InputError(f"{scene.place} has no date. Put one in its name, as in forest-2026-06-30.tif.")
    return (scene.date - epoch).total_seconds()
