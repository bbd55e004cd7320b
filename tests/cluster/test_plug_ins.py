"""Plug-ins that go wrong beside jobs that do not, under both drivers and through the real command."""

import json
from pathlib import Path

import pytest

from overfly.workloads.workload import Submission, write_workload
from tests.cluster.fleets import PATIENCE_WALL_S, events, overfly, three_site_fleet
from tests.plug_ins import FAILURES, install, jobs_with, with_ops
from tests.simulation.stage import job

JOBS = jobs_with(op for bad in FAILURES for op in (bad, "works", "cloud_mask"))


def command(*arguments: object) -> tuple[int, str]:
    with overfly(*arguments) as process:
        _, said = process.communicate(timeout=PATIENCE_WALL_S)
    return process.returncode, said


@pytest.fixture
def inputs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> list[object]:
    monkeypatch.setenv("PYTHONPATH", install(tmp_path, ["works", *FAILURES]))
    fleet = three_site_fleet(tmp_path)
    fleet.write_text(with_ops(fleet.read_text(), ["works", *FAILURES]))
    write_workload(tmp_path / "workload.jsonl", JOBS)
    return ["--fleet", fleet, "--workload", tmp_path / "workload.jsonl"]


def assert_only_the_troubled_jobs_fail(out: Path) -> None:
    reasons = {event["job"]: event["reason"] for event in events(out, "failed")}
    failures = [event for event in events(out, "failure") if event["kind"] == "operation_failed"]
    for key in (submission.job["key"] for submission in JOBS):
        if (op := key.split("-")[1]) in FAILURES:
            assert reasons[key].startswith(f"step own: the plug-in for {op} {FAILURES[op]}")
            assert [event["step"] for event in failures if event["jobs"] == [key]] == ["own"]
    summary = json.loads((out / "summary.json").read_text())
    assert (summary["failed"], summary["delivered"]) == (len(FAILURES), len(JOBS) - len(FAILURES))
    assert (summary["late"], summary.get("crashes", 0)) == (0, 0)
    assert command("check", out)[0] == 0


def test_on_real_processes_a_plug_in_fails_only_its_own_job(tmp_path: Path, inputs: list[object]) -> None:
    code, said = command("run", *inputs, "--out", tmp_path / "out", "--speed", 120)
    assert code == 0, said
    assert_only_the_troubled_jobs_fail(tmp_path / "out")


def test_plug_ins_in_a_row_that_outgrow_a_radio_get_their_product_down(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("PYTHONPATH", install(tmp_path, ["grows"]))
    fleet, out = three_site_fleet(tmp_path, "byte_scale = 70"), tmp_path / "out"
    cost = "grows = { mb_per_s = 10, output_ratio = 1, size_limit = 4, time_limit_s = 120 }"
    fleet.write_text(fleet.read_text().replace("[op]\n", f"[op]\n{cost}\n"))
    steps = ("cap", "capture"), ("ortho", "orthorectify", "cap"), ("a", "grows", "ortho"), ("b", "grows", "a")
    asked = job("grown", *steps, size_mb=250, deadline_s=6 * 3600)
    write_workload(workload := tmp_path / "workload.jsonl", [Submission(10, asked)])
    code, said = command("run", "--fleet", fleet, "--workload", workload, "--out", out, "--speed", 60)
    assert code == 0, said
    assert events(out, "delivered") and not events(out, "failed")
    assert len({event["offset_mb"] for event in events(out, "stored") if event["step"] == "b"}) > 4
    assert command("check", out)[0] == 0


def test_in_simulation_a_plug_in_fails_only_its_own_job_and_the_same_way_each_time(
    tmp_path: Path, inputs: list[object]
) -> None:
    for out in ("out", "again"):
        code, said = command("simulate", *inputs, "--out", tmp_path / out)
        assert code == 0, said
    assert_only_the_troubled_jobs_fail(tmp_path / "out")
    assert not events(tmp_path / "out", "replanned")
    for event in ("computed", "stored", "failure", "failed", "delivered"):
        assert events(tmp_path / "out", event) == events(tmp_path / "again", event)

    # The check runs plug-ins too, and outlives one that has gone bad since.
    with (tmp_path / "troubled.py").open("a") as source:
        source.write("works = segfaults\n")
    code, said = command("check", tmp_path / "out")
    assert (code, "Traceback" in said) == (1, False)
