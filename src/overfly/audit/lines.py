"""Checks that job data goes out of each station, and into each, at no more than the fleet's `backhaul_mbps`.

The record does not say when a piece's bytes crossed. They cannot have left before the sender had them, nor come after
the receiver logged them as stored. So a line has kept to its rate only if all its pieces can be fitted between those
two times. Earliest deadline first fits them whenever any order does (Horn, 1974), so the check plays that.
The parts of a product that a site fetches for a client count too, from when it asked for them.
"""

import heapq
import math
from collections import defaultdict
from typing import NamedTuple

from overfly.audit.context import Audit
from overfly.audit.events import Relayed, Stored
from overfly.audit.holdings import piece_named
from overfly.audit.outages import Outage
from overfly.audit.tolerance import SIZE_MB, SKEW_S
from overfly.audit.verdict import Rule


class _Piece(NamedTuple):
    from_s: float
    event: Stored | Relayed


class Lines:
    """`add` collects the pieces that went from one station to another, and `finish` checks each station's line."""

    def __init__(self, audit: Audit) -> None:
        self._audit = audit
        self._pieces: defaultdict[tuple[str, str], list[_Piece]] = defaultdict(list)
        """The pieces on each line, keyed by its direction and its station."""

    def add(self, event: Stored | Relayed, since_s: float) -> None:
        """Note the piece that `event` logs, which cannot have left before `since_s`."""
        if self._audit.fleet.ground is not None:
            piece = _Piece(since_s - self._audit.tolerance.store_s, event)
            self._pieces["out of", str(event.source)].append(piece)
            self._pieces["into", event.node].append(piece)

    def finish(self) -> None:
        if (ground := self._audit.fleet.ground) is None:
            return
        for (direction, station), pieces in self._pieces.items():
            # Time for which the sender was frozen is no time on its line.
            outages = self._audit.outages.of(station) if direction == "out of" else ()
            pauses = [outage for outage in outages if outage.kind == "pause"]
            spans = [(_awake_s(s, pauses), _awake_s(event.t, pauses) + SKEW_S, event) for s, event in pieces]
            if late := _first_late(spans, ground.backhaul_mbps / 8):
                event, short_mb = late
                download = f"job {event.job}: a part of a download, on {event.node} at {event.t:.1f} s,"
                named = piece_named(event) if isinstance(event, Stored) else download
                self._audit.flag(
                    Rule.LINE,
                    f"{named} came from {event.source}, making {short_mb:.1f} MB more than the line "
                    f"{direction} {station} can have carried by then at {ground.backhaul_mbps:g} Mbps",
                )


def _awake_s(time_s: float, pauses: list[Outage]) -> float:
    """Return what a clock that stands still during `pauses` shows at `time_s`."""
    return time_s - sum(min(max(time_s, pause.begin_s), pause.end_s) - pause.begin_s for pause in pauses)


def _first_late(
    spans: list[tuple[float, float, Stored | Relayed]], mb_per_s: float
) -> tuple[Stored | Relayed, float] | None:
    """Fit each piece into its span on one line. Return the first that does not fit, and by how many MB, or None."""
    spans.sort(key=lambda span: span[0])
    waiting: list[tuple[float, int, float]] = []
    for i, (now_s, by_s, event) in enumerate(spans):
        heapq.heappush(waiting, (by_s, i, event.size_mb))
        next_s = spans[i + 1][0] if i + 1 < len(spans) else math.inf
        while waiting and now_s < next_s:
            by_s, first, left_mb = heapq.heappop(waiting)
            if (short_mb := left_mb - (by_s - now_s) * mb_per_s) > SIZE_MB:
                return spans[first][2], short_mb
            now_s += left_mb / mb_per_s
            if now_s > next_s:
                heapq.heappush(waiting, (by_s, first, (now_s - next_s) * mb_per_s))
    return None
