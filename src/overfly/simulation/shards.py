"""Simulated processes for the shards of a site. They pause and die with their site, and also by themselves.

Their messages are passed by a call, unless the stream is given a delay. They are then encoded, as between processes.
A stream between two sites breaks if a message cannot cross. Its ends notice that a little later.
"""

from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from functools import cached_property, partial

from overfly.contacts.plan import ContactPlan
from overfly.ground.site import shard_core
from overfly.ground.stream.messages import ToSequencer, ToShard
from overfly.model import codec
from overfly.model.codec import Message
from overfly.model.fleets.fleet import Fleet
from overfly.model.overruns import OverrunReports, log_overrun, tolerance_s
from overfly.model.ports import Seat, ShardLoss
from overfly.model.timeouts import CALL_WALL_S
from overfly.simulation.machine import Machine
from overfly.simulation.station_streams import StationStreams, StreamNews, pass_to
from overfly.simulation.terrestrial import Terrestrial


class Pipe:
    """One direction of a stream, which leads to `machine`. No message overtakes another, whatever their delays."""

    def __init__(self, machine: Machine, delay_wall_s: Callable[[], float] | None, kinds: object) -> None:
        self._machine, self._delay_wall_s, self._kinds = machine, delay_wall_s, kinds
        self._on_the_way = deque[Callable[[], None]]()

    def carry(self, message: Message, deliver: Callable[[Message], None]) -> None:
        if self._delay_wall_s is None:
            self.at_once(partial(deliver, message))
        else:
            copy = codec.decode_bare(codec.encode_bare(message), self._kinds)
            self.then(partial(deliver, copy), self._delay_wall_s())

    def at_once(self, arrive: Callable[[], None]) -> None:
        if self._machine.running and not self._on_the_way:
            arrive()
        else:
            self.then(arrive)

    def then(self, arrive: Callable[[], None], delay_wall_s: float = 0) -> None:
        machine = self._machine
        self._on_the_way.append(arrive)
        machine.at(machine.now() + delay_wall_s * machine.speed, lambda: self._on_the_way.popleft()())


class SimulatedStream:
    """A sequencer's handle on one shard."""

    def __init__(
        self,
        caller: "SimulatedShards",
        site: Machine,
        term: int,
        hear: Callable[[Message], None],
        lost: Callable[[ShardLoss], None],
    ) -> None:
        self._caller, self._site, self.term, self._hear, self._lost = caller, site, term, hear, lost
        self.down = Pipe(site, caller.delay_wall_s, ToShard)
        self.up = Pipe(caller.machine, caller.delay_wall_s, ToSequencer)
        self.shard: SimulatedShard | None = None
        self._is_broken, self.lag_s = False, 0.0

    def send(self, message: Message) -> None:
        if self.is_whole():
            self.down.carry(message, lambda arrived: self._to_shard(lambda shard: shard.receive(arrived)))

    def reply(self, message: Message) -> None:
        if self.is_whole():
            self.up.carry(message, partial(self._take, self._site.now()))

    def leave(self) -> None:
        self._close(lambda shard: shard.detach())

    def end(self) -> None:
        self._close(SimulatedShard.end)

    def lose(self, how: ShardLoss, after_wall_s: float = 0) -> None:
        self.up.then(lambda: self._lost(how), after_wall_s)

    def break_unnoticed(self) -> None:
        """Break so that only the sequencer finds out. The shard takes in what is on its way, and goes on."""
        self._is_broken = True
        self.lose("unreachable")

    def is_whole(self) -> bool:
        """Return whether a message can cross. If not, none ever will."""
        here, there, reaches = self._caller.machine, self._site, self._caller.network.reaches
        if self._is_broken or here is there:
            return not self._is_broken
        if not (
            here.alive and there.alive and reaches(here.name, there.name) and reaches(there.name, here.name)
        ):
            self._is_broken = True
            self.lose("unreachable", CALL_WALL_S)
            self.down.then(partial(self._to_shard, lambda shard: shard.detach()), CALL_WALL_S)
        return not self._is_broken

    def _close(self, last: Callable[["SimulatedShard"], None]) -> None:
        self._hear, self._lost = lambda _: None, lambda _: None
        if self.is_whole():
            self.down.then(partial(self._to_shard, last))

    def _to_shard(self, act: Callable[["SimulatedShard"], None]) -> None:
        if self.shard and self.shard.stream is self:
            act(self.shard)

    def _take(self, sent_s: float, message: Message) -> None:
        self._hear(message)
        if costs := self._caller.machine.costs:
            self.lag_s = self._site.now() - sent_s
            self._caller.machine.charge(costs.from_shard_ms)


class SimulatedShard:
    """A shard's host."""

    behind_s = unread_s = unopened_s = 0.0
    stream: SimulatedStream

    def __init__(self, shards: "SimulatedShards", seat: Seat) -> None:
        self._shards, self._machine, self.seat = shards, (machine := shards.machine), seat
        self.name, self.sealing_key, self.signing_key = machine.name, machine.sealing_key, machine.signing_key
        self._is_alive, self._frozen_s = True, 0.0
        self._deferred: list[Callable[[], object]] | None = None
        """What it will do when it thaws, if it is frozen."""
        self._busy_until_s = self._lagged_s = 0.0
        self.stations = StationStreams(seat, machine, shards.machines, shards.network, self.from_station)
        self.connect, self.tell = self.stations.connect, self.stations.tell
        self.disconnect = self.stations.disconnect
        self._start()

    @property
    def speed(self) -> float:
        return self._machine.speed

    @property
    def frozen_s(self) -> float:
        return self._machine.frozen_s + self._frozen_s

    def now(self) -> float:
        return self._machine.now()

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        self._machine.at(time_s, partial(self._call, callback))

    def attach(self, stream: SimulatedStream) -> None:
        self.stream, stream.shard = stream, self
        self._call(lambda: self.core.attach(stream.reply))

    def detach(self) -> None:
        self._call(lambda: self.core.detach())

    def receive(self, message: Message) -> None:
        self._call(lambda: self.core.link.receive(message))

    def from_station(self, station: str, news: StreamNews) -> None:
        self._call(lambda: pass_to(self.core, station, news))

    def end(self) -> None:
        """A frozen shard outlives this, as one would that its site cannot reach. Only its epoch then stops it."""
        self._shards.running.pop(self.seat, None)
        self.stream.lose("died")
        if self._deferred is None:
            self._stop()

    def kill(self) -> None:
        self.end()
        self._stop()

    def freeze(self, for_s: float) -> None:
        if self._is_alive and self._deferred is None:
            self._deferred = []
            self._machine.at(self.now() + for_s, partial(self._thaw, for_s))
            if for_s > (notice_s := CALL_WALL_S * self.speed):
                self._machine.at(self.now() + notice_s, lambda: self.stream.lose("frozen"))

    def _thaw(self, after_s: float) -> None:
        self._frozen_s, self.behind_s = self._frozen_s + after_s, after_s
        for callback in self._deferred or ():  # It may grow meanwhile.
            if self._is_alive:
                callback()
        self._deferred, self.behind_s = None, 0.0
        if self.seat not in self._shards.running:
            self._stop()

    def _start(self) -> None:
        self.core = shard_core(self, self._shards.fleet, self._shards.contacts)

    def _stop(self) -> None:
        """Let go of the core, since a timer that is still set keeps this host in memory."""
        if self._is_alive:
            self._is_alive = False
            self.stations.close()
            self.core.term.resign()
            del self.core

    def _call(self, callback: Callable[[], object]) -> None:
        if (costs := self._machine.costs) is None:
            return self._run(callback)
        came_s = self.now()
        self._busy_until_s = max(self._busy_until_s, came_s) + costs.in_shard_ms / 1000 * self.speed

        def run_in_turn() -> None:
            self.behind_s = self.now() - came_s
            is_new_lag = came_s > self._lagged_s and self.behind_s > tolerance_s(self._shards.fleet.settings)
            if is_new_lag and self._is_alive:
                self._lagged_s = self.now()
                self._overruns.note(came_s, self.now())
            self._run(callback)

        self._machine.at(self._busy_until_s, run_in_turn)

    @cached_property
    def _overruns(self) -> OverrunReports:
        return OverrunReports(
            lambda: self.core.jobs.controllers,
            partial(log_overrun, self._machine.log, self.name, in_shard=True),
        )

    def _run(self, callback: Callable[[], object]) -> None:
        if self._deferred is not None:
            self._deferred.append(callback)
        elif self._is_alive:
            callback()


@dataclass(eq=False)
class SimulatedShards:
    """The shards that run at one site, and its way to those at any site."""

    machine: Machine
    fleet: Fleet
    contacts: ContactPlan
    delay_wall_s: Callable[[], float] | None
    machines: Mapping[str, Machine]
    network: Terrestrial
    new_shard: Callable[["SimulatedShards", Seat], SimulatedShard]
    running: dict[Seat, SimulatedShard] = field(default_factory=dict)

    def call_ahead(self, seat: Seat) -> None:
        """A simulated stream takes no time to open."""

    def summon(
        self, seat: Seat, term: int, hear: Callable[[Message], None], lost: Callable[[ShardLoss], None]
    ) -> SimulatedStream:
        site = self.machines[seat.site]
        assert isinstance(site.shards, SimulatedShards)
        stream = SimulatedStream(self, site, term, hear, lost)
        if stream.is_whole():
            stream.down.at_once(partial(site.shards.answer, seat, stream))
        return stream

    def answer(self, seat: Seat, stream: SimulatedStream) -> None:
        if seat.term == stream.term:
            self.running[seat] = self.new_shard(self, seat)
        elif seat in self.running and self.running[seat].stream.term < stream.term:
            self.running[seat].stream.lose("unreachable")
        else:
            return stream.lose("died")
        self.running[seat].attach(stream)
