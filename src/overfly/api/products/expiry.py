"""Serves the calls with which operators say when products and jobs expire, and anybody finds out what has expired."""

from fastapi import APIRouter, Request, Response

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OBSERVERS_TOO, holder_of
from overfly.api.guards.preconditions import precondition_of, with_version
from overfly.api.guards.waiting import waiting_for
from overfly.api.replies import as_http_errors, json_body, respond
from overfly.ground.records.schema import EXPIRY
from overfly.ground.site import SiteCore
from overfly.model.inputs.fields import convert
from overfly.model.jobs.expiry import ExpiryChange
from overfly.model.jobs.job import Answer


def expiry_routes(site: SiteCore) -> APIRouter:
    routes = APIRouter(prefix="/v1/expiry", tags=["operators"])

    @routes.get("/horizon")
    async def horizon(request: Request) -> Response:
        """Find out which of your jobs and products have expired. Any token may call this."""
        return respond(await awaited(site.expiry.horizon(holder_of(request))))

    @routes.get("", dependencies=[OBSERVERS_TOO])
    async def expiry() -> Response:
        """Find out for how long products and jobs are kept, and what has expired so far."""
        if isinstance(version := await awaited(site.operators.version(EXPIRY)), Answer):
            return respond(version)
        return with_version(respond(await awaited(site.expiry.status())), version)

    @routes.put("", dependencies=[OBSERVERS_TOO])
    async def set_expiry(request: Request) -> Response:
        """Say for how long products and jobs are kept. What has expired never comes back, so try `dry_run` first."""
        with as_http_errors():
            change = convert(await json_body(request), ExpiryChange, "expiry")
        precondition = None if change.dry_run else precondition_of(request, routes.prefix)
        return respond(
            await awaited(site.expiry.change(change, holder_of(request), waiting_for(request), precondition))
        )

    return routes
