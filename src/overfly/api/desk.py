"""Tells the requests for a site's order desk from those for the site itself. This runs in the API process."""

from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.api.replies import as_json

DOCS = "/docs/orders"
CATALOGUE, CATALOGUE_DOCS = "/stac", "/docs/stac"
_PREFIXES = (
    "/v1/order",
    "/v1/opportunities",
    "/v1/standing-orders",
    "/v1/webhook",
    CATALOGUE,
    DOCS,
    CATALOGUE_DOCS,
)
_NO_DESK = (
    "this fleet has no order desk; `overfly up` and `overfly host` start one, and `overfly run` does not"
)


def with_desk(site: ASGIApp, desk: ASGIApp | None) -> ASGIApp:
    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        if not scope["path"].startswith(_PREFIXES):
            return await site(scope, receive, send)
        await (desk or as_json(404, {"reason": _NO_DESK}))(scope, receive, send)

    return route
