"""What a scene's file says of itself, and the sensor that it names."""

import re
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import rasterio

SENTINEL_2, LANDSAT_8, LANDSAT_7, PLANET = "Sentinel-2", "Landsat 8 or 9", "Landsat 4 to 7", "PlanetScope"
_SENSORS = {
    SENTINEL_2: r"S2[A-D]|SENTINEL.?2[A-D]?|MSIL[12][AC]|T\d\d[A-Z]{3}_\d{8}T\d{6}",
    LANDSAT_8: r"L[CO]0?[89](\d{13}\w{5})?|LANDSAT.?[89]|HLS.L30",
    LANDSAT_7: r"L[ET]0?[457](\d{13}\w{5})?|LANDSAT.?[457]",
    PLANET: r"ANALYTIC(MS)?|BGRN|L15.\d{4}E",
}
"""The words by which the providers' file names and tags tell the sensor."""
_SENSOR_TAGS = ("SPACECRAFT_ID", "SPACECRAFT_NAME", "DATATAKE_1_SPACECRAFT_NAME", "PLATFORM", "SATELLITEID")
_ESAS_TAGS = ("PROCESSING_BASELINE", "BOA_ADD_OFFSET", "RADIO_ADD_OFFSET")


class Unsettled(Exception):
    """A file does not settle something. The arguments say what, and give the line of `[[overfly.scene]]` that would."""


class Header(NamedTuple):
    """A file's name without its ending, and its tags, whose names are in upper case."""

    stem: str
    tags: dict[str, str]
    band_tags: list[dict[str, str]]

    @classmethod
    def of(cls, path: Path, file: rasterio.DatasetReader) -> "Header":
        return cls(path.stem, _upper(file.tags()), [_upper(file.tags(band)) for band in file.indexes])

    @property
    def sensor(self) -> str | None:
        text = " ".join([self.stem, *(self.tags.get(tag, "") for tag in _SENSOR_TAGS)])
        named = [sensor for sensor, words in _SENSORS.items() if has_word(text, words)]
        if named:
            return named[0] if len(named) == 1 else None
        return SENTINEL_2 if self.has_esas_tags else None

    @property
    def has_esas_tags(self) -> bool:
        """Whether it has the tags that GDAL passes on from ESA's products, whose bands it puts in the usual order."""
        return any(self.tag(1, name) for name in _ESAS_TAGS)

    def tag(self, band: int, *names: str) -> str | None:
        """Return the first of these tags that the band has, or else the file."""
        tables = self.band_tags[band - 1], self.tags
        return next((tags[name] for tags in tables for name in names if name in tags), None)


def has_word(text: str, pattern: str) -> bool:
    return re.search(rf"(?i)(?<![a-z0-9])({pattern})(?![a-z0-9])", text) is not None


def _upper(tags: Mapping[str, str]) -> dict[str, str]:
    return {name.upper(): value for name, value in tags.items()}
