"""Writes a study's output folder: the summary and run tables, plots, an HTML report, and inputs of failed runs."""

import shlex
from collections.abc import Iterator, Mapping, Sequence
from html import escape
from pathlib import Path

from overfly.model.inputs.own_files import refuse_taken
from overfly.studies.child import Failure
from overfly.studies.plots import plots
from overfly.studies.ranking import ranking
from overfly.studies.results import Results
from overfly.studies.table import rows

PAGE = "study.html"
FORMATS = ("csv", "parquet")
_MARK = "made-by-overfly-study"

_CSS = """
body { font: 15px/1.45 system-ui, sans-serif; color: #222; background: #fff; max-width: 1000px; margin: auto;
       padding: 0 20px 40px }
h2 { margin: 36px 0 8px }
svg { width: 100%; height: auto; margin-top: 12px }
svg text { font-family: system-ui, sans-serif !important }
pre { background: #fdeee6; padding: 10px; white-space: pre-wrap }
table { border-collapse: collapse; font-variant-numeric: tabular-nums; width: 100% }
th, td { padding: 3px 10px; border-bottom: 1px solid #eee; text-align: right }
th:first-child, td:first-child { text-align: left; padding-left: 0 }
"""
_KEY = (
    "In the plots, a large dot is a mean, a bar is its interval, and a small dot is one seed. "
    "A triangle on the top edge stands for infinity."
)


def claim_folder(out: Path) -> None:
    """Mark the folder `out` as a study's. Raise `InputError` if a first study would replace a file there."""
    if not (out / _MARK).exists() and not any(out.glob(f"runs/{'[0-9a-f]' * 24}.json")):
        tables = (f"{name}.{suffix}" for name in ("summary", "runs") for suffix in FORMATS)
        refuse_taken(out, (*tables, PAGE, "plots", "problems"), "study", "--out")
    out.mkdir(parents=True, exist_ok=True)
    (out / _MARK).touch()


def write_results(results: Results, out: Path, table_format: str) -> list[str]:
    """Write the tables, plots and HTML report for `results` into the folder `out`.

    Return a message for each run that did not finish, or in which `overfly check` found a violation.
    """
    for name, frame in (("summary", results.summary), ("runs", results.runs)):
        for suffix in FORMATS:
            (out / f"{name}.{suffix}").unlink(missing_ok=True)
        if table_format == "parquet":
            frame.to_parquet(out / f"{name}.parquet", index=False)
        else:
            frame.to_csv(out / f"{name}.csv", index=False, float_format="%.10g")
    problems, drawn = list(_problems(results, out)), plots(results)
    (out / "plots").mkdir(exist_ok=True)
    for name, svg in drawn.items():
        (out / "plots" / f"{name}.svg").write_text(svg, encoding="utf-8")
    (out / PAGE).write_text(_page(results, drawn, problems), encoding="utf-8")
    return problems


def _problems(results: Results, out: Path) -> Iterator[str]:
    """Yield a message for each run that did not finish or had a violation, with a command that reproduces the run.

    Workers delete each run's record, so the input files for that command are written under `out/problems`.
    """
    for series in results.series:
        for key, inputs, outcome in series.runs.values():
            if isinstance(outcome, Failure):
                what = f"did not finish: {outcome.reason}"
            elif outcome.violations:
                what = f"broke a promise: {outcome.violations[0]}"
            else:
                continue
            scenario = inputs.write(out / "problems" / key)
            options = {
                "--fleet": scenario.fleet_path,
                "--workload": scenario.workload_path,
                "--faults": scenario.faults_path,
                "--out": scenario.out,
                "--seed": inputs.seed,
            }
            given = (
                f"{name} {shlex.quote(str(value))}" for name, value in options.items() if value is not None
            )
            yield (
                f"The run of `{series.variant.label}` with seed {series.seed} {what}\n"
                f"To see it: overfly simulate {' '.join(given)}"
            )


def _page(results: Results, drawn: Mapping[str, str], problems: Sequence[str]) -> str:
    """Return the study's report as a self-contained HTML page, with no scripts and no external resources."""
    title = escape(results.study.title or "Overfly study") + (
        " (on paper only)" if results.study.quick else ""
    )
    body = [f"<h1>{title}</h1>", *(f"<pre>{escape(problem)}</pre>" for problem in problems)]
    body.append(f"<ul>{''.join(f'<li>{escape(note)}</li>' for note in (*results.notes, _KEY))}</ul>")
    if results.study.purchases:
        heading, *ranked = ranking(results.summary)
        body.append(f"<table>{_line('th', heading)}{''.join(_line('td', row) for row in ranked)}</table>")
    for metric in results.metrics:
        heading, *variants = rows(results, metric)
        lines = [_line("th", ["", *heading[1:]]), *(_line("td", row) for row in variants)]
        body.append(f"<h2>{escape(metric.title)}</h2><table>{''.join(lines)}</table>")
        body += [svg for name, svg in drawn.items() if name.partition("-")[0] == metric.name]
    return (
        '<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">'
        f"<title>{title}</title><style>{_CSS}</style>\n" + "\n".join(body) + "</html>\n"
    )


def _line(tag: str, cells: Sequence[str]) -> str:
    return f"<tr>{''.join(f'<{tag}>{escape(cell)}</{tag}>' for cell in cells)}</tr>"
