"""Carries out a whole study, from its settings to its result files, for `overfly study` and for Python callers."""

import time
import warnings
from pathlib import Path
from typing import Any, NamedTuple

import pandas as pd

from overfly.model.errors import InputError
from overfly.studies.output import FORMATS, claim_folder, write_results
from overfly.studies.progress import show_progress
from overfly.studies.results import Results
from overfly.studies.runner import Progress, Runner
from overfly.studies.study import Study, read_study
from overfly.studies.variants import make_variants


class Finished(NamedTuple):
    results: Results
    problems: list[str]
    """A message for each run that did not finish, or in which `overfly check` found a violation."""
    progress: Progress
    wall_s: float


def run_study(
    file: str | Path | None = None,
    *,
    out: str | Path = "out/study",
    scheduler: str | None = None,
    cores: int | None = None,
    format: str = "csv",
    each_run: bool = False,
    quiet: bool = False,
    **settings: Any,
) -> pd.DataFrame:
    """Do what `overfly study` does, and return the summary: a row for each metric of each variant.

        frame = run_study(fleet="examples/kestrel.toml", vary=["crosslink.terminals = 2, 3"], quick=True)

    `settings` takes the keys of a study file, and overrides the values in `file`. With `each_run`, the data frame has a
    row for each run instead. Its `attrs["notes"]` say how to read the figures. Bad input raises `InputError` before
    anything runs. A run that does not finish, or in which `overfly check` finds a violation, gives a warning.
    """
    study = read_study(None if file is None else Path(file), settings)
    results, problems, *_ = carry_out(study, Path(out), scheduler, cores, format, quiet=quiet)
    for problem in problems:
        warnings.warn(problem, stacklevel=2)
    frame = results.runs if each_run else results.summary
    frame.attrs["notes"] = results.notes
    return frame


def carry_out(
    study: Study,
    out: Path,
    scheduler: str | None,
    cores: int | None,
    table_format: str,
    *,
    quiet: bool = False,
) -> Finished:
    if table_format not in FORMATS:
        raise InputError(f"`format` is {table_format!r}; make it {' or '.join(FORMATS)}")
    variants = make_variants(study)
    claim_folder(out)
    runner, began_s = Runner(study, out, scheduler, cores), time.monotonic()
    with show_progress(searching=bool(study.target_min), quiet=quiet) as on_progress:
        series = runner.run(variants, study.seed_range, on_progress)
    results, wall_s = Results(study, variants, series), time.monotonic() - began_s
    return Finished(results, write_results(results, out, table_format), runner.progress, wall_s)
