"""Serves the calls with which operators pause and resume admission."""

import msgspec
from fastapi import APIRouter, Request, Response

from overfly.aio.bridge import awaited
from overfly.api.access import OBSERVERS_TOO, holder_of
from overfly.api.replies import as_http_errors, json_body, respond, respond_with_json
from overfly.api.waiting import waiting_for
from overfly.ground.service.operators import OperatorService
from overfly.model.pause import PauseRequest


def admission_routes(service: OperatorService) -> APIRouter:
    routes = APIRouter(prefix="/v1/admission", tags=["operators"], dependencies=[OBSERVERS_TOO])

    @routes.get("")
    async def admission() -> Response:
        """Find out whether admission is paused, and by whom and why."""
        return respond(await awaited(service.admission()))

    @routes.put("/pause")
    async def pause(request: Request) -> Response:
        """Pause admission. No job is admitted after the answer, and jobs under way go on."""
        with as_http_errors():
            reason = msgspec.convert(await json_body(request), PauseRequest).reason
        return respond_with_json(
            await awaited(service.set_pause(reason, holder_of(request), waiting_for(request)))
        )

    @routes.delete("/pause")
    async def resume(request: Request) -> Response:
        """Resume admission. If it is not paused, nothing changes."""
        return respond_with_json(
            await awaited(service.set_pause(None, holder_of(request), waiting_for(request)))
        )

    return routes
