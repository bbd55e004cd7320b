"""Planner workers that take a fixed time, so that one seed gives one result on any computer."""

from overfly.ground.control.booking import workers_wanted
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

        self._machine.at(self._machine.now() + PLANNING_S, answer)
        return future
