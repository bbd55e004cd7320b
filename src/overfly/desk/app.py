"""Assembles one order desk, and runs it."""

import asyncio
import socket
import traceback
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import suppress
from pathlib import Path

from fastapi import Depends
from starlette.types import ASGIApp

from overfly.api import answer_relayed
from overfly.api.app import explain_errors
from overfly.api.description import offline_app, with_calls
from overfly.api.desk import DOCS
from overfly.api.replies import as_http_errors
from overfly.desk.catalogue.api import with_catalogue
from overfly.desk.catalogue.keeper import CatalogueKeeper
from overfly.desk.clerk import Clerk
from overfly.desk.courier import post
from overfly.desk.desk import Desk
from overfly.desk.failures import contained
from overfly.desk.routes import new_change, opportunities, orders, standing, webhooks
from overfly.model.errors import Unavailable
from overfly.model.timeouts import BEAT_WALL_S, SILENT_WALL_S

_INTRODUCTION = """Any control site answers any call. Times are dates on the fleet's clock.

An order's parts are jobs in the [native API](/docs), which serves their products."""


def make_app(desk: Desk) -> ASGIApp:
    calls = orders.CALLS | opportunities.CALLS | new_change.CALLS | standing.CALLS | webhooks.CALLS
    app = with_calls(
        offline_app("Overfly: the order desk", _INTRODUCTION, DOCS, f"{DOCS}/openapi.json"), calls
    )
    for routes in (
        orders.order_routes,
        opportunities.opportunity_routes,
        new_change.new_change_routes,
        standing.standing_routes,
        webhooks.webhook_routes,
    ):
        app.include_router(routes(desk), dependencies=[Depends(_with_http_errors)])
    explain_errors(app)
    return app


async def _with_http_errors() -> AsyncIterator[None]:
    with as_http_errors():
        yield


async def serve(desk: Desk, listener: socket.socket, index_folder: Path) -> None:
    """Answer the requests that are relayed to `listener`, keep the catalogue, and take turns as the clerk, for ever."""
    while not hasattr(desk.ground, "fleet"):
        with suppress(Unavailable):
            await desk.ground.follow_fleet()
        await asyncio.sleep(BEAT_WALL_S)
    keeper = CatalogueKeeper(desk, index_folder, traceback.print_exception)
    clerk = Clerk(desk, post, traceback.print_exception)
    app = with_catalogue(make_app(desk), keeper, desk.ground.fleet)
    async with await answer_relayed(app, listener, traceback.print_exception):
        await asyncio.gather(keeper.follow(), _in_rounds(keeper.complete_sketches), _in_rounds(clerk.round))


async def _in_rounds(work: Callable[[], Awaitable[None]]) -> None:
    while True:
        with suppress(Unavailable), contained(traceback.print_exception, "one round"):
            await work()
        await asyncio.sleep(SILENT_WALL_S)
