"""Serves the schedules of satellites and stations to other systems, and takes the denials of passes."""

import asyncio
from typing import Annotated, Literal

import msgspec
from fastapi import APIRouter, Query, Request, Response
from starlette.exceptions import HTTPException

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OBSERVERS_TOO, holder_of
from overfly.api.guards.preconditions import precondition_of, with_version
from overfly.api.guards.waiting import waiting_for
from overfly.api.replies import (
    as_json,
    json_body,
    refuse_other_parameters,
    respond,
    respond_with_json,
)
from overfly.ground.service.operators import OperatorService
from overfly.model.calls.preconditions import DENIALS_VERSION
from overfly.model.jobs.job import Answer
from overfly.model.operations.schedule import DEFAULT_HOURS, MAX_HOURS, DeniedPass, Schedules, as_csv

_CURSOR = r"^[0-9]{1,12}-[0-9]{1,12}-[0-9]{1,18}"


def schedule_routes(service: OperatorService) -> APIRouter:
    routes = APIRouter(prefix="/v1", tags=["operators"], dependencies=[OBSERVERS_TOO])

    @routes.get("/schedules")
    async def get_schedules(
        request: Request,
        node: Annotated[list[str] | None, Query(description="Only these satellites or stations.")] = None,
        hours: Annotated[float, Query(gt=0, le=MAX_HOURS)] = DEFAULT_HOURS,
        since: Annotated[str | None, Query(pattern=f"{_CURSOR}$", description="An earlier `cursor`.")] = None,
        after: Annotated[str | None, Query(pattern=f"{_CURSOR}:", description="A page's `next`.")] = None,
        form: Annotated[Literal["json", "csv"], Query(alias="format")] = "json",
    ) -> Response:
        """Get each node's captures and passes. With `since`, get only the nodes whose schedules may have changed."""
        refuse_other_parameters(
            request, ("node", "hours", "format", *("since", "after") * (form == "json")), "node"
        )
        if form == "json":
            return respond_with_json(await awaited(service.schedules(node or (), hours, since, after)))
        parts: list[str] = []
        while after or not parts:
            if not (answer := await awaited(service.schedules(node or (), hours, None, after))).body:
                return respond(answer)
            page = msgspec.json.decode(answer.body, type=Schedules)
            for activities in page.nodes.values():
                parts.append(as_csv(activities, has_header=not parts))
                await asyncio.sleep(0)
            after = page.next
        return Response("".join(parts), media_type="text/csv")

    @routes.get("/denials")
    async def list_denials() -> Response:
        """List the denials of passes that are not over yet."""
        if isinstance(version := await awaited(service.version(DENIALS_VERSION)), Answer):
            return respond(version)
        denials = await awaited(service.denials())
        return (
            respond(denials) if isinstance(denials, Answer) else with_version(as_json(200, denials), version)
        )

    async def change(request: Request, fields: object, place: str, *, is_withdrawn: bool) -> Response:
        try:
            denied = msgspec.convert(fields, DeniedPass)
        except msgspec.ValidationError as error:
            fix = "give a `station`, and a `start` and an `end` such as 2027-01-04T06:00:00Z"
            raise HTTPException(422, f"{place}: {error}; {fix}") from None
        asker = holder_of(request), waiting_for(request), precondition_of(request, "/v1/denials")
        answer = await awaited(service.deny(denied, *asker, is_withdrawn=is_withdrawn))
        return as_json(answer.code, denied) if answer.code < 300 else respond(answer)

    @routes.post("/denials", status_code=201)
    async def deny(request: Request) -> Response:
        """Deny passes. New plans avoid them, and the jobs that had booked them are planned again."""
        return await change(request, await json_body(request), "body", is_withdrawn=False)

    @routes.delete("/denials")
    async def withdraw(
        request: Request, station: str, start: str, end: str, satellite: str | None = None
    ) -> Response:
        """Withdraw the denial that has exactly these fields."""
        refuse_other_parameters(request, DeniedPass.__struct_fields__)
        fields = {"station": station, "start": start, "end": end, "satellite": satellite}
        return await change(request, fields, "query", is_withdrawn=True)

    return routes
