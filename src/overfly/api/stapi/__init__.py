"""The Sensor Tasking API, at /v1/stapi. It keeps nothing of its own: an order is a job, and its id the job's key.

- It is loaded by the first request for it, in a thread. Until then it costs no process any time or memory.
- An unexpected exception in the native API stops the site. Here it only gives a 500 and a line in the site's log,
  because this code changes state only through the job service, and most of it is a library's.
"""

import asyncio
import traceback

from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.api.guards.access import STAPI
from overfly.ground.service.jobs import JobService

DOCS = "/docs/stapi"


def with_stapi(native: ASGIApp, service: JobService) -> ASGIApp:
    loading: asyncio.Task[ASGIApp] | None = None

    def load() -> ASGIApp:
        from overfly.api.stapi.app import make_stapi

        return make_stapi(service, STAPI, DOCS)

    async def route(scope: Scope, receive: Receive, send: Send) -> None:
        nonlocal loading
        if not scope["path"].startswith((STAPI, DOCS)):
            return await native(scope, receive, send)
        loading = loading or asyncio.create_task(asyncio.to_thread(load))
        try:
            await (await asyncio.shield(loading))(scope, receive, send)
        except Exception:
            traceback.print_exc()

    return route
