"""Withholds some overflights from routine jobs where cameras are in demand, to leave room for urgent and small jobs.

One large job uses as many access windows as several small ones, so under first come, first served a few large jobs
would delay all the others. With these rules, when demand exceeds camera time, it is the largest jobs that wait or are
refused.

- Overflights are withheld only over a scene whose cameras are heavily reserved in the job's first hour.
- A routine job leaves a few overflights to urgent jobs, and a large routine job leaves a few more to small jobs.
- A job also leaves the share of camera time that smaller jobs have reserved in the next hour, as a forecast of their
  demand.
- A withheld overflight is released as its time draws near, to small jobs first, so that it does not go unused.
- Jobs that start hours from now all queue from the same moment, such as dawn. Only `queue.py` puts them in order.
- Urgent jobs and repairs may use every overflight. So may a waiting job that is planned again, as it frees as many.
"""

import numpy as np

from overfly.planning.candidates.overflights import Overflights
from overfly.planning.problem.problem import Problem

_NEXT_HOUR_S = 3600
_MIN_WINDOWS = 2
"""Camera load is measured against at least this many access windows, so one full window is not seen as high demand."""
_GOLDEN_RATIO = (5**0.5 - 1) / 2


def open_overflights(problem: Problem, flights: Overflights) -> Overflights:
    """Return `flights` without the overflights that are withheld from this job for urgent and smaller jobs."""
    if problem.has_priority or problem.request.revision or problem.is_ahead or not len(flights.satellite):
        return flights
    policy = problem.policy.admission
    start_s, end_s = flights.start_s.min(axis=1), flights.end_s.max(axis=1)
    ahead_s, window_s = start_s - problem.now_s, float((end_s - start_s).mean())
    captures = flights.start_s.shape[1]
    soon = start_s < problem.now_s + _NEXT_HOUR_S
    reserved_s, by_smaller_s = problem.ledger.camera_time_s(
        flights.satellite[soon], start_s[soon], end_s[soon], captures
    )
    offered_s = max((end_s - start_s)[soon].sum(), _MIN_WINDOWS * window_s)
    size = captures * problem.fleet.satellite.capture_s / window_s
    crowding = np.interp(reserved_s / offered_s, policy.camera_loads, (0, 1))
    withheld = policy.urgent_camera_share + np.interp(
        size, policy.large_job_windows, (0, policy.small_camera_share)
    )
    share = min(1.0, float(crowding * (withheld + by_smaller_s / offered_s)))
    # Satellites with consecutive numbers cross a place one after another. Multiples of the golden ratio spread the
    # withheld overflights evenly among them, whatever the share.
    is_withheld = flights.satellite * _GOLDEN_RATIO % 1 < np.where(
        ahead_s < policy.camera_far_s, share, share / 2
    )
    is_open = ~is_withheld | (
        ahead_s < np.interp(size, policy.camera_release_windows, policy.camera_release_s)
    )
    return Overflights(*(column[is_open] for column in flights))
