"""The operator's log: the few events that a person should see, from all of a host's nodes, as JSON Lines.

The file is opened anew to append each line, so nodes need no lock and any tool may rotate it.
"""

import math
import os
from collections.abc import Callable, Mapping
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from overfly.model.overruns import REPEAT_S
from overfly.runs.events import encode_event

OPERATOR_LOG = "overfly.log"
MAX_BYTES = 64_000_000
"""Past this size the log is renamed to end in `.1`, which replaces the previous such file."""

_INFO = ("started", "elected", "admitted", "replanned", "delivered", "cancelled")
_LEVELS = {
    **dict.fromkeys(
        (*_INFO, "outage_planned", "outage_withdrawn", "etcd_serving", "etcd_membership"), "info"
    ),
    **dict.fromkeys(
        ("planner_borrowed", "planner_returned", "drift_ended", "admission_resumed", "fleet_changed"), "info"
    ),
    **dict.fromkeys(
        (
            "admission_paused",
            "refused",
            "parked",
            "failure",
            "rejected",
            "etcd_not_serving",
            "etcd_recovering",
        ),
        "warning",
    ),
    **dict.fromkeys(("incident", "drifted", "records_created", "loss_accepted", "narrow_path"), "warning"),
    **dict.fromkeys(
        ("failed", "planner_died", "planner_hung", "planner_frozen", "etcd_join_failed"), "error"
    ),
    "store_failing": "error",
    "store_working": "info",
    "product_deleted": "info",
    "shard_lost": "error",
    "shard_replaced": "info",
    "shard_resumed": "info",
    "shard_moved": "info",
}
_ERROR_KINDS = (
    "crash",
    "internal_error",
    "product_lost",
    "archive_lost",
    "records_lost",
    "damaged",
    "cannot_start",
    "cannot_write",
    "fleet_changed",
)
_TOLD_BY_INCIDENTS = (
    "missed_contact",
    "node_down",
    "station_silent",
    "plan_broken",
    "plan_slipped",
    "copy_lost",
    "transfer_lost",
)
"""The failures of which one fault causes dozens. The leader's `incident` events tell of them all."""
_ROUTINE = ("slow_step", "slow_contact", "large_output", "cloudy")
"""The failures that are part of every day, with variation or weather. They are in the job's events, and not here."""


class OperatorLog:
    def __init__(self, path: Path, node: str, now: Callable[[], float]) -> None:
        self._path = path
        self._node = node
        self._now = now
        self._overran_s = -math.inf

    def append(self, event: str, fields: Mapping[str, Any]) -> None:
        """Append an event to the log, if it is of a kind that an operator should see."""
        if (level := _LEVELS.get(event)) is None:
            return
        if event == "failure" and fields["kind"] in (*_TOLD_BY_INCIDENTS, *_ROUTINE):
            return
        if event == "failure" and fields["kind"] == "overrun":
            if not fields["jobs"] and self._now() < self._overran_s + REPEAT_S:
                return
            self._overran_s = self._now()
        if event == "incident" and fields["kind"] in _ERROR_KINDS:
            return  # The node has raised this alarm itself, and an operator is not to be called twice.
        if event == "fleet_changed":
            fields = {name: fields[name] for name in ("version", "from_s", "by")}
        head = {
            "time": datetime.now(UTC).isoformat(timespec="milliseconds"),
            "level": "error" if fields.get("kind") in _ERROR_KINDS else level,
            "t": round(self._now(), 3),
            "node": self._node,
            "event": event,
        }
        # A node must not stop because this log cannot be written. Its event file has the same event.
        with suppress(OSError), self._path.open("ab", buffering=0) as file:
            file.write(encode_event(head | dict(fields)) + b"\n")
            if file.tell() > MAX_BYTES and os.path.samestat(os.fstat(file.fileno()), self._path.stat()):
                self._path.replace(f"{self._path}.1")
