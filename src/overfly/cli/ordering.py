"""Registers the commands for ordering. They are all that the light client has, and need only its dependencies."""

import typer

from overfly.cli import (
    catalogue,
    jobs,
    keys,
    opportunities,
    order,
    orders,
    previews,
    removals,
    reports,
    standing,
    webhooks,
)
from overfly.cli.groups import add, add_group

_ORDERING = "Order from a running fleet"


def add_ordering(app: typer.Typer) -> None:
    add(
        app,
        opportunities.opportunities,
        order.order,
        jobs.submit,
        jobs.list_jobs,
        keys.status,
        panel=_ORDERING,
    )
    add(
        app,
        keys.wait,
        previews.previews,
        keys.download,
        keys.cancel,
        removals.delete,
        catalogue.search,
        keys.link,
        reports.explain,
        panel=_ORDERING,
    )
    add_group(
        app,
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
    add_group(
        app,
        "standing",
        "Manage standing orders.",
        standing.list_standing,
        standing.edit,
        standing.pause,
        standing.resume,
        standing.cancel,
        panel=_ORDERING,
    )
    add_group(
        app,
        "webhook",
        "Be called when a job or an order ends.",
        webhooks.add,
        webhooks.list_webhooks,
        webhooks.remove,
        webhooks.allow,
        webhooks.forbid,
        panel=_ORDERING,
    )
