"""The limits and state of one round, or tier, of the planner's search. Each tier searches harder than the last."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.model.fleets.fleet import Fleet
from overfly.planning.problem.objective import Objective, marginal_cost, objective_for
from overfly.planning.problem.prices import Prices
from overfly.planning.problem.problem import Problem
from overfly.planning.routing.network import Network, network_for
from overfly.planning.routing.transfers import route_batches
from overfly.resources.timelines import NEVER, Ints, Timelines, undo

CAMERAS, PROCESSORS, STORAGE, LINKS, PASSES, LINES, TURNS, ENERGY = range(8)
"""The kinds of resource that can run short during planning, as indexes into `Tier.shortages`."""
DOWNLINK_S = 300
"""How long a product is assumed to take to reach the ground, before its route is known."""
SHORT_QUEUE_S = 1200
"""A tier's horizon allows for a wait of this long for the cameras."""


class Times(NamedTuple):
    """The times that frame the search for one job."""

    from_s: int
    """Nothing has to be sent before this."""
    covered_s: int
    """By then, every tile that must be captured has had an access window."""
    inputs_s: int
    """By then, the data that a repair counts on exists too."""
    last_s: int
    """No tier schedules anything after this."""
    queued_s: int = 0
    """For at least this long after `covered_s`, the job waits in the queue for the cameras."""
    useful_s: int = NEVER
    """A plan that delivers after this is of no use, since the job has one that is as good and is in time."""

    def queued_until(self, head_s: int) -> "Times":
        return self._replace(queued_s=max(0, head_s - SHORT_QUEUE_S - self.covered_s))


def _queued_before_s(problem: Problem) -> float:
    """Return how long a job under way has queued for its captures, if that was long enough to be held back."""
    request = problem.request
    captured_s = request.progress.plan.captured_s if request.progress else 0
    is_long = captured_s > request.start_s + problem.policy.transfers.held_back_s
    return captured_s - request.start_s - SHORT_QUEUE_S if is_long else 0


def first_span_s(fleet: Fleet, number: int) -> int:
    """Return for how many seconds tier `number` computes access windows at first. A larger fleet needs fewer.

    It is never 0, since the span is doubled until it is long enough.
    """
    policy = fleet.policy.search
    sparseness = policy.reference_satellites / len(fleet.satellites)
    return max(1, int(0.7 * policy.horizons_s[number] * min(max(sparseness, 0.15), 1)))


class Tier:
    """One round of the search. The first is quick, and is enough for nearly all jobs.

    The later ones are *thorough*: they search far more widely, overlook no route, and put latency before other costs.
    """

    def __init__(self, problem: Problem, number: int, times: Times, headroom: int) -> None:
        """Set up the tier with this `number`, which leaves `headroom` parts of each store free."""
        self.problem, self.is_thorough, self.covered_s = problem, number > 0, times.covered_s
        self.head_s = times.covered_s + times.queued_s
        """The search counts its horizon and its effort from this time, before which the job cannot have its tiles."""
        self.horizon_s = problem.policy.search.horizons_s[number]
        self.first_span_s = first_span_s(problem.fleet, number)
        self.limit_s = min(max(times.inputs_s, self.head_s) + int(1.2 * self.horizon_s) + 5400, times.last_s)
        """Nothing is scheduled after this."""
        self.gather_by_s = self.limit_s if self.is_thorough else min(self.limit_s, times.useful_s)
        """No node is sought as the aggregator that would have its inputs only after this."""
        self.objective = objective_for(problem, in_haste=self.is_thorough)
        self.net = network_for(problem, times.from_s, self.limit_s)
        self.timelines = problem.ledger.timelines._replace(headroom=headroom)
        self.shortages = np.zeros(ENERGY + 1, np.int64)
        """How often each kind of resource has run short in this search. A refusal uses the counts to give its reason.
        """
        self.gathered_s = times.covered_s
        """A first guess of when the job's tiles can be ready, once the cameras and processors have been looked at."""
        self._number, self._queued_s = number, max(times.queued_s, _queued_before_s(problem))
        self.breadth = min(1, problem.policy.search.reference_satellites / problem.satellites) ** 0.35
        """It is under 1 in a dense fleet, where each route search costs more and good options are many."""
        if self.breadth < 1 and not self.is_thorough:
            # Nearly every later contact would lead to another node, and a search would so cover the fleet.
            self.net = self.net._replace(longest_wait_s=int(self.horizon_s * self.breadth**1.5))
        self.expect(problem.now_s)

    @property
    def context(self) -> tuple[Network, Timelines, Prices, Objective]:
        """The first arguments of most of the compiled estimates."""
        return self.net, self.timelines, self.problem.prices, self.objective

    @property
    def is_mostly_queueing(self) -> bool:
        """Whether the wait for cameras and processors leaves less time for all the rest than it takes itself."""
        return self.gathered_s - self.covered_s > self.limit_s - self.gathered_s

    def expect(self, delivery_s: float) -> None:
        """Weigh costs against time, and choose how hard to search, for a delivery at about `delivery_s`."""
        objective, rate = self.objective, marginal_cost(self.objective, delivery_s)
        self.weight = 1 / rate
        """How many seconds of this job's latency one unit of cost is worth."""
        # No search shortens the wait in the queue, so that earns none.
        worth = marginal_cost(objective, delivery_s - self._queued_s)
        effort = (self._number + 1) * self.breadth if self.is_thorough else min(max(worth**0.5, 0.5), 2)
        self.effort = effort * self.breadth
        """A multiplier on how many options are tried. A job whose latency matters more gets more."""
        self.net = self.net._replace(
            booking_cost_s=int(self.problem.policy.costs.booking / rate),
            hop_cost_s=int(objective.hop / rate),
            airtime_cost=objective.link / rate,
            weight=self.weight,
        )

    def blame_descent(self, sources: Ints, ready_s: Ints, batches_mb: NDArray[np.float64]) -> None:
        """Count a shortage for data that cannot reach a station in time. It is of lines if the data could land."""
        stations, mark = self.problem.stations, self.timelines.log_length.item()
        is_down = bool((sources >= self.problem.satellites).any())
        if stations.lanes and not is_down:
            net, ground = self.net._replace(stations=stations._replace(lanes=0)), self.problem.ground
            hops = route_batches(
                net, self.timelines, -1, sources, ready_s, ground, batches_mb, 0, self.limit_s
            )
            is_down = len(hops) > 0
            undo(self.timelines, mark)
        self.shortages[LINES if is_down else PASSES] += 1
