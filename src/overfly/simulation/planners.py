"""Planner workers that take a modelled time, so that one seed gives one result on any computer.

The simulation carries on while a plan is worked out, and stands still if it reaches the end of the modelled time
first. It runs about ten times as fast as a real fleet, so on a large fleet that time is generous. The leader then
plans further ahead, which adds some seconds to every job's latency: see `journal/simulation-speed.md`.
"""

from collections.abc import Sequence

from overfly.ground.planner_queue import workers_wanted
from overfly.ground.site import SiteCore
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.job import CAPTURE
from overfly.model.plan import Plan, PlanRequest, Refusal, Reservations
from overfly.simulation.machine import Machine
from overfly.simulation.replicas import Change, Replicas

PLANNING_S = 4.2
"""The least mission time that a plan takes. The leader always plans this far ahead."""
PLANNING_PER_CAPTURE_S = 2.5
"""On a fleet of the reference size. It is about twice what a slow real plan takes at the nominal speed."""
WORKERS_FACTOR = 3
"""Since their plans take longer, that fleet has this many times the real number of workers."""


class SimulatedPlanners:
    def __init__(self, machine: Machine, fleet: Fleet, replicas: Replicas, plan_ms: list[float]) -> None:
        self._machine = machine
        self._fleet_share = min(1, len(fleet.satellites) / fleet.policy.search.reference_satellites)
        self.workers = round(workers_wanted(fleet) * max(1, WORKERS_FACTOR * self._fleet_share))
        self._under_way = 0
        self._replicas = replicas
        self._plan_ms = plan_ms

    def reset(self) -> None:
        self._replicas.change(Change(self._machine.name, None))

    def apply(self, change: Sequence[Reservations]) -> None:
        self._replicas.change(Change(self._machine.name, change))

    def plan(self, request: PlanRequest) -> Future[Plan | Refusal]:
        collect = self._replicas.start(self._machine.name, request)
        future: Future[Plan | Refusal] = Future()

        def answer() -> None:
            self._under_way -= 1
            result = collect()
            if request.progress is None:
                self._plan_ms.append(result.cpu_ms)
            future.resolve(result.answer)

        self._machine.at(self._machine.now() + self.duration_s(request) * self.pace(), answer)
        self._under_way += 1
        return future

    def duration_s(self, request: PlanRequest) -> float:
        """Return the mission time that a plan takes, which grows with the job and the fleet.

        It falls to the least as the workers fill up, so that this generous estimate does not make jobs queue.
        """
        captures = sum(step.op == CAPTURE for step in request.job.steps)
        idle_share = 1 - (self._under_way / max(1, self.workers - 1)) ** 2
        return max(PLANNING_S, PLANNING_PER_CAPTURE_S * captures * self._fleet_share * idle_share)

    def pace(self) -> float:
        """Return the factor by which planning time shrinks, as a real run slows its clock for busy planners."""
        site = self._machine.core
        assert isinstance(site, SiteCore)
        tolerated_s = site.fleet.policy.queue.slow_clock_backlog_s
        return (tolerated_s / max(tolerated_s, site.planning_backlog_s)) ** 2
