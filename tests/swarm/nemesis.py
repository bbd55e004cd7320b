"""Chooses faults while a trial runs, so that it can aim them, and keeps them within what the promises cover.

Satellites may suffer anything. On the ground the limits are those of promise 1: a site loses data only when
the last loss has been repaired, and once one is gone for good the majority is left standing.
"""

import hashlib
import math
from collections.abc import Iterator
from random import Random

from overfly.ground.records.schema import HEAD, LIVE, decode_live, head_of
from overfly.model.ports import PRODUCTS
from overfly.traffic.faults import STRIKES, Fault, Kind
from tests.swarm.invariants import has_intact_segments
from tests.swarm.trial import Event, Trial

KINDS: tuple[Kind, ...] = ("reboot", "dropout", "rollback", "pause", "blackout", "miss", "corrupt", "damage")
DURATIONS_S = (1, 20, 100, 300, 300, 900, 900, 2400, 7200)
CUES = (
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
"""For a product that was being delivered as a site was lost to reach the records."""
LOOK_S = 10


class Nemesis:
    def __init__(self, trial: Trial, chance: Random, span_s: float) -> None:
        self._trial = trial
        self._world = trial.world
        self._fleet = trial.world.fleet
        self._chance = chance
        self._span_s = span_s
        self._cues: list[str] = []
        self._site_harmed_until_s = -math.inf
        self._gone: set[str] = set()
        self._wiped: set[str] = set()
        """Control sites that were erased, rolled back or damaged, and have not caught up since."""
        # Each seed has only some of the kinds and aims: a few of them, often, find more than all of them, thinly.
        self._kinds = chance.sample(KINDS, chance.randint(1, len(KINDS)))
        aims = (
            self._any_node,
            self._booked_node,
            self._booked_node,
            self._all_holders,
            self._joiner,
            self._leader,
            self._any_station,
            self._all_sites,
            self._partition,
            self._on_cue,
            self._on_cue,
        )
        aims = chance.sample(aims, chance.randint(1, 6))
        for _ in range(chance.choice((2, 5, 12, 30))):
            self._world.timeline.at(round(chance.uniform(0, span_s), 1), chance.choice(aims))
        trial.busy_until_s = max(trial.busy_until_s, span_s)
        trial.listeners.append(self._overhear)

    # Aims

    def _any_node(self) -> None:
        self._strike(self._chance.choice(self._fleet.names))

    def _any_station(self) -> None:
        self._strike(self._chance.choice(self._fleet.stations).name)

    def _leader(self) -> None:
        self._strike(self._trial.leader())

    def _booked_node(self) -> None:
        self._strike_one(sorted({node for plan in self._plans() for node in plan.nodes()}))

    def _joiner(self) -> None:
        self._strike_one([task.node for plan in self._plans() for task in plan.tasks if len(task.inputs) > 1])

    def _all_holders(self) -> None:
        holders: dict[object, list[str]] = {}
        for name, machine in self._world.machines.items():
            for outputs in machine.core.store.jobs.values():
                for output in outputs:
                    holders.setdefault(output, []).append(name)
        for node in self._chance.choice(list(holders.values()) or [[]]):
            self._strike(node)

    def _all_sites(self) -> None:
        kind = self._chance.choice(("reboot", "reboot", "pause"))
        for site in self._fleet.sites:
            if self._trial.is_free(site) and not self._gone.intersection(self._fleet.sites):
                self._trial.inject(
                    Fault(self._trial.now_s, kind, site, for_s=self._chance.choice(DURATIONS_S[:6]))
                )

    def _partition(self) -> None:
        stations = [station.name for station in self._fleet.stations]
        side = set(self._chance.sample(stations, self._chance.randint(1, len(stations) - 1)))
        if self._chance.random() < 0.4:
            side = {self._trial.leader()}
        for_s = self._chance.choice(DURATIONS_S)
        self._trial.inject(Fault(self._trial.now_s, "isolate", nodes=tuple(sorted(side)), for_s=for_s))

    def _on_cue(self) -> None:
        self._cues.append(self._chance.choice(CUES))

    def _overhear(self, event: Event) -> None:
        if event["event"] in self._cues and event["t"] < self._span_s:
            self._cues.remove(event["event"])
            delay_s = self._chance.choice((0, 0.1, 0.25, 2.1, 20))
            self._world.timeline.after(delay_s, lambda: self._strike(event["node"]))

    # Faults

    def _plans(self) -> Iterator:
        return (decode_live(entry.value).plan for entry in self._world.cluster.scan(LIVE, "", 100))

    def _strike_one(self, nodes: list[str]) -> None:
        if nodes:
            self._strike(self._chance.choice(nodes))

    def _strike(self, node: str) -> None:
        chance, now_s, kind = self._chance, self._trial.now_s, self._chance.choice(self._kinds)
        age_s = chance.choice((10, 200, 900, 2500)) if kind == "rollback" else None
        for_good = kind in ("reboot", "dropout", "pause") and chance.random() < 0.12 and self._can_spare(node)
        for_s = None if for_good or kind in STRIKES else chance.choice(DURATIONS_S)
        self.offer(Fault(now_s + (age_s or 0), kind, node, for_s=for_s, age_s=age_s))

    def offer(self, fault: Fault) -> None:
        """Inject a fault on one node, unless it would do more harm than the promises cover."""
        node, kind, for_s = fault.node, fault.kind, fault.for_s
        for_good = for_s is None and kind not in STRIKES
        if not self._trial.is_free(node) or fault in self._trial.faults:
            return
        if node in self._fleet.sites and self._would_strand_the_records(fault):
            return
        if node in self._fleet.product_sites and (for_good or kind in (*WIPES, "corrupt")):
            if not self._may_harm_site(fault):
                return
            self._site_harmed_until_s = fault.at + (for_s or 0) + REPAIR_S
            if node in self._fleet.sites and kind in WIPES:
                self._wiped.add(node)
                self._world.timeline.at(fault.at + LOOK_S, lambda: self._await_repair(node))
        if for_good:
            self._gone.add(node)
        self._trial.inject(fault)

    def _can_spare(self, node: str) -> bool:
        return node in self._fleet.sites or len(self._gone) < len(self._fleet.satellites) // 5

    def _would_strand_the_records(self, fault: Fault) -> bool:
        """Without a majority, ground control may wait for all sites to return: for ever, if one is gone."""
        sites, answers = self._fleet.sites, self._world.cluster.answers
        for_good = fault.for_s is None and fault.kind not in STRIKES
        away = [s for s in sites if s == fault.node or not (self._trial.is_free(s) and answers(s))]
        return bool(for_good or self._gone.intersection(sites)) and 2 * len(away) >= len(sites)

    def _await_repair(self, site: str) -> None:
        """Time alone repairs nothing: without a majority, a site cannot copy the records or the archive."""
        cluster, archive = self._world.cluster, self._world.machines[site].core.archive
        is_whole = archive.count == head_of(cluster.get(HEAD)).count and has_intact_segments(archive)
        if cluster.answers(site) and is_whole:
            self._wiped.discard(site)
        else:
            self._world.timeline.after(LOOK_S, lambda: self._await_repair(site))

    def _would_wipe_most_sites(self, fault: Fault) -> bool:
        sites = self._fleet.sites
        wipes = fault.node in sites and fault.kind in WIPES
        return wipes and 2 * len(self._wiped | {fault.node}) > len(sites)

    def _may_harm_site(self, fault: Fault) -> bool:
        machines, sites = self._world.machines, self._fleet.product_sites
        if self._fleet.sites == (fault.node,) or self._trial.now_s < self._site_harmed_until_s:
            return False
        if len(set(sites) - self._gone - {fault.node}) < 2 or self._would_wipe_most_sites(fault):
            return False
        # A corruption with nothing to strike would lie in wait, and could strike at any time.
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
