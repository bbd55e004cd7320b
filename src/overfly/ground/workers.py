"""How many planner workers and shards a control site keeps."""

import math

from overfly.model.fleet import Fleet
from overfly.model.policy import MAX_SHARDS


def workers_wanted(fleet: Fleet) -> int:
    """Return how many planner workers a leader should have. A larger fleet has more jobs and repairs to plan."""
    policy = fleet.policy.queue
    return max(policy.min_workers, math.ceil(len(fleet.satellites) / policy.satellites_per_worker))


def shards_wanted(fleet: Fleet) -> int:
    policy = fleet.policy.shards
    return policy.count or min(math.ceil(len(fleet.satellites) / policy.satellites_per_shard), MAX_SHARDS)
