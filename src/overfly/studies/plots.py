"""Draws a study's plots as SVG. Each shows per-seed values or confidence intervals, and marks infinite values."""

import math
import textwrap
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import cycle
from typing import Any

import matplotlib.style
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from overfly.reports.style import COLOURS, STYLE, as_svg
from overfly.studies.changes import is_number
from overfly.studies.results import Metric, Results

_COLOURS = (COLOURS[-1], *COLOURS[:-1])
"""Grey comes first, for the baseline."""
_STYLE = STYLE | {"text.parse_math": False}


def plots(results: Results) -> dict[str, str]:
    """Return the SVG text of every plot, keyed by a file name that starts with the name of the plotted metric."""
    drawn = {}
    with matplotlib.style.context(_STYLE):
        for name, figure in _figures(results):
            if results.study.quick:
                figure.suptitle("Planned on paper only", x=0.99, ha="right", fontsize=8, color="#777777")
            drawn[name] = as_svg(figure, name)
    return drawn


def _figures(results: Results) -> Iterator[tuple[str, Figure]]:
    for metric in results.metrics:
        summary = results.summary[results.summary["metric"] == metric.name].to_dict("records")
        yield metric.name, _comparison(results, metric, summary)
        for number, axis in enumerate(results.axes, 1):
            values = {variant.columns[axis] for variant in results.variants if variant.point}
            if len(values) > 1 and all(map(is_number, values)):
                yield f"{metric.name}-axis-{number}", _trend(results, metric, summary, axis)
        if results.study.target_min and len(results.runs):
            yield f"{metric.name}-search", _search(results)


def _comparison(results: Results, metric: Metric, summary: Sequence[dict[str, Any]]) -> Figure:
    """Plot `metric` with a row for each variant: its values on the left, and its change from baseline on the right."""
    variants = results.variants
    figure = Figure(figsize=(9, 1 + 0.4 * len(variants)), layout="constrained")
    panels = figure.subplots(1, min(2, len(variants)), sharey=True, squeeze=False)[0]
    colours = dict(zip(dict.fromkeys(variant.name for variant in variants), cycle(_COLOURS)))
    for y, (variant, row) in enumerate(zip(variants, summary, strict=True)):
        values = list(results.values(variant.label, metric).values())
        _interval(panels[0], y, values, (row["mean"], row["low"], row["high"]), colours[variant.name])
        if changes := [new - old for old, new in results.pairs(variant, metric)]:
            change = row["change"], row["change_low"], row["change_high"]
            _interval(panels[1], y, changes, change, colours[variant.name])
    panels[0].set_yticks(range(len(variants)), [textwrap.fill(variant.label, 44) for variant in variants])
    panels[0].set(ylim=(len(variants) - 0.4, -0.6), xlabel=metric.title)
    for panel in panels[1:]:
        panel.axvline(0, color="black", linewidth=0.8)
        panel.set_xlabel("Change from the baseline, seed by seed")
    return figure


def _interval(axes: Axes, y: int, values: Sequence[float], estimate: Sequence[float], colour: str) -> None:
    finite = [value for value in values if math.isfinite(value)]
    mean, low, high = estimate
    axes.plot(finite, [y + 0.2] * len(finite), ".", color=colour, alpha=0.45, markeredgewidth=0)
    axes.plot([low, high], [y, y], color=colour, linewidth=2)
    axes.plot([mean], [y], "o", color=colour)
    if count := len(values) - len(finite):
        text = f"infinite in {count} of {len(values)}"
        axes.text(0.99, y, text, transform=axes.get_yaxis_transform(), ha="right", va="bottom", color=colour)


def _trend(results: Results, metric: Metric, summary: Sequence[dict[str, Any]], axis: str) -> Figure:
    """Plot `metric` against the varied parameter `axis`, with a line for each combination of the other settings."""
    lines = defaultdict(list)
    for variant, row in zip(results.variants, summary, strict=True):
        if variant.point:
            others = (str(c) for c, name in zip(variant.point, results.axes, strict=True) if name != axis)
            lines[", ".join([variant.name, *others])].append(row)
    figure = Figure(figsize=(9, 3.2), layout="constrained")
    axes = figure.add_subplot(xlabel=axis, ylabel=metric.title)
    for (label, rows), colour in zip(lines.items(), cycle(_COLOURS)):
        rows.sort(key=lambda row: row[axis])
        x, mean, low, high = ([row[name] for row in rows] for name in (axis, "mean", "low", "high"))
        axes.plot(x, mean, "o-", color=colour, label=label)
        axes.vlines(x, low, high, color=colour, alpha=0.6)
        _mark_infinite(axes, x, mean, colour)
    figure.legend(loc="outside right center")
    return figure


def _search(results: Results) -> Figure:
    """Plot latency against load for every run of the capacity search, with a line at the latency target."""
    study = results.study
    figure = Figure(figsize=(9, 3.2), layout="constrained")
    axes = figure.add_subplot(xlabel="Jobs a day", ylabel=f"Latency p{study.percentile}, min")
    for (label, runs), colour in zip(results.runs.groupby("label", sort=False), cycle(_COLOURS)):
        x, y = list(runs["offered_per_day"]), list(runs[f"wait_p{study.percentile}_min"])
        axes.plot(x, y, ".", color=colour, label=label)
        _mark_infinite(axes, x, y, colour)
    axes.axhline(study.target_min or 0, color="black", linewidth=0.8, label="target")
    figure.legend(loc="outside right center")
    return figure


def _mark_infinite(axes: Axes, x: Sequence[float], y: Sequence[float], colour: str) -> None:
    beyond = [at for at, value in zip(x, y, strict=True) if value == math.inf]
    if beyond:
        axes.plot(
            beyond, [1] * len(beyond), "^", color=colour, transform=axes.get_xaxis_transform(), clip_on=False
        )
