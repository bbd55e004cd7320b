"""The process of one shard. It calls each sequencer that summons it, ends with its site, and cleans nothing up."""

import asyncio
import os
import socket
import sys
import time
import traceback
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import NoReturn

import uvloop
from msgspec.structs import replace

from overfly.aio.rpc import Channel, Message
from overfly.contacts.plan import ContactPlan
from overfly.ground.network.inbox import Inbox
from overfly.ground.site import shard_core
from overfly.ground.stream.messages import ToShard
from overfly.model.events.event import ignore
from overfly.model.ports import Seat
from overfly.model.shares import Shares
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, ROUND_WALL_S
from overfly.runtime.clock import MissionClock
from overfly.runtime.joiners import Addresses
from overfly.runtime.layout import Deployment
from overfly.runtime.node.ports import crash_on_loop_errors
from overfly.runtime.node.shard_messages import Crashed, Lagged, Overran, Ping, Started, Summons
from overfly.runtime.node.shard_stream import ShardStream
from overfly.runtime.node.station_streams import StreamsToStations
from overfly.runtime.node.terrestrial import FROM_SHARD, TO_STATION, insisting, open_stream
from overfly.runtime.overrun import OverrunWatch
from overfly.runtime.radio.link_faults import LinkFaults
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from overfly.security.trust import sealing_key


class ShardProcessHost:
    """It is made before the shard is forked, which then opens no file. So a full disk cannot stop a shard."""

    def __init__(self, deployment: Deployment, site: str, contacts: ContactPlan) -> None:
        self.name, self.sealing_key = site, sealing_key(deployment.secret)
        self._deployment, self._fleet, self._contacts = deployment, deployment.fleet, contacts
        self.clock = MissionClock.open(deployment.folders.clock)
        self._identity = identity = Identity(deployment.credentials, site, Rejections(ignore))
        assert identity.calling  # That reads the keys.
        self.signing_key = identity.signing_key
        self._call = partial(open_stream, identity, deployment.layout.addresses("terrestrial"), FROM_SHARD)
        self._roster = deployment.fleet
        """In a shard, this is the core's fleet, which has the stations that have joined."""
        self._link_faults = LinkFaults(deployment.folders.link_faults, deployment.fleet, lambda: self._roster)
        self._site = ShardStream(self.clock, Summons | Ping)
        self._sequencer = ShardStream(self.clock, ToShard)
        self._peers_frozen_s = 0.0
        """For how long earlier sequencers were paused."""
        self._following: asyncio.Task[None] | None = None

    @property
    def speed(self) -> float:
        return self.clock.speed

    @property
    def frozen_s(self) -> float:
        """A shard hears nothing while its sequencer is paused, so that counts too."""
        return self.clock.frozen_s + self._peers_frozen_s + self._sequencer.peer_frozen_s

    @property
    def behind_s(self) -> float:
        """The sequencer says something at every heartbeat, so a longer silence shows that it is behind."""
        return max(self._sequencer.lag_s, self._sequencer.age_s - BEAT_WALL_S * self.speed)

    @property
    def unread_s(self) -> float:
        return self._inbox.unread().reports_s

    @property
    def unopened_s(self) -> float:
        return self._inbox.unread().telemetry_s

    def connect(self, stations: Sequence[str]) -> None:
        self._stations.connect(stations)

    def disconnect(self, station: str) -> None:
        self._stations.disconnect(station)

    def tell(self, station: str, message: bytes) -> None:
        if self._has_steady_clock():
            self._stations.tell(station, message)

    def now(self) -> float:
        return self.clock.now()

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        self.clock.at(time_s, callback)

    def end(self) -> None:
        os._exit(0)

    def crash(self, error: BaseException) -> NoReturn:
        try:
            print(f"A shard of {self.name} crashed at {self.now():.1f} s:", file=sys.stderr)
            traceback.print_exception(error)
            sys.stderr.flush()
            self._site.send(Crashed(repr(error)))
            self._site.flush()
        finally:
            os._exit(1)

    def run(self, connection: socket.socket) -> None:
        """Become a shard, in a forked process that has this connection to its site."""
        uvloop.run(self._run(connection))

    async def _run(self, connection: socket.socket) -> None:
        crash_on_loop_errors(self.crash)
        site, fleet = self._site, self._fleet
        self._started_s = self.now()
        site.send(Started(os.getpid()))
        try:
            self._core = core = shard_core(self, fleet, self._contacts)
            self._roster, soon = core.state.fleet, asyncio.get_running_loop().call_soon
            self._inbox = Inbox(
                core.reports.read, core.reports.handle, self.now, Shares(time.monotonic, soon)
            )
            self.clock.notice_freezes(ROUND_WALL_S)
            OverrunWatch(
                self.clock,
                fleet.settings,
                core.jobs.controllers.keys,
                lambda lag_s, jobs: site.send(Overran(lag_s, jobs, self.clock.now())),
                lambda rounds: site.send(Lagged(rounds)),
                on_ground=True,
                has_slots=self.name in fleet.working_stations,
            )
            self._watch_backlog()
            await site.run(await asyncio.open_unix_connection(sock=connection), self._hear_site)
        except Exception as error:
            self.crash(error)

    def _watch_backlog(self) -> None:
        """A queue makes no timer late, so it is counted as a lag by itself."""
        if (
            max(self._sequencer.is_open * self._sequencer.lag_s, self._inbox.backlog_s)
            > self._fleet.policy.queue.slow_clock_backlog_s
        ):
            self._site.send(Lagged(1))
        self.at(self.now() + ROUND_WALL_S * self.speed, self._watch_backlog)

    def _hear_site(self, word: Message) -> None:
        if not isinstance(word, Summons):
            return self._site.send(word)
        if self._following:
            self._following.cancel()
        else:
            self._stations = self._streams_of(word.seat)
        self._sequencer.close()
        self._following = asyncio.create_task(self._follow(word))

    def _streams_of(self, seat: Seat) -> StreamsToStations:
        addresses = Addresses(replace(self._deployment, fleet=self._roster), "terrestrial")
        call = partial(open_stream, self._identity, addresses, TO_STATION)
        is_cut_from = partial(self._link_faults.cut, self.name)
        return StreamsToStations(seat, call, is_cut_from, self._core.streams, self._inbox.hear)

    def _send_unless_stepped(self, stream: ShardStream, message: Message) -> None:
        if self._has_steady_clock():
            stream.send(message)

    def _has_steady_clock(self) -> bool:
        """Say nothing that may rest on a wrong time. A shard ends if its clock steps, or had just done so at its start.

        By then the sequencer has shut this site out if its clock is wrong, and so starts the next shard elsewhere.
        """
        if self._started_s > self.clock.stepped_s() + CALL_WALL_S * self.speed:
            return True
        asyncio.get_running_loop().call_later(CALL_WALL_S, self.end)
        return False

    async def _follow(self, summons: Summons) -> None:
        self._peers_frozen_s += self._sequencer.peer_frozen_s
        is_cut = partial(self._link_faults.cut, self.name, summons.leader)
        self._sequencer = stream = ShardStream(self.clock, ToShard, is_cut)
        try:
            link = self._core.attach(partial(self._send_unless_stepped, stream))
            with suppress(OSError):
                connection = await insisting(partial(self._call, summons.leader))
                Channel(connection, None).send(summons)
                await stream.run(connection, link.receive)
            self._core.detach()
        except Exception as error:
            self.crash(error)
