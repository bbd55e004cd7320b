"""No command writes over, or deletes, a file that Overfly did not write and that the user did not name."""

import json
from pathlib import Path

import pytest
from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.client import files_for
from overfly.model.errors import InputError, OverflyError
from overfly.runtime.launch import run, up
from tests.fleets import JOB, SMALL


def stop(*_: object, **__: object) -> None:
    raise OverflyError("no fleet need fly")


@pytest.fixture(autouse=True)
def grounded(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """Work in an empty folder, and stop each command where it would start its nodes."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(run, "run", stop)
    monkeypatch.setattr(up, "Supervisor", stop)
    Path("day.jsonl").write_text(json.dumps({"at": 10, "job": JOB | {"key": "k"}}) + "\n")


def overfly(*words: object) -> str:
    """Return what a command complains of."""
    result = CliRunner().invoke(app, list(map(str, words)))
    return result.stderr + str(result.exception)


def plant(name: str, text: str = "mine") -> Path:
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_text(text)
    return Path(name)


DEMO, UP = ("demo", "--small", "--out", "out"), ("up", "--fleet", SMALL, "--data", "out")
SIMULATE = ("simulate", "--fleet", SMALL, "--workload", "day.jsonl", "--cores", 1, "--out")
STUDY = (
    "study",
    "--fleet",
    SMALL,
    "--jobs-per-day",
    24,
    "--hours",
    1,
    "--seeds",
    1,
    "--cores",
    1,
    "--out",
    "out",
)


@pytest.mark.parametrize(
    ("command", "names"),
    [
        (DEMO, ["out/products/port.tif"]),
        (DEMO, ["out/fleet.toml"]),
        (DEMO, ["out/workload.jsonl"]),
        (UP, ["out/fleet.toml"]),
        (UP, ["out/endpoints.json"]),
        ((*SIMULATE, "out"), ["out/workload.jsonl.gz", "out/events/party.txt"]),
        ((*SIMULATE, "record", "--products", "out"), ["out/k.tif"]),
        (STUDY, ["out/summary.csv"]),
        (("report", "record"), ["report.html"]),
    ],
)
def test_a_command_refuses_to_replace_the_users_files(command: tuple[object, ...], names: list[str]) -> None:
    mine = [plant(name) for name in names]
    before = set(Path().rglob("*"))
    assert mine[0].parts[0] in overfly(*command)
    assert set(Path().rglob("*")) == before
    assert {path.read_text() for path in mine} == {"mine"}


@pytest.mark.parametrize("name", ["k.tif", "k.png"])
def test_a_download_does_not_replace_a_picture_that_is_named_after_its_key(name: str) -> None:
    plant(name)
    with pytest.raises(InputError, match="would overwrite"):
        files_for("k", ".")


def test_a_download_to_a_named_file_does_not_replace_the_picture_beside_it() -> None:
    plant("x.tif"), plant("x.png")
    with pytest.raises(InputError, match=r"x.png: .*would overwrite"):
        files_for("k", "x.tif")


def test_a_second_demo_replaces_only_what_the_first_one_wrote() -> None:
    assert "no fleet need fly" in overfly(*DEMO)
    earlier, mine = plant("out/products/sydney-mosaic.tif"), plant("out/products/port.tif")
    assert "no fleet need fly" in overfly(*DEMO)
    assert mine.exists() and not earlier.exists()
    edited = plant("out/fleet.toml")
    assert "has been changed" in overfly(*DEMO)
    assert edited.read_text() == "mine"


def test_up_never_replaces_a_fleet_file_that_it_was_once_started_from() -> None:
    mine = plant("out/fleet.toml", text := SMALL.read_text() + "# my notes\n")
    assert "no fleet need fly" in overfly("up", "--fleet", mine, "--data", "out")
    assert "no fleet need fly" in overfly(*UP)
    assert mine.read_text() == text
