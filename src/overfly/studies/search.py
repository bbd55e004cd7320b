"""Finds the highest load that meets a latency target, for one variant and one seed.

The search doubles or halves the load until it has one that meets the target and one that misses it, and then bisects.
Loads come from a fixed ladder, so a search that is resumed, or made again with another target, finds its runs kept.
"""

import math
from collections.abc import Mapping

_RUNGS_TO_DOUBLE = 16
LOWEST, HIGHEST = -4 * _RUNGS_TO_DOUBLE, 3 * _RUNGS_TO_DOUBLE


def load_at(rung: int) -> float:
    """Return the multiple of the study's own load. Each rung is 4.4% above the last."""
    return math.exp2(rung / _RUNGS_TO_DOUBLE)


def next_rung(tried: Mapping[int, bool]) -> int | None:
    """Return the rung to try next, given whether each so far met the target, or None if the search is over."""
    met = max((rung for rung, good in tried.items() if good), default=None)
    missed = min((rung for rung, good in tried.items() if not good), default=None)
    if met is not None and missed is not None:
        return (met + missed) // 2 if missed - met > 1 else None
    if met is not None:
        return met + _RUNGS_TO_DOUBLE if met < HIGHEST else None
    if missed is not None:
        return missed - _RUNGS_TO_DOUBLE if missed > LOWEST else None
    return 0
