"""The `status` command, which is about one job, or else about the whole fleet."""

from typing import Annotated

import typer

from overfly.cli import jobs
from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson
from overfly.cli.output import printable, show


def status(
    address: FleetAddress,
    key: Annotated[str | None, typer.Argument(help="The job's key. Only an analyst must give one.")] = None,
    as_json: AsJson = False,
) -> None:
    """Show a job's status. Without a key, show the fleet's hosts, control sites, use of resources and refusals."""
    from overfly.reports.status import render

    if key is not None:
        return jobs.status(address, key, as_json)
    with address.connect() as client:
        fleet = client.fleet_status()
        show(fleet, "\n".join(map(printable, render(fleet, client.epoch))), as_json)
