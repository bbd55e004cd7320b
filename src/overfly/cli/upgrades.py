"""Commands with which an operator follows an upgrade of one host at a time."""

from typing import Annotated

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson
from overfly.cli.output import show
from overfly.model.releases import UpgradeStatus


def status(address: FleetAddress, as_json: AsJson = False) -> None:
    """Say which release each host runs, and which one's behaviour the fleet has."""
    with address.connect() as client:
        _show(client.upgrade_status(), as_json)


def finish(
    address: FleetAddress,
    without: Annotated[list[str], typer.Option(help="A host that is down. Give this once for each.")],
    as_json: AsJson = False,
) -> None:
    """Begin the new release's behaviour without some hosts. They are kept out until they have that release."""
    with address.connect() as client:
        _show(client.finish_upgrade(without), as_json)


def _show(known: UpgradeStatus, as_json: bool) -> None:
    hosts = (
        f"{host}: {release or 'not heard by an upgraded leader'}" for host, release in known.hosts.items()
    )
    show(known, "\n".join((f"The fleet behaves as release {known.level}.", *hosts)), as_json)
