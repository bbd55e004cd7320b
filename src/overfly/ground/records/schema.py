"""How jobs and leadership are laid out in the replicated records.

    leader       the site that leads. The revision at which it was written is the *term*.
    job/KEY      what clients are told of a job, until it is archived.
    live/KEY     the job and its plan, until its end has been logged. A new leader rebuilds everything from these.
    history/KEY    what happened to it, from its end until it is archived.
    unlogged/KEY its earliest possible deadline, from its delivery until that has been logged: see `registry.py`.
    job.archive  the archive's head: how many segments there are.
    segment/N    the latest segment, until enough sites have it on their disks.

The leader changes them only through `writer.py`.
"""

import zlib
from collections.abc import AsyncIterator

from msgspec import Struct, msgpack

from overfly.model.fleet import Fleet
from overfly.model.history import JobHistory, Revision, placed_steps, planned_transfers
from overfly.model.job import Job, JobRecord
from overfly.model.messages import Run
from overfly.model.plan import Plan
from overfly.model.ports import Entry, Records

LEADER = "leader"
JOB = "job/"
LIVE = "live/"
HISTORY = "history/"
UNLOGGED = "unlogged/"
HEAD = "job.archive"
SEGMENT = "segment/"
JOBS_AND_HEAD = "job"
"""The prefix of both jobs and the head, so that one read sees a job either in the records or in the archive."""


class LiveJob(Struct, frozen=True):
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
    """The runs that had been reported when this plan was made."""
    held_up_by: tuple[str, ...] = ()
    """The sites that were in trouble during `unseen_s`."""
    planned_by: str = ""
    """The site that led when this plan was made, and sent its commands."""

    def history(self, record: JobRecord, since: tuple[Run, ...], fleet: Fleet) -> JobHistory:
        """Return the job's history, given the runs that have been reported since this plan was made."""
        tasks = placed_steps(self.plan, self.runs + since)
        return JobHistory(record, self.job, self.revisions, tasks, planned_transfers(self.plan, fleet))


class Head(Struct, frozen=True):
    count: int = 0
    cursor_base: int = 0
    """Revisions start again in a restored fleet. This keeps its cursors above those of the fleet that was lost."""

    def cursor(self, revision: int) -> int:
        return self.cursor_base + revision


encode = msgpack.Encoder().encode
decode_record = msgpack.Decoder(JobRecord).decode
decode_live = msgpack.Decoder(LiveJob).decode


def head_of(entry: Entry | None) -> Head:
    return msgpack.decode(entry.value, type=Head) if entry else Head()


def pack(history: JobHistory) -> bytes:
    return zlib.compress(encode(history), 1)


def unpack(history: bytes) -> JobHistory:
    return msgpack.decode(zlib.decompress(history), type=JobHistory)


async def read_all(records: Records, prefix: str, per_page: int = 100) -> AsyncIterator[Entry]:
    """Yield every entry under the prefix, a page at a time."""
    after = ""
    while True:
        page = await records.scan(prefix, after, per_page)
        for entry in page:
            yield entry
        if len(page) < per_page:
            return
        after = page[-1].key
