"""Chooses the satellite that merges a job's tiles, by scheduling the whole job for each of the best candidates."""

import math
from typing import NamedTuple

from overfly.planning.candidates.arrivals import Estimates
from overfly.planning.candidates.ranking import Candidate
from overfly.planning.placement.branches import BranchPlacer
from overfly.planning.placement.draft import Additions, Draft
from overfly.planning.placement.storage import reserve_storage
from overfly.planning.problem.job_graph import Work
from overfly.planning.problem.objective import latency_cost
from overfly.resources.timelines import NEVER


class Schedule(NamedTuple):
    """All the steps and transfers of a job's work, with when they deliver the product."""

    delivery_s: int
    additions: Additions


def best_schedule(
    draft: Draft, work: Work, estimates: Estimates, candidates: list[Candidate]
) -> Schedule | None:
    """Schedule `work` for each of the best of `candidates`, and return the schedule with the lowest score.

    Return None if no schedule fits. The draft is left as it was.
    """
    if not candidates:
        return None
    tier, policy, mark = draft.tier, draft.problem.policy, draft.mark()
    tier.expect(candidates[0].delivery_s)
    placer, trials = BranchPlacer(draft, work, estimates), tier.effort * policy.search.trials
    best, best_score = None, math.inf
    for tried, candidate in enumerate(candidates):
        is_old = candidate.aggregator == work.old_aggregator
        is_hopeless = candidate.score > best_score + policy.search.estimate_error_s / tier.weight
        if best and not is_old and (tried >= trials or is_hopeless):
            break
        discount = is_old * policy.costs.change_s / tier.weight
        if placer.place(candidate, best_score + discount):
            delivery_s = _merge_and_downlink(draft, work, candidate.aggregator)
            score = latency_cost(tier.objective, delivery_s) + draft.cost - discount
            if delivery_s < NEVER and score < best_score:
                best, best_score = Schedule(delivery_s, draft.since(mark)), score
        draft.undo(mark)
    return best


def _merge_and_downlink(draft: Draft, work: Work, aggregator: int) -> int:
    """Schedule the merge stage on `aggregator`, and the downlink. Return the delivery time, or NEVER."""
    problem, mark, limit_s = draft.problem, draft.mark(), draft.tier.limit_s
    if work.merge and not (draft.compute(work.merge, aggregator, limit_s) and reserve_storage(draft, mark)):
        return NEVER
    down_s = draft.bring(draft.graph.job.product, problem.ground, 0, limit_s)
    return down_s - problem.hop_guard_s if down_s < NEVER else NEVER
