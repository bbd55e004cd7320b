"""The injector on a stand-in for a station: a process with children."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import psutil
import uvloop

from overfly.runs.events import EventLog
from overfly.runtime.clock import MissionClock
from overfly.runtime.host.injector import Injector
from overfly.runtime.layout import Folders
from overfly.workloads.faults import Fault
from tests.fleets import small

WITH_A_PLUG_IN = (
    "import subprocess as s; child = s.Popen(['sleep', '999'], process_group=0); print(); child.wait()"
)


def test_the_disk_of_a_station_that_runs_a_plug_in_is_copied_for_a_rollback(tmp_path: Path) -> None:
    """A plug-in has a process group of its own, so it does not stop with the station."""
    name, folders = small().sites[0], Folders(tmp_path, tmp_path, tmp_path)
    folders.node(name).mkdir(parents=True)
    command = [sys.executable, "-uc", WITH_A_PLUG_IN]

    async def scenario(pid: int) -> None:
        went_on = asyncio.Event()

        def send(_: str, number: signal.Signals) -> None:
            os.killpg(pid, number)
            if number == signal.SIGCONT:
                went_on.set()

        supervisor = SimpleNamespace(
            deployment=SimpleNamespace(changes=(), folders=folders, fleet=small()),
            link_faults=None,
            names=[name],
            clock=MissionClock(1),
            clock_held=contextlib.nullcontext,
            signal=send,
            pid=lambda _: pid,
        )
        faults = [Fault(100, "rollback", name, for_s=60, age_s=100)]
        with contextlib.closing(EventLog(tmp_path / "events.jsonl")) as events:
            playing = asyncio.create_task(Injector(supervisor, faults, events).play())
            await asyncio.wait_for(went_on.wait(), 60)
            playing.cancel()

    with subprocess.Popen(command, stdout=subprocess.PIPE, start_new_session=True) as station:
        station.stdout.readline()
        try:
            uvloop.run(scenario(station.pid))
        finally:
            for process in (*psutil.Process(station.pid).children(), station):
                process.kill()
    assert (folders.snapshots / "0").exists()
