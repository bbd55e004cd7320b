"""Means over seeds, with 95% confidence intervals from Student's t distribution.

A latency percentile is infinite when too many jobs were not delivered. Such a seed is never left out, since that
would flatter the worst variants: the mean is then infinite, and there is no interval. Nor is there one if all seeds
agree: five days without a failed job do not show that none ever fails.
"""

import math
import statistics
from collections.abc import Iterable, Sequence
from functools import cache
from typing import NamedTuple

CONFIDENCE = 0.95


class Estimate(NamedTuple):
    """What cannot be known is NaN."""

    mean: float = math.nan
    low: float = math.nan
    high: float = math.nan


def estimate(values: Sequence[float]) -> Estimate:
    if not values:
        return Estimate()
    mean = sum(values) / len(values)
    if len(set(values)) < 2 or not math.isfinite(mean):
        return Estimate(mean)
    margin = t_critical(len(values) - 1) * statistics.stdev(values) / math.sqrt(len(values))
    return Estimate(mean, mean - margin, mean + margin)


def estimate_change(before: Sequence[float], after: Sequence[float]) -> Estimate:
    """Estimate the mean difference within pairs. What a seed does to both of a pair cancels out."""
    if not all(map(math.isfinite, (*before, *after))):
        return Estimate()
    return estimate([new - old for old, new in zip(before, after, strict=True)])


def median(values: Iterable[float]) -> float:
    """Return the median, which a few infinite values leave finite. A NaN (infinity less infinity) is left out."""
    known = [value for value in values if not math.isnan(value)]
    return statistics.median(known) if known else math.nan


@cache
def t_critical(degrees: int) -> float:
    """Return the t within which `CONFIDENCE` of Student's distribution lies, either side of zero.

    It bisects the series of Abramowitz and Stegun, 26.7.3 and 26.7.4. SciPy has this, but Numba loads SciPy wherever it
    is installed, and so would every node.
    """
    low, high, odd = 0.0, math.pi / 2, degrees % 2
    for _ in range(50):
        angle = (low + high) / 2
        term, total = math.sin(angle) * (math.cos(angle) if odd else 1), 0.0
        for k in range(1 + odd, degrees, 2):
            total += term
            term *= math.cos(angle) ** 2 * k / (k + 1)
        within = 2 / math.pi * (angle + total) if odd else total
        low, high = (angle, high) if within < CONFIDENCE else (low, angle)
    return math.sqrt(degrees) * math.tan(low)
