"""Holds the clients' history against the promises. It shares no logic with Overfly.

All calls are timed on one clock, so their order is judged with no tolerance. No answer and 503 are never wrong here:
`trial.py` sees to it that they come to an end.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field, replace

ENDINGS = ("delivered", "failed", "cancelled")
RANK = {"accepted": 0, "capturing": 1, "processing": 2, "downlinking": 3} | dict.fromkeys(ENDINGS, 4)
UNSURE = (None, 503)
REVOKED_WITHIN_S = 1.0
"""As `docs/security.md` promises."""

CODES = {
    "submit": (200, 201, 409),
    "clash": (409,),
    "status": (200,),
    "history": (200,),
    "product": (200, 409),
    "cancel": (200, 409),
    "list": (200,),
    "add token": (201,),
    "revoke token": (200, 404),
    "use token": (200, 401),
}
"""Clients ask only about jobs that have been acknowledged, so 404 is never right for one."""


@dataclass
class Call:
    call: str
    key: str
    """A job's key, or the name on a token."""
    site: str
    round: int
    sent_s: float
    returned_s: float = math.inf
    code: int | None = None
    status: str | None = None
    reason: str | None = None
    facts: dict[str, str] = field(default_factory=dict)
    """What the answer says that must never change, such as the product's checksum."""
    listed: list[tuple[str, str]] | None = None
    """Keys and statuses, from a list that fitted on one page."""


def wrong_answers(history: list[Call]) -> Iterator[str]:
    """At most one complaint for each job or token, and one for the lists."""
    jobs, tokens = defaultdict[str, list[Call]](list), defaultdict[str, list[Call]](list)
    for call in history:
        if call.call != "list":
            (tokens if "token" in call.call else jobs)[call.key].append(call)
        for key, status in call.listed or ():
            jobs[key].append(replace(call, key=key, status=status, listed=None))
    acknowledged_s = {key: _first_s(c for c in calls if _acknowledges(c)) for key, calls in jobs.items()}
    for complaints in (
        *map(_wrong_about_job, jobs.values()),
        *map(_wrong_about_token, tokens.values()),
        _wrong_lists([call for call in history if call.call == "list"], acknowledged_s),
    ):
        if complaint := next(complaints, None):
            yield complaint


def _acknowledges(call: Call) -> bool:
    return call.call == "submit" and call.code in (200, 201)


def _first_s(calls: Iterable[Call]) -> float:
    return min((call.returned_s for call in calls), default=math.inf)


def _wrong_codes(calls: list[Call]) -> Iterator[str]:
    return (f"wrong code: {call}" for call in calls if call.code not in (*UNSURE, *CODES[call.call]))


def _changed_facts(calls: list[Call]) -> Iterator[str]:
    first: dict[str, str] = {}
    for call in calls:
        for name, value in call.facts.items():
            if first.setdefault(name, value) != value:
                yield f"its {name} changed from {first[name]}: {call}"


def _wrong_about_job(calls: list[Call]) -> Iterator[str]:
    yield from _wrong_codes(calls)
    acknowledged_s = _first_s(filter(_acknowledges, calls))
    shown = {call.status for call in calls if call.status}
    shown_s = {status: _first_s(call for call in calls if call.status == status) for status in shown}
    last_try = next((call for call in reversed(calls) if call.call == "submit"), None)
    if shown and acknowledged_s == math.inf and (last_try is None or last_try.code == 409):
        yield f"a job that was never admitted is shown: {next(call for call in calls if call.status)}"
    if shown - RANK.keys() or len(shown.intersection(ENDINGS)) > 1:
        yield f"its statuses are {sorted(shown)}: {calls[0].key}"
    if "cancelled" in shown and not any(call.call == "cancel" for call in calls):
        yield f"cancelled unasked: {calls[0].key}"
    admissions = [call for call in calls if call.code == 201]
    for call in calls:
        floor = max((RANK[status] for status in shown if shown_s[status] < call.sent_s), default=0)
        if call.code == 201 and (call is not admissions[0] or call.sent_s > acknowledged_s):
            yield f"admitted twice: {call}"
        if (call.call, call.code) == ("submit", 409) and call.sent_s > acknowledged_s:
            yield f"refused after it was admitted: {call}"
        if call.status and RANK[call.status] < floor:
            yield f"moved backward: {call}"
        if call.status == "failed" and call.call == "status" and not call.reason:
            yield f"failed with no reason: {call}"
        if (call.call, call.code) == ("product", 409) and shown_s.get("delivered", math.inf) < call.sent_s:
            yield f"delivered, but has no product: {call}"
        if (call.call, call.code) == ("cancel", 409) and "cancelled" in shown:
            yield f"cancelled, but said to have ended otherwise: {call}"
    yield from _changed_facts(calls)


def _wrong_about_token(calls: list[Call]) -> Iterator[str]:
    yield from _wrong_codes(calls)
    revocations = [call for call in calls if call.call == "revoke token"]
    asked_s = min((call.sent_s for call in revocations), default=math.inf)
    revoked_s = _first_s(call for call in revocations if call.code not in UNSURE)
    if revocations and revocations[0].code == 404:
        yield f"a token vanished: {revocations[0]}"
    for call in (call for call in calls if call.call == "use token"):
        if call.code == 401 and call.returned_s < asked_s:
            yield f"a good token was turned away: {call}"
        if call.code == 200 and call.sent_s > revoked_s + REVOKED_WITHIN_S:
            yield f"a revoked token was revived: {call}"
    yield from _changed_facts(calls)


def _wrong_lists(lists: list[Call], acknowledged_s: dict[str, float]) -> Iterator[str]:
    yield from _wrong_codes(lists)
    for call in lists:
        if call.listed is not None:
            keys = [key for key, _ in call.listed]
            missing = {key for key, time_s in acknowledged_s.items() if time_s < call.sent_s} - set(keys)
            if missing or len(keys) != len(set(keys)):
                yield f"a list repeats a job, or lacks {sorted(missing)[:5]}: {replace(call, listed=None)}"
