"""The pieces that a node holds: an index in memory over a shelf of its disk.

The record of a run must never show more than is true, so `stored` is logged after the sync and `released`
before the delete. Deletes are not synced: a piece that comes back after a crash is only freed again.

A piece crosses within one contact. So one that a stalled host has made durable too long after it came is given up,
as if it had never come. One reading of the clock both decides that and dates `stored`.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

import google_crc32c
from msgspec import Struct, msgpack

from overfly.model.bundles import Piece, SourceRoute
from overfly.model.messages import Holding
from overfly.model.plan import Output
from overfly.model.ports import PIECES, SPOOLS, Host, call_next_turn


class Held(Struct, array_like=True, eq=False):
    """A piece, and why it is here. It goes when it neither rests here nor has anywhere to go."""

    key: str
    piece: Piece
    resting: bool
    """Kept until it is no longer needed, whatever other holders there are."""
    source_routes: list[SourceRoute]
    """One for each destination that it has been taken in custody for."""


_encode = msgpack.Encoder().encode
_decode = msgpack.Decoder(Held).decode
_SCRUB_BYTES = 8_000_000
"""After reading this much, a scrub lets the node get on with other things."""
_NOTHING: dict[int, Held] = {}
_STORE_S, _STORE_WALL_S = 10.0, 0.25
"""A piece must be durable within the longer of these after it came."""


def is_intact(piece: Piece, data: bytes) -> bool:
    return bool(google_crc32c.value(data) == piece.crc32c)


def cut(
    output: Output, data: bytes, count: int, size_mb: float, lineage: dict[str, int], expires_s: float
) -> list[tuple[Piece, bytes]]:
    """Cut a new output into its pieces."""
    parts = []
    for i in range(count):
        part = data[len(data) * i // count : len(data) * (i + 1) // count]
        parts.append((Piece(output, i, count, size_mb, lineage, google_crc32c.value(part), expires_s), part))
    return parts


def log_span(
    host: Host, event: str, output: Output, offset_mb: float, size_mb: float, **more: object
) -> None:
    job, step, attempt = output.job, output.step, output.attempt
    host.log(event, job=job, step=step, attempt=attempt, offset_mb=offset_mb, size_mb=size_mb, **more)


class Store:
    def __init__(self, host: Host, on_corrupt: Callable[[Held], None]) -> None:
        self._host = host
        self._disk = host.disk
        self._on_corrupt = on_corrupt
        self._serial = 0
        self.jobs: dict[str, dict[Output, dict[int, Held]]] = {}
        self.used_mb = 0.0

    def load(self) -> None:
        found = []
        for held in [_decode(label) for _, label in self._disk.labels(PIECES)]:
            if held.piece.index in self.pieces(held.piece.output):
                self._disk.delete(PIECES, held.key)  # A salvage has brought back an earlier copy.
            else:
                self._index(held)
                found.append(held)
            self._serial = max(self._serial, int(held.key))
        self._log("kept", found)

    def pieces(self, output: Output) -> dict[int, Held]:
        outputs = self.jobs.get(output.job)
        return outputs.get(output, _NOTHING) if outputs else _NOTHING

    def of_job(self, job: str) -> list[Held]:
        return [held for pieces in self.jobs.get(job, {}).values() for held in pieces.values()]

    def resting(self, output: Output) -> set[int]:
        return {index for index, held in self.pieces(output).items() if held.resting}

    def holdings(self, job: str) -> tuple[Holding, ...]:
        """What rests here, and so can be planned with."""
        resting = ((output, self.resting(output)) for output in self.jobs.get(job, ()))
        return tuple(Holding(output, tuple(sorted(pieces))) for output, pieces in resting if pieces)

    def label(self, output: Output) -> Piece | None:
        """The label of one of the output's pieces, if all of them rest here."""
        pieces = self.pieces(output)
        if 0 in pieces and len(pieces) == pieces[0].piece.count == len(self.resting(output)):
            return pieces[0].piece
        return None

    def add(self, parts: Sequence[tuple[Piece, bytes]]) -> list[Held]:
        """Take in a new output. Its pieces rest here."""
        added = [self._put(piece, data, None) for piece, data in parts]
        self._disk.sync()
        self._log("stored", added, **{"from": None})
        return added

    def take(
        self,
        piece: Piece,
        data: bytes,
        source: str,
        source_route: SourceRoute | None = None,
        closes_s: float = math.inf,
    ) -> Held | None:
        """Make a new piece durable. It rests here unless it has a source route. None if that took too long.

        After its contact `closes_s`, wall time is no excuse: the speed that a run will have reached is not known yet.
        """
        host = self._host
        by_s = min(host.now() + max(_STORE_S, _STORE_WALL_S * host.speed), closes_s + _STORE_S)
        is_new = piece.index not in self.pieces(piece.output)
        held = self._put(piece, data, source_route)
        self._disk.sync()
        if (now_s := host.now()) <= by_s:
            self._log("stored", [held], t=round(now_s, 3), **{"from": source})
        elif is_new:
            self.remove([held])
            self._disk.sync()  # Or a restart would find what the record never had here.
            host.log("failure", kind="overrun", about=[host.name], jobs=[piece.output.job])
            return None
        return held

    def add_spools(self, spools: Mapping[str, Piece]) -> None:
        """Take in a new output, whose pieces are on the shelf of spools under these keys."""
        added = []
        for key, piece in spools.items():
            self._serial += 1
            added.append(held := Held(str(self._serial), piece, True, []))
            self._index(held)
            self._disk.move(SPOOLS, key, PIECES, held.key, _encode(held))
        self._disk.sync()
        self._log("stored", added, **{"from": None})

    def move_out(self, held: Held, shelf: str, key: str, label: bytes) -> None:
        self._disk.move(PIECES, held.key, shelf, key, label)
        self.remove([held])

    def relabel(self, held: Held) -> None:
        self._disk.relabel(PIECES, held.key, _encode(held))

    def holds(self, held: Held) -> bool:
        return self.pieces(held.piece.output).get(held.piece.index) is held

    def read(self, held: Held) -> bytes | None:
        """The piece's bytes. If they have gone bad, it is released instead."""
        data = self._disk.get(PIECES, held.key)
        if data is not None and is_intact(held.piece, data):
            return data
        self._log("released", [held], why="corrupt")
        self.remove([held])
        self._host.log("failure", kind="corrupt", about=[self._host.name], jobs=[held.piece.output.job])
        self._on_corrupt(held)
        return None

    def read_whole(self, output: Output) -> bytes | None:
        if self.label(output) is None:
            return None
        parts = [self.read(held) for _, held in sorted(self.pieces(output).items())]
        return None if None in parts else b"".join(filter(None, parts))

    def scrub(self) -> None:
        """Find bad bytes while there is still a good copy to replace them from."""
        self._scrub(iter([held for job in self.jobs for held in self.of_job(job)]))

    def _scrub(self, pieces: Iterator[Held]) -> None:
        read_bytes = 0
        for held in pieces:
            if self.holds(held) and (read_bytes := read_bytes + len(self.read(held) or b"")) > _SCRUB_BYTES:
                call_next_turn(self._host, lambda: self._scrub(pieces))
                return

    def release(self, pieces: Iterable[Held]) -> None:
        leaving = list(pieces)
        self._log("released", leaving)
        self.remove(leaving)

    def remove(self, pieces: Iterable[Held]) -> None:
        """Delete without a word: the bytes have been logged as released, or live on on another shelf."""
        for held in pieces:
            piece = held.piece
            outputs = self.jobs[piece.output.job]
            siblings = outputs[piece.output]
            del siblings[piece.index]
            if not siblings:
                del outputs[piece.output]
                if not outputs:
                    del self.jobs[piece.output.job]
            self.used_mb -= piece.size_mb
            self._disk.delete(PIECES, held.key)

    def _put(self, piece: Piece, data: bytes, source_route: SourceRoute | None) -> Held:
        held = self.pieces(piece.output).get(piece.index)
        if held is None:
            self._serial += 1
            held = Held(str(self._serial), piece, False, [])
            self._index(held)
        if source_route is None:
            held.resting = True
        else:
            held.source_routes = [
                w for w in held.source_routes if w.destination != source_route.destination
            ] + [source_route]
        # Written even if it was here already: the old bytes may have gone bad unnoticed.
        self._disk.put(PIECES, held.key, _encode(held), data)
        return held

    def _index(self, held: Held) -> None:
        output = held.piece.output
        self.jobs.setdefault(output.job, {}).setdefault(output, {})[held.piece.index] = held
        self.used_mb += held.piece.size_mb

    def _log(self, event: str, pieces: Sequence[Held], **more: object) -> None:
        """One line for each run of neighbouring pieces."""
        runs: list[list[Piece]] = []
        for held in pieces:
            piece = held.piece
            if runs and runs[-1][-1].index + 1 == piece.index and runs[-1][-1].output == piece.output:
                runs[-1].append(piece)
            else:
                runs.append([piece])
        for run in runs:
            first, size_mb = run[0], run[0].size_mb
            log_span(self._host, event, first.output, first.index * size_mb, len(run) * size_mb, **more)
