"""How jobs and leadership are laid out in the replicated records.

    leader       the site that leads. The revision at which it was written is the *term*.
    job/KEY      what clients are told of a job, until it is archived.
    live/KEY     the job and its plan, until its end has been logged. A new leader rebuilds everything from these.
    draining/KEY the record of a job that was archived while it still had its plan: see `archiver.py`.
    history/KEY    what happened to it, from its end until it is archived.
    unlogged/KEY its earliest possible deadline, from its delivery until that has been logged: see `registry.py`.
    vacating/KEY an ended plan's storage that satellites have not reported free: see `sequencer/stores/vacating.py`.
    learned      how steps, links and deliveries have been seen to perform: see `sequencer/telemetry/learning.py`.
    flight       what the batteries and cameras have done for plans that are gone: see `resources/flight.py`.
    hearings     when the latest leaders began to listen for overdue jobs' products: see `sequencer/hearings.py`.
    known-nodes  the nodes that any leader has heard: see `sequencer/telemetry/known_nodes.py`.
    bound        how many jobs a cluster may have under way: see `sequencer/admission/bound.py`.
    read-telemetry/NODE how far leaders have read a satellite's telemetry: see `sequencer/telemetry/read_telemetry.py`.
    seats        where the shards of a term run: see `sequencer/sharding/seats.py`.
    batch        nothing. Its revision is that of the leader's latest batch of writes: see `writer.py`.
    job.archive  the head: the era of the records, how many segments the archive has, and what has expired.
    job.deleted/KEY the tombstone of a deleted product, until it is archived: see `removals.py`.
    needed/KEY   nothing. A job under way reads this one's product: see `sequencer/sources.py`.
    needs        nothing. It is written with each of those.
    expiry       for how long products and jobs are kept: see `model/jobs/expiry.py`.
    segment/N    the latest segment, until enough sites have it on their disks.
    digest/N     what segment N must be: see `archive.py`.
    taken-in/SITE the latest era in which that site's products were given records: see `strays.py`.
    fleet/BASIS/N version N of the fleet: see `sequencer/fleet_versions/versions.py`.
    store-mark   the latest mark of the fleet's folder in the object store: see `products/tenancy.py`.
    stores       which object store each site reads, and which have products: see `products/known_stores.py`.
    fleet/file   the fleet file that the fleet runs on: see `fleet/file_record.py`.
    pause        why admission is paused, while it is.
    backed-up    the mission time that the latest backup shows.
    desk/books/order/KEY an order in parts, which the order desks write. Admission reads only its owner.
    trail/...    the audit trail: see `model/calls/audit_log.py`.

The leader changes them only through `writer.py`. Each key must have its family in `families.py`.
"""

import hashlib
import math
import zlib
from collections.abc import AsyncIterator, Iterable

from overfly.model import codec
from overfly.model.calls.backup import DESK
from overfly.model.codec import Extensible
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future
from overfly.model.identity import FIRST_ERA, Era
from overfly.model.jobs.expiry import ExpiryPolicy, Horizon
from overfly.model.jobs.history import JobHistory, PlacedStep, Revision, placed_steps, planned_transfers
from overfly.model.jobs.job import Job, JobRecord
from overfly.model.jobs.plan import Plan, Reservations, Task
from overfly.model.jobs.refusals import PlanTooLarge, Refusal
from overfly.model.messaging.messages import EXPIRY_S, CloudLimit, Loan, Run, StepError
from overfly.model.operations.pause import Pause
from overfly.model.ports import PAGE_BYTES, Entry, Reads

LEADER = "leader"
JOB = "job/"
LIVE = "live/"
DRAINING = "draining/"
HISTORY = "history/"
UNLOGGED = "unlogged/"
VACATING = "vacating/"
LOAN = "loan/"
LEARNED = "learned"
FLIGHT = "flight"
HEARINGS = "hearings"
KNOWN_NODES = "known-nodes"
BOUND = "bound"
READ_TELEMETRY = "read-telemetry/"
SEATS = "seats"
BATCH = "batch"
TAKEN_IN = "taken-in/"
VERSION = "fleet/"
LAST_FILE = f"{VERSION}file"
CANCELLED = "cancelled-links"
PAUSE = "pause"
BACKED_UP = "backed-up"
HEAD = "job.archive"
TOMBSTONE = "job.deleted/"
NEEDED = "needed/"
NEEDS = "needs"
ORDER = f"{DESK}books/order/"
EXPIRY = "expiry"
STORE_MARK = "store-mark"
STORES = "stores"
SEGMENT = "segment/"
DIGEST = "digest/"
JOBS_AND_HEAD = "job"
"""A key prefix that matches `JOB`, `TOMBSTONE` and `HEAD`.

One read of it shows each job either in the records or, by the head's count, in the archive.
"""
MAX_PLAN_BYTES = 4_000_000
"""The largest plan that is written to the records. A first plan may take half of this, so that repairs can add to it.

A leader must resign after a write that fails, so it must never ask for one that is too large. The rest of a job's
entries take under 4 MB, since a request's body and a job's steps are limited, and etcd takes 10 MiB in one commit.
"""
MAX_MOVED_BYTES = 1_500_000
"""The most that the jobs that make way for an urgent one may add to its write."""

_MOST_REPLACED = 200
"""How many replaced attempts a job remembers. The largest order has about as many steps."""
MAX_REVIVABLE_BYTES = 400_000
"""The most that the attempts which may yet be revived take of a job's entry."""
MAX_REVISIONS = 200
"""A job's entry lists its first plan and the latest ones, and no more than this in all."""


class Look(Extensible, frozen=True):
    """A capture that turned out too cloudy."""

    capture: Task
    """The task, without the outline of its target, which the job has."""
    cloud_percent: float
    number: int = 0
    """How many cloudy looks its tile had had with this one."""
    holders: int = 1
    """How many satellites had all of it when the job was last written. It is 1 if that was not known."""


class Lent(Extensible, frozen=True):
    """The storage that a satellite has been lent for lone pieces."""

    loan: Loan
    reservations: Reservations


decode_lent = codec.decoder(Lent)
LOAN_OWNER = "loan\t"
"""With its satellite's name, this is a loan's owner in the ledger. No job's key has a tab."""


class LiveJob(Extensible, frozen=True):
    """Everything that a new leader needs to take over a job."""

    job: Job
    plan: Plan
    relied_on: frozenset[str]
    """Every node in any revision of the plan."""
    reruns: int = 0
    """How many repairs have run a step again."""
    unseen_s: float = 0.0
    """How long the client may have been trying before any site saw the job: see `network/first_try.py`."""
    revisions: tuple[Revision, ...] = ()
    runs: tuple[Run, ...] = ()
    """The step executions that satellites had reported when this plan was made."""
    held_up_by: tuple[str, ...] = ()
    """The sites that had a fault during `unseen_s`, and so may have delayed the job's submission."""
    planned_by: str = ""
    """The site that led when this plan was made, and sent its commands."""
    rebooked_s: dict[str, float] = {}
    """For each step whose task has changed since the first plan, when its present slot was booked."""
    looks: tuple[Look, ...] = ()
    """The captures that had turned out too cloudy when this was written, and still matter: see `jobs/retakes.py`."""
    settled: frozenset[str] = frozenset()
    """The captures whose limit on cloud has been lifted, so that the job delivers its best."""
    waits_for_captures: bool = False
    """Whether the job's start was put off until its captures would be possible."""
    put_off_s: float = 0.0
    """If so, how much sooner it might have started had its client's first try been seen."""
    unanswered: dict[str, frozenset[str]] = {}
    """For each node with a task that had not reported when this plan was made, the carriers of its earlier commands."""
    revivable: tuple[Task, ...] = ()
    """The attempts that repairs have replaced and that may yet be revived, without their outlines."""
    replaced: tuple[PlacedStep, ...] = ()
    """The latest attempts that repairs have replaced, oldest first. Their product may yet arrive and be accepted."""
    rescued: dict[str, int] = {}
    """The attempt of each step that was last taken up again although an earlier leader may have superseded it."""
    seal: bytes = b""
    """As in `Command.seal`."""
    failed_tries: tuple[tuple[str, StepError], ...] = ()
    """The latest attempts that have met an error which may pass, each with its node."""
    is_wait_guessed: bool = False
    """Whether the client has not said how long it had waited, so that `held_up_by` may have cost it no time."""
    renewed_s: float = 0.0
    """If the job has started over for its readers' sake, the time that stands in for its deadline in `expires_s`."""

    def term_s(self, record: JobRecord) -> float:
        """Return the deadline by which the data of the job's present attempts is dated."""
        return max(record.due_s, self.renewed_s)

    def expires_s(self, record: JobRecord) -> float:
        return self.term_s(record) + EXPIRY_S

    @property
    def plans_made(self) -> int:
        return 1 + self.plan.revision - self.revisions[0].revision

    def revised(self, revision: Revision) -> tuple[Revision, ...]:
        """Return `revisions` with a new one, and without the oldest repairs if they are too many."""
        return *self.revisions[:1], *self.revisions[1:][2 - MAX_REVISIONS :], revision

    def booked_s(self, step: str) -> float:
        return self.rebooked_s.get(step, self.revisions[0].at_s)

    def cloud_limit(self, capture: str) -> CloudLimit | None:
        """Return what the mask is to hold the step `capture` to, if anything.

        Only a look that is saved is a reason to delete a later one for being no clearer.
        """
        if (most_percent := self.job.step[capture].max_cloud_percent) is None or capture in self.settled:
            return None
        saved = (look for look in self.looks if look.holders >= 2)
        earlier = (look.cloud_percent for look in saved if look.capture.output.step == capture)
        return CloudLimit(
            most_percent, min(earlier, default=math.inf) if self.job.if_cloudy == "deliver_best" else 0
        )

    def last_uses_s(self) -> dict[str, float]:
        """Return, for each node in any revision of the plan, the time after which no more of the job's data is due."""
        planned_s = self.revisions[-1].at_s
        spans = self.plan.spans(planned_s)
        return {node: max(spans.get(node, (0, 0))[1], planned_s) for node in sorted(self.relied_on)}

    def history(self, record: JobRecord, since: tuple[Run, ...], fleet: Fleet) -> JobHistory:
        """Return the job's history. `since` holds the step executions reported after the current plan was made.

        A delivered job shows the attempts that made its product, even if the current plan has replaced them.
        """
        accepted = record.delivery.attempts if record.delivery else {}
        runs = {(run.output.step, run.output.attempt): run for run in since}
        used = {
            old.step: old.as_run(runs.get((old.step, old.attempt)))
            for old in self.replaced
            if accepted.get(old.step) == old.attempt
        }
        tasks = tuple(
            task if accepted.get(task.step) == task.attempt else used.get(task.step, task)
            for task in placed_steps(self.plan, self.runs + since, fleet)
        )
        shown = {(task.step, task.attempt) for task in tasks}
        transfers = tuple(t for t in planned_transfers(self.plan, fleet) if (t.step, t.attempt) in shown)
        return JobHistory(record, self.job, self.revisions, tasks, transfers)

    def replaced_by(self, plan: Plan, since: tuple[Run, ...], fleet: Fleet) -> tuple[PlacedStep, ...]:
        """Return what `replaced` becomes when `plan` follows the current one."""
        chosen = {(task.output.step, task.output.attempt) for task in plan.tasks}
        known = (*self.replaced, *placed_steps(self.plan, self.runs + since, fleet))
        return tuple(old for old in known if (old.step, old.attempt) not in chosen)[-_MOST_REPLACED:]


class Head(Extensible, frozen=True):
    count: int = 0
    cursor_base: int = 0
    """The offset that turns a store revision into a cursor.

    Revisions restart when a fleet is restored from a backup, and this offset keeps new cursors above the old ones.
    """
    era: Era = FIRST_ERA
    """See `model/identity.py`. A mirror or a disk from an earlier era may hold jobs that the records lack."""
    horizon: Horizon = Horizon()

    def cursor(self, revision: int) -> int:
        return self.cursor_base + revision


encode = codec.encode
decode_record = codec.decoder(JobRecord)
decode_live = codec.decoder(LiveJob)


def saved_digest(record: JobRecord, plan: Plan) -> bytes:
    """Return a few bytes that tell one saved state of a job from any other.

    The record is decoded first, since a number that was made as an `int` is read back as a `float`.
    """
    encoded = encode((decode_record(encode(record)), plan.revision))
    return hashlib.blake2b(encoded, digest_size=8).digest()


def refusal_for_size(plan: Plan) -> Refusal | None:
    """Return a refusal if `plan` is too large for the records. No plan may enter the ledger without this check."""
    size_bytes, most_bytes = len(encode(plan)), MAX_PLAN_BYTES // (2 if plan.is_first else 1)
    return Refusal(PlanTooLarge(size_bytes, most_bytes)) if size_bytes > most_bytes else None


def digest_key(number: int) -> str:
    return DIGEST + str(number)


def digests_in(entries: Iterable[tuple[str, bytes]]) -> dict[int, bytes]:
    """Return by number the digest of each segment, of those among these keys and values of the records."""
    return {int(key.removeprefix(DIGEST)): value for key, value in entries if key.startswith(DIGEST)}


class OrderHead(Extensible, frozen=True):
    """What admission needs of an order in parts."""

    owner: str


def head_of(entry: Entry | None) -> Head:
    return codec.decode(entry.value, Head) if entry else Head()


def revision_of(entry: Entry | None) -> int:
    """Return the revision that a commit must expect if it rests on having read `entry`."""
    return entry.revision if entry else 0


def policy_of(entry: Entry | None) -> ExpiryPolicy:
    # Expiry keeps disks from filling. It is off until an operator sets it, because it cannot be undone. Set it on any
    # fleet that is to run for months. See `journal/expiry.md`.
    return codec.decode(entry.value, ExpiryPolicy) if entry else ExpiryPolicy()


def pause_of(entry: Entry | None) -> Pause | None:
    return codec.decode(entry.value, Pause) if entry else None


def pack(history: JobHistory) -> bytes:
    """Return a history without a stamp, so that its segment's digest is the same in every format."""
    return zlib.compress(codec.encode_bare(history), 1)


def unpack(history: bytes) -> JobHistory:
    return codec.decode_bare(zlib.decompress(history), JobHistory)


async def read_all(records: Reads, prefix: str, per_page: int = 100) -> AsyncIterator[Entry]:
    """Yield every entry under the prefix, a page at a time. The next page is fetched while one is being taken."""
    coming: Future[list[Entry]] | None = records.scan(prefix, "", per_page)
    while coming:
        page = await coming
        is_last = len(page) < per_page and sum(len(entry.value) for entry in page) < PAGE_BYTES
        coming = None if is_last else records.scan(prefix, page[-1].key, per_page)
        for entry in page:
            yield entry
