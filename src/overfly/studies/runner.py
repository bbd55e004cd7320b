"""Does the runs of a study: it takes those that are kept, and has a pool do the others."""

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
    """The runs of one variant with one seed: a single run, or one at each load that a search tries."""

    variant: Variant
    seed: int
    runs: dict[int, Run] = field(default_factory=dict)
    """By their rungs on the search's ladder of loads."""

    @property
    def failed(self) -> bool:
        return any(isinstance(run.outcome, Failure) for run in self.runs.values())

    def met(self, study: Study) -> dict[int, bool]:
        """Return whether each finished run met the study's latency target."""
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
    """Runs that an earlier study had finished."""
    new: int = 0
    failed: int = 0
    run_time_s: float = 0
    """The wall times of the new runs, added up."""
    cores: int | None = None
    """None until the pool has started."""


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
        """Return every series, finished. They start seed by seed, so an interrupted study has whole pairs."""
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
        """Add the runs that have finished to the series, and ask for the first that has not."""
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
