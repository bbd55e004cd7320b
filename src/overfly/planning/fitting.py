"""Makes one try at a request: it searches until it has a plan that the batteries and the uplinks can bear.

Three things are known only of a whole plan. If one of them is wrong, the search is repeated with an allowance for it:

- If a command finds its uplink full, the commands leave later.
- If the commands take longer to send than the plan allows for, they get that time.
- If a battery would not be full again in time, the steps pause for it.
"""

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Router
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job_format import output_sizes_mb
from overfly.model.jobs.plan import Plan, PlanRequest, Reservations
from overfly.model.jobs.refusals import Obstacle, Refusal, SlowUplink
from overfly.orbits.sky import Sky
from overfly.planning import diagnosis
from overfly.planning.problem.horizon import horizon_s
from overfly.planning.problem.job_graph import JobGraph, sizes_to_cut_mb
from overfly.planning.problem.prices import PriceForecaster
from overfly.planning.problem.problem import Manner, Problem
from overfly.planning.repairs import replan
from overfly.planning.search import Heads, Search
from overfly.planning.uplink import SlowCommands, UplinkFull
from overfly.resources.flight import FlightLimits
from overfly.resources.ledger import Ledger
from overfly.weather.forecast import Forecast


class Fitter:
    def __init__(self, fleet: Fleet, contacts: ContactPlan) -> None:
        self._fleet, self._contacts, self._policy = fleet, contacts, fleet.policy.search
        sky, self._router = Sky(fleet, contacts.almanac), Router(fleet, contacts)
        self.sky, self.ledger = sky, Ledger(fleet)
        self.limits = FlightLimits(fleet, contacts, self.ledger, sky)
        self._forecaster = PriceForecaster(sky, self.ledger, fleet.policy.prices)
        self.weather = Forecast(fleet)
        self._search = Search(sky, self.weather, self._router)

    def prepare(self, now_s: float) -> None:
        self._forecaster.prices(now_s)

    def plan(self, request: PlanRequest, manner: Manner = Manner.PLAIN) -> Plan | Refusal:
        """Plan the job on exactly the terms of `request`."""
        graph, progress = self._graph(request), request.progress
        is_made = progress is not None and request.job.product in progress.sound
        too_large = None if is_made else diagnosis.too_large(graph, self._fleet)
        # A job under way may have outgrown what plans can book, and yet need little of that room any more.
        if too_large and not (progress and diagnosis.fits_with_spare_storage(graph, self._fleet)):
            return Refusal(too_large)
        old = progress.plan.reservations if progress else None
        if old and self.ledger.held.get(old.owner) != old:
            return Refusal(Obstacle.NOT_RESERVED)
        self.limits.resume(request.flight, request.now_s)
        answer = self._fit_batteries(request, graph, old, manner)
        if too_large and isinstance(answer, Refusal):
            return replace(answer, cause=too_large, circumstances=())
        return answer

    def queues(self, request: PlanRequest) -> Heads | None:
        self.limits.resume(request.flight, request.now_s)
        return self._search.queues(
            self._problem(request, self._graph(request), Manner.PLAIN, request.uplink_s, 0)
        )

    def needs_spare_storage(self, request: PlanRequest) -> bool:
        """Return whether a job has outgrown what plans may book, or that share of a store has been lowered under it."""
        graph, fleet = self._graph(request), self._fleet
        return bool(diagnosis.too_large(graph, fleet)) and diagnosis.fits_with_spare_storage(graph, fleet)

    def _graph(self, request: PlanRequest) -> JobGraph:
        """Return the job with the sizes to book. A repair books those that are known to be larger than declared.

        It leaves them out if they are too large to book, but the job may get through all the same.
        """
        job, fleet, progress = request.job, self._fleet, request.progress
        if progress is None:
            return JobGraph(job, fleet, request.performance, {}, {})
        least_s, cut_mb = progress.cut_short_s, sizes_to_cut_mb(job, fleet, progress)
        declared_mb = output_sizes_mb(job, fleet)
        grown_mb = {step: size_mb for step, size_mb in cut_mb.items() if size_mb > declared_mb[step]}
        if known_mb := grown_mb | progress.oversize_mb:
            graph = JobGraph(job, fleet, request.performance, known_mb, least_s, cut_mb)
            may_fit = graph.largest_need()[1] <= fleet.largest_store_mb or job.product in progress.sound
            if not may_fit or not diagnosis.too_large(graph, fleet):
                return graph
        return JobGraph(job, fleet, request.performance, {}, least_s, cut_mb)

    def _fit_batteries(
        self, request: PlanRequest, graph: JobGraph, old: Reservations | None, manner: Manner
    ) -> Plan | Refusal:
        """Each step is checked as it is placed, but at first not for what it does to the steps before it."""
        with self.ledger.trial(replacing=old):
            answer = self._fit_commands(request, graph, manner)
        batteries = self.limits.batteries
        if isinstance(answer, Refusal) or not batteries or self.limits.allow([answer.reservations]):
            return answer
        kept = self.ledger.unpack(old or Reservations(request.job.key))
        with self.ledger.trial(replacing=old), batteries.minding_the_trial(kept):
            answer = self._fit_commands(request, graph, manner)
        is_borne = self.limits.allow([answer.reservations]) if isinstance(answer, Plan) else answer.had_plan
        # But for the batteries there would be a plan, whatever else this search ran short of.
        return answer if is_borne else Refusal(Obstacle.ENERGY)

    def _fit_commands(self, request: PlanRequest, graph: JobGraph, manner: Manner) -> Plan | Refusal:
        commands_mb = 0.0
        for _ in range(self._policy.command_sizes):
            try:
                answer = self._fit_uplinks(request, graph, commands_mb, manner)
            except SlowCommands as slow:
                commands_mb = slow.size_mb
                continue
            if isinstance(answer, Plan) or answer.is_for_load or answer.cause is Obstacle.UPLINKS:
                return answer
            return answer.given(SlowUplink()) if commands_mb else answer
        return Refusal(Obstacle.UPLINKS)

    def _fit_uplinks(
        self, request: PlanRequest, graph: JobGraph, commands_mb: float, manner: Manner
    ) -> Plan | Refusal:
        from_s, delays_s = request.uplink_s, self._policy.command_delays_s
        for delay_s in (0,) * self._policy.command_slots if commands_mb else delays_s:
            try:
                return self._solve(self._problem(request, graph, manner, from_s + delay_s, commands_mb))
            except UplinkFull as full:
                # In a sparse fleet the full pass may be later than the longest delay. Count the delays from that pass
                # instead.
                if commands_mb or full.leaves_s > from_s + delays_s[-1]:
                    from_s = full.leaves_s
        return Refusal(Obstacle.UPLINKS)

    def _problem(
        self, request: PlanRequest, graph: JobGraph, manner: Manner, leaves_s: float, commands_mb: float
    ) -> Problem:
        fleet, contacts = self._fleet, self._contacts.without(request.broken)
        router = Router(fleet, contacts) if request.broken else self._router
        reach = router.from_ground(leaves_s, request.avoid, horizon_s(fleet, request), commands_mb)
        prices = self._forecaster.prices(request.now_s)
        return Problem(fleet, contacts, self.ledger, self.limits, request, graph, reach, prices, manner)

    def _solve(self, problem: Problem) -> Plan | Refusal:
        if problem.stations.lanes and problem.stations.is_site.sum() < 2:
            return Refusal(Obstacle.SITES)
        progress = problem.request.progress
        return replan(self._search, problem, progress) if progress else self._search.plan(problem, None)
