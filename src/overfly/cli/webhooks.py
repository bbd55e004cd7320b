"""Commands with which an analyst manages webhooks, and an operator says where they may go."""

from enum import StrEnum
from typing import Annotated, get_args

import msgspec
import typer

from overfly.cli.address import FleetAddress
from overfly.cli.options import AsJson
from overfly.cli.output import printable, show
from overfly.model.errors import NotFound
from overfly.orders.webhook import Subject, Webhook

Name = Annotated[str, typer.Argument(help="The webhook's name.")]
Origin = Annotated[str, typer.Argument(help="A scheme, host and port, such as https://hooks.example.com.")]
SubjectName = StrEnum("SubjectName", get_args(Subject))  # type: ignore[misc]


def add(
    address: FleetAddress,
    name: Name,
    url: Annotated[str, typer.Argument(help="Where the messages are posted.")],
    only: Annotated[SubjectName | None, typer.Option(help="Tell only of jobs, or only of orders.")] = None,
    as_json: AsJson = False,
) -> None:
    """Have a URL told of each of your jobs and orders that ends, and print the secret that signs the messages."""
    with address.connect() as client:
        hook = client.set_webhook(
            name, url, msgspec.convert([only.value] if only else get_args(Subject), list[Subject])
        )
    show(hook, hook.secret, as_json)


def list_webhooks(address: FleetAddress, as_json: AsJson = False) -> None:
    """List your webhooks, and where webhooks may go."""
    with address.connect() as client:
        hooks, origins = client.webhooks(), client.webhook_destinations()
    show({"webhooks": hooks, "origins": origins}, "\n".join([*map(_line, hooks), _allowed(origins)]), as_json)


def remove(
    address: FleetAddress,
    name: Name,
    owner: Annotated[
        str | None, typer.Option(help="Whose it is, if you and your team each have one.")
    ] = None,
    as_json: AsJson = False,
) -> None:
    """Remove a webhook, and the messages that it has not taken yet."""
    with address.connect() as client:
        client.remove_webhook(name, owner=owner)
    show({"name": name}, f"The webhook {name} is removed.", as_json)


def allow(address: FleetAddress, origin: Origin, as_json: AsJson = False) -> None:
    """Let anybody's webhooks go to a destination. This is for operators."""
    with address.connect() as client:
        origins = client.edit_webhook_destinations(lambda allowed: [*allowed, origin])
    show({"origins": origins}, _allowed(origins), as_json)


def forbid(address: FleetAddress, origin: Origin, as_json: AsJson = False) -> None:
    """Hold back the webhooks that go to a destination. This is for operators."""
    with address.connect() as client:
        if origin not in (origins := client.webhook_destinations()):
            raise NotFound(f"{origin} is not among the destinations. {_allowed(origins)}")
        origins = client.edit_webhook_destinations(lambda allowed: set(allowed) - {origin})
    show({"origins": origins}, _allowed(origins), as_json)


def _allowed(origins: tuple[str, ...]) -> str:
    return f"Webhooks may go to: {', '.join(origins) or 'nowhere'}"


def _line(hook: Webhook) -> str:
    return printable(f"{hook.name}  {hook.url}  {hook.trouble or 'in order'}")
