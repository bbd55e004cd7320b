"""Works out how much of a satellite's store all jobs together wanted at a time."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from overfly.audit.events import Booked, Kept, PieceEvent, Released, Stored
from overfly.audit.job_log import JobLog, JobLogs
from overfly.audit.outages import Outages
from overfly.audit.record import Record
from overfly.audit.tolerance import SKEW_S


class _Use(NamedTuple):
    from_s: float
    until_s: float
    size_mb: float


class Room:
    def __init__(self, record: Record, logs: JobLogs, outages: Outages) -> None:
        self._record, self._logs, self._outages = record, logs, outages
        self._uses: dict[str, list[_Use]] = {}

    def wanted_mb(self, store: str, at_s: float) -> float:
        """Return what the store held at a time, and what the plans of that time were still to put there."""
        if store not in self._uses:
            logs = (self._logs[events[0].job] for events in self._record.job_events.naming(store))
            self._uses[store] = [
                use for log in logs for use in (*self._held(log, store), *_to_come(log, store))
            ]
        return sum(
            use.size_mb for use in self._uses[store] if use.from_s - SKEW_S <= at_s <= use.until_s + SKEW_S
        )

    def _held(self, log: JobLog, store: str) -> Iterator[_Use]:
        """A restart ends each holding, and what the node has kept begins another."""
        pieces: list[PieceEvent] = []

        def use(piece: PieceEvent, until_s: float) -> _Use:
            return _Use(piece.t, min(until_s, self._outages.next_start_s(store, piece.t)), piece.size_mb)

        for event in log.events:
            if event.node == store and isinstance(event, Stored | Kept | Released):
                for piece in [piece for piece in pieces if event.covers(piece)]:
                    pieces.remove(piece)
                    yield use(piece, event.t)
                pieces += [] if isinstance(event, Released) else [event]
        yield from (use(piece, math.inf) for piece in pieces)


def _to_come(log: JobLog, store: str) -> Iterator[_Use]:
    plans = log.all(Booked)
    for plan, following in zip(plans, [*plans[1:], None], strict=False):
        until_s = min(
            following.t if following else log.ended_s, (plan.spans or {}).get(store, (0, math.inf))[1]
        )
        left_mb = plan.room_mb.get(store, 0)
        for piece in log.all(Stored):
            if piece.node == store and plan.t <= piece.t <= until_s:
                yield _Use(plan.t, piece.t, size_mb := min(piece.size_mb, left_mb))
                left_mb -= size_mb
        yield _Use(plan.t, until_s, left_mb)
