"""The `explain` and `report` commands, which describe what happened to one job and in whole runs."""

from pathlib import Path
from typing import Annotated

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.jobs import Key
from overfly.cli.options import AsJson
from overfly.cli.output import show
from overfly.model.errors import Gone, InputError, NotFound
from overfly.model.own_files import is_foreign

_REPORT = Path("report.html")


def explain(
    address: FleetAddress,
    key: Key,
    record: Annotated[
        Path | None, typer.Option(help="The --out folder of a run, in place of a running fleet.")
    ] = None,
    full: Annotated[
        bool, typer.Option("--full", help="List every setback, and every route that its data took.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Explain one job: where it ran, where the time went, and why it was refused, late or failed."""
    from overfly.reports.from_history import explain_history
    from overfly.reports.from_log import explain_refusal
    from overfly.reports.from_record import explain_record
    from overfly.reports.text import render

    if record:
        explanation = explain_record(record, key)
    elif address.data or address.urls:
        with address.connect() as client:
            try:
                explanation = explain_history(client.history(key))
            except Gone:
                raise
            except NotFound:
                refusal = explain_refusal(address.data, key) if address.data and not address.urls else None
                if refusal is None:
                    raise NotFound(
                        f"no job {key!r} was ever admitted. If it was refused, the reason is only in overfly.log "
                        "in the fleet's --data folder; or order it again with --dry-run, to see what is short now"
                    ) from None
                explanation = refusal
    else:
        raise InputError("say where to look: --record DIR for a run, or --data DIR as given to `overfly up`")
    show(explanation, render(explanation, in_full=full), as_json)


def report(
    folders: Annotated[list[Path], typer.Argument(help="The --out folder of a run, or several to compare.")],
    out: Annotated[Path, typer.Option("--out", "-o", help="The page to write.")] = _REPORT,
    as_json: AsJson = False,
) -> None:
    """Turn runs into one HTML page of plots: latency, where the time went, use of the fleet, faults."""
    from overfly.reports.report import measure_all, page

    if out == _REPORT and is_foreign(out, b"<title>Overfly report"):
        raise InputError(f"{out}: is not a report of Overfly's; move it, or name another file with --out")
    runs = measure_all(folders)
    out.parent.mkdir(parents=True, exist_ok=True)
    out.write_text(page(runs), encoding="utf-8")
    show({"path": str(out), "runs": {run.name: run.summary for run in runs}}, str(out), as_json)
