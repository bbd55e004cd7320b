"""A port takes its callers in good time, however long the turns of its loop are."""

import asyncio
import select
import socket
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import pytest
import uvloop

from overfly.security import connections
from overfly.security.connections import ConnectionLimit, accept_for_ever
from tests.api.test_limits import until

MEMBER = "127.0.0.3"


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


@pytest.mark.parametrize("turn_cpu_s", [0, 0.035])
def test_a_crowd_of_clients_gets_few_handshakes_in_a_turn_and_more_in_a_long_one(
    monkeypatch: pytest.MonkeyPatch, turn_cpu_s: float
) -> None:
    served, turns = list[int](), 0
    monkeypatch.setattr(connections, "time", SimpleNamespace(thread_time=lambda: turns * turn_cpu_s))

    async def serve(connection: socket.socket, _: str) -> None:
        connection.close()
        served.append(turns)

    async def count_turns(listener: socket.socket) -> None:
        nonlocal turns
        limit = ConnectionLimit(128)
        accepting = asyncio.create_task(
            accept_for_ever(listener, limit, serve, is_tls=True, is_for_clients=True)
        )
        while len(served) < 25:
            turns += 1
            await asyncio.sleep(0)
        accepting.cancel()

    with ExitStack() as held:
        listener = held.enter_context(socket.create_server(("127.0.0.1", 0), backlog=128))
        for _ in range(25):
            held.enter_context(socket.create_connection(listener.getsockname()))
        uvloop.run(count_turns(listener))
    assert max(map(served.count, served)) == (4 if turn_cpu_s else 1)


def test_an_address_gets_few_handshakes_unless_they_lead_to_credentials(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(connections, "HANDSHAKES_PER_S", 1e-4)
    monkeypatch.setattr(connections, "HANDSHAKE_BURST", 2.5)
    stranger, member, limit, served = "127.0.0.2", "127.0.0.3", ConnectionLimit(8), list[str]()

    async def serve(connection: socket.socket, address: str) -> None:
        if address == member:
            limit.discard(connection)
        connection.close()
        served.append(address)

    async def scenario(listener: socket.socket) -> None:
        accepting = asyncio.create_task(accept_for_ever(listener, limit, serve, is_tls=True))
        await until(lambda: served.count(member) == 40)
        assert served.count(stranger) == 3
        await until(lambda: len(asyncio.all_tasks()) <= 2 + 8)  # Those that were pushed out wait no more.
        accepting.cancel()

    with ExitStack() as held:
        listener = held.enter_context(socket.create_server(("127.0.0.1", 0), backlog=128))
        for address in 40 * [stranger, member]:
            held.enter_context(socket.create_connection(listener.getsockname(), source_address=(address, 0)))
        uvloop.run(scenario(listener))


def test_a_scarce_turn_goes_to_the_newest_caller_that_is_still_there(monkeypatch: pytest.MonkeyPatch) -> None:
    """Many callers wait behind two, of which one shows its credentials late, and the last of them hangs up."""
    monkeypatch.setattr(connections, "HANDSHAKES_PER_S", 1e-4)
    monkeypatch.setattr(connections, "HANDSHAKE_BURST", 1.5)
    monkeypatch.setattr(connections, "STUCK_WALL_S", 3600, raising=False)
    limit, served = ConnectionLimit(64), list[socket.socket]()

    async def serve(connection: socket.socket, _: str) -> None:
        served.append(held.enter_context(connection))
        await asyncio.Event().wait()

    async def scenario() -> list[object]:
        accepting = asyncio.create_task(accept_for_ever(listener, limit, serve, is_tls=True))
        before = len(asyncio.all_tasks())
        await until(lambda: len(asyncio.all_tasks()) == before + len(callers))
        await asyncio.sleep(0)
        callers.pop().close()
        limit.discard(served[0])
        await until(lambda: len(served) == 4)
        accepting.cancel()
        return [connection.getpeername() for connection in served]

    with ExitStack() as held:
        listener = held.enter_context(socket.create_server(("127.0.0.1", 0), backlog=128))
        callers = [held.enter_context(socket.create_connection(listener.getsockname())) for _ in range(41)]
        assert uvloop.run(asyncio.wait_for(scenario(), 60)) == [
            callers[place].getsockname() for place in (0, 1, -1, -2)
        ]


def served_amid_strangers(monkeypatch: pytest.MonkeyPatch, *, has_called_before: bool) -> list[str]:
    """Have `MEMBER` call three times in a flood from 60 addresses, and return who got a handshake in that flood."""
    monkeypatch.setattr(connections, "HANDSHAKES_PER_S", 1e-4)
    monkeypatch.setattr(connections, "HANDSHAKE_BURST", 2.25)
    limit, served = ConnectionLimit(8), list[str]()

    async def serve(connection: socket.socket, address: str) -> None:
        with connection:
            await asyncio.sleep(0)  # Others come during a handshake, and may push it out.
            with suppress(BrokenPipeError):
                connection.send(b"hello")
                served.append(address)
                if address == MEMBER:
                    limit.discard(connection)

    async def call_from(*addresses: str) -> None:
        for address in addresses:
            held.enter_context(socket.create_connection(listener.getsockname(), source_address=(address, 0)))
        await until(lambda: not select.select([listener], [], [], 0)[0])
        for _ in range(20):
            await asyncio.sleep(0)

    async def scenario() -> None:
        accepting = asyncio.create_task(accept_for_ever(listener, limit, serve, is_tls=True))
        await call_from(*[MEMBER] * has_called_before)
        served.clear()
        strangers = [f"127.0.1.{number}" for number in range(60)]
        for stranger in strangers[:30]:
            await call_from(stranger)
        await call_from(*3 * [MEMBER], *strangers[30:])
        accepting.cancel()

    with ExitStack() as held:
        listener = held.enter_context(socket.create_server(("127.0.0.1", 0), backlog=128))
        uvloop.run(scenario())
    return served


def test_a_flood_from_many_addresses_can_keep_a_newcomer_out(monkeypatch: pytest.MonkeyPatch) -> None:
    """This is a stated limit. Before its first handshake, nothing tells an honest address from those of a flood."""
    assert MEMBER not in served_amid_strangers(monkeypatch, has_called_before=False)


def test_many_addresses_share_few_handshakes_and_keep_no_member_out(monkeypatch: pytest.MonkeyPatch) -> None:
    served = served_amid_strangers(monkeypatch, has_called_before=True)
    assert served.count(MEMBER) == 3 and len(served) <= 3 + 5
