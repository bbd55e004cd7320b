"""Ranks a study's variants by the minutes of latency that each saves."""

import math
from typing import Any

import pandas as pd

_BY = {"wait_p95_min": "p95", "wait_p50_min": "median"}


def ranking(summary: pd.DataFrame) -> list[list[str]]:
    """Return a table with a header row, and the best variant first.

    It goes by the p95 latency. If too many jobs are not delivered for that to be finite, it goes by the median, and
    failing that by the share that is on time.
    """
    compared = summary[summary["pairs"] > 0]
    rows = {metric: its.to_dict("records") for metric, its in compared.groupby("metric", sort=False)}
    finite = (it for it in _BY if it in rows and all(math.isfinite(row["change"]) for row in rows[it]))
    metric = next(finite, "on_time_percent")
    sign, title = (-1, f"minutes saved, {_BY[metric]}") if metric in _BY else (1, "more on time, %")
    ranked = sorted(rows.get(metric, ()), key=lambda row: -sign * row["change"])
    lines = ([f"{place}. {row['label']}", *_gain(row, sign)] for place, row in enumerate(ranked, 1))
    return [["What to buy", title, "95% interval", "shown to help"], *lines]


def _gain(row: dict[str, Any], sign: int) -> list[str]:
    gain = sign * row["change"] + 0.0
    low, high = sorted(sign * row[end] + 0.0 for end in ("change_low", "change_high"))
    if math.isnan(low):
        return [f"{gain:.1f}", "-", "needs more seeds" if row["pairs"] < 2 else "yes" if gain > 0 else "no"]
    return [f"{gain:.1f}", f"{low:.1f} to {high:.1f}", "yes" if low > 0 else "no"]
