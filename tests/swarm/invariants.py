"""Invariants inside the nodes, which a run's record cannot show. This reads private state on purpose."""

import hashlib
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from msgspec.structs import replace

from overfly.dtn.packs import pieces_in
from overfly.ground.computing import ComputingStation
from overfly.ground.jobs.controller import State
from overfly.ground.records.archive import Archive
from overfly.ground.records.schema import (
    HEAD,
    HISTORY,
    JOB,
    LEADER,
    LIVE,
    LOAN,
    LOAN_OWNER,
    SEGMENT,
    TOMBSTONE,
    VACATING,
    decode_lent,
    decode_live,
    decode_record,
    head_of,
)
from overfly.ground.site import SiteCore
from overfly.model.fleets.fleet import Fleet, Variant
from overfly.model.jobs.job import UNDER_WAY, JobRecord
from overfly.model.jobs.plan import Reservations
from overfly.model.ports import PIECES, RELABELLED
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import FLAGS, SUNK
from overfly.satellite.core import SatelliteCore
from overfly.satellite.worker import Worker
from overfly.simulation.machine import Machine
from overfly.simulation.shards import SimulatedShard
from overfly.simulation.world import World
from overfly.workloads.faults import Fault
from tests.swarm.copies import CopyBound

CHECKS_TO_CATCH_UP = 4
"""This many checks outlast any write to the records. A leader's memory may differ from them for that long."""
CHECKS_TO_REPLACE = 24
"""This many outlast the replacement of as many frozen shards in a row as a trial has."""
PLANS_PER_FAULT = 3
UNDELIVERED_S = 3600
"""How long a leader that works may take to deliver a product that two sites have."""


class Invariants:
    def __init__(self, world: World) -> None:
        self._world = world
        self.broken: dict[str, str] = {}
        """The first breach of each invariant."""
        self.records: dict[str, JobRecord] = {}
        """The latest record of each job."""
        self.tombstones: dict[str, JobRecord] = {}
        self._ledger, self._ledgers_fleet = Ledger(world.fleet), world.fleet
        self._max_segments: Counter[str] = Counter()
        self._copies = CopyBound(world)
        self._changes = 0
        self._at_two_sites: set[str] = set()
        """The jobs that could have been delivered at the last check."""
        self._waits_since_s: dict[str, float] = {}
        """Since when each of those has waited, while a leader ran and could write to the records."""
        self.held_up_until_s = 0.0
        """Until when the trial itself holds up the leader's loop."""
        self._agreed: object = None
        self._mismatches: Counter[object] = Counter()
        self._unfollowed: Counter[str] = Counter()
        self._overtaken: defaultdict[Reservations, list[Reservations]] = defaultdict(list)
        """For a plan on its way from its commit to its write: what the jobs that were closed meanwhile had held."""
        self._commit = world.cluster.commit
        world.cluster.commit = self._watch_commit

    def watch(self) -> None:
        self._note_holders()
        self._watch_deliveries()
        for breach in self._copies.breaches():
            self._flag("copies", breach)
        for machine in self._world.machines.values():
            if machine.alive:
                self._watch_store(machine)
            if machine.alive and isinstance(machine.core, SiteCore):
                self._watch_archive(machine)
            if (
                machine.running
                and not machine.is_busy
                and isinstance(machine.core, SiteCore)
                and machine.core.leader
            ):
                self._watch_leader(machine)
                self._watch_shards(machine)

    def _flag(self, invariant: str, what: str) -> None:
        self.broken.setdefault(invariant, f"{invariant}: at {self._world.timeline.now_s:.1f} s, {what}")

    def _watch_deliveries(self) -> None:
        world, now_s, self._at_two_sites = self._world, self._world.timeline.now_s, self._deliverable()
        leader = (entry := world.cluster.get(LEADER)) and world.machines[entry.value.decode()]
        can_write = leader and leader.running and leader.core.leader and world.cluster.answers(leader.name)
        self._waits_since_s = {
            key: self._waits_since_s.get(key, now_s)
            for key in sorted(self._at_two_sites)
            if can_write and key in self.records and not self.records[key].ended
        }
        for key, since_s in self._waits_since_s.items():
            if now_s - max(since_s, self.held_up_until_s) > UNDELIVERED_S:
                self._flag("undelivered", f"two sites have had the product of {key} since {since_s:.1f} s")

    def _deliverable(self) -> set[str]:
        """Return the jobs of which two sites that run, and are in touch with the leader, have the same product."""
        world, reaches = self._world, self._world.terrestrial.reaches
        leader = entry.value.decode() if (entry := world.cluster.get(LEADER)) else world.fleet.sites[0]
        sites = (world.machines[s] for s in world.fleet.sites if reaches(s, leader) and reaches(leader, s))
        copies = Counter(
            output
            for store in (site.core.store for site in sites if site.running)
            for outputs in store.jobs.values()
            for output in outputs
            if (label := store.label(output)) and label.is_product
        )
        return {output.job for output, count in copies.items() if count >= 2}

    def _watch_store(self, machine: Machine) -> None:
        store = machine.core.store
        held = [*(held for job in store.jobs for held in store.of_job(job)), *store.aside()]
        rows = {key: pieces_in(label) for key, label in machine.disk.labels(PIECES)}
        for key, label in machine.disk.labels(RELABELLED):
            later, own = pieces_in(label), [h.piece for h in rows.get(key, ())]
            if all(h.piece in own for h in later):
                rows[key] = later
            else:
                self._flag("store", f"{machine.name} has a later label for a piece that is not in its row")
        written = Counter((key, h.piece.output, h.piece.index, h.in_pack) for key in rows for h in rows[key])
        indexed = Counter((h.key, h.piece.output, h.piece.index, h.in_pack) for h in held)
        if indexed != written or not all(rows.values()):
            self._flag("store", f"the index of {machine.name} differs from its disk")
        if abs(sum(h.piece.size_mb for h in held) - store.used_mb) > 0.01:
            self._flag("store", f"{machine.name} has lost count of what it holds")
        world, now_s = self._world, self._world.timeline.now_s
        hardware = world.contacts.almanac.roster(world.fleet, now_s).capabilities[machine.name]
        if not machine.core.fleet.numbers.items() <= world.fleet.numbers.items():
            self._flag("numbers", f"{machine.name} numbers the nodes in a way of its own")
        if isinstance(machine.core, SatelliteCore) and store.used_mb > hardware.storage_mb:
            self._flag("store", f"{machine.name} holds {store.used_mb} MB")

    def _watch_archive(self, machine: Machine) -> None:
        """Check that a complete archive has every archived job, since its site answers 404 for any other."""
        cluster, archive = self._world.cluster, machine.core.archive
        if archive.count and archive.count == head_of(cluster.get(HEAD)).count:
            sealed = {key: it for key, it in self.tombstones.items() if cluster.get(TOMBSTONE + key) is None}
            for key, record in (self.records | sealed).items():
                if cluster.get(JOB + key) is None and archive.record(key) != record:
                    self._flag(
                        "archive", f"the archive of {machine.name} has {archive.record(key)} for {key}"
                    )

    def _watch_leader(self, machine: Machine) -> None:
        leader = machine.core.leader
        term = leader.sequencer.writer.term
        state = term, self._changes
        if term != self._world.cluster.get(LEADER).revision:
            self._mismatches[term] += 1
            if self._mismatches[term] > CHECKS_TO_CATCH_UP:
                self._flag("one-leader", f"{machine.name} still leads, in a term that is over")
        elif state != self._agreed:
            summed = self._ledger_for(leader.state.fleet)
            if _equal(leader.sequencer.committer.ledger, summed) and _equal(
                self._world.replicas._planners[machine.name].ledger, summed
            ):
                self._agreed = state
            else:
                self._mismatches[state] += 1
                if self._mismatches[state] > CHECKS_TO_CATCH_UP:
                    self._flag("ledger", f"the ledger of {machine.name} is not the sum of the live plans")

    def _ledger_for(self, fleet: Fleet) -> Ledger:
        """Return the sum of the plans in the records, as shares of what the nodes of `fleet` have."""
        if fleet.capabilities == self._ledgers_fleet.capabilities:
            return self._ledger
        (summed := Ledger(fleet)).apply(list(self._ledger.held.values()))
        return summed

    def _watch_shards(self, machine: Machine) -> None:
        """Check that only a key's owner has a controller for it, and that no job stays without one."""
        sequencer, followed = machine.core.leader.sequencer, set()
        streams = [owner.process for owner in sequencer.shards]
        for shard in (shard for shard in _shards(machine) if shard.stream in streams):
            for key in shard.core.jobs.controllers:
                followed.add(key)
                if sequencer.shards.of(key).process is not shard.stream:
                    self._flag("one-controller", f"{key} has a controller in a shard that does not own it")
            self._watch_controllers(shard)
        unfollowed = sequencer.jobs.saved.keys() - followed
        self._unfollowed = Counter({key: self._unfollowed[key] + 1 for key in unfollowed})
        for key in sorted(unfollowed):
            if self._unfollowed[key] > CHECKS_TO_REPLACE:
                self._flag("one-controller", f"{key} has no controller")

    def _watch_controllers(self, shard: SimulatedShard) -> None:
        """Check that a controller which can act, and is not writing, has its job just as the records do.

        It would not if another controller had written the job since.
        """
        cluster, jobs = self._world.cluster, shard.core.jobs
        if jobs._put_off is not None or shard.stream.term != cluster.get(LEADER).revision:
            return
        for key, job in jobs.controllers.items():
            if job.state in (State.FOLLOWING, State.COLLECTING, State.PLANNING):
                entry = cluster.get(LIVE + key)
                saved = entry and (self.records[key], decode_live(entry.value).plan.revision)
                if saved != (job.record, job.live.plan.revision):
                    self._flag("one-controller", f"the controller of {key} has not seen its latest write")

    def _watch_commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str]
    ) -> int | None:
        before = {key: self._world.cluster.get(key) for key in (*put, *delete)}
        revision = self._commit(expect, put, delete)
        # A commit replaces and closes its plans all at once, so one may take a slot that another gives up.
        emptied = (key for key in delete if VACATING + key.removeprefix(LIVE) not in put)
        gone = (key for key in (*put, *emptied) if revision and key.startswith(LIVE))
        self._ledger.apply([Reservations(key.removeprefix(LIVE)) for key in gone])
        for key, value in put.items() if revision else ():
            if key.startswith(JOB):
                new = decode_record(value)
                old, self.records[new.key] = self.records.get(new.key), new
                if old and new != old and (old.ended or _rank(new.status) < _rank(old.status)):
                    self._flag("records", f"{new.key} was {old.status}, and is rewritten as {new.status}")
                if new.status == "failed" and new.key in self._at_two_sites & self._deliverable():
                    self._flag("undelivered", f"{new.key} fails while two sites have its product")
            elif key.startswith(TOMBSTONE):
                new = decode_record(value)
                if new.key in self.tombstones or new != replace(self.records[new.key], removed="deleted"):
                    self._flag("records", f"{new.key} gets a second tombstone, or one that is not its record")
                self.tombstones[new.key] = new
            elif key.startswith(LIVE):
                plan = decode_live(value).plan
                if before[key] and plan.revision <= decode_live(before[key].value).plan.revision:
                    self._flag("records", f"revision {plan.revision} of {plan.job} is written twice")
                self._reserve(plan.reservations)
            elif key.startswith(VACATING):
                self._changes += 1
                self._note_overtaken(key.removeprefix(VACATING))
                self._ledger.apply([Reservations(key.removeprefix(VACATING), value)])
            elif key.startswith(LOAN):
                self._reserve(decode_lent(value).reservations)
        for key in delete if revision else ():
            if key.startswith(LOAN):
                self._reserve(Reservations(LOAN_OWNER + key.removeprefix(LOAN)))
            elif key.startswith((LIVE, VACATING)):
                if VACATING + (job := key.partition("/")[2]) not in put:
                    self._reserve(Reservations(job))
            elif key.startswith(JOB) and not self.records[key.removeprefix(JOB)].ended:
                self._flag("archive", f"{key} is archived before it has ended")
            elif key.startswith(SEGMENT) and before[key]:
                self._watch_pruning(int(key.removeprefix(SEGMENT)))
        return revision

    def _watch_pruning(self, segment: int) -> None:
        """Check that most sites have had a segment before it is pruned. One may have lost its disk since."""
        sites = self._world.fleet.sites
        self._note_holders()
        if 2 * sum(self._max_segments[site] >= segment for site in sites) <= len(sites):
            self._flag("archive", f"segment {segment} leaves the records before most sites have had it")

    def _note_holders(self) -> None:
        for site in self._world.fleet.sites:
            count = self._world.machines[site].core.archive.count
            self._max_segments[site] = max(self._max_segments[site], count)

    def _note_overtaken(self, closed: str) -> None:
        """A closed job keeps room for its bytes whether or not they fit, which an earlier commit could not know."""
        leader = self._world.machines[self._world.cluster.get(LEADER).value.decode()].core.leader
        if leader and closed in self._ledger.held:
            for job, committed in leader.sequencer.committer.ledger.held.items():
                if job != closed and committed != self._ledger.held.get(job):
                    self._overtaken[committed].append(self._ledger.held[closed])

    def _follow_refits(self) -> None:
        """Give each store its true size. Reservations number the other resources as they did before any refit."""
        world, fleet = self._world, self._ledgers_fleet
        true = world.contacts.almanac.roster(world.fleet, world.timeline.now_s).capabilities
        if resized := [
            Variant((name,), storage_mb=true[name].storage_mb)
            for name, node in fleet.capabilities.items()
            if node.storage_mb != true[name].storage_mb
        ]:
            fleet = replace(fleet, variants=(*fleet.variants, *resized), origin=fleet.first)
            self._ledger, self._ledgers_fleet = self._ledger_for(fleet), fleet

    def _reserve(self, reservations: Reservations) -> None:
        self._changes += 1
        self._follow_refits()
        job, rows = reservations.owner, self._ledger.unpack(reservations)
        # Bytes that are in a store already are reserved whether or not they fit.
        new = replace(reservations, packed=self._ledger.pack(job, rows[rows[:, FLAGS] & SUNK == 0]).packed)
        earlier = {held.owner: held for held in reversed(self._overtaken.pop(reservations, []))}
        if not self._ledger.fits([new]):
            with self._ledger.supposing(list(earlier.values())):
                if not self._ledger.fits([new]):
                    self._flag("over-reservation", f"{job} is committed to capacity that another job holds")
        self._ledger.apply([reservations])


def excess_repairs(events: Iterable[Mapping[str, Any]], faults_s: Sequence[float]) -> Iterator[str]:
    """Yield each job that has had more new plans than the faults so far can explain, since repairs cause no repairs.

    `faults_s` has the time at which each fault began.
    One fault may take several: to get round it, as word of it comes in, and to gain from the node's return.
    A move for an urgent job is no repair, and is not counted. Nor is a new capture of a cloudy tile.
    """
    plans: Counter[str] = Counter()
    flagged = set()
    replans = (event for event in events if event["event"] == "replanned")
    for event in (event for event in replans if event["cause"] not in ("moved", "cloudy")):
        job, begun = event["job"], sum(at_s <= event["t"] for at_s in faults_s)
        plans[job] += 1
        if plans[job] > PLANS_PER_FAULT * (begun + 1) and job not in flagged:
            flagged.add(job)
            yield f"at {event['t']:.1f} s, {job} has had {plans[job]} new plans for {begun} faults"


def has_intact_segments(archive: Archive) -> bool:
    segments = (archive.read(number) or b"" for number in range(1, archive.count + 1))
    return all(hashlib.sha256(segment[32:]).digest() == segment[:32] for segment in segments)


def unheard_orbits(world: World) -> Iterator[str]:
    """Yield each node that lacks the latest orbits, or has not confirmed them, though word can reach it.

    It can reach a satellite by a contact that it knows of, or by a hail from any station that works.
    """
    plan, now_s = world.contacts, world.timeline.now_s
    sites = (world.machines[site] for site in world.fleet.sites)
    behind = {
        name for site in sites if site.running and site.core.leader for name in site.core.leader.state.behind
    }
    latest = max(
        (world.machines[site].core.almanac for site in world.fleet.sites), key=lambda a: len(a.settled_s)
    )
    yield from (
        f"version {version.number} is unsettled" for version in latest.versions if version.is_unsettled
    )
    away, stamp = world.radios.off_air.union(world.fleet.leaving), plan.almanac.digest + len(latest.settled_s)
    for name, machine in world.machines.items():
        known = machine.core.almanac
        if name not in away and (name in behind or known.stamp != stamp):
            coming = plan.of(name, now_s, now_s + 86_400)
            hailers = {one.name for one in world.fleet.stations} - away
            if any(
                c.peer in hailers or plan.added_in(name, c.peer, c.start_s, c.end_s) <= known.latest
                for c in coming
            ):
                yield f"{name} has version {known.latest} of the fleet, and has not confirmed the latest"


def leftovers(world: World, faults: Iterable[Fault] = ()) -> Iterator[str]:
    """Yield all state about jobs outside the archives and products. None may remain after the last fault."""
    for prefix in (LIVE, VACATING, LOAN, JOB, TOMBSTONE, HISTORY, SEGMENT):
        for entry in world.cluster.scan(prefix, "", 3):
            yield f"the records have {entry.key}"
    yield from unheard_orbits(world)
    for site in world.fleet.sites:
        machine = world.machines[site]
        if machine.running and machine.core.archive.count != head_of(world.cluster.get(HEAD)).count:
            yield f"the archive of {site} is not whole"
        elif machine.running and not has_intact_segments(machine.core.archive):
            yield f"the archive of {site} has a damaged segment"
    # Nothing can tell a node that starts on an old disk once it has retired that its old jobs are over.
    rosters = [m.core.fleet for site in world.fleet.sites if (m := world.machines[site]).running]
    rollbacks = (fault for fault in faults if fault.kind == "rollback")
    unreachable = {
        f.node for f in rollbacks for roster in rosters if roster.has_retired(f.node, f.at + (f.for_s or 0))
    }
    for name, machine in world.machines.items():
        if name not in world.radios.off_air and name not in unreachable:
            for what, things in _memory(machine, world.radios.off_air).items():
                if things:
                    yield f"{name} still has {what}: {str(list(things)[:3])[:120]}"
    if not any(m.running and isinstance(m.core, SiteCore) and m.core.leads for m in world.machines.values()):
        yield "no site leads"


def _memory(machine: Machine, away: set[str]) -> dict[str, object]:
    core, custody = machine.core, machine.core.custody
    memory = {
        "pieces": core.store.jobs,
        "jobs": core.jobs(),
        "transits": [*custody._waiting, *custody._unconfirmed],
        "counts of copies": custody.copies._copied,
    }
    if isinstance(core, Worker):
        memory["tasks"] = [output for unit in core._units() for output in unit.pending]
        memory["assignments"] = core._assignments
    if isinstance(core, SatelliteCore):
        return memory
    if isinstance(core, ComputingStation):
        memory["data for its line"] = core.line.queue
    memory["mentions"] = core._repeat_s
    if isinstance(core, SiteCore) and core.leader:
        timelines = core.leader.sequencer.committer.ledger.timelines
        # A site that is paused for good can never end the shards that the leader has since replaced.
        seats = {owner.seat for owner in core.leader.sequencer.shards}
        frozen = [
            shard
            for site in away.intersection(core.fleet.sites)
            for seat, shard in machine.shards.machines[site].shards.running.items()
            if seat not in seats and not machine.shards.machines[site].running
        ]
        shards = [shard.core for shard in _shards(machine) if shard not in frozen]
        memory["admissions"] = core.leader.sequencer.submissions.open
        memory["unsaved plans"] = core.leader.sequencer.committer.unsaved
        memory["reservations"] = ["in the ledger"] * bool(timelines.busy.any() or timelines.level.any())
        usage = core.leader.sequencer.jobs.usage
        memory["use of quotas"] = [owner for owner in usage.jobs if usage.jobs[owner] or usage.data_mb[owner]]
        memory["use of shares"] = [*usage._own, *usage._all, *usage._captures]
        memory["places in the queue"] = core.leader.sequencer.queue._all.of_sender
        memory["held jobs"] = [key for shard in shards for key in shard.jobs._movable.held]
    return memory


def _shards(machine: Machine) -> list[SimulatedShard]:
    """Return the shards that run at any site of this machine's fleet."""
    sites = (machine.shards.machines[site] for site in machine.core.fleet.sites)
    return [shard for site in sites if site.alive for shard in site.shards.running.values()]


def _equal(a: Ledger, b: Ledger) -> bool:
    """Only `b` is touched. A window has all that its own ledger holds, so `b` may hold no other job."""
    own = b.window
    b.move_to(a.window)
    is_equal = all(map(np.array_equal, a.timelines[:2], b.timelines[:2]))
    b.move_to(own)
    return is_equal and (own == a.window or a.held.keys() == b.held.keys())


def _rank(status: str) -> int:
    return UNDER_WAY.index(status) if status in UNDER_WAY else len(UNDER_WAY)
