"""Serves the fleet's status, and what the control sites' logbooks have of a span of time."""

from typing import Annotated

from fastapi import APIRouter, Query, Request, Response

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OBSERVERS_TOO
from overfly.api.replies import as_json, refuse_other_parameters
from overfly.ground.site import SiteCore
from overfly.model.operations.latency import DEFAULT_SPAN_S


def status_routes(site: SiteCore) -> APIRouter:
    routes = APIRouter(prefix="/v1/fleet", tags=["operators"], dependencies=[OBSERVERS_TOO])

    @routes.get("/status")
    async def status() -> Response:
        """Get each host's release and last word, each site's readiness, and the refusals. This needs no leader."""
        return as_json(200, await awaited(site.status.status()))

    @routes.get("/logbook")
    async def logbook(
        request: Request,
        span_s: Annotated[
            float, Query(gt=0, allow_inf_nan=False, description="In mission seconds.")
        ] = DEFAULT_SPAN_S,
        until_s: Annotated[
            float | None, Query(ge=0, le=1e9, description="When the span ends. By default, now.")
        ] = None,
        outages: Annotated[bool, Query(description="Whether to list the outages too.")] = False,
    ) -> Response:
        """Get the refusals by cause and the use of each kind of resource, in a span of the last 31 days."""
        refuse_other_parameters(request, ("span_s", "until_s", "outages"))
        end_s = site.host.now() if until_s is None else until_s
        extract = site.status.extract(max(0, end_s - span_s), end_s, with_outages=outages)
        return as_json(200, await awaited(extract))

    return routes
