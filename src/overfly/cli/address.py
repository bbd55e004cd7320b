"""The options that say where a running fleet is: --data, --url and --token."""

import functools
import inspect
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from overfly.model.errors import InputError

if TYPE_CHECKING:
    from overfly.client import Client


def _option(name: str, text: str) -> Any:
    envvar = f"OVERFLY_{name.upper()}"
    return typer.Option(f"--{name}", envvar=envvar, help=text, rich_help_panel="Where the fleet is")


_DATA = _option("data", "The --data folder of `overfly up`, or its endpoints.json.")
_URL = _option("url", "A control site, in place of --data. Repeat it to fail over.")
_TOKEN = _option("token", "Goes with --url, or replaces the one in --data.")


@dataclass(frozen=True)
class FleetAddress:
    """Where a running fleet is, and the token for it. Each field is an option of the command."""

    data: Annotated[Path | None, _DATA] = None
    urls: Annotated[list[str] | None, _URL] = None
    token: Annotated[str | None, _TOKEN] = None

    def connect(self) -> "Client":
        from overfly.client import Client

        if self.urls:
            return Client(self.urls, self.token or "")
        if self.data is None:
            raise InputError(
                "say where the fleet is: --data DIR as given to `overfly up`, or --url and --token"
            )
        return Client.from_folder(self.data, token=self.token)


def prefer_options(context: Any) -> None:
    """Drop an OVERFLY_URL, and its OVERFLY_TOKEN, if the command line says --data. They may name another fleet."""
    given = {name for name in context.params if context.get_parameter_source(name).name == "COMMANDLINE"}
    if "data" in given and context.params.get("urls"):
        if "urls" in given:
            raise typer.BadParameter("give --data or --url, and not both")
        context.params.update(dict.fromkeys({"urls", "token"} - given))


def with_address_options(command: Callable[..., None]) -> Callable[..., None]:
    """Wrap `command` so that its `address` parameter appears as the options --data, --url and --token.

    Typer has no way to share a group of options between commands.
    """
    own, fields = dict(inspect.signature(command).parameters), inspect.signature(FleetAddress).parameters
    if own.pop("address", None) is None:
        return command

    @functools.wraps(command)
    def expanded(**options: Any) -> None:
        command(FleetAddress(**{name: options.pop(name) for name in fields}), **options)

    expanded.__signature__ = inspect.Signature([*own.values(), *fields.values()])  # type: ignore[attr-defined]
    return expanded
