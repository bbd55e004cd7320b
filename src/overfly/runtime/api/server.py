"""Speaks HTTP, on the running loop."""

import contextlib
import socket
from collections.abc import Callable, Iterator

import uvicorn
from starlette.types import ASGIApp, Receive, Scope, Send

from overfly.runtime.security.identity import Identity


class _Server(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """The node decides what a signal means."""
        yield


async def serve(
    api: ASGIApp, door: socket.socket, on_bug: Callable[[Exception], None], identity: Identity | None = None
) -> None:
    """Until cancelled."""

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
    await _Server(config).serve([door])
