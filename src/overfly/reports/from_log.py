"""Explains why a running fleet refused a job. A refusal leaves no job record, so this reads the operator's log."""

from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from overfly.model.inputs.decoding import UNDECODABLE
from overfly.reports.explanation import Explanation
from overfly.runtime.node.operator_log import OPERATOR_LOG


class _Refusal(Struct):
    t: float
    job: str
    reason: str


def explain_refusal(data: Path, key: str) -> Explanation | None:
    """Return the latest refusal of this key, or None if the log in `data` is unreadable or no longer has it."""
    latest = None
    for name in (f"{OPERATOR_LOG}.1", OPERATOR_LOG):
        with suppress(OSError), (data / name).open("rb") as log:
            for line in (line for line in log if b'"event":"refused"' in line):
                with suppress(*UNDECODABLE):  # torn, or still being written
                    refusal = msgspec.json.decode(line, type=_Refusal)
                    latest = refusal if refusal.job == key else latest
    if latest is None:
        return None
    return Explanation(key, "refused", "record", latest.t, ended_s=latest.t, reason=latest.reason)
