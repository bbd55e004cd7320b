"""Answers in a site's API process while the job records are lost, and lets an operator accept that loss.

Tokens are in the records, so only the fleet's first token works then.
"""

from collections.abc import Awaitable, Callable

import msgspec
from fastapi import APIRouter, Request, Response
from starlette.datastructures import Headers, MutableHeaders
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OPERATORS_ONLY, holder_of
from overfly.api.guards.preconditions import sign_of_proxy
from overfly.api.guards.waiting import IS_WAITING, waiting_for
from overfly.api.replies import MARK, as_json, respond, respond_with_json
from overfly.ground.network.calls import UNSURE
from overfly.ground.service.operators import OperatorService
from overfly.model.calls.confirming import HEADER
from overfly.model.errors import Unavailable

ACCEPT_LOSS = "/v1/records/accept-loss"


def explaining_loss(front: ASGIApp, why_lost: Callable[[], str | None]) -> ASGIApp:
    """Wrap `front` so that, while the records are lost, a request that needs them gets a 503 that says so."""

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        path = scope["raw_path"].decode("latin-1")
        needs_records = path == "/readyz" or (path.startswith("/v1") and path != ACCEPT_LOSS)
        answer = as_json(503, {"reason": reason}) if needs_records and (reason := why_lost()) else front
        await answer(scope, receive, send)

    return route


def naming_awaited(front: ASGIApp, awaited_sites: Callable[[], list[str]]) -> ASGIApp:
    """Wrap `front` so that `/readyz` names the sites without which the others cannot go on, if there are any."""

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        if scope["raw_path"] != b"/readyz" or not (sites := awaited_sites()):
            return await front(scope, receive, send)
        reason = (
            f"ground control waits for {', '.join(sites)}. Too many of the other control sites have restarted to be "
            "sure of the latest job records by themselves. Start or replace each silent site, or mend its network"
        )
        body = bytearray()

        async def keep_body(message: Message) -> None:
            body.extend(message.get("body", b""))

        await front(scope, receive, keep_body)
        await as_json(503, msgspec.json.decode(body or b"{}") | {"reason": reason})(scope, receive, send)

    return route


def witnessed(front: ASGIApp, tell_witness: Callable[[bytes], Awaitable[None]]) -> ASGIApp:
    """Wrap `front` so that a client hears of a change only after a witness has, which could show that it was lost."""

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        async def send_once_told(message: Message) -> None:
            if message["type"] == "http.response.start" and 200 <= message["status"] < 300:
                headers = MutableHeaders(scope=message)
                sealed = bytes.fromhex(headers.get(MARK, ""))
                del headers[MARK]
                await tell_witness(sealed)
            await send(message)

        await front(scope, receive, send if scope["method"] in ("GET", "HEAD") else send_once_told)

    return route


def with_acceptance(
    site: ASGIApp,
    loss: Callable[[], object],
    accept_loss: Callable[[], bool],
    refusal: Callable[[], Awaitable[str | None]],
) -> ASGIApp:
    """Wrap `site` with the call that accepts a loss. `accept_loss` returns whether the records were lost.

    If they were not, the call goes on to the site, as the archive may be. `loss` tells one loss from another, so
    that a try which was given up accepts no later one: see `ground/network/tickets.py`. `refusal` returns why the
    sites will not go on after all, if so.
    """

    async def accept(scope: Scope) -> ASGIApp:
        if not scope["holder"].is_operator:
            return as_json(403, {"reason": "only an operator's token may do this"})
        if HEADER not in (headers := Headers(scope=scope)) and (sign := sign_of_proxy(headers)):
            advice = (
                f"{HEADER}: this request came through a proxy, as its `{sign}` header shows, where a try that you gave "
                f"up could accept a later loss; use `overfly accept-loss`, or send `{HEADER}: ask`"
            )
            return as_json(428, {"reason": advice})
        if (noted := loss()) and not (await scope[IS_WAITING]() and loss() == noted):
            return respond(UNSURE)
        try:
            if not accept_loss():
                return site
        except Unavailable as error:
            return as_json(503, {"reason": str(error)})
        if reason := await refusal():
            return as_json(409, {"reason": reason})
        return as_json(200, {"accepted": True})

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        answer = await accept(scope) if (scope["method"], scope["path"]) == ("POST", ACCEPT_LOSS) else site
        await answer(scope, receive, send)

    return route


def loss_routes(service: OperatorService) -> APIRouter:
    routes = APIRouter(tags=["operators"], dependencies=[OPERATORS_ONLY])

    @routes.post(ACCEPT_LOSS)
    async def accept_loss(request: Request) -> Response:
        """Go on without the job records, or the segments of the archive, that the sites have lost."""
        asked = service.give_up_archive(holder_of(request), waiting_for(request))
        return respond_with_json(await awaited(asked))

    return routes
