"""The `overfly study` command, which compares variants of a fleet over many seeds."""

import math
import sys
from pathlib import Path
from typing import Annotated, Any

import typer

from overfly.cli.exits import Exit
from overfly.cli.options import AsJson, LinkRate, OutputSize, StepTime, given_ranges
from overfly.studies.extra import require_extra


def _what(about: str, *names: str) -> Any:
    return typer.Option(*names, help=about, rich_help_panel="What to study (each replaces the study file's)")


def study(
    file: Annotated[
        Path | None, typer.Argument(help="A study file, such as examples/kestrel-study.toml.")
    ] = None,
    fleet: Annotated[Path | None, _what("The fleet file of the baseline.")] = None,
    variant: Annotated[
        list[str] | None,
        _what("A named change: 'faster: op.*.mb_per_s *= 2'. Repeat the name to add another change to it."),
    ] = None,
    vary: Annotated[
        list[str] | None,
        _what("An axis of a grid: 'crosslink.terminals = 2, 3', 'load = 1, 2' or 'churn = 0, 0.05'."),
    ] = None,
    purchases: Annotated[
        bool | None,
        _what("Rank more processing, terminals, antennas and stations by the minutes that each saves."),
    ] = None,
    base: Annotated[list[str] | None, _what("A change for every run, the baseline's too.")] = None,
    workload: Annotated[
        Path | None, _what("A workload file. Without one, each seed generates its own.")
    ] = None,
    jobs_per_day: Annotated[float | None, _what("By default the workload file's own rate, or 9,000.")] = None,
    hours: Annotated[
        float | None, _what("For how long jobs arrive: by default the whole file, or 24.")
    ] = None,
    churn: Annotated[
        float | None, _what("The share of satellites that go down each hour, such as 0.05.")
    ] = None,
    faults: Annotated[Path | None, _what("A fault file, in place of churn.")] = None,
    step_time: StepTime = None,
    output_size: OutputSize = None,
    link_rate: LinkRate = None,
    seeds: Annotated[int | None, _what("How many seeds each variant is run with: 5 by default.")] = None,
    first_seed: Annotated[int | None, _what("The number of the first seed: 1 by default.")] = None,
    target_min: Annotated[
        float | None, _what("Search for the most jobs a day whose latency is at most this many minutes.")
    ] = None,
    percentile: Annotated[int | None, _what("The target's percentile: 50, 95 (the default) or 99.")] = None,
    quick: Annotated[bool | None, _what("Plan on paper only, with no nodes and no faults.")] = None,
    check: Annotated[bool | None, _what("Run `overfly check` on the record of each run.")] = None,
    out: Annotated[
        Path, typer.Option(help="The folder for the results. Runs that it has are not done again.")
    ] = Path("out/study"),
    table_format: Annotated[
        str, typer.Option("--format", help="The format of the tables: csv or parquet.")
    ] = "csv",
    cores: Annotated[
        int | None, typer.Option(help="How many runs at once on this machine: by default one for each core.")
    ] = None,
    scheduler: Annotated[
        str | None, typer.Option(help="Run on a Dask cluster, by its scheduler's address: tls://HOST:8786.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Answer "what if?": run variants of a fleet over many seeds, and compare them with confidence intervals."""
    require_extra()
    from overfly.cli.output import print_json
    from overfly.studies.api import carry_out
    from overfly.studies.output import PAGE
    from overfly.studies.study import read_study
    from overfly.studies.table import as_text

    settings = {
        "fleet": fleet,
        "variants": _by_name(variant) if variant else None,
        "vary": vary or None,
        "purchases": purchases,
        "base": base or None,
        "workload": workload,
        "jobs_per_day": jobs_per_day,
        "hours": hours,
        "churn": churn,
        "faults": faults,
        "variation": given_ranges(step_time, output_size, link_rate) or None,
        "seeds": seeds,
        "first_seed": first_seed,
        "target_min": target_min,
        "percentile": percentile,
        "quick": quick,
        "check": check,
    }
    try:
        results, problems, progress, wall_s = carry_out(
            read_study(file, settings), out, scheduler, cores, table_format
        )
    except KeyboardInterrupt:
        print(
            f"The finished runs are kept in {out}. The same command carries on from there.", file=sys.stderr
        )
        raise
    if as_json:
        summary = results.summary.to_dict("records")
        print_json(
            {
                "page": str(out / PAGE),
                "notes": results.notes,
                "problems": problems,
                "summary": _finite(summary),
            }
        )
    else:
        print(as_text(results))
    if progress.new:
        print(
            f"{progress.new:,} new runs took {progress.run_time_s:,.0f} s between them, "
            f"in {wall_s:,.0f} s of wall time: {progress.run_time_s / wall_s:.1f} at once on average.",
            file=sys.stderr,
        )
    print(*problems, f"The plots are in {out / PAGE}, and the tables beside it.", sep="\n", file=sys.stderr)
    if problems:
        raise typer.Exit(Exit.FAILED)


def _by_name(variants: list[str]) -> dict[str, list[str]]:
    """Parse `--variant` options of the form `NAME: CHANGE`, and return the changes grouped by name.

    An option without a name uses the text of its change as the name.
    """
    named: dict[str, list[str]] = {}
    for text in variants:
        name, change = text.split(":", 1) if ":" in text.partition("=")[0] else (text, text)
        named.setdefault(name.strip(), []).append(change)
    return named


def _finite(rows: list[dict[str, Any]]) -> list[dict[str, Any]]:
    """Return the summary `rows` with NaN and infinity replaced by None, since JSON can represent neither.

    A reader can still tell the two apart by a row's `infinite` column, which counts the seeds with an infinite value.
    """
    return [
        {k: None if isinstance(v, float) and not math.isfinite(v) else v for k, v in row.items()}
        for row in rows
    ]
