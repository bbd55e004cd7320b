"""Signs the pieces that formats 1 and 2 left unsigned, since no node takes such a piece from another.

A disk's own pieces were trusted before the upgrade, so their holder signs them, under a warrant that is made here. That
takes the fleet's secret. A host without a control site has none, unless its operator lends it for the upgrade.
"""

from collections.abc import Iterable
from contextlib import suppress

from msgspec.structs import replace

from overfly.dtn.index import Held
from overfly.dtn.packs import pieces_in
from overfly.dtn.proofs import Maker, Sums, Warrantor
from overfly.model import codec
from overfly.model.errors import Unreadable
from overfly.model.ports import PIECES
from overfly.runtime.node.disk import SqliteDisk
from overfly.security.trust import sealing_key

_SIGNER = "the upgrade"


def unsigned(labels: Iterable[tuple[str, bytes]]) -> dict[str, Held]:
    """Return the pieces that have no proof, by key. None is in a pack. Their `labels` have been upgraded otherwise."""
    pieces = ((key, held) for key, label in labels for held in pieces_in(label))
    return {key: held for key, held in pieces if held.piece.proof is None}


def sign_pieces(disk: SqliteDisk, secret: bytes) -> bool:
    """Give each piece on a disk its proof, and return whether all have one now.

    A damaged piece keeps its old checksum, and so is still found out. Without the secret, a piece between two steps is
    deleted, or it would count as a copy that is of no use. A product's is kept for `overfly reclaim`.
    """
    key = sealing_key(secret)
    warrantor = Warrantor(key, key)
    for name, held in unsigned(disk.labels(PIECES)).items():
        if secret:
            outputs = (held.piece.output,)
            maker = Maker(warrantor.keys_for(_SIGNER), outputs, warrantor.warrant(_SIGNER, outputs))
            with suppress(Unreadable):
                [piece] = maker.proven([held.piece], [Sums.of(disk.get(PIECES, name) or b"").digest])
                disk.relabel(PIECES, name, codec.encode(replace(held, piece=piece)))
        elif not held.piece.is_product:
            disk.delete(PIECES, name)
    return not unsigned(disk.labels(PIECES))
