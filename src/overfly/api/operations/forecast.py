"""Serves the calls with which an operator gives a running fleet a cloud forecast."""

import tempfile
from contextlib import closing
from datetime import datetime

import msgspec
from fastapi import APIRouter, Request, Response

from overfly.aio.bridge import awaited
from overfly.aio.rpc import Message
from overfly.api.guards.access import OBSERVERS_TOO, holder_of
from overfly.api.guards.preconditions import precondition_of, with_version
from overfly.api.guards.waiting import waiting_for
from overfly.api.replies import as_http_errors, json_body, raw_body, respond
from overfly.ground.service.operators import OperatorService
from overfly.model import codec
from overfly.model.calls.preconditions import FORECAST_VERSION
from overfly.model.jobs.job import Answer
from overfly.model.operations.cloud_forecast import CloudForecast
from overfly.model.timeouts import STUCK_WALL_S
from overfly.orders.limited_worker import LimitedWorker, Limits, answer_requests


def forecast_routes(service: OperatorService, epoch: datetime) -> APIRouter:
    routes = APIRouter(prefix="/v1/forecast", tags=["operators"], dependencies=[OBSERVERS_TOO])

    @routes.get("")
    async def describe_forecast() -> Response:
        """Say which cloud forecast holds."""
        if isinstance(version := await awaited(service.version(FORECAST_VERSION)), Answer):
            return respond(version)
        return with_version(respond(await awaited(service.forecast())), version)

    @routes.put("")
    async def replace_forecast(request: Request) -> Response:
        """Hand in a GRIB file with the total cloud cover. Overfly's own client sends it condensed, as JSON."""
        precondition, who = precondition_of(request, routes.prefix), holder_of(request)
        with as_http_errors():
            if request.headers.get("content-type") == "application/json":
                forecast = msgspec.convert(await json_body(request), CloudForecast)
            else:
                with closing(_GribReader(_read_files, Limits(STUCK_WALL_S, 1000))) as reader:
                    forecast = await reader.read(_Read(await raw_body(request), epoch, service.now_s))
        return respond(await awaited(service.set_forecast(forecast, who, waiting_for(request), precondition)))

    return routes


class _Read(Message, frozen=True):
    grib: bytes
    epoch: datetime
    now_s: float


class _GribReader(LimitedWorker):
    """A damaged file can crash its decoder, or unpack to any size. So the site leaves that to another process."""

    async def read(self, asked: _Read) -> CloudForecast:
        too_much = "body: is damaged, or unpacks to too much; hand it in with `overfly forecast update`"
        return codec.decode(await self._ask(asked, "", too_much), CloudForecast)


def _read_files(cpu_s: str, memory_mb: str) -> None:
    from overfly.weather.grib import read_forecast_file  # loads GDAL

    def read(asked: _Read) -> bytes:
        with tempfile.NamedTemporaryFile() as file:
            file.write(asked.grib)
            file.flush()
            return codec.encode(read_forecast_file(file.name, "body:", asked.epoch, asked.now_s))

    answer_requests(_Read, read, cpu_s, memory_mb)
