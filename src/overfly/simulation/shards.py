"""Simulated processes for the shards of a site that leads. They pause and die with their site, and also by themselves.

Their messages are passed by a call, unless the stream is given a delay. They are then encoded, as between processes.
"""

from collections import deque
from collections.abc import Callable
from functools import partial

from overfly.contacts.plan import ContactPlan
from overfly.ground.site import shard_core
from overfly.ground.stream.messages import ToSequencer, ToShard
from overfly.model import codec
from overfly.model.codec import Message
from overfly.model.fleet import Fleet
from overfly.model.ports import ShardLoss
from overfly.model.timeouts import CALL_WALL_S
from overfly.simulation.machine import Machine


class Pipe:
    """One direction of a stream. No message overtakes another, whatever their delays."""

    def __init__(self, machine: Machine, delay_wall_s: Callable[[], float] | None, kinds: object) -> None:
        self._machine, self._delay_wall_s, self._kinds = machine, delay_wall_s, kinds
        self._on_the_way = deque[Callable[[], None]]()

    def carry(self, message: Message, deliver: Callable[[Message], None]) -> None:
        if self._delay_wall_s is None:
            deliver(message)
        else:
            copy = codec.decode_bare(codec.encode_bare(message), self._kinds)
            self.then(partial(deliver, copy), self._delay_wall_s())

    def then(self, arrive: Callable[[], None], delay_wall_s: float = 0) -> None:
        machine = self._machine
        self._on_the_way.append(arrive)
        machine.at(machine.now() + delay_wall_s * machine.speed, lambda: self._on_the_way.popleft()())


class SimulatedShard:
    """Both a shard's host, and its site's handle on it."""

    behind_s = 0.0

    def __init__(
        self, shards: "SimulatedShards", hear: Callable[[Message], None], lost: Callable[[ShardLoss], None]
    ) -> None:
        self._shards, self._machine, self._lost = shards, (machine := shards.machine), lost
        self.name, self.sealing_key = machine.name, machine.sealing_key
        self._down, self._up = (Pipe(machine, shards.delay_wall_s, kinds) for kinds in (ToShard, ToSequencer))
        self._is_alive, self._frozen_s = True, 0.0
        self._deferred: list[Callable[[], None]] | None = None
        """What it will do when it thaws, if it is frozen."""
        self._busy_until_s = 0.0

        def take(message: Message) -> None:
            hear(message)
            if machine.costs:
                machine.charge(machine.costs.from_shard_ms)

        self.core = shard_core(
            self, shards.fleet, shards.contacts, lambda message: self._up.carry(message, take)
        )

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

    def send(self, message: Message) -> None:
        self._down.carry(message, lambda arrived: self._call(lambda: self.core.link.receive(arrived)))

    def end(self) -> None:
        """A frozen shard outlives this, as one would that its site cannot reach. Only its epoch then stops it."""
        self._shards.running.remove(self)
        if self._deferred is None:
            self._stop()

    def kill(self) -> None:
        self._is_alive = False
        self._up.then(partial(self._lost, "died"))

    def freeze(self, for_s: float) -> None:
        if self._is_alive and self._deferred is None:
            self._deferred = []
            self._machine.at(self.now() + for_s, partial(self._thaw, for_s))
            if for_s > (notice_s := CALL_WALL_S * self.speed):
                self._machine.at(self.now() + notice_s, partial(self._lost, "frozen"))

    def _thaw(self, after_s: float) -> None:
        self._frozen_s, self.behind_s = self._frozen_s + after_s, after_s
        for callback in self._deferred or ():  # It may grow meanwhile.
            if self._is_alive:
                callback()
        self._deferred, self.behind_s = None, 0.0
        if self not in self._shards.running:
            self._stop()

    def _stop(self) -> None:
        """Let go of the core, since a timer that is still set keeps this host in memory."""
        self._is_alive, self._lost = False, lambda _: None
        self.core.term.resign()
        del self.core

    def _call(self, callback: Callable[[], None]) -> None:
        if (costs := self._machine.costs) is None:
            return self._run(callback)
        came_s = self.now()
        self._busy_until_s = max(self._busy_until_s, came_s) + costs.in_shard_ms / 1000 * self.speed

        def run_in_turn() -> None:
            self.behind_s = self.now() - came_s
            self._run(callback)

        self._machine.at(self._busy_until_s, run_in_turn)

    def _run(self, callback: Callable[[], None]) -> None:
        if self._deferred is not None:
            self._deferred.append(callback)
        elif self._is_alive:
            callback()


class SimulatedShards:
    def __init__(
        self, machine: Machine, fleet: Fleet, contacts: ContactPlan, delay_wall_s: Callable[[], float] | None
    ) -> None:
        self.machine, self.fleet, self.contacts, self.delay_wall_s = machine, fleet, contacts, delay_wall_s
        self.running: list[SimulatedShard] = []

    def start(self, hear: Callable[[Message], None], lost: Callable[[ShardLoss], None]) -> SimulatedShard:
        self.running.append(shard := SimulatedShard(self, hear, lost))
        return shard
