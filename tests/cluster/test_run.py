"""`overfly run` on real processes, judged by `overfly check`."""

import json
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from overfly.audit.check import check
from overfly.audit.record import read_record
from overfly.audit.verdict import render
from overfly.model.fleets.variation import EXACT, Variation
from overfly.workloads.faults import Fault, write_faults
from overfly.workloads.generate import make_workload
from overfly.workloads.workload import Submission, write_workload
from tests.cluster.fleets import (
    PATIENCE_WALL_S,
    events,
    eventually,
    family,
    overfly,
    survivors,
    three_site_fleet,
)
from tests.imaging.test_imagery import FOREST, write_scene
from tests.simulation.test_unreadable_scenes import over_farmland
from tests.swarm.fleets import BOOKING_SHAPES, fleet_of

JOBS = 24


def arguments(
    folder: Path, faults: list[Fault], fleet: Path | None = None, variation: Variation = EXACT
) -> list[object]:
    workload = make_workload(1, JOBS, 0.5, max_tiles=3, max_lat_deg=60, deadline_s=6 * 3600)
    write_workload(folder / "workload.jsonl", workload)
    write_faults(folder / "faults.jsonl", faults, variation)
    inputs = ["--workload", folder / "workload.jsonl", "--faults", folder / "faults.jsonl"]
    return [
        "run",
        "--fleet",
        fleet or three_site_fleet(folder),
        *inputs,
        "--out",
        folder / "out",
        "--speed",
        120,
    ]


def play(
    folder: Path, faults: list[Fault], *options: str, fleet: Path | None = None, variation: Variation = EXACT
) -> dict[str, Any]:
    with overfly(*arguments(folder, faults, fleet, variation), *options) as launcher:
        _, said = launcher.communicate(timeout=2 * PATIENCE_WALL_S)
    assert launcher.returncode == 0, said
    verdict = check(folder / "out")
    assert verdict.ok, render(verdict)
    summary: dict[str, Any] = json.loads((folder / "out" / "summary.json").read_text())
    assert summary["crashes"] == 0, [log.read_text() for log in (folder / "out" / "logs").iterdir()]
    return summary


def test_without_faults_every_job_is_delivered(tmp_path: Path) -> None:
    summary = play(tmp_path, [])
    assert (summary["delivered"], summary["late"]) == (JOBS, 0)
    assert not (tmp_path / "out" / "disks").exists()


def test_a_launcher_with_as_many_open_files_as_a_thousand_nodes_need_can_start_them(tmp_path: Path) -> None:
    script = (
        "import os, runpy; from overfly.runtime.launch.local import raise_file_limit; raise_file_limit(); "
        "ports = [os.dup(2) for _ in range(1100)]; runpy.run_module('overfly', run_name='__main__')"
    )
    command = [sys.executable, "-c", script, *map(str, arguments(tmp_path, []))]
    write_workload(tmp_path / "workload.jsonl", make_workload(1, 1, 0.1, max_tiles=1, max_lat_deg=60))
    launcher = subprocess.run(command, capture_output=True, text=True, timeout=2 * PATIENCE_WALL_S)
    assert launcher.returncode == 0, launcher.stderr


def test_a_scene_that_goes_during_a_run_breaks_no_promise(tmp_path: Path) -> None:
    scene = write_scene(tmp_path / "own.tif", FOREST, FOREST)
    command = arguments(tmp_path, [], three_site_fleet(tmp_path, 'imagery = "own.tif"'))
    write_workload(tmp_path / "workload.jsonl", [Submission(200, over_farmland())])
    with overfly(*command) as launcher:
        eventually((tmp_path / "out" / "disks" / "nodes").exists, launcher)
        scene.unlink()
        _, said = launcher.communicate(timeout=2 * PATIENCE_WALL_S)
    assert launcher.returncode == 0, said
    verdict = check(tmp_path / "out")
    assert verdict.ok and verdict.figures["delivered"] == 1, render(verdict)


def test_steps_and_links_vary_on_real_processes(tmp_path: Path) -> None:
    variation = Variation(1, step_time=(0.9, 1.3), output_size=(0.8, 1.2), link_rate=(0.6, 0.9))
    faults = [Fault(900, "pause", "a-001", for_s=300), Fault(1200, "reboot", "a-002", for_s=300)]
    assert play(tmp_path, faults, variation=variation)["delivered"] == JOBS
    assert {"slow_step", "slow_contact"} <= {event["kind"] for event in events(tmp_path / "out", "failure")}


def test_products_come_down_in_booked_passes_though_every_station_has_restarted(tmp_path: Path) -> None:
    (tmp_path / "crowded.toml").write_text(BOOKING_SHAPES["crowded"].text())
    stations = fleet_of("crowded").stations
    faults = [Fault(600 + 400 * i, "reboot", station.name, for_s=20) for i, station in enumerate(stations)]
    assert play(tmp_path, faults, fleet=tmp_path / "crowded.toml")["delivered"] == JOBS
    booked = [contact for contact in read_record(tmp_path / "out").contacts if contact.added_s is not None]
    stored = events(tmp_path / "out", "stored")
    assert any(
        (e["from"], e["node"]) == (c.a, c.b) and faults[-1].at < c.start_s < e["t"] < c.end_s
        for c in booked
        for e in stored
    )


@pytest.mark.parametrize("options", [(), ("--tls",)], ids=["plain", "tls"])
def test_every_promise_holds_under_every_kind_of_fault(tmp_path: Path, options: tuple[str, ...]) -> None:
    lasting = [
        Fault(300, "reboot", "a-003", for_s=200),
        Fault(400, "pause", "svalbard", for_s=400),
        Fault(500, "pause", "a-003", for_s=100),
        Fault(600, "dropout", "b-004", for_s=600),
        Fault(700, "blackout", "b-011", for_s=500),
        Fault(800, "rollback", "b-018", for_s=100, age_s=300),
        Fault(1000, "isolate", nodes=("oregon", "singapore"), for_s=300),
        *(Fault(1200, "damage", f"a-{i:03d}", for_s=100) for i in (1, 2)),
        Fault(1500, "rollback", "puertollano", for_s=100, age_s=900),
        Fault(1900, "dropout", "oregon", for_s=60),
    ]
    strikes = [Fault(0, "miss", f"a-{i:03d}") for i in range(4, 20)]
    strikes += [Fault(0, "corrupt", f"b-{i:03d}") for i in range(5, 11)]
    summary = play(tmp_path, [*strikes, Fault(100, "dropout", "a-000"), *lasting], *options)
    assert summary["delivered"] == JOBS
    ended = {event["kind"] for event in events(tmp_path / "out", "fault") if event["phase"] == "end"}
    assert ended == {fault.kind for fault in (*lasting, *strikes)}
    starts = [event["node"] for event in events(tmp_path / "out", "started")]
    assert [starts.count(node) for node in ("a-000", "a-003", "svalbard", "puertollano")] == [1, 2, 1, 2]


def test_ctrl_c_leaves_no_process_behind(tmp_path: Path) -> None:
    with overfly(*arguments(tmp_path, [Fault(0, "pause", "oregon")])) as launcher:
        log = tmp_path / "out" / "events" / "_injector.jsonl"
        eventually(lambda: log.exists() and log.stat().st_size, launcher)
        processes = family(launcher)
        launcher.send_signal(signal.SIGINT)
        _, said = launcher.communicate(timeout=PATIENCE_WALL_S)
    assert (launcher.returncode, "Traceback" in said) == (130, False)
    assert len(processes) > 46
    assert survivors(processes) == []
