"""Finds the highest load that meets a latency target, for one variant and one seed.

The search doubles or halves the load until it has one that meets the target and one that misses it, and then bisects.
Loads are taken from a fixed geometric scale, whose levels are numbered by integers called rungs. A search that is
resumed, or repeated with another target, therefore asks for many of the same loads and can reuse their stored results.
"""

import math
from collections.abc import Mapping

_RUNGS_TO_DOUBLE = 16
LOWEST, HIGHEST = -4 * _RUNGS_TO_DOUBLE, 3 * _RUNGS_TO_DOUBLE


def load_at(rung: int) -> float:
    """Return the load at level `rung`, as a multiple of the study's load. Rung 0 gives 1, and each rung adds 4.4%."""
    return math.exp2(rung / _RUNGS_TO_DOUBLE)


def next_rung(tried: Mapping[int, bool]) -> int | None:
    """Return the load level to try next, or None if the search is over.

    `tried` maps each level tried so far to whether its run met the latency target.
    """
    met = max((rung for rung, good in tried.items() if good), default=None)
    missed = min((rung for rung, good in tried.items() if not good), default=None)
    if met is not None and missed is not None:
        return (met + missed) // 2 if missed - met > 1 else None
    if met is not None:
        return met + _RUNGS_TO_DOUBLE if met < HIGHEST else None
    if missed is not None:
        return missed - _RUNGS_TO_DOUBLE if missed > LOWEST else None
    return 0
