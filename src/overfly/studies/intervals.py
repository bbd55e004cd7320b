"""Computes means over seeds, with 95% confidence intervals from Student's t distribution.

A latency percentile is infinite when too many jobs were not delivered. A seed with an infinite value is never left out,
since that would flatter the worst variants: the mean is then infinite, and has no interval. There is also no interval
if all seeds give the same value, because an interval of zero width would claim certainty: five days without a failed
job do not show that no job ever fails.
"""

import math
import statistics
from collections.abc import Iterable, Sequence
from functools import cache
from typing import NamedTuple

CONFIDENCE = 0.95


class Estimate(NamedTuple):
    """A mean and the bounds of its confidence interval. A field is NaN if the data are not enough to compute it."""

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
    """Return the mean of the paired differences `after[i] - before[i]`, with its confidence interval.

    Both values of a pair come from the same seed, so much of the variation between seeds cancels out. If any value is
    infinite, every field of the result is NaN.
    """
    if not all(map(math.isfinite, (*before, *after))):
        return Estimate()
    return estimate([new - old for old, new in zip(before, after, strict=True)])


def median(values: Iterable[float]) -> float:
    """Return the median of `values`, ignoring NaNs, or NaN if no value is left.

    Unlike the mean, the median stays finite when a few values are infinite. A NaN arises as the difference of two
    infinite latencies.
    """
    known = [value for value in values if not math.isnan(value)]
    return statistics.median(known) if known else math.nan


@cache
def t_critical(degrees: int) -> float:
    """Return the two-sided critical value of Student's t at the `CONFIDENCE` level, for `degrees` of freedom.

    The value is found by bisection on the series in Abramowitz and Stegun, 26.7.3 and 26.7.4. SciPy could compute it,
    but we avoid depending on SciPy: Numba imports it whenever it is installed, so every node's process would load it.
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
