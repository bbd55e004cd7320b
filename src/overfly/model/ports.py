"""The interfaces between a node's logic (its core) and what runs it (a driver: real processes or the simulator).

A core is single-threaded. The driver never calls into it from inside one of the core's own calls.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, suppress
from typing import Literal, NamedTuple, Protocol

from msgspec import Struct

from overfly.model.codec import Extensible, Message
from overfly.model.errors import OverflyError
from overfly.model.events.event import Event
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.file_description import FileDescription
from overfly.model.fleets.fleet import Fleet, OpCost
from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.model.future import Future
from overfly.model.inputs.parameters import Parameters
from overfly.model.jobs.plan import Output, PlanRequest, Proposal, Reservations
from overfly.model.messaging.bundles import Bundle, ControlBundle, DataBundle
from overfly.model.operations.cloud_forecast import CloudForecast
from overfly.model.shares import Shares
from overfly.model.timeouts import TURN_WALL_S


class Clock(Protocol):
    @property
    def speed(self) -> float:
        """Mission seconds per second of wall time. Multiply a wall-time timeout by this to get mission seconds."""

    def now(self) -> float: ...

    def at(self, time_s: float, callback: Callable[[], None]) -> None:
        """Call `callback` once, and never before `now()` has reached `time_s`."""


class NodeClock(Clock, Protocol):
    """The clock of a node, which may be paused."""

    @property
    def frozen_s(self) -> float:
        """The total mission time for which this node has been paused or stalled. It may be too high, never too low."""


def sleep(clock: Clock, seconds: float) -> Future[None]:
    woken: Future[None] = Future()
    clock.at(clock.now() + seconds, lambda: woken.resolve(None))
    return woken


def next_turn(clock: Clock) -> Future[None]:
    """Yield to the event loop between two steps of a long piece of work, so that the rest of the node can run."""
    return sleep(clock, TURN_WALL_S * clock.speed)


def call_next_turn(clock: Clock, callback: Callable[[], None]) -> None:
    """Call `callback` after yielding to the event loop, so that the rest of the node can run first."""
    clock.at(clock.now() + TURN_WALL_S * clock.speed, callback)


def start_early(clock: Clock, make: Callable[[], bytes]) -> Callable[[], bytes]:
    """Run `make` on the next turn of the loop, and return a function that gives its result or raises its error.

    Waiting for one turn lets the previous task's output leave first.
    """
    results: list[bytes] = []

    def made() -> bytes:
        if not results:
            results.append(make())
        return results[0]

    def begin() -> None:
        with suppress(OverflyError):
            made()

    call_next_turn(clock, begin)
    return made


class Countdown:
    """A span of work on a node. Time for which the node is frozen does not count, and postpones its end."""

    def __init__(self, clock: NodeClock, duration_s: float, start_s: float) -> None:
        self._clock = clock
        self._frozen_s = clock.frozen_s
        self._duration_s = duration_s
        self.start_s = start_s

    @property
    def end_s(self) -> float:
        return self.start_s + self._duration_s + (self._clock.frozen_s - self._frozen_s)

    @property
    def worked_s(self) -> float:
        """The time since the start for which the node was not frozen."""
        return self._duration_s + self._clock.now() - self.end_s

    @property
    def stalled(self) -> bool:
        return self._clock.frozen_s > self._frozen_s

    def when_over(self, callback: Callable[[], None]) -> None:
        end_s = self.end_s
        self._clock.at(end_s, lambda: self.when_over(callback) if self.end_s > end_s else callback())


class Staged(Protocol):
    """Data that a disk is summing and making durable beside the node's loop. It is no blob until it is `put`."""

    @property
    def is_done(self) -> bool: ...

    def sums(self) -> tuple[int, int, bytes]:
        """Wait until that is done, and return the data's size, its CRC32C and its SHA-256."""

    def put(self, bucket: str, key: str, label: bytes) -> None:
        """Make a blob of the data, as `Disk.put` does. It needs a sync like any other."""

    def discard(self) -> None:
        """Free the room of the data, unless it has been put."""


class Disk(Protocol):
    """Labelled blobs in named buckets. Reads see earlier writes; a crash keeps only what was synced.

    Keys and labels are always read back complete and correct, because a driver that detects damage to them restarts the
    node. After that restart the node may have lost any of its blobs, and finds a record in the bucket `DAMAGE`. A
    blob's data may be wrong or cut off at any time, so whoever stores data stores a checksum of it.
    """

    def put(self, bucket: str, key: str, label: bytes, data: bytes) -> None: ...

    def stage(self, data: bytes, on_done: Callable[[], None]) -> Staged | None:
        """Begin to write `data`, and call `on_done` later. Return None if it had better be `put`."""

    def relabel(
        self, bucket: str, key: str, label: bytes, is_whole: Callable[[bytes], bool] | None = None
    ) -> bool:
        """Give a blob a new label, and return whether that was done.

        A disk may have to write the data again as it reads it. It then writes nothing unless that data `is_whole`.
        """

    def move(self, bucket: str, key: str, to_bucket: str, to_key: str, label: bytes) -> None:
        """Move a blob and give it a new label, without copying its data."""

    def get(self, bucket: str, key: str) -> bytes | None:
        """Return a blob's data, or None if there is no such blob. Raise `Unreadable` if the device gives an error."""

    def uncache(self, bucket: str, key: str, *, at_any_cost: bool = False) -> None:
        """Drop what is cached of a blob's data, since a cache would repeat a wrong read.

        A small blob shares its cache with all other small ones, so that is dropped only `at_any_cost`.
        """

    def drop_orphans(self) -> None:
        """Delete the data whose keys a salvage has lost, since the node lacks nothing any more."""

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
UNCLAIMED = "unclaimed"
"""What a station had of the products of failed jobs. Each piece has its `Piece` as its label, and is kept for good."""
CORRUPT = "corrupt"
"""An empty row for each piece whose reads have given the same wrong bytes. Its label is the `Piece`."""
RELABELLED = "relabelled"
"""An empty row with the present label of each row of `PIECES` that was read wrongly when it was to be relabelled."""
SEGMENTS = "segments"
"""A control site's segments of the archive."""
DAMAGE = "damage"
"""After a salvage this bucket has one blob, whose key is the bucket's name and whose label says what was wrong."""


class Witnessing(Protocol):
    """A node's memory of how far the job records had got: see `runtime/etcd/witnesses.py`."""

    @property
    def sealed(self) -> bytes:
        """What this node adds to each control bundle that it signs."""

    def hear(self, satellite: str, sealed: bytes, /) -> None:
        """Take in what came with a control bundle to or from that satellite."""


class Room(Struct, frozen=True):
    """How many real bytes are free on a node's disk, and in its computer's memory."""

    disk_bytes: float
    memory_bytes: float
    spare_bytes: float = math.inf
    """How much of the disk new products may take. It leaves a reserve for the job records and the logs."""
    usable_bytes: float = math.inf
    """How much the jobs that are under way may take. It includes a part of that reserve."""


class MakerKeys(Struct, frozen=True):
    """What a node needs to sign its outputs, and to verify those of others: see `dtn/proofs.py`."""

    seed: bytes
    """Its own private key."""
    ground_key: bytes
    """The public key of ground control's warrants."""
    endorsed: frozenset[bytes] = frozenset()
    """The hashes of what still holds though the token that signed it has been replaced: see `launch/endorsing.py`."""


class NamedClock(NodeClock, Protocol):
    """The clock of a node, with that node's name."""

    @property
    def name(self) -> str: ...


class KeyHolder(NamedClock, Protocol):
    @property
    def signing_key(self) -> bytes | None:
        """The key that signs and verifies control bundles (see `dtn/signatures.py`).

        It is None in a simulation, and at a station that is not a control site.
        """


class Host(KeyHolder, Protocol):
    """The services that a driver gives every node: a clock, a disk, an event log and a radio."""

    @property
    def disk(self) -> Disk: ...

    def log(self, event: Event) -> None:
        """Append an event to the run's log, with the time `t` and this `node`. It survives an immediate crash.

        A caller that has just checked the clock against a deadline gives that reading as `t`, so that the logged time
        is the one that was checked.
        """

    def logging_together(self) -> AbstractContextManager[None]:
        """Hold back the events of a block, and log either all of them at its end or, after any error, none."""

    @property
    def maker_keys(self) -> MakerKeys: ...

    @property
    def witness(self) -> Witnessing:
        """Without a `signing_key` it holds nothing."""

    def reject(self, service: str, caller: str, why: str, /) -> None:
        """Log that `service` has rejected a request or message from `caller`, for the reason `why`."""

    def room(self) -> Room:
        """Return what is free just now. A simulated host has no end of either."""

    def store_deadline_s(self, closes_s: float) -> float:
        """Return the deadline for writing a just-received piece to disk, if it is to count as received in its contact.

        `closes_s` is the end of that contact, or infinity for a piece from another station. A simulated host never
        misses the deadline.
        """

    def point(self, contact: Contact) -> None:
        """Have the radio open a booked pass that has not begun, as it opens the standing contacts by itself."""

    def cancel(self, contact: Contact) -> None:
        """Keep the terminal off for a standing crosslink that has not begun. It then ends as one that never came up."""

    def transmit(self, peer: str, bundle: Bundle) -> None:
        """Hand a bundle to the radio, between `link_up` and `link_down` for that peer."""


class Node(Protocol):
    """The callbacks through which the radio tells a node's logic of contacts and received bundles.

    Every contact that a running node points an antenna or terminal for ends with a call of `link_down`.
    """

    def link_up(self, contact: Contact) -> None: ...

    def finish_receiving(self) -> None:
        """Store or refuse all the pieces that have come, since a contact is about to end."""

    def link_down(
        self, contact: Contact, unsent: Sequence[ControlBundle | DataBundle], *, broken: bool
    ) -> None:
        """Handle the end of a contact. `unsent` has what the peer's radio has not acknowledged.

        The contact is `broken` if its link never came up, or went silent early. If the link does come up after it was
        reported as broken for never coming up, `link_up` and a second `link_down` follow.
        """

    def receive(self, peer: str, bundle: Bundle) -> None: ...

    def timed(self, contact: Contact, rate_share: float) -> None:
        """Note the share of its planned rate that a contact has carried. It is told once, after bytes have crossed."""

    def would_point(self, added_in: int, contact: Contact) -> bool:
        """Return whether the node has heard in time of the version of the fleet that has added a contact."""


class Entry(Extensible, frozen=True):
    key: str
    value: bytes
    revision: int
    """The revision of the commit that last wrote the entry. Revisions rise across the whole store."""


PAGE_BYTES = 4_000_000
"""A scan of the records stops once its values come to this size, so that it ends in time however large they are."""


def first_page(entries: Iterable[Entry]) -> list[Entry]:
    """Return as many of the first `entries` as one scan gives."""
    page, size_bytes = [], 0
    for entry in entries:
        page.append(entry)
        if (size_bytes := size_bytes + len(entry.value)) >= PAGE_BYTES:
            break
    return page


Prefixes = str | tuple[str, ...]
"""How some keys begin. Of several prefixes, none begins with another."""


class Reads(Protocol):
    """The calls that read the records. They fail with `Unavailable` after a bounded time."""

    def get(self, key: str) -> Future[Entry | None]: ...

    def get_many(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        """Return the entry for each of `keys`, or None where there is none, all from one consistent snapshot."""

    def changed(self, prefix: Prefixes, since: int) -> Future[list[Entry]]:
        """Return the entries under `prefix` that were written after revision `since`, from one consistent snapshot."""

    def scan(self, prefix: str, after: str = "", limit: int = 500) -> Future[list[Entry]]:
        """Return the first `limit` entries under `prefix` whose keys are greater than `after`, in order of key.

        Return fewer if their values reach `PAGE_BYTES`.
        """


class Records(Reads, Protocol):
    """The replicated store. Calls are linearizable, and fail with `Unavailable` after a bounded time."""

    def get_applied(self, keys: Sequence[str]) -> Future[list[Entry | None]]:
        """As `get_many`, from this site's own replica. That takes no round trip, and may lack the latest writes."""

    def applied_revisions(self, prefix: str) -> Future[dict[str, int]]:
        """Return the revision of each key under `prefix`, from this site's own replica likewise."""

    def as_of(self, revision: int) -> Reads:
        """Return reads that show every commit up to `revision`, and may lack later ones.

        They take no round trip once this site's own replica has got so far.
        """

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str] = ()
    ) -> Future[int | None]:
        """Apply `put` and `delete` atomically, if each key in `expect` is at its given revision (0 means absent).

        Return the new revision, or None if an expectation did not hold.
        """


class ObjectStore(Protocol):
    """Named bytes on a server that all control sites share. A call fails with `Unavailable` after a bounded time."""

    @property
    def settings(self) -> ProductStoreSettings: ...

    @property
    def url(self) -> str: ...

    @property
    def owner(self) -> str:
        """The folder in the store that is this fleet's own."""

    @property
    def places(self) -> tuple[str, ...]:
        """The names of where this site's own data lies. A reboot keeps one, and a copy elsewhere has none."""

    def another(self, settings: ProductStoreSettings) -> "ObjectStore":
        """Return this site's connection to another store."""

    def put(self, name: str, data: bytes) -> Future[None]: ...

    def get(self, name: str) -> Future[bytes | None]:
        """Return an object's bytes, unchecked, or None if the store has said that it has no such object."""

    def tag(self, name: str) -> Future[str | None]:
        """Return a short text that changes when the object is replaced. None says nothing for sure."""

    def delete(self, name: str) -> Future[None]: ...


class Planners(Protocol):
    """The pool of planner workers. Each has its own replica of the ledger, and receives changes to it in order."""

    @property
    def workers(self) -> int: ...

    """The number of workers. It changes as workers are borrowed from other sites, and given back."""

    def reset(self) -> None:
        """Remove all reservations from every worker's replica of the ledger."""

    def apply(self, change: Sequence[Reservations]) -> None:
        """Replace some jobs' reservations with those in `change`, in every worker's replica of the ledger."""

    def stand_by(self, versions: Sequence[FleetVersion], held: Iterable[Reservations]) -> None:
        """Have the workers hold this, unless they serve another site. After a `reset` they need only the differences.

        A site may call this only while it claims no term.
        """

    def follow(self, versions: Sequence[FleetVersion]) -> None:
        """Have every worker plan by these versions of the fleet, until the next `reset`."""

    def foresee(self, forecast: CloudForecast) -> None:
        """Have all later plans go by this forecast, until the next `reset`."""

    def plan(self, request: PlanRequest) -> Future[Proposal]:
        """Plan a job: repairs go first, then urgent jobs. The future fails with `Unavailable` if the worker dies."""


class PlugInCall(Struct, frozen=True):
    """A request to run one processing step whose operation is a plug-in."""

    op: str
    inputs: Sequence[bytes]
    size_mb: float
    """The modelled size of the output."""
    product: bool
    parameters: Parameters = ()
    pixel_m: float | None = None


class PlugIns(Protocol):
    """Runs plug-ins in isolation from the satellite's logic, within their time and memory limits.

    Calls run concurrently.
    """

    def run(self, call: PlugInCall, due_s: float) -> Future[bytes]:
        """Start a plug-in call, and return a future for its output.

        In a simulation the future resolves by `due_s`. On a real host it resolves as soon as the plug-in finishes.

        The future fails with `OverflyError` if the plug-in fails, and never because the host is slow.
        """

    def cancel(self, output: Future[bytes]) -> None:
        """Stop a call whose output is no longer wanted. Its future may fail at once."""


class StepCall(Struct, frozen=True):
    """A request to run one processing step on the inputs that it really has."""

    output: Output
    op: str
    inputs: Sequence[bytes] | Future[Sequence[bytes]]
    """Large inputs are still being read. If that fails, so does the step, with the same error."""
    input_mb: float
    product: bool
    start_s: float
    booked_s: float
    """How long the plan expects the step to take."""
    parameters: Parameters = ()
    pixel_m: float | None = None


class StepRun(Protocol):
    """A step that the computer has begun. How long it takes and how much it yields are known only once it has ended."""

    overran: Future[None]
    """Resolves when the step has had its booked time, if it has not ended by then."""
    ended: Future[None]
    """Resolves when the step frees the processor."""
    plug_in: Future[bytes] | None
    """If a plug-in computes the output, this resolves when that has finished. On a slow host that is after `ended`."""

    def result(self) -> tuple[bytes, float]:
        """Return the output's bytes and its modelled size in MB, or raise the `OverflyError` of a failed plug-in."""

    def took_s(self) -> float:
        """Return for how long the step has used the processor. It is known once the step has ended."""

    def stop(self) -> None:
        """Give up a step whose output is no longer wanted. Its futures may still resolve."""


class Computer(Protocol):
    """A satellite's or a station's computer, which runs the processing steps."""

    def start(self, call: StepCall) -> StepRun: ...

    def operations(self, time_s: float) -> dict[str, OpCost]:
        """Return the figures of each operation, by the fleet file that holds at a time."""

    def cloud_in(self, capture: bytes) -> float:
        """Return the share of a capture that is cloud, in per cent."""

    def most_bytes(self, planned_mb: float) -> float:
        """Return the most real bytes that it reads, or writes, for a step whose plan expects `planned_mb`."""


class Pointing(Extensible, frozen=True):
    """Where a camera has lately pointed."""

    known_s: float
    """From this time on, nothing but the `looks` keeps the camera from a target."""
    looks: tuple[tuple[float, tuple[float, float, float]], ...]
    """The time and the line of sight at the end of each of the latest captures."""


class GaugeReading(Extensible, frozen=True):
    """How far a battery was below full at one time, and what has drawn on it since, besides its standing drain."""

    at_s: float
    depth_wh: float
    loads: tuple[tuple[float, float, float, bool], ...]
    """The start, end and watts of each load, and whether it was still open, so that a restart cuts it short."""
    unbooked_wh: float = 0.0
    """How much of the depth, and of the loads since, ground control may not know of."""
    written_s: float | None = None
    """When the battery's part of the reading was made."""
    is_idle: bool = False
    """Whether the satellite had no job then, so that it could take on no load before its next contact."""
    commanded: tuple[tuple[float, float, float], ...] | None = None
    """The start, end and watts of each slot that the satellite had yet to use, or None if that is not known."""
    pointing: Pointing | None = None
    may_be_old: bool = False
    """Whether the host has restarted since, so that later readings may have been lost."""
    unsure_s: float | None = None
    """When the satellite started with an old or lost gauge, if the depth still rests on what it assumed then."""


class Gauge(Protocol):
    """What a satellite's sensors tell of its battery and attitude. No reboot, or empty or old disk, sets it back."""

    def read(self) -> GaugeReading | None:
        """Return the latest reading, or None if the gauge is new or lost."""

    def record(self, reading: GaugeReading) -> None:
        """Replace the reading. The new one survives an immediate crash."""


class WorkerHost(Host, Protocol):
    """The host of a node that may run steps."""

    @property
    def computer(self) -> Computer: ...

    @property
    def is_in_cluster(self) -> bool:
        """Whether the fleet runs on several hosts, so that one of them may restart without the sites knowing."""


class Seals(Protocol):
    """Signs what one satellite tells another, so that the relays between them need not be trusted."""

    def seal(self, body: bytes, /) -> bytes: ...

    def open(self, sender: str, sealed: bytes, /) -> bytes | None:
        """Return the body, or None unless it is as `sender` sealed it."""


class SatelliteHost(WorkerHost, Protocol):
    @property
    def seals(self) -> Seals: ...

    @property
    def gauge(self) -> Gauge: ...

    @property
    def true_orbits(self) -> Almanac:
        """Where the satellite really is, whatever it has heard. Only its camera and its solar array go by this."""


STALE_S = 30.0
"""A piece from another station may take so long to be read. `stale_s` may be more."""


class StationHost(WorkerHost, Protocol):
    @property
    def stale_s(self) -> float:
        """After how long the station that has sent a piece may have let go of it."""

    def wall_s(self) -> float:
        """Read a clock of wall time, which goes on while the mission's stands or the host sleeps."""

    def uncancel(self, contact: Contact) -> None:
        """Undo a `cancel`. The contact comes up as soon as it can, even if it has begun."""

    def tell(self, station: str, message: bytes) -> None:
        """Send a message to any station, even this one. It may be lost, but the call never blocks.

        A short message does not wait for a long one, and so may overtake it.
        """

    def tell_shard(self, seat: "Seat", message: bytes) -> None:
        """Send a message on the stream that a shard has opened to this station. It may be lost if that ends."""

    def long_bytes_from(self, station: str) -> int:
        """Count the bytes of long messages from `station` so far, including those of one that is still arriving."""


class ShardHost(KeyHolder, Protocol):
    """All that a driver gives a shard, besides its stream. The name is that of its site."""

    @property
    def sealing_key(self) -> bytes: ...

    @property
    def behind_s(self) -> float:
        """For how long messages from the sequencer may have waited to be read."""

    @property
    def unread_s(self) -> float:
        """For how long the oldest report that has come straight from a station has waited to be read."""

    @property
    def unopened_s(self) -> float:
        """The same for the oldest telemetry."""

    def connect(self, stations: Sequence[str]) -> None:
        """Try to open a stream to each of these stations that has none. The core hears when one opens and ends."""

    def disconnect(self, station: str) -> None:
        """End the stream to a station at once."""

    def tell(self, station: str, message: bytes) -> None:
        """Send a message on an open stream. It may be lost if that ends, but the call never blocks."""

    def end(self) -> None:
        """End this shard."""


ShardLoss = Literal["died", "frozen", "unreachable", "stuck"]


class Seat(NamedTuple):
    """Names one shard for all its life: the site at which it runs, and the term and epoch in which it was started."""

    site: str
    term: int
    epoch: int


class ShardProcess(Protocol):
    @property
    def lag_s(self) -> float:
        """For how long the shard's latest message had waited to be read."""

    def send(self, message: Message, /) -> None:
        """Send a message of the stream. The call never blocks, and does nothing once the stream has ended."""

    def leave(self) -> None:
        """End the stream, and leave the shard running."""

    def end(self) -> None:
        """End the stream, and the shard too if it can be reached and no later term has summoned it."""


class ShardProcesses(Protocol):
    def call_ahead(self, seat: Seat) -> None:
        """Get ready to summon a running shard within a few seconds, so that this then takes fewer round trips."""

    def summon(
        self, seat: Seat, term: int, hear: Callable[[Message], None], lost: Callable[[ShardLoss], None]
    ) -> ShardProcess:
        """Open a stream to a shard, whose messages go to `hear`. It is started first if its seat is of this `term`.

        Messages can be sent to it at once. `lost` is never called before this returns.
        """


class Publisher(Protocol):
    """Brings the contact plan to the fleet's hosts. `led_s` is when the caller began to lead."""

    def follow(self, versions: Sequence[FleetVersion], led_s: float) -> None:
        """Tell every host that these are the versions in the records."""

    def prepare(self, versions: Sequence[FleetVersion], led_s: float, blocks: Sequence[int]) -> None:
        """Have the tables for these versions made: those that are needed now, and `blocks` besides."""

    def is_preparing(self, versions: Sequence[FleetVersion], blocks: Sequence[int]) -> bool:
        """Return whether some of those have yet to come. Whoever needs one that never does makes it."""

    @property
    def notice_s(self) -> float:
        """About how long it takes until all hosts follow a version."""


class SiteHost(StationHost, Protocol):
    @property
    def shares(self) -> Shares:
        """The queues in which work waits for this site's loop."""

    @property
    def publisher(self) -> Publisher: ...

    @property
    def fleet_file(self) -> FileDescription | None:
        """The file that the host was started with. A run has none, since it is never started again."""

    def upgraded_versions(self, records: Mapping[str, bytes], fleet: Fleet) -> Mapping[str, bytes]:
        """Return the records of the fleet's versions in this release's form, whichever release wrote them."""

    @property
    def shards(self) -> ShardProcesses: ...

    @property
    def records(self) -> Records: ...

    @property
    def objects(self) -> ObjectStore | None:
        """The store in which the fleet keeps its products, if it has one."""

    @property
    def planners(self) -> Planners: ...

    @property
    def sealing_key(self) -> bytes:
        """The key of seals and warrants. Only control sites have it, and it changes only with the first token."""
