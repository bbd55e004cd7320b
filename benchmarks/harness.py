"""What the benchmarks share: their common arguments, and how they print their figures."""

import math
from argparse import ArgumentParser
from collections.abc import Iterable, Sequence
from pathlib import Path

from overfly.audit.figures import percentiles

ROOT = Path(__file__).parents[1]
EXAMPLES = ROOT / "examples"


def add_fleet(parser: ArgumentParser, default: str = "kestrel.toml") -> None:
    parser.add_argument("--fleet", type=Path, default=EXAMPLES / default, help=f"default: examples/{default}")


def add_seed(parser: ArgumentParser, default: int) -> None:
    parser.add_argument("--seed", type=int, default=default, help=f"of all that is drawn; default: {default}")


def add_hours(parser: ArgumentParser, default: float, from_hour: float | None = None) -> None:
    """Add `--hours`. With `from_hour`, also add `--from-hour`, for a benchmark that plays a slice of a day."""
    parser.add_argument("--hours", type=float, default=default, help=f"mission hours; default: {default:g}")
    if from_hour is not None:
        parser.add_argument("--from-hour", type=float, default=from_hour, help=f"default: {from_hour:g}")


def add_part(parser: ArgumentParser) -> None:
    parser.add_argument(
        "--part",
        type=float,
        nargs=2,
        default=(0, math.inf),
        metavar=("FROM", "TO"),
        help="play only the jobs that arrive between these hours; default: all",
    )


def minutes(waits_s: Iterable[float], ranks: Sequence[int] = (50, 95, 99)) -> list[float]:
    """Return percentiles in minutes, by nearest rank. A job that was not delivered counts as infinite."""
    ranked_s = percentiles("{}", waits_s, ranks).values()
    return [math.inf if wait_s is None else wait_s / 60 for wait_s in ranked_s]


def print_table(header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print an aligned Markdown table, which can be pasted into the journal. Floats get one decimal."""
    cells = [[f"{c:.1f}" if isinstance(c, float) else str(c) for c in row] for row in (header, *rows)]
    first, *rest = (max(3, *map(len, column)) for column in zip(*cells, strict=True))
    cells.insert(1, ["-" * first, *("-" * (width - 1) + ":" for width in rest)])
    print()
    for label, *values in cells:
        print(f"| {label.ljust(first)} | {' | '.join(map(str.rjust, values, rest))} |", flush=True)
