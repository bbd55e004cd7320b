"""Serves the calls with which operators announce and call off planned outages."""

from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request, Response
from starlette.exceptions import HTTPException

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OBSERVERS_TOO, holder_of
from overfly.api.guards.preconditions import precondition_of, with_version
from overfly.api.guards.waiting import waiting_for
from overfly.api.replies import as_json, json_body, refuse_other_parameters, respond
from overfly.ground.service.operators import OperatorService
from overfly.model.calls.preconditions import OUTAGES_VERSION
from overfly.model.jobs.job import Answer
from overfly.model.operations.outage import PlannedOutage


def outage_routes(service: OperatorService) -> APIRouter:
    routes = APIRouter(prefix="/v1/outages", tags=["operators"], dependencies=[OBSERVERS_TOO])

    @routes.get("")
    async def list_outages() -> Response:
        """List the outages that are not over yet, and give the mission time."""
        if isinstance(version := await awaited(service.version(OUTAGES_VERSION)), Answer):
            return respond(version)
        return with_version(respond(await awaited(service.outages())), version)

    @routes.post("", status_code=201)
    async def add_outage(request: Request) -> Response:
        """Announce an outage of a node, a host or a pattern. A repeat replaces one with the same start."""
        try:
            outage = msgspec.convert(await json_body(request), PlannedOutage)
        except msgspec.ValidationError as error:
            raise HTTPException(422, f"an outage has a node, from_s and for_s: {error}") from None
        precondition = precondition_of(request, routes.prefix)
        answer = await awaited(
            service.announce(outage, holder_of(request), waiting_for(request), precondition)
        )
        return as_json(201, outage) if answer.code == 201 else respond(answer)

    @routes.delete("")
    async def remove_outage(
        request: Request, node: str, from_s: Annotated[float | None, Query(allow_inf_nan=False)] = None
    ) -> Response:
        """Call off the outage of a node, a host or a pattern that starts at `from_s`, or all of them."""
        refuse_other_parameters(request, ("node", "from_s"))
        precondition = precondition_of(request, routes.prefix)
        answer = await awaited(
            service.withdraw(node, from_s, holder_of(request), waiting_for(request), precondition)
        )
        return as_json(200, {"node": node}) if answer.code == 200 else respond(answer)

    return routes
