"""The format of history.jsonl, which has a line for each call as its client saw it."""

from msgspec import Struct


class HistoryEntry(Struct, omit_defaults=True):
    client: str
    call: str
    key: str | None
    """The job's key, or None for a submission that has no usable one."""
    site: str
    sent: float
    returned: float
    code: int | None
    """The HTTP status, or None after a timeout."""
    status: str | None = None
    reason: str | None = None
    sha256: str | None = None
    line: int | None = None
    """A submission's position in the workload, from 0: it tells apart the lines that share a key."""
