"""Draws a product as a PNG for people to look at, with a legend and a scale bar beneath it."""

import io
import json
import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import shapely
from numpy.typing import NDArray
from PIL import Image, ImageDraw, ImageFont

from overfly.imaging.change_bands import GAINED, LOST, VEGETATION_CHANGE
from overfly.imaging.feature_collection import read_features
from overfly.imaging.grid import KM_PER_DEG
from overfly.imaging.product import describe, smallest_image
from overfly.imaging.provenance import Provenance
from overfly.imaging.raster import NEAR_INFRARED, NO_INFRARED, WIDE_NODATA, has_data
from overfly.model.jobs.job import beside
from overfly.model.messaging.previews import COLOURS, Picture

SIDE, LEGEND_HEIGHT = 512, 52
"""The picture's longer side, and the height of the legend beneath it, in pixels."""

_Colour = tuple[int, int, int]
_PAPER, _INK, _GREY, _FOUND = (250, 250, 248), (30, 34, 40), (170, 170, 162), (220, 40, 120)
_RAMP = [(68, 1, 84), (59, 82, 139), (33, 145, 140), (94, 201, 98), (253, 231, 37)]
"""The colours of a measurement, from low to high: viridis."""
_BRIGHT, _MOST_GAIN = 140, 3
"""Real ground is dark, so a picture is brightened until its highlights reach this count, by at most this factor."""
_MARGIN, _SWATCH = 8, 12


class _Drawing(NamedTuple):
    picture: Image.Image
    title: str
    keys: list[tuple[_Colour | None, str]]
    """The legend's colours and their meanings. None stands for transparent."""


def quicklook(product: bytes) -> bytes:
    """Return a PNG of `product`, or of its first `HEAD_BYTES`. It is transparent where the product has no data."""
    about = describe(product)
    wide, tall = about.bounds.sides_deg
    width, height = (max(1, round(SIDE * side / max(wide, tall))) for side in (wide, tall))
    picture, title, keys = (_detections if about.is_detections else _image)(product, about, (width, height))

    sheet = Image.new("RGBA", (SIDE, height + LEGEND_HEIGHT))
    sheet.paste(picture, ((SIDE - width) // 2, 0))
    pen = ImageDraw.Draw(sheet)
    pen.font = ImageFont.load_default(13)
    pen.rectangle((0, height, SIDE, sheet.height), _PAPER)
    pen.text((_MARGIN, height + _MARGIN), title, _INK)
    _draw_scale(pen, height + _MARGIN, 1000 * KM_PER_DEG * max(wide, tall) / SIDE)
    x, y = _MARGIN, height + 31
    for colour, meaning in keys:
        pen.rectangle((x, y + 1, x + _SWATCH, y + 1 + _SWATCH), colour or (0, 0, 0, 0), _INK)
        pen.text((x + _SWATCH + 5, y), meaning, _INK)
        x += round(pen.textlength(meaning)) + _SWATCH + 16
    return _png(sheet)


def preview_png(picture: Picture) -> bytes:
    """Return a preview as a PNG without a legend, so that it can lie on a map."""
    colours = np.frombuffer(picture.pixels, np.uint8).reshape(picture.height, picture.width, COLOURS)
    shown = has_data(colours, 0)
    return _png(_with_holes(_brightened(colours, shown), shown))


def contact_sheet(quicklooks: Mapping[str, bytes], columns: int = 4) -> bytes:
    """Return one PNG that has all these quick looks, each under its name."""
    heading = 40
    wide, tall = SIDE + 2 * _MARGIN, heading + SIDE + LEGEND_HEIGHT
    sheet = Image.new("RGB", (columns * wide, math.ceil(len(quicklooks) / columns) * tall), _PAPER)
    pen, font = ImageDraw.Draw(sheet), ImageFont.load_default(20)
    for number, (name, png) in enumerate(quicklooks.items()):
        left, top = number % columns * wide + _MARGIN, number // columns * tall
        pen.text((left + _MARGIN, top + 12), name, _INK, font)
        picture = Image.open(io.BytesIO(png))
        sheet.paste(picture, (left, top + heading), picture)
    return _png(sheet)


def _png(image: Image.Image) -> bytes:
    png = io.BytesIO()
    image.save(png, "PNG")
    return png.getvalue()


def _image(product: bytes, about: Provenance, size: tuple[int, int]) -> _Drawing:
    values = smallest_image(product)
    measures = values[:, :, :4] if about.bands[3:4] == (VEGETATION_CHANGE,) else values
    shown = has_data(measures, math.nan if about.nodata is None else float(about.nodata))
    keys: list[tuple[_Colour | None, str]] = []
    has_bytes = about.data_type == "uint8" or about.nodata == WIDE_NODATA
    if about.bands[:3] != ("red", "green", "blue") or not has_bytes:
        title, measured = about.bands[0], values[:, :, 0] * about.scales[0] + about.offsets[0]
        colours, keys = _on_ramp(measured, shown := shown & np.isfinite(measured))
    elif about.bands[-1] in (NEAR_INFRARED, NO_INFRARED):
        title, colours = "true colour", _brightened(values[:, :, :3], shown)
    else:
        title, colours = about.bands[:4][-1], values[:, :, :3]
        if title == VEGETATION_CHANGE:
            keys = [(GAINED, "more vegetation"), (LOST, "less"), (_GREY, "no change")]
    return _Drawing(
        _with_holes(colours, shown).resize(size, Image.Resampling.NEAREST),
        f"{title[:36]}, {float(f'{about.pixel_m:.3g}'):,g} m a pixel",
        [*keys, (None, "cloud, or not ordered" if not keys else "no data")],
    )


def _brightened(colours: NDArray[Any], shown: NDArray[np.bool_]) -> NDArray[Any]:
    highlights = np.percentile(colours[shown].max(axis=1), 98) if shown.any() else _BRIGHT
    return np.asarray(colours * np.clip(_BRIGHT / max(highlights, 1), 1, _MOST_GAIN))


def _with_holes(colours: NDArray[Any], shown: NDArray[np.bool_]) -> Image.Image:
    return Image.fromarray(np.dstack([colours.clip(0, 255), 255 * shown]).astype(np.uint8))


def _on_ramp(
    measured: NDArray[Any], shown: NDArray[np.bool_]
) -> tuple[NDArray[Any], list[tuple[_Colour | None, str]]]:
    low, high = np.percentile(measured[shown], (2, 98)) if shown.any() else (0, 1)
    stops = np.linspace(low, high if high > low else low + 1, len(_RAMP))
    colours = [np.interp(np.nan_to_num(measured), stops, levels) for levels in zip(*_RAMP, strict=True)]
    return np.dstack(colours), [(colour, f"{stop:.3g}") for colour, stop in zip(_RAMP, stops, strict=True)]


def _detections(product: bytes, about: Provenance, size: tuple[int, int]) -> _Drawing:
    area, picture = about.bounds, Image.new("RGBA", size, (226, 230, 234))
    pen, features = ImageDraw.Draw(picture), read_features(product)
    for feature in features:
        geometry = shapely.from_geojson(json.dumps(feature["geometry"]))
        for part in shapely.get_parts(
            geometry.boundary if geometry.geom_type.endswith("Polygon") else geometry
        ):
            points = [
                (
                    (beside(lon, area.west) - area.west) / (area.east - area.west) * size[0],
                    (area.north - lat) / (area.north - area.south) * size[1],
                )
                for lon, lat in shapely.get_coordinates(part)
            ]
            if points:
                pen.line(points, _FOUND, 2)
            for x, y in points[:1]:
                pen.ellipse((x - 2, y - 2, x + 2, y + 2), _FOUND)
    is_whole = product.endswith(b"]}\n")
    return _Drawing(
        picture,
        f"detections: {len(features):,}{'' if is_whole else ', and more that are not shown'}",
        [(_FOUND, "found")],
    )


def _draw_scale(pen: ImageDraw.ImageDraw, top: int, pixel_m: float) -> None:
    """Draw a bar of a round length, at most a fifth of the picture's, at the right of the legend's first line."""
    most_m = pixel_m * SIDE / 5
    power = 10 ** math.floor(math.log10(most_m))
    length_m = max(step * power for step in (1, 2, 5) if step == 1 or step * power <= most_m)
    label = f"{length_m / 1000:g} km" if length_m >= 1000 else f"{length_m:g} m"
    left = SIDE - _MARGIN - length_m / pixel_m
    pen.rectangle((left, top + 6, SIDE - _MARGIN, top + 9), _INK)
    pen.text((left - 6 - pen.textlength(label), top), label, _INK)
