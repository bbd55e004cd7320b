"""Builds the `overfly` Typer application of the light client."""

from overfly.cli.groups import new_app
from overfly.cli.ordering import add_ordering

app = new_app(
    "overfly-client",
    "Orders imagery from a running fleet. The package `overfly` also runs one.",
)
add_ordering(app)
