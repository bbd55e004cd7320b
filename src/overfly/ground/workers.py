"""How many planner workers and shards a control site keeps."""

import math

from overfly.model.fleets.fleet import Fleet
from overfly.model.policy import MAX_SHARDS

_SATELLITES_FOR_ONE_SHARD = 120


def workers_wanted(fleet: Fleet) -> int:
    """Return how many planner workers a leader should have. A larger fleet has more jobs and repairs to plan."""
    policy = fleet.policy.queue
    return max(policy.min_workers, math.ceil(len(fleet.satellites) / policy.satellites_per_worker))


def shards_wanted(fleet: Fleet) -> int:
    """Return how many shards a leader has. A larger fleet is run at a lower speed, so the number grows more slowly."""
    by_size = math.ceil(math.sqrt(len(fleet.satellites) / _SATELLITES_FOR_ONE_SHARD))
    return fleet.policy.shards.count or min(by_size, MAX_SHARDS)
