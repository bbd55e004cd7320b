"""Keeps in the records how far each satellite's telemetry has been read, so that a new leader takes none of it again.

Only a satellite's own times are compared, within one of its starts. The note goes with the leader's next batch of
writes, so no plan is saved without the note of the telemetry that led to it. No telemetry waits for a write.

The stations send a new leader all that the last one may not have taken. So for the first seconds of its term, it takes
what is later than a satellite's notes. The last leader may have read that too, but has saved nothing that came of it.

A batch writes one *page* of a ring, in place of the oldest. The page has the notes that have changed, and all those of
its own share of the satellites. So each note is on its own page before the one that first had it is written over.
"""

import math
import zlib
from collections import defaultdict

from overfly.dtn.signatures import LIFETIME_S
from overfly.ground.records.schema import READ_TELEMETRY, encode, read_all
from overfly.ground.records.writer import FencedWriter
from overfly.ground.term import Term
from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.messaging.messages import Telemetry
from overfly.model.ports import Reads, SiteHost
from overfly.model.timeouts import ROUND_WALL_S, STUCK_WALL_S

_MOST_STARTS = 64
"""A satellite that lies about its starts cannot make its entry larger than this."""
_Latest = dict[float, float]
"""For each start of a satellite, the time of the latest telemetry that has been read."""
PAGES = 256
_RING = READ_TELEMETRY + "ring/"


class _Page(Extensible, array_like=True):
    number: int
    """How many pages had been written before, in all terms."""
    notes: dict[str, _Latest]


class ReadTelemetry:
    """It does nothing where telemetry is unsigned, since anybody could make that up."""

    def __init__(self, host: SiteHost, term: Term, writer: FencedWriter) -> None:
        self._host, self._term, self._writer = host, term, writer
        self._inherited: dict[str, _Latest] = {}
        self._kept_since_s = math.inf
        """The oldest of those notes. Of what was read before then, as before a restore, nothing is known."""
        self._shares = defaultdict[int, dict[str, _Latest]](dict)
        """All notes, by the place in the ring of their own page."""
        self._changed: dict[str, _Latest] = {}
        self._written = 0
        self._will_save = False

    async def recover(self, records: Reads) -> None:
        if self._host.signing_key:
            entries = read_all(records, _RING)
            pages = [codec.decode(entry.value, _Page) async for entry in entries]
            for page in sorted(pages, key=lambda page: page.number):
                self._inherited |= page.notes
                self._written = page.number + 1
        for satellite, latest in self._inherited.items():
            self._share_of(satellite)[satellite] = latest
            self._kept_since_s = min([self._kept_since_s, *latest.values()])

    def was_read_in_an_earlier_term(self, telemetry: Telemetry) -> bool:
        return telemetry.at_s <= self._inherited.get(telemetry.node, {}).get(telemetry.boot_s, -math.inf)

    def is_left_over(self, telemetry: Telemetry) -> bool:
        """Return whether telemetry from before this term may be what the stations send again, and is not noted."""
        noted_s = max(self._inherited.get(telemetry.node, {}).values(), default=self._kept_since_s)
        is_early = self._host.now() < self._term.since_s + STUCK_WALL_S * self._host.speed
        return is_early and telemetry.at_s > noted_s

    def note(self, telemetry: Telemetry) -> None:
        host, node, at_s = self._host, telemetry.node, telemetry.at_s
        if not host.signing_key:
            return
        share = self._share_of(node)
        recent = [start for start in share.get(node, {}).items() if start[1] >= at_s - LIFETIME_S]
        latest = share[node] = self._changed[node] = dict(recent[-_MOST_STARTS:])
        latest[telemetry.boot_s] = max(at_s, latest.get(telemetry.boot_s, at_s))
        self._writer.add_to_next_batch(self._next_page)
        if not self._will_save:
            self._will_save = True
            self._term.at(host, host.now() + ROUND_WALL_S * host.speed, self._save)

    def _share_of(self, satellite: str) -> dict[str, _Latest]:
        return self._shares[zlib.crc32(satellite.encode()) % PAGES]

    def _next_page(self) -> dict[str, bytes]:
        page = _Page(self._written, self._shares[place := self._written % PAGES] | self._changed)
        self._written, self._changed = self._written + 1, {}
        return {f"{_RING}{place}": encode(page)}

    def _save(self) -> None:
        self._will_save = False
        self._term.spawn(self._writer.flush)
