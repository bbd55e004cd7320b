"""Pieces for tests that hand a node job data which no step has made."""

from overfly.dtn import store
from overfly.model.bundles import Piece
from overfly.model.plan import Output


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
    """Return `data` in `count` pieces, as a maker would have cut it."""
    return store.cut(Piece(output, 0, count, size_mb, lineage, 0, expires_s, is_product=is_product), data)
