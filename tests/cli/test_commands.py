import io
import json
import subprocess
import sys
from importlib.metadata import version

import pytest
import typer
from rich.console import Console
from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.cli.display import progress
from overfly.interchange.files import read_schedule
from overfly.workloads.generate import make_workload
from overfly.workloads.scenario import RunStatus, Tally
from overfly.workloads.workload import read_workload
from tests.fleets import KESTREL, SMALL
from tests.simulation.stage import job


def overfly(*arguments):
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)


def test_help_loads_nothing_heavy():
    command = [sys.executable, "-X", "importtime", "-m", "overfly", "--help"]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    loaded = {line.rpartition("|")[2].strip() for line in result.stderr.splitlines()}
    assert "simulate" in result.stdout
    assert "typer" in loaded
    assert not loaded & {"numpy", "numba", "httpx", "fastapi"}


def test_it_says_its_version():
    assert overfly("--version").stdout == f"overfly {version('overfly')}\n"


def test_the_generators_write_what_they_are_asked_for(tmp_path):
    day, churn = tmp_path / "new/day.jsonl.gz", tmp_path / "churn.jsonl"
    overfly("generate", "workload", "--out", day, "--jobs", 7, "--hours", 2, "--seed", 5, "--max-tiles", 3)
    assert read_workload(day) == make_workload(5, 7, 2, max_tiles=3)
    result = overfly("generate", "churn", "--fleet", KESTREL, "--out", churn, "--json")
    assert json.loads(result.stdout)["faults"] == len(churn.read_text().splitlines()) > 500


def test_generate_writes_a_vary_line_for_the_ranges_given(tmp_path):
    faults = tmp_path / "varied.jsonl"
    overfly(
        "generate",
        "churn",
        "--fleet",
        KESTREL,
        "--out",
        faults,
        "--rate",
        0,
        "--seed",
        3,
        "--link-rate",
        0.8,
        1,
    )
    assert json.loads(faults.read_text()) == {"at": 0, "kind": "vary", "seed": 3, "link_rate": [0.8, 1]}


@pytest.mark.parametrize(
    ("arguments", "said"),
    [
        (("submit", "absent.json", "--data", "."), "absent.json"),
        (("submit", KESTREL, "--data", "."), "not JSON"),
        (("run", "--fleet", KESTREL, "--workload", KESTREL, "--out", "x"), "kestrel.toml, line 1: not JSON"),
        (("up", "--fleet", "absent.toml", "--data", "x"), "absent.toml"),
        (("check", "."), "not a record"),
        (("status", "k"), "--data DIR"),
        (("status", "k", "--data", "absent"), "endpoints.json"),
        (("status", "k", "--url", "localhost:1", "--token", "t"), "http://"),
        (("generate", "churn", "--fleet", "absent.toml", "--out", "x"), "absent.toml"),
        (("generate", "churn", "--fleet", KESTREL, "--out", "x", "--rate", 5), "0.05 is 5%"),
        (("generate", "churn", "--fleet", KESTREL, "--out", "x", "--link-rate", 1, 2), "`link_rate` must be"),
        (("generate", "workload", "--out", ".", "--jobs", 1), "Is a directory"),
    ],
)
def test_bad_input_is_one_line_and_exit_code_2(tmp_path, monkeypatch, arguments, said):
    monkeypatch.chdir(tmp_path)
    result = overfly(*arguments)
    assert result.exit_code == 2
    assert said in result.stderr
    assert len(result.stderr.splitlines()) == 1


def test_an_operation_that_is_not_written_yet_is_played_but_not_served(tmp_path):
    fleet, workload, out = tmp_path / "fleet.toml", tmp_path / "jobs.jsonl", tmp_path / "out"
    fleet.write_text(SMALL.read_text() + "detect = { mb_per_s = 25, output_ratio = 0.1 }\n")
    workload.write_text(
        json.dumps({"at": 0, "job": job("a", ("cap", "capture"), ("ships", "detect", "cap"))})
    )
    played = overfly("simulate", "--fleet", fleet, "--workload", workload, "--out", out, "--json")
    assert played.stderr.count("no plug-in is installed for detect") == 1
    assert json.loads(played.stdout).items() >= {"delivered": 1, "stand_ins": ["detect"]}.items()
    assert overfly("check", out).exit_code == 0
    served = overfly("up", "--fleet", fleet, "--data", tmp_path / "data")
    assert served.exit_code == 2 and "[op] detect: no such operation is installed" in served.stderr


def test_ctrl_c_is_no_traceback(tmp_path, monkeypatch):
    def interrupt(*_, **__):
        raise KeyboardInterrupt

    monkeypatch.setattr("overfly.workloads.generate.make_workload", interrupt)
    result = overfly("generate", "workload", "--out", tmp_path / "day.jsonl")
    assert (result.exit_code, result.stderr) == (130, "overfly: interrupted\n")


def test_nor_is_ctrl_c_while_the_commands_load():
    script = """
import sys
from overfly.cli import main
class Interrupter:
    def find_spec(self, *_):
        raise KeyboardInterrupt
sys.meta_path.insert(0, Interrupter())
main()
"""
    result = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (130, "")


def test_progress_in_a_log_is_a_few_plain_lines(monkeypatch):
    monkeypatch.setattr("overfly.cli.display.LOG_LINE_WALL_S", float("inf"))
    log = io.StringIO()
    with progress(Console(file=log, force_terminal=False)) as on_status:
        on_status(RunStatus(0, Tally(lines=9), "starting"))
        for second in range(1000):
            on_status(RunStatus(3720 + second, Tally(lines=9, answered=4, admitted=3, refused=1)))
    assert log.getvalue().splitlines() == [
        "T+00:00  0/9 sent  (starting)",
        "T+01:02  4/9 sent, 3 under way, 1 refused",
    ]


def commands(group, *words):
    for name, command in group.commands.items():
        yield from commands(command, *words, name) if hasattr(command, "commands") else [(*words, name)]


@pytest.mark.parametrize("words", list(commands(typer.main.get_command(app))), ids=" ".join)
def test_every_command_takes_json_and_gives_a_wrong_option_back_in_it(words):
    result = overfly(*words, "--json", "--frobnicate")
    error = json.loads(result.stdout)
    assert (result.exit_code, error["error"]) == (2, "bad_input")
    assert "--frobnicate" in error["reason"]


def test_a_new_cluster_is_told_in_json(tmp_path):
    hosts = [f"--host=127.0.0.{number}" for number in range(2, 7)]
    result = overfly("cluster", "init", tmp_path / "bundles", "--fleet", SMALL, *hosts, "--json")
    assert sum(len(host["nodes"]) for host in json.loads(result.stdout)["hosts"]) == 46


def test_a_contact_plan_that_is_named_gz_is_gzipped(tmp_path):
    out = tmp_path / "plan.csv.gz"
    overfly("contacts", "--fleet", SMALL, "--hours", 0.2, "--format", "csv", "-o", out)
    assert read_schedule(out).contacts
