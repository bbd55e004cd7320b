"""Carries a stopped fleet's warrants, seals and marks over to a new first token.

Their keys follow from that token, and whoever has the old one must be able to sign nothing more. No signature shows
when it was made. So those that are on the nodes' disks at the change are *endorsed* one by one, and the old keys
then count for nothing. What only an unreadable disk has is lost, as if that disk were.
"""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from overfly.dtn.packs import pieces_in
from overfly.dtn.proofs import Warrantor, endorsement, is_genuine, seal_of, warrant_in
from overfly.model.errors import Unavailable
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.messaging.bundles import Piece
from overfly.model.ports import PIECES
from overfly.runtime.etcd.witnesses import is_sealed_with, marking_key, marks_kept_in
from overfly.runtime.layout import Folders
from overfly.runtime.migrations.disks import read_labels
from overfly.security.trust import sealing_key


def signed_with(secret: bytes, folders: Folders) -> set[bytes]:
    """Return the endorsement of all on the nodes' disks that the keys of `secret` have signed."""
    for_marks, for_seals, found = marking_key(secret), sealing_key(secret), set[bytes]()
    keys = Warrantor(for_seals, None).keys_for("")
    for folder in folders.nodes.glob("*"):
        found.update(endorsement(mark) for mark in marks_kept_in(folder) if is_sealed_with(for_marks, mark))
        for piece in _pieces_in(folder):
            if piece.proof and is_genuine(piece, keys):
                found.add(endorsement(*warrant_in(piece, piece.proof)))
            if piece.seal == seal_of(for_seals, piece.output.job):
                found.add(endorsement(piece.seal, piece.output.job))
    return found


def _pieces_in(folder: Path) -> Iterator[Piece]:
    with suppress(Unavailable):
        for _, label in read_labels(folder, PIECES, may_skip=True):
            with suppress(*UNDECODABLE):
                yield from (held.piece for held in pieces_in(label))
