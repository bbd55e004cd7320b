"""A simulated fleet: its machines, and the networks between them."""

from collections.abc import Callable, Sequence
from functools import partial

from overfly.contacts.plan import ContactPlan
from overfly.dtn.signatures import satellite_key
from overfly.ground.network.first_try import ThisTry
from overfly.ground.network.tickets import IsWaiting
from overfly.ground.service.jobs import JobService
from overfly.ground.site import SiteCore, site_core, station_core
from overfly.ground.station import StationCore
from overfly.imaging.computer import OnBoardComputer
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.model.fleets.variation import EXACT, Variation
from overfly.model.future import Future, spawn
from overfly.model.jobs.job import Answer
from overfly.model.jobs.plan import PlanRequest
from overfly.model.ports import Seat
from overfly.runs.calls import Call
from overfly.satellite.core import SatelliteCore
from overfly.simulation.costs import Costs
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.gauge import MemoryGauge
from overfly.simulation.machine import Events, Machine
from overfly.simulation.noise import Noise, Randomness
from overfly.simulation.object_store import Bucket, SimulatedObjectStore
from overfly.simulation.planners import SimulatedPlanners
from overfly.simulation.plug_ins import SimulatedPlugIns
from overfly.simulation.radios import Radios
from overfly.simulation.records import Cluster, SiteRecords
from overfly.simulation.replicas import InlineReplicas, Replicas
from overfly.simulation.shards import SimulatedShard, SimulatedShards
from overfly.simulation.terrestrial import MAX_DELAY_S, Terrestrial
from overfly.simulation.timeline import NOMINAL_SPEED, Timeline
from overfly.workloads.changes import FleetChange

CLIENT_TIMEOUT_S = 600


class World:
    def __init__(
        self,
        fleet: Fleet,
        contacts: ContactPlan,
        events: Events,
        seed: int,
        noise: Noise | None = None,
        variation: Variation = EXACT,
        speed: float = NOMINAL_SPEED,
        versions: Sequence[FleetVersion] = (),
    ) -> None:
        self.contacts = contacts = contacts.following(Almanac(versions))
        """The contacts as they really are. Its almanac has each version whether or not any node has heard of it."""
        self.fleet = fleet = contacts.almanac.roster(fleet)
        """It has all nodes of all versions. One that joins later is switched on when its version is handed in."""
        self.events = events
        self.variation = variation
        self.timeline = Timeline(speed)
        self.randomness = Randomness(self.timeline, seed, noise, partial(self.note_disturbance, "noise"))
        self.nodes: Sequence[str] = fleet.names
        """The nodes that this process runs. The stations must all be in one process."""
        self.bucket, self.store_owner = Bucket(), "simulated"
        self.places: dict[str, tuple[str, ...]] = {}
        self.stores: dict[str, ProductStoreSettings | None] = {}
        """The object stores of the sites whose hosts start on an edited fleet file."""
        self.other_buckets: dict[str, Bucket] = {}
        """By URL. Any other URL leads to `bucket`."""
        """Where a site's data lies, if it has been moved."""
        self.machines: dict[str, Machine] = {}
        self._gauges = {satellite.name: MemoryGauge() for satellite in fleet.satellites}
        self.plan_ms: list[float] = []
        self.planning_delay_s: Callable[[PlanRequest], float] = lambda _: 0
        """How much longer than its modelled time a plan takes. Set it before the start."""
        self.stream_delay_wall_s: Callable[[], float] | None = None
        """How long the next message between a sequencer and a shard takes, if any time. Set it before the start."""
        self.costs: Costs | None = None
        """What ground control's work costs, if it takes any time. Set it before the start."""
        self.ground_key: bytes | None = None
        """With this, commands and telemetry are signed as on real hosts. Set it before the start."""
        self.new_shard: Callable[[SimulatedShards, Seat], SimulatedShard] = SimulatedShard
        self.replicas: Replicas = InlineReplicas(fleet.first, contacts)
        self.plug_ins = SimulatedPlugIns(fleet, self.timeline)
        self.radios = Radios(fleet, contacts, self.timeline, self.machines, self.randomness, variation)
        self.terrestrial = Terrestrial(self.timeline, self.machines, self.randomness)
        self.cluster = Cluster(fleet.sites, self.timeline, self.machines, self.terrestrial)

    def start(self) -> None:
        for name in self.nodes:
            self._build(name, MemoryDisk())
        launches_s = {n: v.at_s for v in self.contacts.almanac.versions if v.nodes for n in v.nodes.joining}
        for name, machine in self.machines.items():
            if name in launches_s:
                machine.kill()
                self.timeline.at(launches_s[name], partial(self.restart, name, machine.disk, is_first=True))
            else:
                machine.core.start()
        self.radios.start()

    def restart(self, name: str, disk: MemoryDisk, *, is_first: bool = False) -> None:
        machine = self._build(name, disk)
        machine.core.is_first_start = is_first
        if name in self.fleet.sites:
            self.cluster.restarted(name)
        machine.core.start()

    def note_disturbance(self, kind: str, nodes: Sequence[str], for_s: float = 0, **more: object) -> None:
        """Write into the record that a fault begins which no file of faults can give."""
        fields = {"kind": kind, "nodes": nodes, "for_s": round(for_s, 3), **more}
        self.events.write(self.timeline.now_s, nodes[0], "disturbance", fields)

    def end_shards(self) -> None:
        for site in self.machines.keys() & self.fleet.sites:
            shards = self.machines[site].shards
            assert isinstance(shards, SimulatedShards)
            for shard in list(shards.running.values()):
                shard.kill()

    def call(self, site: str, call: Call) -> Future[Answer | None]:
        """Send a client's API `call` to `site`.

        Return a future for the answer, which gives None if the site never replies. Clients can reach every site, even
        when the network between the stations is partitioned.
        """

        def serve(core: SiteCore, is_waiting: IsWaiting, left: Future[None]) -> Future[Answer]:
            service = core.service
            if call.kind == "quote":
                return spawn(_dry_run(service, call.job))
            handlers: dict[str, Callable[[str, Principal], Future[Answer]]] = {
                "status": service.status,
                "product": partial(_whole_product, service),
                "cancel": partial(service.cancel, is_waiting=is_waiting),
            }
            return (
                service.submit(call.job, FIRST_OPERATOR, is_waiting, ThisTry(call.waited_wall_s, left=left))
                if call.kind == "submit"
                else handlers[call.kind](call.key, FIRST_OPERATOR)
            )

        return self._ask(site, serve)

    def hand_in(self, site: str, change: FleetChange) -> Future[Answer | None]:
        """Send an operator's change of the fleet to `site`, as `call` does for an analyst's call."""
        return self._ask(
            site, lambda core, is_waiting, _: core.operators.change_orbits(change.draft, is_waiting)
        )

    def _ask(
        self, site: str, serve: Callable[[SiteCore, IsWaiting, Future[None]], Future[Answer]]
    ) -> Future[Answer | None]:
        machine = self.machines[site]
        answer: Future[Answer | None] = Future()

        left: Future[None] = Future()
        answer.when_done(lambda: machine.at(self.timeline.now_s, partial(left.resolve, None)))

        async def is_waiting() -> bool:
            return not answer.done

        def arrive() -> None:
            assert isinstance(machine.core, SiteCore)
            served = serve(machine.core, is_waiting, left)
            served.when_done(
                lambda: self.timeline.after(MAX_DELAY_S, partial(answer.resolve, served.result()))
            )

        machine.at(self.timeline.now_s + MAX_DELAY_S, arrive)
        timeout_s = CLIENT_TIMEOUT_S * self.timeline.scale
        self.timeline.after(timeout_s if machine.alive else MAX_DELAY_S, partial(answer.resolve, None))
        return answer

    def _build(self, name: str, disk: MemoryDisk) -> Machine:
        transmit, tell = partial(self.radios.transmit, name), partial(self.terrestrial.tell, name)
        point, cancel = partial(self.radios.point, name), partial(self.radios.cancel, name)
        machine = Machine(
            name, disk, self.timeline, self.events, point=point, cancel=cancel, transmit=transmit, tell=tell
        )
        self.machines[name] = machine
        machine.plug_ins, machine.costs = self.plug_ins, self.costs
        if key := self.ground_key:
            machine.ground_key = key
            if name in self.fleet.sites or not self.fleet.is_station(name):
                machine.signing_key = key if name in self.fleet.sites else satellite_key(key, name)
        machine.uncancel = partial(self.radios.resume, name)
        machine.true_orbits = self.contacts.almanac
        contacts = self.contacts.as_of(machine.true_orbits.joined_in(name))
        fleet = contacts.almanac.living(self.fleet)
        machine.computer = OnBoardComputer(machine, self.fleet, self.variation, machine.true_orbits)
        if name in self.fleet.sites:
            machine.records = SiteRecords(self.cluster, machine, self.timeline, self.randomness)
            machine.planners = SimulatedPlanners(
                machine, self.fleet, self.replicas, self.plan_ms, self.planning_delay_s
            )
            machine.shards = SimulatedShards(
                machine,
                self.fleet,
                self.contacts,
                self.stream_delay_wall_s,
                self.machines,
                self.terrestrial,
                self.new_shard,
            )
            machine.objects = None
            if (store := self.stores.get(name, self.fleet.settings.product_store)) is not None:
                machine.objects = SimulatedObjectStore(
                    machine,
                    lambda url: self.other_buckets.get(url, self.bucket),
                    store,
                    self.store_owner,
                    self.places.get(name, (name,)),
                )
            machine.core = site_core(machine, fleet, contacts)
        elif self.fleet.is_station(name):
            machine.core = station_core(machine, fleet, contacts)
        else:
            machine.gauge = self._gauges[name]
            machine.core = SatelliteCore(machine, fleet, contacts)
        if isinstance(machine.core, StationCore):
            machine.listen(machine.core)
        return machine


async def _dry_run(service: JobService, job: object) -> Answer:
    said = await service.quote(job, FIRST_OPERATOR)
    return said if isinstance(said, Answer) else Answer(200, quote=said)


def _whole_product(service: JobService, key: str, who: Principal) -> Future[Answer]:
    """Return a future for the answer to a download of job `key`'s product, with the whole product as its body.

    The HTTP API streams a product part by part. Here the parts are joined.
    """

    async def gather() -> Answer:
        answer = await service.product(key, who)
        if answer.code != 200 or (record := answer.record) is None or record.delivery is None:
            return answer
        parts = [await service.part(record, index) for index in range(record.delivery.part_count)]
        if None in parts:
            return await service.why_no_product(record)
        return Answer(200, record, body=b"".join(filter(None, parts)))

    return spawn(gather())
