"""What a scene's file says of itself, and the sensor that its tags name."""

import re
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

import rasterio

SENTINEL_2, LANDSAT_8, LANDSAT_7 = "Sentinel-2", "Landsat 8 or 9", "Landsat 7"
_SENSORS = {SENTINEL_2: r"S2[A-D]|SENTINEL.?2[A-D]?", LANDSAT_8: r"LANDSAT.?[89]", LANDSAT_7: r"LANDSAT.?7"}
"""How tags name a spacecraft. Earlier Landsats had two cameras, which numbered their bands differently."""
_SENSOR_TAGS = ("SPACECRAFT_ID", "SPACECRAFT_NAME", "DATATAKE_1_SPACECRAFT_NAME", "PLATFORM", "SATELLITEID")
_ESAS_TAGS = ("PROCESSING_BASELINE", "BOA_ADD_OFFSET", "RADIO_ADD_OFFSET")


class Unsettled(Exception):
    """A file leaves something open. The arguments say what, and give the `[[overfly.scene]]` keys to settle it."""


class Header(NamedTuple):
    """A file's name without its ending, and its tags, whose names are in upper case."""

    stem: str
    tags: dict[str, str]
    band_tags: list[dict[str, str]]
    descriptions: tuple[str | None, ...]

    @classmethod
    def of(cls, path: Path, file: rasterio.DatasetReader) -> "Header":
        return cls(
            path.stem,
            _upper(file.tags()),
            [_upper(file.tags(band)) for band in file.indexes],
            file.descriptions,
        )

    @property
    def sensor(self) -> str | None:
        for sensor, form in _SENSORS.items():
            if any(re.fullmatch(form, self.tags.get(tag, "").strip().upper()) for tag in _SENSOR_TAGS):
                return sensor
        return SENTINEL_2 if self.tag(1, *_ESAS_TAGS) else None

    @property
    def band_names(self) -> list[str]:
        """Each band's name, or else nothing. A name that only repeats the band's position is none."""
        listed = re.findall(r"'([^']*)'", self.tags.get("LONG_NAME", ""))
        if len(listed) != len(self.band_tags):
            listed = [self.tags.get(f"BAND_{band}", "") for band in range(1, len(self.band_tags) + 1)]
        names = (
            own or tags.get("BANDNAME") or tags.get("LONG_NAME") or other
            for own, tags, other in zip(self.descriptions, self.band_tags, listed, strict=True)
        )
        return [
            "" if re.fullmatch(rf"(?i)(band|layer|channel)[ _]?0*{band}", name) else name
            for band, name in enumerate(names, 1)
        ]

    def tag(self, band: int, *names: str) -> str | None:
        """Return the first of these tags that the band has, or else the file."""
        tables = self.band_tags[band - 1], self.tags
        return next((tags[name] for tags in tables for name in names if name in tags), None)


def _upper(tags: Mapping[str, str]) -> dict[str, str]:
    return {name.upper(): value for name, value in tags.items()}
