"""Finds the best schedule for a job, by trying several aggregators and then improving on the best.

The improvement is a large neighbourhood search (Shaw, 1998). Each round takes some branches out of a schedule, mostly
those that arrive last, and schedules them again with a little noise. The result is kept if it is better.

The search ends with the first schedule that is *enough*, where more of it would be wasted:

- A lost plan is *mended*. Its aggregator is tried first, and a schedule is enough if it delivers about as soon.
- Any schedule is enough if even the estimates, which ignore that tiles compete for links, promise nothing of use.
  While the best schedule is of no use, no aggregator is tried that promises none. Nor is a schedule improved that is
  further from being of use than one round could bring it.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from overfly.planning.candidates.arrivals import Estimates
from overfly.planning.candidates.ranking import Candidate
from overfly.planning.placement.branches import ESTIMATE_ERROR_S, BranchPlacer, PlacedBranch
from overfly.planning.placement.delivery import deliver
from overfly.planning.placement.draft import Additions, Draft
from overfly.planning.placement.storage import reserve_storage
from overfly.planning.problem.job_graph import Work
from overfly.planning.problem.objective import latency_cost
from overfly.resources.timelines import NEVER

_ERROR_S = 400
"""An aggregator is tried only if its estimate is within this many seconds of latency of the best schedule so far."""
_MENDING_S = 45
"""A mended plan may deliver this much later than the one that was lost."""
_IDLE_ROUNDS = 10
"""The quick tier ends its rounds once so many in a row have found no better schedule."""
_FINALISTS = 3
"""This many of the best schedules share the first half of the rounds of improvement. The winner gets the rest."""
_FINALIST_S = 100
"""A schedule is a finalist only if it is within this many seconds of latency of the best."""
_GATHERING_WEIGHT = 0.15
"""Delivery improves only in steps, from one contact to the next. So earlier gathering counts too, by this share."""
_SOONER_S = 240
"""A round tries to gather the tiles up to this much sooner."""
_NOISE_S = 150
"""The largest random handicap of an option in a round."""
_WHOLE_FLIGHTS = 0.35
"""The share of the rounds that take whole overflights out."""


class Schedule(NamedTuple):
    """All the steps and transfers of a job's work, with one aggregator."""

    score: float
    aggregator: int
    gathered_s: int
    delivery_s: int
    branches: list[PlacedBranch]
    additions: Additions


class ScheduleSearch:
    """The search for one job's schedule, within one tier. It leaves the draft as it was."""

    def __init__(self, draft: Draft, work: Work, estimates: Estimates) -> None:
        self._draft, self._tier, self._policy, self._work = draft, draft.tier, draft.problem.policy, work
        self._placer = BranchPlacer(draft, work, estimates)
        self._enough_s = -math.inf
        """A schedule that delivers by then ends the search."""
        self._best_score, self._idle_rounds = math.inf, 0

    def best(self, candidates: list[Candidate]) -> Schedule | None:
        """Return the schedule with the lowest score, or None if none fits for any of `candidates`."""
        if not candidates:
            return None
        self._tier.expect(candidates[0].delivery_s)
        if self._draft.problem.is_sketch or self._is_hopeless(candidates):
            self._enough_s = math.inf
        elif (lost := self._draft.problem.request.lost) and not self._tier.is_thorough:
            self._enough_s, first = (
                lost.delivery_s + _MENDING_S,
                self._draft.problem.fleet.index[lost.aggregator],
            )
            candidates = sorted(candidates, key=lambda candidate: candidate.aggregator != first)
        if not (finalists := self._try_aggregators(candidates)):
            return None
        self._best_score = finalists[0].score
        # A quick job has nothing to gain from more search, and a small one has little to rearrange.
        size = min(1, (len(self._work.branches) - 1) / 8)
        rounds = self._policy.search.rounds * size * max(0, self._tier.effort - 1)
        improved = (self._improve(schedule, int(rounds / 2 / len(finalists))) for schedule in finalists)
        return self._improve(min(improved, key=_score), int(rounds / 2))

    def _is_hopeless(self, candidates: list[Candidate]) -> bool:
        """Return whether no plan will be sooner than the one to beat, or the cameras' queue makes a new job late."""
        request = self._draft.problem.request
        if request.progress is None:
            return self._tier.head_s > max(request.due_s, self._tier.covered_s)
        return min(candidate.delivery_s for candidate in candidates) >= self._draft.problem.to_beat_s

    def _try_aggregators(self, candidates: list[Candidate]) -> list[Schedule]:
        """Schedule the job for each of the most promising candidates, and return the finalists, best first."""
        policy, weight = self._policy.search, self._tier.weight
        found: list[Schedule] = []
        for tried, candidate in enumerate(candidates):
            best = found[0].score if found else math.inf
            estimate = candidate.score + self._gathering_cost(candidate.gathered_s)
            is_enough = tried >= self._tier.effort * policy.trials or estimate > best + _ERROR_S / weight
            if found and is_enough and candidate.aggregator != self._work.old_aggregator:
                break
            soonest_s = candidate.delivery_s - ESTIMATE_ERROR_S
            if found and min(found[0].delivery_s, soonest_s) >= self._draft.problem.to_beat_s:
                continue
            if schedule := self._schedule(candidate, best + _FINALIST_S / weight):
                found = sorted([*found, schedule], key=_score)
                if found[0].delivery_s <= self._enough_s:
                    return found[:1]
        return [s for s in found[:_FINALISTS] if s.score < found[0].score + _FINALIST_S / weight]

    def _improve(self, best: Schedule, rounds: int) -> Schedule:
        random = self._placer.random
        for _ in range(rounds):
            if not self._enough_s < best.delivery_s < self._draft.problem.to_beat_s + _SOONER_S:
                break
            if self._idle_rounds >= _IDLE_ROUNDS and not self._tier.is_thorough:
                break
            by_s = best.gathered_s - int(random.uniform(-0.25, 1) * _SOONER_S)
            candidate = Candidate(best.score, best.aggregator, by_s, best.delivery_s - _SOONER_S // 2)
            kept = self._to_keep(best.branches, by_s)
            best = self._schedule(candidate, best.score, kept, random.random() * _NOISE_S) or best
            self._idle_rounds = 0 if best.score < self._best_score else self._idle_rounds + 1
            self._best_score = min(self._best_score, best.score)
        return best

    def _to_keep(self, branches: list[PlacedBranch], by_s: int) -> list[PlacedBranch]:
        """Return `branches` without those that arrive after `by_s`, and without one that is drawn by lot.

        Now and then all the tiles of their overflights go too, so that those can be processed in another order.
        """
        random = self._placer.random
        lot = branches[random.integers(len(branches))]
        out = [branch for branch in branches if branch is lot or branch.arrival_s > by_s]
        if random.random() < _WHOLE_FLIGHTS:
            flights = {(b.option.group, b.option.flight) for b in out if b.option.flight is not None}
            out += (branch for branch in branches if (branch.option.group, branch.option.flight) in flights)
        return [branch for branch in branches if not any(branch is other for other in out)]

    def _schedule(
        self, candidate: Candidate, to_beat: float, kept: Sequence[PlacedBranch] = (), noise_s: float = 0
    ) -> Schedule | None:
        """Return a schedule for the candidate aggregator, or None if there is none with a score under `to_beat`."""
        draft, aggregator, schedule = self._draft, candidate.aggregator, None
        discount = (aggregator == self._work.old_aggregator) * self._policy.costs.change_s / self._tier.weight
        bound = to_beat + discount - self._gathering_cost(candidate.gathered_s)
        if branches := self._placer.place(candidate, bound, kept, noise_s):
            gathered_s = max(branch.arrival_s for branch in branches)
            delivery_s = self._merge_and_downlink(aggregator)
            score = latency_cost(self._tier.objective, delivery_s) + draft.cost
            score += self._gathering_cost(gathered_s) - discount
            if delivery_s < NEVER and score < to_beat:
                schedule = Schedule(
                    score, aggregator, gathered_s, delivery_s, branches, draft.since(draft.start)
                )
        draft.undo(draft.start)
        return schedule

    def _merge_and_downlink(self, aggregator: int) -> int:
        """Schedule the merge stage on `aggregator`, and the downlink. Return the delivery time, or NEVER."""
        draft, merge, mark, limit_s = self._draft, self._work.merge, self._draft.mark(), self._tier.limit_s
        if merge and not (draft.compute(merge, aggregator, limit_s) and reserve_storage(draft, mark)):
            return NEVER
        return deliver(draft, limit_s)

    def _gathering_cost(self, gathered_s: int) -> float:
        return _GATHERING_WEIGHT * (gathered_s - self._tier.head_s) / self._tier.weight


def _score(schedule: Schedule) -> float:
    return schedule.score
