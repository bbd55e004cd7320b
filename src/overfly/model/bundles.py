"""The three kinds of bundle that cross a contact: data bundles, control bundles and custody signals."""

from collections.abc import Callable

from msgspec import Struct

from overfly.model.plan import Output, Route


class Piece(Struct, frozen=True, array_like=True):
    """The label on one of the `count` equal parts of an output."""

    output: Output
    index: int
    count: int
    output_mb: float
    lineage: dict[str, int]
    """The attempt of every step behind the output, its own included."""
    crc32c: int
    """The checksum of the piece's real bytes, computed where they were made."""
    expires_s: float
    """Six hours after the job's deadline: nothing in orbit is needed after that."""

    @property
    def size_mb(self) -> float:
        return self.output_mb / self.count


class SourceRoute(Struct, frozen=True, array_like=True):
    """Where a piece is going. It travels with the piece, so relays need no commands."""

    origin: str
    """The holder that sent the piece, and that keeps its own copy for as long as it is needed."""
    destination: str
    """A satellite, or GROUND."""
    route: Route
    """The hops still to go. In a data bundle, the first is the one being crossed."""
    needed_s: float
    issued_s: float
    detours: int = 0
    """How often a holder has changed the route. Only a route that was never changed has reservations."""
    avoid: tuple[str, ...] = ()
    spare: bool = False
    """Whether this is a spare copy. It is in no plan, so no room is reserved for it at its destination."""


class DataBundle(Struct, frozen=True):
    piece: Piece
    source_route: SourceRoute
    data: bytes
    sequence: int
    """The sender's number for this transfer, which the custody signal names."""
    read: Callable[[], bytes | None] | None = None
    """Replaces `data` for a large output, since all the pieces queued for a contact would not fit in memory."""

    def loaded(self) -> "DataBundle":
        """Return the bundle with its data read. A piece that has since been deleted goes empty, and is refused."""
        return (
            DataBundle(self.piece, self.source_route, self.read() or b"", self.sequence)
            if self.read
            else self
        )


class ControlBundle(Struct, frozen=True, array_like=True):
    """A message between a satellite and ground control. Relays hold it in memory only, and never open it."""

    source: str
    destination: str
    """A satellite, or GROUND."""
    expires_s: float
    body: bytes
    route: Route = ()
    """The hops still to go. On the air, the first is the one being crossed."""
    avoid: tuple[str, ...] = ()


class CustodySignal(Struct, frozen=True):
    """The answer to data bundles, within their contact: which are now durable here, and which were refused."""

    accepted: tuple[int, ...] = ()
    refused: tuple[int, ...] = ()


Bundle = DataBundle | ControlBundle | CustodySignal
