"""The contact plan: the schedule of all crosslinks and passes, for any time and any version of the fleet.

The first version's plan follows from the fleet file alone. A version's plan is *published* for `PUBLISHED_S` ahead: the
next version keeps all of it that is still legal (see `mending.py`). For later times each version mends the plan of
the last one that changed the roster, or of the first. So the work for a block does not grow with each refresh, and a
node that has lost its disk still knows some of its contacts. A block is mended from the latest version for which it is
at hand, and the tables of the versions between are not kept.

The plan comes in blocks of time. Given a cache folder, each block or table is written there once, and all processes map
that one file into memory. A running fleet has them made ahead of need: see `runtime/shipping`.
"""

import copy
import fcntl
import hashlib
import json
import math
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from itertools import count
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from overfly.contacts.blocks import BlockPlanner
from overfly.contacts.broken import without_contacts
from overfly.contacts.mending import BlockMender, adds_from, publishes
from overfly.contacts.parcels import stem_of
from overfly.contacts.table import (
    ContactTable,
    is_intact,
    join,
    map_table,
    rows_between,
    senders,
    widened,
    write_table,
)
from overfly.contacts.thinning import REACH_S, thinned
from overfly.contacts.tuning import Tuning
from overfly.model import codec
from overfly.model.fleets.almanac import FIRST_DIGEST, FIRST_VERSION, PUBLISHED_S, Almanac, FleetVersion
from overfly.model.fleets.contact import BrokenContact, Contact
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.plan import Hop
from overfly.model.policy import Policy
from overfly.model.timeouts import POLL_WALL_S, SILENT_WALL_S
from overfly.orbits.lru import LruCache
from overfly.processes.parallel import side_by_side

__all__ = ["MAX_LOOKAHEAD_S", "PUBLISHED_S", "ContactPlan", "ContactTable", "SearchTable", "Span"]

MAX_LOOKAHEAD_S = 86400
"""A route search looks at most this far ahead."""


class Span(NamedTuple):
    """Names a table, by the numbers of its first and last block and the digest of the versions that bear on them."""

    first: int
    last: int
    versions: int = FIRST_DIGEST


class SearchTable(NamedTuple):
    """A table of the contacts up to `until_s`, for route searches that start between `from_s` and `renew_s`."""

    contacts: ContactTable
    from_s: float
    renew_s: float
    until_s: float
    digest: int = FIRST_DIGEST
    """That of the almanac when the table was asked for."""


class ContactPlan:
    def __init__(
        self, fleet: Fleet, cache: Path | None = None, tuning: Tuning | None = None, published_as: str = ""
    ) -> None:
        """Unless tables are `published_as` some name, they are used only by the code that made them."""
        tuning = tuning or Tuning()
        self._first, self._tuning = fleet, tuning
        self._planner = BlockPlanner(fleet, tuning)
        self._block_s = self._planner.block_s
        self._near_s, self._far_s = (self._block_s, self._block_s), (2 * self._block_s, MAX_LOOKAHEAD_S)
        """How often each kind of table for route searches is renewed, and how far it then reaches."""
        self.folder = None if cache is None else cache / (published_as or _fingerprint(fleet, tuning))
        self._blocks: LruCache[Span, ContactTable] = LruCache(48)
        self._mended_blocks: LruCache[Span, ContactTable] = LruCache(192)
        """Jobs are held against the versions that they were planned in, so there are several for one time."""
        self._tables: LruCache[Span, ContactTable] = LruCache(12)
        self.longest_s = self._planner.longest_s
        """No contact lasts longer than this."""
        self._unlimited = ContactPlan(fleet.without_batteries(), cache, tuning) if fleet.power else None
        """The plan that the fleet would have without its batteries, of which this one is a part."""
        self._whole, self._broken = self, frozenset[BrokenContact]()
        self._last_broken = self._broken, self._tables
        """The tables of the last call of `without`, since a denied pass is in every request until it is over."""
        self.almanac = Almanac()
        """The versions of the fleet that this plan follows."""

    @property
    def fleet(self) -> Fleet:
        """The roster by which all of this plan's tables are indexed."""
        return self.almanac.roster(self._first)

    @property
    def bookable_antennas(self) -> dict[str, int]:
        """For each station, how many antennas the standing plan leaves free to be booked on demand."""
        return {station: len(lanes) for station, lanes in self._bookable_lanes().items()}

    def _bookable_lanes(self) -> dict[str, range]:
        """Return which antennas those are. They are chosen when a station joins, as if it had been there at first."""
        lanes = {}
        for place, name in enumerate(station.name for station in self.fleet.stations):
            station = self.almanac.roster(self._first, -math.inf).stations[place]
            lanes[name] = range(station.antennas - self._planner.bookable_antennas(station), station.antennas)
        return lanes

    def following(self, almanac: Almanac) -> "ContactPlan":
        """Return the plan by whatever versions `almanac` has, now or later. The two share their tables."""
        view = copy.copy(self._whole)
        view.almanac, view._whole = almanac, view
        return view

    def as_of(self, version: int) -> "ContactPlan":
        return self.following(self.almanac.up_to(version))

    def without(self, broken: frozenset[BrokenContact]) -> "ContactPlan":
        """Return the plan as route searches are to see it, with no time left in the `broken` contacts."""
        if not broken:
            return self
        if broken != self._last_broken[0]:
            self._last_broken = broken, LruCache(4)
        view = copy.copy(self)
        view._broken, view._tables = self._last_broken
        return view

    def spans_for(self, start_s: float, end_s: float) -> list[Span]:
        """Return the tables for the route searches that start between `start_s` and `end_s`, which reach a day on."""
        times_s = (
            block * self._block_s
            for block in range(int(start_s // self._block_s), int(end_s // self._block_s) + 1)
        )
        reaches = (self._reach_s(at_s, *kind) for at_s in times_s for kind in (self._near_s, self._far_s))
        return list(dict.fromkeys(self._span(*reach) for reach in reaches))

    def missing(self, start_s: float, end_s: float, more: Iterable[int] = ()) -> list[Span]:
        """Return the tables to make next, until the cache has `spans_for` this time and `more` blocks besides.

        They can be made side by side. The first version's blocks come first, since mending one takes its neighbours.
        """
        tables = self.spans_for(start_s, end_s)
        numbers = sorted({*more, *(number for span in tables for number in range(span.first, span.last + 1))})
        for spans in ([Span(n, n) for n in numbers], [self.span_of(n, n) for n in numbers], tables):
            if missing := [span for span in spans if not self._path(span).exists()]:
                return missing
        return []

    def make(self, span: Span) -> None:
        self._load(span)

    def make_blocks(self, end_s: float) -> None:
        """Put the first version's blocks up to `end_s` in the cache, on all cores."""
        side_by_side([partial(self.make, Span(n, n)) for n in range(self._span(0, end_s).last + 1)])

    def prepare(self, start_s: float, end_s: float) -> None:
        """Make the tables of `spans_for`, and keep them at hand."""
        for span in self.spans_for(start_s, end_s):
            self._tables.get(span, self._load)

    def forget(self, before_s: float) -> None:
        """Drop the contacts that end before `before_s` from memory and disk. They are recomputed if needed."""
        if self._unlimited:
            self._unlimited.forget(before_s - 2 * REACH_S)  # Mending looks back, and so does thinning.
        kept = self._span(before_s, before_s).first
        self.discard(lambda span: span.last < kept)

    def discard(self, is_unwanted: Callable[[Span], bool]) -> None:
        self._drop(is_unwanted)
        for path in self.folder.glob("*_*") if self.folder else ():
            if is_unwanted(Span(*map(int, path.name.partition(".")[0].split("_")))):
                path.unlink(missing_ok=True)

    def discard_damaged(self) -> None:
        """Delete the cached contact tables that fail their checksums, and let go of all that are mapped.

        Call this before any is mapped into memory, and after a SIGBUS, which is how a bad sector shows in one that is.
        """
        if self._unlimited:
            self._unlimited.discard_damaged()
        self._drop(lambda _: True)
        for path in self.folder.glob("*.table") if self.folder else ():
            if not is_intact(path):
                path.unlink(missing_ok=True)

    def _drop(self, unwanted: Callable[[Span], bool]) -> None:
        for tables in (self._blocks, self._mended_blocks, self._tables):
            tables.drop(unwanted)

    def of(self, node: str, start_s: float, end_s: float) -> list[Contact]:
        """Return the node's contacts that overlap the span, sorted by start."""
        fleet, contacts = self.fleet, list[Contact]()
        names, index = fleet.names, fleet.index.get(node)
        if index is None:  # It joins in a later version.
            return contacts
        for table in self.blocks(start_s, end_s):
            own = slice(table.first[index], table.first[index + 1])
            for peer, opens_s, closes_s, mbps in zip(*(c[own].tolist() for c in table[1:5]), strict=True):
                if opens_s >= end_s:
                    break
                if closes_s > start_s:
                    contacts.append(Contact(names[peer], opens_s, closes_s, mbps))
        return contacts

    def around(self, node: str, peer: str, start_s: float, end_s: float) -> Contact | None:
        """Return the contact of two nodes that lasts for all of a span, if they have one."""
        found = (c for c in self.of(node, start_s, start_s + 1) if c.start_s <= start_s and end_s <= c.end_s)
        return next((contact for contact in found if contact.peer == peer), None)

    def allows_pass(self, satellite: str, station: str, start_s: float, end_s: float) -> bool:
        """Return whether a pass that was booked, in this version or an earlier one, still lies in an opening."""
        if self.almanac.number_at(end_s) == FIRST_VERSION:
            return True
        index = self.fleet.index
        for table in self.blocks(start_s, end_s):
            own = slice(*table.first[len(index) + index[satellite] :][:2])
            is_around = (table.start_s[own] <= start_s) & (end_s <= table.end_s[own])
            if index[station] in table.peer[own][is_around]:
                return True
        return False

    def added_in(self, node: str, peer: str, start_s: float, end_s: float) -> int:
        """Return the version since which the plan has had this contact, or one around it. Both ends need word of it."""
        number = self.almanac.number_at(start_s)
        if number == FIRST_VERSION or self.as_of(FIRST_VERSION).around(node, peer, start_s, end_s):
            return FIRST_VERSION
        for version in (*self.almanac.carried_over, *self.almanac.with_nodes):
            if version.number <= number and self.as_of(version.number).around(node, peer, start_s, end_s):
                return version.number
        index = self.fleet.index
        for table in self.blocks(start_s, start_s + 1) if node in index and peer in index else ():
            own = slice(*table.first[index[node] :][:2])
            is_around = (
                (table.peer[own] == index[peer])
                & (table.start_s[own] <= start_s)
                & (end_s <= table.end_s[own])
            )
            if len(table.added_in) and is_around.any():
                return int(table.added_in[own][is_around][0])
        return number

    def closes_s(self, sender: str, hop: Hop) -> float:
        """Return when the contact closes over which `sender` makes `hop`. A line between two stations never does."""
        if hop.booked_until_s:
            return hop.booked_until_s
        contacts = self.of(sender, hop.opens_s, hop.opens_s + 1)
        return next((contact.end_s for contact in contacts if contact.peer == hop.to), math.inf)

    def blocks(self, start_s: float, end_s: float) -> list[ContactTable]:
        """Return tables that between them have every contact that overlaps the span, each once."""
        return [self._block(block) for block in self.block_numbers(start_s, end_s)]

    def block_numbers(self, start_s: float, end_s: float) -> range:
        first = max(0, int((start_s - self.longest_s) // self._block_s))
        return range(first, max(first + 1, -int(-end_s // self._block_s)))

    def rows(self, start_s: float, end_s: float) -> Iterator[tuple[str, str, float, float, float]]:
        """Yield (node, peer, start_s, end_s, mbps) once for each contact that starts in the span, in order of start.

        In a pass, the first node is the satellite.
        """
        names = self.fleet.names
        for block in range(int(start_s // self._block_s), self._span(start_s, end_s)[1] + 1):
            table = self._block(block)
            sender = senders(table)
            rows = np.flatnonzero(
                (sender < table.peer) & (table.start_s >= start_s) & (table.start_s < end_s)
            )
            rows = rows[np.argsort(table.start_s[rows], kind="stable")]
            columns = (column[rows].tolist() for column in (sender, *table[1:5]))
            for a, b, opens_s, closes_s, mbps in zip(*columns, strict=True):
                yield names[a], names[b], opens_s, closes_s, mbps

    def table(self, start_s: float, end_s: float) -> ContactTable:
        """Return a table with every contact that overlaps the span, and some before and after it."""
        return self._tables.get(
            self._span(start_s, end_s), self._load_unbroken if self._broken else self._load
        )

    def _load_unbroken(self, span: Span) -> ContactTable:
        table, index = self._whole._tables.get(span, self._load), self.fleet.index
        broken = [(index[c.witness], index[c.peer], c.end_s) for c in self._broken if c.denied_s is None]
        denied = (
            rows_between(table, len(index), index.get(c.witness, -1), index[c.peer], c.denied_s, c.end_s)
            for c in self._broken
            if c.denied_s is not None
        )
        return without_contacts(table, broken, [row for rows in denied for row in rows.tolist()])

    def near(self, at_s: float) -> SearchTable:
        """Return a table of the contacts from `at_s` to at least two hours later, which suffices for most routes."""
        return self._search_table(at_s, *self._near_s)

    def far(self, at_s: float) -> SearchTable:
        """Return a table of the contacts from `at_s` to at least `MAX_LOOKAHEAD_S` later."""
        return self._search_table(at_s, *self._far_s)

    def _search_table(self, at_s: float, period_s: float, ahead_s: float) -> SearchTable:
        from_s, until_s = self._reach_s(at_s, period_s, ahead_s)
        return SearchTable(
            self.table(from_s, until_s), from_s, from_s + period_s, until_s, self.almanac.digest
        )

    @staticmethod
    def _reach_s(at_s: float, period_s: float, ahead_s: float) -> tuple[float, float]:
        from_s = float(at_s // period_s * period_s)
        return from_s, from_s + period_s + ahead_s

    def _span(self, start_s: float, end_s: float) -> Span:
        numbers = self.block_numbers(start_s, end_s)
        return self.span_of(numbers[0], numbers[-1])

    def span_of(self, first: int, last: int) -> Span:
        return Span(first, last, self.almanac.plan_digest_at((last + 1) * self._block_s + self.longest_s))

    def _block(self, block: int) -> ContactTable:
        span = self.span_of(block, block)
        return (self._blocks if span.versions == FIRST_DIGEST else self._mended_blocks).get(span, self._load)

    def _load(self, span: Span) -> ContactTable:
        if self.folder is None:
            return self._make(span)
        # A mapped table keeps its file's room, and a descriptor, after another process has forgotten it.
        past = span.first - MAX_LOOKAHEAD_S / self._block_s
        self._drop(lambda held: held.last < past and not self._path(held).exists())
        path = self._path(span)
        while True:
            try:
                return map_table(path)
            except FileNotFoundError:
                self.folder.mkdir(parents=True, exist_ok=True)
                with _turn_to_write(path):
                    if not path.exists():
                        table = self._make(span)
                        with suppress(FileNotFoundError):  # Another process has discarded the draft.
                            write_table(table, path)

    def _path(self, span: Span) -> Path:
        assert self.folder is not None
        return self.folder / f"{stem_of(*span)}.table"

    def _make(self, span: Span) -> ContactTable:
        first, last, digest = span
        if first == last and digest != FIRST_DIGEST:
            return self._mended(first, self.almanac.up_to(self.almanac.number_of(digest)))
        if first == last and (unlimited := self._unlimited):
            from_s, until_s = first * self._block_s, (first + 1) * self._block_s + self.longest_s
            around = unlimited.blocks(from_s - REACH_S, until_s + REACH_S)
            return thinned(self._first, unlimited._block(first), around, self._tuning.work_share)
        if first == last:
            return self._planner.plan(first)
        return join([self._block(block) for block in range(first, last + 1)])

    def _mended(self, block: int, almanac: Almanac) -> ContactTable:
        start_s, first = block * self._block_s, self.as_of(FIRST_VERSION)
        before = first.blocks(start_s - REACH_S, start_s) if block else [self._planner.plan(-1)]
        basis, steps = self._steps_to(block, almanac)
        earlier = self.as_of(basis)
        table = earlier._block(block)
        for version in steps:
            view = self.as_of(version.number)
            table, legal_in = widened(table, earlier.fleet, view.fleet), earlier.almanac.latest
            if view.almanac.number_at(start_s + self._block_s + self.longest_s) > legal_in:
                mender = BlockMender(self._first, view.almanac, self._tuning, block, view._bookable_lanes())
                around = [widened(one, self._first, view.fleet) for one in before]
                table = mender.mend(table, legal_in, around, at_once=not publishes(version, start_s))
            earlier = view
        return table

    def _steps_to(self, block: int, almanac: Almanac) -> tuple[int, list[FleetVersion]]:
        """Return the version to mend a block from, and each later one for which a table has to be made on the way."""
        start_s, steps, wanted = block * self._block_s, list[FleetVersion](), almanac.latest
        is_needed = True
        for version in reversed(almanac.versions):
            if version.number > wanted:
                continue
            if steps and self._is_at_hand(Span(block, block, almanac.digest_of(version.number))):
                return version.number, steps[::-1]
            is_published = publishes(version, start_s)
            if is_needed or adds_from(version, start_s) or not is_published:
                steps.append(version)
            if not is_published:
                wanted = almanac.up_to(version.number - 1).roster_number
            is_needed = bool(version.nodes)  # The versions before it are mended for their own roster.
        return FIRST_VERSION, steps[::-1]

    def _is_at_hand(self, span: Span) -> bool:
        return span in self._mended_blocks or (self.folder is not None and self._path(span).exists())


@contextmanager
def _turn_to_write(path: Path) -> Iterator[None]:
    """Wait until the file at `path` exists, or until it is this process's turn to write it.

    The lock only saves work, since whoever writes the file writes the same bytes. Its holder may be paused, so those
    that have waited in vain go on to another lock, and wait twice as long for that.
    """
    for turn in count():
        with path.with_suffix(f".lock{turn}").open("w") as lock:
            give_up_s = time.monotonic() + SILENT_WALL_S * 2**turn
            while time.monotonic() < give_up_s:
                if path.exists() or _has_locked(lock.fileno()):
                    yield
                    return
                time.sleep(POLL_WALL_S)


def _has_locked(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _fingerprint(fleet: Fleet, tuning: Tuning) -> str:
    """Return a hash of everything that the contact plan depends on, including this package's source code."""
    # A default of 250 becomes 250.0 when a fleet is sent to another process, and it is still the same fleet.
    inputs = json.loads(msgspec.json.encode((replace(fleet, policy=Policy()), tuning)), parse_int=float)
    return hashlib.sha256(_code_digest() + codec.encode_bare(inputs)).hexdigest()[:16]


@lru_cache(maxsize=1)
def _code_digest() -> bytes:
    package = Path(__file__).parents[1]
    files = sorted([*package.glob("orbits/*.py"), *package.glob("contacts/*.py")])
    return hashlib.sha256(b"".join(path.read_bytes() for path in files)).digest()
