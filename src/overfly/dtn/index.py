"""What a node knows of the pieces that it holds, in memory. `store.py` keeps that in step with the disk."""

import math
from collections.abc import Iterable

from overfly.dtn.rations import Charge
from overfly.model.codec import Extensible
from overfly.model.identity import JobId
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import Piece, SourceRoute
from overfly.model.messaging.messages import Holding, Sighting


class Held(Extensible, array_like=True, eq=False):
    """A piece in this node's store. One that is not `resting`, and has no route to go on, is in the trail."""

    key: str
    """The key of its row on the disk."""
    piece: Piece
    resting: bool
    """Whether this node keeps the piece until its job no longer needs it, instead of only relaying it."""
    source_routes: list[SourceRoute]
    """One route for each destination for which this node has custody of the piece."""
    other_holder: str = ""
    other_holder_s: float = 0.0
    """When `other_holder` was last known to have the piece too. Until there is one, this is when the piece was made."""
    relayed_from: tuple[str, float] | None = None
    """The origin and when its transfer was planned, while the latest word of another copy is that a relay brought this.

    That shows only that the origin had the piece then. It may have been lost while the piece was on its way.
    """
    charge: Charge | None = None
    """What the piece really takes, if another node has sent it."""
    in_pack: tuple[int, int] | None = None
    """Where its bytes start and end in its row, if it shares that with others: see `packs.py`."""

    def seen(self, holder: str, at_s: float) -> None:
        """Note that another node had the piece at `at_s`."""
        if at_s >= self.other_holder_s:
            self.other_holder, self.other_holder_s, self.relayed_from = holder, at_s, None

    def seen_alone(self) -> None:
        """Note that no other node is known to have the piece."""
        self.other_holder, self.other_holder_s = "", -math.inf

    @property
    def extent(self) -> slice:
        """The part of its row's data that is this piece."""
        return slice(*self.in_pack) if self.in_pack else slice(None)

    @property
    def is_as_made(self) -> bool:
        """Whether the piece was made here, and there has been no word of another holder, nor that it has none."""
        return not self.other_holder and self.other_holder_s > -math.inf

    @property
    def is_in_trail(self) -> bool:
        return not self.resting and not self.source_routes

    @property
    def job(self) -> str:
        return self.piece.output.job

    def ends_with(self, job: JobId) -> bool:
        """Return whether the piece is of `job`, or of a forgotten job that had its key before it."""
        return self.job == job.key and self.piece.output.era <= job.era


_NO_PIECES: dict[int, Held] = {}


def holdings_of(pieces: Iterable[Held]) -> tuple[Holding, ...]:
    """Name `pieces` as their plans do. A planned piece is named only if all its fragments are there."""
    lacking: dict[Output, dict[int, int]] = {}
    for piece in (held.piece for held in pieces):
        numbers = lacking.setdefault(piece.output, {})
        numbers[piece.number] = numbers.get(piece.number, piece.fragments) - 1
    named = {
        output: sorted(n for n, lack in numbers.items() if lack <= 0) for output, numbers in lacking.items()
    }
    return tuple(Holding(output, tuple(numbers)) for output, numbers in named.items() if numbers)


class Index:
    """Answers questions about a node's pieces, without reading any."""

    def __init__(self) -> None:
        self.jobs: dict[str, dict[Output, dict[int, Held]]] = {}
        """The pieces by job, output and index."""

    def pieces(self, output: Output) -> dict[int, Held]:
        outputs = self.jobs.get(output.job)
        return outputs.get(output, _NO_PIECES) if outputs else _NO_PIECES

    def of_job(self, job: str) -> list[Held]:
        return [held for pieces in self.jobs.get(job, {}).values() for held in pieces.values()]

    def ending_with(self, job: JobId) -> list[Held]:
        return [held for held in self.of_job(job.key) if held.ends_with(job)]

    def seal(self, job: str) -> bytes:
        """Return the seal that a piece of `job` bears, or no bytes if there is none."""
        outputs = self.jobs.get(job, {}).values()
        return next((held.piece.seal for pieces in outputs for held in pieces.values()), b"")

    def size_mb(self, job: str) -> float:
        outputs = self.jobs.get(job, {}).values()
        return sum(len(pieces) * next(iter(pieces.values())).piece.size_mb for pieces in outputs)

    def everything(self) -> list[Held]:
        return [
            held for outputs in self.jobs.values() for pieces in outputs.values() for held in pieces.values()
        ]

    def resting(self, output: Output) -> set[int]:
        """Return the numbers of the planned pieces of `output` that this node keeps whole."""
        kept = holdings_of(held for held in self.pieces(output).values() if held.resting)
        return set(kept[0].pieces) if kept else set()

    def among(self, holdings: Iterable[Holding]) -> list[Held]:
        """Return the pieces here that `holdings` name, and the fragments of those."""
        found: dict[Held, None] = {}
        for holding in holdings:
            here, numbers = self.pieces(holding.output), set(holding.pieces)
            found.update((here[i], None) for i in sorted(here) if here[i].piece.number in numbers)
        return list(found)

    def resting_among(self, holdings: Iterable[Holding]) -> list[Held]:
        """Return those of the pieces in `holdings` that this node keeps."""
        return [held for held in self.among(holdings) if held.resting]

    def note_sightings(self, sightings: Iterable[Sighting]) -> None:
        for sighting in sightings:
            for held in self.resting_among(sighting.holdings):
                held.seen(sighting.holder, sighting.at_s)

    def holdings(self, job: str) -> tuple[Holding, ...]:
        """Return the pieces of `job` that this node keeps, by output. Ground control may plan transfers from these.

        Pieces that are only being relayed are left out.
        """
        return holdings_of(held for held in self.of_job(job) if held.resting)

    def is_stray(self, held: Held) -> bool:
        """Return whether this is a fragment of a piece that this node does not keep whole."""
        piece, here = held.piece, self.pieces(held.piece.output)
        first = piece.number * piece.fragments
        return piece.fragments > 1 and not all(
            index in here and here[index].resting for index in range(first, first + piece.fragments)
        )

    def strays(self, job: str) -> tuple[Holding, ...]:
        """Return the pieces of `job` of which this node keeps some fragments, but not all."""
        numbers: dict[Output, set[int]] = {}
        for held in self.of_job(job):
            if held.resting and self.is_stray(held):
                numbers.setdefault(held.piece.output, set()).add(held.piece.number)
        return tuple(Holding(output, tuple(sorted(pieces))) for output, pieces in numbers.items())

    def label(self, output: Output) -> Piece | None:
        """Return the metadata of the first piece of `output` if this node keeps all its pieces, and otherwise None."""
        pieces = self.pieces(output)
        if 0 in pieces and len(pieces) == pieces[0].piece.count and all(h.resting for h in pieces.values()):
            return pieces[0].piece
        return None

    def holds(self, held: Held) -> bool:
        return self.pieces(held.piece.output).get(held.piece.index) is held

    def received_bytes(self, output: Output) -> int:
        """Return the real size of the pieces of `output` that other nodes have sent."""
        return sum(held.charge.data_bytes for held in self.pieces(output).values() if held.charge)
