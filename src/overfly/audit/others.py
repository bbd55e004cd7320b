"""Adds to a record the jobs of clients that have kept no history, from what the leader has logged of them.

Each becomes a further line of the workload, as the desk's jobs do. The calls are those that the events imply.
"""

from collections.abc import Container

from overfly.audit.desk import DeskCalls
from overfly.audit.events import Call, Cancelled, Defined
from overfly.workloads.workload import Submission


def others_calls(
    events: list[Defined | Cancelled], known: Container[str | None], first_line: int, end_s: float
) -> DeskCalls:
    """Return the lines and calls of the jobs that are not `known`. The `events` are in order of time.

    A job is defined before it is written, so the last definition of a key is the one that can have been admitted.
    """
    found = DeskCalls([], [])
    defined = {event.job: event for event in events if isinstance(event, Defined) and event.job not in known}
    for key, event in defined.items():
        line = first_line + len(found.lines)
        found.lines.append(Submission(event.submitted_s, event.definition))
        found.calls.append(Call("other", "submit", event.submitted_s, end_s, key=key, line=line))
    for cancelled in events:
        if isinstance(cancelled, Cancelled) and cancelled.job in defined:
            found.calls.append(Call("other", "cancel", cancelled.t, cancelled.t, 200, cancelled.job))
    return found
