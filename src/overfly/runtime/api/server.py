"""Serves the API on a site's own event loop."""

import asyncio
import contextlib
import socket
from collections.abc import Callable, Iterator

import uvicorn
from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.runtime.layout import Address
from overfly.runtime.security.identity import Identity


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """The node decides what a signal means."""
        yield


def serve(
    api: ASGIApp, address: Address, on_bug: Callable[[Exception], None], identity: Identity | None = None
) -> asyncio.Task[None]:
    """Listens at once, and answers on the running loop."""

    async def watched(scope: Scope, receive: Receive, send: Send) -> None:
        try:
            await api(scope, receive, send)
        except Exception as error:
            on_bug(error)

    config = uvicorn.Config(
        watched,
        http="httptools",
        ws="none",
        lifespan="off",
        log_config=None,
        log_level="error",
        access_log=False,
        proxy_headers=False,
        server_header=False,
        timeout_keep_alive=120,
        ssl_context_factory=(lambda *_: identity.for_clients()) if identity else None,
    )
    return asyncio.create_task(_Server(config).serve([socket.create_server(address, backlog=2048)]))
