"""Commands with which an operator announces a node's planned outages, so that plans avoid the node then."""

import math
from typing import Annotated

import typer

from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson, Start, positive, start_in
from overfly.cli.output import print_json, show

Node = Annotated[str, typer.Argument(help="A satellite or a station.")]


def add(
    address: FleetAddress,
    node: Node,
    for_s: Annotated[
        float, typer.Option("--for", callback=positive, help="How long it lasts, in mission seconds.")
    ],
    start: Start = "+0",
    as_json: AsJson = False,
) -> None:
    """Announce an outage. New plans avoid it, and jobs whose plans it would break are planned again now."""
    from overfly.model.outage import PlannedOutage

    from_s = start_in(start)
    with address.connect() as client:
        if start.startswith("+"):
            from_s += math.ceil(client.outages().now_s)
        outage = PlannedOutage(node, from_s, for_s)
        client.add_outage(outage)
    show(outage, f"{node} is out from {from_s:.15g} s for {for_s:g} s.", as_json)


def list_outages(address: FleetAddress, as_json: AsJson = False) -> None:
    """List the outages that are not yet over."""

    with address.connect() as client:
        known = client.outages()
    if as_json:
        return print_json(known)
    print(f"Mission time is {known.now_s:.0f} s." + ("" if known.outages else " No outage is planned."))
    for outage in known.outages:
        print(f"  {outage.node} is out from {outage.from_s:.15g} s for {outage.for_s:g} s")


def remove(
    address: FleetAddress,
    node: Node,
    from_s: Annotated[float | None, typer.Option("--from", help="Only the outage with this start.")] = None,
    as_json: AsJson = False,
) -> None:
    """Call off a node's outages. New plans may use the node at once."""

    with address.connect() as client:
        client.remove_outage(node, from_s)
    show({"node": node}, f"The planned outage of {node} is called off.", as_json)
