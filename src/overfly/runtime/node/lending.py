"""Lets a leader whose planner workers are all busy borrow more from the other control sites.

- A loan is one connection between the two sites, with one new worker at its far end. The lender only forwards bytes, so
  a borrowed worker gets the same messages as a local one: all reservations, and then every change, in order.
- The worker's replica of the ledger therefore cannot miss a change: any failure that would lose one also ends the
  connection, and the worker with it.
- The leader checks and commits every proposed plan itself, and asks another worker if one is lost. So a lender that
  is dead, frozen, slow or cut off can cost only time.
- Nothing is borrowed from a site on the same host, since that site shares the same cores. Only a leader that can
  start no worker of its own borrows from any site.
"""

import asyncio
import contextlib
import itertools
import socket
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Sequence

from overfly.aio.rpc import Channel, Streams
from overfly.model.timeouts import CALL_WALL_S, FROZEN_WALL_S, SAMPLE_WALL_S
from overfly.runtime.layout import Deployment
from overfly.runtime.node.frozen import until_frozen
from overfly.runtime.node.planners import PlannerPool, Report, Worker, kill, start_worker

IDLE_WALL_S = 3 * FROZEN_WALL_S
"""How long a borrowed worker may be idle before it is given back. Even an idle one is sent every ledger change."""

_SAMPLES = 10
_BUSY_SHARE = 0.5
"""More workers are borrowed if every worker was busy in at least this share of the last `_SAMPLES` samples."""
_CHUNK_BYTES = 2**18


def lenders(deployment: Deployment, site: str) -> list[str]:
    """Return the sites that `site` may borrow from: one control site on each other host."""
    hosts = deployment.layout.hosts
    return list(
        {hosts[other]: other for other in deployment.fleet.sites if hosts[other] != hosts[site]}.values()
    )


class Borrower:
    """Adds borrowed workers to a pool while it is busy, and gives them back when they are idle."""

    def __init__(
        self,
        pool: PlannerPool,
        call: Callable[[str], Awaitable[Streams]],
        hears: Callable[[str], bool],
        log: Callable[..., None],
    ) -> None:
        self._pool, self._call, self._hears, self._log = pool, call, hears, log
        self._loans: Counter[str] = Counter()

    async def run(self, sites: Sequence[str], max_workers: int) -> None:
        """Borrow one more worker from each reachable site whenever the pool stays busy, up to `max_workers` in all."""
        async with asyncio.TaskGroup() as loans:
            while sites and max_workers > 0:
                if await self._busy_share() >= _BUSY_SHARE:
                    heard = sorted(filter(self._hears, sites), key=self._loans.__getitem__)
                    for site in heard[: max_workers - self._loans.total()]:
                        self._loans[site] += 1
                        loans.create_task(self._borrow(site))

    async def stand_by(self, sites: Sequence[str]) -> None:
        """Borrow a worker from one of `sites` in turn, whenever the pool has been left without any."""
        stranded = 0
        for site in itertools.cycle(sites):
            await asyncio.sleep(SAMPLE_WALL_S)
            stranded = stranded + 1 if self._pool.is_stranded else 0
            if stranded >= _SAMPLES and self._hears(site):
                self._loans[site] += 1
                await self._borrow(site)

    async def _busy_share(self) -> float:
        saturated = 0
        for _ in range(_SAMPLES):
            await asyncio.sleep(SAMPLE_WALL_S)
            saturated += self._pool.saturated
        return saturated / _SAMPLES

    async def _borrow(self, site: str) -> None:
        if channel := await self._ask(site):
            worker = Worker(channel, channel.close, site)
            self._log("planner_borrowed", lender=site)
            watching = asyncio.create_task(self._watch(worker, site))
            await self._pool.use_borrowed(worker)
            watching.cancel()
            self._log("planner_returned", lender=site)
        self._loans[site] -= 1

    async def _ask(self, site: str) -> Channel[Report] | None:
        """Ask a site for a worker. Return None if it has none to spare, or does not answer."""
        try:
            channel = Channel[Report](await self._call(site), Report)
        except OSError:
            return None
        with contextlib.suppress(TimeoutError):
            if await asyncio.wait_for(channel.receive(), CALL_WALL_S):
                return channel
        channel.close()
        return None

    async def _watch(self, worker: Worker, site: str) -> None:
        while self._hears(site) and time.monotonic() - worker.asked_wall_s < IDLE_WALL_S:
            await asyncio.sleep(SAMPLE_WALL_S)
        worker.end()


class Lender:
    """Starts workers for other control sites, and forwards their traffic."""

    def __init__(
        self,
        fork_server: socket.socket,
        sites: Collection[str],
        max_workers: int,
        is_cut_from: Callable[[str], bool],
        reject: Callable[[str, str, str], None],
    ) -> None:
        self._fork_server, self._sites, self._max_workers = fork_server, sites, max_workers
        self._is_cut_from, self._reject = is_cut_from, reject
        self._loans: Counter[str] = Counter()
        """The number of workers lent to each site.

        The limit is per site, so that loans to a leader that has died do not block loans to its successor.
        """

    async def lend(self, site: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        if site not in self._sites:
            return self._reject("terrestrial", site, "only a control site may borrow a planner")
        if self._loans[site] >= self._max_workers:
            return
        self._loans[site] += 1
        worker, ready = await start_worker(self._fork_server)
        Channel((reader, writer), None).send(ready)
        from_worker, to_worker = worker.streams
        watching = asyncio.create_task(_kill_if_frozen(ready.pid))
        await asyncio.gather(self._relay(site, reader, to_worker), self._relay(site, from_worker, writer))
        watching.cancel()
        kill(ready.pid)
        self._loans[site] -= 1

    async def _relay(self, site: str, source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
        """Forward bytes from `source` to `sink` until the loan to `site` ends.

        Then close `sink`, to end both directions.

        The read timeout cannot end a healthy loan, because the borrower gives back an idle worker in half that time.
        """
        with contextlib.suppress(OSError):
            while chunk := await asyncio.wait_for(source.read(_CHUNK_BYTES), 2 * IDLE_WALL_S):
                if sink.is_closing() or self._is_cut_from(site):
                    break
                sink.write(chunk)
        sink.transport.abort()


async def _kill_if_frozen(pid: int) -> None:
    await until_frozen(pid)
    kill(pid)
