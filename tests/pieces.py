"""Pieces for tests that hand a node job data which no step has made."""

from overfly.dtn.proofs import Maker, Warrantor
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Piece

WARRANTOR = Warrantor(b"", None)
"""Ground control's keys in a simulation."""
KEYS = WARRANTOR.keys_for("a maker")


def maker_of(output: Output) -> Maker:
    return Maker(KEYS, (output,), WARRANTOR.warrant("a maker", (output,)))


def cut(
    output: Output,
    data: bytes,
    count: int,
    size_mb: float,
    lineage: dict[str, int],
    expires_s: float,
    *,
    is_product: bool = False,
) -> list[tuple[Piece, bytes]]:
    """Return `data` in `count` pieces, as a maker with a warrant would have cut and signed it."""
    return maker_of(output).cut(
        Piece(output, 0, count, size_mb, lineage, 0, expires_s, is_product=is_product), data
    )
