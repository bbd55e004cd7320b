"""Reads mean elements for SGP4 from TLEs (as lines, or within JSON), or from OMMs in JSON, CSV, XML or KVN.

A satellite's name is its catalogue number, without leading zeros, and its title is the name that the file gives it.
Elements of another theory or frame are refused. Those of a satellite that has decayed are not: see `orbits/doubts.py`.
"""

import re
import unicodedata
from collections.abc import Container, Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated
from xml.etree import ElementTree

from msgspec import Meta, Struct, field, json, structs
from sgp4.alpha5 import from_alpha5
from sgp4.io import compute_checksum

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Elements
from overfly.model.inputs.decoding import decode_json, table_rows
from overfly.model.inputs.fields import Positive, convert, shown

_TITLE_CHARS = 64
_TITLE_KEYS = "OBJECT_NAME", "NAME", "SATNAME", "TLE_LINE0", "TLE0", "LINE0"
_Angle = Annotated[float, Meta(ge=-360, le=360)]
_Entry = tuple[str, object]
"""Where one satellite is in the file, and its fields under the names that an OMM gives them."""
_FOR_SGP4 = {
    "EPHEMERIS_TYPE": ("0", "2", "3", "SGP4", "SDP4"),
    "MEAN_ELEMENT_THEORY": ("SGP4", "SGP/SGP4", "SDP4", "SGP4/SDP4", "TLE"),
    "REF_FRAME": ("TEME", "TEME OF DATE"),
    "CENTER_NAME": ("EARTH",),
    "TIME_SYSTEM": ("UTC",),
}
"""What each of these fields must say, if it is given. In SGP4-XP, which is type 4, the columns mean other things."""
_TLE_NUMBERS = re.compile(r"\d{5}\.\d{8}|\d\.\d{4}\s+\d+\.\d{4}|^[12]\s+\w?\d{4}")
"""What only the lines of a TLE have, and no name."""
_TLE_COLUMNS = re.compile(r"1 .{21}\..{8} .\..{8} .{8} .{8} . .{4}|2 .{9}\..{8}\..{16}\..{8}\..{7}\..{13}")
_KVN_LINE = re.compile(r"(?m)^[ \t]*([A-Z_0-9]+)[ \t]*=(.*)$")


class _Omm(Struct):
    """`Elements` as an Orbit Mean-Elements Message (CCSDS 502.0-B) gives them."""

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


class _Fraction(Struct):
    """Space-Track's older formats give `EPOCH` in whole seconds, and the rest in a field of its own."""

    microseconds: Annotated[int, Meta(ge=0, le=999_999)] | None = field(
        name="EPOCH_MICROSECONDS", default=None
    )


def parse_elements(text: str, path: Path, epoch: datetime) -> tuple[Elements, ...]:
    """Return each satellite's elements: of several sets, those nearest to `epoch`. `path` is for error messages."""
    return _chosen(_entries(text, path), path, epoch)


def parse_own_elements(
    text: str, path: Path, epoch: datetime, own: Container[str]
) -> tuple[tuple[Elements, ...], set[str]]:
    """Return the elements of the `own` satellites as `parse_elements` does, and the names of the file's others.

    A provider's file has whatever it tracks, so the others' elements need not be fit for SGP4.
    """
    entries, others = [], set[str]()
    for where, raw in _entries(text, path):
        number = _fields(raw).get("NORAD_CAT_ID") if isinstance(raw, dict) else None
        if isinstance(number, int) and str(number) not in own:
            others.add(str(number))
        else:
            entries.append((where, raw))
    if others and not entries:
        raise InputError(
            f"{path}: the fleet has no satellite {min(others)}, nor any other in this file; "
            "give its own catalogue numbers, or hand in a whole fleet file"
        )
    return _chosen(entries, path, epoch), others


def _chosen(entries: Iterable[_Entry], path: Path, epoch: datetime) -> tuple[Elements, ...]:
    listed: dict[str, list[Elements]] = {}
    for where, raw in entries:
        elements = _elements(raw, f"{path}, {where}")
        listed.setdefault(elements.name, []).append(elements)
    if not listed:
        raise InputError(f"{path}: no satellites in it; give two-line element sets, or OMMs")
    return tuple(_nearest(sets, epoch, path) for sets in listed.values())


def omm_json(satellites: Iterable[Elements]) -> bytes:
    """Return an element file for some satellites, whose names must be catalogue numbers."""
    omms = ((_Omm(**structs.asdict(one)), one) for one in satellites)
    return json.encode(
        [structs.replace(omm, name=int(one.name), epoch=one.epoch.isoformat()) for omm, one in omms]
    )


def _nearest(sets: list[Elements], epoch: datetime, path: Path) -> Elements:
    best = min(sets, key=lambda one: abs(one.epoch - epoch))
    if any(one.epoch == best.epoch and structs.replace(one, title=best.title) != best for one in sets):
        raise InputError(
            f"{path}: satellite {best.name} is listed twice for one epoch, with different elements; keep the right ones"
        )
    return best


def _entries(text: str, path: Path) -> Iterator[_Entry]:
    if text.lstrip().startswith(("[", "{")):
        return _from_json(text, path)
    if text.lstrip().startswith("<") and "MEAN_" in text:
        return _from_xml(text, path)
    if re.search(r"(?m)^\s*EPOCH\s*=", text):
        return _from_kvn(text)
    if re.search(r"(?im)^(?=.*epoch)(?=.*mean_motion)", text):
        return ((f"line {line}", row) for line, row in table_rows(text, ("epoch", "mean_motion"), str(path)))
    return _from_tles(text, path)


def _from_tles(text: str, path: Path) -> Iterator[tuple[str, dict[str, object]]]:
    # Text that was pasted from a page or a message may be indented, and have other kinds of space.
    lines = enumerate((unicodedata.normalize("NFKC", line).strip() for line in text.splitlines()), 1)
    rest, title = ((number, line) for number, line in lines if line and line[0] != "#"), ""
    for number, first in rest:
        place = f"{path}, line {number}"
        if first.startswith("2 "):
            raise InputError(f"{place}: a TLE's second line without its first; add the first")
        if not first.startswith("1 "):
            if _TLE_NUMBERS.search(first):
                raise InputError(
                    f"{place}: not in TLE columns, which begin with `1 ` or `2 `; copy the line again"
                )
            title = first.removeprefix("0 ")
            continue
        second_number, second = next(rest, (number, ""))
        if not second.startswith("2 ") or second[2:7] != first[2:7]:
            raise InputError(f"{place}: the second line of satellite {first[2:7]} is missing; add it below")
        # One line of 68 characters has lost one. Two were written without checksums, if their columns are right.
        if not (_TLE_COLUMNS.fullmatch(first) and _TLE_COLUMNS.fullmatch(second)):
            _check_sum(first, place)
            _check_sum(second, f"{path}, line {second_number}")
        where = f"lines {number} and {second_number}"
        try:
            yield where, _tle_as_omm(first, second) | {"OBJECT_NAME": title}
        except (ValueError, OverflowError) as error:
            raise InputError(f"{path}, {where}: not in TLE columns ({error}); copy the lines again") from None
        title = ""


def _check_sum(line: str, place: str) -> None:
    if len(line) < 69 or not line[:69].isascii():
        raise InputError(
            f"{place}: {len(line)} characters, where a TLE line has 69 plain ones; copy the line again"
        )
    if line[68] != str(checksum := compute_checksum(line)):
        raise InputError(f"{place}: the checksum is {line[68]} but should be {checksum}; copy the line again")


def _tle_as_omm(first: str, second: str) -> dict[str, object]:
    year = (int(first[18:20]) - 57) % 100 + 1957
    return {
        "NORAD_CAT_ID": from_alpha5(first[2:7].replace(" ", "0")),
        "EPOCH": (datetime(year, 1, 1) + timedelta(days=float(first[20:32]) - 1)).isoformat(),
        "BSTAR": int(first[53:59].strip() or 0) * 1e-5 * 10.0 ** int(first[59:61].strip() or 0),
        "EPHEMERIS_TYPE": first[62],
        "INCLINATION": float(second[8:16]),
        "RA_OF_ASC_NODE": float(second[17:25]),
        "ECCENTRICITY": int(second[26:33]) * 1e-7,
        "ARG_OF_PERICENTER": float(second[34:42]),
        "MEAN_ANOMALY": float(second[43:51]),
        "MEAN_MOTION": float(second[52:63]),
    }


def _from_json(text: str, path: Path) -> Iterator[_Entry]:
    try:
        raw = decode_json(text)
    except ValueError as error:
        raise InputError(f"{path}: not valid JSON: {error}") from None
    for number, entry in enumerate(raw if isinstance(raw, list) else [raw], 1):
        yield f"entry {number}", _with_lines_read(entry, Path(f"{path}, entry {number}"))


def _with_lines_read(entry: object, place: Path) -> object:
    """Return the fields of an entry that is no OMM, but holds the two lines of a TLE, whatever it calls them."""
    if not isinstance(entry, dict) or "MEAN_MOTION" in map(str.upper, entry):
        return entry
    texts = {key.upper(): value.strip() for key, value in entry.items() if isinstance(value, str)}
    lines = [line for text in texts.values() for line in text.splitlines() if _TLE_NUMBERS.search(line)]
    if not (sets := list(_from_tles("\n".join(sorted(it for it in lines if it[:2] in ("1 ", "2 "))), place))):
        return entry
    title = next((texts[key] for key in _TITLE_KEYS if key in texts), "")
    return sets[0][1] | {"OBJECT_NAME": title.removeprefix("0 ")}


def _from_xml(text: str, path: Path) -> Iterator[_Entry]:
    try:
        segments = ElementTree.fromstring(text.lstrip()).iterfind(".//{*}segment")
    except (ElementTree.ParseError, ValueError) as error:
        raise InputError(f"{path}: not valid XML: {error}") from None
    for number, segment in enumerate(segments, 1):
        yield f"segment {number}", {leaf.tag.rpartition("}")[2]: leaf.text for leaf in segment.iter()}


def _from_kvn(text: str) -> Iterator[_Entry]:
    """A message ends where one of its keys comes again. A number may have its unit after it, in brackets."""
    messages: list[dict[str, str]] = [{}]
    for key, value in _KVN_LINE.findall(text):
        if key in messages[-1] and key != "COMMENT":
            messages.append({})
        messages[-1][key] = value if key == "OBJECT_NAME" else value.partition("[")[0]
    return ((f"message {number}", message) for number, message in enumerate(messages, 1))


def _elements(raw: object, place: str) -> Elements:
    if isinstance(raw, dict):
        raw = _fields(raw)
        for key, allowed in _FOR_SGP4.items():
            if raw.get(key) is not None and str(raw[key]).upper().removesuffix(".0") not in allowed:
                raise InputError(
                    f"{place}: `{key}` is {shown(raw[key])}, and must be {allowed[0]}; Overfly propagates by plain "
                    "SGP4, and not by SGP4-XP or in another frame, so get the usual GP elements"
                )
    omm = convert(raw, _Omm, place)
    fields = structs.asdict(omm)
    fields["title"] = "".join(filter(str.isprintable, re.sub(r"\s", " ", omm.title))).strip()[:_TITLE_CHARS]
    epoch, microseconds = read_epoch(omm.epoch, place), convert(raw, _Fraction, place).microseconds
    fields.update(name=str(omm.name), epoch=epoch.replace(microsecond=epoch.microsecond or microseconds or 0))
    return Elements(**fields)


def _fields(raw: dict[str, object]) -> dict[str, object]:
    return {key.upper(): _value(key.upper(), value) for key, value in raw.items()}


def _value(key: str, value: object) -> object:
    """Only CelesTrak's JSON has numbers as such. All else has them as text."""
    if not isinstance(value, str):
        return value
    if (text := value.strip()) and key not in ("EPOCH", "OBJECT_NAME"):
        with suppress(ValueError):
            is_number = key == "NORAD_CAT_ID" and re.fullmatch(r"[A-HJ-NP-Z]\d{4}", text)
            return from_alpha5(text) if is_number else int(text) if text.isdigit() else float(text)
    return text or None


def read_epoch(text: str, place: str) -> datetime:
    try:
        day = (
            f"{datetime.strptime(text[:8], '%Y-%j'):%Y-%m-%d}"
            if re.match(r"\d{4}-\d{3}(?!\d)", text)
            else text[:8]
        )
        # Python's times have no leap second, so one counts as the first second of the next day.
        rest, leaps = re.subn(r"(?<=23:59:)60", "59", text[8:], count=1)
        epoch = datetime.fromisoformat(day.replace("/", "-") + rest) + timedelta(seconds=leaps)
    except (ValueError, OverflowError):
        raise InputError(f"{place}: `EPOCH` is {shown(text)}; write it as 2027-01-04T00:00:00") from None
    if not 1957 <= epoch.year <= 2200:
        raise InputError(f"{place}: `EPOCH` is in the year {epoch.year}; give a time from 1957 to 2200")
    return epoch if epoch.tzinfo else epoch.replace(tzinfo=UTC)
