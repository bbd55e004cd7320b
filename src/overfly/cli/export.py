"""The command that writes a running fleet's demand and faults as files for a study."""

import shlex
from pathlib import Path
from typing import Annotated

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson, positive
from overfly.cli.output import show
from overfly.cli.times import duration, mission_s_in


def export(
    address: FleetAddress,
    last: Annotated[float, duration("The span to export, in mission time.", callback=positive)] = "7d",  # type: ignore[assignment]
    until: Annotated[
        str | None, typer.Option(help="When that span ends, such as 2027-01-05T06:00Z. By default, now.")
    ] = None,
    out: Annotated[Path, typer.Option("--out", "-o", help="The folder for the files.")] = Path("out/export"),
    as_json: AsJson = False,
) -> None:
    """Write the jobs that a fleet admitted and the outages that it saw, with a study of what to buy next."""
    from overfly.backup.export import export as write_files
    from overfly.reports.status import unread

    with address.connect() as client:
        until_s = None if until is None else mission_s_in(until, "--until", client)
        done = write_files(client, out, last, until_s)
    lines = [f"Wrote {out} (jobs: {done.jobs:,}, faults: {done.faults:,})."]
    if done.refused:
        lines.append(f"It lacks the jobs that were refused ({done.refused:,}), since those leave no record.")
    if done.left_out:
        lacking = "have expired, read other products or name their satellite"
        lines.append(f"It lacks the jobs that {lacking} ({done.left_out:,}).")
    lines += [unread(done.unread_sites)] if done.unread_sites else []
    lines.append(f"To see what to buy: overfly study {shlex.quote(done.study)} --fleet FLEET_FILE")
    show(done, "\n".join(lines), as_json)
