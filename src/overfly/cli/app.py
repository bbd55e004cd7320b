"""Builds the `overfly` Typer application, and registers every command with it."""

from collections.abc import Callable
from typing import Annotated

import typer

from overfly.cli import (
    admission,
    backups,
    catalogue,
    cluster,
    contacts,
    demand,
    demo,
    export,
    first_files,
    fleet,
    forecast,
    generate,
    incidents,
    jobs,
    keys,
    op,
    opportunities,
    orbits,
    order,
    orders,
    outages,
    performance,
    previews,
    removals,
    reports,
    schedules,
    standing,
    study,
    tokens,
    trail,
    webhooks,
)
from overfly.cli.address import with_address_options
from overfly.cli.exits import EXIT_CODES_HELP, Command, with_exit_codes


def _add(group: typer.Typer, *commands: Callable[..., None], panel: str | None = None) -> None:
    for command in commands:
        name = "list" if command.__name__.startswith("list_") else None  # `list` is Python's, as is `try`
        name = "try" if command.__name__ == "try_" else name
        group.command(name, cls=Command, rich_help_panel=panel)(
            with_exit_codes(with_address_options(command))
        )


def _add_group(name: str, about: str, *commands: Callable[..., None], panel: str) -> None:
    group = typer.Typer(help=about, no_args_is_help=True)
    _add(group, *commands)
    app.add_typer(group, name=name, rich_help_panel=panel)


app = typer.Typer(
    epilog=EXIT_CODES_HELP,
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)


def _print_version(asked: bool) -> None:
    if asked:
        from importlib.metadata import version

        print(f"overfly {version('overfly')}")
        raise typer.Exit


@app.callback()
def _options(
    _: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    """Runs multi-step imaging jobs across a satellite fleet. New here? Try `overfly demo`."""


_RUNNING = "Run a fleet"
_ORDERING = "Order from a running fleet"
_SPREADING = "Run a fleet on many hosts"
_LOOKING = "Inspect jobs, runs and contact plans"

_add(app, demo.demo, first_files.init, first_files.examples, panel=_RUNNING)
_add(app, fleet.up, fleet.run, fleet.simulate, fleet.check, panel=_RUNNING)
_add(app, study.study, export.export, panel=_RUNNING)
_add(app, backups.backup, backups.restore, backups.accept_loss, backups.reclaim, panel=_RUNNING)
_add(app, opportunities.opportunities, order.order, jobs.submit, jobs.list_jobs, keys.status, panel=_ORDERING)
_add(
    app,
    keys.wait,
    previews.previews,
    keys.download,
    keys.cancel,
    removals.delete,
    catalogue.search,
    keys.link,
    panel=_ORDERING,
)
_add(
    app,
    incidents.incidents,
    trail.trail,
    performance.performance,
    reports.explain,
    reports.report,
    contacts.contacts,
    contacts.route,
    panel=_LOOKING,
)
_add(app, cluster.host, cluster.play, cluster.merge, panel=_SPREADING)
_add_group(
    "generate",
    "Make a workload, churn or changes of the fleet from a seed.",
    generate.workload,
    demand.batch,
    demand.standing,
    demand.disaster,
    generate.churn,
    generate.changes,
    panel=_RUNNING,
)
_add_group(
    "orders",
    "Follow orders that have several parts.",
    orders.list_orders,
    orders.status,
    orders.wait,
    orders.download,
    orders.cancel,
    orders.expedite,
    panel=_ORDERING,
)
_add_group(
    "standing",
    "Manage standing orders.",
    standing.list_standing,
    standing.edit,
    standing.pause,
    standing.resume,
    standing.cancel,
    panel=_ORDERING,
)
_add_group(
    "webhook",
    "Be called when a job or an order ends.",
    webhooks.add,
    webhooks.list_webhooks,
    webhooks.remove,
    webhooks.allow,
    webhooks.forbid,
    panel=_ORDERING,
)
_add_group(
    "token",
    "Manage the tokens and quotas of a running fleet.",
    tokens.add,
    tokens.list_tokens,
    tokens.quota,
    tokens.revoke,
    panel=_RUNNING,
)
_add_group(
    "outage",
    "Tell a running fleet when a satellite or station will be out.",
    outages.add,
    outages.list_outages,
    outages.remove,
    panel=_RUNNING,
)
_add_group("op", "Develop a plug-in.", op.try_, panel=_RUNNING)
_add_group("fleet", "Change a running fleet.", orbits.change, orbits.list_versions, panel=_RUNNING)
_add_group("orbits", "Give a running fleet new orbits.", orbits.update, orbits.list_versions, panel=_RUNNING)
_add_group(
    "schedule",
    "Hand out each node's schedule, and deny passes.",
    schedules.get,
    schedules.deny,
    schedules.allow,
    schedules.denials,
    panel=_RUNNING,
)
_add_group(
    "forecast", "Give a running fleet a cloud forecast.", forecast.update, forecast.status, panel=_RUNNING
)
_add_group(
    "admission",
    "Pause and resume the admission of new jobs.",
    admission.pause,
    admission.resume,
    admission.status,
    panel=_RUNNING,
)
_add_group(
    "expiry",
    "Say for how long products and jobs are kept.",
    removals.keep,
    removals.off,
    removals.status,
    panel=_RUNNING,
)
_add_group(
    "cluster",
    "Write a cluster file, and each host's keys.",
    cluster.init,
    cluster.update,
    cluster.add_host,
    cluster.add_planner,
    cluster.adopt,
    panel=_SPREADING,
)
