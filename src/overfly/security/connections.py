"""Limits the open connections on one port, in such a way that a flood from one caller cannot lock out the others.

Refusing new connections at the limit would let anyone lock everybody out by holding that many open. So a new one is
always let in, and the caller with the most connections loses its oldest one.

A TLS handshake takes milliseconds of the event loop, and anybody can ask for one. So each address has a pace of
handshakes, and one that leads to valid credentials earns it two more. An address is *known* once one has. All other
addresses share one more pace, and give way to the known ones at the limit.

Clients also open more connections whenever their answers are late. If all of those handshakes could fall into one turn
of the loop, they would make the answers later still. So on a port for clients, few begin in each turn. That sets no
rate, since the turns of an idle loop are short.
"""

import asyncio
import resource
import select
import socket
import time
from collections.abc import Callable, Collection, Coroutine, Iterable
from contextlib import suppress
from functools import lru_cache

from overfly.model.timeouts import SAMPLE_WALL_S, STUCK_WALL_S, TICK_WALL_S
from overfly.security.leaky_bucket import LeakyBucket

HANDSHAKES_PER_S, HANDSHAKE_BURST = 30, 30
"""A whole burst may fall into one turn of the loop, which must stay far shorter than an election timeout."""
_STRANGERS_RATES, _STRANGERS_BURSTS = 4, 2
"""All addresses that are not known together get so many times what one address does."""
_ADDRESSES = 4096
_TURN_CPU_S = 0.01
"""A turn of the loop begins one more handshake for each time that the last turn has worked for so long."""
_ACCEPTS_PER_TURN = 16
"""All stations call a new leader at once, just when the turns of its loop are longest."""


def within_files(most: int, share: float) -> int:
    """Return a limit on connections: `most`, or fewer if they would take over `share` of this process's open files."""
    files, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return most if files == resource.RLIM_INFINITY else max(1, min(most, int(files * share)))


class ConnectionLimit:
    """Counts open connections by caller, and closes one when there would be too many."""

    def __init__(self, limit: int) -> None:
        self._limit = limit
        self._caller_of: dict[socket.socket, str] = {}
        self._connections_of: dict[str, dict[socket.socket, Callable[[bool], None]]] = {}
        """Each caller's connections, oldest first."""
        self.known: dict[str, None] = {}
        """The latest addresses that have shown credentials."""

    def remember(self, address: str) -> None:
        self.known[address] = self.known.pop(address, None)
        if len(self.known) > _ADDRESSES:
            del self.known[next(iter(self.known))]

    def add(
        self, connection: socket.socket, caller: str, on_gone: Callable[[bool], None] = lambda _: None
    ) -> None:
        """Count the connection as that caller's newest. `caller` is an address, or the name on a token.

        `on_gone` is told whether the connection has ended, once it counts no more.
        """
        self.discard(connection)
        if len(self._caller_of) >= self._limit:
            connections = max(self._those_who_give_way(), key=len)
            oldest = next(iter(connections))
            self.discard(oldest, has_ended=True)
            # Whoever reads the socket then finds it ended, even in the middle of a handshake, and closes it.
            with suppress(OSError):
                oldest.shutdown(socket.SHUT_RDWR)
        self._caller_of[connection] = caller
        self._connections_of.setdefault(caller, {})[connection] = on_gone

    def _those_who_give_way(self) -> Iterable[Collection[socket.socket]]:
        """Return the connections of each stranger, or of each caller if strangers have no more than half."""
        every = self._connections_of
        strangers = [its for caller, its in every.items() if caller not in self.known]
        return strangers if 2 * sum(map(len, strangers)) > self._limit else every.values()

    def discard(self, connection: socket.socket, *, has_ended: bool = False) -> None:
        if (caller := self._caller_of.pop(connection, None)) is not None:
            self._connections_of[caller].pop(connection)(has_ended)
            if not self._connections_of[caller]:
                del self._connections_of[caller]


class _Handshakes:
    """The turns of one address, or of all that are not known.

    The newest caller goes first. In a long queue the oldest is always about to give up, so it would never show its
    credentials, and the address would never earn the turns that empty the queue.
    """

    def __init__(self, rates: int = 1, bursts: int = 1) -> None:
        self._cost_wall_s = 1 / (rates * HANDSHAKES_PER_S)
        self._pace = LeakyBucket(bursts * HANDSHAKE_BURST * self._cost_wall_s)
        self._waiting: dict[asyncio.Future[bool], socket.socket] = {}
        self._timer: asyncio.Handle | None = None

    async def take_turn(self, connection: socket.socket) -> bool:
        """Return False for a caller that has waited too long, or has hung up. A paused node finds many of those."""
        turn = asyncio.Future[bool]()
        self._waiting[turn] = connection
        try:
            self._give_turns()
            async with asyncio.timeout(STUCK_WALL_S):
                return await turn
        except TimeoutError:
            return False
        finally:
            self._waiting.pop(turn, None)

    def reward(self) -> None:
        self._pace.charge(-2 * self._cost_wall_s)
        self._give_turns()

    def _give_turns(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        while self._waiting:
            if wait_wall_s := self._pace.wait_wall_s():
                self._timer = asyncio.get_running_loop().call_later(
                    max(wait_wall_s, TICK_WALL_S), self._give_turns
                )
                return
            self._pace.charge(self._cost_wall_s * self._give_turn())

    def _give_turn(self) -> bool:
        """Answer the newest caller, and return whether it was still there."""
        turn, connection = self._waiting.popitem()
        if turn.done():
            return False
        turn.set_result(not _has_hung_up(connection))
        return turn.result()


class _FewInATurn(_Handshakes):
    """The turns of all callers together, which follow those of the loop."""

    def _give_turns(self) -> None:
        if self._timer is None and self._waiting:
            self._timer = asyncio.get_running_loop().call_soon(self._give_some, time.thread_time())

    def _give_some(self, since_cpu_s: float) -> None:
        self._timer, left = (
            None,
            min(1 + int((time.thread_time() - since_cpu_s) / _TURN_CPU_S), HANDSHAKE_BURST),
        )
        while left and self._waiting:
            left -= self._give_turn()
        self._give_turns()


def _has_hung_up(connection: socket.socket) -> bool:
    hang_up = select.poll()
    hang_up.register(connection, select.POLLRDHUP)
    return bool(hang_up.poll(0))


async def accept_for_ever(
    listener: socket.socket,
    unauthenticated: ConnectionLimit,
    serve: Callable[[socket.socket, str], Coroutine[None, None, None]],
    *,
    is_tls: bool = False,
    is_for_clients: bool = False,
) -> None:
    """Accept connections on `listener` until cancelled, and run `serve` on each, with the caller's IP address.

    A connection counts against the limit `unauthenticated` until `serve` ends or discards it from that limit. asyncio's
    own server is not used, because it neither counts nor reports a connection whose TLS handshake fails.
    """
    loop = asyncio.get_running_loop()
    listener.setblocking(False)
    listener.listen(socket.SOMAXCONN)

    handshakes_of = lru_cache(_ADDRESSES)(lambda _: _Handshakes())
    strangers = _Handshakes(_STRANGERS_RATES, _STRANGERS_BURSTS)
    everybody = _FewInATurn()

    async def attend(connection: socket.socket, address: str) -> None:
        def on_gone(has_ended: bool) -> None:
            if not has_ended:
                handshakes.reward()
                unauthenticated.remember(address)
            elif waiting is not None:
                waiting.cancel()

        async def take_turns() -> bool:
            return (
                await handshakes.take_turn(connection)
                and (address in unauthenticated.known or await strangers.take_turn(connection))
                and (not is_for_clients or await everybody.take_turn(connection))
            )

        handshakes, waiting, is_let_in = handshakes_of(address), asyncio.current_task(), False
        unauthenticated.add(connection, address, on_gone)
        try:
            is_let_in, waiting = not is_tls or await take_turns(), None
            if is_let_in:
                await serve(connection, address)
        finally:
            unauthenticated.discard(connection, has_ended=True)
            if not is_let_in:
                connection.close()

    with listener:
        async with asyncio.TaskGroup() as callers:
            while True:
                try:
                    for taken in range(_ACCEPTS_PER_TURN):
                        connection, address = listener.accept() if taken else await loop.sock_accept(listener)
                        connection.setblocking(False)
                        callers.create_task(attend(connection, address[0]))
                except BlockingIOError:
                    pass
                except OSError:
                    await asyncio.sleep(SAMPLE_WALL_S)
