"""Plots the share of jobs that are delivered within each latency, with one panel for each workload."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import matplotlib as mpl
import numpy as np
from matplotlib.figure import Figure
from matplotlib.ticker import PercentFormatter

LONGEST_MIN = 360
DEADLINE_MIN = 180
LINES = {
    "overfly": ("Overfly", "#0072b2", "-"),
    "cgr": ("Contact graph routing (CGR)", "#009e73", "-"),
    "cgr-planned": ("CGR with Overfly's placement", "#009e73", "--"),
    "raw": ("Raw down, taking every job", "#d55e00", "-"),
    "raw-refusing": ("Raw down, refusing late jobs", "#d55e00", "--"),
}
"""The label, colour and line style of each design."""


def draw(panels: Mapping[str, Mapping[str, Sequence[float]]], path: Path) -> None:
    """Draw the plot. `panels` has the latencies in seconds, by title and design."""
    figure = Figure(figsize=(2.6 + 3.8 * len(panels), 4.2), layout="constrained")
    row = figure.subplots(1, len(panels), sharey=True, squeeze=False)[0]
    minutes = np.arange(LONGEST_MIN + 1)
    for axes, (title, designs) in zip(row, panels.items(), strict=True):
        axes.axhline(0.95, color="#999999", linewidth=0.8)
        axes.axvline(DEADLINE_MIN, color="#999999", linewidth=0.8)
        axes.text(DEADLINE_MIN + 4, 0.02, "deadline", color="#666666")
        for design, waits_s in designs.items():
            label, colour, style = LINES[design]
            shares = np.searchsorted(np.sort(waits_s), 60 * minutes, side="right") / len(waits_s)
            axes.plot(minutes, shares, style, color=colour, linewidth=2, label=label)
        axes.set(title=title, xlabel="latency, minutes", xlim=(0, LONGEST_MIN), ylim=(0, 1.01))
        axes.set_xticks(range(0, LONGEST_MIN + 1, 60))
        axes.spines[["top", "right"]].set_visible(False)
    row[0].set(ylabel="jobs delivered", yticks=[0, 0.25, 0.5, 0.75, 0.95])
    row[0].yaxis.set_major_formatter(PercentFormatter(1, decimals=0))
    columns = 2 * min(len(panels), 2)
    figure.legend(
        *row[0].get_legend_handles_labels(), loc="outside lower center", ncols=columns, frameon=False
    )
    path.parent.mkdir(parents=True, exist_ok=True)
    # The same figures give the same file.
    with mpl.rc_context({"svg.hashsalt": "overfly", "svg.fonttype": "none"}):
        figure.savefig(path, metadata={"Date": None})
