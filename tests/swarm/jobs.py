"""Generates small random workloads, with any DAG, repeated keys, invalid jobs and cancellations."""

from collections.abc import Sequence
from datetime import datetime, timedelta
from random import Random
from typing import Any

from overfly.workloads.workload import Submission

Json = dict[str, Any]
Place = tuple[float, float]
OPS = ("cloud_mask", "orthorectify", "mosaic", "change")
LONGEST_DEADLINE_S = 10 * 3600


def random_workload(rng: Random, span_s: float, loads: Sequence[int]) -> list[Submission]:
    """Return as many jobs as one of `loads` says, submitted within `span_s`."""
    bursts_s = [rng.uniform(0, span_s) for _ in range(2)]
    # Jobs that all image one place compete for the same satellites.
    hot_spot = _place(rng) if rng.random() < 0.4 else None

    lines: list[Submission] = []
    for number in range(rng.choice(loads)):
        at_s = round(rng.choice(bursts_s) if rng.random() < 0.4 else rng.uniform(0, span_s), 1)
        job = _job(rng, f"job-{number}", hot_spot)
        cancel_at_s = at_s + rng.choice((0, 5, 300, 1500, 4000)) if rng.random() < 0.12 else None
        lines.append(Submission(at_s, job, cancel_at_s))
        again_s = at_s + rng.choice((0, 1, 60, 3000))
        match rng.randrange(16):
            case 0 | 1:
                lines.append(Submission(again_s, job))
            case 2:
                lines.append(Submission(again_s, _job(rng, job["key"], hot_spot)))
            case 3:
                lines.append(Submission(again_s, _invalid(rng, job)))
    return sorted(lines, key=lambda line: line.at_s)


def random_surge(rng: Random, span_s: float) -> list[Submission]:
    """Return routine jobs with long deadlines that crowd one place, and urgent jobs there that come among them."""
    place, lines = _place(rng), []
    for number in range(rng.choice((16, 32, 60))):
        job, at_s = _job(rng, f"job-{number}", place), round(rng.uniform(0, span_s / 3), 1)
        if number % 4:
            job |= {"priority": "routine", "deadline_s": rng.choice((7200, 10800, 21600))}
        else:
            job, at_s = job | {"priority": "urgent"}, at_s + span_s / 6
        lines.append(Submission(at_s, job, at_s + rng.choice((5, 300, 1500)) if rng.random() < 0.1 else None))
    return sorted(lines, key=lambda line: line.at_s)


def random_queue(rng: Random, start_s: float) -> list[Submission]:
    """Return jobs of every kind for one place. Many wait for `start_s`, and urgent ones also come about then."""
    place, lines = _place(rng), []
    for number in range(rng.choice((16, 32, 60))):
        job, at_s = _job(rng, f"job-{number}", place), round(rng.uniform(0, start_s / 6), 1)
        job["deadline_s"] = rng.choice((10_800, 18_000, 21_600))
        if job.get("priority") and rng.random() < 0.6:
            at_s += rng.choice((0.7, 1)) * start_s
        elif rng.random() < 0.75:
            job["not_before_s"] = start_s - at_s
        cancel_at_s = at_s + rng.uniform(0, start_s) if rng.random() < 0.1 else None
        lines.append(Submission(at_s, job, cancel_at_s))
    return sorted(lines, key=lambda line: line.at_s)


def with_terms(rng: Random, workload: list[Submission], epoch: datetime) -> list[Submission]:
    """Return the workload with most of its jobs asking for daylight, a window, a view, little cloud or a late start."""
    changed: dict[int, Json] = {}
    for job in (line.job for line in workload):
        if isinstance(job, dict) and job["deadline_s"] > 0 and id(job) not in changed and rng.random() < 0.85:
            changed[id(job)] = _with_terms(rng, job, epoch)
    return [Submission(line.at_s, changed.get(id(line.job), line.job), line.cancel_at_s) for line in workload]


def _with_terms(rng: Random, job: Json, epoch: datetime) -> Json:
    terms: Json = {"max_off_nadir_deg": rng.choice((35, 48))} if rng.random() < 0.2 else {}
    has_limit = rng.random() < 0.6
    if has_limit or rng.random() < 0.3:
        terms["min_sun_elevation_deg"] = 10
    if rng.random() < 0.2:
        opens = epoch + timedelta(hours=rng.uniform(0, 6))
        terms["window"] = [opens.isoformat(), (opens + timedelta(hours=rng.choice((1, 4, 12)))).isoformat()]
    steps = []
    for step in job["steps"]:
        if step["op"] != "capture":
            steps.append(step)
        elif has_limit and rng.random() < 0.85:
            # The mask takes the capture's place in the graph.
            limit = {"id": f"raw-{step['id']}", "max_cloud_percent": rng.choice((5, 20, 60))}
            steps += [step | terms | limit, {"id": step["id"], "op": "cloud_mask", "inputs": [limit["id"]]}]
        else:
            steps.append(step | terms)
    return job | {
        "steps": steps,
        "start": rng.choice(("now", "when_possible", "when_possible", "when_possible")),
        "if_cloudy": rng.choice(("fail", "deliver_best")),
        "not_before_s": rng.choice((0, 0, 3 * 3600, 5 * 3600)),
        "deadline_s": rng.choice((job["deadline_s"], 21_600, LONGEST_DEADLINE_S)),
    }


def _place(rng: Random) -> Place:
    return rng.uniform(-62, 62), rng.uniform(-175, 175)


def _job(rng: Random, key: str, place: Place | None) -> Json:
    job: Json = {"key": key, "steps": _steps(rng, *(place or _place(rng)))}
    job["deadline_s"] = rng.choice((1800, 3000, 4500, 7200, 10800, 10800, 21600))
    if rng.random() < 0.2:
        job["priority"] = "urgent"
    if rng.random() < 0.1:
        job["not_before_s"] = rng.choice((60, 2000))
    return job


def _steps(rng: Random, lat: float, lon: float) -> list[Json]:
    """Return random steps. Each reads any earlier ones, so chains, diamonds and bare captures all occur."""
    steps: list[Json] = [
        {
            "id": f"cap{i}",
            "op": "capture",
            "lat": round(lat + rng.uniform(-2, 2), 2),
            "lon": round(lon + rng.uniform(-2, 2), 2),
            "size_mb": rng.choice((40, 300, 700, 1200)),
        }
        for i in range(rng.choice((1, 1, 2, 3)))
    ]
    unread = [step["id"] for step in steps]
    for i in range(rng.choice((0, 1, 3, 3, 6))):
        inputs = {rng.choice(unread if rng.random() < 0.7 else [step["id"] for step in steps])}
        if rng.random() < 0.25:
            inputs.add(rng.choice(steps)["id"])
        steps.append({"id": f"step{i}", "op": rng.choice(OPS), "inputs": sorted(inputs)})
        unread = [name for name in unread if name not in inputs] + [f"step{i}"]
    if len(unread) > 1:
        steps.append({"id": "join", "op": "mosaic", "inputs": unread})
    steps.append({"id": "out", "op": "downlink", "inputs": [steps[-1]["id"]]})
    rng.shuffle(steps)
    return steps


def _invalid(rng: Random, job: Json) -> object:
    loop = {"id": "loop", "op": "mosaic", "inputs": ["loop"]}
    other = {**job, "key": f"{job['key']}-bad"}
    return rng.choice(
        (job | {"deadline_s": -1}, other | {"steps": [*job["steps"], loop]}, other | {"steps": []}, "no job")
    )
