"""Tells which of a scene's bands are red, green, blue and near infrared.

A file says so by its bands' names, or else by their colour interpretation. One that says nothing, and has three or four
bands, has them in that order, unless it is a provider's: they all begin with blue.
"""

import re
from collections.abc import Sequence
from typing import NamedTuple

import rasterio
from rasterio.enums import ColorInterp

from overfly.imaging.scenes.header import LANDSAT_7, LANDSAT_8, SENTINEL_2, Header, Unsettled

COLOURS = ("red", "green", "blue", "nir")
_WORDS = ("r|red", "g|green", "b|blue", "n|nir|nir0?8|nir1|(nir)?nearinfrared(nir)?|nearir")
_CODE = re.compile(r"(?<![a-z0-9])(?:b0?|(?<=sr_|oa_)band)(\d\d?a?)(?![a-z0-9])")
"""A sensor's number for a band, as in B4, SR_B4, T35VLG_20260601_B04_10m or `B4, central wavelength 665 nm`."""
_POSITION = re.compile(r"(band|layer|channel)[ _]?\d+")
"""What programs call a band of which they know nothing."""
_NO_COLOUR = {"undefined", "gray"}
_CODES = {
    SENTINEL_2: (("4", "3", "2", "8"), {*map(str, range(1, 13)), "8a"}),
    LANDSAT_8: (("4", "3", "2", "5"), set(map(str, range(1, 12)))),
    LANDSAT_7: (("3", "2", "1", "4"), set(map(str, range(1, 9)))),
}
"""Each sensor's numbers for `COLOURS`, and all the numbers that it has."""
_KEY = 'bands = ["blue", "green", "red", "nir"], with a name for each band in order'


class Bands(NamedTuple):
    numbers: list[int]
    """The numbers of the red, green and blue bands, and of the near infrared if there is one."""
    sensor: str | None = None


def bands_of(file: rasterio.DatasetReader, header: Header, given: Sequence[str] | None) -> Bands:
    names = [
        text or tags.get("BANDNAME") or tags.get("LONG_NAME") or ""
        for text, tags in zip(file.descriptions, header.band_tags, strict=True)
    ]
    if given is not None:
        if len(given) != file.count:
            raise Unsettled(f"has {file.count} bands, but `bands` names {len(given)}", _KEY)
        numbers = _named(given, header.sensor, is_whole=True).numbers
        # The key settles the order, and the file's own names still tell whose counts these are.
        is_sentinels = tuple(_code(names[number - 1]) for number in numbers) == _CODES[SENTINEL_2][0]
        return Bands(numbers, header.sensor or (SENTINEL_2 if is_sentinels else None))
    meanings = [meaning.name for meaning in file.colorinterp]
    shown = [band for band in file.indexes if file.colorinterp[band - 1] != ColorInterp.alpha]
    if any(name and not _POSITION.fullmatch(name.lower()) for name in names):
        return _named(names, header.sensor, is_whole=len(shown) == 3)
    # Programs call the first three bands of any stack red, green and blue, so a provider's own order may hide there.
    is_stated = meanings[0] not in _NO_COLOUR and (
        len(shown) == 3 or meanings[0] != "red" or "nir" in meanings
    )
    if header.sensor and not is_stated and not header.has_esas_tags:
        raise Unsettled(f"does not name its bands, and those of {header.sensor} begin with blue", _KEY)
    if set(meanings[:3]) <= _NO_COLOUR:
        meanings = [*COLOURS[:3], *meanings[3:]]
    if len(shown) == 4 and meanings[shown[3] - 1] in _NO_COLOUR:
        meanings[shown[3] - 1] = "nir"
    if not set(COLOURS[: len(shown)]) <= set(meanings):
        raise Unsettled(f"has {file.count} bands, and does not name them", _KEY)
    return _named(meanings, header.sensor, is_whole=True)


def _named(names: Sequence[str], sensor: str | None, *, is_whole: bool) -> Bands:
    """Unless `is_whole`, a band that is left over may be the near infrared, under a name that is not known here."""
    codes = [_code(name) for name in names]
    words = [re.sub("[^a-z0-9]|^(sr|toa)_", "", _without_number(name.lower())) for name in names]
    by_word = [[n for n, word in enumerate(words, 1) if re.fullmatch(form, word)] for form in _WORDS]
    if all(by_word[:3]):
        readings = {sensor: by_word}
    else:
        # B1, B2, B3 and so on may only count the bands, unless the file names its sensor.
        only_counts = [name.lower() for name in names] == [f"b{n}" for n in range(1, len(names) + 1)]
        sensors = [sensor] if sensor or only_counts else list(_CODES)
        if not sensor and any(name.lower().startswith("sr_b") for name in names):
            sensors = [LANDSAT_7, LANDSAT_8]
        readings = {one: _by_code(codes, one) for one in sensors if one in _CODES}
        readings = {one: found for one, found in readings.items() if found and all(found[:3])}
        # Landsat's B8 is panchromatic, and nobody stacks that in place of its near infrared.
        if SENTINEL_2 in readings and readings[SENTINEL_2][3]:
            readings = {one: found for one, found in readings.items() if found[3]}
    if readings:
        found, *others = readings.values()
        is_settled = all(other == found for other in others) and all(len(one) < 2 for one in found)
        if is_settled and (found[3] or is_whole or all(codes)):
            return Bands([one[0] for one in found if one], None if others else next(iter(readings)))
    listed = ", ".join(name[:24] or "?" for name in names[:16])
    raise Unsettled(f"has the bands {listed}, which does not tell red, green, blue and near infrared", _KEY)


def _code(name: str) -> str:
    return code[1] if (code := _CODE.search(name.lower())) else ""


def _without_number(name: str) -> str:
    return _CODE.sub("", _POSITION.sub("", name))


def _by_code(codes: Sequence[str], sensor: str) -> list[list[int]]:
    """Return the bands that have each of `COLOURS` if the file is of that sensor, or nothing if it cannot be."""
    wanted, known = _CODES[sensor]
    if not set(filter(None, codes)) <= known:
        return []
    if sensor == SENTINEL_2 and "8" not in codes:  # Its products at 20 m have only the narrow band.
        wanted = (*wanted[:3], "8a")
    return [[number for number, code in enumerate(codes, 1) if code == one] for one in wanted]
