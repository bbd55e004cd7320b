"""Serves the calls with which operators pause and resume admission."""

import msgspec
from fastapi import APIRouter, Request, Response

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OBSERVERS_TOO, holder_of
from overfly.api.guards.preconditions import precondition_of, with_version
from overfly.api.guards.waiting import waiting_for
from overfly.api.replies import as_http_errors, json_body, respond, respond_with_json
from overfly.ground.service.operators import OperatorService
from overfly.model.calls.preconditions import ADMISSION_VERSION
from overfly.model.jobs.job import Answer
from overfly.model.operations.pause import PauseRequest


def admission_routes(service: OperatorService) -> APIRouter:
    routes = APIRouter(prefix="/v1/admission", tags=["operators"], dependencies=[OBSERVERS_TOO])

    async def set_pause(request: Request, reason: str | None) -> Response:
        precondition = precondition_of(request, routes.prefix)
        asked = service.set_pause(reason, holder_of(request), waiting_for(request), precondition)
        return respond_with_json(await awaited(asked))

    @routes.get("")
    async def admission() -> Response:
        """Find out whether admission is paused, and by whom and why."""
        if isinstance(version := await awaited(service.version(ADMISSION_VERSION)), Answer):
            return respond(version)
        return with_version(respond(await awaited(service.admission())), version)

    @routes.put("/pause")
    async def pause(request: Request) -> Response:
        """Pause admission. No job is admitted after the answer, and jobs under way go on."""
        with as_http_errors():
            reason = msgspec.convert(await json_body(request), PauseRequest).reason
        return await set_pause(request, reason)

    @routes.delete("/pause")
    async def resume(request: Request) -> Response:
        """Resume admission. If it is not paused, nothing changes."""
        return await set_pause(request, None)

    return routes
