"""A whole fleet in one process: its machines, and the networks between them."""

from collections.abc import Callable
from functools import partial
from random import Random

from overfly.ground.desk import Desk
from overfly.ground.site import SiteCore
from overfly.ground.station import StationCore
from overfly.model.fleet import Fleet
from overfly.model.future import Future, spawn
from overfly.model.job import Answer
from overfly.model.principal import FOUNDER, Principal
from overfly.orbits.contacts import ContactPlan
from overfly.satellite.core import SatelliteCore
from overfly.simulation.air import Air
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.machine import Machine
from overfly.simulation.noise import Noise
from overfly.simulation.planners import TimedPlanners
from overfly.simulation.records import Cluster, SiteRecords
from overfly.simulation.replicas import InlineReplicas, Replicas
from overfly.simulation.timeline import Timeline
from overfly.traffic.calls import Call
from overfly.traffic.events import EventLog

TERRESTRIAL_S = (0.05, 0.2)
CLIENT_TIMEOUT_S = 600
RECORDS_NOISE_SHARE = 0.1
"""Any lost write costs the leader its term, so the records get only this share of the noise."""


class World:
    def __init__(
        self, fleet: Fleet, contacts: ContactPlan, events: EventLog, seed: int, noise: Noise | None = None
    ) -> None:
        self.fleet = fleet
        self.contacts = contacts
        self.events = events
        self.chance = Random(seed)
        self.timeline = Timeline()
        self.machines: dict[str, Machine] = {}
        self.isolated: list[frozenset[str]] = []
        self.plan_ms: list[float] = []
        self.replicas: Replicas = InlineReplicas(fleet, contacts)
        self.air = Air(self)
        self.cluster = Cluster(self)
        self._noise = noise

    def start(self) -> None:
        for name in self.fleet.names:
            self._build(name, MemoryDisk())
        for machine in self.machines.values():
            machine.core.start()
        self.air.start()

    def restart(self, name: str, disk: MemoryDisk) -> None:
        machine = self._build(name, disk)
        if name in self.fleet.sites:
            self.cluster.restarted(name)
        machine.core.start()

    def connected(self, a: str, b: str) -> bool:
        return all((a in side) == (b in side) for side in self.isolated)

    def noise_delays_s(self) -> list[float] | None:
        """None if messages are left alone."""
        if self._noise is None or self.timeline.now_s > self._noise.until_s:
            return None
        return self._noise.delays_s(self.chance)

    def chance_of_hiccup(self) -> bool:
        return self._noise is not None and self.chance.random() < RECORDS_NOISE_SHARE

    def tell(self, sender: str, station: str, note: bytes) -> None:
        if self.isolated and not self.connected(sender, station):
            return
        machine = self.machines[station]
        assert isinstance(machine.core, StationCore)
        delays_s = self.noise_delays_s()
        for delay_s in (0.0,) if delays_s is None else delays_s:
            arrival_s = self.timeline.now_s + self.chance.uniform(*TERRESTRIAL_S) + delay_s
            machine.at(arrival_s, partial(machine.core.hear, note))

    def call(self, site: str, call: Call) -> Future[Answer | None]:
        """A client's request, which reaches either side of a partition."""
        machine = self.machines[site]
        answer: Future[Answer | None] = Future()

        def serve() -> None:
            assert isinstance(machine.core, SiteCore)
            desk = machine.core.desk
            handlers: dict[str, Callable[[str, Principal], Future[Answer]]] = {
                "status": desk.status,
                "product": partial(_whole_product, desk),
                "cancel": desk.cancel,
            }
            served = (
                desk.submit(call.job, FOUNDER)
                if call.kind == "submit"
                else handlers[call.kind](call.key, FOUNDER)
            )
            served.when_done(
                lambda: self.timeline.after(TERRESTRIAL_S[1], partial(answer.resolve, served.result()))
            )

        machine.at(self.timeline.now_s + TERRESTRIAL_S[1], serve)
        self.timeline.after(
            CLIENT_TIMEOUT_S if machine.alive else TERRESTRIAL_S[1], partial(answer.resolve, None)
        )
        return answer

    def _build(self, name: str, disk: MemoryDisk) -> Machine:
        machine = self.machines[name] = Machine(self, name, disk)
        if name in self.fleet.sites:
            machine.records = SiteRecords(self, machine)
            machine.planners = TimedPlanners(machine, self.fleet, self.replicas, self.plan_ms)
            machine.core = SiteCore(machine, self.fleet, self.contacts)
        elif self.fleet.is_station(name):
            machine.core = StationCore(machine, self.fleet, self.contacts)
        else:
            machine.core = SatelliteCore(machine, self.fleet, self.contacts)
        return machine


def _whole_product(desk: Desk, key: str, who: Principal) -> Future[Answer]:
    """What the API would stream."""

    async def gather() -> Answer:
        answer = await desk.product(key, who)
        if (record := answer.record) is None or record.delivery is None or record.delivery.parts is None:
            return answer
        parts = [await desk.part(record, index) for index in range(record.delivery.parts.count)]
        return Answer(503) if None in parts else Answer(200, record, product=b"".join(filter(None, parts)))

    return spawn(gather())
