"""Formats quantities for people to read."""

import math


def minutes(seconds: float | None) -> str:
    """Format a duration in minutes. None stands for infinite, and NaN for a percentile of no jobs."""
    if seconds is None or seconds == math.inf:
        return "infinite"
    return "no jobs" if math.isnan(seconds) else f"{seconds / 60:.1f} min"
