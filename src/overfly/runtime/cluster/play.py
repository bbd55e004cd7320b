"""`overfly play`: plays a workload against a running cluster, and writes the clients' part of a record.

Each job is submitted at its mission time, or at once if that has passed. Clients cannot inspect the satellites'
storage, so once every job has ended they wait `linger_s` for it to empty. `overfly check` later verifies that it did.
"""

import asyncio
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from overfly.model.timeouts import BEAT_WALL_S
from overfly.runs.record import EVENTS_FOLDER, Record
from overfly.runtime.clock import MissionClock
from overfly.runtime.cluster.credentials import FLEET, HostBundle
from overfly.runtime.cluster.host import follow_wall_clock
from overfly.runtime.launch.clients import Clients
from overfly.runtime.launch.local import raise_file_limit, until_signalled
from overfly.runtime.layout import Deployment, Folders
from overfly.workloads.scenario import RunStatus, Tally
from overfly.workloads.workload import read_workload


def play(
    bundle_folder: Path,
    workload_path: Path,
    out: Path,
    linger_s: float,
    on_status: Callable[[RunStatus], None],
) -> Tally:
    """Submit a workload to a running cluster, follow its jobs to their end, and return the clients' tally.

    Raises KeyboardInterrupt if a signal stops it.
    """
    bundle, workload = HostBundle.open(bundle_folder), read_workload(workload_path)
    raise_file_limit()

    async def pulse_until(done: Callable[[], bool], note: str) -> None:
        while not done():
            on_status(RunStatus(clock.now(), clients.tally, note))
            await asyncio.sleep(BEAT_WALL_S)

    async def attend() -> None:
        async with asyncio.TaskGroup() as tasks:
            following = tasks.create_task(follow_wall_clock(clock, bundle.cluster))
            await asyncio.sleep(0)
            await pulse_until(lambda: clock.now() > 0, "waiting for mission time to start")
            playing = tasks.create_task(clients.play())
            await pulse_until(lambda: clients.settled or clock.now() >= clients.limit_s, "")
            until_s = min(clock.now() + linger_s, clients.limit_s)
            await pulse_until(lambda: clock.now() >= until_s, "giving the stores time to empty")
            clients.begin_last_round()
            await pulse_until(playing.done, "asking once more for every job")
            following.cancel()

    with tempfile.TemporaryDirectory() as temporary:
        folders = Folders(Path(temporary), out / EVENTS_FOLDER, Path(temporary))
        layout = bundle.cluster.layout(bundle.fleet)
        deployment = Deployment(bundle.fleet, layout, folders, bundle.token, Path(), 0, bundle.credentials)
        clock = MissionClock.create(
            folders.clock, bundle.cluster.speed, max(0, bundle.cluster.mission_s(time.time()))
        )
        record = Record.create(out, bundle.folder / FLEET, workload_path, None)
        clients = Clients(deployment, workload, record, None)
        finished = until_signalled(attend())
    record.close()
    if not finished:
        raise KeyboardInterrupt
    return clients.tally
