"""Fuzzes every reader of a user's text: whatever it is given, it accepts it or raises an `OverflyError`.

Each case starts from a valid input, and replaces a few of its words with hostile ones.
"""

import json
import re
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import pytest
from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from typer.testing import CliRunner

from overfly.api.operations.orbits import read_orbits
from overfly.audit.check import check
from overfly.cli.app import app
from overfly.cli.jobs import read_json
from overfly.client import Client
from overfly.contacts.plan import ContactPlan
from overfly.model.calls.endpoints import held_endpoints
from overfly.model.errors import OverflyError
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet_file import copy_fleet, load_fleet
from overfly.model.fleets.new_orbits import NewOrbits
from overfly.model.jobs.job_format import parse_job
from overfly.orders.recipes import DEFAULT_TERMS, write_job
from overfly.runtime.cluster.file import check_cluster, read_cluster
from overfly.simulation.run import simulate
from overfly.studies.study import read_study
from overfly.studies.variants import make_variants
from overfly.workloads.changes import read_changes
from overfly.workloads.faults import read_faults
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import read_workload, write_workload
from tests.api.test_orbit_files import oem
from tests.fleets import EXAMPLES, SMALL
from tests.new_orbits import omm_text

FLEET = load_fleet(SMALL)
NUMBERED = replace(
    FLEET, satellites=tuple(replace(one, name=str(i)) for i, one in enumerate(FLEET.satellites))
)
NUMBERED_CONTACTS = ContactPlan(NUMBERED)
JOB = json.dumps(json.loads((EXAMPLES / "job.json").read_text()))
LONG_NUMBER = "9" * 5000
DEEP_LIST = "[" * 100_000 + "]" * 100_000
HOSTILE = [
    *("", "0", "-1", "++1", "1e-9", "1e300", "1e400", "5e-324", "nan", "NaN", "inf", "-Infinity", "²", "٣"),
    *(LONG_NUMBER, "9" * 400, f"0x{LONG_NUMBER}", f"0.{LONG_NUMBER}", f'"{LONG_NUMBER}"', f'"{"x" * 5000}"'),
    *("[" * depth + "]" * depth for depth in (1, 300, 480, 900, 950, 100_000)),
    *('{"a":' * depth + "1" + "}" * depth for depth in (1, 950, 100_000)),
    *("{a=" * 300 + "1" + "}" * 300, "{" + "a." * 1200 + "a=1}", "a." * 1200 + "a", "{}", "null", "true"),
    *('""', '"\\ud800"', '"\\u0000"', "\0", "\udcff", '"."', "*", "0001-01-01T00:00:00+23:59"),
    *("9999-12-31T23:59:59-23:59", '"0001-01-01T00:00:00+23:59"', "2027-01-04", "12:00:00"),
]
_WORD = re.compile(r'("[^"\n]*"|[\w.+/-]+(?::\d\d[\w:+]*)?)')


def overfly(*arguments: object) -> int:
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False).exit_code


def read_fleet(path: Path) -> None:
    load_fleet(copy_fleet(path, path.parent / "copy"))


def read_elements(path: Path) -> None:
    text = re.sub(
        r"(?s)shell = \[.*?\n\]", f'elements = "{path.name}"\norbits_ahead_s = 1e6', SMALL.read_text()
    )
    path.with_name("fleet.toml").write_text(text)
    load_fleet(path.with_name("fleet.toml"))


def take_new_orbits(path: Path) -> None:
    """Orbits that are accepted reach every node for good, so the contact plan must be able to follow them."""
    orbits = read_orbits(NewOrbits(path.read_text(errors="replace")), NUMBERED, 0).elements
    NUMBERED_CONTACTS.following(Almanac([FleetVersion.of(2, 0, 0, orbits)])).blocks(0, 1)


def read_jobs(path: Path) -> None:
    workload = read_workload(path)
    write_workload(path, workload)
    for line in workload:
        parse_job(line.job, FLEET)


def route(path: Path) -> None:
    overfly("route", path, 1, 2, "--size-mb", 1)
    overfly("route", path, 1, 2, "--json")


def route_with_options(path: Path) -> None:
    options = path.read_text(errors="replace").split(" ")
    path.write_text("a contact +0 +100 1 2 1000\n")
    overfly("route", path, *options)


READERS: dict[str, tuple[Callable[[Path], object], str]] = {
    "fleet": (
        read_fleet,
        SMALL.read_text() + "[overfly]\npiece_mb = 9\n[policy.costs]\nlatency = [1, 2]\n",
    ),
    "omm": (
        read_elements,
        '[{"NORAD_CAT_ID": "7", "EPOCH": "2027-01-04T00:00:00", "MEAN_MOTION": 15, "ECCENTRICITY": 0, "BSTAR": 0, '
        '"INCLINATION": 97, "RA_OF_ASC_NODE": 0, "ARG_OF_PERICENTER": 0, "MEAN_ANOMALY": 0}]',
    ),
    "tle": (
        read_elements,
        "1 25544U 98067A   08264.51782528 -.00002182  00000-0 -11606-4 0  2927\n"
        "2 25544  51.6416 247.4627 0006703 130.5360 325.0288 15.72125391563537\n",
    ),
    "new elements": (take_new_orbits, omm_text(FLEET.satellites[5:6])),
    "new ephemeris": (take_new_orbits, "\n".join(oem().replace("s-003", "3").split("\n")[:40])),
    "fleet changes": (lambda path: read_changes(path, FLEET), f'{{"at": 1, "from": 2, "fleet": "{SMALL}"}}'),
    "workload": (read_jobs, f'{{"at": 1, "cancel_at": 9, "note": 0, "job": {JOB}}}'),
    "faults": (
        lambda path: read_faults(path, FLEET),
        '{"at": 1, "kind": "rollback", "node": "a-000", "for_s": 9, "age_s": 5}\n'
        '{"at": 2, "kind": "isolate", "nodes": ["oregon"], "why": 0}',
    ),
    "variation": (
        lambda path: read_faults(path, FLEET),
        '{"at": 0, "kind": "vary", "seed": 1, "step_time": [0.9, 1.3], "link_rate": [0.8, 1]}',
    ),
    "job": (lambda path: parse_job(json.loads(json.dumps(read_json(path, ""))), FLEET), JOB),
    "area": (
        lambda path: write_job("mosaic", read_json(path, ""), DEFAULT_TERMS),
        (EXAMPLES / "port.geojson").read_text(),
    ),
    "endpoints": (
        Client.from_folder,
        '{"urls": ["http://127.0.0.1:1"], "token": "t", "ca": null, "note": 0}',
    ),
    "cluster": (
        lambda path: check_cluster(read_cluster(path), FLEET, path),
        'speed = 1\nstarts = 2027-01-04T00:00:00Z\n[[host]]\nname = "h"\naddress = "h"\nfirst_port = 1\nnodes = ["a"]'
        + "".join(
            f'\n[[host]]\nname = "{site}"\naddress = "{site}"\nfirst_port = 1\nnodes = ["{site}"]'
            for site in FLEET.sites
        ),
    ),
    "study": (
        lambda path: make_variants(read_study(path, {})),
        f'fleet = "{SMALL}"\nhours = 1\njobs_per_day = 240\nseeds = 2\nvary = ["load = 2"]\n[generate]\nmax_tiles = 2',
    ),
    "changes": (
        lambda path: make_variants(
            read_study(None, {"fleet": SMALL, "vary": path.read_text(errors="replace").split("\n")})
        ),
        'shell."1".altitude_km *= 2\ncrosslink.terminals += 1\nload = 2\nstation -= oregon\nname = "x"',
    ),
    "ion": (
        route,
        "# node 1 is a\n@ 2027/01/04-00:00:00\na contact +0 +99 1 2 90000\na range +0 +99 1 2 1\n",
    ),
    "hdtn": (
        route,
        '{"epoch": "2027-01-04T00:00:00Z", "nodes": {"a": 1}, "note": 0, "contacts": '
        '[{"source": 1, "dest": 2, "startTime": 0, "endTime": 99, "rate": 1, "owlt": 1, "note": 0}]}',
    ),
    "csv": (route, "a,b,start_s,end_s,mbps,light_s\n1,2,0,99,1,1\n"),
    "route options": (route_with_options, "1 2 --at 1 --size-mb 0.01 --epoch 2027-01-04T00:00Z"),
}


def spoiled(text: str) -> st.SearchStrategy[str]:
    """Return a strategy for `text` with up to three of its words replaced."""
    parts = _WORD.split(text)
    words = st.sampled_from(range(1, len(parts), 2))
    replacements = st.dictionaries(
        words, st.sampled_from(HOSTILE) | st.text(max_size=4), min_size=1, max_size=3
    )
    return replacements.map(lambda new: "".join(new.get(number, part) for number, part in enumerate(parts)))


def attempt(name: str, text: str, folder: Path) -> None:
    (folder / "input").write_text(text, errors="surrogateescape")
    with suppress(OverflyError):
        READERS[name][0](folder / "input")


@pytest.mark.parametrize("name", READERS)
def test_the_unspoiled_inputs_are_valid(tmp_path: Path, name: str) -> None:
    read, text = READERS[name]
    others = [name for name in FLEET.names if name not in FLEET.sites]
    (tmp_path / "input").write_text(text.replace('["a"]', json.dumps(others)))
    read(tmp_path / "input")


@pytest.mark.parametrize("name", READERS)
@settings(max_examples=60, deadline=None, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(data=st.data())
def test_no_input_gives_a_traceback(tmp_path: Path, name: str, data: st.DataObject) -> None:
    attempt(name, data.draw(spoiled(READERS[name][1])), tmp_path)


@pytest.mark.parametrize(
    ("name", "old", "new"),
    [
        ("route options", "--at 1", "--at ++1"),
        ("fleet", "piece_mb = 9", r'imagery = "\u0000"'),
        ("study", "hours = 1", r'faults = "\u0000"'),
        ("study", str(SMALL), r"\u0000"),
        ("endpoints", "null", r'"\u0000"'),
        ("ion", "node 1", f"node {LONG_NUMBER}"),
        ("hdtn", '"note": 0', f'"note": {DEEP_LIST}'),
        ("hdtn", '"a": 1', f'"a": {LONG_NUMBER}'),
        ("endpoints", '"note": 0', f'"note": {DEEP_LIST}'),
        ("cluster", '["a"]', DEEP_LIST),
        ("cluster", '"a"', f"0x{LONG_NUMBER}"),
        ("study", '["load = 2"]', DEEP_LIST),
        ("changes", "load = 2", f"load = {LONG_NUMBER}"),
        ("changes", "load = 2", "load = 1e306"),
        ("changes", "load = 2", "a." * 1200 + "a = 2"),
    ],
    ids=lambda text: text[:14],
)
def test_inputs_that_once_gave_a_traceback(tmp_path: Path, name: str, old: str, new: str) -> None:
    assert old in READERS[name][1]
    attempt(name, READERS[name][1].replace(old, new), tmp_path)


@pytest.mark.parametrize("name", ["\ud800", "a\0"], ids=["surrogate", "NUL"])
def test_a_name_that_no_file_can_have_is_bad_input(tmp_path: Path, name: str) -> None:
    (changes := tmp_path / "changes").write_text(json.dumps({"at": 1, "from": 2, "fleet": name}))
    for read in (lambda: read_changes(changes, FLEET), lambda: read_workload(tmp_path / name)):
        with pytest.raises(OverflyError, match="no file can have this name") as refusal:
            read()
        assert str(refusal.value).isprintable()
    assert held_endpoints(tmp_path / name) is None


@pytest.mark.parametrize(
    "command",
    [
        f"cluster init OUT --fleet {SMALL} --host a --start-in 1e300",
        f"study --fleet {SMALL} --out OUT --first-seed {10**20}",
        f"status a --token t --url http://{'a' * 400}",
        "token add \udcff --token t --url http://127.0.0.1:1",
    ],
    ids=lambda command: command.split()[0],
)
def test_a_wild_option_is_bad_input(tmp_path: Path, command: str) -> None:
    assert overfly(*(tmp_path / "out" if word == "OUT" else word for word in command.split())) == 2


@pytest.fixture(scope="module")
def record(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """The record of a run with one valid job, one that is deeply nested, and one with a very long number."""
    folder = tmp_path_factory.mktemp("run")
    jobs = (
        JOB,
        f'{{"key": "deep", "steps": {DEEP_LIST}}}',
        f'{{"key": "long", "deadline_s": {LONG_NUMBER}}}',
    )
    (folder / "workload.jsonl").write_text("".join(f'{{"at": 0, "job": {job}}}\n' for job in jobs))
    simulate(Scenario(SMALL, folder / "workload.jsonl", None, folder / "record"), 1, cores=1)
    return folder / "record"


def test_a_monstrous_job_in_a_workload_is_answered_and_harms_nothing(record: Path) -> None:
    calls = map(json.loads, (record / "history.jsonl").read_text().splitlines())
    last_codes = {call["key"]: call["code"] for call in calls if call["call"] == "submit"}
    assert last_codes == {"rotterdam": 201, "deep": 422, "long": 422}
    assert check(record).ok


@pytest.mark.parametrize("name", ["summary.json", "history.jsonl", "events/*.jsonl"])
@pytest.mark.parametrize("value", [DEEP_LIST, LONG_NUMBER], ids=["deep", "long"])
def test_a_monstrous_record_gives_no_traceback(record: Path, tmp_path: Path, name: str, value: str) -> None:
    path = max(shutil.copytree(record, tmp_path / "record").glob(name), key=lambda path: path.stat().st_size)
    path.write_text(path.read_text().replace("{", f'{{"note": {value},', 1))
    overfly("check", tmp_path / "record")
    overfly("explain", "rotterdam", "--record", tmp_path / "record")
