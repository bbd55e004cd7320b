"""Injects the faults of a fault file into one host's nodes, with real kills, stops, erased folders and flipped bytes.

- A fault's `begin` event is logged once it has taken effect, and `end` just before it is lifted.
- A `miss` or `corrupt` fault is armed at its scheduled time, and ends once it has hit a contact or a stored blob, which
  may be never.
- A rollback needs an earlier state of the disk, so the disk is copied at that time, as a crash would have left it. A
  station is stopped for the copy, and so is the clock. A satellite would mistake being stopped for a pause fault, so
  its disk is copied while it runs, and it is stopped only if that copy fails.
- Every host of a fleet is given the whole file. It injects the faults of its own nodes, and every isolation.
"""

import asyncio
import contextlib
import os
import random
import shutil
import signal
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Sequence
from functools import partial
from pathlib import Path

import psutil

from overfly.aio.bridge import awaited
from overfly.model.ports import PARTS, PIECES, PRODUCTS, sleep
from overfly.model.timeouts import REST_WALL_S
from overfly.runs.events import EventLog, read_event_file
from overfly.runtime.host.supervisor import Supervisor
from overfly.runtime.node.disk import copy_synced, corrupt, damage, holds
from overfly.workloads.faults import Fault


class Injector:
    def __init__(self, supervisor: Supervisor, faults: Sequence[Fault], events: EventLog) -> None:
        self._supervisor = supervisor
        self._folders = supervisor.deployment.folders
        self._link_faults = supervisor.link_faults
        joiners = (node for one in supervisor.deployment.changes if one.nodes for node in one.nodes.joining)
        self._own = {*supervisor.names, *joiners}
        self._faults = {n: f for n, f in enumerate(faults) if f.node in self._own or f.kind == "isolate"}
        self._begun: set[Fault] = set()
        self._events = events
        self._turn: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._at_disk: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._gone_for_good: set[str] = set()
        self._rolled_back: set[str] = set()
        self._paused: set[str] = set()
        self._isolated: list[tuple[str, ...]] = []
        self._chance = random.Random(0)

    async def resume(self) -> None:
        """Pick up the fault schedule after the host has started late or restarted.

        Faults that are over are skipped, and nodes that a fault in progress had killed are kept down.
        """
        phases = {
            (event["at"], event["kind"], event["node"]): event["phase"]
            for event in read_event_file(self._events.path, ("fault",))
        }
        now_s = self._supervisor.clock.now()
        for number, fault in list(self._faults.items()):
            node = fault.node or fault.nodes[0]
            phase = phases.get((fault.at, fault.kind, node))
            over = fault.for_s is not None and fault.at + fault.for_s <= now_s
            if phase == "end" or over:
                del self._faults[number]
                if phase == "begin":
                    self._log(fault, "end")
            elif phase == "begin":
                self._begun.add(fault)
                if fault.kind in ("reboot", "dropout", "rollback", "damage"):
                    await self._supervisor.kill(node)

    async def play(self) -> None:
        """Inject each fault at its time."""
        async with asyncio.TaskGroup() as tasks:
            for number, fault in self._faults.items():
                tasks.create_task(self._play(fault, self._folders.snapshots / str(number)))

    async def inject(self, fault: Fault) -> None:
        """Inject a fault that is not in the file, at its time."""
        number = max(self._faults, default=-1) + 1
        self._faults[number] = fault
        await self._play(fault, self._folders.snapshots / str(number))

    def may_hold_pieces(self, node: str) -> bool:
        """Return whether a node's disk may hold pieces. A node that is down for good counts as empty.

        What a rolled-back node holds is known only once it has started again.
        """
        if node in self._gone_for_good:
            return False
        unknown = node in self._rolled_back or self._at_disk[node].locked()
        return unknown or holds(self._folders.node(node), PIECES)

    async def _play(self, fault: Fault, snapshot: Path) -> None:
        node = fault.node or fault.nodes[0]
        if fault.age_s is not None and fault not in self._begun:
            await self._until(fault.at - fault.age_s)
            await self._copy_disk(node, snapshot)
        await self._until(fault.at)
        if fault.kind == "isolate":
            await self._isolate(fault)
        elif fault.kind == "miss":
            self._log(fault, "begin")
            async with self._turn[f"miss {node}"]:
                self._link_faults.arm_miss(node)
                await self._strike(fault, partial(self._link_faults.struck, node))
        elif fault.kind == "corrupt":
            self._log(fault, "begin")
            await self._strike(fault, partial(self._corrupt, node))
        else:
            # One fault may begin at the very time that the one before it ends.
            async with self._turn[node]:
                if fault.kind == "pause":
                    await self._pause(fault, node)
                elif fault.kind == "blackout":
                    await self._black_out(fault, node)
                else:
                    await self._kill(fault, node, snapshot)

    async def _kill(self, fault: Fault, node: str, snapshot: Path) -> None:
        folder = self._folders.node(node)
        async with self._at_disk[node]:
            await self._supervisor.kill(node)
            self._log(fault, "begin")
            await self._supervisor.gone(node)
            if fault.kind != "reboot" and folder.exists() and fault not in self._begun:
                harm = partial(damage, chance=self._chance) if fault.kind == "damage" else shutil.rmtree
                await asyncio.to_thread(harm, folder)
            if fault.kind == "rollback":
                self._rolled_back.add(node)
                if snapshot.exists():
                    snapshot.rename(folder)
        await self._await_end(fault)
        async with self._at_disk[node]:
            await self._supervisor.revive(node)
        self._rolled_back.discard(node)

    async def _pause(self, fault: Fault, node: str) -> None:
        self._paused.add(node)
        self._supervisor.signal(node, signal.SIGSTOP)
        self._log(fault, "begin")
        await self._await_end(fault)
        async with self._at_disk[node]:
            self._paused.discard(node)
            self._supervisor.signal(node, signal.SIGCONT)

    async def _black_out(self, fault: Fault, node: str) -> None:
        self._link_faults.set_blackout(node, True)
        self._log(fault, "begin")
        await self._await_end(fault)
        self._link_faults.set_blackout(node, False)

    async def _isolate(self, fault: Fault) -> None:
        self._isolated.append(fault.nodes)
        self._link_faults.set_isolated(*self._isolated)
        self._log(fault, "begin")
        await self._await_end(fault)
        self._isolated.remove(fault.nodes)
        self._link_faults.set_isolated(*self._isolated)

    async def _await_end(self, fault: Fault) -> None:
        """Wait until it is time to lift the fault, which may be never."""
        if fault.for_s is None:
            self._gone_for_good.update([fault.node] if fault.node else [])
            await asyncio.Event().wait()
        else:
            await self._until(fault.at + fault.for_s)
            self._log(fault, "end")

    async def _strike(self, fault: Fault, strikes: Callable[[], bool]) -> None:
        """Poll `strikes` until it returns True, which means that `fault` has done its harm, and then log its end."""
        await asyncio.sleep(2 * REST_WALL_S)
        while not strikes():
            await asyncio.sleep(2 * REST_WALL_S)
        self._log(fault, "end")

    def _corrupt(self, node: str) -> bool:
        if self._at_disk[node].locked():
            return False
        return corrupt(self._folders.node(node), (PIECES, PRODUCTS, PARTS), self._chance)

    async def _copy_disk(self, node: str, snapshot: Path) -> None:
        folder = self._folders.node(node)
        is_station = self._supervisor.deployment.fleet.is_station(node)
        async with self._at_disk[node]:
            if folder.exists() and (is_station or not await asyncio.to_thread(copy_synced, folder, snapshot)):
                async with self._stopped(node, large=is_station):
                    await asyncio.to_thread(shutil.copytree, folder, snapshot, dirs_exist_ok=True)

    @contextlib.asynccontextmanager
    async def _stopped(self, node: str, *, large: bool) -> AsyncIterator[None]:
        async with self._supervisor.clock_held() if large else contextlib.nullcontext():
            self._supervisor.signal(node, signal.SIGSTOP)
            try:
                while _still_runs(self._supervisor.pid(node), children=large):
                    await asyncio.sleep(0.001)
                    self._supervisor.signal(node, signal.SIGSTOP)
                yield
            finally:
                if node not in self._paused:
                    self._supervisor.signal(node, signal.SIGCONT)

    async def _until(self, time_s: float) -> None:
        clock = self._supervisor.clock
        await awaited(sleep(clock, time_s - clock.now()))

    def _log(self, fault: Fault, phase: str) -> None:
        node = fault.node or fault.nodes[0]
        if node in self._own and not (phase == "begin" and fault in self._begun):
            self._events.write(self._supervisor.clock.now(), node, "fault", fault.line() | {"phase": phase})


def _still_runs(pid: int | None, *, children: bool) -> bool:
    """Return whether any thread of the process `pid` has yet to stop after SIGSTOP. A thread first finishes any write.

    Child processes, such as etcd, are checked only if `children` is set, because finding them is slow. Those in another
    process group, as a plug-in's are, did not get the signal and do not write to the node's disk.
    """
    if pid is None:
        return False
    try:
        node = psutil.Process(pid)
        family = [node, *node.children(recursive=True)] if children else [node]
        family = [process for process in family if os.getpgid(process.pid) == pid]
        threads = [thread for process in family for thread in process.threads()]
        return any(psutil.Process(thread.id).status() not in ("stopped", "zombie") for thread in threads)
    except (psutil.NoSuchProcess, ProcessLookupError):
        return True
