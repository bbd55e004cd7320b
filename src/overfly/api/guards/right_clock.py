"""Keeps a site whose clock is wrong from the calls that it would date or judge by that clock. Another site takes them.

The leader dates all other changes, and a site with a wrong clock does not lead.
"""

import asyncio

from starlette.responses import Response
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from overfly.api.guards.limits import replaying
from overfly.api.replies import as_json
from overfly.ground.network.membership import Membership
from overfly.model.timeouts import SAMPLE_WALL_S

BY_LINK = "by_link"
"""The ASGI scope key which marks a request for a link, whose expiry this host's clock has judged."""
_IN_DOUBT = "this site's clock is wrong, or too few sites are in touch to show it right; ask another"
_CLOCK = "/v1/fleet/clock"
_READS = "/v1/backup", "/v1/outages", "/v1/expiry", "/v1/denials", "/v1/orbits", "/v1/fleet/doubts", _CLOCK
_CHANGES = tuple(
    f"/v1/{part}" for part in ("tokens", "expiry", "outages", "denials", "orbits", "forecast", "stapi")
)


async def comes_to_know_the_time(membership: Membership) -> bool:
    # A step ahead looks like a pause, until heartbeats have shown how the clocks compare.
    while membership.has_just_woken and not membership.has_wrong_clock:
        await asyncio.sleep(SAMPLE_WALL_S)
    return membership.knows_the_time and not membership.is_behind


async def refusal_for_clock(membership: Membership) -> Response | None:
    return None if await comes_to_know_the_time(membership) else as_json(503, {"reason": _IN_DOUBT})


def with_right_clock(api: ASGIApp, membership: Membership) -> ASGIApp:
    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        refusal = await refusal_for_clock(membership) if _goes_by_the_clock(scope) else None
        await (refusal or api)(scope, receive, send)

    return route


async def doubts_clock(site: ASGIApp, scope: Scope) -> bool:
    """Ask the site about its clock, for the API process, which is about to answer the request `scope` by itself."""

    async def note(message: Message) -> None:
        codes.append(message.get("status"))

    codes: list[int | None] = []
    question = {**scope, "method": "GET", "path": _CLOCK, "query_string": b""}
    await site(question, replaying(b"", asyncio.Future[Message]), note)
    return 503 in codes


def _goes_by_the_clock(scope: Scope) -> bool:
    path: str = scope["path"]
    if scope["method"] == "GET":
        return path in _READS or BY_LINK in scope
    return path.startswith(_CHANGES) or path.endswith(("/links", "/product"))
