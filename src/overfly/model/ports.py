"""The ports: everything that a core asks of its driver, and everything that a driver tells a core.

A core is single-threaded. The driver never calls into it from inside one of the core's own calls.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Protocol

from msgspec import Struct

from overfly.model.bundles import Bundle, ControlBundle, DataBundle
from overfly.model.contact import Contact
from overfly.model.future import Future
from overfly.model.plan import Plan, PlanRequest, Refusal, Reservations


class Clock(Protocol):
    @property
    def speed(self) -> float:
        """Mission seconds per second of wall time, for timeouts that belong to computers and not orbits."""

    def now(self) -> float: ...

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        """Call back once, and never before `now()` has reached `time_s`."""


class NodeClock(Clock, Protocol):
    """The clock of a node, which may be paused."""

    @property
    def frozen_s(self) -> float:
        """A running total of the time that this node has woken to find gone. It may be too high, never too low."""


def sleep(clock: Clock, seconds: float) -> Future[None]:
    woken: Future[None] = Future()
    clock.at(clock.now() + seconds, lambda: woken.resolve(None))
    return woken


TURN_WALL_S = 0.002


def next_turn(clock: Clock) -> Future[None]:
    """Yield to the event loop between two steps of a long piece of work, so that the rest of the node can run."""
    return sleep(clock, TURN_WALL_S * clock.speed)


def call_next_turn(clock: Clock, callback: Callable[[], None]) -> None:
    """Call back after yielding to the event loop, as `next_turn` does for a coroutine."""
    clock.at(clock.now() + TURN_WALL_S * clock.speed, callback)


class Disk(Protocol):
    """Labelled blobs in named buckets. Reads see earlier writes; a crash keeps only what was synced.

    Keys and labels are as they were written, and none is left out: a driver that finds otherwise restarts the node.
    It then has lost any number of its blobs, and finds a record in the bucket `DAMAGE`. A blob's data may be wrong or
    cut off at any time, so whoever stores data stores a checksum of it.
    """

    def put(self, bucket: str, key: str, label: bytes, data: bytes) -> None: ...

    def relabel(self, bucket: str, key: str, label: bytes) -> None: ...

    def move(self, bucket: str, key: str, to_bucket: str, to_key: str, label: bytes) -> None:
        """Move a blob and give it a new label, without copying its data."""

    def get(self, bucket: str, key: str) -> bytes | None: ...

    def label(self, bucket: str, key: str) -> bytes | None: ...

    def delete(self, bucket: str, key: str) -> None: ...

    def labels(self, bucket: str, after: str = "") -> Iterator[tuple[str, bytes]]:
        """Yield the keys greater than `after` with their labels, in order of key. Do not write while iterating."""

    def sync(self) -> None:
        """Return once every earlier write is durable."""


PIECES = "pieces"
PRODUCTS = "products"
"""The two buckets that hold job data."""
SPOOLS = "spools"
PARTS = "parts"
"""Two more buckets hold large outputs: a capture that is being written, and the parts of a product."""
DAMAGE = "damage"
"""After a salvage this bucket has one blob, whose key is the bucket's name and whose label says what was wrong."""


class Host(NodeClock, Protocol):
    """What every node runs on."""

    @property
    def name(self) -> str: ...

    @property
    def disk(self) -> Disk: ...

    def log(self, event: str, **fields: object) -> None:
        """Add an event, with `t` and `node`, to the run's record. It is there even if the node dies next.

        An event that is true only if it is timely gives its own `t`: the reading that has just shown it to be.
        """

    @property
    def signing_key(self) -> bytes | None:
        """The key for `dtn/signatures.py`. It is None in a simulation, and at a plain station."""

    def reject(self, service: str, caller: str, why: str, /) -> None:
        """Log that something was turned away."""

    def store_deadline_s(self, closes_s: float) -> float:
        """Return by when a piece that has just arrived must be durable, to count as having crossed in its contact.

        `closes_s` is the end of that contact, or infinity between stations. Only a real host can be too slow.
        """

    def transmit(self, peer: str, bundle: Bundle) -> None:
        """Hand a bundle to the radio, between `link_up` and `link_down` for that peer."""


class Node(Protocol):
    """What the radio tells a core. Each contact that a running node points for ends in one `link_down`."""

    def link_up(self, contact: Contact) -> None: ...

    def link_down(
        self, contact: Contact, unsent: Sequence[ControlBundle | DataBundle], *, broken: bool
    ) -> None:
        """Handle the end of a contact. `unsent` has what the peer's radio has not acknowledged.

        It is `broken` if it never came up, or went silent before its end. If it comes up after being
        reported as never having done so, `link_up` and a second `link_down` follow.
        """

    def receive(self, peer: str, bundle: Bundle) -> None: ...


class Entry(Struct, frozen=True):
    key: str
    value: bytes
    revision: int
    """The revision of the commit that last wrote the entry. Revisions rise across the whole store."""


class Records(Protocol):
    """The replicated store. Calls are linearizable, and fail with `Unavailable` after a bounded time."""

    def get(self, key: str) -> Future[Entry | None]: ...

    def get_many(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        """Return these entries, all as they were at one moment."""

    def changed(self, prefix: str, since: int) -> Future[list[Entry]]:
        """Return all entries under `prefix` that were written after that revision, as they were at one moment."""

    def scan(self, prefix: str, after: str = "", limit: int = 500) -> Future[list[Entry]]:
        """Return the first `limit` entries under `prefix` whose keys are greater than `after`, in order of key."""

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> Future[int | None]:
        """Write all or nothing, if each key in `expect` is at that revision (0: absent).

        Return the new revision, or None if an expectation did not hold.
        """


class Planners(Protocol):
    """Planner workers, each with its own replica of the ledger. They hear of changes in order."""

    workers: int
    """The number of workers. It changes as workers are borrowed from other sites, and given back."""

    def reset(self) -> None:
        """Empty the replicas."""

    def apply(self, change: Sequence[Reservations]) -> None:
        """Make one change to every replica, as `Ledger.apply` does."""

    def plan(self, request: PlanRequest) -> Future[Plan | Refusal]:
        """Plan a job: repairs go first, then urgent jobs. The future fails with `Unavailable` if the worker dies."""


class PlugInCall(Struct, frozen=True):
    """One step of an operation that is not built in."""

    op: str
    inputs: Sequence[bytes]
    size_mb: float
    """The modelled size of the output."""
    product: bool


class PlugIns(Protocol):
    """Runs plug-ins apart from the satellite, within their limits. Calls do not wait for each other."""

    def run(self, call: PlugInCall, due_s: float) -> Future[bytes]:
        """Give the step's output: by `due_s` on virtual time, and as soon as it is there on a real host.

        Fails with `OverflyError` if the plug-in does, and never because the host is slow.
        """

    def cancel(self, output: Future[bytes]) -> None:
        """Stop a call whose output is no longer wanted. Its future may fail at once."""


class SatelliteHost(Host, Protocol):
    @property
    def plug_ins(self) -> PlugIns: ...


class StationHost(Host, Protocol):
    def tell(self, station: str, message: bytes) -> None:
        """Send a message to any station, even this one. It may be lost, but the call never blocks."""


class SiteHost(StationHost, Protocol):
    @property
    def records(self) -> Records: ...

    @property
    def planners(self) -> Planners: ...
