import json
import re

import numpy as np
import pytest
from msgspec.structs import replace
from sgp4.api import Satrec
from sgp4.exporter import export_omm

from overfly.model.errors import InputError
from overfly.model.fleets.fleet_file import copy_fleet, load_fleet, parse_fleet
from overfly.model.fleets.roster import RosterChange, change_to
from overfly.orbits.sky import Sky
from tests.fleets import KESTREL, kestrel, small_ground

TEXT = KESTREL.read_text()
POWER = re.search(r"(?s)\[power\].*?\n\n", KESTREL.with_stem("kestrel-flight").read_text())[0]
FIRST = "1 00005U 58002B   27003.50000000  .00000023  00000-0 -28098-4 0  475"
SECOND = "2 00005  34.2682 348.7242 1859667 331.7664  19.3264 10.8241915741366"


def signed(line):
    return line + str((sum(int(c) for c in line if c.isdigit()) + line.count("-")) % 10)


LINES = signed(FIRST), signed(SECOND)
TLE = "\n".join(LINES) + "\n"
OMM = export_omm(Satrec.twoline2rv(*LINES), "VANGUARD 1")


def with_elements(folder, content, name="orbits.txt"):
    (folder / name).write_text(content)
    path = folder / "mine.toml"
    path.write_text(re.sub(r"(?s)shell = \[.*?\n\]", f'elements = "{name}"', TEXT))
    return path


def test_shells_are_walker_deltas():
    fleet = kestrel()
    assert (len(fleet.satellites), len(fleet.stations), len(fleet.sites)) == (480, 14, 5)
    satellite = fleet.satellites[fleet.index["b-023"]]
    assert (satellite.raan_deg, satellite.mean_anomaly_deg) == (60, 360 * (3 * 12 + 2 * 5) / 120)
    assert satellite.mean_motion_rev_per_day == pytest.approx(15.0549, abs=1e-4)


def test_a_station_with_processors_runs_every_operation_faster():
    site, other, satellite = map(small_ground().capabilities.get, ("oregon", "punta-arenas", "a-000"))
    assert (site.processors, other.processors, satellite.processors) == (2, 0, 1)
    assert (site.operations["mosaic"].mb_per_s, satellite.operations["mosaic"].mb_per_s) == (500, 50)
    assert not other.operations
    assert site.line_mbps == other.line_mbps == 1000


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("[satellite]", "[satellite", r"not valid TOML.*line \d+"),
        ("[satellite]", "[satelite]", "no field 'satelite' here; did you mean 'satellite'"),
        ("storage_mb = 128_000", "", r"\[satellite\]: `storage_mb` is missing"),
        ("storage_mb = 128_000", "storage_mb = nan", "`storage_mb` must be a number above 0, not nan"),
        ("storage_mb = 128_000", "storage_mb = true", "`storage_mb` must be a number above 0, not true"),
        ("00:00:00Z", "00:00:00", "`epoch` must be .*with its zone.*not 2027-01-04T00:00:00$"),
        ("lat =  64.80", "lat = 164.80", r"station 2 \(fairbanks\): `lat` must .* from -90 to 90, not 164.8"),
        ("antennas = 3 }", "antennas = 3, bookable = 3 }", "`bookable` is 3 of 3 antennas; lower it"),
        ("antennas = 3 }", "antennas = 2.5 }", "`antennas` must be a whole number .*not 2.5"),
        ("control = true", 'control = "yes"', "true or false"),
        (", control = true", "", "add `control = true`"),
        ("antennas = 3 }", "antennas = 3, processors = 1 }", r"`fairbanks` has `processors`.*no \[ground\]"),
        ("[op]", "[ground]\nspeedup = 10\n[op]", r"\[ground\]: `backhaul_mbps` is missing"),
        ("[op]", "[ground]\nspeedup = 0\nbackhaul_mbps = 1\n[op]", "`speedup` must be .*not 0"),
        ("[op]", "[[variant]]\nsatellites = ['a-17']\n[op]", "variant 1: .*'a-17'.*did you mean 'a-.17'"),
        ("[op]", "[[variant]]\nsatellites = ['a']\nbus_w = 3\n[op]", r"`bus_w` needs a \[power\] table"),
        ("[op]", "[[variant]]\nsatellites = ['*']\ncamera = false\n[op]", "no satellite with a camera"),
        (
            "[op]",
            "[[variant]]\nsatellites = ['b']\nprocessor = false\n[op]",
            "b-000 has a camera but no proc",
        ),
        ("[op]", f"{POWER}[[variant]]\nsatellites = ['a']\nreserve_wh = 300\n[op]", "`reserve_wh` is 300"),
        ("[op]", f"{POWER.replace('280', '50')}[op]", "`array_w` is 50, so the battery would never charge"),
        ('"troll"', '"dubai"', "`dubai` is used twice"),
        ('"troll"', '"ground"', "`ground` stands for any station"),
        ('"troll"', '"../troll"', "letters, digits"),
        ("planes = 10", "planes = 7", r"shell 3 \(c\).*multiple of 7"),
        ("shell = [", 'elements = "x"\nshell = [', "exactly one way"),
        ("shell = [", "shell = [3,", "shell 1: must be a table"),
        ("min_mbps = 10", "min_mbps = 300", "`min_mbps` is 300; .* to 200"),
        ("max_window_s = 600", "max_window_s = 100", "raise `max_window_s`"),
        ("mb_per_s = 50", "mb_per_s = 0", r"\[op\], \[mosaic\]: `mb_per_s` must .*, not 0"),
        ("mosaic ", "capture", "`capture` is built in"),
        ("[op]", "[overfly]\npeice_mb = 3\n[op]", "did you mean 'piece_mb'"),
        ("[op]", "[overfly]\npiece_mb = 1e-9\n[op]", "`piece_mb` must be a number from 0.001 up"),
        ("[op]", "[overfly]\nbyte_scale = 1e-9\n[op]", "pieces of 4e-09 MB.*`byte_scale`"),
        ("mb_per_s = 50", "mb_per_s = 1e-300", "`mb_per_s` must be a number from 0.001 up"),
        ("[op]", "[policy.detection]\nanswer_slack_s = 0\n[op]", "`answer_slack_s` must be a number from 1"),
        ("[op]", "[overfly]\ncontrol_share = 1\n[op]", "`control_share` must .* to 0.9, not 1"),
    ],
)
def test_a_broken_fleet_file_says_where_and_how_to_mend_it(tmp_path, old, new, message):
    (tmp_path / "broken.toml").write_text(TEXT.replace(old, new))
    with pytest.raises(InputError, match=f"broken.toml.*{message}"):
        load_fleet(tmp_path / "broken.toml")


def test_a_missing_or_binary_file_is_an_input_error(tmp_path):
    with pytest.raises(InputError, match="check the path"):
        load_fleet(tmp_path / "fleet.toml")
    (tmp_path / "fleet.toml").write_bytes(b"\xff\xfe\x00")
    with pytest.raises(InputError, match="UTF-8"):
        load_fleet(tmp_path / "fleet.toml")


@pytest.mark.parametrize(
    ("old", "new", "piece_mb"),
    [
        ("", "", 250),
        ("storage_mb = 128_000", "storage_mb = 4000", 100),
        ("satellites = 120", "satellites = 60", 230),
        ("max_mbps = 200", "max_mbps = 20", 66),
        ("[op]", "[overfly]\nbyte_scale = 1\n[op]", 4),
        ("[op]", "[overfly]\npiece_mb = 5000\n[op]", 5000),
    ],
)
def test_pieces_shrink_to_fit_unless_their_size_is_set(tmp_path, old, new, piece_mb):
    assert parse_fleet(TEXT.replace(old, new), tmp_path).settings.piece_mb == piece_mb


@pytest.mark.parametrize(
    "content",
    [
        TLE,
        "VANGUARD 1\r\n" + TLE.replace("\n", "\r\n") + "\r\n",
        json.dumps([OMM]),
        json.dumps([{key: str(value) for key, value in OMM.items()}]),
    ],
)
def test_element_files_give_the_orbit_that_sgp4_reads_from_them(tmp_path, content):
    fleet = load_fleet(with_elements(tmp_path, content))
    _, teme_km, _ = Satrec.twoline2rv(*LINES).sgp4(2461409.5, 0.25)
    x, y, z = Sky(fleet).position_km("5", 21_600)
    assert (np.hypot(x, y), z) == pytest.approx((np.hypot(*teme_km[:2]), teme_km[2]), abs=0.001)


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("", "no satellites"),
        (LINES[0], "line 1: the second line of satellite 00005 is missing"),
        (LINES[1], "line 1: .* without its first"),
        (TLE.replace("34.2682", "34.2683"), "line 2: the checksum"),
        (TLE[:-9], "line 2: 61 characters"),
        (TLE.replace(".50000000", ".5000x000"), "lines 1 and 2: not in TLE columns"),
        (json.dumps([OMM, OMM | {"INCLINATION": 35}]), "satellite 5 is listed twice for one epoch"),
        ("[{", "not valid JSON"),
        (json.dumps([OMM | {"ECCENTRICITY": 1.5}]), "entry 1: `ECCENTRICITY` must .*, not 1.5"),
        (json.dumps([OMM | {"EPOCH": "soon"}]), "entry 1: `EPOCH`"),
    ],
)
def test_a_broken_element_file_says_where(tmp_path, content, message):
    with pytest.raises(InputError, match=f"orbits.txt.*{message}"):
        load_fleet(with_elements(tmp_path, content))


def test_a_copy_takes_its_element_file_along(tmp_path):
    (tmp_path / "source").mkdir()
    original = with_elements(tmp_path / "source", TLE, name="../orbits.txt")
    fleet, copy = load_fleet(original), copy_fleet(original, tmp_path / "out")
    (tmp_path / "orbits.txt").unlink()
    assert load_fleet(copy) == load_fleet(copy_fleet(copy, copy.parent)) == fleet


def test_variants_name_shells_and_satellites_and_the_later_overrides_the_earlier():
    variants = """
    [[variant]]
    satellites = ["b", "c-00*"]
    terminals = 4
    speedup = 2
    [[variant]]
    satellites = ["b-007"]
    camera = false
    terminals = 1
    """
    nodes = parse_fleet(TEXT + variants, KESTREL.parent).capabilities
    names = "a-007", "b-006", "b-007", "c-009", "c-010"
    assert [nodes[name].terminals for name in names] == [2, 4, 1, 4, 2]
    assert [nodes[name].operations["mosaic"].mb_per_s for name in names] == [50, 100, 100, 100, 50]
    assert [name for name, node in nodes.items() if "-0" in name and not node.camera] == ["b-007"]


@pytest.mark.parametrize("content", [f"VANGUARD 1   \n{TLE}", f"0 VANGUARD 1\n{TLE}", json.dumps([OMM])])
def test_an_element_file_gives_titles_by_which_variants_may_name_satellites(tmp_path, content):
    path = with_elements(tmp_path, content)
    path.write_text(path.read_text() + '[[variant]]\nsatellites = ["VANG*"]\ncapture_s = 3')
    fleet = load_fleet(path)
    assert fleet.titles == {"5": "VANGUARD 1"}
    assert fleet.capabilities["5"].camera.capture_s == 3


def test_a_fleet_without_a_crosslink_table_has_no_terminals():
    fleet = parse_fleet(re.sub(r"(?s)\[crosslink\].*?\n\n", "", TEXT), KESTREL.parent)
    assert fleet.most_terminals == 0 and fleet.settings == kestrel().settings


def test_a_fleet_with_one_control_site_is_refused() -> None:
    """It would acknowledge a job that is on one disk."""
    two, one = (TEXT.replace(", control = true", "", fewer) for fewer in (3, 4))
    assert len(parse_fleet(two, KESTREL.parent).sites) == 2
    with pytest.raises(InputError, match=r"only one station .* add `control = true`"):
        parse_fleet(one, KESTREL.parent)


@pytest.mark.parametrize(
    ("key", "value", "fix"),
    [
        ("endpoint", "s3.example.org", "https://"),
        ("bucket", "s3://imagery", "bucket's name"),
        ("keys_file", "keys", "absolute path"),
        ("prefix", "/kestrel/", "no slash at either end"),
        ("region", "EU West", "eu-west-1"),
    ],
)
def test_a_mistake_in_the_product_store_is_told_its_fix(key, value, fix):
    store = {"endpoint": "http://127.0.0.1:1", "bucket": "b", "keys_file": "/k", key: value}
    table = "".join(f'{key} = "{value}"\n' for key, value in store.items())
    with pytest.raises(InputError, match=f"`{key}` must be .*{fix}"):
        parse_fleet(f"{TEXT}\n[overfly.product_store]\n{table}", KESTREL.parent)


def test_a_file_that_would_retire_most_satellites_for_good_is_refused():
    def keeping(count):
        wanted = replace(kestrel(), satellites=kestrel().satellites[:count])
        return change_to(RosterChange.listing(wanted), kestrel())

    assert len(keeping(240).leaving) == 240
    with pytest.raises(InputError, match="241 of the 480 satellites"):
        keeping(239)
