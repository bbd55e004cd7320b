"""Tells a connection that has merely closed from an error that is worth reporting."""

import asyncio
import socket
from typing import Any


def is_closed_connection(context: dict[str, Any]) -> bool:
    """uvloop raises a plain RuntimeError if a connection closes while a TLS read of it is still queued."""
    return "transport" in context and str(context.get("exception")).endswith("the handler is closed")


def is_abandoned_lookup(context: dict[str, Any]) -> bool:
    """uvloop goes on looking a name up when the call that wanted it is cancelled, and reports it if that fails."""
    return "duty" not in context and isinstance(context.get("exception"), socket.gaierror)


def report_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Print an error that has reached the loop. The reader of a closed connection is told, so that is not printed."""
    if not (is_closed_connection(context) or is_abandoned_lookup(context)):
        loop.default_exception_handler(context)
