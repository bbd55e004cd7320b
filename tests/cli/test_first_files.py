"""`overfly examples` gives somebody who has only the wheel the files that the manual names."""

import re
from pathlib import Path

from typer.testing import CliRunner

from overfly.cli.app import app
from tests.fleets import EXAMPLES

ROOT = EXAMPLES.parent
GUIDES = ("tutorial", "analysts", "api", "alerts", "operations", "studies", "wire")


def write_examples(folder: Path) -> int:
    return CliRunner().invoke(app, ["examples", str(folder)]).exit_code


def test_it_writes_every_file_that_the_guides_name_and_all_of_deploy(tmp_path: Path) -> None:
    guides = "".join((ROOT / f"docs/{page}.md").read_text() for page in GUIDES)
    named = set(re.findall(r"\b(?:examples|deploy)/[\w-]+\.\w+", guides))
    assert {"examples/port.geojson", "deploy/grafana.json"} <= named
    assert write_examples(tmp_path) == write_examples(tmp_path) == 0
    for name in named | {f"deploy/{path.name}" for path in (ROOT / "deploy").iterdir()}:
        assert (tmp_path / name).read_bytes() == (ROOT / name).read_bytes()


def test_it_writes_nothing_if_one_file_has_been_edited(tmp_path: Path) -> None:
    (tmp_path / "examples").mkdir()
    (mine := tmp_path / "examples/tutorial.toml").write_text("mine")
    assert write_examples(tmp_path) == 2
    assert [path for path in tmp_path.rglob("*") if path.is_file()] == [mine] and mine.read_text() == "mine"
