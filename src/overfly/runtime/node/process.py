"""One node's process: a core on its host, until the process is killed.

A node has no orderly way to stop. All that it has promised is on its disk at every moment, so being killed is
how it ends, and what restarts are tested with.
"""

import asyncio
import importlib
import socket
from collections.abc import Coroutine
from functools import partial
from typing import Any

import uvloop

from overfly.ground.control.booking import workers_wanted
from overfly.ground.site import SiteCore
from overfly.ground.station import StationCore
from overfly.model.errors import Unavailable
from overfly.orbits.contacts import ContactPlan
from overfly.planning.planner import Planner
from overfly.runtime.api import make_api, serve
from overfly.runtime.api.operators import operator_routes
from overfly.runtime.bridge import awaited
from overfly.runtime.clock import hold_sigcont
from overfly.runtime.etcd.member import Member
from overfly.runtime.etcd.records import EtcdRecords
from overfly.runtime.layout import Deployment
from overfly.runtime.metrics import Metrics
from overfly.runtime.node.lending import Borrower, Lender, lenders
from overfly.runtime.node.planners import PlannerPool, fork_keeper
from overfly.runtime.node.ports import ProcessHost, SiteProcessHost, StationProcessHost
from overfly.runtime.overrun import ROUND_WALL_S, OverrunWatch
from overfly.runtime.security.tokens import Tokens
from overfly.runtime.vitals import Vital, Vitals
from overfly.satellite.core import SatelliteCore

BEAT_WALL_S = 0.5
"""How often a node shows its vitals, and syncs writes that the core was in no hurry about."""


class NodeProcess:
    def __init__(self, deployment: Deployment, name: str, contacts: ContactPlan) -> None:
        self._deployment = deployment
        self._fleet = deployment.fleet
        self._name = name
        self._contacts = contacts
        self._vitals = Vitals(deployment.folders.vitals, deployment.fleet)

    def run(self, planner: Planner, *, founding: bool) -> None:
        """`founding` is true on the very first start of a fleet, and never again."""
        hold_sigcont()
        if self._name in self._fleet.sites:
            keeper = fork_keeper(planner)
            # gRPC does not survive a fork, and loading it later would stall the loop.
            importlib.import_module("overfly.runtime.etcd.client")
            uvloop.run(self._as_site(keeper, founding))
        elif self._fleet.is_station(self._name):
            uvloop.run(self._as_station())
        else:
            uvloop.run(self._as_satellite())

    async def _as_satellite(self) -> None:
        host = ProcessHost(self._deployment, self._name, self._contacts)
        await _or_crash(host, self._live(host, SatelliteCore(host, self._fleet, self._contacts)))

    async def _as_station(self) -> None:
        host = StationProcessHost(self._deployment, self._name, self._contacts)
        await _or_crash(host, self._live(host, StationCore(host, self._fleet, self._contacts)))

    async def _as_site(self, keeper: socket.socket, founding: bool) -> None:
        deployment, name = self._deployment, self._name
        host = SiteProcessHost(deployment, name, self._contacts)
        folder, members = deployment.folders.node(name) / "etcd", deployment.layout.members()
        member = Member(
            name,
            members,
            folder,
            deployment.etcd,
            founding=founding,
            log=host.log,
            cut=host.ether.cut,
            identity=host.identity,
        )
        host.records = EtcdRecords(member)
        host.planners = pool = PlannerPool(keeper, host.log, partial(self._count, Vital.WORKER_CRASHES))
        is_cut_from = partial(host.ether.cut, name)
        lender = Lender(keeper, self._fleet.sites, deployment.planner_workers, is_cut_from, host.reject)
        host.network.on_hotline = lender.lend
        await _or_crash(
            host,
            member.run(),
            pool.run(deployment.planner_workers),
            self._watch_planners(pool),
            self._control(host, pool),
        )

    async def _control(self, host: SiteProcessHost, pool: PlannerPool) -> None:
        # When the whole fleet starts, the clock waits for etcd. A site that returns is a station at once.
        while not host.clock.running:
            try:
                await awaited(host.records.get("ready"))
                break
            except Unavailable:
                await asyncio.sleep(0.05)
        core = SiteCore(host, self._fleet, self._contacts)
        borrower = Borrower(pool, host.network.hotline, core.roll.hears, host.log)
        short = workers_wanted(self._fleet) - self._deployment.planner_workers
        await asyncio.gather(
            self._live(host, core), borrower.run(lenders(self._deployment, self._name), short)
        )

    async def _live(self, host: ProcessHost, core: SatelliteCore | StationCore) -> None:
        name, vitals = self._name, self._vitals

        def report(lag_s: float, jobs: list[str]) -> None:
            host.log("failure", kind="overrun", about=[name], jobs=jobs, lag_s=round(lag_s, 1))

        host.clock.notice_freezes(BEAT_WALL_S)
        OverrunWatch(host.clock, self._fleet.settings, core.jobs, report, partial(self._count, Vital.LAGS))
        if isinstance(host, StationProcessHost) and isinstance(core, StationCore):
            host.network.start(core.hear)
        core.start()
        await host.radio.start(core)
        if isinstance(core, SiteCore):
            tokens = Tokens(core.host.records, self._deployment.token)
            address = self._deployment.layout.addresses("api")[name]
            metrics = Metrics(core)
            host.listeners.append(metrics.note)
            self._lag_watch = asyncio.create_task(metrics.watch_lag())
            api = make_api(core.desk, tokens, host.reject, *operator_routes(core, self._contacts, metrics))
            self._api = serve(api, address, host.crash, host.identity)
        vitals[name, Vital.READY] = 1
        while True:
            await asyncio.sleep(BEAT_WALL_S)
            host.disk.sync()
            vitals[name, Vital.SERVING] = isinstance(core, SiteCore) and core.serving
            vitals[name, Vital.JOBS] = len(core.jobs())
            vitals[name, Vital.BEFORE_S] = host.now() + 2 * BEAT_WALL_S * host.speed

    async def _watch_planners(self, pool: PlannerPool) -> None:
        while True:
            await asyncio.sleep(ROUND_WALL_S)
            if pool.saturated:
                self._count(Vital.LAGS)

    def _count(self, vital: Vital) -> None:
        self._vitals[self._name, vital] += 1


async def _or_crash(host: ProcessHost, *duties: Coroutine[Any, Any, None]) -> None:
    asyncio.get_running_loop().set_exception_handler(host.on_loop_error)
    try:
        await asyncio.gather(*duties)
    except Exception as error:
        host.crash(error)
