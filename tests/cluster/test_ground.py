"""Processing on the ground, on real processes."""

import json
from pathlib import Path

import pytest

from overfly.workloads.workload import write_workload
from tests.cluster.fleets import events, three_site_fleet
from tests.cluster.test_plug_ins import command
from tests.fleets import small
from tests.plug_ins import FAILURES, install, jobs_with, with_ops

BAD = ("segfaults", "kills_its_group")
GOOD = ("works", "cloud_mask") * 3


def test_stations_run_steps_and_a_plug_in_there_fails_only_its_own_job(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Every operation is far too slow for orbit."""
    monkeypatch.setenv("PYTHONPATH", install(tmp_path, ["works", *BAD]))
    fleet, out = (
        three_site_fleet(tmp_path, "[ground]", "speedup = 1000", "backhaul_mbps = 200"),
        tmp_path / "out",
    )
    text = with_ops(fleet.read_text(), ["works", *BAD]).replace("mb_per_s = 40", "mb_per_s = 0.02")
    fleet.write_text(text.replace("control = true", "control = true, processors = 2"))
    write_workload(tmp_path / "workload.jsonl", jobs_with((*BAD, *GOOD)))

    code, said = command(
        "run", "--fleet", fleet, "--workload", tmp_path / "workload.jsonl", "--out", out, "--speed", 120
    )
    assert code == 0, said
    assert command("check", out)[0] == 0
    summary = json.loads((out / "summary.json").read_text())
    assert (summary["delivered"], summary["failed"], summary["crashes"]) == (len(GOOD), len(BAD), 0)
    for failed in events(out, "failed"):
        assert FAILURES[failed["job"].split("-")[1]] in failed["reason"]
    assert all(small().is_station(event["node"]) for event in events(out, "computed"))
