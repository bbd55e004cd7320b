"""The process of one shard. It ends with its stream, and has nothing to clean up."""

import os
import socket
import sys
import traceback
from collections.abc import Callable
from typing import NoReturn

import uvloop

from overfly.aio.rpc import Message
from overfly.contacts.plan import ContactPlan
from overfly.ground.site import shard_core
from overfly.ground.stream.messages import Log, ToShard
from overfly.model.timeouts import BEAT_WALL_S, ROUND_WALL_S
from overfly.runtime.clock import MissionClock
from overfly.runtime.layout import Deployment
from overfly.runtime.node.ports import crash_on_loop_errors
from overfly.runtime.node.shard_stream import ShardStream
from overfly.runtime.overrun import OverrunWatch
from overfly.security.trust import sealing_key


class Started(Message, frozen=True):
    """A shard's first message."""

    pid: int


class Lagged(Message, frozen=True):
    """Says that the shard's timers have been late, by so many of the governor's rounds."""

    rounds: float


class Ping(Message, frozen=True):
    """A shard sends this straight back."""


class Crashed(Message, frozen=True):
    """The last message of a shard that has met a bug."""

    error: str


class ShardProcessHost:
    def __init__(self, deployment: Deployment, site: str) -> None:
        self.name, self.sealing_key = site, sealing_key(deployment.secret)
        self.clock = MissionClock.open(deployment.folders.clock)
        self.stream = ShardStream(self.clock, ToShard | Ping)

    @property
    def speed(self) -> float:
        return self.clock.speed

    @property
    def frozen_s(self) -> float:
        """A shard hears nothing while its site is paused, so that counts too."""
        return self.clock.frozen_s + self.stream.peer_frozen_s

    @property
    def behind_s(self) -> float:
        """The sequencer says something at every heartbeat, so a longer silence shows that it is behind."""
        return max(self.stream.lag_s, self.now() - self.stream.sent_s - BEAT_WALL_S * self.speed)

    def now(self) -> float:
        return self.clock.now()

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        self.clock.at(time_s, callback)

    def crash(self, error: BaseException) -> NoReturn:
        try:
            print(f"A shard of {self.name} crashed at {self.now():.1f} s:", file=sys.stderr)
            traceback.print_exception(error)
            sys.stderr.flush()
            self.stream.send(Crashed(repr(error)))
            self.stream.flush()
        finally:
            os._exit(1)


def prepare_shards(
    deployment: Deployment, site: str, contacts: ContactPlan
) -> Callable[[socket.socket], None]:
    """Return what a forked process calls to become a shard. It opens no file, so a full disk cannot stop it."""
    host, fleet = ShardProcessHost(deployment, site), deployment.fleet
    stream = host.stream

    def report(lag_s: float, jobs: list[str]) -> None:
        stream.send(
            Log("failure", {"kind": "overrun", "about": [site], "jobs": jobs, "lag_s": round(lag_s, 1)})
        )

    def count(rounds: float) -> None:
        stream.send(Lagged(rounds))

    def watch_backlog() -> None:
        """A queue makes no timer late, so it is counted as a lag by itself."""
        if stream.lag_s > fleet.policy.queue.slow_clock_backlog_s:
            count(1)
        host.at(host.now() + ROUND_WALL_S * host.speed, watch_backlog)

    async def run(connection: socket.socket) -> None:
        crash_on_loop_errors(host.crash)
        stream.send(Started(os.getpid()))
        try:
            core = shard_core(host, fleet, contacts, stream.send)
            host.clock.notice_freezes(ROUND_WALL_S)
            jobs, has_slots = core.jobs.controllers.keys, site in fleet.working_stations
            OverrunWatch(host.clock, fleet.settings, jobs, report, count, on_ground=True, has_slots=has_slots)
            watch_backlog()
            await stream.run(
                connection, lambda word: (stream.send if isinstance(word, Ping) else core.link.receive)(word)
            )
        except Exception as error:
            host.crash(error)

    return lambda connection: uvloop.run(run(connection))
