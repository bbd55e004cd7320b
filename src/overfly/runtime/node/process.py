"""One node's process, which runs a core on real ports until it is killed.

A node has no orderly shutdown. Everything that it has promised is on its disk at every moment, so it always ends by
being killed, and every restart is a crash recovery (Candea and Fox, "Crash-Only Software", 2003).
"""

import asyncio
import gc
import itertools
import os
import signal
import socket
from collections.abc import Callable, Coroutine, Mapping
from functools import partial
from pathlib import Path
from typing import Any

import psutil
import uvloop
from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.aio.duties import start_duty
from overfly.api import answer_relayed, make_api
from overfly.api.guards.right_clock import with_right_clock
from overfly.api.monitoring.metrics import Metrics
from overfly.api.operations.backups import backup_routes
from overfly.api.operations.routes import operator_routes
from overfly.api.products.previews import preview_routes
from overfly.contacts.notices import RESTORED, NoticeFile
from overfly.contacts.plan import ContactPlan
from overfly.ground.bugs import report_bug
from overfly.ground.network.inbox import Inbox
from overfly.ground.site import SiteCore, site_core, station_core
from overfly.ground.station import StationCore
from overfly.ground.workers import workers_wanted
from overfly.model.errors import Unavailable
from overfly.model.events.event import ignore
from overfly.model.timeouts import ROUND_WALL_S, STUCK_WALL_S
from overfly.planning.moves import Proposer
from overfly.processes.forks import fork, how_it_ended, say
from overfly.runtime.clock import hold_sigcont
from overfly.runtime.etcd.copies import RECORDS_FOLDER, note_first_start
from overfly.runtime.etcd.links import make_socket_folder, watch_sockets
from overfly.runtime.etcd.owner import Owner
from overfly.runtime.joiners import Addresses, HostVersions
from overfly.runtime.layout import Deployment
from overfly.runtime.migrations.folders import upgrade_files
from overfly.runtime.migrations.tokens import token_upgrade
from overfly.runtime.node.disk_errors import DISK_ERROR, ending_for_disk_errors
from overfly.runtime.node.lending import Lender, RemotePlanners, sites_apart
from overfly.runtime.node.logbook_files import keep_logbook, read_pages
from overfly.runtime.node.planners import PlannerPool, start_fork_server
from overfly.runtime.node.ports import (
    ProcessHost,
    SatelliteProcessHost,
    SiteProcessHost,
    StationProcessHost,
    crash_on_loop_errors,
)
from overfly.runtime.node.records_proxy import RecordsProxy
from overfly.runtime.node.room import make_room_to_start
from overfly.runtime.node.shard_process import ShardProcessHost
from overfly.runtime.node.shards import ForkedShards
from overfly.runtime.node.site_folder import check_site, name_site
from overfly.runtime.node.stand_in import StandInProcess
from overfly.runtime.node.step_processes import StepProcesses, fork_step_processes
from overfly.runtime.node.summoner import Summoner
from overfly.runtime.node.terrestrial import FROM_SHARD, OFFER, SUMMONS, TO_STATION
from overfly.runtime.overrun import OverrunWatch
from overfly.runtime.release import release
from overfly.runtime.stats import NodeStats, Stat
from overfly.runtime.supervision import raise_priority
from overfly.satellite.core import SatelliteCore
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from overfly.security.tokens import Tokens
from overfly.security.trust import is_planning_host

SCRUB_WALL_S = 4.0
SATELLITE_SCRUB_WALL_S = 20.0
"""How often a satellite checks part of its disk for damage.

Stations do so more often, every `SCRUB_WALL_S`. Satellites are many, and keep no data for long.
"""
_SATELLITE_SLACK_WALL_S = ROUND_WALL_S / 5
"""A satellite does its upkeep up to so much sooner or later, if a timer wakes it then anyway."""


class NodeProcess:
    """Builds the ports and the core of a satellite, station or control site, and runs them."""

    def __init__(self, deployment: Deployment, name: str, contacts: ContactPlan) -> None:
        if name not in deployment.fleet.index:
            known = HostVersions(deployment).read()
            contacts.almanac.set(known.up_to(known.joined_in(name)).versions)
        self._fleet = contacts.almanac.living(deployment.fleet)
        self._deployment = deployment = replace(deployment, fleet=self._fleet)
        self._name = name
        self._contacts = contacts
        self._slack_wall_s = 0 if self._fleet.is_station(name) else _SATELLITE_SLACK_WALL_S
        self._stats = NodeStats(deployment.folders.stats, deployment.fleet)

    def run(self, planner: Proposer, *, founding: bool) -> None:
        """Run the node for ever. `founding` is true only on the very first start of a fleet."""
        hold_sigcont()
        folder, owner = self._deployment.folders.node(self._name), self._deployment.owner
        make_room_to_start(folder)
        if self._name in self._fleet.sites:
            if owner:  # The folder may have changed since its host started.
                check_site(folder, owner)
            if self._deployment.fleet_id:
                name_site(folder, Owner(self._deployment.fleet_id))
        upgrade_files(self._deployment.folders, self._name)
        if self._fleet.is_station(self._name):
            self._step_connections = fork_step_processes(self._fleet, self._name)
        if self._name in self._fleet.sites:
            # Every job depends on a control site, so give sites a higher CPU priority than satellites.
            raise_priority()
            self._fork_stand_in()
            fork_server = start_fork_server(
                planner, ShardProcessHost(self._deployment, self._name, self._contacts).run
            )
            # Only a cluster marks its sites as new. On one host the clock waits for them, so any delay is a fault.
            is_new = note_first_start(folder / RECORDS_FOLDER)
            uvloop.run(self._as_site(fork_server, *self._fork_api_process(founding), is_new=is_new))
        elif self._fleet.is_station(self._name):
            self._fork_stand_in()
            uvloop.run(self._as_station())
        else:
            uvloop.run(self._as_satellite())

    def _fork_stand_in(self) -> None:
        unlogged = Rejections(ignore)  # An event file may have only one writer.
        self._stand_in = StandInProcess(
            self._name, Identity(self._deployment.credentials, self._name, unlogged)
        )

    async def _as_satellite(self) -> None:
        host = SatelliteProcessHost(self._deployment, self._name, self._contacts)
        await _or_crash(host, self._live(host, SatelliteCore(host, self._fleet, self._contacts)))

    async def _as_station(self) -> None:
        steps = await StepProcesses.open(self._step_connections)
        host = StationProcessHost(self._deployment, self._name, self._contacts, steps)
        await _or_crash(
            host, steps.collect(), self._live(host, station_core(host, self._fleet, self._contacts))
        )

    def _fork_api_process(self, founding: bool) -> tuple[socket.socket, socket.socket]:
        """Fork the API process. Return the connection to it, and the listener to which it relays requests."""
        deployment, name = self._deployment, self._name
        path = make_socket_folder() / "relay"
        relay = socket.create_server(str(path), family=socket.AF_UNIX, backlog=socket.SOMAXCONN)
        listener = deployment.listen_for_clients(name)
        ours, theirs = socket.socketpair()

        def work() -> None:
            from overfly.runtime.node.api_process import run_api_process

            with ending_for_disk_errors(name):
                uvloop.run(run_api_process(deployment, name, theirs, listener, path, founding))

        with listener, theirs:
            self._api_pid = fork("overfly api", work)
        return ours, relay

    async def _as_site(
        self, fork_server: socket.socket, api_process: socket.socket, relay: socket.socket, *, is_new: bool
    ) -> None:
        deployment, name = self._deployment, self._name
        steps = await StepProcesses.open(self._step_connections)
        host = SiteProcessHost(deployment, name, self._contacts, steps)
        host.records = proxy = RecordsProxy(
            await asyncio.open_unix_connection(sock=api_process), host.witness.note_commit, host.sync_events
        )
        host.listeners.append(self._note_loss)
        host.planners = pool = PlannerPool(fork_server, host.log, partial(self._count, Stat.WORKER_CRASHES))
        self._shards = ForkedShards(host, fork_server, partial(self._count, Stat.LAGS))
        host.shards = summoner = Summoner(host)
        host.network.on_stream |= {SUMMONS: self._shards.answer, FROM_SHARD: summoner.answer}
        await _or_crash(
            host,
            self._hear_api_process(proxy, host),
            steps.collect(),
            pool.run(deployment.planner_workers),
            # On one host, the idle workers of all sites would take much of its memory.
            *[pool.keep_ready(host.now)] if deployment.is_in_cluster else [],
            self._control(host, pool, relay, is_new=is_new),
            watch_sockets(Path(relay.getsockname())),
        )

    async def _hear_api_process(self, proxy: RecordsProxy, host: SiteProcessHost) -> None:
        """If a disk has ended the API process, end in the same way, so that the supervisor learns the cause."""
        try:
            await proxy.run(host.log)
        except EOFError:
            code = psutil.Process(self._api_pid).wait(STUCK_WALL_S)
            say(f"The API process {how_it_ended(int(code or 0))}.")
            if code == DISK_ERROR:
                os._exit(code)
            if code == -signal.SIGBUS:
                signal.raise_signal(signal.SIGBUS)
            raise

    def _note_loss(self, event: str, fields: Mapping[str, Any]) -> None:
        if event == "failure" and fields["kind"] == "records_lost":
            self._stats[self._name, Stat.RECORDS_LOST] = 1

    async def _control(
        self, host: SiteProcessHost, pool: PlannerPool, relay: socket.socket, *, is_new: bool
    ) -> None:
        # When the whole fleet starts, the clock waits for etcd. A site that restarts serves as a station at once.
        while not (host.clock.running or self._stats[self._name, Stat.RECORDS_LOST]):
            try:
                await awaited(host.records.get("ready"))
                break
            except Unavailable:
                await asyncio.sleep(0.05)
        core = site_core(host, self._fleet, self._contacts)
        core.membership.is_founding = is_new
        metrics = Metrics(core, self._deployment.folders.node(self._name), self._shards.cpu_s)
        host.listeners.append(metrics.note)
        host_of = self._deployment.host_of or {self._name: socket.gethostname()}
        core.hosts.place(host_of, {its for name, its in host_of.items() if is_planning_host(name)}, release())
        core.logbook.bind(read_pages(logbook := self._deployment.folders.logbook(self._name)))
        host.depot.on_word = core.hosts.hear
        sites = [site for site in self._fleet.sites if site != self._name]

        def is_cut_from(other: str) -> bool:
            return other in sites and host.link_faults.cut(self._name, other)

        borrower = RemotePlanners(pool, is_cut_from, host.log)
        lender = Lender(
            pool, partial(host.network.open, OFFER), lambda site: core.claims_term or is_cut_from(site)
        )
        host.network.on_stream[OFFER] = borrower.hear
        await self._start(host, core)
        await asyncio.gather(
            self._beat(host, core),
            self._open_api(host, core, metrics, relay),
            self._watch_backlog(core),
            free_ended_terms(lambda: core.terms_ended),
            metrics.watch_lag(),
            keep_logbook(core, logbook),
            borrower.run(
                lambda: core.claims_term,
                workers_wanted(self._fleet),
                sites_apart(self._deployment, self._name),
                core.membership.hears,
            ),
            lender.run(sites),
        )

    async def _open_api(
        self, host: SiteProcessHost, core: SiteCore, metrics: Metrics, relay: socket.socket
    ) -> None:
        tokens = Tokens(host.records, self._deployment.token, now=host.now, upgrade=token_upgrade)
        routes = operator_routes(core, self._contacts, metrics)
        backups = backup_routes(core, self._deployment.fleet_id, token_upgrade)
        api = make_api(core.service, tokens, backups, preview_routes(core.previews), *routes)
        on_bug = partial(report_bug, host.log, self._name)
        self._api = await answer_relayed(with_right_clock(api, core.membership), relay, on_bug)

    async def _live(self, host: ProcessHost, core: SatelliteCore | StationCore) -> None:
        await self._start(host, core)
        await self._beat(host, core)

    async def _start(self, host: ProcessHost, core: SatelliteCore | StationCore) -> None:
        name = self._name
        host.clock.notice_freezes(ROUND_WALL_S + self._slack_wall_s)
        count, on_ground = partial(self._count, Stat.LAGS), self._fleet.is_station(name)
        settings, has_slots = self._fleet.settings, name in self._fleet.working_stations
        OverrunWatch(
            host.clock,
            settings,
            core.jobs,
            core.note_overrun,
            count,
            on_ground=on_ground,
            has_slots=has_slots,
        )
        if isinstance(host, StationProcessHost) and isinstance(core, StationCore):
            self._inbox = Inbox(core.read, core.handle, host.now, host.shares)
            core.membership.unread = self._inbox.unread
            core.membership.stepped_s = host.clock.stepped_s
            host.network.on_stream[TO_STATION] = partial(
                host.shard_streams.answer, core.shard_streams, self._inbox.hear
            )
            host.network.start(self._inbox.hear)
            addresses, is_cut = (
                Addresses(self._deployment, "terrestrial"),
                partial(host.link_faults.cut, name),
            )
            start_duty(self._stand_in.run(core.membership.stand_in, addresses, is_cut))
        core.is_first_start = not self._stats[name, Stat.BEFORE_S]
        if not on_ground:
            restored = NoticeFile(self._deployment.folders.contacts / RESTORED, self._fleet)
            core.almanac_keeper.installed = restored.read().versions
        core.start()
        if name in self._fleet.retired and name not in host.true_orbits.roster(self._fleet).leaving:
            core.almanac_keeper.serve_again()
        host.follow_world()
        await host.radio.start(core)

    async def _beat(self, host: ProcessHost, core: SatelliteCore | StationCore) -> None:
        name, stats = self._name, self._stats
        stats[name, Stat.READY] = 1
        scrub_wall_s = SCRUB_WALL_S if self._fleet.is_station(name) else SATELLITE_SCRUB_WALL_S
        site = core if isinstance(core, SiteCore) else None
        # Stagger the nodes' scrubs by their index, since a scrub syncs the disk and many nodes may share one device.
        for beat in itertools.count(self._fleet.index[name]):
            await host.clock.rest(ROUND_WALL_S - self._slack_wall_s, ROUND_WALL_S + self._slack_wall_s)
            if name in self._fleet.sites:
                host.clock.extend(self._fleet.sites.index(name))
            host.follow_world()
            host.disk.sync()
            if beat % round(scrub_wall_s / ROUND_WALL_S) == 0:
                host.disk.scrub()
            stats[name, Stat.SERVING] = site is not None and site.serving
            # A site that has yet to hear a leader knows no better than it did before it started.
            open_jobs = site.open_jobs if site else 0
            known = stats[name, Stat.JOBS] if open_jobs is None else open_jobs
            stats[name, Stat.JOBS] = max(known, len(core.jobs()))
            stats[name, Stat.BEFORE_S] = host.now() + 2 * ROUND_WALL_S * host.speed

    async def _watch_backlog(self, site: SiteCore) -> None:
        """Record a lag whenever jobs wait too long for a planner, or reports to be read, to slow the clock."""
        while True:
            await asyncio.sleep(ROUND_WALL_S)
            backlog_s = max(site.planning_backlog_s, site.telemetry_backlog_s, self._inbox.backlog_s)
            if backlog_s > site.fleet.policy.queue.slow_clock_backlog_s:
                self._count(Stat.LAGS)

    def _count(self, stat: Stat, amount: float = 1) -> None:
        self._stats[self._name, stat] += amount


async def free_ended_terms(terms_ended: Callable[[], int]) -> None:
    """Collect the garbage after each term. A leader's parts refer to each other, and a node seldom looks for that."""
    freed = 0
    while True:
        await asyncio.sleep(ROUND_WALL_S)
        if freed < (freed := terms_ended()):
            gc.collect()


async def _or_crash(host: ProcessHost, *work: Coroutine[Any, Any, None]) -> None:
    crash_on_loop_errors(host.crash)
    try:
        await asyncio.gather(*work)
    except Exception as error:
        host.crash(error)
