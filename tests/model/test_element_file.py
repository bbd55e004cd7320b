"""Elements as CelesTrak and Space-Track write them, and as people paste and save them."""

import json
from datetime import UTC, datetime
from pathlib import Path

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import astuple
from sgp4.io import fix_checksum

from overfly.model.errors import InputError
from overfly.model.fleets.element_file import parse_elements
from overfly.model.inputs.decoding import decode_text

EPOCH = datetime(2027, 1, 4, tzinfo=UTC)
META = {"CENTER_NAME": "EARTH", "REF_FRAME": "TEME", "TIME_SYSTEM": "UTC", "MEAN_ELEMENT_THEORY": "SGP4"}


def tle(number: int, day: float = 3.5, year: int = 27, drag: str = " 00000+0", kind: int = 0) -> str:
    first = f"1 {number}U 26001A   {year}{day:012.8f}  .00000000  00000+0 {drag} {kind}  999"
    second = f"2 {number}  97.5000  10.0000 0001000  90.0000 270.0000 15.10000000 1234"
    return f"TRIAL {number}\n{fix_checksum(first)}\n{fix_checksum(second)}\n"


def omm(number: int, **other: object) -> dict[str, object]:
    angles = {"INCLINATION": 97.5, "RA_OF_ASC_NODE": 10, "ARG_OF_PERICENTER": 90, "MEAN_ANOMALY": 270}
    orbit = {"EPOCH": "2027-01-03T12:00:00.000000", "MEAN_MOTION": 15.1, "ECCENTRICITY": ".0001", "BSTAR": 0}
    names = {"OBJECT_NAME": f"TRIAL {number}", "OBJECT_ID": "", "NORAD_CAT_ID": number, "EPHEMERIS_TYPE": 0}
    return META | names | orbit | angles | other


def as_csv(omms, mark: str = ",") -> str:
    return "".join(
        mark.join(f'"{cell}"' for cell in row) + "\n" for row in (omms[0], *map(dict.values, omms))
    )


def as_kvn(omms) -> str:
    lines = (
        f"{key:<20}= {value}\n" for one in omms for key, value in ({"CCSDS_OMM_VERS": 2.0} | one).items()
    )
    return "COMMENT made = here\n" + "".join(lines).replace("97.5", "97.5 [deg]")


def as_xml(omms, space: str = "") -> str:
    leaves = ("".join(f"<{key}>{value}</{key}>" for key, value in one.items()) for one in omms)
    messages = "".join(f"<omm><body><segment><data>{text}</data></segment></body></omm>" for text in leaves)
    return f'<?xml version="1.0" encoding="UTF-8"?>\n<ndm{space}>{messages}</ndm>'


def read(text: str) -> list[tuple[object, ...]]:
    rows = map(astuple, parse_elements(text, Path("orbits"), EPOCH))
    return [tuple(round(value, 9) if isinstance(value, float) else value for value in row) for row in rows]


OMMS, PLAIN = [omm(70001), omm(70002)], tle(70001) + tle(70002)
FORMS = {
    "CSV": as_csv(OMMS),
    "CSV with semicolons": as_csv(OMMS, ";"),
    "two CSV files joined": as_csv(OMMS[:1]) + as_csv(OMMS[1:]),
    "CSV through a spreadsheet": as_csv(
        [one | {"EPHEMERIS_TYPE": 0.0, "EPOCH": "2027/01/03 12:00"} for one in OMMS]
    ),
    "no-break spaces in names": as_csv(OMMS).replace("TRIAL ", "TRIAL\xa0"),
    "KVN": as_kvn(OMMS),
    "XML": as_xml(OMMS),
    "XML with a namespace": as_xml(OMMS, ' xmlns="urn:ccsds:schema:ndmxml"'),
    "days of the year": json.dumps([one | {"EPOCH": "2027-003T12:00:00Z"} for one in OMMS]),
    "indented": tle(70001) + "".join(f"\t {line}\n" for line in tle(70002).splitlines()),
    "no-break spaces": tle(70001) + tle(70002).replace(" ", "\xa0"),
    "no checksums": "\n".join(line[:68] for line in PLAIN.splitlines()),
    "listed twice": PLAIN + tle(70001),
    "with other dates too": tle(70001, day=1) + PLAIN + tle(70002, day=200),
}


@pytest.mark.parametrize("form", FORMS)
def test_each_form_gives_the_same_elements(form):
    assert read(FORMS[form]) == read(PLAIN) and len(read(PLAIN)) == 2


@pytest.mark.parametrize("encoding", ["utf-8-sig", "utf-16", "utf-16-be"])
@pytest.mark.parametrize("ending", ["\r\n", "\r"])
def test_text_may_be_saved_as_windows_saves_it(encoding, ending):
    assert decode_text(PLAIN.replace("\n", ending).encode(encoding)) == PLAIN


@pytest.mark.parametrize("form", [json.dumps, as_csv, as_kvn, as_xml])
@pytest.mark.parametrize(
    ("key", "value"),
    [
        ("MEAN_ELEMENT_THEORY", "SGP4-XP"),
        ("MEAN_ELEMENT_THEORY", "DSST"),
        ("EPHEMERIS_TYPE", 4),
        ("REF_FRAME", "EME2000"),
        ("CENTER_NAME", "MOON"),
        ("TIME_SYSTEM", "TAI"),
    ],
)
def test_elements_that_are_not_for_sgp4_are_refused(form, key, value):
    with pytest.raises(InputError, match=f"`{key}` is '?{value}"):
        read(form([omm(70001), omm(70002, **{key: value})]))


@pytest.mark.parametrize(
    ("text", "said"),
    [
        (tle(70002, kind=4), "lines 5 and 6: `EPHEMERIS_TYPE` is 4"),
        ("".join(f"> {line}\n" for line in tle(70002).splitlines()), "line 5: not in TLE columns"),
        (tle(70002).replace(" ", "\t"), "line 5: not in TLE columns"),
        (tle(70002).replace("15.10000000", "15.1000000"), "line 6: 68 characters"),
    ],
)
def test_no_satellite_is_dropped_or_misread(text, said):
    with pytest.raises(InputError, match=said):
        read(tle(70001) + text)


@given(st.sampled_from(sorted(FORMS)), st.integers(0, 900), st.integers(0, 3), st.text(max_size=3))
def test_a_damaged_file_gives_elements_or_an_explanation(form, at, lost, added):
    try:
        assert read(FORMS[form][:at] + added + FORMS[form][at + lost :])
    except InputError as error:
        assert str(error).startswith("orbits")
