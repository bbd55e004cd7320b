"""Serves the forecast's chance of cloud at given places and times. The order desk asks this for its quotes."""

import asyncio

from fastapi import APIRouter, Request, Response

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OBSERVERS_TOO
from overfly.api.replies import as_http_errors, as_json, json_body, respond
from overfly.ground.service.operators import OperatorService
from overfly.model.fleets.fleet import Fleet
from overfly.model.inputs.fields import convert
from overfly.model.jobs.job import Answer
from overfly.model.operations.cloud_forecast import CloudForecast, CloudQuestion
from overfly.weather.forecast import Forecast


def cloud_chance_routes(service: OperatorService, fleet: Fleet) -> APIRouter:
    routes = APIRouter(tags=["operators"], dependencies=[OBSERVERS_TOO])
    forecast, turn = Forecast(fleet), asyncio.Lock()

    def chances(asked: CloudQuestion, given: CloudForecast | None, now_s: float) -> list[float | None]:
        forecast.take(given)
        return [forecast.chance_cloudy(*look, asked.percent / 100, now_s) for look in asked.looks]

    @routes.post("/v1/cloud-chances")
    async def cloud_chances(request: Request) -> Response:
        """Get the chance that each look is cloudier than `percent`. It is null where there is no forecast."""
        with as_http_errors():
            asked = convert(await json_body(request), CloudQuestion, "body")
        if isinstance(given := await awaited(service.given_forecast()), Answer):
            return respond(given)
        async with turn:
            return as_json(200, await asyncio.to_thread(chances, asked, given, service.now_s))

    return routes
