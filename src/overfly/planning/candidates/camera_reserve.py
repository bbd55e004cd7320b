"""Where cameras are crowded, a routine job leaves some overflights to urgent jobs and to smaller ones.

One large job takes the access windows of several small ones, so with a single queue all would wait for a few. Where
more is asked than the cameras can take, it is then the largest jobs that wait long or are refused.

- Overflights are kept only over a scene whose cameras are heavily reserved in the next hour.
- A routine job leaves a few to urgent jobs, and a large one leaves a few more.
- It also leaves the share that smaller jobs have reserved in the next hour, since more like them will come.
- An overflight opens to everyone once it is near, small jobs first, so that none is kept in vain.
- Urgent jobs and repairs may use every overflight.
"""

import numpy as np

from overfly.planning.candidates.overflights import Overflights
from overfly.planning.problem.problem import Problem

_NEXT_HOUR_S = 3600
_MIN_WINDOWS = 2
"""Fewer access windows than this are no sign of a queue, however full they are."""
_GOLDEN_RATIO = (5**0.5 - 1) / 2


def open_overflights(problem: Problem, flights: Overflights) -> Overflights:
    """Return the overflights that this job may use."""
    if problem.has_priority or not len(flights.satellite):
        return flights
    policy = problem.policy.admission
    start_s, end_s = flights.start_s.min(axis=1), flights.end_s.max(axis=1)
    ahead_s, window_s = start_s - problem.now_s, float((end_s - start_s).mean())
    captures, soon = flights.start_s.shape[1], ahead_s < _NEXT_HOUR_S
    reserved_s, by_smaller_s = problem.ledger.camera_time_s(
        flights.satellite[soon], start_s[soon], end_s[soon], captures
    )
    offered_s = max((end_s - start_s)[soon].sum(), _MIN_WINDOWS * window_s)
    size = captures * problem.fleet.satellite.capture_s / window_s
    kept = policy.urgent_camera_share + np.interp(
        size, policy.large_job_windows, (0, policy.small_camera_share)
    )
    crowding = np.interp(reserved_s / offered_s, policy.camera_loads, (0, 1))
    share = min(1.0, float(crowding * (kept + by_smaller_s / offered_s)))
    # Satellites with near numbers cross a place in turn. This sequence spreads any share evenly among them.
    is_kept = flights.satellite * _GOLDEN_RATIO % 1 < np.where(
        ahead_s < policy.camera_far_s, share, share / 2
    )
    is_open = ~is_kept | (ahead_s < np.interp(size, policy.camera_release_windows, policy.camera_release_s))
    return Overflights(*(column[is_open] for column in flights))
