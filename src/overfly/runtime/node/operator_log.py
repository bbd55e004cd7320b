"""The operator's log: the few events worth a person's notice, from all of a host's nodes, as JSON Lines.

Each line is one append to a file that is opened for it, so nodes need no lock and any tool may move the file.
"""

import os
from collections.abc import Callable, Mapping
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from overfly.traffic.events import encode_event

OPERATOR_LOG = "overfly.log"
MAX_BYTES = 64_000_000
"""Then it replaces the one older file, whose name ends in `.1`."""

_INFO = ("started", "elected", "admitted", "replanned", "delivered", "cancelled")
_LEVELS = {
    **dict.fromkeys(
        (*_INFO, "outage_planned", "outage_withdrawn", "etcd_serving", "etcd_membership"), "info"
    ),
    **dict.fromkeys(("planner_borrowed", "planner_returned"), "info"),
    **dict.fromkeys(("refused", "failure", "rejected", "etcd_not_serving", "etcd_recovering"), "warning"),
    **dict.fromkeys(("failed", "planner_died", "etcd_join_failed"), "error"),
}
_GRAVE = ("crash", "product_lost", "archive_lost", "damaged", "cannot_start")


class OperatorLog:
    def __init__(self, path: Path, node: str, now: Callable[[], float]) -> None:
        self._path = path
        self._node = node
        self._now = now

    def note(self, event: str, fields: Mapping[str, Any]) -> None:
        if (level := _LEVELS.get(event)) is None:
            return
        if fields.get("kind") == "missed_contact" and not fields["jobs"]:
            return  # every neighbour of a node that is down says this, at every contact
        head = {
            "time": datetime.now(UTC).isoformat(timespec="milliseconds"),
            "level": "error" if fields.get("kind") in _GRAVE else level,
            "t": round(self._now(), 3),
            "node": self._node,
            "event": event,
        }
        # No node should stop for want of this log. The events have all that it does.
        with suppress(OSError), self._path.open("ab", buffering=0) as file:
            file.write(encode_event(head | dict(fields)) + b"\n")
            if file.tell() > MAX_BYTES and os.path.samestat(os.fstat(file.fileno()), self._path.stat()):
                self._path.replace(f"{self._path}.1")
