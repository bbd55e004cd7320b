"""Formats a study's summary as tables of text, for the terminal and for the HTML report."""

import math
from typing import Any

from overfly.studies.ranking import ranking
from overfly.studies.results import Metric, Results


def rows(results: Results, metric: Metric) -> list[list[str]]:
    """Return the table for `metric` as rows of text cells: a header row, and then a row for each variant."""
    summary = results.summary[results.summary["metric"] == metric.name]
    table = [
        [metric.title, "seeds", "mean", "95% interval", "change", "95% interval", "seeds lower / higher"]
    ]
    table += [_row(row, metric.decimals) for row in summary.to_dict("records")]
    if len(set(summary["compared_with"].dropna())) > 1:
        for row, other in zip(table, ["compared with", *summary["compared_with"].fillna("")], strict=True):
            row.append(other)
    return table if len(results.variants) > 1 else [row[:4] for row in table]


def as_text(results: Results) -> str:
    tables = [rows(results, metric) for metric in results.metrics]
    ranked = [_aligned([ranking(results.summary)])] if results.study.purchases else []
    return "\n\n".join([_aligned(tables), "\n".join(results.notes), *ranked])


def _aligned(tables: list[list[list[str]]]) -> str:
    widths = [
        max(map(len, column)) for column in zip(*(row for table in tables for row in table), strict=True)
    ]

    def line(row: list[str]) -> str:
        cells = (cell.rjust(width) for cell, width in zip(row[1:], widths[1:], strict=True))
        return "   ".join([row[0].ljust(widths[0]), *cells]).rstrip()

    return "\n\n".join("\n".join(map(line, table)) for table in tables)


def _row(row: dict[str, Any], decimals: int) -> list[str]:
    def number(name: str, sign: str = "") -> str:
        return "-" if math.isnan(row[name]) else f"{row[name]:{sign},.{decimals}f}"

    def interval(prefix: str, sign: str = "") -> str:
        low, high = number(f"{prefix}low", sign), number(f"{prefix}high", sign)
        if low != "-":
            return f"{low} to {high}"
        value, count = (row["change"], row["pairs"]) if prefix else (row["mean"], row["seeds"])
        return "all seeds alike" if count > 1 and math.isfinite(value) else "-"

    def median(name: str, sign: str = "") -> list[str]:
        return [f"median {number(name, sign)}"] if math.isfinite(row[name]) else []

    mean = (
        ", ".join([f"infinite in {row['infinite']}", *median("median")])
        if row["infinite"]
        else number("mean")
    )
    shift = (
        number("change", "+")
        if math.isfinite(row["change"])
        else "".join(median("change_median", "+")) or "-"
    )
    change = [shift, interval("change_", "+"), f"{row['lower']} / {row['higher']}"]
    return [row["label"], str(row["seeds"]), mean, interval(""), *(change if row["pairs"] else ["", "", ""])]
