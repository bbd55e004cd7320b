"""Puts a failed job's product together again, from the pieces in stations' folders.

A station puts such pieces by when it hears of the failure. One that has never heard still has them in its store.

A key does not name one job for ever: after an accepted loss or a restore it may be used again, and a folder cannot know
of that. But each piece tells its job's deadline, and the era in which that job was admitted. So the answer
says which job it is of, and pieces of different jobs are never joined.
"""

import hashlib
import math
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from overfly.dtn.packs import is_intact, pieces_in
from overfly.ground.records.archive import record_in
from overfly.ground.records.reaper import horizon_in
from overfly.ground.records.schema import HEAD, JOB, TOMBSTONE, decode_record, head_of
from overfly.model import codec
from overfly.model.errors import Gone, InputError, NotFound, Unavailable
from overfly.model.identity import Era, JobId
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.messaging.bundles import Piece
from overfly.model.messaging.messages import EXPIRY_S
from overfly.model.ports import PIECES, UNCLAIMED
from overfly.runtime.migrations.disks import UpgradedReader, read_labels
from overfly.runtime.migrations.records import read_copies
from overfly.runtime.node.disk import read_data

_SAME_DEADLINE_S = 1.0


class Maker(NamedTuple):
    """Which of the jobs that have had one key made a piece. A later job sorts last."""

    era: Era
    due_s: float
    """Infinite for a delivered product that has made way for another of its key, which does not tell it."""
    sha256: str
    """The checksum of such a product, and empty for any other."""

    @property
    def submitted(self) -> str:
        return f"in era {self.era}"

    def __str__(self) -> str:
        if self.due_s < math.inf:
            return f"submitted {self.submitted} and due at {self.due_s:.0f} s"
        return f"submitted {self.submitted}, delivered with `--sha256 {self.sha256}` and forgotten"


class PieceCopy(NamedTuple):
    folder: Path
    bucket: str
    key: str
    piece: Piece
    extent: slice = slice(None)

    @property
    def maker(self) -> Maker:
        due_s = round(self.piece.expires_s - EXPIRY_S, 3)
        sha256 = "" if due_s < math.inf else self.key.rpartition("/")[2]
        return Maker(self.piece.output.era, due_s, sha256)

    def read(self) -> bytes | None:
        """Return the piece's bytes if they are intact."""
        if (row := read_data(self.folder, self.bucket, self.key)) is None:
            return None
        data = row[self.extent]
        if self.maker.sha256 and self.piece.count == 1:
            return data if hashlib.sha256(data).hexdigest() == self.maker.sha256 else None
        return data if is_intact(self.piece, data) else None


def reclaim_product(
    job: str, folders: Sequence[Path], path: Path, due_s: float | None = None, sha256: str | None = None
) -> tuple[Maker, list[Maker]]:
    """Write the latest attempt of the product that is whole and intact in the stations' `folders` to a new file.

    It is that of the job with the deadline `due_s`, or the forgotten one with the checksum `sha256`, or else that of
    the latest job of which they have a piece. Return that job, and the others of which they have a piece.
    """
    copies = [copy for folder in folders for copy in copies_in(folder) if copy.piece.output.job == job]
    makers = sorted({copy.maker for copy in copies})
    fitting = [m for m in makers if due_s is None or math.isclose(m.due_s, due_s, abs_tol=_SAME_DEADLINE_S)]
    fitting = [m for m in fitting if sha256 in (None, m.sha256)]
    others = [m for m in makers if m not in fitting[-1:]]
    if fitting and any(_shows_removed(folder, JobId(job, fitting[-1].era)) for folder in folders):
        raise Gone(f"The product of {job} has been deleted or has expired.")
    attempts: dict[tuple[int, int], list[PieceCopy]] = defaultdict(list)
    for copy in (copy for copy in copies if copy.maker in fitting[-1:]):
        attempts[copy.piece.output.attempt, copy.piece.count].append(copy)
    for _, attempt in sorted(attempts.items(), reverse=True):
        if all(part is not None for part in parts_among(attempt)):
            _write(parts_among(attempt), path)
            return fitting[-1], others
    found = (
        f"only part of the product of {job}, {fitting[-1]}"
        if fitting
        else f"nothing of that product of {job}"
    )
    besides = "".join(f" They have pieces of another, {m}." for m in others)
    raise NotFound(f"These folders have {found}.{besides} Name other stations' folders too.")


def _shows_removed(folder: Path, job: JobId) -> bool:
    """Return whether a control site's folder shows that a product is gone. A station that was away may have pieces."""
    records, horizons = [record_in(UpgradedReader(folder).label, job.key)], []
    with suppress(Unavailable):
        horizons.append(horizon_in(partial(read_labels, folder))[1])
    for _, snapshot, _ in read_copies(folder):
        entries = {entry.key: entry for entry in snapshot.entries}
        horizons.append(head_of(entries.get(HEAD)).horizon)
        if entry := entries.get(TOMBSTONE + job.key) or entries.get(JOB + job.key):
            records.append(decode_record(entry.value))
    own = [record for record in records if record and record.job_id == job]
    return any(horizon.has_removed(record) for record in own for horizon in horizons)


def copies_in(folder: Path) -> Iterator[PieceCopy]:
    """Yield the pieces of products. One whose label is damaged is left out, as its bytes could not be checked."""
    for bucket in (PIECES, UNCLAIMED):  # A running station moves pieces from the first to the second.
        try:
            labels = read_labels(folder, bucket, may_skip=True)
        except Unavailable as error:
            raise InputError(f"{error}. Name a station's folder, such as DIR/disks/nodes/NAME.") from None
        for key, label in labels:
            with suppress(*UNDECODABLE):
                if bucket == PIECES:
                    copies = [PieceCopy(folder, bucket, key, it.piece, it.extent) for it in pieces_in(label)]
                else:
                    copies = [PieceCopy(folder, bucket, key, codec.decode(label, Piece))]
                yield from (
                    it for it in copies if it.piece.is_product and 0 <= it.piece.index < it.piece.count
                )


def parts_among(copies: list[PieceCopy]) -> Iterator[bytes | None]:
    """Yield the bytes of each piece in turn, or None for one of which no copy is intact."""
    for index in range(copies[0].piece.count):
        read = (copy.read() for copy in copies if copy.piece.index == index)
        yield next((data for data in read if data is not None), None)


def _write(parts: Iterable[bytes | None], path: Path) -> None:
    try:
        file = path.open("xb")
    except OSError as error:
        raise InputError(f"{path} cannot be made ({error.strerror}). Name a new file.") from None
    try:
        with file:
            for part in parts:
                if part is None:
                    raise NotFound("A piece of the product could not be read just now. Try again.")
                file.write(part)
            file.flush()
            os.fsync(file.fileno())
    except BaseException:
        path.unlink()
        raise
