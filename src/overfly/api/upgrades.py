"""Serves the calls about an upgrade, and refuses those calls that the fleet's level does not allow yet."""

import re
from contextlib import suppress

import msgspec
from fastapi import APIRouter, Request, Response
from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.aio.bridge import awaited
from overfly.api.access import OBSERVERS_TOO, holder_of
from overfly.api.limits import replaying
from overfly.api.replies import as_http_errors, as_json, json_body, respond
from overfly.ground.network.calls import UNSURE
from overfly.ground.records.releases import read_level, read_status
from overfly.ground.service.operators import OperatorService
from overfly.model.decoding import UNDECODABLE
from overfly.model.errors import Unavailable
from overfly.model.fields import convert
from overfly.model.future import spawn
from overfly.model.ports import Records
from overfly.model.releases import THIS_RELEASE, Feature, Hosting, UpgradeEnd

_CHANGES = {
    "/v1/orbits": Feature.FLEET_CHANGES,
    "/v1/denials": Feature.DENIALS,
    "/v1/forecast": Feature.FORECASTS,
    "/v1/expiry|/v1/jobs/[^/]+/product": Feature.REMOVALS,
    "/v1/(order|standing-order|webhook).*": Feature.DESK,
}
"""The paths at which any change needs a feature."""


def upgrade_routes(service: OperatorService) -> APIRouter:
    routes = APIRouter(prefix="/v1/upgrade", tags=["operators"], dependencies=[OBSERVERS_TOO])

    @routes.get("")
    async def upgrade_status() -> Response:
        """Say which release each host runs, and which one's behaviour the fleet has."""
        return respond(await awaited(service.upgrade_status()))

    @routes.post("/finish")
    async def finish_upgrade(request: Request) -> Response:
        """Begin this release's behaviour without some hosts that are down. They are kept out until they have it."""
        with as_http_errors():
            end = convert(await json_body(request), UpgradeEnd, "upgrade")
        return respond(await awaited(service.finish_upgrade(end.without, holder_of(request))))

    return routes


def within_level(site: ASGIApp, records: Records, hosting: Hosting) -> ASGIApp:
    """Answer 409 to a change that some host could not follow. This runs in the API process, on whole bodies."""
    level = hosting.first_level

    async def refusal_of(feature: Feature) -> Response | None:
        nonlocal level
        try:
            if (level := await awaited(spawn(read_level(records, hosting)))).allows(feature):
                return None
            status = await awaited(spawn(read_status(records, hosting)))
            return as_json(409, {"reason": status.refusal_of(feature)})
        except Unavailable:
            return respond(UNSURE)

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        if level == THIS_RELEASE or scope["method"] in ("GET", "HEAD"):
            return await site(scope, receive, send)
        path = scope["raw_path"].decode("latin-1")
        feature = next((needed for paths, needed in _CHANGES.items() if re.fullmatch(paths, path)), None)
        if path.startswith("/v1/tokens"):
            body = (await receive()).get("body", b"")
            feature, receive = Feature.TEAMS if _names_a_team(body) else None, replaying(body, receive)
        refusal = await refusal_of(feature) if feature else None
        await (refusal or site)(scope, receive, send)

    return route


def _names_a_team(body: bytes) -> bool:
    with suppress(*UNDECODABLE):
        asked = msgspec.json.decode(body, type=dict[str, object] | list[dict[str, object]])
        return any(token.get("team") for token in (asked if isinstance(asked, list) else [asked]))
    return False
