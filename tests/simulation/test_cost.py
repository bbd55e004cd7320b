"""What a job costs the satellites, in counts that their processor time follows. `journal/packs.md` has the prices.

A change that passes a budget has made every job dearer. Raise one only together with a measurement on real processes.
"""

from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from overfly.model.messaging.bundles import ControlBundle, CustodySignal, DataBundle
from overfly.satellite.core import SatelliteCore
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.machine import Machine
from overfly.workloads.generate import make_churn, make_workload
from tests.swarm.trial import Trial

JOBS, HOURS = 24, 3
BUDGETS = {
    "rows written": 375,
    "rows read": 945,
    "rows deleted": 230,
    "syncs": 285,
    "timers": 290,
    "wake-ups": 975,
    "control bundles": 175,
    "pieces": 205,
    "signals": 220,
}
"""For each job, on all satellites together. Each is about a quarter above what was counted.

A wake-up is a moment at which a satellite has a timer due, a bundle, or a contact's start or end. A real radio adds its
rounds, which `tests/runtime/radio/test_wake_ups.py` counts.
"""
_BUNDLES = {ControlBundle: "control bundles", DataBundle: "pieces", CustodySignal: "signals"}
_ROWS = {"put": "rows written", "get": "rows read", "label": "rows read", "delete": "rows deleted"}


def test_a_job_stays_within_its_budgets(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    trial, counts = Trial(tmp_path, "dense", make_workload(1, JOBS, 1, max_lat_deg=50)), Counter[str]()
    machines, satellites = trial.world.machines, [it.name for it in trial.world.fleet.satellites]
    unsynced, woken = set[MemoryDisk](), set[tuple[str, float]]()

    def watch(owner: type, name: str, note: Callable[..., object]) -> None:
        method = getattr(owner, name)

        def watched(*args: Any, **named: Any) -> Any:
            note(*args)
            return method(*args, **named)

        monkeypatch.setattr(owner, name, watched)

    def note_row(disk: MemoryDisk, what: str) -> None:
        if any(machines[name].disk is disk for name in satellites):
            counts[what] += 1
            unsynced.update([] if what == "rows read" else [disk])

    def note_sync(disk: MemoryDisk) -> None:
        counts["syncs"] += disk in unsynced
        unsynced.discard(disk)

    for name, what in _ROWS.items():
        watch(MemoryDisk, name, lambda disk, *_, what=what: note_row(disk, what))
    watch(MemoryDisk, "sync", note_sync)
    watch(Machine, "at", lambda machine, *_: counts.update(["timers"] * (machine.name in satellites)))
    watch(SatelliteCore, "receive", lambda _core, _peer, bundle: counts.update([_BUNDLES[type(bundle)]]))
    watch(Machine, "at", lambda machine, time_s, _: woken.add((machine.name, max(time_s, machine.now()))))
    for name in ("receive", "link_up", "link_down"):
        watch(SatelliteCore, name, lambda core, *_: woken.add((core.host.name, core.host.now())))
    for fault in make_churn(trial.world.fleet, 1, HOURS):
        trial.inject(fault)
    trial.world.timeline.run_until(HOURS * 3600)

    assert sum(event["event"] == "delivered" for event in trial.events) == JOBS
    counts["wake-ups"] = sum(name in satellites and time_s <= HOURS * 3600 for name, time_s in woken)
    each = {what: round(counts[what] / JOBS) for what in BUDGETS}
    assert all(0 < each[what] <= most for what, most in BUDGETS.items()), each
