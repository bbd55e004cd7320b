"""Reads a change's `If-Match`, and gives a read its `ETag`. `model/calls/preconditions.py` has the rules.

A proxy hides from the site that a client has given up, so a request that shows that it was forwarded must name a
version.
"""

from fastapi import Request, Response
from starlette.datastructures import Headers
from starlette.exceptions import HTTPException

from overfly.model.calls.preconditions import Precondition

_PROXY_HEADERS = (
    "forwarded",
    "via",
    "x-forwarded",
    "x-real-ip",
    "x-client-ip",
    "x-cluster-client-ip",
    "x-original-",
    "x-envoy-",
    "true-client-ip",
    "cf-connecting-ip",
    "fastly-client-ip",
    "cdn-loop",
)
"""How the names of the headers begin that proxies and load balancers add."""


def sign_of_proxy(headers: Headers) -> str | None:
    """Return the name of a header which shows that a request was forwarded, if it has one."""
    return next((name for name in headers if name.startswith(_PROXY_HEADERS)), None)


def precondition_of(request: Request, read_at: str) -> Precondition:
    """Return the versions that the request names. `read_at` is the path that gives the latest."""
    named = tuple(tag.strip() for line in request.headers.getlist("if-match") for tag in line.split(","))
    if named and "*" not in named:
        return named
    if sign := sign_of_proxy(request.headers):
        raise HTTPException(
            428,
            f"If-Match: this request came through a proxy, as its `{sign}` header shows, where a try that you gave up "
            f"could undo a later change; send the ETag of GET {read_at} in If-Match",
        )
    return None


def with_version(response: Response, version: str) -> Response:
    """Give a response its `ETag`, which no proxy may serve from a cache, or weaken by compressing the body."""
    if response.status_code == 200:
        response.headers.update({"ETag": version, "Cache-Control": "no-store, no-transform"})
    return response
