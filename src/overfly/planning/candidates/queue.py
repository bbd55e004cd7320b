"""Finds the head of the queue for a scene's cameras, which is where the search for a plan begins.

Over a crowded place the next hours of overflights are booked. A search that counted its horizon from the first access
window would find nothing in it, and would go on to search the whole fleet, although only the cameras are short.
"""

from collections.abc import Set

import numpy as np

from overfly.planning.candidates.opportunities import READY, Load
from overfly.planning.candidates.options import find_captures
from overfly.planning.candidates.overflights import Scene
from overfly.planning.candidates.rides import all_ready_s, find_rides
from overfly.planning.tier import Tier
from overfly.resources.timelines import NEVER


def head_of_queue(tier: Tier, scene: Scene, captures: Set[str]) -> int:
    """Return the earliest time by which the cameras could have taken those of the scene's tiles that are in `captures`.

    Return NEVER if they cannot do so by the end of the whole search.
    """
    sizes_mb = {
        i: tile.capture.size_mb for i, tile in enumerate(scene.pipelines) if tile.capture.id in captures
    }
    if not sizes_mb:
        return 0
    load, last_s = Load(np.empty(0, np.int64), float(min(sizes_mb.values()))), tier.problem.last_s
    span_s = tier.first_span_s
    while True:
        until_s = min(scene.round_down_s(tier.covered_s + span_s), last_s)
        taken_s = find_captures(tier, scene, until_s, load, last_s)[1][:, READY]
        rides = find_rides(tier, scene, sizes_mb, until_s, load, last_s)
        if (head_s := all_ready_s(taken_s.tolist(), rides, len(sizes_mb))) < NEVER or until_s == last_s:
            return head_s
        span_s *= 2
