"""Starts the sites, the sky and the clients, and runs their clock."""

import asyncio
import mmap
import os
import shutil
import signal
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from unittest.mock import patch

import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.harness import ROOT
from benchmarks.peak import TABLES, Peak
from benchmarks.stage.direction import Backstage, Direction
from benchmarks.stage.sky import NOT_READY, Sky
from overfly.model.errors import OverflyError
from overfly.processes.forks import fork
from overfly.runs.events import read_events
from overfly.runs.record import Record
from overfly.runtime.host.supervisor import Supervisor
from overfly.runtime.launch.clients import Clients
from overfly.runtime.launch.local import deploy_locally, renew_credentials
from overfly.runtime.layout import Folders
from overfly.runtime.supervision import signal_group

_LOOK_WALL_S, _SAMPLE_WALL_S = 0.03, 2
_SLACK_S, _SLACK_WALL_S = 2, 0.15
"""The clock stands once it is ahead of the sky by both of these together."""
_CORES_TO_SPARE_ONE = 4


def play(peak: Peak, direction: Direction, out: Path) -> None:
    folders = Folders(out / "disks", out / "record" / "events", out / "logs")
    for earlier in (out / "stage", out / "record", folders.work, folders.logs):
        shutil.rmtree(earlier, ignore_errors=True)
    (out / "stage").mkdir(parents=True)
    record = Record.create(out / "record", peak.path, *peak.write(out / "stage"))
    peak.contacts()
    folders.work.mkdir()
    folders.contacts.symlink_to(TABLES)
    with ExitStack() as held:
        held.callback(shutil.rmtree, folders.work)
        local = deploy_locally(peak.fleet, folders, held)
        deployment = replace(local, planner_workers=direction.planners, is_in_cluster=True)
        renew_credentials(deployment)
        socket = Path(held.enter_context(tempfile.TemporaryDirectory()), "sky")
        backstage = Backstage(str(out / "stage"), str(socket), direction, _spare_a_core(held))
        held.enter_context(patch.dict(os.environ, backstage.as_environment(), PYTHONPATH=str(ROOT)))
        fastest = max(speed for _, speed in direction.speeds)
        supervisor = Supervisor(deployment, peak.fleet.sites, fastest, 0, "benchmarks.stage.sites")
        supervisor.clock.set_pace(direction.speed_at(0))
        sky_s = memoryview(mmap.mmap(-1, 8)).cast("d")
        sky_s[0] = NOT_READY
        sky = Sky(deployment, record, peak.faults, direction.partitions)
        pid = fork("overfly sky", partial(sky.run, backstage.sky, sky_s))
        held.callback(signal_group, pid, signal.SIGKILL)
        while sky_s[0] == NOT_READY:
            _check_alive(pid)
            time.sleep(_LOOK_WALL_S)
        clients = Clients(deployment, peak.jobs, record, None)
        uvloop.run(_keep_time(supervisor, clients, backstage, sky_s, pid))


def _spare_a_core(held: ExitStack) -> int | None:
    """Keep one core free for the leader. Beside its planners it would wait for a core as long as it runs."""
    if len(cores := os.sched_getaffinity(0)) < _CORES_TO_SPARE_ONE:
        return None
    held.callback(os.sched_setaffinity, 0, cores)
    os.sched_setaffinity(0, cores - {max(cores)})
    return max(cores)


def _check_alive(sky: int) -> None:
    if os.waitpid(sky, os.WNOHANG)[0]:
        raise OverflyError("the sky has ended; its traceback is above")


async def _keep_time(
    supervisor: Supervisor, clients: Clients, backstage: Backstage, sky_s: memoryview, sky: int
) -> None:
    clock, direction, kill_s = supervisor.clock, backstage.direction, backstage.direction.kill_leader_s
    held_wall_s = sampled_wall_s = 0.0
    async with supervisor.started(founding=True) as tasks:
        tasks.create_task(clients.play())
        while (now_s := clock.now()) < direction.until_s:
            speed, looked_wall_s = direction.speed_at(now_s), time.monotonic()
            if looked_wall_s > sampled_wall_s + _SAMPLE_WALL_S:
                _check_alive(sky)
                sampled_wall_s = looked_wall_s
                backstage.append("samples", _sample(now_s, held_wall_s))
            is_held = now_s - sky_s[0] > _SLACK_S + _SLACK_WALL_S * speed
            clock.renew()
            clock.set_pace(speed)
            clock.run(0 if is_held else speed)
            await asyncio.sleep(_LOOK_WALL_S)
            held_wall_s += is_held * (time.monotonic() - looked_wall_s)
            if kill_s is not None and now_s > kill_s:
                kill_s, elections = None, read_events(supervisor.deployment.folders.events, ("elected",))
                await supervisor.kill(max(elections, key=lambda event: event["t"])["node"])
                backstage.append("kills", {"t": clock.now()})
        backstage.append("samples", _sample(clock.now(), held_wall_s))


def _sample(now_s: float, held_wall_s: float) -> dict[str, object]:
    """Return the time, and the processor time of every process so far."""
    wall_s, cpu_s = time.time(), Counter({"clients#0": time.process_time()})
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.Error):
            cpu_s[f"{process.name()}#{process.pid}"] = sum(process.cpu_times()[:2])
    return {"t": now_s, "wall_s": wall_s, "held_wall_s": held_wall_s, "cpu_s": cpu_s}
