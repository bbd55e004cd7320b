"""Carries out the runs of a study, reusing stored results and sending the other runs to a pool of workers."""

import math
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import closing
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from overfly.studies import search
from overfly.studies.child import Failure
from overfly.studies.figures import Figures
from overfly.studies.inputs import Inputs
from overfly.studies.measure import measure
from overfly.studies.pool import Pool
from overfly.studies.store import RunStore
from overfly.studies.study import Study
from overfly.studies.variants import Variant


class Run(NamedTuple):
    key: str
    inputs: Inputs
    outcome: Figures | Failure


@dataclass
class Series:
    """The runs of one variant with one seed: a single run, or one run for each load that a capacity search tries."""

    variant: Variant
    seed: int
    runs: dict[int, Run] = field(default_factory=dict)
    """The runs so far, keyed by load level (a "rung": see `search.load_at`). Without a search, the only key is 0."""

    @property
    def failed(self) -> bool:
        return any(isinstance(run.outcome, Failure) for run in self.runs.values())

    def met(self, study: Study) -> dict[int, bool]:
        """Return, for the load level of each finished run, whether that run met the study's latency target."""
        waits_s = {
            rung: getattr(run.outcome, f"wait_p{study.percentile}_s")
            for rung, run in self.runs.items()
            if isinstance(run.outcome, Figures)
        }
        target_s = 60 * (study.target_min or math.inf)
        return {rung: wait_s is not None and wait_s <= target_s for rung, wait_s in waits_s.items()}

    def next_rung(self, study: Study) -> int | None:
        if self.failed or (self.runs and not study.target_min):
            return None
        return search.next_rung(self.met(study))


@dataclass
class Progress:
    series: int
    series_done: int = 0
    kept: int = 0
    """The number of runs whose results were reused from an earlier study in the same output folder."""
    new: int = 0
    failed: int = 0
    run_time_s: float = 0
    """The wall times of the new runs, added up."""
    cores: int | None = None
    """The number of runs that the workers can do at once, or None until the worker pool has started."""


class Runner:
    def __init__(self, study: Study, out: Path, scheduler: str | None, cores: int | None) -> None:
        self._study = study
        self._pool: Pool[str, Inputs, Figures] = Pool(measure, scheduler, cores)
        self._store = RunStore(out / "runs", self._pool.code)
        self._outcomes: dict[str, Figures | Failure] = {}
        self._waiting: defaultdict[str, list[Series]] = defaultdict(list)
        self.progress = Progress(0)

    def run(
        self, variants: Sequence[Variant], seeds: Sequence[int], on_progress: Callable[[Progress], None]
    ) -> list[Series]:
        """Run every variant with every seed, and return a finished `Series` for each combination.

        All variants of one seed are queued before those of the next, so an interrupted study has results that can be
        compared seed by seed.
        """
        every = [Series(variant, seed) for seed in seeds for variant in variants]
        progress = self.progress = Progress(len(every))

        def tick() -> None:
            progress.cores = self._pool.cores
            on_progress(progress)

        for series in every:
            self._advance(series)
        on_progress(progress)
        with closing(self._pool.results(tick)) as results:
            for key, outcome in results:
                if isinstance(outcome, Figures):
                    self._store.put(key, outcome)
                    progress.new += 1
                    progress.run_time_s += outcome.wall_s
                else:
                    progress.failed += 1
                self._outcomes[key] = outcome
                for series in self._waiting.pop(key):
                    self._advance(series)
                tick()
        return every

    def _advance(self, series: Series) -> None:
        """Add to `series` each run that it needs next and whose result is known, and queue the first that is unknown.

        If the series needs no more runs, count it as done.
        """
        while (rung := series.next_rung(self._study)) is not None:
            inputs = series.variant.run(series.seed, search.load_at(rung))
            key = self._store.key(inputs)
            if key not in self._outcomes and (kept := self._store.get(key)):
                self._outcomes[key] = kept
                self.progress.kept += 1
            if key not in self._outcomes:
                if key not in self._waiting:
                    self._pool.add(key, inputs)
                self._waiting[key].append(series)
                return
            series.runs[rung] = Run(key, inputs, self._outcomes[key])
        self.progress.series_done += 1
