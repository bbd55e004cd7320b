"""The three kinds of bundle that cross a contact: data bundles, control bundles and custody signals."""

from collections.abc import Callable
from typing import TypeGuard

from msgspec import Struct

from overfly.model.codec import Extensible
from overfly.model.fleets.fleet import Settings
from overfly.model.identity import JobId
from overfly.model.jobs.plan import Output, Route

SEAL_BYTES = 8
HASH_BYTES = 32


class Proof(Extensible, frozen=True, array_like=True, gc=False):
    """Shows that a piece is as its maker signed it, and that ground control chose that maker: see `dtn/proofs.py`."""

    digest: bytes
    """The SHA-256 of the piece's bytes."""
    path: bytes
    """The hashes that lead from there to the digest of the whole output."""
    signature: bytes
    maker_key: bytes
    warrant: bytes
    """As in `Command.warrant`."""
    warrant_path: bytes
    """The hashes that show the output to be among those of the warrant."""


class Piece(Extensible, frozen=True, array_like=True):
    """The label of one piece: which output it belongs to, and which of that output's `count` equal parts it is.

    A plan numbers an output's pieces before its real size is known. If those would be too large for a radio, the maker
    cuts each into `fragments`, which are stored and carried as pieces in their own right. Plans, orders and reports go
    by the planned `number`, and a node is said to have that piece once it has all of its fragments.
    """

    output: Output
    index: int
    count: int
    output_mb: float
    lineage: dict[str, int]
    """The attempt number of the step that made the output, and of every step that it depends on."""
    crc32c: int
    """The checksum of the piece's real bytes, against damage. Each read is checked by it."""
    expires_s: float
    """When satellites may discard the piece, which is six hours after its job's deadline."""
    is_oversize: bool = False
    """Whether the output is larger than its plan booked. Its pieces then need more than their slots."""
    is_product: bool = False
    """Whether the output is its job's product."""
    seal: bytes = b""
    """As in `Command.seal`."""
    fragments: int = 1
    """How many pieces stand for each that was planned."""
    output_bytes: int = 0
    """The real size of the whole output."""
    proof: Proof | None = None
    """No node takes a piece without one. Only a part of a product that a site has put by has none."""

    @property
    def number(self) -> int:
        """The planned piece that this is, or is a fragment of."""
        return self.index // self.fragments

    @property
    def planned_count(self) -> int:
        return self.count // self.fragments

    def is_large(self, settings: Settings) -> bool:
        """Return whether the output is too large to hold in memory, by its modelled size or by its real one."""
        return settings.is_large(max(self.output_mb, self.output_bytes * settings.byte_scale / 1e6))

    @property
    def job_id(self) -> JobId:
        return self.output.job_id

    @property
    def size_mb(self) -> float:
        return self.output_mb / self.count


class SourceRoute(Extensible, frozen=True, array_like=True):
    """Where a piece is going. It travels with the piece, so relays need no commands."""

    origin: str
    """The holder that sent the piece, and that keeps its own copy for as long as it is needed."""
    destination: str
    """The address of a node: see `Fleet.address`."""
    route: Route
    """The hops still to go. In a data bundle, the first is the one being crossed."""
    needed_s: float
    issued_s: float
    detours: int = 0
    """How often a holder has changed the route. Only a route that was never changed has reservations."""
    avoid: tuple[str, ...] = ()
    """The nodes that have failed the piece. For a spare, they are those whose fault may have left it alone."""
    spare: bool = False
    """Whether the piece is a spare copy. Spares are not planned, so their destination has no storage reserved."""
    is_held_up: bool = False
    """Whether the piece is behind its slots for a cause, and not merely by the jitter of its hosts."""
    is_lone: bool = False
    """Whether this is a spare that has long found no room, or a stray being gathered. Room is borrowed for it."""
    is_unanswered: bool = False
    """Whether the origin of a lone spare has waited in vain for word from ground control."""
    is_pressing: bool = False
    """Whether this spare replaces a copy that a fault has taken, and so may take the link time of any job."""
    is_set_back: bool = False
    """Whether a fault has set the piece's job back, so that a failure has named it already."""
    is_starved: bool = False
    """Whether this is a lone spare that has long found no link time. It takes that from the jobs that are set back."""

    @property
    def takes_time(self) -> bool:
        return self.is_pressing or self.is_starved


class DataBundle(Struct, frozen=True):
    piece: Piece
    source_route: SourceRoute
    data: bytes
    sequence: int
    """The sequence number that the sender gave this bundle. The receiver's custody signal refers to it."""
    read: Callable[[], bytes | None] | None = None
    """For a large output, a function that reads the piece's bytes, in place of `data`.

    All the pieces queued for a contact would not fit in memory together.
    """
    is_stored: Callable[[], bool] | None = None
    """At the sender, a function that tells whether it still has the piece, or still wants a pressing spare of it."""
    is_refused: Callable[[], bool] | None = None
    """At the sender, a function that tells whether the peer has refused the last spare that could take a slot."""
    expect_signal: Callable[[], None] | None = None
    """At the sender, a function to call once the bundle has left in good time for its custody signal to return."""

    def takes_time_of(self, booked: "DataBundle") -> bool:
        """Return whether this is a spare that may take the slot of `booked`, and that is likely to be stored."""
        route = self.source_route
        may_take = route.is_pressing or (route.is_starved and booked.source_route.is_set_back)
        return may_take and not (self.is_deleted or (self.is_refused and self.is_refused()))

    @property
    def is_deleted(self) -> bool:
        """Whether the sender has deleted the piece since it queued this bundle, and so can no longer send it."""
        return self.is_stored is not None and not self.is_stored()

    def loaded(self) -> "DataBundle":
        """Return the bundle as it crosses, with `data` read from disk if need be.

        If the piece has been deleted meanwhile, `data` is empty and the receiver will refuse it.
        """
        data = (self.read() or b"") if self.read else self.data
        return DataBundle(self.piece, self.source_route, data, self.sequence)


class ControlBundle(Extensible, frozen=True, array_like=True):
    """A message between a satellite and ground control, or another satellite. Relays hold it only in memory."""

    source: str
    destination: str
    """A satellite, or GROUND."""
    expires_s: float
    body: bytes
    route: Route = ()
    """The hops still to go. During transmission, the first is the one being crossed."""
    avoid: tuple[str, ...] = ()
    preview_mb: float = 0
    """If its body is a preview, the modelled size of that. It then gets spare time: see `dtn/preview_pacing.py`."""


def is_preview(bundle: "Bundle") -> TypeGuard[ControlBundle]:
    return isinstance(bundle, ControlBundle) and bundle.preview_mb > 0


class CustodySignal(Extensible, frozen=True):
    """The receiver's acknowledgement of data bundles, sent in the same contact.

    It lists the sequence numbers of those that it has stored durably, and of those that it has refused.
    """

    accepted: tuple[int, ...] = ()
    refused: tuple[int, ...] = ()
    again: tuple[int, ...] = ()
    """Those that it was too slow to store, and will take at once if they come again."""


Bundle = DataBundle | ControlBundle | CustodySignal
