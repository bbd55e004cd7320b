"""The format of `history.jsonl`, which has a line for each API call of a run, as the calling client saw it."""

from msgspec import Struct


class HistoryEntry(Struct, omit_defaults=True):
    client: str
    call: str
    key: str | None
    """The job's key, or None for a submission whose job has no valid key."""
    site: str
    sent: float
    returned: float
    code: int | None
    """The HTTP status, or None after a timeout or a refused connection."""
    status: str | None = None
    reason: str | None = None
    sha256: str | None = None
    line: int | None = None
    """For a submission, its index in the workload, counted from 0. This distinguishes submissions with the same key."""
    lag_s: float = 0.0
    """For a submission, how late the clients' own timer fired, as when they have started late or stalled."""
