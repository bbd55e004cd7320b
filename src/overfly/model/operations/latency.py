"""The causes of a job's latency, and the report that splits a running fleet's latency by cause and by customer."""

from typing import Literal, get_args

from msgspec import Struct

DEFAULT_SPAN_S = 86_400.0

Part = Literal["command", "access", "queue", "work", "gathering", "downlink", "repair"]
"""The categories of time on a job's critical path.

`command` includes admission, and `access` includes the capture itself. `queue` and `work` are the wait for a
processor and the time on it.
"""
PARTS: tuple[Part, ...] = get_args(Part)
UNKNOWN = "unknown"
"""Takes the whole latency of a delivered job whose record has no split."""
CAUSES = (*PARTS, UNKNOWN)


class Split(Struct, frozen=True):
    """The mean latency of some delivered jobs."""

    jobs: int
    wait_s: float
    spent_s: dict[str, float]
    """The mean time for each of `CAUSES`. These add up to `wait_s`."""


class Latency(Struct, frozen=True):
    all: Split
    slowest: Split
    """The slowest tenth of those jobs, rounded up."""


class LatencyReport(Struct, frozen=True):
    """Covers the jobs that the caller may see, and that were delivered from `since_s` until before `until_s`."""

    since_s: float
    """It is later than was asked if older jobs have expired."""
    until_s: float
    overall: Latency
    customers: dict[str, Latency]
    """By the jobs' `owner`. The customer whose jobs waited longest in sum comes first."""
