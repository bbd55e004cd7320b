"""The express lane: where cameras are crowded, a job leaves some overflights to urgent and smaller ones.

One large job takes the looks of several small ones, so a single queue would make all wait for the few. Where more
is asked than the cameras can take, it is the largest jobs that wait long or are refused.

- The lane exists only over a scene whose cameras are heavily booked in the coming hour.
- A routine job leaves a few overflights to urgent ones, and one that needs about a whole look leaves a few more.
- On top of that, it leaves the share that smaller jobs have booked of the coming hour: their like will come again.
- An overflight is open to all once it is near, so that what was kept in vain is not lost. It opens to small jobs first.
- Only half as much is kept hours ahead, so that a job with a longer deadline is always served in the end.
- Repairs use every overflight.
"""

import numpy as np

from overfly.planning.overflights import Overflights
from overfly.planning.situation import Situation

URGENT_SHARE, SMALL_SHARE = 0.1, 0.2
"""Of the overflights, when the lane is at its widest."""
SMALL_LOOKS, LARGE_LOOKS = 0.7, 1.1
"""A job's size, in looks of the usual length."""
CALM, CROWDED = 0.3, 0.6
"""Between these shares of camera time booked, the lane opens."""
QUEUE_S = 3600
SIZES_LOOKS, RELEASES_S = (0, 1.85), (4400, 900)
"""By a job's size: how near an overflight must be to be open to it anyway."""
FAR_S = 9000
"""A capture any later than this is of no use to a job with the usual deadline."""
_LEAST_LOOKS = 2
"""Fewer than this, however full, are no sign of a queue."""
_GOLDEN = (5**0.5 - 1) / 2


def open_to(situation: Situation, flights: Overflights) -> Overflights:
    """The overflights that this job may use."""
    if situation.urgent or not len(flights.satellite):
        return flights
    start_s, end_s = flights.start_s.min(axis=1), flights.end_s.max(axis=1)
    ahead_s, look_s = start_s - situation.now_s, float((end_s - start_s).mean())
    captures, queue = flights.start_s.shape[1], ahead_s < QUEUE_S
    booked_s, by_smaller_s = situation.ledger.cameras_booked_s(
        flights.satellite[queue], start_s[queue], end_s[queue], captures
    )
    offered_s = max((end_s - start_s)[queue].sum(), _LEAST_LOOKS * look_s)
    looks = captures * situation.fleet.satellite.capture_s / look_s
    widest = URGENT_SHARE + np.interp(looks, (SMALL_LOOKS, LARGE_LOOKS), (0, SMALL_SHARE))
    width = np.interp(booked_s / offered_s, (CALM, CROWDED), (0, 1))
    share = min(1.0, float(width * (widest + by_smaller_s / offered_s)))
    # Satellites with near numbers cross a place in turn, and this spreads any share evenly among them.
    ticket = flights.satellite * _GOLDEN % 1
    is_kept = ticket < np.where(ahead_s < FAR_S, share, share / 2)
    is_open = ~is_kept | (ahead_s < np.interp(looks, SIZES_LOOKS, RELEASES_S))
    return Overflights(*(column[is_open] for column in flights))
