"""Real radios on loopback, on a clock that the test turns by hand, so that no result depends on timing."""

import asyncio
import heapq
import itertools
import math
import socket
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

import uvloop

from overfly.model.events.event import Event
from overfly.model.fleets.almanac import FIRST_VERSION
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Fleet
from overfly.model.messaging.bundles import Bundle, ControlBundle, DataBundle
from overfly.runtime.radio.link_faults import LinkFaults
from overfly.runtime.radio.radio import Radio
from overfly.security.identity import Identity
from overfly.security.rejections import Rejections
from overfly.security.trust import issue_credentials
from tests.dtn.samples import FLEET, STATION, A, B

LOOPBACK_KEY = b"known to the whole fleet"


class HandClock:
    speed = 10.0
    """Fast enough for a small control bundle to leave at once, and slow enough for no timeout to be stretched."""

    def __init__(self) -> None:
        self.now_s = self.frozen_s = 0.0
        self.timers: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()

    def now(self) -> float:
        return self.now_s

    def pause(self, for_s: float) -> None:
        self.now_s += for_s
        self.frozen_s += for_s

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        heapq.heappush(self.timers, (time_s, next(self._order), callback))


class Windows:
    """Contacts between A and its `peer`, at 80 Mbps, which came with the fleet's `version`."""

    peer, version = B, FIRST_VERSION

    def __init__(self, *spans: tuple[float, float]) -> None:
        self.spans = spans

    def of(self, node: str, start_s: float, end_s: float) -> list[Contact]:
        peer = self.peer if node == A else A
        return [Contact(peer, *span, 80) for span in self.spans if span[1] >= start_s and span[0] <= end_s]

    def closes_s(self, sender: str, hop: object) -> float:
        return math.inf

    def added_in(self, *_: object) -> int:
        return self.version

    def allows_pass(self, *_: object) -> bool:
        return True


class Listener:
    """A core that notes what its radio tells it."""

    def __init__(self, clock: HandClock) -> None:
        self.radio: Radio
        self.transcript: list[tuple[float, str]] = []
        self.received: list[tuple[float, Bundle]] = []
        self.unsent: list[ControlBundle | DataBundle] = []
        self.rate_shares: list[float] = []
        self.failures: list[dict[str, object]] = []
        self.react: Callable[[Bundle], None] = lambda bundle: None
        self.version = FIRST_VERSION
        self._clock = clock

    def would_point(self, added_in: int, contact: Contact) -> bool:
        return added_in <= self.version

    def link_up(self, contact: Contact) -> None:
        self.transcript.append((round(self._clock.now()), "hail" if contact.is_hail else "up"))

    def finish_receiving(self) -> None:
        pass

    def link_down(
        self, contact: Contact, unsent: Sequence[ControlBundle | DataBundle], *, broken: bool
    ) -> None:
        self.transcript.append((round(self._clock.now()), "broken" if broken else "down"))
        self.unsent += unsent

    def receive(self, peer: str, bundle: Bundle) -> None:
        self.received.append((round(self._clock.now(), 3), bundle))
        self.react(bundle)

    def timed(self, contact: Contact, rate_share: float) -> None:
        self.rate_shares.append(rate_share)

    def log(self, logged: Event) -> None:
        event, fields = logged.line()
        self.failures.append({"event": event, **fields})


class Tap:
    """Stands between the radios. It records the bytes, and can hold them up or add to them."""

    def __init__(self, target: tuple[str, int]) -> None:
        self.passed: list[tuple[str, bytes]] = []
        self.towards: dict[str, asyncio.StreamWriter] = {}
        self.flowing = asyncio.Event()
        self.flowing.set()
        self._target = target

    async def serve(self, from_a: asyncio.StreamReader, to_a: asyncio.StreamWriter) -> None:
        from_b, to_b = await asyncio.open_connection(*self._target)
        self.towards = {A: to_a, B: to_b}
        await asyncio.gather(self._copy(A, from_a, to_b), self._copy(B, from_b, to_a), return_exceptions=True)

    async def _copy(self, sender: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            while data := await reader.read(16384):
                await self.flowing.wait()
                self.passed.append((sender, data))
                writer.write(data)
        finally:
            writer.close()


class Bench:
    def __init__(self, folder: Path, windows: Windows) -> None:
        self.folder, self.clock, self.link_faults = (
            folder,
            HandClock(),
            LinkFaults(folder / "link_faults", FLEET),
        )
        self.errors: list[object] = []
        issue_credentials(
            FLEET, dict.fromkeys((A, B, STATION), "127.0.0.1"), folder / "credentials", b"secret"
        )
        self.windows = windows
        self._radios: list[Radio] = []
        # Bound but never listening: this keeps the ports from other tests, even while a radio is off.
        self._held = {name: socket.socket() for name in (A, B, STATION)}
        for held in self._held.values():
            held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            held.bind(("127.0.0.1", 0))
        self.addresses = {name: held.getsockname() for name, held in self._held.items()}

    async def node(
        self,
        name: str,
        addresses: dict[str, tuple[str, int]] | None = None,
        credentials: Path | None = None,
        key: bytes = LOOPBACK_KEY,
        known: Fleet = FLEET,
    ) -> Listener:
        """Its contacts are in TLS if it is given credentials."""
        core = Listener(self.clock)
        identity = Identity(credentials or self.folder / "credentials", name, Rejections(core.log))
        where = self.addresses | (addresses or {})
        core.radio = Radio(
            known,
            lambda: FLEET,
            name,
            self.windows,
            self.clock,
            self.link_faults,
            where,
            core.log,
            self.folder / name,
            identity,
            None if credentials else key,
        )
        self._radios.append(core.radio)
        await core.radio.start(core)
        return core

    async def pair(self, credentials: Path | None = None) -> tuple[Listener, Listener]:
        """Two nodes, with `tap` between them."""
        self.tap = Tap(self.addresses[B])
        self._server = await asyncio.start_server(self.tap.serve, "127.0.0.1", 0)
        return await self.node(A, {B: self._server.sockets[0].getsockname()}, credentials), await self.node(
            B, None, credentials
        )

    async def run_to(self, time_s: float) -> None:
        await self.settle()
        while self.clock.timers and self.clock.timers[0][0] <= time_s:
            due_s, _, callback = heapq.heappop(self.clock.timers)
            self.clock.now_s = max(self.clock.now_s, due_s)
            callback()
            await self.settle()
        self.clock.now_s = time_s

    async def settle(self) -> None:
        """Let the sockets go quiet. Linux delivers on loopback at once; the sleeps are for other systems."""
        for turn in range(60):
            await asyncio.sleep(0.001 if turn == 20 else 0)

    def close(self) -> None:
        for thing in (*self._radios, *self._held.values()):
            thing.close()


def on_bench(
    *spans: tuple[float, float],
) -> Callable[[Callable[[Bench], Awaitable[None]]], Callable[[Path], None]]:
    """Makes a test of a coroutine, with contacts in those spans. It fails if the loop sees an error."""

    def decorate(transcript: Callable[[Bench], Awaitable[None]]) -> Callable[[Path], None]:
        async def play(bench: Bench) -> None:
            asyncio.get_running_loop().set_exception_handler(lambda _, context: bench.errors.append(context))
            try:
                await asyncio.wait_for(transcript(bench), 120)
                assert bench.errors == []
            finally:
                bench.close()
                await bench.settle()

        def test(tmp_path: Path) -> None:
            uvloop.run(play(Bench(tmp_path, Windows(*spans))))

        return test

    return decorate
