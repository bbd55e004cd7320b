"""Planner workers that take a modelled time, so that one seed gives one result on any computer."""

from collections.abc import Sequence

from overfly.ground.planner_queue import workers_wanted
from overfly.ground.site import SiteCore
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.plan import Plan, PlanRequest, Refusal, Reservations
from overfly.simulation.machine import Machine
from overfly.simulation.replicas import Change, Replicas

PLANNING_S = 4.2
"""The mission time that a plan takes. A longer one would make the leader plan further ahead."""


class SimulatedPlanners:
    def __init__(self, machine: Machine, fleet: Fleet, replicas: Replicas, plan_ms: list[float]) -> None:
        self.workers = workers_wanted(fleet)
        self._machine = machine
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
            result = collect()
            if request.progress is None:
                self._plan_ms.append(result.cpu_ms)
            future.resolve(result.answer)

        self._machine.at(self._machine.now() + PLANNING_S * self.pace(), answer)
        return future

    def pace(self) -> float:
        """Return the factor by which planning time shrinks, as a real run slows its clock for busy planners."""
        site = self._machine.core
        assert isinstance(site, SiteCore)
        tolerated_s = site.fleet.policy.queue.slow_clock_backlog_s
        return (tolerated_s / max(tolerated_s, site.planning_backlog_s)) ** 2
