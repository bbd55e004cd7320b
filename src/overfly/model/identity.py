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


class JobId(NamedTuple):
    key: str
    """The name that the client chose, by which the API and the event log know the job."""
    era: Era
    """The era in which the job was admitted."""


def next_era(known: Iterable[Era], unix_s: float = 0) -> Era:
    """Return the number of an era that begins now, after all that are `known`.

    Where some may have been forgotten, give the Unix time, which no era before this one has reached.
    """
    return max(max(known, default=FIRST_ERA) + 1, int(unix_s))
