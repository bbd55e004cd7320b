"""The commands that take a key: `status`, `wait`, `download`, `cancel` and `link`.

`overfly order` makes a job or an order in parts, by the area, so each of these takes the key of either.
"""

import shlex
from collections.abc import Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer
from msgspec.structs import asdict

from overfly.cli import jobs, orders
from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson
from overfly.cli.output import printable, show
from overfly.cli.times import duration
from overfly.model.calls.link import DEFAULT_VALID_S
from overfly.model.errors import Forbidden, NoSuchJob, NotFound
from overfly.orders.order import Order

if TYPE_CHECKING:
    from overfly.client import Client

T = TypeVar("T")
_KEY = "The key of a job, or else of an order in parts."
Key = Annotated[str, typer.Argument(help=_KEY)]


def job_or_order(client: "Client", key: str, of_job: Callable[[], T], of_order: Callable[[Order], T]) -> T:
    """Call `of_job`, and if that finds that the key is no job of the user's, call `of_order` with its order.

    The order desk is asked only then, so a job's commands do not depend on it.
    """
    try:
        return of_job()
    except (NoSuchJob, Forbidden) as no_job:
        try:
            order = client.order_status(key)
        except NotFound:
            if isinstance(no_job, Forbidden):
                raise no_job from None
            raise _not_found(client, key) from None
    return of_order(order)


def _not_found(client: "Client", key: str) -> NotFound:
    neither = f"there is no job and no order with the key {key!r}"
    try:
        standing = client.standing_order(key)
    except (NotFound, Forbidden):
        return NotFound(f"{neither}; it was never admitted")
    return NotFound(
        f"{neither}, but there is a standing order, which is {standing.status}; "
        f"`overfly orders list --standing {shlex.quote(key)}` shows its periods, "
        f"and `overfly standing cancel {shlex.quote(key)}` ends it"
    )


def status(
    address: FleetAddress,
    key: Annotated[str | None, typer.Argument(help=f"{_KEY} Only an analyst must give one.")] = None,
    as_json: AsJson = False,
) -> None:
    """Show a job or an order. Without a key, show the fleet's hosts, control sites, use of resources and refusals."""
    with address.connect() as client:
        if key is None:
            from overfly.reports.status import render

            fleet = client.fleet_status()
            return show(fleet, "\n".join(map(printable, render(fleet, client.epoch))), as_json)
        job_or_order(
            client,
            key,
            lambda: jobs.show_job(client.status(key), as_json),
            lambda order: orders.show_order(order, as_json),
        )


def wait(
    address: FleetAddress,
    key: Key,
    download: jobs.Download = None,
    timeout: jobs.Timeout = None,
    as_json: AsJson = False,
) -> None:
    """Wait for a job or an order to end. Exits 0 only if all of it is delivered."""
    with address.connect() as client:
        job_or_order(
            client,
            key,
            lambda: jobs.follow(client, key, download, timeout, as_json),
            lambda _: orders.follow(client, key, download, timeout, as_json),
        )


def download(
    address: FleetAddress,
    key: Key,
    out: Annotated[
        Path, typer.Option("--out", "-o", help="A file, or a folder for KEY.tif or KEY.geojson.")
    ] = Path(),
    as_json: AsJson = False,
) -> None:
    """Fetch a product, with a picture and a STAC item. It resumes if cut short, and checks the checksum.

    Of an order, it fetches the parts that have been delivered so far, and one picture of them all.
    """

    def of_order(order: Order) -> None:
        order.require_product()
        orders.fetch(client, order, out, as_json)

    with address.connect() as client:
        job_or_order(client, key, lambda: jobs.fetch(client, key, out, as_json), of_order)


def cancel(address: FleetAddress, key: Key, as_json: AsJson = False) -> None:
    """Cancel a job that has not ended, or each such part of an order."""
    with address.connect() as client:
        job_or_order(
            client,
            key,
            lambda: jobs.show_job(client.cancel(key), as_json),
            lambda _: orders.show_briefly(client.cancel_order(key), as_json),
        )


def link(
    address: FleetAddress,
    key: Key,
    valid: Annotated[
        float, duration("For how long it works, in wall time, and for 30 days at most.")
    ] = DEFAULT_VALID_S,
    as_json: AsJson = False,
) -> None:
    """Print a link that opens a product without a token, as in QGIS or rasterio.

    An order gets the link of its joined picture, or else one for each part that has been delivered.
    """

    def of_job() -> None:
        client.status(key)
        show(made := client.link(key, valid), made.url, as_json)

    def of_order(order: Order) -> None:
        links = client.order_links(order, valid)
        first, *others = links.values()
        result = {"key": key, "links": links} | ({} if others else asdict(first))
        show(result, "\n".join(made.url for made in links.values()), as_json)

    with address.connect() as client:
        job_or_order(client, key, of_job, of_order)
