"""Authenticates requests by their bearer token, and serves the calls with which operators manage tokens."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import cast
from urllib.parse import unquote

from fastapi import APIRouter, Depends, Request, Response
from msgspec import UNSET
from msgspec.structs import replace
from starlette.exceptions import HTTPException
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.aio.bridge import awaited
from overfly.api.desk import CATALOGUE
from overfly.api.guards.fair_starts import FairStarts
from overfly.api.guards.limits import replaying
from overfly.api.guards.preconditions import precondition_of, with_version
from overfly.api.guards.revocable import AnswerEnded, is_held, while_held
from overfly.api.guards.tries import TOKENS_REVISION_KEY
from overfly.api.guards.waiting import HAS_LEFT, IS_WAITING, waiting_for
from overfly.api.replies import as_http_errors, as_json, json_body
from overfly.ground.network.calls import TOKENS_CHANGED
from overfly.model.calls.preconditions import Precondition
from overfly.model.calls.principal import DEFAULT_QUOTA, Principal, QuotaChange
from overfly.model.errors import InputError, Unavailable
from overfly.model.inputs.fields import convert
from overfly.security.rejections import Rejections
from overfly.security.tokens import FRESH_WALL_S, Tokens

STAPI = "/v1/stapi"
ON_TOKEN = "on token"
"""The ASGI scope key of the server's callback, which is told the caller's name once a token or link is verified."""
SESSION_NUMBER = "session number"
"""The ASGI scope key of the number of the console's session, if the request's token came in one."""

_READS_BY_POST = ("/v1/quotes", "/v1/order-quotes", "/v1/opportunities", f"{CATALOGUE}/search")
_HOW = "send the token from endpoints.json as 'Authorization: Bearer <token>'"
UNSURE = "this site cannot read the tokens just now; ask again, here or at another site"
_HELD_UP = "this request was held up here for so long that it may have been given up; ask again"


def guard(app: ASGIApp, public: ASGIApp, tokens: Tokens, reject: Rejections) -> ASGIApp:
    """Pass requests with a valid token to `app`, and those that need none to `public`.

    A read or a job goes ahead with a token that is presumed to be valid, since that is checked before its answer.
    """
    starts = FairStarts()

    async def guarded(scope: Scope, receive: Receive, send: Send) -> None:
        scope["path"], on_token = scope["raw_path"].decode("latin-1"), scope.pop(ON_TOKEN)
        if scope["path"] == "/" and token_in(scope) and not _is_from_browser(scope):
            scope["path"] = f"{STAPI}/"  # STAPI's own client asks for "/", whatever URL it is given.
        if not scope["path"].startswith(("/v1", "/metrics", CATALOGUE)):
            return await public({**scope, ON_TOKEN: on_token}, receive, send)
        if (scope["method"] == "GET" or _is_job(scope)) and (holder := _presumed_holder(scope, tokens)):
            scope["holder"] = holder
            if scope["method"] == "GET":
                tokens.read_ahead()
        elif refusal := await _authenticate(scope, tokens, reject, FRESH_WALL_S):
            return await refusal(scope, receive, send)
        on_token(name := scope["holder"].name)
        asyncio.get_running_loop().call_soon(await starts.wait(name))
        if scope["holder"].is_read_only and scope["method"] != "GET":
            return await as_json(403, {"reason": "an observer's token may only read"})(scope, receive, send)
        send_on = while_held(partial(_holder, scope, tokens, FRESH_WALL_S), send)

        async def begin_if_valid(message: Message) -> None:
            """The answer to a read may have been long in the making, as when a product comes from another site."""
            is_start = _only_reads(scope) and message.get("status", 503) != 503
            if is_start and (refusal := await _authenticate({**scope}, tokens, reject, FRESH_WALL_S)):
                await refusal(scope, receive, send)
                raise AnswerEnded
            await send_on(message)

        with suppress(AnswerEnded):
            await app(scope, receive, begin_if_valid)

    return guarded


def _is_from_browser(scope: Scope) -> bool:
    return b"text/html" in dict(scope["headers"]).get(b"accept", b"")


def _is_job(scope: Scope) -> bool:
    return (scope["method"], scope["path"]) == ("POST", "/v1/jobs")


def _only_reads(scope: Scope) -> bool:
    """Return whether the request changes nothing. A dry run and a search are sent by POST."""
    path: str = scope["path"]
    is_search = path.startswith(f"{STAPI}/") and path.endswith("/opportunities")
    return scope["method"] == "GET" or (scope["method"] == "POST" and (path in _READS_BY_POST or is_search))


def guard_again(site: ASGIApp, tokens: Tokens, reject: Rejections) -> ASGIApp:
    """Pass a request to `site` only if its token is still valid, now that its body and its turn have come.

    A request that may change something waits for a new read of the tokens, so it misses no revocation or new quota.
    It goes no further if its client has left. A client can draw out its sign of life, so the token is read after that.
    """

    def is_presumed(scope: Scope) -> bool:
        return _presumed_holder(scope, tokens) == cast(Principal, scope["holder"])

    async def guarded(scope: Scope, receive: Receive, send: Send) -> None:
        needs_no_read = _is_job(scope) and is_presumed(scope) and not scope[HAS_LEFT]()
        await (check_in_commit if needs_no_read else check_first)(scope, receive, send)

    async def check_in_commit(scope: Scope, receive: Receive, send: Send) -> None:
        """A job needs no read, since the leader admits or refuses it only if the tokens are still as presumed.

        Any answer but an admission waits for a read all the same. If the tokens have changed, the site's answer is
        dropped, and the job starts again.
        """
        presumed, instead = {TOKENS_REVISION_KEY: tokens.revision}, cast(ASGIApp | None, None)
        body = (await receive())["body"]  # It is whole by now.

        async def is_waiting() -> bool:
            nonlocal instead
            if (has_answered := await scope[IS_WAITING]()) and not is_presumed(scope):
                instead = check_first
            return has_answered and instead is None

        async def send_if_as_presumed(message: Message) -> None:
            nonlocal instead
            if (code := message.get("status")) == TOKENS_CHANGED.code:
                instead = check_first
            elif code not in (None, 201, 503):
                refusal = await _authenticate(now := {**scope}, tokens, reject, 0.0)
                instead = refusal or (None if now["holder"] == scope["holder"] else check_first)
            if instead is None:
                await send(message)

        await site(
            {**scope, **presumed, IS_WAITING: is_waiting}, replaying(body, receive), send_if_as_presumed
        )
        if instead is not None:
            await instead(scope, replaying(body, receive), send)

    async def check_first(scope: Scope, receive: Receive, send: Send) -> None:
        async def is_waiting() -> bool:
            return await scope[IS_WAITING]() and await is_held(partial(_holder, scope, tokens, 0.0))

        max_age_wall_s = FRESH_WALL_S if scope["method"] == "GET" else 0.0
        answer = await _authenticate(scope, tokens, reject, max_age_wall_s) or site
        if answer is site and scope["method"] != "GET" and scope[HAS_LEFT]():
            answer = as_json(503, {"reason": _HELD_UP})
        await answer({**scope, IS_WAITING: is_waiting}, receive, send)

    return guarded


def no_valid_token() -> Response:
    return as_json(401, {"reason": _HOW}, {"WWW-Authenticate": "Bearer"})


async def _holder(scope: Scope, tokens: Tokens, max_age_wall_s: float) -> Principal | None:
    """Return whose request this is, unless its token has been revoked or its session has ended."""
    return await tokens.holder(token_in(scope), max_age_wall_s, scope.get(SESSION_NUMBER))


def _presumed_holder(scope: Scope, tokens: Tokens) -> Principal | None:
    """Nothing is presumed of a console's session, since the commit of a job would not notice its sign-out."""
    return None if SESSION_NUMBER in scope else tokens.presumed_holder(token_in(scope))


async def _authenticate(
    scope: Scope, tokens: Tokens, reject: Rejections, max_age_wall_s: float
) -> Response | None:
    """Note the holder of the request's token in `scope`. If there is none, return the response that says so."""
    try:
        scope["holder"] = await _holder(scope, tokens, max_age_wall_s)
    except Unavailable:
        return as_json(503, {"reason": UNSURE})
    if scope["holder"] is None:
        reject("api", (scope.get("client") or ("?",))[0], "no valid token")
        return no_valid_token()
    return None


def token_in(scope: Scope) -> bytes:
    header: bytes = dict(scope["headers"]).get(b"authorization", b"")
    scheme, _, token = header.partition(b" ")
    return token.strip() if scheme.lower() == b"bearer" else b""


def holder_of(request: Request) -> Principal:
    """Return the holder of the request's token."""
    return cast(Principal, request.scope["holder"])


async def _require_operator(request: Request) -> None:
    if not holder_of(request).is_operator:
        raise HTTPException(403, "only an operator's token may do this")


async def _require_observer(request: Request) -> None:
    if not holder_of(request).sees_all:
        raise HTTPException(403, "only an operator's or an observer's token may do this")


OPERATORS_ONLY = Depends(_require_operator)
OBSERVERS_TOO = Depends(_require_observer)
"""Lets in operators and observers. `guard` has already turned away an observer who would change something."""


def _terms_of(request: Request) -> tuple[Principal, Callable[[], Awaitable[bool]], Precondition]:
    """Return who asks for a change to the tokens, how to tell that they still wait, and the versions that it is for."""
    return (
        holder_of(request),
        lambda: awaited(waiting_for(request)()),
        precondition_of(request, "/v1/tokens"),
    )


def _new_holder(asked: object, place: str) -> Principal:
    """Return the holder of a token that is asked for. A limit that is left out is that of the default quota."""
    holder = convert(asked, Principal, place)
    if holder.is_expedited is not UNSET:
        raise HTTPException(422, "is_expedited: no token has this; leave it out, and expedite one order")
    if holder.merges_cells is not UNSET:
        raise InputError(f"{place}: no token has `merges_cells`; leave it out")
    if isinstance(asked, dict) and (given := asked.get("quota")) is not None:
        return replace(holder, quota=convert(given, QuotaChange, "quota").applied_to(DEFAULT_QUOTA))
    return holder


def token_routes(tokens: Tokens) -> APIRouter:
    routes = APIRouter(prefix="/v1/tokens", tags=["operators"], dependencies=[OPERATORS_ONLY])

    @routes.post("", status_code=201)
    async def add(request: Request) -> dict[str, str]:
        """Make a token. It is shown only this once."""
        with as_http_errors(UNSURE):
            holder = _new_holder(await json_body(request), "token")
            token = await tokens.add(holder, *_terms_of(request))
            return {"name": holder.name, "role": holder.role, "token": token}

    @routes.post("/batch", status_code=201)
    async def add_all(request: Request) -> dict[str, str]:
        """Make many tokens. Either all are made or none, and the answer gives each under its holder's name."""
        with as_http_errors(UNSURE):
            if not isinstance(asked := await json_body(request), list):
                raise HTTPException(422, "tokens: give a list, with an object for each token")
            new = [_new_holder(one, f"tokens[{number}]") for number, one in enumerate(asked)]
            made = await tokens.add_all(new, *_terms_of(request))
            return {holder.name: token for holder, token in zip(new, made, strict=True)}

    @routes.get("")
    async def holders() -> Response:
        """List who has a token, and with what quota."""
        with as_http_errors(UNSURE):
            return with_version(as_json(200, await tokens.holders()), tokens.version)

    @routes.patch("/{name}/quota")
    async def change_quota(request: Request, name: str) -> Response:
        """Change an analyst's quota. A limit that is left out stays as it is."""
        with as_http_errors(UNSURE):
            change = convert(await json_body(request), QuotaChange, "quota")
            return as_json(200, await tokens.change_quota(unquote(name), change, *_terms_of(request)))

    @routes.delete("/{name}")
    async def revoke(request: Request, name: str) -> dict[str, str]:
        """Revoke a token. The jobs that were submitted with it keep running."""
        with as_http_errors(UNSURE):
            await tokens.revoke(unquote(name), *_terms_of(request))
        return {"name": unquote(name)}

    return routes
