"""Planner workers that take a modelled time, so that one seed gives one result on any computer."""

from overfly.ground.control.booking import BACKLOG_S, workers_wanted
from overfly.ground.site import SiteCore
from overfly.model.fleet import Fleet
from overfly.model.future import Future
from overfly.model.plan import Plan, PlanRequest, Refusal
from overfly.simulation.machine import Machine
from overfly.simulation.replicas import Change, Replicas

PLANNING_S = 4.2
"""As long as it can be without making the leader plan further ahead. The simulation waits if it gets here first."""


class TimedPlanners:
    def __init__(self, machine: Machine, fleet: Fleet, replicas: Replicas, plan_ms: list[float]) -> None:
        self.workers = workers_wanted(fleet)
        self._machine = machine
        self._replicas = replicas
        self._plan_ms = plan_ms

    def reset(self) -> None:
        self._replicas.change(Change(self._machine.name, "reset"))

    def book(self, bookings: bytes) -> None:
        self._replicas.change(Change(self._machine.name, "book", bookings))

    def unbook(self, bookings: bytes) -> None:
        self._replicas.change(Change(self._machine.name, "unbook", bookings))

    def plan(self, request: PlanRequest) -> Future[Plan | Refusal]:
        collect = self._replicas.start(self._machine.name, request)
        future: Future[Plan | Refusal] = Future()

        def answer() -> None:
            result = collect()
            if request.progress is None:
                self._plan_ms.append(result.cpu_ms)
            future.resolve(result.answer)

        self._machine.at(self._machine.now() + PLANNING_S * self._pace(), answer)
        return future

    def _pace(self) -> float:
        """A real run slows its clock while the planners are behind, so that a plan takes less mission time."""
        site = self._machine.core
        leader = site.leader if isinstance(site, SiteCore) else None
        backlog_s = leader.office.booker.backlog_s if leader else 0
        return (BACKLOG_S / max(BACKLOG_S, backlog_s)) ** 2
