"""A nemesis, as in Jepsen: it chooses faults while a trial runs, aimed at the nodes that matter just then.

It stays within what the promises cover. Satellites may suffer any fault. On the ground the limits are those of
promise 1: a site loses data only when the last loss has been repaired, and once a site is gone for good a majority
is left running.
"""

import hashlib
import math
from collections.abc import Iterator, Sequence
from functools import partial
from random import Random

from overfly.ground.records.schema import HEAD, LIVE, decode_live, head_of
from overfly.model.ports import PRODUCTS
from overfly.simulation.terrestrial import Cut
from overfly.workloads.faults import STRIKES, Fault, Kind
from overfly.workloads.generate import make_churn
from tests.swarm.invariants import has_intact_segments
from tests.swarm.trial import Event, Trial, is_cloudy, is_move

KINDS: tuple[Kind, ...] = ("reboot", "dropout", "rollback", "pause", "blackout", "miss", "corrupt", "damage")
DURATIONS_S = (1, 20, 100, 300, 300, 900, 900, 2400, 7200)
COUNTS = (2, 5, 12, 30)
"""How many times a nemesis may strike."""
TRIGGERS = (
    "booked",
    "ordered",
    "captured",
    "computed",
    "stored",
    "saved",
    "replanned",
    "delivered",
    "elected",
    "archived",
)
"""A node may be struck just as it logs one of these."""
WIPES = ("dropout", "rollback", "damage")
"""A site's simulated replica of the records catches up after each of these as it does on an empty disk."""
REPAIR_S = 1800
"""The time allowed for a delivery that was under way when a site was lost to reach the records."""
POLL_S = 10


class Nemesis:
    def __init__(
        self,
        trial: Trial,
        rng: Random,
        span_s: float,
        durations_s: Sequence[float] = DURATIONS_S,
        counts: Sequence[int] = COUNTS,
    ) -> None:
        self._trial = trial
        self._world = trial.world
        self._fleet = trial.world.fleet
        self._rng = rng
        self._span_s = span_s
        self._durations_s = durations_s
        self._triggers: list[str] = []
        self._site_harmed_until_s = -math.inf
        self._gone: set[str] = set()
        self._wiped: set[str] = set()
        """Control sites that were erased, rolled back or damaged, and have not caught up since."""
        # Each seed uses only some of the kinds and targets, which finds more bugs (swarm testing, Groce et al. 2012).
        self._kinds = rng.sample(KINDS, rng.randint(1, len(KINDS)))
        targets = (
            self._any_node,
            self._node_in_a_plan,
            self._node_in_a_plan,
            self._all_holders,
            self._aggregator,
            self._leader,
            self._any_station,
            self._all_sites,
            self._partition,
            self._on_trigger,
            self._on_trigger,
        )
        if any(self._world.contacts.bookable_antennas.values()):
            targets += (self._end_of_a_booked_pass,) * 3 + (self._on_pointing,) * 2
        if self._fleet.ground:
            targets += (self._working_station, self._station_at_work, self._end_of_a_line) * 3
        targets = rng.sample(targets, rng.randint(1, 6))
        for _ in range(rng.choice(counts)):
            self._world.timeline.at(round(rng.uniform(0, span_s), 1), rng.choice(targets))
        trial.busy_until_s = max(trial.busy_until_s, span_s)
        trial.listeners.append(self._on_event)
        trial.offer = lambda fault: self.offer(fault) if fault.node else trial.inject(fault)

    def churn(self, rate: float) -> None:
        """Also take down this share of the satellites each hour. In one run of four, half of them go down at once."""
        faults = make_churn(self._fleet, self._rng.getrandbits(32), self._span_s / 3600, rate)
        if self._rng.random() < 0.25:
            at_s, satellites = round(self._rng.uniform(0, self._span_s / 2), 1), self._fleet.satellites
            half = self._rng.sample(satellites, len(satellites) // 2)
            faults += [Fault(at_s, "dropout", satellite.name, for_s=4 * 3600) for satellite in half]
        for fault in faults:
            self._world.timeline.at(fault.at, partial(self.offer, fault))

    def cut_links(self) -> None:
        """Also cut some links between stations a few times, mostly in one direction only."""
        for _ in range(self._rng.choice((1, 2, 4, 8))):
            self._world.timeline.at(round(self._rng.uniform(0, self._span_s), 1), self._cut)

    def let_the_leader_oversleep(self) -> None:
        """Also pause the leader for long, and have it wake while the other sites have no leader either."""
        self._world.timeline.at(round(self._rng.uniform(0, self._span_s), 1), self._oversleep)

    # Targets

    def _cut(self) -> None:
        rng, stations = self._rng, [station.name for station in self._fleet.stations]
        side = sorted(rng.sample(stations, rng.randint(1, len(stations) - 1)))
        side = rng.choice((side, side[:1], [self._trial.leader()]))
        others = [station for station in stations if station not in side]
        outward = [(a, b) for a in side for b in others]
        inward = [(b, a) for a, b in outward]
        some = rng.sample(outward + inward, rng.randint(1, len(outward)))
        links = rng.choice((outward, inward, some, some + [(b, a) for a, b in some]))
        self._trial.cut(side, Cut(frozenset(links), rng.random() < 0.5), rng.choice(self._durations_s))

    def _oversleep(self) -> None:
        rng, leader, for_s = self._rng, self._trial.leader(), self._rng.choice(self._durations_s[-4:])
        self.offer(Fault(self._trial.now_s, "pause", leader, for_s=for_s))
        # The others fail at once, or after one of them has led. They are back before the sleeper wakes, or after it.
        from_s = self._trial.now_s + round(for_s * rng.choice((0, 0, 0.1, 0.5, 0.95)), 1)
        until_s = self._trial.now_s + for_s + rng.choice((-20, 0, 1, 100, 900, 7200))
        for site in (site for site in self._fleet.sites if site != leader and from_s < until_s):
            fault = Fault(from_s, rng.choice(("reboot", "pause")), site, for_s=round(until_s - from_s, 1))
            self._world.timeline.at(from_s, partial(self.offer, fault))
        self._trial.busy_until_s = max(self._trial.busy_until_s, until_s)

    def _any_node(self) -> None:
        self._strike(self._rng.choice(self._fleet.names))

    def _any_station(self) -> None:
        self._strike(self._rng.choice(self._fleet.stations).name)

    def _leader(self) -> None:
        self._strike(self._trial.leader())

    def _node_in_a_plan(self) -> None:
        self._strike_one(sorted({node for plan in self._plans() for node in plan.nodes()}))

    def _aggregator(self) -> None:
        self._strike_one([task.node for plan in self._plans() for task in plan.tasks if len(task.inputs) > 1])

    def _end_of_a_booked_pass(self) -> None:
        passes = (booked for plan in self._plans() for booked in plan.booked_passes())
        self._strike_one([node for booked in passes for node in (booked.satellite, booked.station)])

    def _working_station(self) -> None:
        tasks = (task for plan in self._plans() for task in plan.tasks)
        self._strike_or_isolate([task.node for task in tasks if self._fleet.is_station(task.node)])

    def _station_at_work(self) -> None:
        """Strike a station just before, during or just after one of its steps."""
        tasks = [task for plan in self._plans() for task in plan.tasks if self._fleet.is_station(task.node)]
        if tasks:
            task = self._rng.choice(tasks)
            self._strike_during(task.start_s, task.end_s, [task.node])

    def _end_of_a_line(self) -> None:
        """Strike one of two stations just as the plan has job data cross from one to the other."""
        hops = [
            (hop.start_s, hop.end_s, [sender, hop.to])
            for plan in self._plans()
            for transfer in plan.transfers
            for sender, hop in zip(
                (transfer.source, *(h.to for h in transfer.route)), transfer.route, strict=False
            )
            if self._fleet.is_station(sender)
        ]
        if hops:
            self._strike_during(*self._rng.choice(hops))

    def _strike_during(self, from_s: float, until_s: float, stations: list[str]) -> None:
        at_s = round(self._rng.uniform(from_s - 3, until_s + 3), 1)
        if self._trial.now_s <= at_s:
            self._trial.busy_until_s = max(self._trial.busy_until_s, at_s)
            self._world.timeline.at(at_s, partial(self._strike_or_isolate, stations))

    def _strike_or_isolate(self, stations: list[str]) -> None:
        if stations and self._rng.random() < 0.25:
            side, for_s = (self._rng.choice(stations),), self._rng.choice(self._durations_s)
            self._trial.inject(Fault(self._trial.now_s, "isolate", nodes=side, for_s=for_s))
        else:
            self._strike_one(stations)

    def _on_pointing(self) -> None:
        self._triggers.append("pointed")

    def _all_holders(self) -> None:
        holders: dict[object, list[str]] = {}
        for name, machine in self._world.machines.items():
            for outputs in machine.core.store.jobs.values():
                for output in outputs:
                    holders.setdefault(output, []).append(name)
        for node in self._rng.choice(list(holders.values()) or [[]]):
            self._strike(node)

    def _all_sites(self) -> None:
        kind = self._rng.choice(("reboot", "reboot", "pause"))
        for site in self._fleet.sites:
            if self._trial.is_free(site) and not self._gone.intersection(self._fleet.sites):
                self._trial.inject(
                    Fault(self._trial.now_s, kind, site, for_s=self._rng.choice(self._durations_s[:6]))
                )

    def _partition(self) -> None:
        stations = [station.name for station in self._fleet.stations]
        side = set(self._rng.sample(stations, self._rng.randint(1, len(stations) - 1)))
        if self._rng.random() < 0.4:
            side = {self._trial.leader()}
        for_s = self._rng.choice(self._durations_s)
        self._trial.inject(Fault(self._trial.now_s, "isolate", nodes=tuple(sorted(side)), for_s=for_s))

    def _on_trigger(self) -> None:
        self._triggers.append(self._rng.choice(TRIGGERS))

    def _on_event(self, event: Event) -> None:
        if event["event"] in self._triggers and event["t"] < self._span_s:
            self._triggers.remove(event["event"])
            delay_s = self._rng.choice((0, 0.1, 0.25, 2.1, 20))
            self._world.timeline.after(delay_s, lambda: self._strike(event["node"]))

    def strike_at_moves(self, event: Event) -> None:
        """After some moves, strike the leader or a node that carries word of the move."""
        if is_move(event) and self._rng.random() < 0.4:
            ways = self._trial.plan(event["job"]).command_routes.values()
            carriers = [node for way in ways for node in (way.station, *(hop.to for hop in way.route))]
            self._world.timeline.after(
                self._rng.choice((0, 0.1, 5)), lambda: self._strike_one([event["node"], *carriers])
            )

    def strike_at_cloud(self, event: Event) -> None:
        """Strike now and then as a capture is found cloudy, or just before commands that were held back are due."""
        if is_cloudy(event) and self._rng.random() < 0.2:
            nodes = [event["node"], event["node"], self._trial.leader()]
            self._world.timeline.after(self._rng.choice((0, 2.1, 60, 1800)), partial(self._strike_one, nodes))
        elif (
            event["event"] == "booked"
            and event.get("uplink_s", 0) > event["t"] + 600
            and self._rng.random() < 0.15
        ):
            at_s = round(event["uplink_s"] - self._rng.choice((600, 5, 0, -5)), 1)
            self._world.timeline.at(at_s, partial(self._strike_one, [event["node"], *event["nodes"]]))

    # Faults

    def _plans(self) -> Iterator:
        return (decode_live(entry.value).plan for entry in self._world.cluster.scan(LIVE, "", 100))

    def _strike_one(self, nodes: list[str]) -> None:
        if nodes:
            self._strike(self._rng.choice(nodes))

    def _strike(self, node: str) -> None:
        rng, now_s, kind = self._rng, self._trial.now_s, self._rng.choice(self._kinds)
        age_s = rng.choice((10, 200, 900, 2500)) if kind == "rollback" else None
        for_good = kind in ("reboot", "dropout", "pause") and rng.random() < 0.12 and self._can_spare(node)
        for_s = None if for_good or kind in STRIKES else rng.choice(self._durations_s)
        self.offer(Fault(now_s + (age_s or 0), kind, node, for_s=for_s, age_s=age_s))

    def offer(self, fault: Fault) -> None:
        """Inject a fault on one node, unless it would do more harm than the promises cover."""
        node, kind, for_s = fault.node, fault.kind, fault.for_s
        for_good = for_s is None and kind not in STRIKES
        if not self._trial.is_free(node) or fault in self._trial.faults:
            return
        if node in self._fleet.sites and self._would_strand_the_records(fault):
            return
        if node in self._fleet.sites and (for_good or kind in (*WIPES, "corrupt")):
            if not self._may_harm_site(fault):
                return
            self._site_harmed_until_s = fault.at + (for_s or 0) + REPAIR_S
            if kind in WIPES:
                self._wiped.add(node)
                self._world.timeline.at(fault.at + POLL_S, lambda: self._await_repair(node))
        if for_good:
            self._gone.add(node)
        self._trial.inject(fault)

    def _can_spare(self, node: str) -> bool:
        return node in self._fleet.sites or len(self._gone) < len(self._fleet.satellites) // 5

    def _would_strand_the_records(self, fault: Fault) -> bool:
        """Tell whether the fault would end the majority while a site is gone for good, which nothing repairs."""
        sites, answers = self._fleet.sites, self._world.cluster.answers
        for_good = fault.for_s is None and fault.kind not in STRIKES
        away = [s for s in sites if s == fault.node or not (self._trial.is_free(s) and answers(s))]
        return bool(for_good or self._gone.intersection(sites)) and 2 * len(away) >= len(sites)

    def _await_repair(self, site: str) -> None:
        """Count the site as wiped until it has copied the records and the archive, which needs a majority."""
        cluster, archive = self._world.cluster, self._world.machines[site].core.archive
        is_whole = archive.count == head_of(cluster.get(HEAD)).count and has_intact_segments(archive)
        if cluster.answers(site) and is_whole:
            self._wiped.discard(site)
        else:
            self._world.timeline.after(POLL_S, lambda: self._await_repair(site))

    def _would_wipe_most_sites(self, fault: Fault) -> bool:
        sites = self._fleet.sites
        wipes = fault.node in sites and fault.kind in WIPES
        return wipes and 2 * len(self._wiped | {fault.node}) > len(sites)

    def _may_harm_site(self, fault: Fault) -> bool:
        machines, sites = self._world.machines, self._fleet.sites
        if self._trial.now_s < self._site_harmed_until_s:
            return False
        if len(set(sites) - self._gone - {fault.node}) < 2 or self._would_wipe_most_sites(fault):
            return False
        # A corruption that finds no product stays pending, and could then strike at any time.
        if fault.kind == "corrupt" and next(machines[fault.node].disk.labels(PRODUCTS), None) is None:
            return False
        for record in self._trial.records():
            if delivery := record.delivery:
                copies = (
                    machines[s].disk.get(PRODUCTS, record.key) or b"" for s in sites if s not in self._gone
                )
                if sum(hashlib.sha256(copy).hexdigest() == delivery.sha256 for copy in copies) < 2:
                    return False
        return True
