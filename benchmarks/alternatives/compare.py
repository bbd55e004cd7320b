"""Plays each alternative on the jobs of a record, and prints its latency beside Overfly's."""

import argparse
import hashlib
import math
import os
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from benchmarks.alternatives import cgr, planned, raw_down
from benchmarks.alternatives.network import MAX_LATENCY_S, Result, build_network
from benchmarks.alternatives.placement import Placer
from benchmarks.alternatives.tasking import Request, Tasking
from benchmarks.harness import add_fleet, minutes, print_table
from overfly.audit.events import Stored
from overfly.audit.job_log import gather_job_logs
from overfly.audit.record import read_record
from overfly.contacts.plan import ContactPlan
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job_format import parse_job
from overfly.workloads.workload import Submission, read_workload

DESIGNS = ("cgr", "cgr-planned", "raw", "raw-refusing")
CACHE = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "overfly" / "alternatives"
IN_TIME_S = 3 * 3600


def requests_of(workload: Sequence[Submission], fleet: Fleet) -> list[Request]:
    """Return a request for the first valid line of each key."""
    requests: dict[str, Request] = {}
    for line in workload:
        with suppress(InputError):
            job = parse_job(line.job, fleet)
            requests.setdefault(job.key, Request(line.at_s, job))
    if not requests:
        raise InputError("the workload has no valid job; check it against the fleet's ops")
    return list(requests.values())


def play(design: str, fleet: Fleet, requests: Sequence[Request]) -> Result:
    # These designs book no passes, so every antenna goes into their standing contact plan.
    fleet = replace(fleet, stations=tuple(replace(station, bookable=0) for station in fleet.stations))
    contacts = ContactPlan(fleet)
    end_s = max(request.start_s + max(request.job.deadline_s, MAX_LATENCY_S) for request in requests)
    tasking = Tasking(fleet, contacts, end_s)
    if design == "cgr":
        net = build_network(fleet, contacts, end_s, cgr.HOP_COST_S)
        return cgr.play(fleet, net, Placer(fleet, tasking, end_s).place, requests)
    if design == "cgr-planned":
        net = build_network(fleet, contacts, end_s, planned.HOP_COST_S)
        return cgr.play(fleet, net, planned.PlannedPlacer(fleet, contacts).place, requests)
    net = build_network(fleet, contacts, end_s, raw_down.HOP_COST_S)
    return raw_down.play(fleet, net, tasking, requests, refuse=design == "raw-refusing")


def recall(design: str, fleet: Fleet, requests: Sequence[Request], again: bool) -> Result:
    world = fleet.epoch, fleet.satellites, fleet.stations, fleet.satellite, fleet.crosslink, fleet.ground_link
    jobs = [(r.start_s, r.job.priority, r.job.deadline_s, r.job.steps) for r in requests]
    digest = hashlib.sha256(msgspec.msgpack.encode((world, fleet.ops, jobs))).hexdigest()[:16]
    path = CACHE / f"{digest}-{design}.msgpack"
    if again or not path.exists():
        result = play(design, fleet, requests)
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(msgspec.msgpack.encode(result))
    return msgspec.msgpack.decode(path.read_bytes(), type=Result)


def read_source(source: Path, fleet_path: Path) -> tuple[Fleet, list[Request], dict[str, Result]]:
    if not source.is_dir():
        fleet = load_fleet(fleet_path)
        return fleet, requests_of(read_workload(source), fleet), {}
    record = read_record(source)
    if record.faults:
        raise InputError(f"{source} is a run with faults, and the alternatives have none; name one without")
    fleet, logs = record.fleet, [log for log in gather_job_logs(record) if log.job]
    crossed = (piece for log in logs for piece in log.all(Stored) if piece.source)
    moved_mb = sum(piece.size_mb for piece in crossed if not fleet.is_station(str(piece.source)))
    overfly = Result([log.wait_s for log in logs], moved_mb)
    return fleet, requests_of(record.workload, fleet), {"overfly": overfly}


def row(design: str, result: Result) -> tuple[object, ...]:
    waits_s = result.waits_s
    in_time = sum(wait_s <= IN_TIME_S for wait_s in waits_s) / len(waits_s)
    return design, *minutes(waits_s), f"{in_time:.1%}", waits_s.count(math.inf), result.moved_mb / 1e6


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("sources", type=Path, nargs="+", metavar="RECORD")
    add_fleet(parser)
    parser.add_argument("--only", choices=DESIGNS, action="append")
    parser.add_argument("--again", action="store_true")
    parser.add_argument("--plot", type=Path, help="an .svg or .png to draw")


def run(args: argparse.Namespace) -> bool:
    panels = {}
    for source in args.sources:
        fleet, requests, results = read_source(source, args.fleet)
        results |= {design: recall(design, fleet, requests, args.again) for design in args.only or DESIGNS}
        title = f"{len(requests):,} jobs in {math.ceil(requests[-1].at_s / 3600)} hours"
        print(f"\n{title}")
        header = ("latency, min", "p50", "p95", "p99", "within 3 h", "undelivered", "moved TB")
        print_table(header, [row(design, result) for design, result in results.items()])
        panels[title] = {design: result.waits_s for design, result in results.items()}
    if args.plot:
        from benchmarks.alternatives.plot import draw

        draw(panels, args.plot)
    return True
