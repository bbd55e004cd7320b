"""Commands that say what happened: to one job, and in whole runs."""

from pathlib import Path
from typing import Annotated

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.jobs import Key
from overfly.cli.options import AsJson
from overfly.cli.output import show
from overfly.model.errors import InputError, NotFound


def explain(
    address: FleetAddress,
    key: Key,
    record: Annotated[
        Path | None, typer.Option(help="The --out folder of a run, in place of a running fleet.")
    ] = None,
    full: Annotated[
        bool, typer.Option("--full", help="List every setback, and every way that its data went.")
    ] = False,
    as_json: AsJson = False,
) -> None:
    """Tell a job's history: where it ran, where the time went, and why it was refused, late or failed."""
    from overfly.reports.logged import account_of_refusal
    from overfly.reports.planned import account_of_plan
    from overfly.reports.recorded import account_of_record
    from overfly.reports.telling import tell

    if record:
        account = account_of_record(record, key)
    elif address.data or address.urls:
        with address.connect() as client:
            try:
                account = account_of_plan(client.history(key))
            except NotFound:
                refusal = account_of_refusal(address.data, key) if address.data and not address.urls else None
                if refusal is None:
                    raise NotFound(
                        f"no job {key!r} was ever admitted. If it was refused, the reason is only in overfly.log "
                        "in the fleet's --data folder; or order it again with --dry-run, to hear what runs out now"
                    ) from None
                account = refusal
    else:
        raise InputError("say where to look: --record DIR for a run, or --data DIR as given to `overfly up`")
    show(account, tell(account, in_full=full), as_json)


def report(
    folders: Annotated[list[Path], typer.Argument(help="The --out folder of a run, or several to compare.")],
    out: Annotated[Path, typer.Option("--out", "-o", help="The page to write.")] = Path("report.html"),
    as_json: AsJson = False,
) -> None:
    """Turn runs into one HTML page of plots: waits, where the time went, use of the fleet, faults."""
    from overfly.reports.report import measure_all, page

    runs = measure_all(folders)
    out.parent.mkdir(parents=True, exist_ok=True)
    out.write_text(page(runs), encoding="utf-8")
    show({"path": str(out), "runs": {run.name: run.summary for run in runs}}, str(out), as_json)
