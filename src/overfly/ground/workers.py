"""How many planner workers a control site keeps."""

import math

from overfly.model.fleet import Fleet


def workers_wanted(fleet: Fleet) -> int:
    """Return how many planner workers a leader should have. A larger fleet has more jobs and repairs to plan."""
    policy = fleet.policy.queue
    return max(policy.min_workers, math.ceil(len(fleet.satellites) / policy.satellites_per_worker))
