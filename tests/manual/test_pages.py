"""What can be said of the manual without starting a fleet. `tests/cluster/test_manual.py` runs its commands."""

import json
import re
import shlex
import subprocess
import tomllib

import pytest
import typer.main
import yaml

from overfly.cli.app import app
from overfly.model.fleets.fleet_file import _FleetFile
from overfly.model.inputs.fields import convert
from tests.fleets import SMALL
from tests.manual.pages import DOCS, ONLY_PARSED, RUN, WALKS, Block, blocks, walk


def command_in(words: str) -> str:
    """Return the name of the command that `words` give to `overfly`, which must have all their options."""
    command, name, rest = typer.main.get_command(app), [], shlex.split(words, comments=True)
    while rest and hasattr(command, "commands") and not rest[0].startswith("--"):
        name.append(rest.pop(0))
        command = command.get_command(typer.Context(command), name[-1])
        assert command is not None, words
    options = {option for one in command.params for option in (*one.opts, *one.secondary_opts)}
    assert {word.split("=")[0] for word in rest if word.startswith("--")} <= options | {"--help"}, words
    return " ".join(name)


@pytest.mark.parametrize(
    "block", [block for block in blocks() if block.language != "inline"], ids=lambda block: block.section
)
def test_each_block_is_run_or_else_parsed(block: Block) -> None:
    match block.language:
        case "bash" | "python":
            assert any(block in walk(name) for name in WALKS), "add its page to a walk"
        case "sh":
            assert any(words in block.text for words in ONLY_PARSED), "mark it as bash, so that it is run"
            subprocess.run(["bash", "-n"], input=block.text, text=True, check=True)
        case "toml":
            fleet, shown = tomllib.loads(SMALL.read_text()), tomllib.loads(block.text)
            if "elements" in shown:
                del fleet["shell"]
            convert(fleet | shown, _FleetFile, block.section)
        case "json":
            json.loads(block.text)
        case "yaml":
            yaml.safe_load(block.text)
        case _:
            assert block.language in ("text", "mermaid") and not block.commands, "no test knows this block"


def test_each_command_that_the_manual_names_has_those_options_and_is_run_somewhere() -> None:
    run = {command_in(words) for block in blocks() if block.language in RUN for words in block.commands}
    groups = {name.split()[0] for name in run if name}
    assert {command_in(words) for block in blocks() for words in block.commands} - run - groups == set()


def test_the_known_issues_name_just_the_files_that_have_expected_failures() -> None:
    named = set(re.findall(r"`(test_\w+\.py)`", (DOCS / "known-issues.md").read_text()))
    assert named == {path.name for path in (DOCS.parent / "tests/known_issues").glob("test_*.py")}
