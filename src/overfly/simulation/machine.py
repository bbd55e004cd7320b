"""The simulated computer that a node's logic runs on. Each restart of the node gets a new `Machine`."""

import math
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from functools import cached_property, partial
from typing import Protocol

from overfly.dtn.agent import Agent
from overfly.dtn.proofs import Warrantor
from overfly.ground.network.inbox import Inbox, Report
from overfly.ground.network.messages import Message
from overfly.ground.station import StationCore
from overfly.model.events.event import Event
from overfly.model.events.fleet import Rejected
from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.file_description import FileDescription
from overfly.model.fleets.fleet import Fleet
from overfly.model.messaging.bundles import Bundle
from overfly.model.overruns import OverrunReports, tolerance_s
from overfly.model.ports import (
    STALE_S,
    Computer,
    Gauge,
    MakerKeys,
    ObjectStore,
    Planners,
    PlugIns,
    Records,
    Room,
    Seat,
    ShardProcesses,
)
from overfly.model.shares import Shares
from overfly.model.timeouts import BEAT_WALL_S, ROUND_WALL_S
from overfly.simulation.costs import Costs
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.publisher import SimulatedPublisher
from overfly.simulation.timeline import Timeline


class _NoWitness:
    """The model of the records never forgets a write, so no node need remember how far they had got."""

    sealed = b""

    def hear(self, satellite: str, sealed: bytes) -> None:
        pass


class _NoSeals:
    """A simulation has no certificates."""

    def seal(self, body: bytes) -> bytes:
        return body

    def open(self, sender: str, sealed: bytes) -> bytes:
        return sealed


class Events(Protocol):
    def write(self, t: float, node: str, event: str, fields: Mapping[str, object]) -> None: ...


class _HeldBack(list[tuple[float, str, str, Mapping[str, object]]]):
    """Events that are not in the log yet."""

    def write(self, t: float, node: str, event: str, fields: Mapping[str, object]) -> None:
        self.append((t, node, event, fields))


class Machine:
    core: Agent
    records: Records
    objects: ObjectStore | None = None
    planners: Planners
    shards: ShardProcesses
    plug_ins: PlugIns
    computer: Computer
    gauge: Gauge
    uncancel: Callable[[Contact], None]
    true_orbits: Almanac
    fleet_file: FileDescription | None = None
    publisher = SimulatedPublisher()
    _take: Callable[[str, bytes], None]
    costs: Costs | None = None
    signing_key: bytes | None = None
    ground_key: bytes | None = None
    """The control sites' signing key, from which those for outputs follow."""
    sealing_key = b""
    is_in_cluster = False
    stale_s = STALE_S
    witness = _NoWitness()
    seals = _NoSeals()

    def __init__(
        self,
        name: str,
        disk: MemoryDisk,
        timeline: Timeline,
        events: Events,
        *,
        point: Callable[[Contact], None],
        cancel: Callable[[Contact], None],
        transmit: Callable[[str, Bundle], None],
        tell: Callable[[str, bytes], None],
    ) -> None:
        self._timeline = timeline
        self._events = events
        self.point = point
        self.cancel = cancel
        self.transmit = transmit
        self.tell = tell
        self.to_shards: dict[Seat, Callable[[bytes], None]] = {}
        """This end of each stream that a shard has opened."""
        self._deferred = deque[tuple[float, Callable[[], None]]]()
        """The work that waits, each with the time at which it was due."""
        self._lag_known_s = 0.0
        """The lateness of work that was due by then has been reported, or was a pause."""
        self.name = name
        self.disk = disk
        self.speed = timeline.speed
        self.alive = True
        self.running = True
        """Whether the machine is alive and not paused."""
        self.is_busy = False
        """Whether its loop is held up by work. That is no fault, but a long stall counts as frozen."""
        self.frozen_s = self._paused_s = self._busy_until_s = self._look_s = 0.0

    @cached_property
    def shares(self) -> Shares:
        """Only work that is charged takes any time."""
        return Shares(lambda: max(self._busy_until_s, self.now()) / self.speed, self._soon)

    def _soon(self, callback: Callable[[], None]) -> None:
        self.at(self.now(), callback)

    @cached_property
    def maker_keys(self) -> MakerKeys:
        """Outputs are signed as on real hosts, with keys that are the same in every run."""
        return Warrantor(self.sealing_key, self.ground_key).keys_for(self.name)

    def upgraded_versions(self, records: Mapping[str, bytes], fleet: Fleet) -> Mapping[str, bytes]:
        return records

    def now(self) -> float:
        return self._timeline.now_s

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        self._timeline.at(time_s, partial(self.call, callback))

    def log(self, event: Event) -> None:
        self._events.write(self._timeline.now_s, self.name, *event.line())

    @contextmanager
    def logging_together(self) -> Iterator[None]:
        log, held_back = self._events, _HeldBack()
        self._events = held_back
        try:
            yield
        finally:
            self._events = log
        for event in held_back:
            log.write(*event)

    def reject(self, service: str, caller: str, why: str) -> None:
        self.log(Rejected(service, caller, why))

    def room(self) -> Room:
        return Room(math.inf, math.inf)

    def store_deadline_s(self, closes_s: float) -> float:
        """Return the deadline for writing a just-received piece to disk, which in a simulation is always infinity.

        A simulated disk write takes no virtual time, so it can never be late.
        """
        return math.inf

    def wall_s(self) -> float:
        return self.now() / self.speed

    def tell_shard(self, seat: Seat, message: bytes) -> None:
        self.to_shards[seat](message)

    def long_bytes_from(self, station: str) -> int:
        """Return 0, since a simulated message arrives all at once."""
        return 0

    def call(self, callback: Callable[[], None]) -> None:
        """Run the callback now. A paused or busy machine runs it later, and a dead one never does."""
        if self.running and not self.is_busy:
            callback()
        elif self.alive:
            self._deferred.append((self.now(), callback))

    def kill(self) -> None:
        self.alive = self.running = False
        self._deferred.clear()
        self.disk = self.disk.after_crash()

    def pause(self) -> None:
        self.running, self._paused_s = False, self.now()

    def resume(self) -> None:
        self.running = self.alive
        self.frozen_s += self.now() - self._paused_s
        self._lag_known_s = self.now()
        self._catch_up()

    def listen(self, core: StationCore) -> None:
        """Pass other stations' messages to `core`. If work has `costs`, reports queue as they do on a real host."""
        if (costs := self.costs) is None:
            self._take = lambda sender, encoded: core.hear(sender, encoded)
            return

        def handle(message: Message) -> None:
            core.handle(message)
            self.charge(costs.report_ms if isinstance(message, Report) else costs.message_ms)

        inbox = Inbox(core.read, handle, self.now, self.shares)
        self._take, core.membership.unread = inbox.hear, inbox.unread

    def hear(self, sender: str, encoded: bytes) -> None:
        self._take(sender, encoded)

    def charge(self, wall_ms: float) -> None:
        self.stay_busy(wall_ms / 1000 * self.speed)

    def stay_busy(self, for_s: float) -> None:
        """Hold up the loop for so much longer. A station's stand-in speaks for it meanwhile."""
        self._busy_until_s = max(self._busy_until_s, self.now()) + for_s
        if not self.is_busy:
            self.is_busy = True
            self._work(self.now())

    def _work(self, since_s: float) -> None:
        if self.now() >= self._busy_until_s:
            self.is_busy = False
            self._note_lag(since_s)
            if self.now() - since_s > (ROUND_WALL_S + BEAT_WALL_S) * self.speed:
                self.frozen_s += self.now() - since_s
            return self._catch_up()
        if self.now() >= self._look_s:
            self._look_s = self.now() + BEAT_WALL_S * self.speed
            if self.running and isinstance(self.core, StationCore):
                for station, beat in self.core.membership.stand_in.look().items():
                    self.tell(station, beat)
        self._timeline.at(min(self._busy_until_s, self._look_s), partial(self._work, since_s))

    def _note_lag(self, due_s: float) -> None:
        if self.alive and self.now() - due_s > tolerance_s(self.core.fleet.settings):
            self._lag_known_s = self.now()
            self._overruns.note(due_s, self.now())

    @cached_property
    def _overruns(self) -> OverrunReports:
        return OverrunReports(self.core.jobs, self.core.note_overrun)

    def _catch_up(self) -> None:
        while self._deferred and self.running and not self.is_busy:
            due_s, callback = self._deferred.popleft()
            # As on a real host, short hold-ups add up to an overrun. With `costs`, what waits is mostly messages.
            if due_s > self._lag_known_s and self.costs is None:
                self._note_lag(due_s)
            callback()
