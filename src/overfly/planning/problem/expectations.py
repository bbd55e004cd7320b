"""What a plan expects of steps and links that vary, and the margins that it leaves for them.

1. Steps, outputs and links are booked near their observed means. Booking for the worst case would waste more than
   it saves, since a satellite absorbs small delays.
2. An output's first hop is booked a *buffer* after its step's expected end. The buffer reserves nothing, and a piece
   that is ready sooner leaves sooner if its link is idle.
3. A slot ends a margin before its contact closes, since a piece that misses a contact is minutes late, not seconds. The
   margin grows with the time that the piece has waited, since the pieces ahead of it may all be slow.

Every margin is a multiple of an observed standard deviation. So a world that keeps to its figures has none.
"""

import math
from collections.abc import Mapping

import numpy as np

from overfly.contacts.plan import ContactTable
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job
from overfly.model.jobs.job_format import output_sizes_mb
from overfly.model.operations.performance import AS_DECLARED, LinkKind, Performance
from overfly.planning.problem.guards import guards_for

_LEAST_RATE_SHARE = 0.5
"""However widely a link's rate varies, it is booked at this share of its mean or more."""
_MOST_STRETCH = 0.5
"""However widely transfers vary, a slot leaves at most this share of its wait as a margin."""


class Expectations:
    """The times, sizes, rates and margins with which one job is planned."""

    def __init__(
        self, job: Job, fleet: Fleet, performance: Performance, oversize_mb: Mapping[str, float]
    ) -> None:
        """`oversize_mb` has the real sizes of the outputs that are known to be larger than declared."""
        self._job, self._fleet, self._performance = job, fleet, performance
        self._policy, self.guards = fleet.policy.margins, guards_for(fleet, performance.lag_s)
        self.sizes_mb = output_sizes_mb(
            job,
            fleet,
            lambda _, step: performance.output_size.get(job.step[step].op, AS_DECLARED).booked,
            oversize_mb,
        )
        """The size of each step's output."""
        self._size_spreads = self._spreads_of_sizes()
        link_spread = max((factor.spread for factor in performance.link_rate.values()), default=0.0)
        size_spread = max((factor.spread for factor in performance.output_size.values()), default=0.0)
        spread = max(math.hypot(link_spread, size_spread), performance.spread)
        self.stretch = min(self._policy.closing_deviations * spread, _MOST_STRETCH)
        """A slot leaves this share of its piece's wait free before its contact closes."""
        self.closing_s = round(self.stretch * self._policy.closing_s)
        """It leaves this much more in any case."""

    def time_factor(self, op: str) -> float:
        """Return how many times its declared time a step is booked for."""
        return self._performance.step_time.get(op, AS_DECLARED).booked

    def buffers_s(self, durations_s: dict[str, float], chain_of: dict[str, str]) -> dict[str, int]:
        """Return the buffer after each step, given the steps' expected durations.

        Steps with the same entry in `chain_of` are taken to follow each other on one processor.
        """
        variances: dict[str, float] = {}
        for step in self._job.steps[:-1]:
            if not step.inputs:
                continue
            time_spread = self._performance.step_time.get(step.op, AS_DECLARED).spread
            spread = math.hypot(time_spread, self._input_spread(step.inputs, self._size_spreads))
            before = (s for s in step.inputs if s in variances and chain_of.get(s) == chain_of.get(step.id))
            queued = (self._performance.spread * self._policy.queue_s) ** 2
            variances[step.id] = (spread * durations_s[step.id]) ** 2
            variances[step.id] += max((variances[source] for source in before), default=queued)
        deviations = self._policy.output_deviations
        return {step: round(deviations * math.sqrt(variances.get(step, 0))) for step in durations_s}

    def at_booked_rates(self, table: ContactTable) -> ContactTable:
        """Return `table` with the rates at which its contacts are booked."""
        crosslink, down = self._rate_share("crosslink"), self._rate_share("pass")
        if crosslink == down == 1:
            return table
        shares = np.where(table.peer < len(self._fleet.satellites), crosslink, down)
        mbps = table.mbps * shares
        mbps.flags.writeable = False  # As in every table. Otherwise numba would compile each function again.
        return table._replace(mbps=mbps)

    def _rate_share(self, kind: LinkKind) -> float:
        rate = self._performance.link_rate.get(kind, AS_DECLARED)
        return min(rate.mean, 1) * max(1 - self._policy.link_deviations * rate.spread, _LEAST_RATE_SHARE)

    def _spreads_of_sizes(self) -> dict[str, float]:
        """Return the standard deviation of each output's size, as a share of that size. It grows along a chain."""
        spreads: dict[str, float] = {}
        for step in self._job.steps[:-1]:
            own = self._performance.output_size.get(step.op, AS_DECLARED).spread
            spreads[step.id] = math.hypot(own, self._input_spread(step.inputs, spreads)) if step.inputs else 0
        return spreads

    def _input_spread(self, inputs: tuple[str, ...], spreads: dict[str, float]) -> float:
        """Return the spread of the total size of `inputs`, which vary independently."""
        deviation_mb = math.hypot(*(spreads[source] * self.sizes_mb[source] for source in inputs))
        return deviation_mb / sum(self.sizes_mb[source] for source in inputs)
