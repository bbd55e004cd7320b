"""Which history of the job records something belongs to, and which job.

An *era* is one unbroken history of the job records, in which nothing that was acknowledged is forgotten. A restore or
an accepted loss begins a new one. Within an era a key is admitted once, so a key and the era of its admission name one
job for ever, even if a later era has forgotten that job and given its key to another.
"""

from collections.abc import Iterable
from typing import NamedTuple, TypeAlias

Era: TypeAlias = int
"""The number of an era. A later era has a greater one, and nothing else may be read from it."""

FIRST_ERA: Era = 0

_MOST_REVISIONS = 1_000_000
"""No job comes near this many plans. With it, an attempt's number stays exact in any reader of JSON."""


class JobId(NamedTuple):
    key: str
    """The name that the client chose, by which the API and the event log know the job."""
    era: Era
    """The era in which the job was admitted."""


def first_revision(era: Era) -> int:
    """Return the number of a job's first plan, and so of its first attempts.

    It is beyond those of every earlier era, so that in the event log a key, a step and an attempt name one execution,
    even if the key is used again. Nothing is ever read back from such a number.
    """
    return 1 + era * _MOST_REVISIONS


def next_era(known: Iterable[Era], unix_s: float = 0) -> Era:
    """Return the number of an era that begins now, after all that are `known`.

    Where some may have been forgotten, give the Unix time, which no era before this one has reached.
    """
    return max(max(known, default=FIRST_ERA) + 1, int(unix_s))
