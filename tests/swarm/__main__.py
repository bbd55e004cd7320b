"""python -m tests.swarm run --seeds 10000     many seeds, on every core
python -m tests.swarm replay 17 --out DIR   one seed, keeping its record
"""

import os
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import typer

from overfly.planning.planner import warm_up
from tests.swarm.seeds import Result, play

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
TOTALS = ("jobs", "admitted", "delivered", "late", "failed", "cancelled")


@app.command()
def run(seeds: int = 200, first: int = 0, workers: int = os.cpu_count() or 1) -> None:
    """Play many seeds, and show those that fail."""
    began_s, failed, totals = time.monotonic(), [], Counter()
    warm_up()
    with ProcessPoolExecutor(workers) as pool:
        for result in pool.map(play, range(first, first + seeds)):
            totals.update({name: int(result.figures.get(name) or 0) for name in TOTALS})
            if result.problems:
                failed.append(result.seed)
                _show(result, limit=2)
    print(", ".join(f"{totals[name]} {name}" for name in TOTALS))
    print(f"{len(failed)} of {seeds} seeds failed in {time.monotonic() - began_s:.0f} s: {failed}")
    raise typer.Exit(bool(failed))


@app.command()
def replay(seed: int, out: Path | None = None) -> None:
    """Play one seed. Its record goes to OUT/record (by default under out/)."""
    out = out or Path("out") / f"swarm-{seed}"
    result = play(seed, out)
    _show(result)
    print(f"record: {out / 'record'}")
    raise typer.Exit(bool(result.problems))


def _show(result: Result, limit: int | None = None) -> None:
    print(f"seed {result.seed} ({result.setting}), events {result.digest}: {len(result.problems)} problems")
    for problem in result.problems[:limit]:
        print(f"    {problem}", flush=True)


if __name__ == "__main__":
    app()
