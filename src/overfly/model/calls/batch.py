"""The format of a *batch*: one call that submits many jobs. Its body and its answer are both JSON Lines.

Each line of the body is a job. Each line of the answer is a `BatchAnswer` or, for a client that offers to confirm that
it is still waiting (`confirming.py`), a `BatchQuestion`. Spaces may come before any line, and after the last.
"""

import msgspec
from msgspec import Struct

from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.jobs.job import DEFAULT_DEADLINE_S, ErrorBody, JobRecord

BATCHES = "/v1/batches"
CONFIRMATIONS = f"{BATCHES}/confirmations/"
JSON_LINES = "application/x-ndjson"
MAX_LINES = 10_000
BATCH_BYTES = 16 << 20


class BatchAnswer(Struct, frozen=True, omit_defaults=True):
    """What `POST /v1/jobs` says to one job of a batch."""

    line: int
    """The job's place in the batch, from 1."""
    code: int
    key: str | None = None
    job: JobRecord | None = None
    """The job's record, if it is admitted."""
    error: ErrorBody | None = None


class BatchQuestion(Struct, frozen=True):
    """Asks the client to send a POST to `CONFIRMATIONS` + `confirm`, if it is still waiting."""

    confirm: str


class JobHead(Struct, frozen=True):
    """The little that is needed of a job before it is validated."""

    key: str | None = None
    priority: str = "routine"
    deadline_s: float = DEFAULT_DEADLINE_S

    @classmethod
    def of(cls, encoded: bytes) -> "JobHead":
        try:
            return msgspec.json.decode(encoded, type=cls)
        except UNDECODABLE:
            return cls()

    @property
    def is_urgent(self) -> bool:
        return self.priority == "urgent"
