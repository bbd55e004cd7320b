"""Serves the health checks and the Prometheus metrics. The health checks need no token."""

from fastapi import APIRouter, Response
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from overfly.aio.bridge import awaited
from overfly.api.guards.access import OBSERVERS_TOO
from overfly.api.monitoring.latency import latency_routes
from overfly.api.monitoring.metrics import Metrics
from overfly.api.replies import as_json
from overfly.ground.site import SiteCore


def monitoring_routes(site: SiteCore, metrics: Metrics) -> APIRouter:
    routes = APIRouter(tags=["operators"])
    routes.include_router(latency_routes())  # For the API's description: the API process answers them.

    @routes.get("/healthz")
    async def alive() -> Response:
        """Check that the site is alive. The answer is 200 whenever its event loop runs."""
        return as_json(200, {"status": "alive"})

    @routes.get("/servingz")
    async def serving() -> Response:
        """Check that the site can take requests. The answer is 200 while it hears a leader, and otherwise 503."""
        if site.serving:
            return as_json(200, {"status": "serving"})
        return as_json(503, {"reason": "this site hears no leader; ask another"})

    @routes.get("/readyz")
    async def ready() -> Response:
        """Check that the site serves, and holds all that it should. Either answer says how far a repair has come."""
        reason = await awaited(site.why_not_ready())
        verdict = {"reason": reason} if reason else {"status": "ready"}
        return as_json(503 if reason else 200, {**verdict, "repair": site.scrubber.progress()})

    @routes.get("/metrics", response_class=Response, dependencies=[OBSERVERS_TOO])
    async def scrape() -> Response:
        """Get the Prometheus metrics. This needs an observer's or an operator's token."""
        return Response(metrics.text(), media_type=CONTENT_TYPE_PLAIN_0_0_4)

    return routes
