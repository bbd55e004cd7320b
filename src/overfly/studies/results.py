"""Turns a study's runs into a summary table, a table of individual runs, and notes on how to read them."""

import math
from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import Any, NamedTuple

import pandas as pd

from overfly.studies import search
from overfly.studies.figures import Figures
from overfly.studies.intervals import estimate, estimate_change, median
from overfly.studies.runner import Run, Series
from overfly.studies.study import Study
from overfly.studies.variants import Variant

_FEW_SEEDS = 5


class Metric(NamedTuple):
    name: str
    title: str
    decimals: int = 1
    most: float = math.inf


CAPACITY = Metric("most_jobs_per_day", "Most jobs a day", 0)
_PLANNED = (
    Metric("wait_p95_min", "Latency p95, min"),
    Metric("wait_p50_min", "Latency p50, min"),
    Metric("wait_p99_min", "Latency p99, min"),
    Metric("on_time_percent", "Delivered on time, %", 2, most=100),
    Metric("refused", "Jobs refused"),
)
_SIMULATED = (*_PLANNED, Metric("failed", "Jobs failed"), Metric("late", "Jobs late"))


class Results:
    def __init__(self, study: Study, variants: Sequence[Variant], series: Sequence[Series]) -> None:
        self.study, self.variants, self.series = study, variants, series
        self.metrics = (CAPACITY,) if study.target_min else _PLANNED if study.quick else _SIMULATED
        self.axes = list(variants[-1].columns)
        self._by_seed: dict[str, dict[int, dict[str, Any]]] = {variant.label: {} for variant in variants}
        for one in series:
            if not one.failed:
                self._by_seed[one.variant.label][one.seed] = self._measured(one)

    def values(self, label: str, metric: Metric) -> dict[int, float]:
        """Return `metric` by seed for the variant called `label`. Seeds with an unfinished run are left out."""
        return {seed: measured[metric.name] for seed, measured in self._by_seed[label].items()}

    def pairs(self, variant: Variant, metric: Metric) -> list[tuple[float, float]]:
        """Return a (reference value, variant's value) pair of `metric` for each seed that both variants finished.

        The reference is the variant that `variant.compared_with` names. If there is none, the list is empty.
        """
        before = self.values(variant.compared_with, metric) if variant.compared_with else {}
        return [
            (before[seed], new) for seed, new in self.values(variant.label, metric).items() if seed in before
        ]

    @cached_property
    def summary(self) -> pd.DataFrame:
        """The summary table, with a row of statistics over the seeds for each metric of each variant."""
        return pd.DataFrame([self._summary_row(v, metric) for v in self.variants for metric in self.metrics])

    @cached_property
    def runs(self) -> pd.DataFrame:
        """The table of individual runs, with a row of figures for each run that finished."""
        return pd.DataFrame(
            {**self._heading(one.variant), "seed": one.seed, **_run_row(run, run.outcome)}
            for one in self.series
            for _, run in sorted(one.runs.items())
            if isinstance(run.outcome, Figures)
        )

    @property
    def notes(self) -> list[str]:
        return [self._conditions(), *self._caveats()]

    def _heading(self, variant: Variant) -> dict[str, object]:
        return {
            "label": variant.label,
            "variant": variant.name,
            **dict.fromkeys(self.axes),
            **variant.columns,
            "mode": "paper" if self.study.quick else "simulated",
        }

    def _summary_row(self, variant: Variant, metric: Metric) -> dict[str, object]:
        values, pairs = list(self.values(variant.label, metric).values()), self.pairs(variant, metric)
        level = estimate(values)
        change = estimate_change([old for old, _ in pairs], [new for _, new in pairs])
        return {
            **self._heading(variant),
            "metric": metric.name,
            "seeds": len(values),
            "infinite": values.count(math.inf),
            "mean": level.mean,
            "low": 0.0 if level.low < 0 else level.low,
            "high": metric.most if level.high > metric.most else level.high,
            "median": median(values),
            "compared_with": variant.compared_with,
            "change": change.mean,
            "change_low": change.low,
            "change_high": change.high,
            "change_median": median(new - old for old, new in pairs),
            "pairs": len(pairs),
            "lower": sum(new < old for old, new in pairs),
            "higher": sum(new > old for old, new in pairs),
        }

    def _measured(self, series: Series) -> dict[str, Any]:
        if not self.study.target_min:
            run = series.runs[0]
            assert isinstance(run.outcome, Figures)
            return _run_row(run, run.outcome)
        rung = max((rung for rung, met in series.met(self.study).items() if met), default=None)
        if rung is None or rung == search.HIGHEST:
            return {CAPACITY.name: 0.0 if rung is None else math.inf}
        return {CAPACITY.name: _per_day(series.runs[rung])}

    def _conditions(self) -> str:
        study, inputs = self.study, self.variants[0].inputs
        source = f"from {study.workload}" if study.workload else "on a new map of demand for each seed"
        churn = f"{100 * inputs.churn:g}% churn" if inputs.churn else "no faults"
        faults = f"the faults of {study.faults}" if study.faults else churn
        faults += "".join(
            f", {name} times {low:g} to {high:g}" for name, (low, high) in study.variation.items()
        )
        return (
            f"The baseline is {', '.join([study.fleet, *study.base])}, with {inputs.jobs:,} jobs in "
            f"{inputs.hours:g} h {source}, and {faults}."
        )

    def _caveats(self) -> Iterator[str]:
        study, seeds = self.study, len({one.seed for one in self.series})
        if study.quick:
            yield "Quick mode: these are plans on paper. No node ran, and no fault, message or repair was modelled."
        if study.check:
            yield "`overfly check` read the record of every run."
        if seeds == 1:
            yield "One seed gives no confidence interval, and a difference may be chance. Use five or more."
        else:
            yield (
                f"Each figure is the mean of {seeds} seeds, with its 95% confidence interval (Student's t). A change "
                "is taken seed by seed; if its interval includes 0, the study has not shown one."
            )
            if seeds < _FEW_SEEDS:
                yield f"With only {seeds} seeds, intervals are rough: a rare bad day has probably not been seen."
            if study.workload:
                yield (
                    "The seeds vary where the satellites are when the jobs arrive, but all draw on one workload file, "
                    "so the intervals say nothing of other maps of demand."
                )
        if study.target_min:
            yield (
                f"The target is a p{study.percentile} latency of at most {study.target_min:g} min, where a job that is "
                "not delivered counts as infinite. Each seed's load met it, and one 4.4% higher did not."
            )
            found = {value for v in self.variants for value in self.values(v.label, CAPACITY).values()}
            if 0 in found:
                share = 1 / search.load_at(search.LOWEST)
                yield f"A seed counts as 0 if it missed the target even at 1/{share:g} of the load."
            if math.inf in found:
                yield (
                    f"A seed counts as infinite if it met the target even at {search.load_at(search.HIGHEST):g} times "
                    "the load. Raise `jobs_per_day` to search higher."
                )
        elif self.summary["infinite"].any():
            yield (
                "A percentile is infinite when too many jobs were refused or failed. It then has no mean and no "
                "interval, so read the median of the seeds, and the share that was delivered on time."
            )
        if any(one.failed for one in self.series):
            yield "Some runs did not finish. Their seeds are left out, which may flatter their variants."


def _per_day(run: Run) -> float:
    return run.inputs.jobs * 24 / run.inputs.hours


def _run_row(run: Run, figures: Figures) -> dict[str, Any]:
    waits_s = {50: figures.wait_p50_s, 95: figures.wait_p95_s, 99: figures.wait_p99_s}
    return {
        "offered_per_day": _per_day(run),
        **{name: getattr(figures, name) for name in ("jobs", "delivered", "refused", "failed", "late")},
        **{f"wait_p{p}_min": math.inf if wait_s is None else wait_s / 60 for p, wait_s in waits_s.items()},
        "on_time_percent": 100 * (figures.delivered - figures.late) / max(1, figures.jobs),
        "promises_held": None if figures.violations is None else not figures.violations,
        "wall_s": figures.wall_s,
        "host": figures.host,
        "key": run.key,
    }
