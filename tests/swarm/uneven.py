"""Plays any trial with stations whose clocks differ and step, within what is allowed, or whose disks are slow."""

from collections import defaultdict
from collections.abc import Callable
from copy import copy
from functools import cached_property, partial
from random import Random
from typing import Any
from unittest.mock import patch

from overfly.ground.site import shard_core, site_core, station_core
from overfly.model.events.event import Event, PassedOn
from overfly.model.future import Future
from overfly.model.messaging.messages import SKEW_S
from overfly.model.ports import Computer
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.machine import Machine
from overfly.simulation.shards import SimulatedShard
from overfly.simulation.world import World
from tests.swarm.trial import Trial

SPAN_S = 7200
SYNCS_WALL_S = (0, 0, 0.02, 0.1, 0.25)


class Clocks:
    """Gives each station of a world that has not started a clock of its own, which its shards share."""

    def __init__(self, world: World) -> None:
        self._timeline, build = world.timeline, world._build
        self.ahead_s = defaultdict[str, float](float)
        self._latest_s = defaultdict[str, float](float)

        def on_own_clock(make: Callable[..., Any]) -> Callable[..., Any]:
            return lambda host, *rest: make(_Host(host, self), *rest)

        class Shard(SimulatedShard):
            def _start(self) -> None:
                self.core = on_own_clock(shard_core)(self, self._shards.fleet, self._shards.contacts)

        cores = {"site_core": on_own_clock(site_core), "station_core": on_own_clock(station_core)}
        world._build, world.new_shard = patch.multiple("overfly.simulation.world", **cores)(build), Shard

    def read(self, station: str, at_least_s: float = 0) -> float:
        """A clock that is set back stands, as on a real host."""
        now_s = max(self._timeline.now_s + self.ahead_s[station], self._latest_s[station], at_least_s)
        self._latest_s[station] = now_s
        return now_s


class _Host:
    def __init__(self, host: Machine | SimulatedShard, clocks: Clocks) -> None:
        self._host, self._clocks, self.now = host, clocks, partial(clocks.read, host.name)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._host, name)

    @cached_property
    def computer(self) -> Computer:
        """It times its steps on the node's own clock, as on a real host."""
        (computer := copy(self._host.computer))._host = self
        return computer

    def log(self, event: Event) -> None:
        """The record has the true times, since the check allows a simulation's events no skew."""
        name, fields = event.line()
        fields.pop("t", None)
        self._host.log(PassedOn(name, fields))

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        host, clocks = self._host, self._clocks

        def true_s() -> float:
            return host.now() if time_s <= self.now() else time_s - clocks.ahead_s[host.name]

        def fire() -> None:
            if host.now() < true_s():
                return host.at(true_s(), fire)
            clocks.read(host.name, at_least_s=time_s)
            callback()

        host.at(true_s(), fire)


def slow_down_disks(world: World, sync_s: Callable[[str], float]) -> None:
    """Have each sync hold up its site's loop for `sync_s`, and each commit to the records wait for two."""
    build = world._build

    def build_slow(name: str, disk: MemoryDisk) -> Machine:
        machine = build(name, disk)
        if name not in world.fleet.sites:
            return machine
        commit = machine.records.commit

        def slow_sync() -> None:
            if disk._undo and sync_s(name):
                machine.stay_busy(sync_s(name))
            MemoryDisk.sync(disk)

        def slow_commit(*given: Any) -> Future[int | None]:
            done, told = commit(*given), Future[int | None]()
            done.when_done(
                lambda: machine.at(
                    machine.now() + 2 * sync_s(name), partial(told._settle, done._value, done._error)
                )
            )
            return told

        disk.sync, machine.records.commit = slow_sync, slow_commit
        return machine

    world._build = build_slow


def uneven(seed: int, base: type[Trial]) -> type[Trial]:
    rng = Random(f"{seed} uneven")

    class UnevenTrial(base):
        def prepare(self) -> None:
            super().prepare()
            world, clocks = self.world, Clocks(self.world)
            # Satellites keep the true time, so no station may be both ahead of it and far from another.
            low_s = rng.uniform(-SKEW_S, 0)

            def step(station: str) -> None:
                clocks.ahead_s[station] = low_s + rng.choice((0, SKEW_S, rng.uniform(0, SKEW_S)))

            for station in world.fleet.stations:
                for at_s in (
                    rng.uniform(10, 100),
                    *(rng.uniform(0, SPAN_S) for _ in range(rng.choice((0, 3)))),
                ):
                    world.timeline.at(at_s, partial(step, station.name))
            if sync_s := rng.choice(SYNCS_WALL_S) * world.timeline.speed:
                slow = rng.sample(world.fleet.sites, rng.choice((1, len(world.fleet.sites))))
                from_s = rng.uniform(0, SPAN_S / 2)
                slow_down_disks(world, lambda site: sync_s * (site in slow and from_s < self.now_s < SPAN_S))
                world.timeline.at(from_s, partial(self.disturb, "lag", slow, SPAN_S - from_s + 2 * sync_s))
                self.busy_until_s = max(self.busy_until_s, SPAN_S)

    return UnevenTrial
