"""Lets a *lone* piece into this satellite's store when the share that plans leave free is full.

The rest of a store may stand empty and still be booked, and a relay has no command that would say so. Nor can a spare
be dropped again when the booked piece comes. So the satellite needs a *loan* of room that no plan has booked: see
`ground/sequencer/stores/loans.py`. It asks as soon as its share has been too small for any piece, and for more than it
has refused, since a holder that is refused may not meet it again for an orbit.

If an answer is `UNANSWERED_S` overdue, no leader can be reached, and hardly any new work can reach this satellite
either. It then lets lone pieces in unasked, but only while that leaves half of its store free for the plans that it
does not know of. An answer that has come stands for `ANSWER_STANDS_S`, since it has all the room that was not booked.

A holder whose spare is refused, or that has long heard nothing, asks ground control too. If that answer is overdue, its
spares say so, and a neighbour need not wait for one of its own. Otherwise each neighbour would begin the wait again.

A *pressing* piece has lost a copy to a fault, and so comes before the bookings that there are. It needs no loan, and
leaves only a tenth of the store free, so that data can still pass through.

A job that has booked more than is left may find its room taken, and is then named: see `taken_room.py`.
"""

import math
from collections.abc import Callable

from overfly.dtn.links import Links
from overfly.dtn.spare_storage import SpareStorage
from overfly.dtn.store import Store
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Piece, SourceRoute
from overfly.model.messaging.messages import Loan
from overfly.model.ports import Host
from overfly.satellite.taken_room import TakenRoom

WANT_S = 3600
"""A loan is asked for until the share has been enough for this long, and no refused piece counts for longer."""
ASK_AGAIN_S = 600
UNANSWERED_S = 1800
ANSWER_STANDS_S = 2 * 3600
_UNASKED_SHARE, _PRESSING_SHARE = 0.5, 0.9


class Borrowing:
    """The room that one satellite has borrowed for lone pieces, and the room that it asks for."""

    def __init__(
        self,
        host: Host,
        links: Links,
        store: Store,
        spare_storage: SpareStorage,
        taken_mb: Callable[[], float],
        send_telemetry: Callable[[], None],
        taken_room: TakenRoom,
    ) -> None:
        """`taken_mb` tells how much of the store is in use, with the outputs that its commands are soon to make."""
        self._host, self._store, self._spare_storage = host, store, spare_storage
        self._links, self._taken_mb, self._send_telemetry = links, taken_mb, send_telemetry
        self._taken_room = taken_room
        self._loan = Loan(0, -math.inf)
        self._refused: dict[tuple[Output, int], tuple[float, float]] = {}
        """The size of each lone piece that has found no room, and when that last happened."""
        self._full_s, self._slack_mb = -math.inf, 0.0
        """When a piece last found the share full, and how much is asked for in case more come."""
        self._asked_s = self._answered_s = -math.inf
        self._turned_away_s = -math.inf
        """When a peer last refused a spare of this satellite's."""
        self._sought_s = -math.inf
        """When this satellite last wanted to know whether a leader can be reached."""
        self._unasked_from_s = -math.inf
        """From when lone pieces may come in without a loan, unless ground control answers before."""

    @property
    def borrowed_mb(self) -> float:
        return max(self._spare_storage.excess_mb(), 0)

    @property
    def wanted_mb(self) -> float:
        """How large a loan would let the refused pieces in, with slack. It is 0 if none is wanted."""
        refused_mb = sum(size_mb for size_mb, _ in self._refused.values())
        return self.borrowed_mb + refused_mb + self._slack_mb if self._is_short else 0

    @property
    def _is_short(self) -> bool:
        return self._host.now() < self._full_s + WANT_S

    @property
    def expects_word(self) -> bool:
        """Whether a leader would keep answering, as it does while a satellite seeks room or has borrowed some."""
        since_s = max(self._turned_away_s, self._sought_s if self._sought_s > self._answered_s else -math.inf)
        return self._is_short or self.borrowed_mb > 0 or self._host.now() < since_s + WANT_S

    @property
    def is_unanswered(self) -> bool:
        return self.expects_word and self._host.now() > self._unasked_from_s

    def turned_away(self) -> None:
        """Take in that a peer has refused a spare, and find out whether a leader can be reached."""
        self._begin_to_wait()
        self._turned_away_s = self._host.now()
        self.review()

    def seek_leader(self) -> None:
        """Find out whether a leader can be reached, before any spare has to wait for that."""
        self._begin_to_wait()
        self._sought_s = self._host.now()

    def _begin_to_wait(self) -> None:
        if not self.expects_word:
            now_s = self._host.now()
            down = self._links.find(GROUND, now_s, 0.0, ())
            round_trip_s = 2 * (down[-1].end_s - now_s) if down else 0
            self._unasked_from_s = now_s + round_trip_s + UNANSWERED_S

    def lent(self, loan: Loan) -> None:
        """Take in ground control's answer, which may have been overtaken by a later one."""
        self._loan = max(self._loan, loan, key=lambda loan: loan.until_s)
        self._answered_s = self._host.now()
        self._unasked_from_s = self._answered_s + ANSWER_STANDS_S

    def admit(self, piece: Piece, source_route: SourceRoute) -> bool:
        """Return whether a piece for which the share has no room may come in. Ask for room for lone ones anyway."""
        now_s, place, is_lone = self._host.now(), (piece.output, piece.index), source_route.is_lone
        self._begin_to_wait()
        self._full_s, self._slack_mb = now_s, max(self._spare_storage.capacity_mb, piece.size_mb)
        if is_admitted := is_lone and self._has_room(piece.size_mb, source_route):
            self._refused.pop(place, None)
            self._send_telemetry()
        elif is_lone:
            self._refused[place] = piece.size_mb, now_s
        self.review()
        if is_admitted and not self._is_lent(piece.size_mb):
            self._taken_room.note_unasked(piece.output.job, source_route)
        return is_admitted

    def _is_lent(self, size_mb: float) -> bool:
        loan = self._loan
        return self._host.now() < loan.until_s and self._spare_storage.excess_mb() + size_mb <= loan.size_mb

    def _has_room(self, size_mb: float, source_route: SourceRoute) -> bool:
        now_s = self._host.now()
        if self._is_lent(size_mb):
            return self._store.used_mb + size_mb <= self._spare_storage.store_mb
        if source_route.is_pressing:
            return self._taken_mb() + size_mb <= _PRESSING_SHARE * self._spare_storage.store_mb
        has_no_leader = self.is_unanswered or (
            source_route.is_unanswered and now_s > self._answered_s + ANSWER_STANDS_S
        )
        return has_no_leader and self._taken_mb() + size_mb <= _UNASKED_SHARE * self._spare_storage.store_mb

    def review(self) -> None:
        """Forget the pieces that have come or are no longer offered, and ask again for the others."""
        now_s = self._host.now()
        self._refused = {
            (output, index): (size_mb, at_s)
            for (output, index), (size_mb, at_s) in self._refused.items()
            if now_s < at_s + WANT_S and index not in self._store.pieces(output)
        }
        if self.expects_word and now_s >= self._asked_s + ASK_AGAIN_S:
            self._asked_s = now_s
            self._send_telemetry()
