"""Simulates a site's planner workers. A plan takes a modelled time, so a seed gives one result on any computer.

The real planner computes each plan while the simulation continues. If virtual time reaches the end of the modelled
duration before the plan is ready, the simulation has to wait. A simulation runs about ten times as fast as a real
fleet, so on a large fleet the modelled duration is deliberately long, to make such waits rare. The leader allows for
slow planning by starting its plans later, which adds some seconds to every job's latency: see
`journal/simulation-speed.md`.
"""

from collections.abc import Callable, Iterable, Sequence

from overfly.ground.site import SiteCore
from overfly.ground.workers import workers_wanted
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future
from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.packed import unpacked
from overfly.model.jobs.plan import InTheWay, PlanRequest, Proposal, Reservations
from overfly.model.operations.cloud_forecast import CloudForecast
from overfly.simulation.machine import Machine
from overfly.simulation.replicas import Change, Replicas
from overfly.simulation.timeline import NOMINAL_SPEED

PLANNING_S = 4.2
"""The minimum modelled duration of planning one job, in mission seconds. The leader always allows this long."""
PLANNING_PER_CAPTURE_S = 2.5
"""The modelled planning time for each capture in a job, on a fleet of the reference size.

It is about twice what a slow plan takes in a real run at the nominal speed. A smaller fleet's plans are quicker, so it
shrinks with the fleet. It also shrinks as the fleet grows beyond that size: virtual time then passes more slowly and
jobs come more often, so plans of this length would be under way by the dozen, and most would conflict.
"""
WORKERS_FACTOR = 3
"""A fleet of the reference size gets this many times its real number of planner workers.

This makes up for modelled planning times that are longer than real ones.
"""


class SimulatedPlanners:
    def __init__(
        self,
        machine: Machine,
        fleet: Fleet,
        replicas: Replicas,
        plan_ms: list[float],
        delay_s: Callable[[PlanRequest], float] = lambda _: 0,
    ) -> None:
        self._machine = machine
        size = len(fleet.satellites) / fleet.policy.search.reference_satellites
        self._share = min(size, 1 / size)
        """It is 1 for a fleet of the reference size, and less for any other."""
        factor = 1 if machine.costs else max(1, WORKERS_FACTOR * self._share)
        self.workers = round(workers_wanted(fleet) * factor)
        self._under_way = 0
        self._replicas = replicas
        self._plan_ms = plan_ms
        self._delay_s = delay_s

    def reset(self) -> None:
        self._replicas.change(Change(self._machine.name, None))

    def apply(self, change: Sequence[Reservations]) -> None:
        self._replicas.change(Change(self._machine.name, change))

    def stand_by(self, versions: Sequence[FleetVersion], held: Iterable[Reservations]) -> None:
        """Simulated replicas are filled in no time."""

    def follow(self, versions: Sequence[FleetVersion]) -> None:
        self._replicas.change(Change(self._machine.name, (), versions))

    def foresee(self, forecast: CloudForecast) -> None:
        self._replicas.change(Change(self._machine.name, (), forecast=forecast))

    def plan(self, request: PlanRequest) -> Future[Proposal]:
        request = unpacked(request)
        collect = self._replicas.start(self._machine.name, request)
        future: Future[Proposal] = Future()

        def answer() -> None:
            self._under_way -= 1
            result = collect()
            if request.progress is None:
                self._plan_ms.append(result.cpu_ms)
            future.resolve(result.proposal)

        if costs := self._machine.costs:
            took_s = costs.planning_ms(request) / 1000 * self._machine.speed
        else:
            took_s = self.duration_s(request) * self.pace() * (self._machine.speed / NOMINAL_SPEED)
        self._machine.at(self._machine.now() + took_s + self._delay_s(request), answer)
        self._under_way += 1
        return future

    def duration_s(self, request: PlanRequest) -> float:
        """Return the modelled mission time for planning `request`, which depends on its captures and the fleet's size.

        The time falls towards `PLANNING_S` as more workers become busy, so that the deliberately long estimate does not
        make jobs queue for a worker.
        """
        captures = sum(step.op == CAPTURE for step in request.job.steps)
        effort = 1.5 if isinstance(request.moves, InTheWay) else 1
        idle_share = 1 - (self._under_way / max(1, self.workers - 1)) ** 2
        return max(PLANNING_S, PLANNING_PER_CAPTURE_S * (captures * effort) * self._share * idle_share)

    def pace(self) -> float:
        """Return a factor of at most 1 that shortens the modelled planning time when the planning backlog is long.

        A real run slows its mission clock when the planners fall behind, so that each plan takes less mission time.
        This factor imitates that.
        """
        site = self._machine.core
        assert isinstance(site, SiteCore)
        tolerated_s = site.fleet.policy.queue.slow_clock_backlog_s
        return (tolerated_s / max(tolerated_s, site.planning_backlog_s)) ** 2
