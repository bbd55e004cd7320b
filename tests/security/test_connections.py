"""A port takes its callers in good time, however long the turns of its loop are."""

import asyncio
import socket
from contextlib import ExitStack

import uvloop

from overfly.security.connections import ConnectionLimit, accept_for_ever


def test_a_hundred_stations_that_call_a_new_leader_are_accepted_in_a_few_turns() -> None:
    served: list[str] = []

    async def serve(connection: socket.socket, address: str) -> None:
        connection.close()
        served.append(address)

    async def count_turns(listener: socket.socket) -> int:
        accepting, turns = asyncio.create_task(accept_for_ever(listener, ConnectionLimit(128), serve)), 0
        while len(served) < 100:
            turns += 1
            await asyncio.sleep(0)
        accepting.cancel()
        return turns

    with ExitStack() as held:
        listener = held.enter_context(socket.create_server(("127.0.0.1", 0), backlog=128))
        for _ in range(100):
            held.enter_context(socket.create_connection(listener.getsockname()))
        assert uvloop.run(count_turns(listener)) < 30
