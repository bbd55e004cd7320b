"""An account in plain words. Times are minutes since the job's start, which is what an analyst counts."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

from overfly.reports.account import PART_WORDS, Account
from overfly.reports.units import minutes

_BAR = 30
_BRIEF_SETBACKS = 6
"""How many are told at the start and at the end of a long list."""
_BRIEF_WAYS = 2
"""How many of an output's ways are told, unless all are asked for."""


def tell(account: Account, *, in_full: bool = False) -> str:
    planned = account.basis == "plan"
    ended = account.ended_s is not None
    sections: dict[str, list[tuple[str, ...]]] = {
        "Where the time went" if ended else "Where the time should go": _time(account),
        "What set it back": _setbacks(account, in_full),
        "Where each step ran" if ended else "Where each step runs": _steps(account),
        f"Which way its data {'was booked to go' if planned else 'went'}": list(_ways(account, in_full)),
    }
    paragraphs = ["\n".join(_opening(account))]
    paragraphs += ["\n".join([title, *_aligned(rows)]) for title, rows in sections.items() if rows]
    if account.executions or account.setbacks:
        source = "\nThis is the latest plan and the reports on it, without detours." if planned else ""
        paragraphs.append(
            f"Times are minutes since its start, mission second {account.start_s:,.0f}.{source}"
        )
    return "\n\n".join(paragraphs)


def _opening(account: Account) -> Iterator[str]:
    key, reason = account.key, f": {account.reason.rstrip('.')}." if account.reason else "."
    end_s = account.expected_s if account.ended_s is None else account.ended_s
    took = minutes(max(0.0, (end_s or 0) - account.start_s))
    margin = ""
    if end_s is not None and account.due_s is not None:
        margin = f"{minutes(abs(account.due_s - end_s))} {'after' if account.late else 'before'} its deadline"
    match account.outcome:
        case "refused":
            yield f"{key} was refused{reason} Nothing was booked, and the key stayed free."
        case "invalid":
            yield f"{key} was not a valid job{reason}"
        case "unanswered":
            yield f"No control site answered the submission of {key}, and nothing shows that it was admitted."
        case "failed":
            yield f"{key} failed after {took}{reason}"
        case "cancelled":
            yield f"{key} was cancelled after {took}, at a client's request."
        case "delivered":
            yield f"{key} was delivered {'late, ' if account.late else ''}in {took}, {margin}."
        case status if end_s is None:
            yield f"{key} was still under way ({status}) when the record ended."
        case status:
            yield f"{key} is under way ({status}). It should take {took}, and arrive {margin}."
    if account.late:
        yield _why_late(account)
    if account.spent_s:
        part = max(account.spent_s, key=account.spent_s.__getitem__)
        yield f"The largest part of the wait: {PART_WORDS[part]}."


def _why_late(account: Account) -> str:
    if account.reason:
        return f"It was set back: {account.reason}."
    if not account.setbacks:
        return "No failure names it, which breaks a promise."
    # The first plan already went round most faults that were there before the job.
    since = (setback for setback in account.setbacks if setback.at_s >= account.start_s)
    first = next(since, account.setbacks[0])
    more = f" That was one of {len(account.setbacks)} things, listed below." if account.setbacks[1:] else ""
    return f"It was set back: {first.what}.{more}"


def _time(account: Account) -> list[tuple[str, ...]]:
    wait_s = sum(account.spent_s.values())
    return [
        (
            f"{spent_s / 60:6.1f} min",
            f"{spent_s / wait_s:4.0%}",
            PART_WORDS[part],
            "#" * round(_BAR * spent_s / wait_s),
        )
        for part, spent_s in account.spent_s.items()
        if spent_s >= 3
    ]


def _setbacks(account: Account, in_full: bool) -> list[tuple[str, ...]]:
    rows: list[tuple[str, ...]] = [(_at(account, setback.at_s), setback.what) for setback in account.setbacks]
    if not in_full and len(rows) > 2 * _BRIEF_SETBACKS + 1:
        between = slice(_BRIEF_SETBACKS, -_BRIEF_SETBACKS)
        rows[between] = [("", f"... and {len(rows[between])} more (--full lists them)")]
    return rows


def _steps(account: Account) -> list[tuple[str, ...]]:
    return [
        (
            f"{_at(account, run.start_s)} to {_at(account, run.end_s)}",
            _output(run.step, run.attempt),
            run.op,
            f"on {run.node}",
            run.note and f"({run.note})",
        )
        for run in account.executions
    ]


def _ways(account: Account, in_full: bool) -> Iterator[tuple[str, ...]]:
    by_output = defaultdict(list)
    for journey in account.journeys:
        by_output[_output(journey.step, journey.attempt)].append(journey)
    for output, journeys in by_output.items():
        earlier = [] if in_full or len(journeys) <= _BRIEF_WAYS + 1 else journeys[:-_BRIEF_WAYS]
        rows = [(j.arrival_s, j.size_mb, " > ".join(j.path)) for j in journeys[len(earlier) :]]
        if earlier:
            ways = f"by {len(earlier)} other ways (--full lists them)"
            rows.insert(0, (earlier[-1].arrival_s, sum(j.size_mb for j in earlier), ways))
        for arrival_s, size_mb, way in rows:
            yield f"by {_at(account, arrival_s)}", output, f"{size_mb:7,.0f} MB", way


def _aligned(rows: Sequence[tuple[str, ...]]) -> list[str]:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    return ["  " + "  ".join(map(str.ljust, row, widths)).rstrip() for row in rows]


def _output(step: str, attempt: int) -> str:
    return step if attempt == 1 else f"{step} (attempt {attempt})"


def _at(account: Account, time_s: float) -> str:
    return f"{(time_s - account.start_s) / 60:6.1f}"
