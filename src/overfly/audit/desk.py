"""Adds the order desk's jobs to a record, from the calls that the sites have logged for it.

Each becomes a further line of the workload, so the rules hold it as they do any job. No client follows it, so it need
not be fetched, and the summary leaves it out. A try that was refused has made no job, and is dropped.
"""

from collections.abc import Sequence
from typing import NamedTuple

from overfly.audit.events import Call, DeskAnswered, DeskAsks
from overfly.audit.tolerance import SKEW_S
from overfly.workloads.workload import Submission

_REFUSED = {"submit": (403, 409, 422, 429), "cancel": (403, 429)}


class DeskCalls(NamedTuple):
    lines: list[Submission]
    calls: list[Call]


def desk_calls(events: Sequence[DeskAsks | DeskAnswered], first_line: int, end_s: float) -> DeskCalls:
    """Pair the `events`, which are in order of time. A call with no answer may have taken effect until `end_s`."""
    answers: dict[tuple[str, str], list[DeskAnswered]] = {}
    for event in events:
        if isinstance(event, DeskAnswered):
            answers.setdefault((event.node, event.job), []).append(event)
    found = DeskCalls([], [])
    for asks in (event for event in events if isinstance(event, DeskAsks)):
        call = Call("desk", asks.call, asks.t, end_s, key=asks.job, site=asks.node)
        later = answers.get((asks.node, asks.job), [])
        if answer := next((it for it in later if abs(it.asked_s - asks.t) <= SKEW_S), None):
            later.remove(answer)
            call.returned, call.code = answer.t, answer.code
        if call.code in _REFUSED[asks.call]:
            continue
        if asks.call == "submit":
            call.line = first_line + len(found.lines)
            found.lines.append(Submission(asks.t, asks.definition))
        found.calls.append(call)
    return found
