"""Tells which of a scene's bands are red, green, blue and near infrared.

The fleet file says so, or the bands' names, or else their colour interpretation. No order is ever assumed.
"""

import json
import re
from collections.abc import Sequence

import rasterio

from overfly.imaging.raster import NO_INFRARED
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


def bands_of(file: rasterio.DatasetReader, header: Header, given: Sequence[str] | None) -> list[int]:
    """Return the numbers of the red, green and blue bands, and of the near infrared if there is one."""
    meanings = ["" if one.name in _NO_COLOUR else one.name for one in file.colorinterp]
    if given is not None and len(given) != file.count:
        raise Unsettled(f"has {file.count} bands, but `bands` names {len(given)}", _key(file.count))
    if given is not None:
        names, is_whole = list(given), True
    elif any(header.band_names):
        names, is_whole = (
            header.band_names,
            file.count == 3 or header.band_names[3:] in (["alpha"], ["Alpha"], [NO_INFRARED]),
        )
        is_whole |= meanings[3:] == ["alpha"] and not names[3]
    else:
        names = _completed(meanings)
        is_whole = all(names)
    if numbers := _named(names, header.sensor, is_whole=is_whole):
        return numbers
    if not any(names):
        raise Unsettled(f"does not name its {file.count} bands", _key(file.count))
    listed = ", ".join(name[:24] or "unnamed" for name in names[:16])
    raise Unsettled(
        f"has the bands {listed}, which does not tell red, green, blue and near infrared", _key(file.count)
    )


def has_sensors_bands(header: Header) -> bool:
    """Return whether the file names its sensor, or calls its bands by a sensor's numbers."""
    return bool(header.sensor) or any(map(_code, header.band_names))


def _key(count: int) -> str:
    example = ["blue", "green", "red", "nir", *["other"] * count][:count]
    return f"bands = {json.dumps(example)}  # put these in the order of the file's bands"


def _completed(meanings: list[str]) -> list[str]:
    """Return the colours of four bands, with the one that is left over given to the only band that has none.

    Programs call the first three bands of any stack red, green and blue, so that says nothing of a stack of four.
    """
    missing = set(COLOURS) - set(meanings)
    if len(meanings) == len(COLOURS) and len(missing) == 1 and tuple(meanings[:3]) != COLOURS[:3]:
        return [meaning or min(missing) for meaning in meanings]
    return meanings


def _named(names: Sequence[str], sensor: str | None, *, is_whole: bool) -> list[int]:
    """Unless `is_whole`, a band that is left over may be the near infrared, under a name that is not known here."""
    codes = [_code(name) for name in names]
    words = [re.sub("[^a-z0-9]|^(sr|toa)_", "", _without_number(name.lower())) for name in names]
    found = [[n for n, word in enumerate(words, 1) if re.fullmatch(form, word)] for form in _WORDS]
    if not all(found[:3]):
        # Only Sentinel-2 has a band 8A, or a product of just these four.
        if not sensor and ("8a" in codes or set(codes) - {""} == set(_CODES[SENTINEL_2][0])):
            sensor = SENTINEL_2
        found, is_whole = _by_code(codes, sensor) if sensor else [], is_whole or all(codes)
    if found and all(found[:3]) and all(len(one) < 2 for one in found) and (found[3] or is_whole):
        return [one[0] for one in found if one]
    return []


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
