"""The planners of a simulation, which run in its own process or in others while it carries on.

A plan depends only on its request and on the reservations made before it. So a seed gives the same result with any
number of processes.
"""

import time
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple, Protocol

from overfly.model.fleet import Fleet
from overfly.model.plan import Plan, PlanRequest, Refusal, Reservations
from overfly.orbits.contacts import ContactPlan
from overfly.planning.planner import Planner
from overfly.simulation.worker import Worker


class Change(NamedTuple):
    site: str
    reservations: Sequence[Reservations] | None
    """None empties the replica."""


class Result(NamedTuple):
    answer: Plan | Refusal
    cpu_ms: float


class Replicas(Protocol):
    """The planners' replicas of each control site's ledger."""

    def change(self, change: Change) -> None: ...

    def start(self, site: str, request: PlanRequest) -> Callable[[], Result]:
        """Start planning, and return a function that waits for the result."""


class InlineReplicas:
    def __init__(self, fleet: Fleet, contacts: ContactPlan) -> None:
        self._fleet, self._contacts = fleet, contacts
        self._planners: dict[str, Planner] = {}

    def change(self, change: Change) -> None:
        if change.reservations is None:
            self._planners[change.site] = Planner(self._fleet, self._contacts)
        else:
            self._planners[change.site].ledger.apply(change.reservations)

    def start(self, site: str, request: PlanRequest) -> Callable[[], Result]:
        began = time.thread_time()
        answer = self._planners[site].plan(request)
        result = Result(answer, 1000 * (time.thread_time() - began))
        return lambda: result


class ForkedReplicas:
    """Replicas in worker processes, which take requests in turn, each with the changes that it has missed."""

    def __init__(self, fleet: Fleet, contacts: ContactPlan, processes: int) -> None:
        answer = partial(_catch_up_and_plan, InlineReplicas(fleet, contacts))
        self._workers = [(Worker(answer), list[Change]()) for _ in range(processes)]

    def change(self, change: Change) -> None:
        for _, changes in self._workers:
            changes.append(change)

    def start(self, site: str, request: PlanRequest) -> Callable[[], Result]:
        worker, changes = self._workers.pop(0)
        self._workers.append((worker, []))
        return worker.ask((changes, site, request))

    def close(self) -> None:
        for worker, _ in self._workers:
            worker.close()


def _catch_up_and_plan(replicas: InlineReplicas, task: tuple[list[Change], str, PlanRequest]) -> Result:
    changes, site, request = task
    for change in changes:
        replicas.change(change)
    return replicas.start(site, request)()
