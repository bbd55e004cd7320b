"""Serves the audit trail to operators."""

import math
from typing import Annotated

from fastapi import APIRouter, Query, Request, Response

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OPERATORS_ONLY
from overfly.api.replies import refuse_other_parameters, respond
from overfly.ground.records.audit_log import NEXT_PATTERN
from overfly.ground.service.operators import OperatorService
from overfly.model.calls.audit_log import MAX_PER_PAGE, Action, TrailQuery

_Time = Annotated[float | None, Query(allow_inf_nan=False, description="In mission seconds.")]


def trail_routes(service: OperatorService) -> APIRouter:
    routes = APIRouter(tags=["operators"], dependencies=[OPERATORS_ONLY])

    @routes.get("/v1/trail")
    async def search_trail(
        request: Request,
        action: Annotated[tuple[Action, ...], Query(description="Repeat it for any of several.")] = (),
        by: Annotated[str | None, Query(description="The name of the token that was used.")] = None,
        subject: Annotated[str | None, Query(description="A token's holder, a job's key or a node.")] = None,
        since_s: _Time = None,
        until_s: _Time = None,
        after: Annotated[
            str | None, Query(pattern=NEXT_PATTERN, description="The `next` of the page before.")
        ] = None,
        limit: Annotated[int, Query(ge=1, le=MAX_PER_PAGE)] = 100,
    ) -> Response:
        """Search the audit trail of who changed what, newest first. Ask for pages until `next` is null."""
        refuse_other_parameters(request, TrailQuery.__struct_fields__, repeatable="action")
        since_s, until_s = -math.inf if since_s is None else since_s, math.inf if until_s is None else until_s
        query = TrailQuery(action, by, subject, since_s, until_s, after, limit)
        return respond(await awaited(service.trail(query)))

    return routes
