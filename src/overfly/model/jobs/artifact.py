"""An artifact: a step's output, with its size, its pieces, the steps that read it and the nodes that hold it."""

from collections.abc import Iterable, Sequence

from msgspec import Struct
from msgspec.structs import replace

Holders = dict[int, int]
"""The holders of one piece: maps each node's index to the time from which it has the piece."""


class Artifact(Struct, frozen=True):
    """A step's output, divided into equal pieces.

    Create it with `Fleet.artifact`, so that all nodes divide it alike.
    """

    size_mb: float
    piece_count: int
    readers: tuple[str, ...] = ()
    holders: Sequence[Holders] = ()
    """The holders of each piece, in order of piece. It is empty if the holders are not being tracked."""

    @property
    def pieces(self) -> range:
        return range(self.piece_count)

    @property
    def is_available(self) -> bool:
        """Whether every piece has a holder."""
        return bool(self.holders) and all(self.holders)

    def size_of(self, piece_count: int) -> float:
        """Return the size of that many pieces, in MB."""
        return piece_count * (self.size_mb / self.piece_count)

    def held_by(self, holders: Sequence[Holders]) -> "Artifact":
        return replace(self, holders=holders)

    def made_at(self, node: int, time_s: int) -> "Artifact":
        """Return the artifact with one node as the only holder of every piece."""
        return self.held_by([{node: time_s} for _ in self.pieces])

    def missing_at(self, node: int) -> list[int]:
        """Return the pieces that this node does not hold."""
        return [piece for piece, holders in enumerate(self.holders) if node not in holders]

    def grouped(self, pieces: Iterable[int]) -> list[tuple[list[int], Holders]]:
        """Group `pieces` that have identical holders and times.

        Return (pieces, holders) pairs, earliest available first.
        """
        groups: dict[tuple[tuple[int, int], ...], list[int]] = {}
        for piece in pieces:
            groups.setdefault(tuple(sorted(self.holders[piece].items())), []).append(piece)
        ordered = sorted(groups, key=lambda holders: min(since_s for _, since_s in holders))
        return [(groups[holders], dict(holders)) for holders in ordered]

    def by_holders(self, pieces: Iterable[int]) -> list[tuple[list[int], Holders]]:
        """Group `pieces` by the nodes that hold them, with the time from which each has the whole group."""
        groups: dict[frozenset[int], list[int]] = {}
        for piece in pieces:
            groups.setdefault(frozenset(self.holders[piece]), []).append(piece)
        return [
            (group, {node: max(self.holders[piece][node] for piece in group) for node in sorted(nodes)})
            for nodes, group in groups.items()
        ]
