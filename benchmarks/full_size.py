"""Sends one capture of real gigabytes, at byte scale 1:1, through a blackout and a reboot.

Three satellites fly in a row along the equator, over a row of stations that see only straight up. So windows
come at once and are short. The last of the three takes the picture. The first station that receives a piece is blacked
out, and the camera's satellite is killed once a third of the picture has left it.
At 3,000 MB the run needs 20 GB in its folder while it lasts, and leaves only its record.
"""

import argparse
import contextlib
import json
import math
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import psutil
from sgp4.api import jday
from sgp4.propagation import gstime

from overfly.audit.check import check
from overfly.audit.verdict import render
from overfly.cli.display import progress
from overfly.runs.events import read_events
from overfly.runtime.launch.run import run as drive
from overfly.workloads.faults import Fault
from overfly.workloads.scenario import RunStatus, Scenario
from overfly.workloads.workload import Submission, write_workload

CAMERA = "1"
SATELLITES_DEG = {CAMERA: 0, "2": 5, "3": 10}
STATIONS_DEG = range(1, 48, 4)
TARGET_DEG = 5
AIRTIME_S = 80
"""The links' rate is chosen so that the capture takes this long to cross one, whatever its size."""

FLEET = """name = "Row"
epoch = 2027-01-04T00:00:00Z
elements = "row.json"
station = [
{stations}
]

[satellite]
storage_mb = 16_000
max_off_nadir_deg = 40
capture_s = 40

[crosslink]
terminals = 1
max_range_km = 1500
min_grazing_km = 80
full_rate_km = 1500
max_mbps = {mbps}
min_mbps = {mbps}
min_window_s = 40
max_window_s = 50
repoint_s = 5

[ground_link]
min_elevation_deg = 66
down_mbps = {mbps}
up_mbps = 2
repoint_s = 5

[op]
cloud_mask = {{ mb_per_s = 40, output_ratio = 0.6 }}

[overfly]
byte_scale = 1
"""


class Result(NamedTuple):
    record: Path
    peak_mb: dict[str, float]
    """The peak resident memory of each node's process, including shared pages."""


def write_inputs(folder: Path, size_mb: float) -> Scenario:
    folder.mkdir(parents=True, exist_ok=True)
    orbit = {"EPOCH": "2027-01-04T00:00:00", "INCLINATION": 0.01, "MEAN_MOTION": 15.05, "ECCENTRICITY": 0}
    orbit |= {"RA_OF_ASC_NODE": math.degrees(gstime(sum(jday(2027, 1, 4, 0, 0, 0)))), "ARG_OF_PERICENTER": 0}
    row = [
        orbit | {"NORAD_CAT_ID": int(name), "MEAN_ANOMALY": lon, "BSTAR": 0}
        for name, lon in SATELLITES_DEG.items()
    ]
    (folder / "row.json").write_text(json.dumps(row))
    stations = "\n".join(
        f'  {{ name = "east-{lon}", lat = 0, lon = {lon}, antennas = 1, control = {json.dumps(i < 3)} }},'
        for i, lon in enumerate(STATIONS_DEG)
    )
    mbps = 8 * size_mb / AIRTIME_S
    (folder / "row.toml").write_text(FLEET.format(stations=stations, mbps=mbps))
    capture = {"id": "cap", "op": "capture", "lat": 0, "lon": TARGET_DEG, "size_mb": size_mb}
    job = {"key": "raw", "steps": [capture, {"id": "out", "op": "downlink", "inputs": ["cap"]}]}
    write_workload(folder / "workload.jsonl", [Submission(1, job)])
    return Scenario(folder / "row.toml", folder / "workload.jsonl", None, folder / "out")


def play(folder: Path, size_mb: float, speed: float) -> Result:
    scenario, peak_mb = write_inputs(folder, size_mb), defaultdict[str, float](float)
    with progress() as show:

        def on_status(status: RunStatus) -> None:
            show(status)
            for node, mb in _peak_memory_mb():
                peak_mb[node] = max(peak_mb[node], mb)

        drive(scenario, speed, on_status, aim=_MidTransfer(scenario.out, size_mb).aim)
    return Result(scenario.out, peak_mb)


class _MidTransfer:
    """Aims the faults by what has crossed so far. When that is depends on the plan and on the machine's speed."""

    def __init__(self, record: Path, size_mb: float) -> None:
        self._record, self._size_mb = record, size_mb
        self._has_blacked_out = self._has_killed = False

    def aim(self, now_s: float) -> Iterator[Fault]:
        if self._has_blacked_out and self._has_killed:
            return
        stored = [e for e in read_events(self._record / "events", ["stored"]) if e["from"] in SATELLITES_DEG]
        station = next((e["node"] for e in stored if e["node"] not in SATELLITES_DEG), None)
        if station and not self._has_blacked_out:
            self._has_blacked_out = True
            yield Fault(now_s, "blackout", station, for_s=30)
        sent_mb = sum({e["offset_mb"]: e["size_mb"] for e in stored}.values())
        if sent_mb >= self._size_mb / 3 and not self._has_killed:
            self._has_killed = True
            yield Fault(now_s, "reboot", CAMERA, for_s=10)


def _peak_memory_mb() -> Iterator[tuple[str, float]]:
    nodes = {*SATELLITES_DEG, *(f"east-{lon}" for lon in STATIONS_DEG)}
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.Error, OSError, KeyError):
            if (name := process.name()) in nodes:
                lines = Path(f"/proc/{process.pid}/status").read_text().splitlines()
                kib = dict(line.split(":", 1) for line in lines)["VmHWM"].split()[0]
                yield name, int(kib) * 1024 / 1e6


def events(record: Path) -> list[dict[str, Any]]:
    lines = (line for log in (record / "events").iterdir() for line in log.read_text().split("\n")[:-1])
    return sorted(map(json.loads, lines), key=lambda event: event["t"])


def crossings(record: Path) -> list[list[dict[str, Any]]]:
    """Return the `stored` events of pieces that came from a satellite, grouped into unbroken transfers."""
    runs: dict[tuple[str, str], list[list[dict[str, Any]]]] = defaultdict(list)
    for event in events(record):
        if event["event"] == "stored" and event["from"] in SATELLITES_DEG:
            earlier = runs[event["from"], event["node"]]
            if not earlier or event["t"] - earlier[-1][-1]["t"] > 5:
                earlier.append([])
            earlier[-1].append(event)
    return sorted((run for pair in runs.values() for run in pair), key=lambda run: run[0]["t"])


def print_timeline(record: Path) -> None:
    lines = [
        (e["t"], f"{e['node']}: {e['event']} {e.get('kind', '')} {e.get('phase', '')}")
        for e in events(record)
        if e["event"] in ("captured", "saved", "replanned", "delivered", "fault")
        or e.get("kind") == "overrun"
    ]
    for first, *rest in crossings(record):
        size_mb, took_s = sum(e["size_mb"] for e in rest), rest[-1]["t"] - first["t"] if rest else 0
        rate = f" in {took_s:.1f} s, at {8 * size_mb / took_s:.0f} Mbps" if took_s else ""
        lines.append(
            (first["t"], f"{first['from']} -> {first['node']}: {first['size_mb'] + size_mb:.0f} MB{rate}")
        )
    for time_s, line in sorted(lines):
        print(f"{time_s:6.1f} s  {line}")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("folder", type=Path)
    parser.add_argument("--size-mb", type=float, default=3000)
    parser.add_argument("--speed", type=float, default=1)


def run(args: argparse.Namespace) -> bool:
    result = play(args.folder, args.size_mb, args.speed)
    print_timeline(result.record)
    print("peak memory, MB:", {name: round(mb) for name, mb in sorted(result.peak_mb.items())})
    verdict = check(result.record)
    print(render(verdict))
    return not verdict.violations
