"""Links that open one product without a token, for programs such as QGIS that send no headers.

A link carries a signed *grant*, so the sites store nothing for it. It ends at its time, which is wall time, or once the
token that made it is revoked. It names the product's checksum, so it never opens another job that has
been given the same key after a loss. It is signed with a key of that token's own, and so outlasts any other token.
"""

import base64
import hmac
import time
from contextlib import suppress
from datetime import UTC, datetime

import msgspec
from fastapi import APIRouter, Request, Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.aio.bridge import awaited
from overfly.api.guards.access import ON_TOKEN, holder_of
from overfly.api.guards.revocable import AnswerEnded, FindHolder, while_held
from overfly.api.guards.right_clock import BY_LINK, doubts_clock
from overfly.api.replies import as_http_errors, as_json, json_body, key_in, respond, segment_of
from overfly.ground.network.calls import UNSURE
from overfly.ground.service.jobs import JobService
from overfly.model.calls.link import Link, LinkRequest
from overfly.model.calls.principal import FIRST_OPERATOR, Principal
from overfly.model.calls.sessions import MARK_DIGITS
from overfly.model.codec import Extensible, decode_json
from overfly.model.errors import Unavailable
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.inputs.fields import convert
from overfly.security.token_table import Token
from overfly.security.tokens import Revoked, Tokens

PREFIX = "/links/"
_EXPIRED_LINKS = Principal("(expired links)", "observer")
"""They share one pace at the site, so that none uses up its maker's."""


class Grant(Extensible, frozen=True):
    key: str
    sha256: str
    by: str
    """The mark of the token that made it. The first token's is empty."""
    until_unix_s: int


def _signature(tokens: Tokens, text: str, maker: Token | None) -> str:
    """Sign for the token `maker`, or else for the first one."""
    key = (maker and maker.link_key) or tokens.derived_key("links")
    return hmac.digest(key, text.encode(), "sha256")[:16].hex()


def path_of(grant: Grant, tokens: Tokens, maker: Token | None = None) -> str:
    text = base64.urlsafe_b64encode(msgspec.json.encode(grant)).decode().rstrip("=")
    return f"{PREFIX}{text}/{_signature(tokens, text, maker)}"


def _finder_of_maker(grant: Grant, token: Token | None, tokens: Tokens) -> FindHolder:
    async def find() -> Principal | None:
        if not grant.by:
            return FIRST_OPERATOR
        return await tokens.holder_by_hash(token.digest) if token else None

    return find


def _no_link() -> Response:
    reason = "this is no link of this fleet's, or the first token that made it has been replaced"
    return as_json(404, {"reason": f"{reason}; copy all of it, or ask for a new one"})


def link_routes(service: JobService, tokens: Tokens) -> APIRouter:
    routes = APIRouter(tags=["jobs"])

    @routes.post("/v1/jobs/{key}/links")
    async def make(request: Request, key: str) -> Response:
        """Make a link that opens the product without a token, until it expires. Its path is valid at every site."""
        with as_http_errors():
            asked, who = convert(await json_body(request), LinkRequest, "link"), holder_of(request)
            token = await tokens.for_links(who.name)
        if token is None and who.name != FIRST_OPERATOR.name:
            raise Revoked
        answer = await awaited(service.product(key_in(key), who))
        if answer.code != 200 or answer.record is None or answer.record.delivery is None:
            return respond(answer)
        grant = Grant(
            answer.record.key,
            answer.record.delivery.sha256,
            token.digest.hex()[:MARK_DIGITS] if token else "",
            int(time.time() + asked.valid_s),
        )
        url = f"{request.base_url}{path_of(grant, tokens, token)[1:]}"
        return as_json(200, Link(url, datetime.fromtimestamp(grant.until_unix_s, UTC)))

    return routes


def with_links(public: ASGIApp, site: ASGIApp, tokens: Tokens) -> ASGIApp:
    """Pass a valid link to `site`, as its maker's request for the product. This runs in the API process."""

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        on_token = scope.pop(ON_TOKEN)
        if not scope["path"].startswith(PREFIX) or scope["method"] not in ("GET", "HEAD"):
            return await public(scope, receive, send)
        text, _, signature = scope["path"].removeprefix(PREFIX).partition("/")
        try:
            grant = decode_json(base64.urlsafe_b64decode(text + "=="), Grant)
        except (ValueError, *UNDECODABLE):
            return await _no_link()(scope, receive, send)
        try:
            token = await tokens.with_mark(grant.by) if grant.by else None
            signatures = (_signature(tokens, text, signer).encode() for signer in (token, None))
            is_revoked = grant.by and token is None
            if not (is_revoked or any(hmac.compare_digest(signature.encode(), one) for one in signatures)):
                return await _no_link()(scope, receive, send)
            find_maker = _finder_of_maker(grant, token, tokens)
            maker, send_on = await find_maker(), while_held(find_maker, send)
        except Unavailable:
            return await respond(UNSURE)(scope, receive, send)

        async def send_if_granted(message: Message) -> None:
            if message.get("status") == 410:  # Its body has the job's record, which a link does not open.
                await as_json(410, {"reason": "this link's product has been removed"})(scope, receive, send)
                raise AnswerEnded
            is_final = message.get("status", 503) not in (416, 503)
            if is_final and dict(message["headers"]).get(b"etag") != f'"{grant.sha256}"'.encode():
                await expired(scope, receive, send)
                raise AnswerEnded
            await send_on(message)
            if scope["method"] == "HEAD":
                await send({"type": "http.response.body"})
                raise AnswerEnded

        expired = as_json(403, {"reason": "this link has expired; ask for a new one"})
        if maker is None:
            return await expired(scope, receive, send)
        if time.time() >= grant.until_unix_s:
            is_in_doubt = await doubts_clock(site, {**scope, "holder": _EXPIRED_LINKS})
            return await (respond(UNSURE) if is_in_doubt else expired)(scope, receive, send)
        on_token(
            f"{PREFIX}{maker.name}"
        )  # Counted apart, so that readers never close their maker's connections.
        as_asked = {"method": "GET", "path": f"/v1/jobs/{segment_of(grant.key)}/product", "holder": maker}
        with suppress(AnswerEnded):
            await site({**scope, **as_asked, BY_LINK: True}, receive, send_if_granted)

    return route
