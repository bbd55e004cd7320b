"""Lets the estimates allow for the time that satellites need to turn."""

import math

import numpy as np

from overfly.model.jobs.job import Step
from overfly.planning.candidates.overflights import Overflights
from overfly.planning.tier import TURNS, Tier
from overfly.resources.kinds import CAMERA
from overfly.resources.timelines import NEVER, first_gap

_NEXT_TILE_DEG = 2.5
"""The usual angle between neighbouring tiles, as seen from a low orbit."""


def with_time_to_turn(tier: Tier, flights: Overflights, captures: list[Step]) -> tuple[Overflights, int]:
    """Return `flights` without the time that turns to and from other jobs' captures take, and a turn within the scene.

    Each overflight is judged by the tile that it sees last. One that has no time even for that is left out.
    """
    problem, turns = tier.problem, tier.problem.limits.turns
    if turns is None or not len(flights.satellite):
        return flights, 0
    starts_s, is_open = flights.start_s.copy(), np.ones(len(flights.satellite), np.bool_)
    tiles, firsts_s, lasts_s = flights.end_s.argmax(axis=1), starts_s.min(axis=1), flights.end_s.max(axis=1)
    columns = (column.tolist() for column in (flights.satellite, tiles, firsts_s, lasts_s))
    for flight, (node, tile, first_s, last_s) in enumerate(zip(*columns, strict=True)):
        slot_s = problem.capture_s.item(node)
        free_s = first_gap(tier.timelines.busy, tier.net.resources[CAMERA, node], first_s, slot_s, last_s)
        start_s = turns.first_start_s(node, captures[tile], free_s, slot_s, last_s)
        is_open[flight] = start_s != NEVER or free_s == NEVER
        if free_s < start_s < NEVER:
            np.maximum(starts_s[flight], start_s, out=starts_s[flight])
    tier.shortages[TURNS] += np.count_nonzero(~is_open)
    turn_s = min(math.ceil(c.settle_s + _NEXT_TILE_DEG / c.slew_deg_per_s) for c in problem.fleet.cameras)
    return Overflights(flights.satellite[is_open], starts_s[is_open], flights.end_s[is_open]), turn_s
