"""Puts the pieces that may have only one holder before new bookings, in stores and on links.

A satellite whose spare storage is full asks for more room for such *lone* pieces: see `satellite/borrowing.py`. It is
lent what no plan has booked, so no admitted job loses anything. If that is too little, it gets what ended jobs vacate
before any new plan can. A *loan* is reserved in the ledger, and is in the records before the satellite hears of it.

The satellite may draw on a loan only until its `until_s`. So a later report shows all that it has taken, and the rest
is freed. What it has taken stays reserved until it reports that free. So does the *excess* of other data that has
overstayed there: see `overstays.py`.

A holder whose contacts leave no time for its lone pieces is *crowded out*. No new job is planned on it until they have
left, nor a repair that can do without it, so its links empty as the plans that have booked them end.
"""

import math

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.records.schema import LOAN, LOAN_OWNER, Lent, decode_lent, read_all
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.uplink import Uplinks
from overfly.model import codec
from overfly.model.jobs.plan import Reservations
from overfly.model.jobs.refusals import KeptForLonePieces, Refusal
from overfly.model.messaging.messages import (
    SKEW_S,
    Loan,
)
from overfly.model.ports import Clock, Reads, sleep
from overfly.model.timeouts import POLL_WALL_S
from overfly.resources import timelines as tl
from overfly.resources.kinds import STORE, parts_of

LEASE_S = 2 * 3600
"""For how long a loan can be drawn on. Two satellites that have met mostly meet again within this time."""
_LOANS_PER_WRITE = 100
_NO_LOAN = Loan(0, 0)


def may_report(satellite: str, state: FleetState) -> bool:
    """Return whether word of a satellite's store is worth waiting for. One that has retired is never found down."""
    return satellite not in state.detector.down and not state.fleet.has_retired(satellite, state.now_s)


def for_lone_pieces(refusal: Refusal, state: FleetState) -> Refusal:
    """Return a planner's refusal of a new job, with word of any working satellites that were kept from it."""
    if not (count := sum(may_report(node, state) for node in state.stores.crowded_out())):
        return refusal
    retry_after_s = refusal.retry_after_s or state.fleet.policy.repair.spare_retry_s
    return replace(refusal.given(KeptForLonePieces(count)), retry_after_s=retry_after_s)


class Loans:
    """The storage that satellites have been lent for lone pieces."""

    def __init__(
        self, clock: Clock, state: FleetState, writer: FencedWriter, committer: Committer, uplinks: Uplinks
    ) -> None:
        self._state, self._writer, self._committer, self._uplinks = state, writer, committer, uplinks
        self._clock = clock
        self._lent: dict[str, Lent] = {}
        self._answers_due_s: dict[str, float] = {}
        self._excess_mb: dict[str, float] = {}

    async def recover(self, records: Reads) -> None:
        """Reserve what earlier leaders have lent, to satellites that the fleet still has."""
        async for entry in read_all(records, LOAN, _LOANS_PER_WRITE):
            if (node := entry.key.removeprefix(LOAN)) in self._state.fleet.index:
                self._lent[node] = decode_lent(entry.value)
                self._committer.release([self._committer.ledger.known_part(self._lent[node].reservations)])

    async def review(self, excess_mb: dict[str, float]) -> None:
        """Bring each loan into line with its satellite's latest report, and answer those that wait or owe a report."""
        state, self._excess_mb = self._state, excess_mb
        concerned = sorted({*self._lent, *state.stores.lone, *excess_mb})
        revised = {node: self._revised(node) for node in concerned}
        changed = [node for node, loan in revised.items() if loan != self._loan(node)]
        grown = [node for node in changed if revised[node].size_mb > self._loan(node).size_mb]
        for node in changed:
            self._reserve(node, revised[node])
        await self._save(changed, grown)
        for node in concerned:
            is_due = self._answers_due_s.get(node, 0) <= state.now_s
            if is_due and state.term.is_open and may_report(node, state):
                way = self._uplinks.send(node, self._offer(node))
                self._answers_due_s[node] = self._uplinks.router.awaited(node, way).answer_due_s

    async def _save(self, changed: list[str], grown: list[str]) -> None:
        """Write the loans that have changed. One that overfills a store follows the plans that found room before it."""
        committer = self._committer
        ahead = {node: committer.overfilled_unsaved([self._lent[node].reservations]) for node in grown}
        await self._write([node for node in changed if not ahead.get(node)])
        unsaved = set[str]().union(*ahead.values())
        while (unsaved := unsaved & committer.unsaved.keys()) and self._state.term.is_open:
            await sleep(self._clock, self._state.wall(POLL_WALL_S))
        await self._write([node for node in grown if ahead[node]])

    async def _write(self, changed: list[str]) -> None:
        for first in range(0, len(changed), _LOANS_PER_WRITE):
            nodes = changed[first : first + _LOANS_PER_WRITE]
            put = {LOAN + node: codec.encode(self._lent[node]) for node in nodes if node in self._lent}
            ended = tuple(LOAN + node for node in nodes if node not in self._lent)
            await self._writer.write_in_order(put, ended)

    def _loan(self, node: str) -> Loan:
        return self._lent[node].loan if node in self._lent else _NO_LOAN

    def _revised(self, node: str) -> Loan:
        state, old = self._state, self._loan(node)
        if state.fleet.has_retired(node, state.now_s):
            return _NO_LOAN
        if node in state.detector.down:
            # No plan uses it, and it may never answer. If it comes back, its report says what it has taken.
            return old if state.now_s <= old.until_s else _NO_LOAN
        lone = state.stores.lone.get(node)
        is_open = state.stores.reported_s(node) <= old.until_s + SKEW_S
        size_mb = max(
            old.size_mb if is_open else 0, lone.borrowed_mb if lone else 0, self._excess_mb.get(node, 0)
        )
        until_s = old.until_s
        if lone and lone.wanted_mb and node not in state.stores.overfull:
            free_mb = self._committer.free_mb(node, state.now_s)
            size_mb = max(size_mb, min(math.ceil(lone.wanted_mb), math.floor(old.size_mb + free_mb)))
            if size_mb != old.size_mb or until_s < state.now_s + LEASE_S / 2:
                until_s = state.now_s + LEASE_S
        return Loan(size_mb, until_s) if size_mb else _NO_LOAN

    def _offer(self, node: str) -> Loan:
        """Return what `node` is told. It may not draw on what it has taken without counting it, as before a restart."""
        stores, loan = self._state.stores, self._loan(node)
        counted_mb = stores.lone[node].borrowed_mb if node in stores.lone else 0
        uncounted_mb = max(self._excess_mb.get(node, 0) - counted_mb, 0)
        return _NO_LOAN if node in stores.overfull else replace(loan, size_mb=loan.size_mb - uncounted_mb)

    def _reserve(self, node: str, loan: Loan) -> None:
        """Replace the satellite's loan in the ledger. It has no end, since nobody knows how long its pieces stay."""
        ledger, number = self._committer.ledger, self._state.fleet.index[node]
        reservations = Reservations(LOAN_OWNER + node)
        if loan.size_mb:
            store, parts = (
                ledger.resources.first[STORE, number],
                parts_of(loan.size_mb, ledger.resources.parts_per_mb[number]),
            )
            row = tl.Row(store, int(self._state.now_s), tl.NEVER, parts, tl.BACKUP, -1, tl.SUNK)
            reservations = ledger.pack(LOAN_OWNER + node, tl.to_array([row]))
            self._lent[node] = Lent(loan, reservations)
        else:
            del self._lent[node]
        self._committer.release([reservations])
