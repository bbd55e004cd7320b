"""Keeps in the records how far each satellite's telemetry has been read, so that a new leader takes none of it again.

Only a satellite's own times are compared, within one of its starts. The note goes with the leader's next batch of
writes, so no plan is saved without the note of the telemetry that led to it. No telemetry waits for a write.
"""

import math

from overfly.dtn.signatures import LIFETIME_S
from overfly.ground.records.schema import READ_TELEMETRY, encode, read_all
from overfly.ground.records.writer import FencedWriter
from overfly.ground.term import Term
from overfly.model import codec
from overfly.model.messaging.messages import Telemetry
from overfly.model.ports import SiteHost
from overfly.model.timeouts import ROUND_WALL_S

_MOST_STARTS = 64
"""A satellite that lies about its starts cannot make its entry larger than this."""
_Latest = dict[float, float]
"""For each start of a satellite, the time of the latest telemetry that has been read."""


class ReadTelemetry:
    """It does nothing where telemetry is unsigned, since anybody could make that up."""

    def __init__(self, host: SiteHost, term: Term, writer: FencedWriter) -> None:
        self._host, self._term, self._writer = host, term, writer
        self._inherited: dict[str, _Latest] = {}
        self._read: dict[str, _Latest] = {}
        self._will_save = False

    async def recover(self) -> None:
        if self._host.signing_key:
            async for entry in read_all(self._host.records, READ_TELEMETRY):
                self._inherited[entry.key.removeprefix(READ_TELEMETRY)] = codec.decode(entry.value, _Latest)
        self._read = dict(self._inherited)

    def was_read_in_an_earlier_term(self, telemetry: Telemetry) -> bool:
        return telemetry.at_s <= self._inherited.get(telemetry.node, {}).get(telemetry.boot_s, -math.inf)

    def note(self, telemetry: Telemetry) -> None:
        host, node, at_s = self._host, telemetry.node, telemetry.at_s
        if not host.signing_key:
            return
        recent = [start for start in self._read.get(node, {}).items() if start[1] >= at_s - LIFETIME_S]
        latest = self._read[node] = dict(recent[-_MOST_STARTS:])
        latest[telemetry.boot_s] = max(at_s, latest.get(telemetry.boot_s, at_s))
        self._writer.add_to_next_batch(READ_TELEMETRY + node, encode(latest))
        if not self._will_save:
            self._will_save = True
            self._term.at(host, host.now() + ROUND_WALL_S * host.speed, self._save)

    def _save(self) -> None:
        self._will_save = False
        self._term.spawn(self._writer.flush)
