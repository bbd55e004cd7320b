"""A small record that keeps every promise, written by hand, for tests to break.

24 satellites ring the equator, 15° apart, drifting east at 0.0586° a second. `e-000` is over the stations
at 300 s, and `e-001` over the target at 152 s. The one job goes like this:

     10  submitted and booked; its command goes up to e-000 and across to e-001
    145  e-001 captures 1,000 MB, and sends both halves to e-000
    210  e-000 masks the clouds
    320  the product reaches alpha, then beta, and is delivered; at 340 the satellites let go
"""

import gzip
import hashlib
import json
from functools import cache
from pathlib import Path
from typing import Any

from overfly.audit.check import check
from overfly.audit.verdict import Rule, Verdict
from overfly.imaging.imager import Imager
from overfly.imaging.raster import Shot
from overfly.model.fleets.fleet_file import parse_fleet

Line = dict[str, Any]

CAMERA, WORKER, SPARE = "e-001", "e-000", "e-023"
TARGET_LON = -79.5
FLEET = """
name = "Ring"
epoch = 2027-01-04T00:00:00Z
shell = [{ name = "e", altitude_km = 550, inclination_deg = 0.0, satellites = 24, planes = 1, phasing = 0 }]
station = [
  { name = "alpha", lat = 0.0, lon = -85.8, antennas = 1, control = true },
  { name = "beta", lat = 1.0, lon = -85.8, antennas = 1, control = true },
  { name = "gamma", lat = 50.0, lon = 10.0, antennas = 1, control = true },
]
satellite = { storage_mb = 8000, max_off_nadir_deg = 40, capture_s = 15 }
ground_link = { min_elevation_deg = 10, down_mbps = 400, up_mbps = 2, repoint_s = 30 }
op = { cloud_mask = { mb_per_s = 40, output_ratio = 0.6 } }

[crosslink]
terminals = 2
max_range_km = 3000
min_grazing_km = 80
full_rate_km = 1300
max_mbps = 400
min_mbps = 10
min_window_s = 120
max_window_s = 600
repoint_s = 10
"""


@cache
def product_sha256(fleet: str = FLEET) -> str:
    imager = Imager(parse_fleet(fleet, Path()))
    raw = imager.capture(Shot(CAMERA, 0.0, TARGET_LON, 145.0, 5.0, 90.0), 1000, product=False)
    return hashlib.sha256(imager.compute("cloud_mask", [raw], 600, product=True)).hexdigest()


class Draft:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.fleet = FLEET
        self.job: Line = {
            "key": "j",
            "steps": [
                {"id": "cap", "op": "capture", "lat": 0.0, "lon": TARGET_LON, "size_mb": 1000},
                {"id": "mask", "op": "cloud_mask", "inputs": ["cap"]},
                {"id": "out", "op": "downlink", "inputs": ["mask"]},
            ],
        }
        self.workload: list[Line] = [{"at": 10, "job": self.job}]
        self.contacts: list[list[Any]] = [
            [WORKER, CAMERA, 50, 500, 200, 0.1],
            [WORKER, SPARE, 50, 500, 200, 0],
            [WORKER, "alpha", 80, 200, 400, 0.1],
            [WORKER, "alpha", 300, 500, 400, 0.1],
        ]
        self.summary: Line = {
            **{"jobs": 1, "admitted": 1, "refused": 0, "delivered": 1, "failed": 0, "late": 0},
            **dict.fromkeys(("wait_p50_s", "wait_p95_s", "wait_p99_s"), 315),
            **dict.fromkeys(("plan_ms_p50", "plan_ms_p99", "speed", "wall_s", "cpu_s", "peak_memory_mb"), 1),
        }
        self.faults: list[Line] = []
        self.events: list[Line] = []
        self.history: list[Line] = []
        self._write_events()

    def _write_events(self) -> None:
        for node in (CAMERA, WORKER, SPARE, "alpha", "beta", "gamma"):
            self.log(0, node, "started")
        self.call(10, "submit", 201, status="accepted")
        self.log(10.5, "alpha", "booked", job="j", nodes=[CAMERA, WORKER, "alpha"])
        self.log(10.5, "alpha", "planned", job="j", ms=1)
        self.log(81, WORKER, "ordered", job="j")
        self.log(82, CAMERA, "ordered", job="j")
        self.output(160, CAMERA, "captured", "cap", start=145.0, off_nadir_deg=5.0, azimuth_deg=90.0)
        self.stored(160, CAMERA, "cap")
        self.stored(185, WORKER, "cap", CAMERA, size_mb=500)
        self.stored(205, WORKER, "cap", CAMERA, offset_mb=500, size_mb=500)
        self.output(206, CAMERA, "saved", "cap")
        self.call(220, "status", 200, status="processing")
        self.output(235, WORKER, "computed", "mask", start=210, inputs={"cap": 1})
        self.stored(235, WORKER, "mask")
        self.stored(320, "alpha", "mask", WORKER)
        self.stored(321, "beta", "mask", "alpha")
        self.log(325, "alpha", "delivered", job="j", attempts={"cap": 1, "mask": 1}, sha256=product_sha256())
        for node, step in ((CAMERA, "cap"), (WORKER, "cap"), (WORKER, "mask")):
            self.piece(340, node, "released", step)
        self.call(400, "status", 200, status="delivered")
        self.call(410, "product", 200, sha256=product_sha256())
        self.call(600, "status", 200, status="delivered")

    def log(self, t: float, node: str, event: str, **fields: object) -> None:
        self.events.append({"t": t, "node": node, "event": event, **fields})

    def output(self, t: float, node: str, event: str, step: str, **fields: object) -> None:
        self.log(t, node, event, **{"job": "j", "step": step, "attempt": 1, **fields})

    def piece(self, t: float, node: str, event: str, step: str, **fields: object) -> None:
        self.output(
            t, node, event, step, **{"offset_mb": 0, "size_mb": 1000 if step == "cap" else 600, **fields}
        )

    def stored(self, t: float, node: str, step: str, source: str | None = None, **fields: object) -> None:
        self.piece(t, node, "stored", step, **{"from": source, **fields})

    def call(self, sent: float, call: str, code: int | None, **fields: object) -> None:
        client = f"client-{len(self.history)}"
        line = {
            "client": client,
            "call": call,
            "key": "j",
            "site": "beta",
            "sent": sent,
            "returned": sent + 1,
        }
        self.history.append({**line, "code": code, **fields})

    def fault(self, at: float, kind: str, node: str, for_s: float | None = None, **fields: object) -> None:
        """With its events, and the restart that follows a kill."""
        line = {"at": at, "kind": kind, **({"for_s": for_s} if for_s else {}), **fields}
        self.faults.append(line if kind == "isolate" else {**line, "node": node})
        self.log(at, node, "fault", phase="begin", **line)
        if for_s:
            self.log(at + for_s, node, "fault", phase="end", **line)
            if kind in ("reboot", "dropout", "rollback", "damage"):
                self.log(at + for_s + 1, node, "started")

    def strike(self, at: float, kind: str, node: str, struck_s: float) -> None:
        self.fault(at, kind, node)
        self.log(struck_s, node, "fault", phase="end", at=at, kind=kind)

    def event(self, event: str, **fields: object) -> Line:
        """The first that matches."""
        return next(line for line in self.events if line["event"] == event and fields.items() <= line.items())

    def drop(self, event: str, **fields: object) -> None:
        self.events.remove(self.event(event, **fields))

    def postpone(self, after_s: float, by_s: float) -> None:
        """Move what happens on the ground, and the clean-up, to later."""
        for line in self.events:
            line["t"] += by_s * (line["t"] > after_s)
        for call in self.history:
            if call["sent"] > after_s:
                call.update(sent=call["sent"] + by_s, returned=call["returned"] + by_s)
        self.summary |= dict.fromkeys(("wait_p50_s", "wait_p95_s", "wait_p99_s"), 315 + by_s)

    def write(self) -> Path:
        (self.folder / "events").mkdir(exist_ok=True)
        (self.folder / "fleet.toml").write_text(self.fleet)
        (self.folder / "summary.json").write_text(json.dumps(self.summary))
        (self.folder / "workload.jsonl.gz").write_bytes(gzip.compress(_jsonl(self.workload, "at").encode()))
        (self.folder / "faults.jsonl").write_text(_jsonl(self.faults, "at"))
        (self.folder / "history.jsonl").write_text(_jsonl(self.history, "returned"))
        (self.folder / "events" / "all.jsonl").write_text(_jsonl(self.events, "t"))
        rows = [
            "a,b,start_s,end_s,mbps,control_mb,added_s,hail",
            *(",".join(map(str, row)) for row in self.contacts),
        ]
        (self.folder / "contacts.csv").write_text("\n".join(rows) + "\n")
        return self.folder

    def verdict(self) -> Verdict:
        return check(self.write())

    def passes(self) -> Verdict:
        verdict = self.verdict()
        assert verdict.ok, list(map(str, verdict.violations))
        return verdict

    def breaks(self, rule: Rule, saying: str, *, also: tuple[Rule, ...] = ()) -> None:
        """That rule is broken, with those words, and no other but `also`."""
        verdict = self.verdict()
        told = list(map(str, verdict.violations))
        assert not verdict.ok
        assert any(v.rule is rule and saying in v.message for v in verdict.violations), told
        assert set(verdict.counts) == {rule, *also}, told


def _jsonl(lines: list[Line], time: str) -> str:
    return "".join(json.dumps(line) + "\n" for line in sorted(lines, key=lambda line: line[time]))
