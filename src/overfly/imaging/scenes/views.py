"""Presents a scene to GDAL's warper, which knows one value for no data, and one copy of the map."""

import math
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple
from xml.sax.saxutils import escape

import numpy as np
import rasterio
from rasterio._err import CPLE_BaseError
from rasterio.dtypes import dtype_rev, typename_fwd
from rasterio.enums import MaskFlags
from rasterio.errors import RasterioError
from rasterio.warp import transform

_BY_MASK = "<UseMaskBand>true</UseMaskBand>"


class View(NamedTuple):
    source: str
    """What to open: the file's path, or the text of a VRT."""
    nodata: float
    is_unified: bool
    """Whether a pixel has no data only if all its bands have that value."""


def views_of(file: rasterio.DatasetReader, bands: Sequence[int]) -> list[View]:
    """Return a view of the file for each copy of the map that it lies on.

    A pixel has no data if it is masked, NaN, or the file's value for that. Without such a value, 0 in all `bands` is.
    """
    nodata, is_unified = file.nodata or 0, file.nodata is None
    source, every = file.name, list(file.indexes)
    if file.mask_flag_enums[0] == [MaskFlags.per_dataset]:
        source = _vrt(file, [(source, band, _BY_MASK) for band in every], nodata)
    if file.dtypes[0].startswith("float") and not math.isnan(nodata):
        sources = [(source, band, f"<NODATA>{nodata!r}</NODATA>" * (band in bands)) for band in every]
        if is_unified:
            zeros = f'<Metadata><MDI key="NODATA_VALUES">{" ".join("0" * len(bands))}</MDI></Metadata>'
            shown = _vrt(file, [(source, band, "") for band in bands], None, zeros)
            for number, band in enumerate(bands, 1):
                sources[band - 1] = shown, number, _BY_MASK
        source, nodata, is_unified = _vrt(file, sources, math.nan), math.nan, False
    moved = [_vrt(file, [(source, band, "") for band in every], nodata, shift=it) for it in _shifts(file)]
    return [View(one, nodata, is_unified) for one in (source, *moved)]


def _shifts(file: rasterio.DatasetReader) -> set[float]:
    """Return how far the file must move for a side that lies past the edge of a cylindrical map to lie on it."""
    shifts, (left, bottom, right, top) = set(), file.bounds
    for x in (left, right) if file.crs.is_projected else ():
        with suppress(RasterioError, CPLE_BaseError):
            degrees = transform(file.crs, "EPSG:4326", [x] * 3, [bottom, (bottom + top) / 2, top])
            moves = np.subtract(transform("EPSG:4326", file.crs, *degrees)[0], x)
            if np.isfinite(moves).all() and np.ptp(moves) < file.res[0] < abs(moves[0]):
                shifts.add(round(float(moves[0]), 3))
    return shifts


def _vrt(
    file: rasterio.DatasetReader,
    sources: Sequence[tuple[str, int, str]],
    nodata: float | None,
    metadata: str = "",
    shift: float = 0,
) -> str:
    """Return a VRT in the file's place. Each band is a band of some source, with the XML for what to leave out."""
    fill = "" if nodata is None else f"<NoDataValue>{nodata!r}</NoDataValue>"
    bands = "".join(
        f'<VRTRasterBand band="{number}" dataType="{typename_fwd[dtype_rev[file.dtypes[0]]]}">'
        f"{fill}<ComplexSource><SourceFilename>{escape(source)}</SourceFilename>"
        f"<SourceBand>{band}</SourceBand>{left_out}</ComplexSource></VRTRasterBand>"
        for number, (source, band, left_out) in enumerate(sources, 1)
    )
    x, *rest = file.transform.to_gdal()
    return (
        f'<VRTDataset rasterXSize="{file.width}" rasterYSize="{file.height}"><SRS>{escape(file.crs.to_wkt())}</SRS>'
        f"<GeoTransform>{','.join(map(repr, (x + shift, *rest)))}</GeoTransform>{metadata}{bands}</VRTDataset>"
    )
