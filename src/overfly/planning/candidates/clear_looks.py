"""Chooses the times at which a tile with a limit on cloud is worth capturing.

A look is worth its chance of being clear, less a discount for the wait. The chance is the forecast's. After a cloudy
look it is lowered for some hours, since cloud persists and the forecast has just been wrong about it. Only the times
that are worth nearly as much as the best are offered to the search, which then takes the earliest that it can.
"""

from collections.abc import Sequence

import numpy as np

from overfly.model.jobs.job import Step
from overfly.orbits.kernel import Floats
from overfly.orbits.light import allowed_spans
from overfly.planning.problem.problem import Problem
from overfly.weather.forecast import Forecast

_STEP_S = 600
_TILES_ASKED = 4
"""The forecast is asked for about this many of a scene's tiles. It hardly differs between them."""


def clear_looks(
    forecast: Forecast, problem: Problem, last_s: int, share: float, captures: Sequence[Step]
) -> Floats | None:
    """Return rows of (start_s, end_s) in which a look at `captures` is worth at least `share` of the best by `last_s`.

    The captures are those of one scene. Return None if they have no limit, or there is no time left to choose from.
    """
    request, policy, graph, first = problem.request, problem.policy.cloud, problem.graph, captures[0]
    if first.max_cloud_percent is None:
        return None
    work_s = graph.slots_s([*graph.pipelines[first.id].step_ids, *graph.merge]).sum()
    from_s = max(problem.uplink_s, request.start_s)
    until_s = min(last_s, request.due_s, request.start_s + request.job.deadline_s) - work_s - policy.reserve_s
    spans_s = allowed_spans(first, problem.fleet.epoch, from_s, until_s)
    if not len(spans_s):
        return None
    starts_s = np.concatenate([np.arange(start_s, end_s, _STEP_S) for start_s, end_s in spans_s])
    time_s, most = starts_s + _STEP_S / 2, first.max_cloud_percent / 100
    tiles = captures[:: -(-len(captures) // _TILES_ASKED)]
    worth = sum(forecast.chance_clear(tile.lat, tile.lon, time_s, most, request.now_s) for tile in tiles)
    cloudy_s = max(request.cloudy_s.get(capture.id, -np.inf) for capture in captures)
    worth *= -np.expm1((cloudy_s - time_s) / policy.persistence_s) * 0.5 ** (
        (time_s - from_s) / policy.patience_s
    )
    chosen_s = starts_s[worth >= share * np.max(worth)]
    is_apart = np.diff(chosen_s) > _STEP_S + 1
    return np.stack(
        [chosen_s[np.append(True, is_apart)], chosen_s[np.append(is_apart, True)] + _STEP_S], axis=1
    )
