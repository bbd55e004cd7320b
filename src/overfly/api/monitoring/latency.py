"""Serves a running fleet's latency by cause and by customer, as JSON and as Prometheus gauges, in the API process."""

from collections.abc import Callable, Iterator
from typing import Annotated

from fastapi import APIRouter, FastAPI, Query, Request, Response
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, CollectorRegistry, generate_latest
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector
from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.api.app import explain_errors
from overfly.api.guards.access import OBSERVERS_TOO, holder_of
from overfly.api.guards.right_clock import doubts_clock
from overfly.api.monitoring.deliveries import Deliveries
from overfly.api.replies import as_http_errors, as_json, refuse_other_parameters, respond
from overfly.ground.network.calls import UNSURE
from overfly.model.operations.latency import DEFAULT_SPAN_S, Latency, LatencyReport

_REPORT, _METRICS = "/v1/latency", "/metrics/latency"
_METRICS_SPAN_S = 3600.0
MOST_CUSTOMERS = 20
"""How many customers the metrics name. The report has them all."""

_Span = Annotated[float, Query(gt=0, allow_inf_nan=False, description="In mission seconds.")]
_Until = Annotated[float | None, Query(ge=0, le=1e9, description="When the span ends. By default, now.")]


def with_latency(site: ASGIApp, deliveries: Deliveries, now: Callable[[], float]) -> ASGIApp:
    """Answer the calls of `latency_routes`, and pass all others to `site`."""
    app = FastAPI(openapi_url=None)
    app.state.deliveries, app.state.now = deliveries, now
    app.include_router(latency_routes())
    explain_errors(app)

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        answer = site
        if scope["path"] in (_REPORT, _METRICS):
            answer = respond(UNSURE) if await doubts_clock(site, scope) else app
        await answer(scope, receive, send)

    return route


def latency_routes() -> APIRouter:
    routes = APIRouter()

    @routes.get(_REPORT)
    async def split_latency(
        request: Request, span_s: _Span = DEFAULT_SPAN_S, until_s: _Until = None
    ) -> Response:
        """Split the latency of the jobs delivered in a span by cause and by customer. An analyst gets their own."""
        refuse_other_parameters(request, ("span_s", "until_s"))
        return as_json(200, await _report(request, span_s, until_s))

    @routes.get(_METRICS, response_class=Response, dependencies=[OBSERVERS_TOO])
    async def scrape_latency(request: Request, span_s: _Span = _METRICS_SPAN_S) -> Response:
        """Get the split of the latency as Prometheus gauges. This needs an observer's or an operator's token."""
        refuse_other_parameters(request, ("span_s",))
        registry = CollectorRegistry()
        registry.register(_Gauges(await _report(request, span_s, None)))
        return Response(generate_latest(registry), media_type=CONTENT_TYPE_PLAIN_0_0_4)

    return routes


async def _report(request: Request, span_s: float, until_s: float | None) -> LatencyReport:
    deliveries: Deliveries = request.app.state.deliveries
    end_s: float = request.app.state.now() if until_s is None else until_s
    with as_http_errors():
        return await deliveries.report(end_s - span_s, end_s, holder_of(request))


class _Gauges(Collector):
    def __init__(self, report: LatencyReport) -> None:
        self._report = report

    def collect(self) -> Iterator[GaugeMetricFamily]:
        named = list(self._report.customers.items())[:MOST_CUSTOMERS]
        yield from _gauges("overfly_latency", [], [([], self._report.overall)])
        yield from _gauges("overfly_customer_latency", ["customer"], [([name], its) for name, its in named])


def _gauges(name: str, labels: list[str], groups: list[tuple[list[str], Latency]]) -> list[GaugeMetricFamily]:
    jobs = GaugeMetricFamily(f"{name}_jobs", "Jobs delivered in the span.", labels=[*labels, "jobs"])
    means = GaugeMetricFamily(
        f"{name}_seconds", "Their mean latency by cause, in mission time.", labels=[*labels, "jobs", "cause"]
    )
    for values, latency in groups:
        for which, split in (("all", latency.all), ("slowest", latency.slowest)):
            jobs.add_metric([*values, which], split.jobs)
            for cause, spent_s in split.spent_s.items() if split.jobs else ():
                means.add_metric([*values, which, cause], spent_s)
    return [jobs, means]
