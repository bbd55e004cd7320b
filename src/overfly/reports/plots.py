"""Draws a report's plots as SVG. Each plot has all runs on the same axes, and a run keeps its colour throughout."""

import textwrap
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

import matplotlib.style
import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.lines import Line2D
from matplotlib.ticker import MaxNLocator, PercentFormatter

from overfly.model.operations.latency import PARTS
from overfly.reports.explanation import PART_LABELS
from overfly.reports.measures import Floats, Measures, rank
from overfly.reports.style import COLOURS, STYLE, as_svg

_HOURS, _LATENCY = "mission hours", "latency, minutes"

Runs = Sequence[Measures]


class Plot(NamedTuple):
    section: str
    title: str
    caption: str
    draw: Callable[[Axes, Runs], None]

    def svg(self, runs: Runs) -> str:
        with matplotlib.style.context(STYLE):
            figure = Figure(figsize=(5.2, 3.1), layout="constrained")
            self.draw(figure.add_subplot(), runs)
            return as_svg(figure, self.title)


def _each(runs: Runs) -> Iterator[tuple[Measures, str]]:
    return zip(runs, COLOURS, strict=False)


def _distribution(axes: Axes, runs: Runs, of: Callable[[Measures], Floats], **style: str) -> None:
    for run, colour in _each(runs):
        waits_s = np.sort(of(run))
        shares = np.arange(1, len(waits_s) + 1) / max(1, len(waits_s))
        known = np.isfinite(waits_s)
        axes.plot(waits_s[known] / 60, shares[known], color=colour, **style)  # type: ignore[arg-type]


def _latencies(axes: Axes, runs: Runs) -> None:
    _distribution(axes, runs, lambda run: run.jobs.wait_s)
    axes.axhline(0.95, color="#999999", linewidth=0.8, linestyle=":")
    axes.set(xlabel=_LATENCY, ylabel="jobs delivered by then", xlim=(0, None), ylim=(0, 1.02))
    axes.yaxis.set_major_formatter(PercentFormatter(1))


def _repaired(axes: Axes, runs: Runs) -> None:
    def delivered_s(run: Measures, replanned: bool) -> Floats:
        waits_s: Floats = run.jobs.wait_s[np.isfinite(run.jobs.wait_s) & (run.jobs.replanned == replanned)]
        return waits_s

    _distribution(axes, runs, lambda run: delivered_s(run, True))
    _distribution(axes, runs, lambda run: delivered_s(run, False), linestyle="--")
    axes.set(xlabel=_LATENCY, ylabel="jobs delivered by then", xlim=(0, None), ylim=(0, 1.02))
    axes.yaxis.set_major_formatter(PercentFormatter(1))
    _key(axes, "planned again", "kept its first plan")


def _key(axes: Axes, solid: str, dashed: str) -> None:
    axes.legend([Line2D([], [], color="#555555", linestyle=style) for style in ("-", "--")], [solid, dashed])


def _latencies_by(label: str, group: Callable[[Measures], Floats]) -> Callable[[Axes, Runs], None]:
    def draw(axes: Axes, runs: Runs) -> None:
        for run, colour in _each(runs):
            delivered = np.isfinite(run.jobs.wait_s)
            groups, waits_s = group(run)[delivered], run.jobs.wait_s[delivered]
            places = np.unique(groups)
            for percent, style in ((95, "-"), (50, "--")):
                minutes = [rank(waits_s[groups == place], percent) / 60 for place in places]
                axes.plot(places, minutes, style, color=colour, marker="o", markersize=2.5)
        axes.set(xlabel=label, ylabel=_LATENCY, ylim=(0, None))
        axes.xaxis.set_major_locator(MaxNLocator(integer=True))
        _key(axes, "p95", "median")

    return draw


def _arrivals(axes: Axes, runs: Runs) -> None:
    for run, colour in _each(runs):
        edges_s = np.arange(run.jobs.start_s.max(initial=0) // 3600 + 2) * 3600
        lost = ~np.isfinite(run.jobs.wait_s)
        for starts_s, style in ((run.jobs.start_s, "-"), (run.jobs.start_s[lost], "--")):
            counts = np.histogram(starts_s, edges_s)[0]
            axes.stairs(counts, edges_s / 3600, baseline=None, color=colour, linestyle=style, linewidth=1.5)
    axes.set(xlabel=_HOURS, ylabel="jobs an hour")
    _key(axes, "submitted", "not delivered")


def _time_spent(from_percent: float) -> Callable[[Axes, Runs], None]:
    def draw(axes: Axes, runs: Runs) -> None:
        height = 0.8 / len(runs)
        for index, (run, colour) in enumerate(_each(runs)):
            spent_s = run.jobs.spent_s[run.jobs.spent_s.any(axis=1)]
            spent_s = spent_s[np.argsort(spent_s.sum(axis=1))][int(len(spent_s) * from_percent / 100) :]
            places = np.arange(len(PARTS)) - 0.4 + height * (index + 0.5)
            bars = axes.barh(places, spent_s.sum(axis=0) / max(1, len(spent_s)) / 60, height, color=colour)
            axes.bar_label(bars, fmt="%.1f", padding=2, fontsize=7)
        axes.set_yticks(range(len(PARTS)), [textwrap.fill(PART_LABELS[part], 22) for part in PARTS])
        axes.set(xlabel="mean minutes on the critical path", ylim=(len(PARTS) - 0.5, -0.5), xmargin=0.1)
        axes.set_xlim(left=0)
        axes.grid(visible=False, axis="y")

    return draw


def _over_time(label: str, of: Callable[[Measures], Floats]) -> Callable[[Axes, Runs], None]:
    def draw(axes: Axes, runs: Runs) -> None:
        for run, colour in _each(runs):
            axes.plot((run.edges_s[:-1] + run.edges_s[1:]) / 7200, of(run), color=colour)
        axes.set(xlabel=_HOURS, ylabel=label, xlim=(0, None))
        axes.set_ylim(0, None if any(of(run).any() for run in runs) else 1)

    return draw


def _stores(axes: Axes, runs: Runs) -> None:
    for run, colour in _each(runs):
        axes.plot((run.edges_s[:-1] + run.edges_s[1:]) / 7200, 100 * run.use.mean_store, "--", color=colour)
    _over_time("% of a store", lambda run: 100 * run.use.fullest_store)(axes, runs)
    _key(axes, "the fullest", "the mean")


_LATENCIES, _TIME, _USE, _FAULTS = "Latency", "Where the time went", "Use of the fleet", "Faults and repairs"
PLOTS = (
    Plot(_LATENCIES, "All jobs", "Refused and failed jobs count as infinite. The dotted line is 95%.", _latencies),
    Plot(_LATENCIES, "Load", "By the hour in which each job started.", _arrivals),
    Plot(_LATENCIES, "By size", "Delivered jobs only.",
         _latencies_by("captures in the job", lambda r: r.jobs.captures)),
    Plot(_LATENCIES, "By hour", "Delivered jobs only.",
         _latencies_by("hour of start", lambda r: r.jobs.start_s // 3600)),
    Plot(_TIME, "All delivered jobs", "The parts add up to the mean latency.", _time_spent(0)),
    Plot(_TIME, "The slowest 5%", "These decide the p95.", _time_spent(95)),
    Plot(_USE, "Crosslinks", "Job data, against what all crosslinks could carry both ways.",
         _over_time("% used", lambda run: 100 * run.use.crosslinks)),
    Plot(_USE, "Passes", "Job data, against what all passes could carry down.",
         _over_time("% used", lambda run: 100 * run.use.passes)),
    Plot(_USE, "Processors", "Steps that ran to their end, over all satellites.",
         _over_time("% busy", lambda run: 100 * run.use.processors)),
    Plot(_USE, "Stores", "Averaged over each time bin, so a brief peak is higher.", _stores),
    Plot(_FAULTS, "Nodes with a fault", "Down, paused, blacked out or cut off.",
         _over_time("nodes", lambda run: run.nodes_down)),
    Plot(_FAULTS, "New plans", "Ground control changed an admitted job's plan.",
         _over_time("plans an hour", lambda run: run.new_plans_per_hour)),
    Plot(_FAULTS, "Latency after a repair", "Delivered jobs only. Long jobs meet more faults.", _repaired),
)  # fmt: skip
