"""Shards that a simulation can run on cores of their own, since they meet their site only once a *step*.

On each step a shard is handed the time and all that has been sent to it. It works on those while the rest of the
simulation goes on, and what it sends arrives on the next step. So a request and its reply take one or two steps, where
real processes take some milliseconds. The messages are encoded and the steps are the same whether or not the shard has
a process, so one seed gives one record on any number of cores.
"""

import heapq
import math
from collections.abc import Callable, Sequence
from functools import partial
from itertools import count
from typing import Generic, TypeVar

from msgspec import Raw, Struct

from overfly.contacts.plan import ContactPlan
from overfly.ground.site import shard_core
from overfly.ground.stream.messages import ToSequencer, ToShard
from overfly.model import codec
from overfly.model.codec import Message
from overfly.model.fleets.fleet import Fleet
from overfly.model.ports import Seat
from overfly.processes.worker import Worker
from overfly.simulation.machine import Machine
from overfly.simulation.shards import SimulatedShard, SimulatedShards, SimulatedStream
from overfly.simulation.station_streams import StreamNews, pass_to
from overfly.simulation.timeline import Timeline

STEP_S = 1.0
_DETACHED = -1

_Word = TypeVar("_Word")


class _Handed(Struct, Generic[_Word], array_like=True):
    now_s: float
    frozen_s: float
    words: list[tuple[int, _Word]]
    """Each has the number of its stream. One with no message only says which stream the shard is attached to."""
    from_stations: list[tuple[str, StreamNews]]


class _Done(Struct, Generic[_Word], array_like=True):
    words: list[tuple[int, _Word]]
    due_s: float
    """When the shard's next timer is due."""
    has_ended: bool
    to_stations: list[tuple[str, bytes | None]]
    """One with no message ends the stream."""
    to_connect: list[str]


_HANDED, _DONE = _Handed[ToShard | None], _Done[ToSequencer]


class _Host:
    """A shard's own side: its core, its timers and its clock, which stands between two steps."""

    behind_s = unread_s = unopened_s = 0.0

    def __init__(self, site: Machine, fleet: Fleet, contacts: ContactPlan) -> None:
        self.name, self.speed = site.name, site.speed
        self.sealing_key, self.signing_key = site.sealing_key, site.signing_key
        self._now_s, self.frozen_s = site.now(), site.frozen_s
        self._timers: list[tuple[float, int, Callable[[], None]]] = [(math.inf, -1, lambda: None)]
        self._serial = count()
        self._has_ended = False
        self._sent: list[tuple[int, Raw]] = []
        self._to_stations: list[tuple[str, bytes | None]] = []
        self._to_connect: list[str] = []
        self._core = shard_core(self, fleet, contacts)

    def now(self) -> float:
        return self._now_s

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        heapq.heappush(self._timers, (time_s, next(self._serial), callback))

    def end(self) -> None:
        self._has_ended = True

    def connect(self, stations: Sequence[str]) -> None:
        self._to_connect = list(stations)

    def disconnect(self, station: str) -> None:
        self._to_stations.append((station, None))

    def tell(self, station: str, message: bytes) -> None:
        self._to_stations.append((station, message))

    def step(self, encoded: bytes) -> bytes:
        handed = codec.decode_bare(encoded, _HANDED)
        self._now_s, self.frozen_s, self._sent = handed.now_s, handed.frozen_s, []
        self._to_stations, self._to_connect = [], []
        for stream, message in handed.words:
            if message is not None:
                self._core.link.receive(message)
            elif stream == _DETACHED:
                self._core.detach()
            else:
                self._core.attach(partial(self._send, stream))
        for station, news in handed.from_stations:
            pass_to(self._core, station, news)
        while self._timers[0][0] <= self._now_s:
            heapq.heappop(self._timers)[2]()
        return codec.encode_bare(
            _Done(self._sent, self._timers[0][0], self._has_ended, self._to_stations, self._to_connect)
        )

    def _send(self, stream: int, message: Message) -> None:
        self._sent.append((stream, _encoded(message)))


class SteppedShard(SimulatedShard):
    """The site's side of such a shard."""

    def __init__(self, shards: SimulatedShards, seat: Seat, timeline: Timeline, *, is_forked: bool) -> None:
        self._timeline, self._is_forked = timeline, is_forked
        self._streams: list[SimulatedStream] = []
        self._unsent: list[tuple[int, Raw]] = []
        self._from_stations: list[tuple[str, StreamNews]] = []
        self._collect: Callable[[], bytes] | None = None
        self._due_s = 0.0
        super().__init__(shards, seat)

    def attach(self, stream: SimulatedStream) -> None:
        self.stream, stream.shard = stream, self
        self._streams.append(stream)
        self.receive(None)

    def detach(self) -> None:
        self._unsent.append((_DETACHED, _encoded(None)))

    def receive(self, message: Message | None) -> None:
        self._unsent.append((len(self._streams) - 1, _encoded(message)))

    def from_station(self, station: str, news: StreamNews) -> None:
        self._from_stations.append((station, news))

    def _start(self) -> None:
        self._host = _Host(self._machine, self._shards.fleet, self._shards.contacts)
        self._worker = Worker("the simulation", self._host.step) if self._is_forked else None
        self._timeline.after(0, self._step)

    def _stop(self) -> None:
        self._is_alive = False
        self.stations.close()
        if self._worker:
            self._worker.close()

    def _step(self) -> None:
        site = self._machine
        if self._is_alive and site.running and self._collect:
            self._take(self._collect())
        if not (self._is_alive and site.alive):
            return self._stop()
        if site.running and (self._unsent or self._from_stations or self._due_s <= site.now()):
            handed = codec.encode_bare(_Handed(site.now(), site.frozen_s, self._unsent, self._from_stations))
            self._unsent, self._from_stations = [], []
            self._collect = self._worker.ask(handed) if self._worker else partial(self._host.step, handed)
        self._timeline.at((site.now() // STEP_S + 1) * STEP_S, self._step)

    def _take(self, encoded: bytes) -> None:
        done = codec.decode_bare(encoded, _DONE)
        self._collect, self._due_s = None, done.due_s
        for stream, message in done.words:
            self._streams[stream].reply(message)
        for station, sent in done.to_stations:
            if sent is None:
                self.disconnect(station)
            else:
                self.tell(station, sent)
        self.connect(done.to_connect)
        if done.has_ended:
            self.end()


def _encoded(message: Message | None) -> Raw:
    """A message is encoded as it is sent, since its sender may go on to change what it refers to."""
    return Raw(codec.encode_bare(message))
