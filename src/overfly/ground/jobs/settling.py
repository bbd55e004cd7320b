"""Chooses the tiles that a job settles for, once no plan can capture all of its cloudy tiles again in time.

A tile is settled for only if it cannot be captured again itself. One whose next capture is booked, or has been taken,
waits for the verdict on that. Of several that need a capture, only the planner can tell which still fit. So it is asked
about each in turn, the cloudiest first, in a *trial* that reserves nothing.
"""

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.jobs.actions import RequestPlan
from overfly.ground.jobs.retakes import Retakes


class Settling:
    """One round of trials, which ends in a request for the plan that settles for the fewest tiles."""

    def __init__(self, state: FleetState, retakes: Retakes, last_resort: RequestPlan, by_s: float) -> None:
        """`last_resort` settles for every tile that needs a capture. A plan with a capture must deliver by `by_s`."""
        self._state, self._last_resort, self._by_s = state, last_resort, by_s
        self._settle = last_resort.terms.settle
        self._untried = list(retakes.cloudiest_first(self._settle))
        self._until_s = state.now_s + state.fleet.policy.cloud.choose_s

    def next_request(self) -> RequestPlan:
        """Return the next trial, or else the request that follows from the trials."""
        last, terms = (
            self._last_resort,
            replace(self._last_resort.terms, by_s=self._by_s, settle=self._settle),
        )
        # To settle for no tile at all has been refused already.
        if self._untried and len(self._settle) > 1 and self._state.now_s < self._until_s:
            return replace(last.on(replace(terms, settle=self._settle - {self._untried[0]})), is_trial=True)
        return last if self._settle == last.terms.settle else last.on(terms, last.terms, *last.fallbacks)

    def tried(self, *, fits: bool) -> RequestPlan:
        """Take in whether the latest trial has found a plan, and return the next request."""
        tile = self._untried.pop(0)
        self._settle -= {tile} if fits else set()
        return self.next_request()
