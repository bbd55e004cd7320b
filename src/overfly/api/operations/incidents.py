"""Serves the leader's incidents to operators."""

from typing import Annotated

from fastapi import APIRouter, Query, Request, Response

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OBSERVERS_TOO
from overfly.api.replies import refuse_other_parameters, respond_with_json
from overfly.ground.service.operators import OperatorService
from overfly.model.operations.incident import MAX_LISTED


def incident_routes(service: OperatorService) -> APIRouter:
    routes = APIRouter(tags=["operators"], dependencies=[OBSERVERS_TOO])

    @routes.get("/v1/incidents")
    async def list_incidents(
        request: Request,
        node: Annotated[str | None, Query(description="Only those about this node.")] = None,
        job: Annotated[
            str | None, Query(description="Only those that set back the job with this key.")
        ] = None,
        limit: Annotated[int, Query(ge=1, le=MAX_LISTED)] = 50,
    ) -> Response:
        """List incidents, one for each fault, with their evidence and the jobs that they set back."""
        refuse_other_parameters(request, ("node", "job", "limit"))
        answer = await awaited(service.incidents(limit, node, job))
        return respond_with_json(answer)

    return routes
