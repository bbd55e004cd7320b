"""python -m tests.swarm run --seeds 10000     many seeds, on every core, or on a Dask cluster with --scheduler
python -m tests.swarm run --every-family    the same, with each seed from a family that is drawn for it
python -m tests.swarm replay 17 --out DIR   one seed, keeping its record
python -m tests.swarm compare OLD [NEW]     whether two commits, or one and the working tree, log the same

`seeds.py` lists the families.
"""

import math
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Annotated

import typer

from overfly.cli.exits import with_exit_codes
from overfly.model.errors import InputError
from overfly.studies.child import Failure
from overfly.studies.pool import Pool, local_cores
from tests.commits import ROOT, checkout
from tests.swarm.comparison import compare_seed
from tests.swarm.families import of_any_family
from tests.swarm.seeds import Result, play, play_all

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
TOTALS = ("jobs", "admitted", "delivered", "late", "failed", "cancelled", "moved", "cloudy", "shared")
LARGEST_BATCH = 120
"""Seeds are played in batches, because starting a process takes longer than playing a seed."""


@app.command()
@with_exit_codes
def run(
    seeds: int = 200,
    first: int = 0,
    workers: int | None = None,
    scheduler: str | None = None,
    every_family: bool = False,
) -> None:
    """Play many seeds, and show those that fail."""
    began_s, failed, totals, played = time.monotonic(), [], Counter(), 0
    pool = Pool(play_all, scheduler, workers)
    every = tuple(of_any_family(n) if every_family else n for n in range(first, first + seeds))
    size = max(1, min(LARGEST_BATCH, math.ceil(seeds / (workers or local_cores()))))
    for start in range(0, seeds, size):
        pool.add(every[start : start + size], every[start : start + size])
    with closing(pool.results()) as batches:
        for batch, results in batches:
            if isinstance(results, Failure):
                if len(batch) > 1:  # Play them one by one, to find the seed that is to blame.
                    for seed in batch:
                        pool.add((seed,), (seed,))
                    continue
                results = [Result(batch[0], "not finished", [results.reason], {}, "unknown")]
            for result in results:
                totals.update({name: int(result.figures.get(name) or 0) for name in TOTALS})
                if result.problems:
                    failed.append(result.seed)
                    _show(result, limit=2)
            played += len(batch)
            print(f"{played} of {seeds} seeds played (cores: {pool.cores})", file=sys.stderr)
    print(", ".join(f"{totals[name]} {name}" for name in TOTALS))
    print(f"{len(failed)} of {seeds} seeds failed in {time.monotonic() - began_s:.0f} s: {sorted(failed)}")
    raise typer.Exit(bool(failed))


@app.command()
def replay(seed: int, out: Path | None = None) -> None:
    """Play one seed. Its record goes to OUT/record (by default under out/)."""
    out = out or Path("out") / f"swarm-{seed}"
    result = play(seed, out)
    _show(result)
    print(f"record: {out / 'record'}")
    raise typer.Exit(bool(result.problems))


@app.command()
@with_exit_codes
def compare(
    old: str,
    new: Annotated[str | None, typer.Argument(help="By default, the working tree.")] = None,
    seeds: int = 100,
    first: int = 0,
    workers: int | None = None,
    out: Path = Path("out/compare"),
) -> None:
    """Play seeds of every family with two commits, and show the first difference in each seed's logs.

    The records of a seed that differs are kept in OUT/SEED.
    """
    every, differing = [of_any_family(number) for number in range(first, first + seeds)], []
    with ThreadPoolExecutor(workers or local_cores()) as threads:
        trees = list(threads.map(_tree, (old, new)))
        found = threads.map(lambda seed: compare_seed(seed, *trees, out.absolute() / str(seed)), every)
        for seed, difference in zip(every, found, strict=True):
            if difference:
                differing.append(seed)
                print(
                    f"seed {seed}, {difference.place}\n  - {difference.old}\n  + {difference.new}", flush=True
                )
    print(f"{len(differing)} of {seeds} seeds differ: {differing}")
    raise typer.Exit(bool(differing))


def _tree(commit: str | None) -> Path:
    if (tree := ROOT if commit is None else checkout(commit)) is None:
        raise InputError(f"this repository has no commit `{commit}`; give one that `git log` shows")
    return tree


def _show(result: Result, limit: int | None = None) -> None:
    print(f"seed {result.seed} ({result.setting}), events {result.digest}: {len(result.problems)} problems")
    for problem in result.problems[:limit]:
        print(f"    {problem}", flush=True)


if __name__ == "__main__":
    app()
