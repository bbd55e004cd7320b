"""Lets a *lone* piece into this satellite's store when the share that plans leave free is full.

The rest of a store may stand empty and still be booked, and a relay has no command that would say so. Nor can a spare
be dropped again when the booked piece comes. So the satellite refuses the piece at first, and asks ground control for
a *loan* of room that no plan has booked: see `ground/jobs/loans.py`. The piece's holder offers it again.

If no answer comes for `UNANSWERED_S`, no leader can be reached, and hardly any new work can reach this satellite
either. It then lets lone pieces in unasked, but only while that leaves half of its store free for the plans that it
does not know of.
"""

import math
from collections.abc import Callable

from overfly.dtn.spare_storage import SpareStorage
from overfly.dtn.store import Store
from overfly.model.bundles import Piece
from overfly.model.messages import Loan
from overfly.model.plan import Output
from overfly.model.ports import Host

WANT_S = 3600
"""A loan is asked for a refused piece until it has not been offered for this long."""
ASK_AGAIN_S = 600
UNANSWERED_S = 1800
_UNASKED_SHARE = 0.5


class Borrowing:
    """The room that one satellite has borrowed for lone pieces, and the room that it asks for."""

    def __init__(
        self,
        host: Host,
        storage_mb: float,
        store: Store,
        spare_storage: SpareStorage,
        taken_mb: Callable[[], float],
        send_telemetry: Callable[[], None],
    ) -> None:
        """`taken_mb` tells how much of the store is in use, with the outputs that its commands are soon to make."""
        self._host, self._storage_mb, self._store, self._spare_storage = (
            host,
            storage_mb,
            store,
            spare_storage,
        )
        self._taken_mb, self._send_telemetry = taken_mb, send_telemetry
        self._loan = Loan(0, -math.inf)
        self._refused: dict[tuple[Output, int], tuple[float, float]] = {}
        """The size of each lone piece that has found no room, and when that last happened."""
        self._unanswered_s = self._asked_s = -math.inf
        """Since when ground control has owed an answer, and when it was last asked."""

    @property
    def borrowed_mb(self) -> float:
        return max(self._spare_storage.excess_mb(), 0)

    @property
    def wanted_mb(self) -> float:
        """How large a loan would let the refused pieces in. It is 0 if there are none."""
        refused_mb = sum(size_mb for size_mb, _ in self._refused.values())
        return max(self._spare_storage.excess_mb() + refused_mb, 0) if refused_mb else 0

    @property
    def _expects_word(self) -> bool:
        """Whether a leader would keep answering, as it does while a satellite asks for room or has some."""
        return bool(self._refused or self.borrowed_mb)

    def lent(self, loan: Loan) -> None:
        """Take in ground control's answer, which may have been overtaken by a later one."""
        self._loan = max(self._loan, loan, key=lambda loan: loan.until_s)
        self._unanswered_s = self._host.now()

    def admit(self, piece: Piece) -> bool:
        """Return whether a lone piece for which the share has no room may come in. If not, ask for room for it."""
        now_s, place = self._host.now(), (piece.output, piece.index)
        if not self._expects_word:
            self._unanswered_s = now_s
        is_lent = (
            now_s < self._loan.until_s
            and self._spare_storage.excess_mb() + piece.size_mb <= self._loan.size_mb
        )
        if (is_lent and self._store.used_mb + piece.size_mb <= self._storage_mb) or (
            now_s > self._unanswered_s + UNANSWERED_S
            and self._taken_mb() + piece.size_mb <= _UNASKED_SHARE * self._storage_mb
        ):
            self._refused.pop(place, None)
            self._send_telemetry()
            return True
        self._refused[place] = piece.size_mb, now_s
        self.review()
        return False

    def review(self) -> None:
        """Forget the pieces that have come or are no longer offered, and ask again for the others."""
        now_s = self._host.now()
        self._refused = {
            (output, index): (size_mb, at_s)
            for (output, index), (size_mb, at_s) in self._refused.items()
            if now_s < at_s + WANT_S and index not in self._store.pieces(output)
        }
        if self._expects_word and now_s >= self._asked_s + ASK_AGAIN_S:
            self._asked_s = now_s
            self._send_telemetry()
