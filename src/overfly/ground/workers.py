"""How many planner workers and shards a control site keeps."""

import math

from overfly.model.fleets.fleet import Fleet
from overfly.model.policy import MAX_SHARDS

_SATELLITES_FOR_ONE_SHARD = 120
_MOST_SATELLITES_FOR_A_SHARD = 350


def workers_wanted(fleet: Fleet) -> int:
    """Return how many planner workers a leader should have. A larger fleet has more jobs and repairs to plan."""
    policy = fleet.policy.queue
    return max(policy.min_workers, math.ceil(len(fleet.satellites) / policy.satellites_per_worker))


def shards_wanted(fleet: Fleet) -> int:
    """Return how many shards a leader has.

    A small fleet is run at a higher speed, so the number at first grows more slowly than the fleet. After a mass
    failure, the shards of a large one need a core for every few hundred satellites.
    """
    count = len(fleet.satellites)
    by_size = math.ceil(
        max(math.sqrt(count / _SATELLITES_FOR_ONE_SHARD), count / _MOST_SATELLITES_FOR_A_SHARD)
    )
    return fleet.policy.shards.count or min(by_size, MAX_SHARDS)
