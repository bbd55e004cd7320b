"""`overfly run`: plays a workload and its faults on real processes, and leaves a record.

A run ends once every admitted job has ended and the satellites' stores are empty, or 12 mission hours after the last
job's start. The stores are inspected from outside, on the nodes' disks. The disks are in a folder beside the record,
together with an endpoints.json for other clients. That folder is deleted after the run, and so are empty logs.
"""

import asyncio
import shutil
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack

from msgspec.structs import replace

from overfly.aio.duties import start_duty
from overfly.imaging.registry import not_installed
from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.fleet_file import load_fleet, with_files_copied
from overfly.model.timeouts import BEAT_WALL_S
from overfly.processes.usage import Usage
from overfly.runs.record import EVENTS_FOLDER, Record
from overfly.runs.summary import Summary
from overfly.runtime.host.injector import Injector
from overfly.runtime.host.rotation import read_meters
from overfly.runtime.host.supervisor import Supervisor
from overfly.runtime.launch.clients import Clients
from overfly.runtime.launch.local import claim, deploy_locally, renew_credentials, until_signalled
from overfly.runtime.launch.up import publish_endpoints
from overfly.runtime.layout import Folders
from overfly.runtime.real_load import require_carried
from overfly.runtime.shipping.stock import published_plan
from overfly.workloads.changes import changes_to_play, versions_of
from overfly.workloads.faults import Fault, read_faults, read_variation
from overfly.workloads.scenario import RunStatus, Scenario
from overfly.workloads.workload import read_workload

Aim = Callable[[float], Iterable[Fault]]
"""Chooses further faults from what a run has shown so far. It is given the mission time, a few times a second."""


def run(
    scenario: Scenario,
    speed: float,
    on_status: Callable[[RunStatus], None],
    *,
    tls: bool = False,
    aim: Aim | None = None,
) -> Summary:
    """Play a scenario to its end and return its summary. Raises KeyboardInterrupt if a signal stops it."""
    with ExitStack() as held:
        return _Run(scenario, speed, on_status, held, tls, aim).play()


class _Run:
    def __init__(
        self,
        scenario: Scenario,
        speed: float,
        on_status: Callable[[RunStatus], None],
        held: ExitStack,
        tls: bool,
        aim: Aim | None,
    ):
        self._usage = Usage()
        self._on_status, self._aim, self._held = on_status, aim, held
        fleet = load_fleet(scenario.fleet_path)
        require_carried(fleet, speed, scenario.fleet_path)
        workload = read_workload(scenario.workload_path)
        changes, pooled_on = changes_to_play(scenario.changes_path, fleet), scenario.pooled_on(fleet)
        self._versions = versions_of(changes)
        self._roster = Almanac(self._versions).roster(fleet)
        faults = read_faults(scenario.faults_path, self._roster)

        out = scenario.out.absolute()
        self._folders = folders = Folders(out / "disks", out / EVENTS_FOLDER, out / "logs")
        deployment = deploy_locally(fleet, folders, held, tls=tls, stand_ins=True)
        deployment = replace(
            deployment, variation=read_variation(scenario.faults_path), changes=self._versions
        )
        claim(out, folders, held)
        self._record = Record.create(
            out, scenario.fleet_path, scenario.workload_path, scenario.faults_path, changes
        )
        for stale in (folders.work, folders.logs):
            shutil.rmtree(stale, ignore_errors=True)
        held.callback(self._tidy)
        self._fleet = with_files_copied(fleet, folders.work)
        deployment = replace(deployment, fleet=self._fleet)
        renew_credentials(deployment)

        self._supervisor = Supervisor(deployment, fleet.names, speed, 0.0)
        self._supervisor.will_govern()
        self._injector = Injector(self._supervisor, faults, self._record.events("_injector"))
        self._clients = Clients(deployment, workload, self._record, scenario.products, pooled_on)
        self._note = "starting the fleet"
        self._startup_s = self._end_s = self._speed = 0.0

    def play(self) -> Summary:
        if not until_signalled(self._play_with_pulses()):
            raise KeyboardInterrupt
        self._on_status(RunStatus(self._end_s, self._clients.tally, "writing the record"))
        contacts = published_plan(self._fleet, self._folders.contacts)
        contacts.almanac.set(self._versions)
        self._record.write_contacts(
            contacts.rows(0, self._end_s), read_meters([self._folders.work]), contacts
        )
        return self._record.finish(
            speed=self._speed,
            wall_s=self._usage.wall_s,
            cpu_s=self._usage.cpu_s,
            peak_memory_mb=self._usage.peak_memory_mb,
            startup_s=round(self._startup_s, 1),
            crashes=self._supervisor.crashes,
            stand_ins=not_installed(self._fleet.ops),
        )

    async def _play_with_pulses(self) -> None:
        pulses = start_duty(self._pulse())
        try:
            await self._play()
        finally:
            pulses.cancel()
            self._usage.stop_sampling()

    async def _play(self) -> None:
        clock = self._supervisor.clock
        async with self._supervisor.started(founding=True) as tasks:
            self._startup_s, self._note = self._usage.wall_s, ""
            publish_endpoints(self._supervisor.deployment, self._folders.work, self._held)
            self._usage.start_sampling()
            tasks.create_task(self._injector.play())
            if self._aim:
                tasks.create_task(self._inject_aimed(self._aim, tasks))
            clients = tasks.create_task(self._clients.play())
            self._supervisor.run_clock()
            began_wall_s = time.monotonic()
            await self._await_end()
            self._note = "asking once more for every job"
            self._clients.begin_last_round()
            await clients
            await self._await_end()  # A restart in the meantime may have brought deleted pieces back.
            self._speed = clock.now() / (time.monotonic() - began_wall_s)
        self._end_s = clock.now()

    async def _inject_aimed(self, aim: Aim, tasks: asyncio.TaskGroup) -> None:
        while True:
            await asyncio.sleep(BEAT_WALL_S)
            for fault in aim(self._supervisor.clock.now()):
                self._record.add_fault(fault)
                tasks.create_task(self._injector.inject(fault))

    async def _await_end(self) -> None:
        # The stores must be empty twice in a row, because a piece could move to a store that was already checked.
        empty = 0
        while empty < 2 and self._supervisor.clock.now() < self._clients.limit_s:
            await asyncio.sleep(BEAT_WALL_S)
            if self._clients.settled:
                self._note = "waiting for the stores to empty"
                empty = empty + 1 if await self._stores_are_empty() else 0

    async def _stores_are_empty(self) -> bool:
        for satellite in self._roster.satellites:
            await asyncio.sleep(0)
            if self._injector.may_hold_pieces(satellite.name):
                return False
        return True

    async def _pulse(self) -> None:
        while True:
            self._on_status(RunStatus(self._supervisor.clock.now(), self._clients.tally, self._note))
            await asyncio.sleep(BEAT_WALL_S)

    def _tidy(self) -> None:
        shutil.rmtree(self._folders.work, ignore_errors=True)
        for log in self._folders.logs.glob("*.log"):
            if not log.stat().st_size:
                log.unlink()
