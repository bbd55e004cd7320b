"""Holds what the clients of `fault_check.py` saw against the promises. It shares nothing with Overfly or its check.

All calls are timed on one clock, so their order is judged with no tolerance.
"""

import gzip
import json
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from itertools import combinations
from operator import itemgetter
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

CUT_S = 30
"""For a site to feel a fault: a quarter of a second of wall time."""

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


def answers_while_out(seen: list[Exchange], faults: list[Event]) -> Iterator[str]:
    """A site that is dead, frozen or cut off with a minority cannot be sure of anything."""
    begun_s = {(e["node"], e["at"]): e["t"] for e in faults if e["phase"] == "begin"}
    for end in (event for event in faults if event["phase"] == "end"):
        since_s, out = begun_s[end["node"], end["at"]] + CUT_S, end.get("nodes", [end["node"]])
        for call in seen:
            if (
                call.site in out
                and call.code not in (None, 503)
                and since_s < call.sent <= call.returned < end["t"]
            ):
                yield f"answered during its {end['kind']}: {call}"


def faults_without_load(seen: list[Exchange], faults: list[Event]) -> Iterator[str]:
    """A fault on a site tests admission only if new jobs still arrive, and on a slow host the faults fall behind."""
    first_sent_s = {call.key: call.sent for call in reversed(seen) if call.call == "submit"}
    last_s = max(first_sent_s.values(), default=-math.inf)
    if not faults:
        yield "not tested: no fault struck a site"
    for fault in faults:
        if fault["phase"] == "begin" and fault["t"] > last_s:
            yield (
                f"not tested under load: the {fault['kind']} of {fault['node']} struck at {fault['t']:.0f} s, "
                f"after the last new job was submitted at {last_s:.0f} s"
            )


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

    last = {(call.key, call.call, call.site): call for call in seen if call.client.startswith("sweep")}
    sites = {call.site for call in seen}
    faults = [event for event in events if event["event"] == "fault" and event["node"] in sites]
    problems += answers_while_out(seen, faults)
    problems += faults_without_load(seen, faults)
    tally = Counter[str]()
    for key, calls in by_key.items():
        if key not in known_s:
            problems += [f"{key}: refused, but seen: {call}" for call in calls if call.status][:1]
            tally["refused"] += 1
            continue
        is_lost = _lost_with_two_disks(key, events, faults, sites)
        unseen = is_lost and not any(call.sha256 for call in calls)
        found = [*wrong_answers(calls), *wrong_ending(key, jobs[key], calls, events, unseen=unseen)]
        tally.update({call.status for call in calls if call.status in ENDINGS})
        for kind in ("status", "product"):
            codes = [last[key, kind, site].code for site in sites if (key, kind, site) in last]
            if kind == "product" and is_lost and codes and 200 not in codes:
                tally["products lost with two disks"] += 1
            elif any(code != 200 for code in codes):
                found.append(f"at the end, with every site up, its {kind} gets {codes}")
        problems += [f"{key}: {problem}" for problem in found[:3]]
    tally["archived"] = sum(event["jobs"] for event in events if event["event"] == "archived")
    print(len(seen), "calls:", sorted(Counter(f"{call.call} {call.code}" for call in seen).items()))
    print(dict(tally), f"{len(problems)} problems", *problems[:30], sep="\n")
    return int(bool(problems))


def _lost_with_two_disks(key: str, events: list[Event], faults: list[Event], sites: set[str]) -> bool:
    """Products survive one lost disk. This one was on just two, and both lost it at the same moment."""
    wipes = [e for e in faults if e["kind"] in ("dropout", "rollback") and e["phase"] == "begin"]
    for pair in (pair for pair in combinations(wipes, 2) if pair[0]["at"] == pair[1]["at"]):
        lost_s = max(wipe["t"] for wipe in pair)
        own = sorted((e for e in events if e.get("job") == key and e["t"] <= lost_s), key=itemgetter("t"))
        latest = {e["node"]: e for e in own if e["event"] in ("stored", "released") and e["node"] in sites}
        stored_s = {site: e["t"] for site, e in latest.items() if e["event"] == "stored"}
        if stored_s.keys() == {wipe["node"] for wipe in pair}:
            return all(stored_s[w["node"]] > w["at"] - w.get("age_s", math.inf) - CUT_S for w in pair)
    return False


def _lines(path: Path) -> list[Event]:
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]
