"""The simulated streams between one shard and the stations. Their messages cross the network as any others do.

A stream breaks when a message or a probe cannot cross, or one of its ends is gone. Both ends notice that only
later, and lose whatever they send meanwhile. But a station that has restarted resets its old stream, as in TCP.
"""

from collections.abc import Callable, Iterable, Mapping
from functools import partial

from overfly.ground.network.open_streams import NOTICE_WALL_S, PROBE_WALL_S
from overfly.ground.site import ShardCore
from overfly.ground.station import StationCore
from overfly.model.ports import Seat
from overfly.simulation.machine import Machine
from overfly.simulation.terrestrial import MAX_DELAY_S, Terrestrial

StreamNews = bytes | bool
"""A station's message, or else whether its stream is now open."""


def pass_to(core: ShardCore, station: str, news: StreamNews) -> None:
    if isinstance(news, bytes):
        core.reports.hear(station, news)
    else:
        (core.streams.opened if news else core.streams.ended)(station)


class StationStreams:
    def __init__(
        self,
        seat: Seat,
        site: Machine,
        machines: Mapping[str, Machine],
        network: Terrestrial,
        to_shard: Callable[[str, StreamNews], None],
    ) -> None:
        self._seat, self._site, self._machines = seat, site, machines
        self._network, self._to_shard = network, to_shard
        self._ends: dict[str, Machine] = {}
        """The machine at the far end of each stream that the shard takes to be open."""
        self._broken: set[str] = set()
        self._probed_s = site.now()
        self.cut_off: set[str] = set()
        """The stations that cannot reach this shard, although they may reach its site."""

    def connect(self, stations: Iterable[str]) -> None:
        if self._site.now() >= self._probed_s + PROBE_WALL_S * self._site.speed:
            self._probed_s = self._site.now()
            for machine in self._ends.values():
                self._carries(machine)
        for station in stations:
            machine, seat = self._machines[station], self._seat
            if station in self._ends:
                if not self._ends[station].alive:
                    self._break(station)
            elif machine.running and seat not in machine.to_shards and self._can_cross(machine):
                self._ends[station], machine.to_shards[seat] = machine, partial(self._from_station, machine)
                assert isinstance(machine.core, StationCore)
                machine.call(partial(machine.core.shard_streams.opened, seat))
                self._site.at(self._site.now(), partial(self._to_shard, station, True))

    def disconnect(self, station: str) -> None:
        if machine := self._ends.get(station):
            self._break(station, notice_wall_s=0)
            self._site.at(self._site.now(), partial(self._end_at_shard, machine))

    def tell(self, station: str, message: bytes) -> None:
        if (end := self._ends.get(station)) is None:
            return
        if self._carries(end):
            self._site.tell(station, message)
        elif not end.alive and self._can_cross(self._machines[station]):
            self._site.at(end.now() + 2 * MAX_DELAY_S, partial(self._end_at_shard, end))

    def close(self) -> None:
        for station in self._ends:
            self._break(station)

    def _from_station(self, machine: Machine, message: bytes) -> None:
        if self._carries(machine):
            self._network.carry(machine.name, self._site, partial(self._to_shard, machine.name, message))

    def _carries(self, machine: Machine) -> bool:
        if not self._can_cross(machine):
            self._break(machine.name)
        return self._ends.get(machine.name) is machine and machine.name not in self._broken

    def _can_cross(self, machine: Machine) -> bool:
        site, station, reaches = self._site, machine.name, self._network.reaches
        are_up = site.alive and machine.alive and station not in self.cut_off
        return are_up and reaches(site.name, station) and reaches(station, site.name)

    def _break(self, station: str, notice_wall_s: float = NOTICE_WALL_S) -> None:
        if station in self._ends and station not in self._broken:
            self._broken.add(station)
            machine = self._ends[station]
            noticed_s = machine.now() + notice_wall_s * machine.speed
            machine.at(noticed_s, partial(self._end_at_station, machine))
            self._site.at(noticed_s, partial(self._end_at_shard, machine))

    def _end_at_station(self, machine: Machine) -> None:
        del machine.to_shards[self._seat]
        assert isinstance(machine.core, StationCore)
        machine.core.shard_streams.ended(self._seat)

    def _end_at_shard(self, machine: Machine) -> None:
        if self._ends.get(station := machine.name) is machine and station in self._broken:
            del self._ends[station]
            self._broken.remove(station)
            self._to_shard(station, False)
