"""Makes a Typer application, and gives each of its commands the fleet's address and the exit codes."""

from collections.abc import Callable
from typing import Annotated

import typer

from overfly.cli.address import with_address_options
from overfly.cli.exits import EXIT_CODES_HELP, Command, with_exit_codes


def new_app(package: str, about: str) -> typer.Typer:
    """Return an application without commands, whose --version is that of the installed `package`."""
    app = typer.Typer(
        epilog=EXIT_CODES_HELP, no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False
    )

    def print_version(asked: bool) -> None:
        if asked:
            from importlib.metadata import version

            print(f"{package} {version(package)}")
            raise typer.Exit

    @app.callback(help=about)
    def options(
        _: Annotated[
            bool, typer.Option("--version", callback=print_version, help="Print the version.")
        ] = False,
    ) -> None:
        pass

    return app


def add(group: typer.Typer, *commands: Callable[..., None], panel: str | None = None) -> None:
    for command in commands:
        name = "list" if command.__name__.startswith("list_") else None  # `list` is Python's, as is `try`
        name = "try" if command.__name__ == "try_" else name
        group.command(name, cls=Command, rich_help_panel=panel)(
            with_exit_codes(with_address_options(command))
        )


def add_group(app: typer.Typer, name: str, about: str, *commands: Callable[..., None], panel: str) -> None:
    group = typer.Typer(help=about, no_args_is_help=True)
    add(group, *commands)
    app.add_typer(group, name=name, rich_help_panel=panel)
