"""Has other nodes remember how far the job records have got, so that sites on old disks are found out.

The leader's site leaves the records' latest `Mark` with each station several times a second, and any other site that
serves does so once a second. A site never replaces one that its own records lack (rule 10 in `rules.py`), so a station
gives up an unread mark only for a higher one of the same generation. A site also leaves its mark before it tells a
client that a change was made, and waits a little for a plain station, whose disk is not that of a site.

Each telecommand takes the mark of the leader's latest commit to its satellite, and each telemetry brings back what the
satellite has. The leader's station passes that on to the next site that asks.

The sites seal each mark with a key that only they have. So a node that is damaged, old or dishonest can prove
less than it was told, but never more. A plain station that shows no genuine mark vouches for nothing, until sites that
serve have left it one.

The key follows from the first token. When that is replaced on one machine, the marks from before are endorsed: see
`launch/endorsing.py`. A site of a cluster knows the key under which it last served, but so does whoever has the old
token. So a mark under that key vouches for records that have it, and proves nothing against those that do not. Such
records are only *doubted*: starting sites wait if any plain station doubts them, or none vouches for them.
"""

import asyncio
import hmac
import os
import time
import zlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from contextlib import closing, suppress
from itertools import count, islice
from pathlib import Path
from typing import Annotated

import msgspec

from overfly.aio.rpc import Channel, Message, Streams
from overfly.dtn.proofs import endorsement
from overfly.model.round_trip import RoundTrip
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, POLL_WALL_S, SILENT_WALL_S
from overfly.runtime.durable import write_durably
from overfly.runtime.etcd.lineage import Mark

FIRST_WAIT_S = CALL_WALL_S + SILENT_WALL_S
"""How long a site that could recover still waits for the plain stations that it has not heard since it started."""
_BEATS_WITHOUT_NEWS = 4
_FILE, _SPARE = "witness", "witness.spare"
_MOST_RELAYED = 64
"""The most satellites in one answer. A site checks each seal on the loop that keeps its etcd member alive."""
_LIMIT_BYTES = 1 << 13
_NUMBER_BYTES = 8
_TAG_BYTES = 16
_SEALED_BYTES = 2 * _NUMBER_BYTES + _TAG_BYTES
_CRC_BYTES = 4


class _Swap(Message, frozen=True):
    """Asks a station for its sealed mark, after it has taken `new` in its place if it has `old`, or `new` follows."""

    old: bytes = b""
    new: bytes = b""

    def replaces(self, held: bytes) -> bool:
        follows = self.new[:_NUMBER_BYTES] == held[:_NUMBER_BYTES] and self.new > held
        return len(self.new) == _SEALED_BYTES and (follows or self.old == held)


class _Held(Message, frozen=True):
    sealed: Annotated[bytes, msgspec.Meta(max_length=_SEALED_BYTES)]
    relayed: Annotated[tuple[bytes, ...], msgspec.Meta(max_length=_MOST_RELAYED)]
    """What satellites have shown, and the station has not yet passed on."""


def _read(path: Path, size_bytes: int) -> bytes:
    with suppress(OSError), path.open("rb") as file:
        return file.read(size_bytes)
    return b""


def _write(path: Path, data: bytes) -> None:
    """Write in place, so that a kill never leaves the file empty."""
    with suppress(OSError), os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as file:
        file.write(data)


def _with_crc(sealed: bytes) -> bytes:
    return sealed + zlib.crc32(sealed).to_bytes(_CRC_BYTES)


class SatelliteWitness:
    """A satellite's memory of the highest mark of each of the last two generations. It is given the node's folder.

    The earlier one is kept because a new generation's command comes before the telemetry that answers it.
    """

    def __init__(self, folder: Path) -> None:
        self._path = folder / _FILE
        self.sealed = _read(self._path, 2 * _SEALED_BYTES)

    def hear(self, satellite: str, sealed: bytes) -> None:
        latest, earlier = self.sealed[:_SEALED_BYTES], self.sealed[_SEALED_BYTES:]
        if len(sealed) == _SEALED_BYTES:
            if sealed[:_NUMBER_BYTES] == latest[:_NUMBER_BYTES]:
                self.sealed = max(sealed, latest) + earlier
            elif sealed[:_NUMBER_BYTES] == earlier[:_NUMBER_BYTES]:
                self.sealed = latest + max(sealed, earlier)
            else:
                self.sealed = sealed + latest
            _write(self._path, self.sealed)


class Witness:
    """A station's memory of the latest mark. It is given the station's folder.

    The sites may have to wait for an operator if the mark is lost, so it is in two files.
    """

    def __init__(self, folder: Path, sites: Collection[str]) -> None:
        self._paths, self._sites = (folder / _FILE, folder / _SPARE), sites
        copies = [_read(path, _SEALED_BYTES + _CRC_BYTES) for path in self._paths]
        self.held = max(copies, key=lambda copy: copy == _with_crc(copy[:_SEALED_BYTES]))[:_SEALED_BYTES]
        self.sealed = b""
        """At a control site, the mark that came with its latest commit."""
        self._relayed: dict[str, bytes] = {}

    def note_commit(self, sealed: bytes) -> None:
        self.sealed = sealed

    def hear(self, satellite: str, sealed: bytes) -> None:
        self._relayed[satellite] = sealed[: 2 * _SEALED_BYTES]

    async def answer(self, caller: str, streams: Streams, is_cut: Callable[[], bool]) -> None:
        channel = Channel[_Swap](streams, _Swap, _LIMIT_BYTES)
        with suppress(msgspec.DecodeError):
            while caller in self._sites and (swap := await channel.receive()) and not is_cut():
                if swap.replaces(self.held):
                    self._keep(swap.new)
                relayed = tuple(map(self._relayed.pop, list(islice(self._relayed, _MOST_RELAYED))))
                await channel.send_and_drain(_Held(self.held, relayed))

    def _keep(self, sealed: bytes) -> None:
        """Only the first mark is synced. After a power cut, any later one may give way to an older."""
        write, self.held = _write if self.held else write_durably, sealed
        for path in self._paths:
            with suppress(OSError):
                write(path, _with_crc(sealed))


class _Line:
    """A connection to a station's witness, on which questions may overlap."""

    def __init__(self, channel: Channel[_Held], round_trip: RoundTrip) -> None:
        self._channel, self._round_trip, self._turn = channel, round_trip, asyncio.Lock()

    async def ask(self, swap: _Swap) -> _Held:
        """The lock is fair, so each question gets its own answer. The line is of no use after an exception."""
        asked_s = time.monotonic()
        self._channel.send(swap)
        async with asyncio.timeout(CALL_WALL_S), self._turn:
            if (held := await self._channel.receive()) is None:
                raise ConnectionResetError
        self._round_trip.note(time.monotonic() - asked_s)
        return held


class Witnesses:
    """One site's dealings with the witnesses at `stations`, to each of which `call` opens a connection."""

    def __init__(
        self,
        key: bytes,
        stations: Collection[str],
        awaited: Collection[str],
        call: Callable[[str], Awaitable[Streams]],
    ) -> None:
        """`awaited` are the stations that are worth waiting for, since they answer while the records are down."""
        self._key, self.plain, self._call = key, frozenset[str](), call
        self.last_key: bytes | None = None
        """The key under which this site's disk last served, if it has."""
        self.has: Callable[[Mark], bool] = lambda _: False
        """Tells whether this site's records are known to have all commits up to a mark."""
        self._doubters = set[str]()
        self.endorsed = frozenset[bytes]()
        self.marked = set[str]()
        """The plain stations that have been left a mark, as far as this site knows."""
        self.before_sealing: Callable[[], None] = lambda: None
        self._unheard, self._has_seen_a_mark = set[str](), False
        self._waiting_since_s: float | None = None
        self.marks: dict[int, Mark] = {}
        """The highest mark of each generation that a node has shown."""
        self._due: dict[str, asyncio.Event] = {}
        self._asking: dict[str, asyncio.Task[None]] = {}
        self._held: dict[str, Mark | None] = {}
        """What each plain station has, while it answers."""
        self._news = asyncio.Event()
        self._round_trips = defaultdict[str, RoundTrip](RoundTrip)
        self.follow(stations, awaited)

    def follow(self, stations: Collection[str], awaited: Collection[str]) -> None:
        """Deal with these stations from now on, since some may have joined or retired."""
        plain = frozenset(awaited)
        self._unheard, self.plain = (self._unheard & plain) | (plain - self.plain), plain
        self._due = {station: self._due.get(station) or asyncio.Event() for station in stations}
        for retired in self._asking.keys() - self._due.keys():
            self._asking.pop(retired).cancel()
            self._held.pop(retired, None)
            self._spread_news()

    def have_had_time(self) -> bool:
        """Return whether the site has waited enough for the stations. The wait begins when this is first asked."""
        if self._waiting_since_s is None:
            self._waiting_since_s = time.monotonic()
        return not self._unheard or time.monotonic() - self._waiting_since_s > FIRST_WAIT_S

    @property
    def are_unheard(self) -> bool:
        """Whether there are plain stations, and none has answered since this site started."""
        return bool(self._unheard) and self._unheard == self.plain

    @property
    def expect_a_mark(self) -> bool:
        """Whether any plain station of the fleet should have a mark. None has in a new or a restored fleet."""
        return not self.marked.isdisjoint(self.plain)

    @property
    def have_vouched(self) -> bool:
        """Whether a plain station has shown a genuine mark since this site started, or the fleet has none."""
        return (self._has_seen_a_mark and not self.have_doubts) or not self.plain

    @property
    def have_doubts(self) -> bool:
        """Whether a plain station has a mark under a replaced key, which this site's records fall short of."""
        return not self._doubters.isdisjoint(self.plain)

    @property
    def are_in_touch(self) -> bool:
        """Whether any plain station answers."""
        return bool(self._held)

    @property
    def round_trip_wall_s(self) -> float:
        """The round trip to the nearest plain station that answers."""
        return min((self._round_trips[station].wall_s for station in self._held), default=0.0)

    def hear(self, sealed: bytes, *, is_from_a_site: bool = False) -> Mark | None:
        """Take in a sealed mark, and return it if it is surely true."""
        mark = _mark_in(sealed)
        is_genuine = is_sealed_with(self._key, sealed) or endorsement(sealed) in self.endorsed
        if not (is_genuine or (self._is_under_last_key(sealed) and (is_from_a_site or self.has(mark)))):
            return None
        self.marks[mark.generation] = max(mark, self.marks.get(mark.generation, mark))
        return mark

    def _is_under_last_key(self, sealed: bytes) -> bool:
        return self.last_key is not None and is_sealed_with(self.last_key, sealed)

    async def leave(self, mark: Mark) -> None:
        """Return once a plain station has `mark`, or none answers. One that lies can put that off for ever."""
        if self._is_untold(mark):
            for station in self.plain:
                self._due[station].set()
        while self._is_untold(mark):
            await self._news.wait()

    def _is_untold(self, mark: Mark) -> bool:
        return self.are_in_touch and all(held is None or held < mark for held in self._held.values())

    def _spread_news(self) -> None:
        self._news.set()
        self._news.clear()

    async def run(
        self, reached: Callable[[], Mark | None], is_writer: Callable[[], bool] = lambda: True
    ) -> None:
        """Keep asking every station, for ever.

        `reached` returns how far the records have got, or None unless they serve and have all of `marks`.
        """
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._beat(reached, is_writer))
            while True:
                for station in self._due.keys() - self._asking.keys():
                    self._asking[station] = tasks.create_task(self._keep_asking(station, reached))
                await asyncio.sleep(SILENT_WALL_S)

    async def _beat(self, reached: Callable[[], Mark | None], is_writer: Callable[[], bool]) -> None:
        """Have the stations asked at each beat, unless they have the latest mark or the writer's site brings it.

        Then they are left out of most beats. Only a plain station is known to have it.
        """
        mark = None
        for beat in count(1):
            await asyncio.sleep(BEAT_WALL_S)
            before, mark = mark, reached()
            is_steady = mark is not None and before is not None and mark.generation == before.generation
            has_news = not is_steady or is_writer()
            for station, due in self._due.items():
                is_told = mark is not None and self._held.get(station) == mark
                if (has_news and not is_told) or beat % _BEATS_WITHOUT_NEWS == 0:
                    due.set()

    async def _keep_asking(self, station: str, reached: Callable[[], Mark | None]) -> None:
        while True:
            try:
                async with asyncio.timeout(CALL_WALL_S):
                    channel = Channel[_Held](await self._call(station), _Held, _LIMIT_BYTES)
                with closing(channel):
                    await self._keep_telling(station, _Line(channel, self._round_trips[station]), reached)
            except* (OSError, msgspec.DecodeError):
                pass
            self._held.pop(station, None)
            self._spread_news()
            await asyncio.sleep(BEAT_WALL_S)

    async def _keep_telling(self, station: str, line: _Line, reached: Callable[[], Mark | None]) -> None:
        """A new mark does not wait for the answer of a far station to the last one."""
        async with asyncio.TaskGroup() as tellings:
            while True:
                self._due[station].clear()
                telling = tellings.create_task(self._tell(station, line, reached))
                await asyncio.wait([telling], timeout=POLL_WALL_S)
                await self._due[station].wait()

    async def _tell(self, station: str, line: _Line, reached: Callable[[], Mark | None]) -> None:
        offer = _Swap(new=self.seal(mark) if (mark := reached()) else b"")
        sealed = await self._ask(line, offer)
        held = self.hear(sealed, is_from_a_site=station not in self.plain)
        self._doubters.discard(station)
        if held is None and self._is_under_last_key(sealed):
            self._doubters.add(station)
        self._unheard.discard(station)
        if sealed:
            self.marked.add(station)
        self._has_seen_a_mark |= held is not None and station in self.plain
        is_told = mark is not None and held is not None and held >= mark
        while (mark := reached()) and not is_told and (held is None or held < mark):
            before, held = (
                held,
                self.hear(sealed := await self._ask(line, _Swap(sealed, self.seal(mark)))),
            )
            # Try again only if another site has come between, with a mark that is not yet enough.
            if held is None or held >= mark or (before is not None and held <= before):
                break
        if station in self.plain:
            self._held[station] = held
            self._spread_news()

    async def _ask(self, line: _Line, swap: _Swap) -> bytes:
        held = await line.ask(swap)
        for sealed in held.relayed:
            self.hear(sealed[:_SEALED_BYTES])
            self.hear(sealed[_SEALED_BYTES:])
        return held.sealed

    def seal(self, mark: Mark) -> bytes:
        self.before_sealing()
        return _sealed(mark, self._key)


def marking_key(secret: bytes) -> bytes:
    return hmac.digest(secret, b"marks", "sha256")


def marks_kept_in(folder: Path) -> tuple[bytes, ...]:
    """Return whatever may be a sealed mark in the folder of a station or a satellite."""
    both = SatelliteWitness(folder).sealed
    return Witness(folder, ()).held, both[:_SEALED_BYTES], both[_SEALED_BYTES:]


def is_sealed_with(key: bytes, sealed: bytes) -> bool:
    return hmac.compare_digest(sealed, _sealed(_mark_in(sealed), key))


def _mark_in(sealed: bytes) -> Mark:
    numbers = sealed[:_NUMBER_BYTES], sealed[_NUMBER_BYTES : 2 * _NUMBER_BYTES]
    return Mark(*map(int.from_bytes, numbers))


def _sealed(mark: Mark, key: bytes) -> bytes:
    numbers = b"".join(number.to_bytes(_NUMBER_BYTES) for number in mark)
    return numbers + hmac.digest(key, numbers, "sha256")[:_TAG_BYTES]
