"""Weighs what an exchange gains an urgent job against what it costs the routine jobs that make way.

A job that makes way loses anything from nothing to half an hour, which only planning it again can show. So several
choices of jobs are tried, and the best *bargain* is taken, if any is worth its price.

The unit is one more routine job among the slowest. A quick job can lose some minutes at little cost, and so can one
that is among the slowest anyway. An urgent job's time counts in full only while it is slow, so it takes no more than it
needs. `journal/bargains.md` has the figures.
"""

import math
from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from overfly.model.jobs.plan import InTheWay, Plan, PlanRequest
from overfly.model.policy import MovePolicy

_SLOWEST, _SLOWEST_BLUR = 1.68, 0.11
"""The slowest routine jobs take this many times the typical latency. Faults that are yet to come blur that line."""
_URGENT_SLOW, _URGENT_BLUR = 1.17, 0.08
"""An urgent job is slow at this many times the typical latency, or times the latency that is quick for it."""
_LEAST_DELAY_S = 300
"""No job is planned again for a choice that could be the best only if each of its jobs lost less than this."""
_GOOD_ENOUGH = 0.15
"""The search ends once a bargain lacks no more than this many units, and this share, of all that could be gained."""


class Bargains:
    """The search for one urgent job's best bargain, among the jobs that are in its way."""

    def __init__(
        self, policy: MovePolicy, typical_s: float, urgent: PlanRequest, in_the_way: InTheWay
    ) -> None:
        self._policy, self._typical_s, self._urgent = policy, typical_s, urgent
        self._unaided_s = in_the_way.unaided_s
        self._spans_s = {
            other.job.key: (other.start_s, other.progress.plan.delivery_s)
            for other in in_the_way.requests
            if other.progress
        }
        self._slow_s = _URGENT_SLOW * min(typical_s, policy.quick_for_s(urgent.job.deadline_s))
        self._values: dict[tuple[str, ...], float] = {}
        self._best = 0.0

    def choices(self, jobs: Sequence[str]) -> Iterator[tuple[str, ...]]:
        """Yield each job alone, and then ever more together, for as long as a clearly better bargain is possible."""
        most = self._gain(self._urgent.lost.delivery_s if self._urgent.lost else self._urgent.now_s)
        tried: set[frozenset[str]] = set()
        for choice in self._all_choices(jobs):
            if self._best and most - self._best < _GOOD_ENOUGH * (1 + most):
                return
            if frozenset(choice) not in tried:
                tried.add(frozenset(choice))
                yield choice

    def may_be_best(self, plan: Plan, displaced: Iterable[str]) -> bool:
        """Return whether it is worth planning again the jobs that the urgent job's `plan` displaces."""
        harms = (self._harm(job, self._spans_s[job][1] + _LEAST_DELAY_S) for job in displaced)
        return self._gain(plan.delivery_s) - sum(harms) > self._best

    def offer(self, choice: tuple[str, ...], plan: Plan, moved: Iterable[Plan]) -> bool:
        """Take in the plans that `choice` has led to, and return whether they are the best bargain so far."""
        value = self._gain(plan.delivery_s) - sum(self._harm(new.job, new.delivery_s) for new in moved)
        self._values[choice], is_best = value, value > self._best
        self._best = max(self._best, value)
        return is_best

    def _all_choices(self, jobs: Sequence[str]) -> Iterator[tuple[str, ...]]:
        yield from ((job,) for job in jobs)
        best_first = sorted(jobs, key=lambda job: -self._values.get((job,), 0))
        for count in range(2, self._policy.max_for_gain + 1):
            yield from (tuple(best_first[:count]), tuple(jobs[:count]))

    def _gain(self, delivery_s: float) -> float:
        blur_s, slow_s = _URGENT_BLUR * self._slow_s, self._urgent.start_s + self._slow_s
        old, new = np.logaddexp(0, (np.array([self._unaided_s, delivery_s]) - slow_s) / blur_s)
        return float((old - new) * blur_s / self._policy.urgent_worth_s)

    def _harm(self, job: str, delivery_s: float) -> float:
        start_s, old_s = self._spans_s[job]

        def cost(time_s: float) -> float:
            beyond = ((time_s - start_s) / self._typical_s - _SLOWEST) / _SLOWEST_BLUR
            return math.tanh(beyond / 2) / 2 + time_s / self._policy.routine_worth_s

        return cost(delivery_s) - cost(old_s)
