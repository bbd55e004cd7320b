"""The types for reading many jobs at once: a page of a list, and a batch from the stream of changes."""

import math

from msgspec import Struct

from overfly.model.job import JobRecord, Status

MAX_PER_PAGE = 1000
_END_OF_TIME_MS = 10**15

Cursor = int | str
"""A place in the stream of changes, to be given back as it is: a number for an operator, and text for an analyst."""


class Query(Struct, frozen=True):
    """A job is listed if it passes every filter that is set."""

    statuses: frozenset[Status] = frozenset()
    priority: str | None = None
    owner: str | None = None
    since_s: float = -math.inf
    """Submitted at this time or later."""
    until_s: float = math.inf
    """Submitted before this time."""
    after: str = ""
    """The `next` of the page before."""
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
    """The stream of changes goes on from here, at any site."""


class Change(Struct, frozen=True):
    """A job's record as it was at one point in the order of all writes."""

    cursor: int
    job: JobRecord


class Changes(Struct, frozen=True):
    changes: tuple[Change, ...]
    """Oldest first. A job that changed several times may be here with only its latest."""
    cursor: int
    """The cursor from which to continue."""
    more: bool
    """Whether there is more to read at once."""


def place_at(submitted_s: float) -> str:
    """Return a sort key that puts later times first, and comes just before the jobs of that millisecond."""
    return f"{_END_OF_TIME_MS - math.floor(min(max(submitted_s * 1000, 0), _END_OF_TIME_MS)):016d}"


def place_of(record: JobRecord) -> str:
    """Return a job's sort key in every list. It never changes, so paging neither skips a job nor repeats one."""
    return f"{place_at(record.submitted_s)}.{record.key}"
