"""The limits of a plug-in operation, and the checks that make its result safe for later steps."""

import math
from collections.abc import Callable, Sequence
from typing import Any, Literal, TypeVar

import msgspec
import numpy as np
from msgspec import Struct

from overfly.imaging.grid import MIN_PIXELS, Bounds, Grid
from overfly.imaging.operations import Context
from overfly.imaging.raster import BANDS, Band, Detections, Layers, Raster, Result, Shot
from overfly.model.errors import OverflyError
from overfly.model.fleets.fleet import OpCost, Yield
from overfly.model.messaging.real_sizes import SIZE_LIMIT, finds_bytes
from overfly.processes.limited import Limits

TIME_S, TIME_S_PER_MB = 10, 1
MEMORY_MB, MEMORY_MB_PER_MB = 1000, 20
"""A plug-in's default time and memory limits, and the increase in each per MB of the step's real inputs and output."""


_MAX_BANDS = 32
_DATA_TYPES = ("uint8", "int16", "uint16", "int32", "uint32", "float32", "float64")
KINDS: dict[Yield, type] = {"raster": Raster, "layers": Layers, "detections": Detections}
_MIN_SPAN_DEG = 1e-4
"""The minimum extent of a plug-in result's grid or area, about 10 m. Resampling divides by that extent."""
_MAX_NAME_CHARS = 200
_FARTHEST_LON = 540
"""A grid across the antimeridian runs on past 180 degrees, and so does what a plug-in draws on it."""

_T = TypeVar("_T")
Check = Callable[[str, object, OpCost, Context, Sequence[Shot], int], Result]


class _Feature(Struct):
    type: Literal["Feature"]
    geometry: dict[str, Any]
    properties: dict[str, Any] | None = None


class _Wrong(Exception):
    """What a plug-in must return, and did not."""


def limits_of(cost: OpCost, real_bytes: int) -> Limits:
    """Return a plug-in's time and memory limits: those in `cost`, or else defaults that grow with `real_bytes`."""
    real_mb = real_bytes // 1_000_000
    return Limits(
        cost.time_limit_s or TIME_S + TIME_S_PER_MB * real_mb,
        cost.memory_limit_mb or MEMORY_MB + MEMORY_MB_PER_MB * real_mb,
    )


def checked(
    op: str, result: object, cost: OpCost, context: Context, shots: Sequence[Shot], input_bytes: int
) -> Result:
    """Return a plug-in's result in plain types, or raise an `OverflyError` that says what is wrong with it.

    Later built-in steps read the result inside the satellite's main process, so anything that could crash them must
    be rejected here. A result is never resampled to fit: it is kept at its own size, or it is too large.
    """
    try:
        plain = _in_plain_types(result, cost, shots)
        declared = max(context.size_bytes, round(cost.output_ratio * input_bytes), MIN_PIXELS * BANDS)
        if isinstance(plain, Detections):
            size = len(msgspec.json.encode(plain.features))
            declared = max(declared, finds_bytes(cost) * len(shots))
        else:
            values = plain.pixels if isinstance(plain, Raster) else plain.values
            size = values.nbytes
            # The grid that the context gives is larger if there are gaps between the tiles, or it is the smallest.
            for pixel_bytes in (BANDS, values[0, 0].nbytes):
                planned = context.grid_over(plain.area, pixel_bytes)
                declared = max(declared, max(planned.width * planned.height, MIN_PIXELS) * pixel_bytes)
        if size > (limit := cost.size_limit or SIZE_LIMIT) * declared:
            raise _Wrong(
                f"at most {limit:g} times the {declared:,} bytes that its `output_ratio` declares, not {size:,}; "
                "return less, or raise `output_ratio` or `size_limit`"
            )
    except _Wrong as wrong:
        raise OverflyError(f"the plug-in for {op} must return {wrong}") from None
    return plain


def _in_plain_types(result: object, cost: OpCost, shots: Sequence[Shot]) -> Result:
    match result, cost.yields:
        case Raster() as raster, "raster":
            return _raster(raster)
        case Layers() as layers, "layers":
            return _layers(layers)
        case Detections() as detections, "detections":
            return _detections(detections, shots)
    wanted = "a Raster" if cost.yields == "raster" else KINDS[cost.yields].__name__
    raise _Wrong(
        f"{wanted}, since `yields` is {cost.yields!r} in the fleet file, not {type(result).__name__}"
    )


def _raster(raster: Raster) -> Raster:
    grid, area, band = _plain(
        (raster.grid, raster.area, (raster.measure, raster.scale, raster.offset)),
        tuple[Grid, Bounds, Band],
        "a Raster with a Grid, Bounds, a text as measure, and numbers as scale and offset",
    )
    pixels, shape = np.array(raster.pixels, order="C"), (grid.height, grid.width, BANDS)
    if pixels.dtype != np.uint8 or pixels.shape != shape:
        raise _Wrong(
            f"uint8 pixels of shape {shape}, to fit their grid, not {pixels.dtype} of shape {pixels.shape}; "
            "other bands and types go in Layers"
        )
    _check_image(grid, area, [band])
    pixels[np.ma.getmaskarray(raster.pixels).any(axis=2)] = 0
    return Raster(pixels, grid, area, band.name, scale=band.scale, offset=band.offset)


def _layers(layers: Layers) -> Layers:
    grid, bands, nodata = _plain(
        (layers.grid, layers.bands, layers.nodata),
        tuple[Grid, tuple[Band, ...], float],
        "Layers with a Grid, a tuple of Bands, and a number as nodata",
    )
    values, shape = np.asarray(layers.values), (grid.height, grid.width, len(bands))
    if values.dtype.name not in _DATA_TYPES or values.shape != shape or not 1 <= len(bands) <= _MAX_BANDS:
        raise _Wrong(
            f"values of shape {shape}, in 1 to {_MAX_BANDS} bands of one of {', '.join(_DATA_TYPES)}, "
            f"not {values.dtype} of shape {values.shape}"
        )
    with np.errstate(all="ignore"):
        stored = float(np.float64(nodata).astype(values.dtype))
    if stored != nodata and not (math.isnan(stored) and math.isnan(nodata)):
        raise _Wrong(f"a nodata that {values.dtype} can hold exactly, not {nodata}")
    if not grid.is_north_up:
        raise _Wrong("Layers on a north-up grid, such as `mosaic` and `context.grid_over` give")
    _check_image(grid, grid.bounds, bands)
    if np.ma.is_masked(layers.values):
        values = np.ma.filled(layers.values, nodata)
    return Layers(np.ascontiguousarray(values, values.dtype.name), grid, bands, nodata)


def _detections(detections: Detections, shots: Sequence[Shot]) -> Detections:
    """Return the detections that touch the ground that was ordered."""
    import shapely  # Only the plug-in's own process loads GEOS.

    from overfly.imaging.footprints import cut_at_antimeridian, ground_of

    features = _plain(detections.features, list[dict[str, Any]], "Detections with a list of GeoJSON features")
    ordered = [ground_of(shot) for shot in shots]
    kept = []
    for number, feature in enumerate(features):
        try:
            geometry = shapely.from_geojson(msgspec.json.encode(msgspec.convert(feature, _Feature).geometry))
        except (msgspec.ValidationError, shapely.errors.GEOSException, UnicodeError) as error:
            raise _Wrong(f"GeoJSON features, but number {number} is not one ({error})") from None
        if (kind := feature["geometry"]["type"]) in ("Feature", "FeatureCollection"):  # GEOS reads these too.
            raise _Wrong(f"GeoJSON features, but feature {number} has a {kind} as its geometry")
        positions = np.abs(shapely.get_coordinates(geometry))
        if not (positions <= (_FARTHEST_LON, 90)).all():
            raise _Wrong(f"positions as [longitude, latitude], but feature {number} is not on Earth")
        if (positions[:, 0] > 180).any():
            geometry = cut_at_antimeridian(geometry)
            feature["geometry"] = msgspec.json.decode(shapely.to_geojson(geometry))
        if shapely.intersects(geometry, ordered).any():
            kept.append({"type": "Feature", "properties": None} | feature)
    return Detections(kept)


def _plain(value: object, kind: type[_T], wanted: str) -> _T:
    try:
        return msgspec.convert(msgspec.to_builtins(value, enc_hook=_built_in, str_keys=True), kind)
    except (TypeError, msgspec.ValidationError) as error:
        raise _Wrong(f"{wanted} ({error})") from None


def _built_in(value: object) -> object:
    if isinstance(value, np.generic | np.ndarray):
        return value.tolist()
    if hasattr(value, "__geo_interface__"):
        return value.__geo_interface__
    raise TypeError(f"it has a {type(value).__name__}")


def _check_image(grid: Grid, area: Bounds, bands: Sequence[Band]) -> None:
    if not _is_on_earth(grid):
        raise _Wrong(f"a grid that covers some ground, not {grid}")
    if not _is_a_place(area):
        raise _Wrong(f"an area that covers some ground, with west in [-180, 180), not {area}")
    for band in bands:
        if len(band.name) > _MAX_NAME_CHARS or not band.name.isprintable():
            raise _Wrong(f"a measure or band name of at most {_MAX_NAME_CHARS} printable characters")
        if not (math.isfinite(band.scale) and math.isfinite(band.offset)):
            raise _Wrong(f"a finite scale and offset for {band.name!r}")


def _is_on_earth(grid: Grid) -> bool:
    across = grid.lon_per_column * grid.width, grid.lat_per_column * grid.width
    down = grid.lon_per_row * grid.height, grid.lat_per_row * grid.height
    if not all(abs(degrees) <= 720 for degrees in (grid.lon, grid.lat, *across, *down)):
        return False
    square_degrees = abs(across[0] * down[1] - across[1] * down[0])
    return square_degrees > _MIN_SPAN_DEG * max(math.hypot(*across), math.hypot(*down))


def _is_a_place(area: Bounds) -> bool:
    return (
        -180 <= area.west <= 180
        and _MIN_SPAN_DEG <= area.east - area.west <= 360 + _MIN_SPAN_DEG
        and -90 <= area.south <= area.north - _MIN_SPAN_DEG
        and area.north <= 90
    )
