"""A refusal at a fleet that is up. It leaves nothing in the records, so it is read from the operator's log."""

from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from overfly.reports.account import Account
from overfly.runtime.node.operator_log import OPERATOR_LOG


class _Refusal(Struct):
    t: float
    job: str
    reason: str


def account_of_refusal(data: Path, key: str) -> Account | None:
    """The key's latest, if the log in the folder can be read and still has it."""
    latest = None
    for name in (f"{OPERATOR_LOG}.1", OPERATOR_LOG):
        with suppress(OSError), (data / name).open("rb") as log:
            for line in (line for line in log if b'"event":"refused"' in line):
                with suppress(msgspec.DecodeError):  # torn, or still being written
                    refusal = msgspec.json.decode(line, type=_Refusal)
                    latest = refusal if refusal.job == key else latest
    if latest is None:
        return None
    return Account(key, "refused", "record", latest.t, ended_s=latest.t, reason=latest.reason)
