"""The types for reading many jobs at once: a page of a list, and a batch from the stream of changes."""

import math

from msgspec import Struct

from overfly.model.jobs.job import JobRecord, Status

MAX_PER_PAGE = 1000
PLACE_PATTERN = "^([0-9]{16}|$)"
"""How the `after` of a query begins."""
_END_OF_TIME_MS = 10**15

Cursor = int | str
"""An opaque position in the stream of job changes, which a client sends back to continue from there.

It is a number for an operator, and text for an analyst.
"""


class Query(Struct, frozen=True):
    """The filters and paging of a request to list jobs. A job is listed if it passes every filter that is set."""

    statuses: frozenset[Status] = frozenset()
    priority: str | None = None
    owner: str | None = None
    since_s: float = -math.inf
    """Submitted at this time or later."""
    until_s: float = math.inf
    """Submitted before this time."""
    after: str = ""
    """Where to continue the list: the `next` field of the previous page."""
    limit: int = 100

    def admits(self, record: JobRecord) -> bool:
        """Return whether the job passes every filter."""
        return (
            (not self.statuses or record.status in self.statuses)
            and self.priority in (None, record.priority)
            and self.owner in (None, record.owner)
            and self.since_s <= record.submitted_s < self.until_s
        )


class Page(Struct, frozen=True):
    jobs: tuple[JobRecord, ...]
    """Newest first."""
    next: str | None
    """The `after` for the next page, or None on the last. A page may be short or empty if few jobs match."""
    cursor: Cursor
    """The cursor from which to follow the changes to jobs after this page was read. It is valid at any site."""


class Change(Struct, frozen=True):
    """One entry in the stream of changes: a job's record after a write, and that write's position in the stream."""

    cursor: int
    job: JobRecord


class Changes(Struct, frozen=True):
    changes: tuple[Change, ...]
    """The changes, oldest first. A job that changed several times may appear only with its latest change."""
    cursor: int
    """The cursor from which to continue."""
    more: bool
    """Whether more changes are already waiting after `cursor`."""
    expired_before_s: float = 0.0
    """The products of the jobs that ended before this have expired. Unlike a deletion, that makes no change."""
    spared: frozenset[str] = frozenset()
    """The jobs whose products have not expired all the same, since other jobs have been reading them."""


def place_at(submitted_s: float) -> str:
    """Return the sort key that comes just before all jobs submitted in the millisecond of `submitted_s`.

    Later times sort first.
    """
    return f"{_END_OF_TIME_MS - math.floor(min(max(submitted_s * 1000, 0), _END_OF_TIME_MS)):016d}"


def place_of(record: JobRecord) -> str:
    """Return a job's sort key in every list. It never changes, so paging neither skips a job nor repeats one."""
    return f"{place_at(record.submitted_s)}.{record.key}"
