"""Checks plans against the world's rules, from their tasks and transfers alone. It never reads reservations."""

import math
from collections import defaultdict
from itertools import accumulate, pairwise

import numpy as np

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import GROUND, Fleet
from overfly.model.jobs.job_format import duration_s, output_sizes_mb
from overfly.model.jobs.plan import BookedPass, Output, Plan, PlanRequest, Route, Task, Transfer
from overfly.orbits.earth import surface_km
from overfly.orbits.sky import Sky
from tests.contacts.test_contacts import elevation_deg

TILE_KM = 20.7
EPSILON = 1e-6
Resting = dict[tuple[Output, int], dict[str, float]]
"""By output and piece: from when each holder has it."""


class Validator:
    """`add` checks a plan by itself, and `check_shares` the latest plans of all jobs against each other."""

    def __init__(self, fleet: Fleet, contacts: ContactPlan) -> None:
        self.fleet, self.contacts, self.sky = fleet, contacts, Sky(fleet)
        self.settings = fleet.settings
        self._slots: dict[str, list[tuple[object, float, float, float]]] = {}
        """By job: each resource that it uses, from and until when, and what share of it."""
        self._exposures: dict[str, list[tuple[str, float, float, tuple[float, float]]]] = {}
        self._passes: dict[str, tuple[BookedPass, ...]] = {}
        self._holds: dict[str, list[tuple[str, float, float, float]]] = {}

    def add(self, request: PlanRequest, plan: Plan) -> None:
        job, progress = request.job, request.progress
        old_tasks = set(progress.plan.tasks) if progress else set()
        old_transfers = set(progress.plan.transfers) if progress else set()
        assert [task.output.step for task in plan.tasks] == [step.id for step in job.steps[:-1]]
        chosen = {task.output.step: task for task in plan.tasks}
        for task in plan.tasks:
            assert task.inputs == tuple(chosen[name].output for name in job.step[task.output.step].inputs)
        sound = {t for t in old_tasks if progress and t.output.step in progress.sound}
        tasks = self._live(request, plan, old_tasks - sound)
        transfers = [s for s in plan.transfers if s.output == chosen[s.output.step].output]
        resting = self.resting(plan, tasks, transfers)
        for task in set(tasks) - sound:
            self._check_task(request, task, resting)
        for task in set(tasks) - old_tasks:
            self._check_ordered(request, plan, task.node, task.start_s)
        for transfer in set(transfers) - old_transfers:
            self._check_transfer(request, chosen[transfer.output.step], transfer, resting)
            self._check_ordered(request, plan, transfer.source, transfer.route[0].start_s)
        self._passes[job.key] = plan.booked_passes()
        for booked in set(plan.booked_passes()) - set(progress.plan.booked_passes() if progress else ()):
            self._check_pass(plan, booked)
        product = chosen[job.product]
        places = plan.sites if self.fleet.ground else [GROUND]
        assert len(set(plan.sites) & set(self.fleet.sites) - request.avoid) == 2 * bool(self.fleet.ground)
        down_s = max(resting[product.output, i][place] for i in self.pieces(product) for place in places)
        assert math.isclose(plan.delivery_s, down_s, abs_tol=1)
        assert plan.delivery_s <= request.due_s - (0 if progress else 60)
        for output in plan.protected:
            assert all(len(resting[output, i]) > 1 for i in self.pieces(chosen[output.step]))
        slots = self._slots[job.key] = []
        for t in tasks:
            if not t.target:
                slots.append(((t.node, "processor"), t.start_s, t.end_s, 1 / self._at_once(t)))
        exposures = self._exposures[job.key] = [
            (t.node, t.start_s, t.end_s, t.target.aim) for t in tasks if t.target
        ]
        assert len(set(exposures)) == len(exposures), "an exposure yields one capture for each job"
        for transfer in plan.transfers:
            for sender, hop in zip(_senders(transfer.source, transfer.route), transfer.route, strict=True):
                if self.fleet.ground and self.fleet.is_station(sender):
                    size_mb = self.fleet.artifact(chosen[transfer.output.step].size_mb).size_of(
                        len(transfer.pieces)
                    )
                    share = 8 * size_mb / (hop.end_s - hop.start_s) / self.fleet.ground.backhaul_mbps
                    slots += [
                        (end, hop.start_s, hop.end_s, share) for end in ((sender, "out"), (hop.to, "in"))
                    ]
                else:
                    slots.append(((sender, hop.to, hop.opens_s), hop.start_s, hop.end_s, 1))
        if not progress:
            self._holds[job.key] = self._worst_holds(request, plan)

    def check_shares(self) -> None:
        lanes = defaultdict(list)
        for lane, start_s, end_s, share in (slot for slots in self._slots.values() for slot in slots):
            lanes[lane] += [(start_s + EPSILON, share), (end_s, -share)]
        for node, start_s, end_s, _ in set().union(*self._exposures.values()):
            lanes[node, "camera"] += [(start_s + EPSILON, 1), (end_s, -1)]
        for lane, steps in lanes.items():
            assert max(accumulate(step for _, step in sorted(steps))) <= 1 + EPSILON, f"{lane} is overbooked"
        changes, repoint_s = defaultdict(list), self.fleet.ground_link.repoint_s
        for booked in (booked for passes in self._passes.values() for booked in passes):
            for node in (booked.satellite, booked.station):
                changes[node] += [(booked.start_s, 1), (booked.end_s + repoint_s, -1)]
        for node, steps in changes.items():
            most = max(accumulate(step for _, step in sorted(steps)))
            assert most <= self.contacts.bookable_antennas.get(node, 1), f"{node} has {most} passes at once"
        assert self.fullest_mb() <= self.fleet.satellite.storage_mb * (1 - self.settings.spare_storage_share)

    def fullest_mb(self) -> float:
        changes = defaultdict(list)
        for node, start_s, end_s, size_mb in (hold for holds in self._holds.values() for hold in holds):
            changes[node] += [(start_s, size_mb), (end_s, -size_mb)]
        return max((max(accumulate(mb for _, mb in sorted(c))) for c in changes.values()), default=0)

    def held_mb(self, node: str, time_s: float) -> float:
        holds = (hold for holds in self._holds.values() for hold in holds)
        return sum(mb for holder, start_s, end_s, mb in holds if holder == node and start_s <= time_s < end_s)

    def pieces(self, task: Task) -> range:
        return self.fleet.artifact(task.size_mb).pieces

    def _at_once(self, task: Task) -> int:
        return 1 if task.target else self.fleet.capabilities[task.node].processors

    def resting(self, plan: Plan, tasks: list[Task], transfers: list[Transfer]) -> Resting:
        resting: Resting = defaultdict(dict)
        arrivals = [(t.output, self.pieces(t), t.node, t.end_s) for t in tasks]
        arrivals += [
            (s.output, s.pieces, *place) for s in transfers for place in s.arrivals_s(self.fleet).items()
        ]
        arrivals += [(c.output, c.pieces, c.node, c.ready_s) for c in plan.copies]
        for output, pieces, node, time_s in arrivals:
            for holders in (resting[output, piece] for piece in pieces):
                holders[node] = min(time_s, holders.get(node, math.inf))
        return resting

    def _live(self, request: PlanRequest, plan: Plan, doubtful: set[Task]) -> list[Task]:
        """All tasks but those left over from a broken plan, on whose running nothing depends."""
        copies = request.progress.copies if request.progress else ()
        have = {(copy.output, piece) for copy in copies for piece in copy.pieces}
        wanted, live = {request.job.product}, []
        for task in reversed(plan.tasks):
            missing = any((task.output, piece) not in have for piece in self.pieces(task))
            if missing and task.output.step in wanted:
                wanted.update(source.step for source in task.inputs)
            if task not in doubtful or (missing and task.output.step in wanted):
                live.append(task)
        return live

    def _check_task(self, request: PlanRequest, task: Task, resting: Resting) -> None:
        step, sizes_mb = request.job.step[task.output.step], output_sizes_mb(request.job, self.fleet)
        takes_s = duration_s(step, sizes_mb, self.fleet)
        if self.fleet.is_station(task.node):
            assert self.fleet.ground and not task.target
            takes_s /= self.fleet.ground.speedup
        assert math.isclose(task.end_s - task.start_s, takes_s, abs_tol=EPSILON)
        assert task.node not in request.avoid
        if task.target:
            assert task.start_s >= request.start_s
            beside_km = math.dist(surface_km(*task.target.aim), surface_km(step.lat, step.lon))
            assert beside_km <= (self.fleet.capabilities[task.node].camera.frame_km - TILE_KM) / 2 + EPSILON
            assert task.end_s + self.settings.access_guard_s <= task.target.until_s + EPSILON
            for time_s in (task.start_s, task.end_s, task.target.until_s):
                view = self.sky.view(task.node, step.lat, step.lon, time_s)
                assert view.off_nadir_deg <= self.fleet.satellite.max_off_nadir_deg
        for source in task.inputs:
            for piece in self.fleet.artifact(sizes_mb[source.step]).pieces:
                assert resting[source, piece][task.node] <= task.start_s

    def _check_transfer(self, request: PlanRequest, made: Task, transfer: Transfer, resting: Resting) -> None:
        size_mb = made.size_mb * len(transfer.pieces) / len(self.pieces(made))
        ready_s = max(resting[transfer.output, piece][transfer.source] for piece in transfer.pieces)
        nodes = [transfer.source, *(hop.to for hop in transfer.route)]
        assert len(set(nodes)) == len(nodes) and not request.avoid.intersection(nodes)
        assert transfer.needed_s >= transfer.arrival_s
        for sender, hop in zip(nodes, transfer.route, strict=False):
            if self.fleet.is_station(sender):
                assert self.fleet.ground and self.fleet.is_station(hop.to)
                assert hop.start_s >= ready_s + self.settings.hop_guard_s
                ready_s = hop.end_s
                continue
            contacts = self.contacts.of(sender, hop.start_s, hop.end_s)
            if hop.booked_until_s:
                contacts = [
                    Contact(hop.to, hop.opens_s, hop.booked_until_s, self.fleet.ground_link.down_mbps)
                ]
            (contact,) = (c for c in contacts if (c.peer, c.start_s) == (hop.to, hop.opens_s))
            assert hop.start_s >= contact.start_s + self.settings.open_guard_s
            assert hop.start_s >= ready_s + self.settings.hop_guard_s
            assert hop.end_s <= contact.end_s - self.settings.close_guard_s
            mb_per_s = contact.out_mbps / 8 * (1 - self.settings.control_share)
            assert hop.end_s - hop.start_s >= size_mb / mb_per_s - EPSILON
            ready_s = hop.end_s

    def _check_pass(self, plan: Plan, booked: BookedPass) -> None:
        """The satellite is in sight, has word of the pass in time, and its radio is clear of standing passes."""
        (station,) = (station for station in self.fleet.stations if station.name == booked.station)
        times_s = np.linspace(booked.start_s, booked.end_s, 8)
        km = np.array([self.sky.position_km(booked.satellite, time_s) for time_s in times_s])
        assert elevation_deg(km, station).min() >= self.fleet.ground_link.min_elevation_deg
        routes = [s.route for s in plan.transfers if s.booked_pass == booked]
        words = (
            next((hop for hop in route if hop.to == booked.satellite), None)
            or plan.command_routes[booked.satellite].route[-1]
            for route in routes
        )
        repoint_s = self.fleet.ground_link.repoint_s
        assert min(hop.end_s for hop in words) + repoint_s <= booked.start_s
        around = self.contacts.of(booked.satellite, booked.start_s - repoint_s, booked.end_s + repoint_s)
        assert not any(self.fleet.is_station(contact.peer) for contact in around)

    def _check_ordered(self, request: PlanRequest, plan: Plan, node: str, start_s: float) -> None:
        if self.fleet.is_station(node):
            assert request.now_s + self.settings.command_guard_s <= start_s
            return
        command = plan.command_routes[node]
        assert command.route[0].start_s >= request.now_s and command.route[-1].to == node
        assert command.route[-1].end_s + self.settings.command_guard_s <= start_s
        assert not request.avoid.intersection(_senders(command.station, command.route))

    def _worst_holds(self, request: PlanRequest, plan: Plan) -> list[tuple[str, float, float, float]]:
        """Each byte comes as early as it can, and stays until its holder must know that it may go."""
        end_s, holds = plan.delivery_s + 1200, []
        tasks = {task.output: task for task in plan.tasks}
        saved_s: dict[str, dict[int, float]] = defaultdict(dict)
        for transfer in plan.transfers:
            made = tasks[transfer.output]
            size_mb, since_s = made.size_mb * len(transfer.pieces) / len(self.pieces(made)), made.end_s
            for hop, onward in pairwise((*transfer.route, None)):
                since_s = max(since_s, hop.opens_s)
                if not self.fleet.is_station(hop.to):
                    holds.append((hop.to, since_s, onward.end_s if onward else end_s, size_mb))
            known = saved_s[made.output.step]
            known.update({p: min(transfer.route[0].end_s, known.get(p, end_s)) for p in transfer.pieces})
        settled_s = {request.job.steps[-1].id: end_s}
        for task in reversed(plan.tasks):
            step = task.output.step
            unneeded_s = max(settled_s[reader] for reader in request.job.readers[step])
            settled_s[step] = min(unneeded_s, max(saved_s[step].get(p, end_s) for p in self.pieces(task)))
            if not self.fleet.is_station(task.node):
                holds.append((task.node, task.end_s, end_s if saved_s[step] else unneeded_s, task.size_mb))
        return holds


def _senders(source: str, route: Route) -> list[str]:
    return [source, *(hop.to for hop in route[:-1])]
