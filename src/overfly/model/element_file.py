"""Reads mean elements from a TLE file (with or without name lines) or from OMM JSON.

A satellite's name is its catalogue number, without leading zeros, and its title is the name that the file gives it.
Elements that SGP4 cannot propagate are not an error here: such a satellite just has no access windows and no
contacts.
"""

from collections import Counter
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct, field, structs

from overfly.model.decoding import decode_json
from overfly.model.errors import InputError
from overfly.model.fields import Positive, convert, shown
from overfly.model.fleet import Elements

_ALPHA_5 = "0123456789ABCDEFGHJKLMNPQRSTUVWXYZ"
"""The Alpha-5 alphabet. The index of a catalogue number's first character gives its ten thousands."""
_TITLE_CHARS = 64
_Angle = Annotated[float, Meta(ge=-360, le=360)]


class _Omm(Struct):
    """`Elements` as an Orbit Mean-Elements Message (CCSDS 502.0-B) gives them. Its other fields are ignored."""

    name: Annotated[int, Meta(ge=0, le=999_999_999)] = field(name="NORAD_CAT_ID")
    epoch: str = field(name="EPOCH")
    inclination_deg: Annotated[float, Meta(ge=0, le=180)] = field(name="INCLINATION")
    raan_deg: _Angle = field(name="RA_OF_ASC_NODE")
    mean_anomaly_deg: _Angle = field(name="MEAN_ANOMALY")
    mean_motion_rev_per_day: Positive = field(name="MEAN_MOTION")
    eccentricity: Annotated[float, Meta(ge=0, le=0.9999999)] = field(name="ECCENTRICITY")
    arg_perigee_deg: _Angle = field(name="ARG_OF_PERICENTER")
    bstar: Annotated[float, Meta(ge=-1e9, le=1e9)] = field(name="BSTAR")
    title: str = field(name="OBJECT_NAME", default="")


def parse_elements(text: str, path: Path) -> tuple[Elements, ...]:
    """Parse TLE or OMM JSON text into each satellite's elements. `path` is used only in error messages."""
    is_json = text.lstrip().startswith(("[", "{"))
    satellites = _parse_omm(text, path) if is_json else _parse_tle(text, path)
    if not satellites:
        raise InputError(f"{path}: no satellites in it; give two-line element sets, or a JSON list of OMMs")
    name, count = Counter(s.name for s in satellites).most_common(1)[0]
    if count > 1:
        raise InputError(f"{path}: satellite {name} is listed {count} times; keep only its newest elements")
    return tuple(satellites)


def _parse_tle(text: str, path: Path) -> list[Elements]:
    lines = [(number, line.rstrip()) for number, line in enumerate(text.splitlines(), 1) if line.strip()]
    satellites = []
    rest, title = iter(lines), ""
    for number, first in rest:
        if first.startswith("2 "):
            raise InputError(f"{path}, line {number}: a TLE's second line without its first; add the first")
        if not first.startswith("1 "):
            title = first.removeprefix("0 ")
            continue
        second_number, second = next(rest, (number, ""))
        if not second.startswith("2 ") or second[2:7] != first[2:7]:
            raise InputError(
                f"{path}, line {number}: the second line of satellite {first[2:7]} is missing; add it below"
            )
        _check_line(first, f"{path}, line {number}")
        _check_line(second, f"{path}, line {second_number}")
        place = f"{path}, lines {number} and {second_number}"
        try:
            raw = _tle_as_omm(first, second)
        except (ValueError, OverflowError) as error:
            raise InputError(f"{place}: not in TLE columns ({error}); copy the lines again") from None
        satellites.append(_elements(raw | {"OBJECT_NAME": title}, place))
        title = ""
    return satellites


def _check_line(line: str, place: str) -> None:
    if len(line) < 69:
        raise InputError(f"{place}: {len(line)} characters, where a TLE line has 69; copy the line again")
    checksum = (sum(int(c) for c in line[:68] if "0" <= c <= "9") + line[:68].count("-")) % 10
    if line[68] != str(checksum):
        raise InputError(f"{place}: the checksum is {line[68]} but should be {checksum}; copy the line again")


def _tle_as_omm(first: str, second: str) -> dict[str, object]:
    year = (int(first[18:20]) - 57) % 100 + 1957
    number = first[2:7].replace(" ", "0")
    return {
        "NORAD_CAT_ID": _ALPHA_5.index(number[0]) * 10_000 + int(number[1:]),
        "EPOCH": (datetime(year, 1, 1) + timedelta(days=float(first[20:32]) - 1)).isoformat(),
        "BSTAR": int(first[53:59]) * 1e-5 * 10.0 ** int(first[59:61]),
        "INCLINATION": float(second[8:16]),
        "RA_OF_ASC_NODE": float(second[17:25]),
        "ECCENTRICITY": int(second[26:33]) * 1e-7,
        "ARG_OF_PERICENTER": float(second[34:42]),
        "MEAN_ANOMALY": float(second[43:51]),
        "MEAN_MOTION": float(second[52:63]),
    }


def _parse_omm(text: str, path: Path) -> list[Elements]:
    try:
        raw = decode_json(text)
    except ValueError as error:
        raise InputError(f"{path}: not valid JSON: {error}") from None
    satellites = []
    for number, entry in enumerate(raw if isinstance(raw, list) else [raw], 1):
        # Space-Track writes its numbers in quotes; CelesTrak does not.
        for key, value in entry.items() if isinstance(entry, dict) else ():
            if isinstance(value, str) and key not in ("EPOCH", "OBJECT_NAME"):
                with suppress(ValueError):
                    entry[key] = int(value) if value.isdigit() else float(value)
        satellites.append(_elements(entry, f"{path}, entry {number}"))
    return satellites


def _elements(raw: object, place: str) -> Elements:
    omm = convert(raw, _Omm, place)
    try:
        epoch = datetime.fromisoformat(omm.epoch)
    except ValueError:
        raise InputError(f"{place}: `EPOCH` is {shown(omm.epoch)}; write it as 2027-01-04T00:00:00") from None
    if not 1957 <= epoch.year <= 2200:
        raise InputError(f"{place}: `EPOCH` is in the year {epoch.year}; give a time from 1957 to 2200")
    fields = structs.asdict(omm)
    fields["title"] = "".join(filter(str.isprintable, omm.title)).strip()[:_TITLE_CHARS]
    fields.update(name=str(omm.name), epoch=epoch if epoch.tzinfo else epoch.replace(tzinfo=UTC))
    return Elements(**fields)
