"""The files in which new orbits come. A bad one is refused whole."""

import json
import math
from datetime import timedelta
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace
from sgp4.api import WGS72, Satrec
from skyfield.api import EarthSatellite, load
from skyfield.framelib import ICRS, itrs
from skyfield.sgp4lib import TEME

from overfly.api.operations.orbits import read_orbits
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet, texts_of
from overfly.model.fleets.new_orbits import NewOrbits
from overfly.orbits.earth import days_since_j2000
from overfly.orbits.ephemeris import Propagator
from overfly.workloads.changes import read_changes
from tests.new_orbits import Shift, omm_text, write_changing_fleet
from tests.swarm.fleets import fleet_of, text_of

FLEET, TIMES_S = fleet_of("sparse"), np.arange(0.0, 90_000, 120)
TIMES = [FLEET.epoch + timedelta(seconds=time_s) for time_s in TIMES_S]
FRAMES = {"EME2000": ICRS, "J2000": ICRS, "TEME": TEME, "ITRF2014": itrs}


def states(frame: str, eccentricity: float = 0.001, inclination_deg: float = 97.4) -> np.ndarray:
    satrec, days = Satrec(), days_since_j2000(FLEET.epoch) + 18_263.5
    satrec.sgp4init(
        WGS72, "i", 1, days, 3e-4, 0, 0, eccentricity, 1, math.radians(inclination_deg), 2, 0.064, 3
    )
    at = EarthSatellite.from_satrec(satrec, scale := load.timescale()).at(scale.from_datetimes(TIMES))
    position, velocity = at.frame_xyz_and_velocity(FRAMES[frame])
    return np.vstack((position.km, velocity.km_per_s)).T


def oem(frame: str = "TEME", *orbit: float, as_xml: bool = False) -> str:
    keys = {"OBJECT_NAME": "s-003", "CENTER_NAME": "EARTH", "REF_FRAME": frame, "TIME_SYSTEM": "UTC"}
    rows = [
        [f"{time:%Y-%m-%dT%H:%M:%S}", *map(str, row)]
        for time, row in zip(TIMES, states(frame, *orbit), strict=True)
    ]
    if not as_xml:
        lines = (
            "META_START",
            *(f"{key} = {value}" for key, value in keys.items()),
            "META_STOP",
            *map(" ".join, rows),
        )
        return "\n".join(("CCSDS_OEM_VERS = 2.0", *lines))

    def tags(pairs: object) -> str:
        return "".join(f"<{key}>{value}</{key}>" for key, value in pairs)

    columns = "EPOCH", "X", "Y", "Z", "X_DOT", "Y_DOT", "Z_DOT"
    data = tags(("stateVector", tags(zip(columns, row, strict=True))) for row in rows)
    segment = tags((("metadata", tags(keys.items())), ("data", data)))
    return f'<oem id="CCSDS_OEM_VERS" version="2.0"><body><segment>{segment}</segment></body></oem>'


@pytest.mark.parametrize("orbit", [(0.001, 97.4), (0.0, 53), (0.03, 5)])
@pytest.mark.parametrize(
    ("frame", "as_xml"), [("EME2000", False), ("J2000", True), ("TEME", True), ("ITRF2014", False)]
)
def test_elements_follow_an_ephemeris_for_a_day(frame: str, as_xml: bool, orbit: tuple[float, float]) -> None:
    orbits = read_orbits(NewOrbits(oem(frame, *orbit, as_xml=as_xml)), FLEET, 1000).elements
    off_km = Propagator(FLEET, orbits).positions_km(TIMES_S)[:, 0] - states("ITRF2014", *orbit)[:, :3]
    assert [one.name for one in orbits] == ["s-003"]
    assert np.linalg.norm(off_km, axis=1).max() < 0.3


def oem_with_burns(*burns: str) -> str:
    """Each burn is a time of day, and adds a degree to the inclination."""
    text = oem("TEME", 0.001, 97)
    for count, burn in enumerate(burns, 1):
        after, time = oem("TEME", 0.001, 97 + count), f"2027-01-04T{burn}:00"
        head = after[after.index("META_START") : after.index("2027")]
        text = text[: text.index(time)] + head + after[after.index(time) :]
    return text


@pytest.mark.parametrize("from_s", [0, 17_900, 18_000, 20_000, 40_000])
def test_each_segment_of_an_ephemeris_holds_until_the_next(from_s: float) -> None:
    burns_s = 18_000, 20_400, 72_000
    first, later, *_ = read_orbits(NewOrbits(oem_with_burns("05:00", "05:40", "20:00")), FLEET, from_s)
    assert [draft.from_s for draft in later] == [burn_s for burn_s in burns_s if burn_s > from_s]
    almanac = Almanac([replace(draft, number=number) for number, draft in enumerate(later, 2)])
    km = Propagator(FLEET, first, almanac).positions_km(TIMES_S)[:, 0]
    true_km = np.array([states("ITRF2014", 0.001, 97 + count)[:, :3] for count in range(4)])
    off_km = km - true_km[np.searchsorted(burns_s, TIMES_S, "right"), np.arange(len(TIMES_S))]
    assert np.linalg.norm(off_km[from_s <= TIMES_S], axis=1).max() < 0.3


def test_the_same_ephemeris_gives_the_same_orbits_when_it_is_handed_in_later() -> None:
    asked = NewOrbits(oem_with_burns("05:00", "20:00"))
    assert read_orbits(asked, FLEET, 1000) == read_orbits(asked, FLEET, 9000)


def test_a_segment_of_many_days_gives_the_same_orbits_on_each_of_them(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    times = [FLEET.epoch + timedelta(seconds=time_s) for time_s in range(0, 6 * 86_400, 300)]
    monkeypatch.setitem(globals(), "TIMES", times)
    asked = NewOrbits(oem())
    first, *later = (read_orbits(asked, FLEET, 1000 + day * 86_400) for day in (0, 1, 3, 5))
    assert first.elements and later == [first] * 3


@pytest.mark.parametrize(
    ("old", "new", "saying"),
    [
        ("s-003", "Sputnik", "names 0 satellites"),
        ("= UTC", "= TAI", "`TIME_SYSTEM`"),
        ("= TEME", "= RTN", "`REF_FRAME`"),
        ("= TEME", "= ITRF", "miss its states by|no orbit of the Earth"),
        ("T05:00:00 ", "T05:00:00 x", "a time and six numbers"),
        ("2027-01-0", "2026-01-0", "give a later ephemeris"),
        ("META_START", "", "no segment has"),
    ],
)
def test_a_bad_ephemeris_is_refused(old: str, new: str, saying: str) -> None:
    with pytest.raises(InputError, match=saying):
        read_orbits(NewOrbits(oem().replace(old, new)), FLEET, 0)


def version_of(asked: NewOrbits, fleet: Fleet) -> FleetVersion:
    orbits, _, nodes, _ = read_orbits(asked, fleet, 0)
    return Almanac().next_version(fleet, FleetVersion.of(0, 0, 0, orbits, nodes=nodes), 0)


@pytest.fixture
def fleet(tmp_path: Path) -> Fleet:
    return load_fleet(write_changing_fleet(tmp_path, text_of("sparse"), [Shift(10, 20, {"3": 60})])[0])


@pytest.mark.parametrize(
    ("old", "new", "saying"),
    [
        ("down_mbps = 400", "down_mbps = 300", "`ground_link` differs"),
        ("lat = 78.23", "lat = 78", "`lat` of svalbard cannot change"),
        ("oregon", "utah", "oregon is a control site"),
        ("oregon", "ca", "name is taken"),
        ("2027-01-04", "2027-01-05", "`epoch` differs"),
        ("[overfly]", '[overfly]\nimagery = "/etc"', "`overfly` differs"),
    ],
)
def test_a_fleet_file_may_not_change_everything(
    fleet: Fleet, tmp_path: Path, old: str, new: str, saying: str
) -> None:
    text, elements = texts_of(tmp_path / "version-2.toml")
    assert len(read_orbits(NewOrbits(elements, text), fleet, 0).elements) == len(fleet.satellites)
    with pytest.raises(InputError, match=saying):
        version_of(NewOrbits(elements, text.replace(old, new)), fleet)


def test_elements_may_leave_satellites_out_but_add_none(fleet: Fleet) -> None:
    assert len(read_orbits(NewOrbits(omm_text(fleet.satellites[:2])), fleet, 0).elements) == 2
    twice, own = NewOrbits(omm_text(fleet.satellites * 2)), NewOrbits(omm_text(fleet.satellites))
    assert version_of(twice, fleet) == version_of(own, fleet)
    assert read_orbits(twice, fleet, 0).foreign == len(fleet.satellites)


def test_a_change_may_not_hold_before_it_is_handed_in(fleet: Fleet, tmp_path: Path) -> None:
    path = tmp_path / "changes.jsonl"
    assert read_changes(path, fleet)[0].version.satellites == ("3",)
    path.write_text(path.read_text().replace("20", "5"))
    with pytest.raises(InputError, match="line 1: `from` is 5"):
        read_changes(path, fleet)


def test_a_providers_file_may_have_other_satellites_with_any_elements(fleet: Fleet) -> None:
    own = json.loads(omm_text(fleet.satellites[:2]))
    other = own[0] | {"NORAD_CAT_ID": "70042"}
    others = [other, other | {"INCLINATION": 1}, other | {"NORAD_CAT_ID": "A0001", "EPHEMERIS_TYPE": 4}]
    read = read_orbits(NewOrbits(json.dumps([*others, *own])), fleet, 0)
    assert read == read_orbits(NewOrbits(json.dumps(own)), fleet, 0)._replace(foreign=2)
    with pytest.raises(InputError, match="the fleet has no satellite 100001, nor any other"):
        read_orbits(NewOrbits(json.dumps(others)), fleet, 0)


def test_an_ephemeris_may_have_other_objects() -> None:
    other = oem().replace("s-003", "Sputnik").replace("EARTH", "MARS")
    read = read_orbits(NewOrbits(f"{other}\n{oem()}"), FLEET, 0)
    assert read == read_orbits(NewOrbits(oem()), FLEET, 0)._replace(foreign=1)


@pytest.mark.parametrize(
    ("epoch", "microseconds"),
    [("20:15:07", "012000"), ("20:15:07", 12_000), ("20:15:07.012", 12_000), ("20:15:07.012", None)],
)
def test_an_epoch_has_its_microseconds_once(fleet: Fleet, epoch: str, microseconds: object) -> None:
    [omm] = json.loads(omm_text(fleet.satellites[:1]))
    text = json.dumps(omm | {"EPOCH": f"2027-01-03 {epoch}", "EPOCH_MICROSECONDS": microseconds})
    [read] = read_orbits(NewOrbits(text), fleet, 0).elements
    assert f"{read.epoch:%H:%M:%S.%f}" == "20:15:07.012000"
