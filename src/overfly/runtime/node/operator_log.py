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

from overfly.model.events.failures import Overrun
from overfly.model.events.fleet import FleetChanged, IncidentChanged
from overfly.model.events.index import FAILURES, type_of
from overfly.model.overruns import REPEAT_S
from overfly.runs.events import encode_event

OPERATOR_LOG = "overfly.log"
MAX_BYTES = 64_000_000
"""Past this size the log is renamed to end in `.1`, which replaces the previous such file."""


class OperatorLog:
    def __init__(self, path: Path, node: str, now: Callable[[], float]) -> None:
        self._path = path
        self._node = node
        self._now = now
        self._overran_s = -math.inf

    def append(self, event: str, fields: Mapping[str, Any]) -> None:
        """Append an event to the log, if it is of a kind that an operator should see."""
        if (kind := type_of(event, fields)) is None or kind.level is None:
            return
        if kind is Overrun:
            if not fields["jobs"] and self._now() < self._overran_s + REPEAT_S:
                return
            self._overran_s = self._now()
        if kind is IncidentChanged and FAILURES.get(fields["kind"], kind).level == "error":
            return  # The node has raised this alarm itself, and an operator is not to be called twice.
        if kind is FleetChanged:
            fields = {name: fields[name] for name in ("version", "from_s", "by")}
        head = {
            "time": datetime.now(UTC).isoformat(timespec="milliseconds"),
            "level": kind.level,
            "t": round(self._now(), 3),
            "node": self._node,
            "event": event,
        }
        # A node must not stop because this log cannot be written. Its event file has the same event.
        with suppress(OSError), self._path.open("ab", buffering=0) as file:
            file.write(encode_event(head | dict(fields)) + b"\n")
            if file.tell() > MAX_BYTES and os.path.samestat(os.fstat(file.fileno()), self._path.stat()):
                self._path.replace(f"{self._path}.1")
