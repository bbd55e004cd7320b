"""The store of the pieces that a node holds: an index in memory over the pieces on its disk.

The event log must never claim more than is true, so `stored` is logged after the sync and `released` before the
delete. A delete needs no sync of its own, because a piece that comes back after a crash is simply freed again. But one
follows within `SETTLE_S`, or an idle node would bring back its last pieces at any restart, and copy them to others.

No piece is deleted for what a read gives, since the fault may be the device's, and may pass. It is *set aside*: it
counts as lost, so that its job goes on without it, but its bytes stay until the job ends or another copy comes. If they
can be read after all, it is back. A piece is set aside at once if several reads give the same wrong bytes. After an
error, or wrong bytes that differ from read to read, it is first tried for a long time.
It is on the disk all that time, so it is logged as `set_aside` and as `read_again`, and as `released` only if it goes.

A node keeps only what its maker has signed (`proofs.py`), so no step, product or report rests on a changed piece. A
relay spares itself the signatures while it merely passes an output on. Once it is to keep any piece of that output, or
is sent one twice, it checks all that it has of it and all that comes. So a changed piece displaces no good one.

A piece must be transferred within one contact. If a slow host finishes writing a received piece only after the
driver's deadline, the store discards the piece as if it had never arrived. One reading of the clock serves both for
that decision and as the time of the `stored` event. A station asks for such a piece again: see `late_pieces.py`.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from functools import partial
from typing import NamedTuple

from overfly.dtn.disk_account import DiskAccount
from overfly.dtn.index import Held, Index
from overfly.dtn.late_pieces import LatePieces
from overfly.dtn.packs import Reader, Rows, is_intact
from overfly.dtn.proofs import Sums, is_genuine
from overfly.dtn.rations import Charge, Rations, label_bytes
from overfly.dtn.staging import StagedPiece, Staging
from overfly.model import codec
from overfly.model.errors import Unreadable
from overfly.model.events.data import Kept, PieceEvent, ReadAgain, Released, SetAside, Stored
from overfly.model.events.failures import Corrupt, StoreSuspended
from overfly.model.fleets.fleet import Settings
from overfly.model.identity import JobId
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Piece, SourceRoute
from overfly.model.messaging.real_sizes import WHOLE_BYTES
from overfly.model.overruns import log_overrun
from overfly.model.ports import PIECES, UNCLAIMED, Countdown, Host, call_next_turn
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, HUNG_WALL_S

_SCRUB_BYTES = 8_000_000
"""How many bytes a scrub reads before it lets the node's other work run."""
UNREADABLE_S, UNREADABLE_WALL_S = 1800, 120
"""How long a piece must have been unreadable to be set aside. The longer of the two times applies."""
SETTLE_S = 60
"""A deleted piece is gone for good after this long. All the deletes of that time share one sync."""
_MORE_READS = 3
"""How often a piece whose bytes were wrong is read again before it is set aside."""
_FORGED = "a piece is not as its maker signed it"
_USUAL = Settings()


_RELEASED_CORRUPT = partial(Released, why="corrupt")
SpanEvent = Callable[[str, str, int, float, float], PieceEvent]
"""Makes an event from a job, a step, an attempt, an offset and a size."""


def log_span(host: Host, event: SpanEvent, output: Output, offset_mb: float, size_mb: float) -> None:
    """Log an event about a range of an output's bytes."""
    host.log(event(output.job, output.step, output.attempt, offset_mb, size_mb))


class Write(NamedTuple):
    """A received piece that waits for a sync, which must end by `by_s`."""

    held: Held
    source: str
    work: Countdown
    by_s: float
    closes_s: float
    is_new: bool
    durable_s: float | None = None
    """When it came, if its bytes were on the disk already."""


class Store(Index):
    def __init__(
        self,
        host: Host,
        on_corrupt: Callable[[Held], None],
        on_readable: Callable[[], None] = lambda: None,
        on_back: Callable[[Held], None] = lambda _: None,
        on_forged: Callable[[Held], None] = lambda _: None,
        *,
        on_ground: bool = False,
        settings: Settings = _USUAL,
    ) -> None:
        """`on_readable` is called when a piece that could not be read can be again, `on_back` if it was set aside."""
        super().__init__()
        self._host, self._on_ground = host, on_ground
        self._disk, self._settings = host.disk, settings
        self._on_corrupt, self._on_readable, self._on_back = on_corrupt, on_readable, on_back
        self._on_forged = on_forged
        self._verified: set[Output] = set()
        """The outputs of which no piece here, and none that comes, is taken on trust."""
        self._unreadable: set[Held] = set()
        self._aside: dict[tuple[Output, int], Held] = {}
        self._rows = Rows(host.disk, may_pack=not on_ground)
        self._is_settling = self._is_scrubbing = False
        self.rations = Rations(host, self.jobs, on_ground=on_ground)
        self._late = LatePieces(host, self.rations)
        self.account = DiskAccount(host)
        self.staging = Staging(host)
        self.used_mb = 0.0
        self._found: list[Held] = []
        self.expiry_clock: Callable[[], float] = host.now
        """Gives the time by which data expires here."""

    def load(self) -> None:
        """Rebuild the index from the disk, and log each piece as `kept`."""
        for held in sorted(self._rows.load(), key=self._rows.is_corrupt):
            if held.piece.index in self.pieces(held.piece.output):
                self._rows.delete([held])  # Salvaging the disk has brought back an earlier copy.
            else:
                self._index(held)
                self.rations.add(held.charge)
                self._found.append(held)
        self._verified.clear()  # `Custody.resume` checks what was being relayed.
        self.rations.load()
        self._late.clear()
        self._log_runs(Kept, self._found)
        for held in filter(self._rows.is_corrupt, self._found):
            self._set_aside(held)

    def found_mb(self) -> dict[str, float]:
        """Return, by job, how much of what was on the disk at the start is still there."""
        self._found = [held for held in self._found if self.holds(held)]
        sizes_mb: dict[str, float] = {}
        for held in self._found:
            sizes_mb[held.job] = sizes_mb.get(held.job, 0.0) + held.piece.size_mb
        return sizes_mb

    def add(self, parts: Sequence[tuple[Piece, bytes]]) -> list[Held]:
        """Write the pieces of an output that this node made to disk, mark them to be kept here, and return them."""
        self.verify(output := parts[0][0].output)
        if self.pieces(output):
            added = [self._put(piece, data, None) for piece, data in parts]
        else:
            added = self._index_made(piece for piece, _ in parts)
            self._rows.put_all([(held, data) for held, (_, data) in zip(added, parts, strict=True)])
        self._disk.sync()
        self._log_runs(Stored, added)
        return added

    def take(
        self,
        piece: Piece,
        data: bytes | StagedPiece,
        source: str,
        source_route: SourceRoute | None = None,
        closes_s: float = math.inf,
        relayed_from: tuple[str, float] | None = None,
    ) -> Held | None:
        """Write a piece received from `source` to disk, and return its entry in the store.

        The piece is kept here unless it has a `source_route` to be forwarded on. `closes_s` is the end of the contact
        that brought it, and sets a deadline for the write. If a new piece misses that deadline, it is not held and
        None is returned. `relayed_from` is as in `Held`, and is written too, so that it outlasts a restart.

        None is also returned, and nothing is written, if the piece is not as it was made, is over its ration, or has no
        room on a station's disk.
        """
        write = self.write(piece, data, source, source_route, closes_s, relayed_from)
        return write.held if write and self.commit([write]) else None

    def take_all(self, pieces: Iterable[tuple[Piece, bytes | StagedPiece, str]]) -> list[Held]:
        """Write pieces from other stations with one sync, as `take` does one, and return those that are now held.

        Each comes with its bytes and its source. Those that are here already are passed over.
        """
        new = (one for one in pieces if one[0].index not in self.pieces(one[0].output))
        return self.commit([write for one in new if (write := self.write(*one))])

    def write(
        self,
        piece: Piece,
        data: bytes | StagedPiece,
        source: str,
        source_route: SourceRoute | None = None,
        closes_s: float = math.inf,
        relayed_from: tuple[str, float] | None = None,
    ) -> Write | None:
        """Begin to `take` a piece. It must be given to `commit` before anything else is done but more writes."""
        host = self._host
        if isinstance(data, StagedPiece):
            sums, work = Sums(*data.staged.sums()), data.waited
            by_s = host.store_deadline_s(math.inf) - (host.now() - work.start_s)
        else:
            sums, work, by_s = Sums.of(data), Countdown(host, 0, min(host.now(), closes_s)), math.inf
        by_s = min(by_s, host.store_deadline_s(closes_s))
        if not self._admits(piece, sums, source, is_to_keep=source_route is None):
            return None
        if self.awaits(piece):
            # It is held from this moment, unless it has lain unread until its contact is over. Nobody is told until a
            # restart would find it too, however long that takes.
            if (came_s := host.now()) > max(closes_s, by_s):
                return None
            if (waited := self._late.read(piece)) is not None and is_intact(piece, waited):
                self._index(held := self._late.hand_back(piece))
                held.seen(source, came_s)
                return Write(held, source, work, by_s, closes_s, is_new=False, durable_s=came_s)
            self._late.discard(piece.output, piece.index)
        charge = self._charge_for(piece, sums.size_bytes, source, source_route)
        if not self.rations.allows(source, piece.output.job, charge):
            return None
        if self._on_ground and not self.account.take(charge.disk_bytes):
            return None
        is_new = self.is_new(piece)
        held = self._put(piece, data, source_route, source, relayed_from, charge)
        return Write(held, source, work, by_s, closes_s, is_new)

    def commit(self, writes: Sequence[Write]) -> list[Held]:
        """Sync `writes`, and return the pieces that are held. Those that are new and too late are not."""
        if not writes:
            return []
        self._disk.sync()
        now_s, taken, late = self._host.now(), [], []
        for write in writes:
            if write.durable_s is not None or now_s <= write.by_s:
                at_s = now_s if write.durable_s is None else write.durable_s
                self._log_runs(partial(Stored, source=write.source, t=round(at_s, 3)), [write.held])
            elif write.is_new:
                late.append(write)
                continue
            taken.append(write.held)
        if late:
            self._take_back(late)
        return taken

    def _take_back(self, late: Sequence[Write]) -> None:
        for write in late:
            self._unindex(write.held)
            if self._on_ground:
                self.used_mb -= write.held.piece.size_mb
                self._late.add(write.held, is_from_orbit=write.closes_s < math.inf)
            else:
                self._delete(write.held)
        self._disk.sync()  # Otherwise a restart would find pieces that were never logged, and have no room booked.
        host, work, jobs = self._host, late[0].work, sorted({write.held.job for write in late})
        if work.stalled:
            host.log(StoreSuspended([host.name], jobs))
        else:
            log_overrun(host.log, host.name, host.now() - work.start_s, jobs, "store")

    def is_new(self, piece: Piece) -> bool:
        """Return whether `piece` is neither held nor set aside."""
        return piece.index not in self.pieces(piece.output) and (piece.output, piece.index) not in self._aside

    def awaits(self, piece: Piece) -> bool:
        """Return whether `piece` was written too slowly, and is durable already if it comes again."""
        return self._late.has(piece)

    def aside(self) -> list[Held]:
        return list(self._aside.values())

    def unlisted_jobs(self) -> list[str]:
        """Return the jobs of the pieces that are on the disk and not held: those that are awaited or set aside."""
        return [*self._late.jobs(), *(output.job for output, _ in self._aside)]

    def _admits(self, piece: Piece, sums: Sums, source: str, *, is_to_keep: bool) -> bool:
        if sums.crc32c != piece.crc32c:
            return False
        output = piece.output
        must_verify = is_to_keep or output in self._verified or not self.is_new(piece)
        if not sums.are_proven_by(piece) or (must_verify and not is_genuine(piece, self._host.maker_keys)):
            self._host.reject("store", source, _FORGED)
            return False
        if must_verify:
            self.verify(output)
        # A maker that has been taken over may sign two versions. The one that came first stays.
        held = self.pieces(output).get(piece.index)
        return held is None or sums.are_proven_by(held.piece)

    def verify(self, output: Output) -> None:
        """Check the pieces of `output` that were taken on trust, and release those that their maker has not signed."""
        if output in self._verified:
            return
        relayed = [held for held in self.pieces(output).values() if not held.resting]
        forged = [held for held in relayed if not is_genuine(held.piece, self._host.maker_keys)]
        self._log_runs(_RELEASED_CORRUPT, forged)
        self.remove(forged)
        if self.pieces(output):
            self._verified.add(output)
        for held in forged:
            self._host.reject("store", "a relay", _FORGED)
            self._on_forged(held)

    def _charge_for(self, piece: Piece, size_bytes: int, source: str, onward: SourceRoute | None) -> Charge:
        """A piece that comes again is queued for the radio again, with its bytes unless its output is large."""
        held = self.pieces(piece.output).get(piece.index)
        label, routes = (held.piece, held.source_routes) if held else (piece, [])
        entry_bytes = label_bytes(label, [*routes, onward] if onward else routes)
        account = self.rations.account_for(source, piece.output.job, size_bytes + entry_bytes)
        queued_bytes = (
            held.charge.queued_bytes if held and held.charge and held.charge.account == account else 0
        )
        if onward is not None:
            queued_bytes += label_bytes(label, [onward]) if held else 0
            queued_bytes += 0 if label.is_large(self._settings) else size_bytes
        return Charge(account, size_bytes, entry_bytes, queued_bytes)

    def add_spools(self, spools: Mapping[str, Piece]) -> None:
        """Store an output that was made here, and whose pieces have been spooled to the disk under these keys."""
        self.verify(next(iter(spools.values())).output)
        added = self._index_made(spools.values())
        for held, key in zip(added, spools, strict=True):
            self._rows.put_spooled(held, key)
        self._disk.sync()
        self._log_runs(Stored, added)

    def _index_made(self, pieces: Iterable[Piece]) -> list[Held]:
        now_s = self._host.now()
        made = [Held("", piece, True, [], "", now_s) for piece in pieces]
        for held in made:
            self._index(held)
        return made

    def move_out(self, held: Held, bucket: str, key: str, label: bytes) -> None:
        """Move a piece's bytes to another bucket of the disk, without copying them or logging a release."""
        self._disk.move(PIECES, held.key, bucket, key, label)
        self.remove([held])

    def relabel(self, held: Held) -> None:
        self._rows.relabel(held)

    def reader(self) -> Reader:
        return Reader(self._disk)

    def read(self, held: Held, reader: Reader | None = None) -> bytes | None:
        """Return the piece's bytes, or None if they cannot be read. If they are wrong, set it aside.

        Pieces that are read in one pass share a `reader`.
        """
        try:
            data = self._checked(held, reader or self.reader())
        except Unreadable:
            self._note_unreadable(held)
            return None
        if data is None and self._disk.label(PIECES, held.key) is None:
            self._log_runs(_RELEASED_CORRUPT, [held])
            self.remove([held])
            self._report_loss(held)
        elif data is None:
            self._rows.mark_corrupt(held)
            self._disk.sync()
            self._set_aside(held)
            self._report_loss(held)
        return data

    def read_unchecked(self, held: Held) -> bytes | None:
        try:
            return self.reader().get(held)
        except Unreadable:
            self._note_unreadable(held)
            return None

    def _checked(self, held: Held, reader: Reader) -> bytes | None:
        """Return the piece's bytes, or None if they are damaged. Raise `Unreadable` if the reads do not show which."""
        if is_intact(held.piece, first := reader.get(held)):
            return first
        for _ in range(_MORE_READS):
            if is_intact(held.piece, data := reader.get_again(held)):
                return data
            if data != first:
                raise Unreadable("one read gives other bytes than the next")
        return None

    def _note_unreadable(self, held: Held) -> None:
        if held not in self._unreadable:
            self._unreadable.add(held)
            self._host.log(Corrupt([self._host.name], [held.job]))
            self._read_soon(held, self._host.now() + max(UNREADABLE_S, UNREADABLE_WALL_S * self._host.speed))

    def _read_soon(self, held: Held, until_s: float) -> None:
        host = self._host
        host.at(host.now() + BEAT_WALL_S * host.speed, lambda: self._read_again(held, until_s))

    def _read_again(self, held: Held, until_s: float) -> None:
        if self.holds(held) and self.read(held) is not None:
            self._unreadable.remove(held)
            self._on_readable()
        elif self.holds(held) and self._host.now() < until_s:
            self._read_soon(held, until_s)
        else:
            self._unreadable.remove(held)
            if self.holds(held):
                self._set_aside(held)
                self._report_loss(held)

    def _report_loss(self, held: Held) -> None:
        self._host.log(Corrupt([self._host.name], [held.job]))
        self._on_corrupt(held)

    def _set_aside(self, held: Held) -> None:
        self._log_runs(SetAside, [held])
        self._unindex(held)
        self._keep_aside(held, CALL_WALL_S)

    def _keep_aside(self, held: Held, wait_wall_s: float) -> None:
        self._aside[held.piece.output, held.piece.index] = held
        host = self._host
        host.at(host.now() + wait_wall_s * host.speed, lambda: self._read_aside(held, wait_wall_s))

    def _read_aside(self, held: Held, waited_wall_s: float) -> None:
        piece = held.piece
        if self._aside.get((piece.output, piece.index)) is not held:
            return
        del self._aside[piece.output, piece.index]
        # A station keeps a product until its job has ended, however late that is.
        if self.expiry_clock() > piece.expires_s and not (self._on_ground and piece.is_product):
            return self._release_aside(held)
        try:
            data = self._checked(held, self.reader())
        except Unreadable:
            return self._keep_aside(held, CALL_WALL_S)
        if data is None:
            # Each such try empties the disk's cache, and most of these pieces are damaged for good.
            return self._keep_aside(held, min(2 * waited_wall_s, HUNG_WALL_S))
        if not is_genuine(piece, self._host.maker_keys):
            return self._release_aside(held)
        self.verify(piece.output)
        self.used_mb -= piece.size_mb
        self._index(back := Held(held.key, piece, True, [], charge=held.charge, in_pack=held.in_pack))
        back.seen_alone()
        self._rows.unmark(back)
        self.relabel(back)
        self._disk.sync()
        self._log_runs(ReadAgain, [back])
        self._on_back(back)

    def _release_aside(self, held: Held) -> None:
        self._log_runs(_RELEASED_CORRUPT, [held])
        self._delete(held)

    def read_whole(self, output: Output, most_bytes: float = WHOLE_BYTES) -> bytes | None:
        """Return the output's bytes, or None if a piece is missing or corrupt, or they are over `most_bytes`."""
        if self.label(output) is None or self.received_bytes(output) > most_bytes:
            return None
        reader = self.reader()
        parts = [self.read(held, reader) for _, held in sorted(self.pieces(output).items())]
        return None if None in parts else b"".join(filter(None, parts))

    def scrub(self) -> None:
        """Read every piece, to find corruption while another holder still has a good copy, unless that is under way."""
        if not self._is_scrubbing:
            self._scrub(iter(self.everything()))

    def _scrub(self, pieces: Iterator[Held]) -> None:
        read_bytes, reader, self._is_scrubbing = 0, self.reader(), False
        for held in filter(self.holds, pieces):
            if (read_bytes := read_bytes + len(self.read(held, reader) or b"")) > _SCRUB_BYTES:
                self._is_scrubbing = True
                call_next_turn(self._host, lambda: self._scrub(pieces))
                return

    def release(self, pieces: Iterable[Held]) -> None:
        leaving = list(pieces)
        self._log_runs(Released, leaving)
        self.remove(leaving)

    def remove(self, pieces: Iterable[Held]) -> None:
        """Delete pieces without logging it, because they were logged as released or have moved to another bucket."""
        if leaving := list(pieces):
            for held in leaving:
                self._unindex(held)
            self._delete(*leaving)

    def remove_output(self, output: Output) -> None:
        """As `remove`, for all of an output's pieces, also those that are set aside."""
        self.remove(self.pieces(output).values())
        for place in [place for place in self._aside if place[0] == output]:
            self._delete(self._aside.pop(place))

    def put_product_by(self, job: JobId) -> None:
        """Release the pieces of a failed job's product, but keep their bytes in the bucket `UNCLAIMED`."""
        leaving = [held for held in self.ending_with(job) if held.piece.is_product]
        self._log_runs(Released, leaving)
        aside = [held for held in self._aside.values() if held.ends_with(job) and held.piece.is_product]
        self._log_runs(Released, aside)
        for held in (*aside, *leaving):  # A good copy takes the place of one that could not be read.
            key = f"{job.key}/{held.piece.output.era}/{held.piece.output.attempt}/{held.piece.index}"
            if not self._is_put_by(key):
                self._disk.move(PIECES, held.key, UNCLAIMED, key, codec.encode(held.piece))
                self.rations.put_by(held.charge)
        self.remove(leaving)
        for held in aside:
            self._delete(self._aside.pop((held.piece.output, held.piece.index)))

    def _is_put_by(self, key: str) -> bool:
        """Return whether a good piece has been put by under `key`. One that comes later may be made up."""
        if (label := self._disk.label(UNCLAIMED, key)) is None:
            return False
        try:
            return is_intact(codec.decode(label, Piece), self._disk.get(UNCLAIMED, key) or b"")
        except Unreadable:
            return False

    def release_job(self, job: JobId) -> None:
        """Release all the pieces of a job that has ended, and delete those that were set aside."""
        self.release(self.ending_with(job))
        self._late.discard_job(job)
        for place in [place for place, held in self._aside.items() if held.ends_with(job)]:
            self._release_aside(self._aside.pop(place))

    def _unindex(self, held: Held) -> None:
        output = held.piece.output
        outputs = self.jobs[output.job]
        del outputs[output][held.piece.index]
        if not outputs[output]:
            del outputs[output]
            self._verified.discard(output)
            if not outputs:
                del self.jobs[output.job]

    def _delete(self, *pieces: Held) -> None:
        for held in pieces:
            self.used_mb -= held.piece.size_mb
            self.rations.remove(held.charge)
        self._rows.delete(pieces)
        if not self._is_settling:
            self._is_settling = True
            self._host.at(self._host.now() + SETTLE_S, self._settle)

    def _settle(self) -> None:
        self._is_settling = False
        self._disk.sync()

    def _put(
        self,
        piece: Piece,
        data: bytes | StagedPiece,
        source_route: SourceRoute | None,
        source: str = "",
        relayed_from: tuple[str, float] | None = None,
        charge: Charge | None = None,
    ) -> Held:
        held = self.pieces(piece.output).get(piece.index)
        if held is None:
            held = Held("", piece, False, [])
            self._index(held)
        held.seen(source, data.waited.start_s if isinstance(data, StagedPiece) else self._host.now())
        self.rations.remove(held.charge)
        self.rations.add(charge)
        held.relayed_from, held.charge = relayed_from, charge
        if source_route is None:
            held.resting = True
            self._verified.add(piece.output)
        else:
            others = [old for old in held.source_routes if old.destination != source_route.destination]
            held.source_routes = [*others, source_route]
        # A piece that is here already is written again, because its old bytes may have gone bad unnoticed.
        self._rows.put(held, data)
        return held

    def _index(self, held: Held) -> None:
        output = held.piece.output
        if self._aside and (replaced := self._aside.pop((output, held.piece.index), None)):
            self._delete(replaced)
        self._late.discard(output, held.piece.index)
        self.jobs.setdefault(output.job, {}).setdefault(output, {})[held.piece.index] = held
        self.used_mb += held.piece.size_mb
        if held.resting:
            self._verified.add(output)

    def _log_runs(self, event: SpanEvent, pieces: Sequence[Held]) -> None:
        """Log one event for each run of consecutive pieces."""
        runs: list[list[Piece]] = []
        for held in pieces:
            piece = held.piece
            if runs and runs[-1][-1].index + 1 == piece.index and runs[-1][-1].output == piece.output:
                runs[-1].append(piece)
            else:
                runs.append([piece])
        for run in runs:
            first, size_mb = run[0], run[0].size_mb
            log_span(self._host, event, first.output, first.index * size_mb, len(run) * size_mb)
