"""Serves the list of jobs, a page at a time."""

import math
from typing import Annotated, Literal

from fastapi import APIRouter, Request, Response
from fastapi import Query as Parameter
from msgspec.structs import replace

from overfly.aio.bridge import awaited
from overfly.api.guards.access import holder_of
from overfly.api.jobs.cursors import Cursors
from overfly.api.replies import refuse_other_parameters, respond
from overfly.ground.service.jobs import JobService
from overfly.model.calls.listing import MAX_PER_PAGE, PLACE_PATTERN, Page, Query
from overfly.model.jobs.job import Status

_Time = Annotated[
    float | None, Parameter(allow_inf_nan=False, description="Of submission, in mission seconds.")
]
_PARAMETERS = ("status", "priority", "owner", "since_s", "until_s", "after", "limit")


def list_routes(service: JobService, cursors: Cursors) -> APIRouter:
    routes = APIRouter(tags=["jobs"])

    @routes.get("/v1/jobs")
    async def list_jobs(
        request: Request,
        status: Annotated[tuple[Status, ...], Parameter(description="Repeat it for any of several.")] = (),
        priority: Literal["routine", "urgent"] | None = None,
        owner: str | None = None,
        since_s: _Time = None,
        until_s: _Time = None,
        after: Annotated[
            str, Parameter(pattern=PLACE_PATTERN, description="The `next` of the page before.")
        ] = "",
        limit: Annotated[int, Parameter(ge=1, le=MAX_PER_PAGE)] = 100,
    ) -> Response:
        """List jobs, newest first. An analyst gets only their own. Ask for pages until `next` is null."""
        refuse_other_parameters(request, _PARAMETERS, repeatable="status")
        since_s, until_s = -math.inf if since_s is None else since_s, math.inf if until_s is None else until_s
        query = Query(frozenset(status), priority, owner, since_s, until_s, after, limit)
        page = await awaited(service.list_jobs(query, who := holder_of(request)))
        if isinstance(page, Page):
            page = replace(page, cursor=cursors.write(int(page.cursor), who))
        return respond(page)

    return routes
