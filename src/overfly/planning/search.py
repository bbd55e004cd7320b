"""Searches with growing effort for a schedule that is in time.

1. Captures with a limit on cloud get the quick tier over their clearest looks, and then over more and more of them.
2. The quick tier searches the next hours from the job's place in the cameras' queue, over all looks. If a job that
   gives way there has no plan, it takes the head of the queue.
3. The thorough tiers search wider and wider. None runs if the queue alone makes the job late.

Until some plan has been found, the tiers do not depend on the deadline. So if a job is refused and resubmitted with the
longer deadline that the refusal suggests, the same plan can be found again. After a late plan, the search looks no
further than it must to find one that is in time.

A job that is in time, and only seeks a sooner plan, looks no further than the delivery that it has to beat.
"""

import math
from collections.abc import Callable, Collection
from functools import partial

from overfly.contacts.routes import Router
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.jobs.refusals import Cause, Obstacle, Refusal, ShortSearch
from overfly.orbits.light import allowed_spans
from overfly.orbits.sky import Sky
from overfly.planning import diagnosis
from overfly.planning.assembly import build_plan
from overfly.planning.candidates.arrivals import Estimates
from overfly.planning.candidates.clear_looks import clear_looks
from overfly.planning.candidates.options import list_options
from overfly.planning.candidates.overflights import OVERFLIGHT_S, Scene, scenes_of
from overfly.planning.candidates.queue import Queue
from overfly.planning.candidates.ranking import rank
from overfly.planning.headroom import Admission, refusal_for_backlog
from overfly.planning.placement.aggregator import ScheduleSearch
from overfly.planning.placement.draft import Draft
from overfly.planning.placement.second_copies import place_backups
from overfly.planning.problem.horizon import beyond_horizon
from overfly.planning.problem.job_graph import Work
from overfly.planning.problem.problem import Problem
from overfly.planning.problem.residual import ResidualPlan
from overfly.planning.problem.takings import with_takings
from overfly.planning.tier import Tier, Times, first_span_s
from overfly.resources.timelines import NEVER
from overfly.weather.forecast import Forecast

_FOR_CAMERAS = (Obstacle.CAMERAS, Obstacle.TURNS, Obstacle.OVERFLIGHTS)
_ESTIMATE_ERROR_S = 600
"""A search for a plan that must deliver by some time looks this much further, since its estimates may be too late."""

Heads = Callable[[PlanRequest], int]
"""Says by when the cameras could take a job's tiles if it had an earlier deadline, or NEVER if it had no place."""


class Search:
    def __init__(self, sky: Sky, weather: Forecast, router: Router) -> None:
        self._sky, self._weather, self._router = sky, weather, router

    def plan(self, problem: Problem, residual: ResidualPlan | None, tiers: int = NEVER) -> Plan | Refusal:
        """Plan the whole job, or what `residual` leaves of it, in at most so many `tiers`."""
        request, graph = problem.request, problem.graph
        if not problem.is_repair and any(source.lacks_plan for source in request.sources.values()):
            return Refusal(Obstacle.UNPLANNED_SOURCE, retry_after_s=problem.policy.repair.retry_s)
        work = with_takings(problem, residual.work() if residual else Work(graph, graph.position.keys()))
        if work is None:
            return Refusal(Obstacle.SITES)
        if work.takings and work.merge and not problem.stations.can_process:
            return Refusal(Obstacle.NO_PROCESSING_STATION)
        if work.taken_s >= problem.last_s:
            return Refusal(Obstacle.SOURCES, circumstances=beyond_horizon(request))
        pipelines = [branch.pipeline for branch in work.branches if branch.pipeline]
        has_limits = any(pipeline.capture.max_cloud_percent is not None for pipeline in pipelines)
        for share in problem.policy.cloud.shares if has_limits and not problem.is_sketch else ():
            prefer = partial(clear_looks, self._weather, problem, problem.last_s, share)
            answer = self._in_tiers(
                problem, residual, work, scenes_of(self._sky, problem, pipelines, prefer), 1
            )
            if isinstance(answer, Plan) and answer.delivery_s <= request.start_s + request.job.deadline_s:
                return answer
            if isinstance(answer, Refusal) and answer.cause is Obstacle.NOTHING_SOONER:
                return answer
        scenes = scenes_of(self._sky, problem, pipelines)
        return self._in_tiers(problem, residual, work, scenes, tiers, gives_way=not problem.is_sketch)

    def queues(self, problem: Problem) -> Heads | None:
        """Return the cameras' queues as a new job finds them, or None if no satellite sees one of its targets."""
        work = Work(problem.graph, problem.graph.position.keys())
        pipelines = [branch.pipeline for branch in work.branches if branch.pipeline]
        scenes, admission = scenes_of(self._sky, problem, pipelines), _admission(problem)
        if NEVER in (windows_s := _windows_s(problem, work, scenes).values()):
            return None
        probe = Tier(problem, 0, _times(problem, work, windows_s), admission.headroom)
        queues = [Queue(probe, scene, work.steps) for scene in scenes]

        def head_s(request: PlanRequest) -> int:
            by_s = admission.latest_delivery_s(request.due_s)
            return max((queue.join(request, by_s, gives_way=True).head_s for queue in queues), default=0)

        return head_s

    def _in_tiers(
        self,
        problem: Problem,
        residual: ResidualPlan | None,
        work: Work,
        scenes: list[Scene],
        tiers: int,
        *,
        gives_way: bool = True,
    ) -> Plan | Refusal:
        """Return the plan of the first tier that meets the deadline, or else a refusal."""
        request, graph, last_s = problem.request, problem.graph, problem.last_s
        windows_s = _windows_s(problem, work, scenes)
        if unseen := [capture for capture, start_s in windows_s.items() if start_s == NEVER]:
            cause = diagnosis.no_access(graph.job.step[unseen[0]], request, problem.fleet.epoch, last_s)
            return Refusal(cause, circumstances=beyond_horizon(request))
        times, admission = _times(problem, work, windows_s.values()), _admission(problem)
        probe = Tier(problem, 0, times, admission.headroom)
        queues = (Queue(probe, scene, work.steps) for scene in scenes)
        places = [queue.join(request, admission.deliver_by_s, gives_way=gives_way) for queue in queues]
        head_s = max((place.head_s for place in places), default=0)
        if any(place.has_reserve for place in places if place.head_s == NEVER):
            return Refusal(Obstacle.RESERVE)
        if head_s == NEVER:
            probe.limit_s = probe.gathered_s = last_s
            return _refusal_without_plan(probe, work, times)
        times = times.queued_until(head_s)
        if has_given_way := any(place.from_s for place in places):
            times = times._replace(from_s=max(times.from_s, min(p.from_s for p in places) - OVERFLIGHT_S))
        if problem.to_beat_s <= min(admission.deliver_by_s, request.start_s + request.job.deadline_s):
            times = times._replace(useful_s=math.ceil(problem.to_beat_s))
        late: list[tuple[Plan, Tier]] = []
        for number in range(tiers := min(tiers, len(problem.policy.search.horizons_s))):
            tier = Tier(problem, number, times, admission.headroom)
            plan = self._run(tier, work, scenes, residual)
            if not plan and number == 0 < tiers - 1 and tier.gathered_s > tier.head_s + tier.horizon_s:
                # The processors have a longer queue than the cameras, and no wider search would shorten that either.
                tier = Tier(problem, number, times.queued_until(tier.gathered_s), admission.headroom)
                plan = self._run(tier, work, scenes, residual)
            if plan and plan.delivery_s <= admission.deliver_by_s:
                return refusal_for_backlog(problem, plan) or plan
            if has_given_way:
                return self._in_tiers(problem, residual, work, scenes, tiers, gives_way=False)
            if tier.gather_by_s < tier.limit_s:
                return Refusal(Obstacle.NOTHING_SOONER)
            if plan:
                late.append((plan, tier))
                times = times._replace(last_s=min(last_s, int(request.due_s) + _ESTIMATE_ERROR_S))
            is_hopeless = plan is not None and max(times.inputs_s, head_s) > admission.deliver_by_s
            if (
                is_hopeless
                or problem.is_sketch
                or (tier.is_thorough and (plan or tier.limit_s == times.last_s))
            ):
                break
        if not late:
            refusal = _refusal_without_plan(tier, work, times)
            is_kept = refusal.cause in _FOR_CAMERAS and any(place.has_reserve for place in places)
            return Refusal(Obstacle.RESERVE) if is_kept else refusal
        plan, tier = min(late, key=lambda tried: tried[0].delivery_s)
        cause = _why_late(plan, tier, work, times, windows_s.keys())
        return Refusal(cause, admission.earliest_deadline_s(plan.delivery_s))

    def _run(self, tier: Tier, work: Work, scenes: list[Scene], residual: ResidualPlan | None) -> Plan | None:
        """Schedule `work` within the limits of `tier`. Return the plan, or None if the work does not fit."""
        ledger = tier.problem.ledger
        with ledger.trial():
            draft = Draft(tier, work, residual)
            estimates = Estimates(tier, work, list_options(tier, work, scenes))
            best = ScheduleSearch(draft, work, estimates).best(rank(tier, work, estimates))
        if best is None:
            return None
        placed = {placed.step for placed in best.additions.steps}
        if residual and (recaptured := placed & work.graph.pipelines.keys() - work.steps):
            residual = residual.without(recaptured)
            work = with_takings(tier.problem, residual.work()) or work
        with ledger.trial():
            draft = Draft(tier, work, residual)
            # The data of a tile that is captured again may need room for longer.
            if not draft.redo(best.additions):
                return None
            backups = place_backups(draft, work, best.delivery_s)
            return build_plan(draft, self._router, best.delivery_s, backups, residual)


def _admission(problem: Problem) -> Admission:
    largest_parts = problem.parts(problem.smallest_store, problem.graph.largest_need()[1])
    return Admission(problem.request, problem.ledger, problem.policy.admission, largest_parts)


def _windows_s(problem: Problem, work: Work, scenes: list[Scene]) -> dict[str, int]:
    """Return when each capture of `work` has its first access window, or NEVER."""
    span_s, windows_s = first_span_s(problem.fleet, 0), dict[str, int]()
    for scene in scenes:
        windows_s |= scene.first_windows_s(work.steps, min(span_s + 900, 2 * span_s), problem.last_s)
    return windows_s


def _times(problem: Problem, work: Work, windows_s: Collection[int]) -> Times:
    """Return the times that frame the search, given when each capture has its first access window."""
    uplink_s = math.ceil(problem.uplink_s)
    held_s = (min(holders.values()) for artifact in work.available.values() for holders in artifact.holders)
    covered_s = max(windows_s, default=uplink_s if problem.is_repair else work.taken_s)
    from_s = uplink_s if problem.is_repair else min(windows_s, default=covered_s)
    return Times(from_s, covered_s, max(covered_s, 0, *held_s), problem.last_s)


def _least_s(problem: Problem, work: Work) -> float:
    """Return how long the steps would take on idle processors."""
    return problem.graph.longest_chain_s(work.steps) / problem.greatest_speedup


def _refusal_without_plan(tier: Tier, work: Work, times: Times) -> Refusal:
    """Return the refusal for a search that has ended with `tier`, and has not even found a plan that is late."""
    problem, request = tier.problem, tier.problem.request
    least_s, allowed_s = _least_s(problem, work), request.due_s - request.start_s
    shortage = diagnosis.no_plan(tier.shortages, is_queueing=tier.is_mostly_queueing)
    cause = diagnosis.for_long_steps(shortage, least_s, times.inputs_s - request.start_s, allowed_s)
    if not problem.graph.pipelines and cause in (Obstacle.CROSSLINKS, Obstacle.PASSES):
        cause = Obstacle.LINES  # None of its data is in orbit.
    if not problem.ledger.terminals:
        cause = diagnosis.without_crosslinks(cause, problem.graph, problem.fleet)
    if tier.limit_s < min(times.last_s, request.due_s) and least_s <= allowed_s:
        return Refusal(cause).given(ShortSearch(tier.limit_s - request.start_s))
    return Refusal(cause, circumstances=beyond_horizon(request))


def _why_late(plan: Plan, tier: Tier, work: Work, times: Times, captures: Collection[str]) -> Cause:
    """Return the cause for refusing the best plan that the search has found."""
    problem, request, fleet = tier.problem, tier.problem.request, tier.problem.fleet
    if plan.delivery_s <= request.due_s:
        return Obstacle.MARGIN
    parts = diagnosis.breakdown(fleet, request.job, plan, request.start_s)
    steps = (problem.graph.job.step[capture] for capture in captures)
    allowed = (allowed_spans(step, fleet.epoch, request.start_s, problem.last_s) for step in steps)
    barred_s = max((spans[0, 0] - request.start_s for spans in allowed if len(spans)), default=0)
    delay = diagnosis.too_slow(
        parts, barred_s, times.inputs_s - request.start_s, tier.shortages, times.queued_s
    )
    if delay is Obstacle.OVERFLIGHTS and work.taken_s >= plan.captured_s:
        delay = Obstacle.SOURCES
    elif delay is Obstacle.OVERFLIGHTS:
        waited_s = parts.capture_s - (times.inputs_s - request.start_s)
        delay = diagnosis.for_booked_overflight(waited_s, plan.delivery_s - request.due_s, tier.shortages)
    return diagnosis.for_long_steps(delay, _least_s(problem, work), math.inf, request.due_s - request.start_s)
