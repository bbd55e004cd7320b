"""Whole studies of a small fleet, through the command and through Python."""

import json
import re
import signal
import subprocess
import sys
import tomllib

import pandas as pd
import pytest
from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.fleet_file import load_fleet
from overfly.studies import run_study
from overfly.studies.extra import LIBRARIES
from overfly.studies.paper import plan_on_paper, plan_workload
from overfly.studies.study import read_study
from overfly.studies.variants import make_variants
from overfly.workloads.generate import make_workload
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import Submission, write_workload
from tests.fleets import SMALL

SHORT = ("--fleet", SMALL, "--jobs-per-day", 240, "--hours", 1)


def overfly(*arguments):
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False)


def test_a_run_gives_what_overfly_simulate_does_and_is_checked(tmp_path):
    day, churn = tmp_path / "day.jsonl", tmp_path / "churn.jsonl"
    write_workload(day, make_workload(3, 8, 1, max_tiles=3))
    overfly("generate", "churn", "--fleet", SMALL, "--out", churn, "--hours", 2, "--rate", 0.3)
    (tmp_path / "study.toml").write_text(
        f'fleet = "{SMALL}"\nworkload = "day.jsonl"\nfaults = "churn.jsonl"\nfirst_seed = 3\nseeds = 9\ncheck = true\n'
        '[variants]\nslower = "op.*.mb_per_s *= 0.5"\n'
    )
    out = tmp_path / "out"
    same, slower = run_study(
        tmp_path / "study.toml", seeds=1, out=out, cores=2, format="parquet", each_run=True
    ).itertuples()
    fleet = make_variants(read_study(tmp_path / "study.toml", {}))[0].run(3).write(tmp_path / "in").fleet_path
    files = ("--fleet", fleet, "--workload", day, "--faults", churn, "--out", tmp_path / "record")
    summary = json.loads(overfly("simulate", *files, "--seed", 3, "--json").stdout)
    assert (same.delivered, 60 * same.wait_p95_min) == pytest.approx(
        (summary["delivered"], summary["wait_p95_s"])
    )
    assert slower.wait_p50_min > same.wait_p50_min
    assert same.promises_held is slower.promises_held is True
    assert set(pd.read_parquet(out / "summary.parquet").label) == {"baseline", "slower"}


def test_after_ctrl_c_the_same_command_does_only_the_runs_that_are_missing(tmp_path):
    options = (*SHORT, "--quick", "--seeds", 2, "--variant", "faster: op.*.mb_per_s *= 2", "--out", tmp_path)
    command = [sys.executable, "-m", "overfly", "study", *map(str, options), "--cores", "1"]
    # A command at a terminal hears Ctrl-C. One that a background shell starts would inherit that shell's deafness.
    at_a_terminal = ["env", "--default-signal=INT"]
    with subprocess.Popen([*at_a_terminal, *command], stderr=subprocess.PIPE, text=True) as first:
        next(line for line in first.stderr if "1/4 runs done" in line)
        first.send_signal(signal.SIGINT)
        said = first.stderr.read()
    assert first.returncode == 130
    assert "The same command carries on" in said
    assert "Traceback" not in said
    kept = {path: path.stat().st_ino for path in (tmp_path / "runs").iterdir()}
    assert 1 <= len(kept) < 4

    second = overfly("study", *options, "--cores", 2)
    assert f"{4 - len(kept)} new runs" in second.stderr
    assert {path: path.stat().st_ino for path in kept} == kept
    assert "plans on paper" in second.stdout
    assert "on paper only" in (tmp_path / "study.html").read_text()
    assert set(pd.read_csv(tmp_path / "summary.csv")["mode"]) == {"paper"}

    next(iter(kept)).write_text('{"jobs": 1')
    third = overfly("study", *options, "--cores", 1, "--json")
    assert "1 new runs" in third.stderr
    rows = json.loads(third.stdout)["summary"]
    [faster] = (row for row in rows if (row["variant"], row["metric"]) == ("faster", "wait_p50_min"))
    assert (faster["lower"], faster["pairs"]) == (2, 2)


def test_the_search_finds_a_load_that_meets_the_target_beside_one_that_misses_it(tmp_path):
    settings = {
        "fleet": SMALL,
        "jobs_per_day": 1200,
        "hours": 1,
        "seeds": 1,
        "quick": True,
        "target_min": 100,
    }
    [found] = run_study(out=tmp_path, cores=1, **settings).itertuples()
    runs = run_study(out=tmp_path, each_run=True, **settings).sort_values("offered_per_day")
    at, above = runs[runs.offered_per_day >= found.mean].head(2).itertuples()
    assert found.metric == "most_jobs_per_day"
    assert at.offered_per_day == found.mean
    assert at.wait_p95_min <= 100 < above.wait_p95_min
    assert above.jobs <= 1.05 * at.jobs + 1


def test_on_paper_invalid_repeated_and_cancelled_jobs_count_as_in_a_simulation(tmp_path):
    fleet, (first, second, third) = load_fleet(SMALL), make_workload(1, 3, 1, max_tiles=2, max_lat_deg=50)
    hopeless = Submission(third.at_s, third.job | {"deadline_s": 1})
    cancelled = Submission(second.at_s, second.job, cancel_at_s=second.at_s + 60)
    workload = [first, first, Submission(first.at_s, {"key": "no steps"}), cancelled, hopeless, third]
    write_workload(tmp_path / "day.jsonl", workload)
    figures = plan_on_paper(Scenario(SMALL, tmp_path / "day.jsonl", None, tmp_path))
    assert (figures.jobs, figures.delivered, figures.refused, figures.wait_p95_s) == (3, 2, 0, None)
    assert len(list(plan_workload(fleet, ContactPlan(fleet), workload))) == 4


def test_a_bad_key_ends_the_command_before_anything_is_written(tmp_path):
    result = overfly("study", *SHORT, "--vary", "satellite.storage = 1, 2", "--out", tmp_path / "out")
    assert result.exit_code == 2
    assert "did you mean 'storage_mb'" in result.stderr
    assert not (tmp_path / "out").exists()


def test_a_study_without_its_libraries_says_how_to_install_them(tmp_path, monkeypatch):
    extra = tomllib.loads((SMALL.parents[1] / "pyproject.toml").read_text())["project"][
        "optional-dependencies"
    ]
    assert extra["studies"] == list(LIBRARIES)
    monkeypatch.setitem(sys.modules, "pyarrow", None)
    result = overfly("study", *SHORT, "--out", tmp_path / "out")
    assert result.exit_code == 1 and "needs pyarrow" in result.stderr and "[studies]" in result.stderr


def test_nodes_runs_and_other_commands_load_neither_dask_nor_pandas():
    modules = (
        "cli.app runtime.node.process simulation.run audit.check studies.child studies.measure studies.paper"
    )
    script = (
        "import sys, " + ", ".join(f"overfly.{name}" for name in modules.split()) + "; print(*sys.modules)"
    )
    loaded = subprocess.run(
        [sys.executable, "-c", script], capture_output=True, text=True, check=True
    ).stdout.split()
    assert "numba" in loaded
    assert not {"dask", "distributed", "pandas", "pyarrow"} & set(loaded)


def test_purchases_are_ranked_by_the_minutes_that_they_save(tmp_path):
    told = overfly("study", *SHORT, "--purchases", "--quick", "--seeds", 1, "--out", tmp_path).stdout
    heading, *ranked = (re.split(r"  +", line) for line in told.split("\n\n")[-1].splitlines())
    assert heading[1] == "minutes saved, p95" and ranked[0][0] in (tmp_path / "study.html").read_text()
    summary = pd.read_csv(tmp_path / "summary.csv").query("metric == 'wait_p95_min' and pairs > 0")
    saved = {row[0].partition(" ")[2]: float(row[1]) for row in ranked}
    assert saved == pytest.approx(dict(zip(summary["label"], -summary["change"], strict=True)), abs=0.06)
    assert list(saved.values()) == sorted(saved.values(), reverse=True) and len(set(saved.values())) > 2
    assert all(
        any(word in name for name in saved) for word in ("processing", "terminal", "antenna", "stations")
    )
