"""Assembles the HTTP API from its middleware and routers.

Authentication, rate limits and status reads run in a site's API process. The routers run in the site's own process.

- Everything under /v1 needs a bearer token. `holder_of` gives a route the principal that it stands for.
- An error is JSON with a `reason`. Whatever a client sends gets a 4xx.
- Routes match the path as it was sent, before percent-decoding, so a key may hold any character.
"""

import time
from collections.abc import Awaitable, Callable, Container

from fastapi import APIRouter, FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from starlette.exceptions import HTTPException
from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.api.description import described_app
from overfly.api.guards.access import guard, guard_again, no_valid_token, token_routes
from overfly.api.guards.confirmations import with_confirmations
from overfly.api.guards.haste import with_haste_curbed
from overfly.api.guards.limits import replaying, with_limits
from overfly.api.guards.pacing import with_pacing
from overfly.api.guards.returns import with_returns
from overfly.api.guards.sessions import with_sessions
from overfly.api.jobs.batches import Batches, batch_routes
from overfly.api.jobs.changes import change_routes
from overfly.api.jobs.cursors import Cursors
from overfly.api.jobs.lists import list_routes
from overfly.api.jobs.single import job_routes
from overfly.api.jobs.statuses import with_statuses
from overfly.api.operations.loss import ACCEPT_LOSS, explaining_loss, naming_awaited, witnessed
from overfly.api.products.items import product_routes
from overfly.api.products.links import link_routes, with_links
from overfly.api.public import public_pages
from overfly.api.replies import as_json
from overfly.api.stapi import with_stapi
from overfly.ground.service.jobs import JobService
from overfly.model.errors import NO_SUCH_PAGE
from overfly.model.jobs.job import JobRecord
from overfly.model.ports import Records
from overfly.security.rejections import Rejections
from overfly.security.tokens import Revoked, Tokens


def make_front(
    site: ASGIApp,
    records: Records,
    archived: Callable[[str], JobRecord | None],
    tokens: Tokens,
    reject: Rejections,
    tell_witness: Callable[[bytes], Awaitable[None]] | None = None,
    now: Callable[[], float] = time.monotonic,
    *,
    run: str = "",
    other_fleets_ports: Container[int] = (),
    awaited_sites: Callable[[], list[str]] = list,
    why_lost: Callable[[], str | None] = lambda: None,
) -> ASGIApp:
    """Return the application that the API process serves. `site` relays a request to the application of `make_api`."""
    changes = witnessed(site, tell_witness) if tell_witness else site
    paced = with_pacing(guard_again(_without_stray_input(changes), tokens, reject))
    limited = Batches(with_confirmations(with_limits(paced)), paced, now)
    public = with_links(public_pages(site), with_limits(site), tokens)
    front = with_haste_curbed(guard(with_statuses(limited, records, archived), public, tokens, reject))
    front = with_sessions(front, run, other_fleets_ports, tokens.hash_of, tokens.sign_outs)
    return with_returns(explaining_loss(naming_awaited(front, awaited_sites), why_lost))


def _without_stray_input(site: ASGIApp) -> ASGIApp:
    """Refuse a body or a query on a change that takes none. It may be meant to narrow it down, and would be ignored."""

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        if scope["query_string"] and not _takes_a_query(scope["method"], scope["path"]):
            reason = "query: this call takes none; send it without one, and see /docs"
            return await as_json(422, {"reason": reason})(scope, receive, send)
        if scope["method"] != "DELETE" and scope["path"] != ACCEPT_LOSS:
            return await site(scope, receive, send)
        body = (await receive())["body"]  # It is whole by now.
        is_empty = b"".join(body.split()) in (b"", b"{}", b"null")
        refusal = as_json(
            422, {"reason": "this call takes no body; send it without one, and see /docs for its parameters"}
        )
        await (site if is_empty else refusal)(scope, replaying(body, receive), send)

    return route


def _takes_a_query(method: str, path: str) -> bool:
    is_left_to_stapi = path.startswith("/v1/stapi/")  # It refuses one too, in a format of its own.
    return (
        method in ("GET", "HEAD")
        or is_left_to_stapi
        or (
            method == "DELETE"
            and (path in ("/v1/outages", "/v1/denials") or path.startswith("/v1/webhooks/"))
        )
    )


def make_api(service: JobService, tokens: Tokens, *more: APIRouter) -> ASGIApp:
    """Return the application that the site serves. `more` are the routers that need more than the job service."""
    app, cursors = described_app(), Cursors(tokens.derived_key("cursors"))
    for routes in (
        job_routes(service),
        batch_routes(),
        product_routes(service),
        link_routes(service, tokens),
        list_routes(service, cursors),
        change_routes(service, cursors),
        token_routes(tokens),
        *more,
    ):
        app.include_router(routes)
    explain_errors(app)
    return with_stapi(app, service)


def explain_errors(app: FastAPI) -> None:
    """Have `app` answer each error as JSON with a `reason`."""

    @app.exception_handler(HTTPException)
    async def explain(_: Request, error: HTTPException) -> Response:
        reason = NO_SUCH_PAGE if error.detail == "Not Found" else error.detail  # The router says that.
        return as_json(error.status_code, {"reason": reason}, error.headers)

    @app.exception_handler(Revoked)
    async def turn_away(_: Request, __: Revoked) -> Response:
        return no_valid_token()

    @app.exception_handler(RequestValidationError)
    async def explain_invalid(_: Request, error: RequestValidationError) -> Response:
        return as_json(422, {"reason": faults_in(error)})


def faults_in(error: RequestValidationError) -> str:
    return "; ".join(f"{'.'.join(map(str, fault['loc']))}: {fault['msg']}" for fault in error.errors()[:10])
