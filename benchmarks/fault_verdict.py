"""Holds what the clients of `fault_check.py` saw against the promises. It shares nothing with Overfly or its check.

    python -m benchmarks.fault_verdict OUT

All calls are timed on one clock, so their order is judged with no tolerance.
"""

import gzip
import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

ENDINGS = ("delivered", "failed", "cancelled")
RANK = {"accepted": 0, "capturing": 1, "processing": 2, "downlinking": 3} | dict.fromkeys(ENDINGS, 4)
CODES = {
    "submit": (200, 201, 409),
    "clash": (409,),
    "status": (200,),
    "list": (200,),
    "product": (200, 409),
    "cancel": (200, 409),
}
"""Only a submission is sent before the job is acknowledged, so 404 is never right."""

Event = dict[str, Any]


@dataclass
class Exchange:
    client: str
    call: str
    key: str
    site: str
    sent: float
    sent_wall_s: float
    returned: float = 0
    returned_wall_s: float = 0
    code: int | None = None
    status: str | None = None
    reason: str | None = None
    sha256: str | None = None
    listed: list[tuple[str, str]] = field(default_factory=list)
    whole: bool = False


def wrong_answers(calls: list[Exchange]) -> Iterator[str]:
    """Promises 1, 3 and 4, for one job that was acknowledged."""
    shown = [replace(call, status="delivered") if call.sha256 else call for call in calls]
    first_s = {
        c.status: c.returned_wall_s for c in sorted(shown, key=lambda c: -c.returned_wall_s) if c.status
    }
    endings = [status for status in first_s if status in ENDINGS]
    if len(endings) != 1:
        yield f"its endings are {endings}"
    if sum(call.code == 201 for call in calls) > 1:
        yield "admitted twice"
    if len({call.sha256 for call in calls if call.sha256}) > 1:
        yield "two products"
    if "cancelled" in endings and not any(call.call == "cancel" for call in calls):
        yield "cancelled unasked"
    for call in shown:
        floor = max((RANK[s] for s, time_s in first_s.items() if time_s < call.sent_wall_s), default=-1)
        if call.status and RANK[call.status] < floor:
            yield f"moved backward: {call}"
        if call.status == "failed" and call.call != "list" and not call.reason:
            yield f"failed with no reason: {call}"
        if (call.call, call.code) == ("submit", 409) and floor >= 0:
            yield f"refused after it was admitted: {call}"
        if (call.call, call.code) == ("product", 409) and floor == 4 and endings == ["delivered"]:
            yield f"delivered, with no product: {call}"
        if (
            call.call == "cancel"
            and call.code in (200, 409)
            and (call.code == 200) != ("cancelled" in endings)
        ):
            yield f"ended as {endings}: {call}"


def wrong_ending(
    key: str, job: Event, calls: list[Exchange], events: list[Event], *, unseen: bool
) -> Iterator[str]:
    """Promises 3 and 5, from the nodes' events."""
    own = [event for event in events if event.get("job") == key]
    delivered = [event for event in own if event["event"] == "delivered"]
    if not unseen and {e["sha256"] for e in delivered} != {call.sha256 for call in calls if call.sha256}:
        yield "what was fetched is not what was delivered"
    due_s = min(call.sent for call in calls) + job.get("deadline_s", 10_800)
    late = bool(delivered) and min(event["t"] for event in delivered) > due_s
    if late or any(call.status == "failed" for call in calls):
        struck = {n for e in events if e["event"] == "fault" for n in e.get("nodes", [e["node"]])}
        blamed = {n for e in events if e["event"] == "failure" and key in e["jobs"] for n in e["about"]}
        if not struck & blamed:
            yield "late or failed, and no failure names it and a faulty node"


def judge(out: Path) -> int:
    seen = [Exchange(**line) for line in _lines(out / "exchanges.jsonl")]
    events = [event for path in (out / "events").iterdir() for event in _lines(path)]
    with gzip.open(out / "workload.jsonl.gz") as workload:
        jobs = {line["job"]["key"]: line["job"] for line in map(json.loads, workload)}
    problems = [f"wrong code: {call}" for call in seen if call.code not in (None, 503, *CODES[call.call])]
    by_key, known_s = defaultdict(list), dict[str, float]()
    for call in seen:
        for key, status in call.listed:
            by_key[key].append(replace(call, key=key, status=status, listed=[]))
        if call.call != "list":
            by_key[call.key].append(call)
        if call.call == "submit" and call.code in (200, 201):
            known_s[call.key] = min(call.returned_wall_s, known_s.get(call.key, math.inf))
    for call in (call for call in seen if call.whole):
        keys = [key for key, _ in call.listed]
        missing = {key for key, time_s in known_s.items() if time_s < call.sent_wall_s} - set(keys)
        if missing or len(keys) != len(set(keys)):
            problems.append(f"the list of {call.site} at {call.sent:.0f} s repeats a job, or lacks {missing}")

    # Products survive one lost disk, not two at once.
    losses = Counter(
        e["at"] for e in events if e.get("kind") in ("dropout", "rollback") and _at_site(e, seen)
    )
    two_lost_s = min((at_s for at_s, count in losses.items() if count > 1), default=math.inf)
    tally = Counter[str]()
    for key, calls in by_key.items():
        if key not in known_s:
            problems += [f"{key}: refused, but seen: {call}" for call in calls if call.status][:1]
            tally["refused"] += 1
            continue
        unseen = _lost_before_anyone_asked(key, calls, events, two_lost_s)
        found = [*wrong_answers(calls), *wrong_ending(key, jobs[key], calls, events, unseen=unseen)]
        tally.update({call.status for call in calls if call.status in ENDINGS})
        fetches = [call for call in calls if call.call == "product" and call.client.startswith("sweep")]
        if fetches and not any(call.sha256 for call in fetches[-5:]):
            last_s = max((call.returned for call in calls if call.sha256), default=0)
            tally["products lost with two disks"] += 1
            too_early = last_s < two_lost_s - 3600 and not unseen
            if too_early or any(e["t"] > two_lost_s + 600 for e in _deliveries(key, events)):
                found.append(f"its product was last seen at {last_s:.0f} s")
        problems += [f"{key}: {problem}" for problem in found[:3]]
    tally["archived"] = sum(event["jobs"] for event in events if event["event"] == "archived")
    print(len(seen), "calls:", sorted(Counter(f"{call.call} {call.code}" for call in seen).items()))
    print(dict(tally), f"{len(problems)} problems", *problems[:30], sep="\n")
    return int(bool(problems))


def _lost_before_anyone_asked(key: str, calls: list[Exchange], events: list[Event], lost_s: float) -> bool:
    """It was delivered within the hour, to just the two sites whose disks then went together."""
    if any(call.sha256 or (call.call == "product" and call.sent < lost_s) for call in calls):
        return False
    sites = {call.site for call in calls}
    holders = {e["node"] for e in events if e["event"] == "stored" and e["job"] == key} & sites
    struck = {e["node"] for e in events if e["event"] == "fault" and e["at"] == lost_s} & sites
    in_time = any(lost_s - 3600 < e["t"] < lost_s for e in _deliveries(key, events))
    return in_time and len(holders) == 2 and holders == struck


def _at_site(event: Event, seen: list[Exchange]) -> bool:
    return event.get("phase") == "begin" and any(call.site == event["node"] for call in seen)


def _deliveries(key: str, events: list[Event]) -> list[Event]:
    return [event for event in events if event["event"] == "delivered" and event["job"] == key][:1]


def _lines(path: Path) -> list[Event]:
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


if __name__ == "__main__":
    sys.exit(judge(Path(sys.argv[1])))
