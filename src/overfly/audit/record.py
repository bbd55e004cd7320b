"""Reads a run's record into memory, with its events grouped by job. No rule is applied here."""

import csv
import gc
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cache, partial
from itertools import islice
from operator import attrgetter
from pathlib import Path
from typing import Any

import msgspec
from msgspec import UNSET, Struct, UnsetType

from overfly.audit.desk import desk_calls
from overfly.audit.events import (
    Abandoned,
    Call,
    Cancelled,
    ClockAhead,
    Computed,
    Defined,
    DeskAnswered,
    DeskAsks,
    Disturbance,
    Elected,
    Event,
    Expired,
    Failure,
    Fault,
    FleetChanged,
    FleetHeard,
    Incident,
    JobEvent,
    PassesDenied,
    Pooled,
    ProductDeleted,
    RemovalAsked,
    RemovalFound,
    Started,
    read_calls,
    read_events,
    read_lines,
)
from overfly.audit.job_events import JobEvents
from overfly.audit.others import others_calls
from overfly.audit.pooled import PooledRun, as_run
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.roster import RosterChange
from overfly.model.fleets.variation import EXACT, Variation
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.jobs.job_format import key_of
from overfly.processes.parallel import side_by_side
from overfly.workloads import faults
from overfly.workloads.changes import read_changes, versions_of
from overfly.workloads.workload import Submission, read_workload

PORTION_BYTES = 40_000_000
_EVENTS_AT_ONCE = 400_000


class Contact(Struct, frozen=True, gc=False):
    a: str
    b: str
    start_s: float
    end_s: float
    mbps: float
    control_mb: float
    added_s: float | None = None
    """When the ground decided on the contact, if it is not in the standing plan."""
    is_hail: bool = False

    def __str__(self) -> str:
        return f"{'hail' if self.is_hail else 'contact'} {self.a} - {self.b} ({self.start_s:.1f} to {self.end_s:.1f} s)"


class Summary(Struct, frozen=True):
    """The contents of `summary.json`, which is the run's own report of its figures."""

    jobs: int
    admitted: int
    refused: int
    delivered: int
    failed: int
    late: int
    wait_p50_s: float | None
    wait_p95_s: float | None
    wait_p99_s: float | None
    plan_ms_p50: float | None
    plan_ms_p99: float | None
    speed: float
    wall_s: float
    cpu_s: float
    peak_memory_mb: float
    first_preview_p50_s: float | UnsetType | None = UNSET
    first_preview_p95_s: float | UnsetType | None = UNSET
    """A run in which no job asks for previews need not have these two."""
    simulated: bool = False
    hosts: int = 1
    stand_ins: tuple[str, ...] = ()
    """The operations that had no plug-in installed during the run, and were replaced by a built-in one."""


@dataclass(kw_only=True)
class Events:
    """The events of some files, by kind."""

    job_events: JobEvents = field(default_factory=JobEvents)
    starts: list[Started] = field(default_factory=list)
    elections: list[Elected] = field(default_factory=list)
    failures: list[Failure] = field(default_factory=list)
    incidents: list[Incident] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    disturbances: list[Disturbance] = field(default_factory=list)
    commits: list[FleetChanged] = field(default_factory=list)
    versions_heard: list[FleetHeard] = field(default_factory=list)
    denials: list[PassesDenied] = field(default_factory=list)
    pooled: list[Pooled] = field(default_factory=list)
    desk: list[DeskAsks | DeskAnswered] = field(default_factory=list)
    others: list[Defined | Cancelled] = field(default_factory=list)
    leads: list[ClockAhead] = field(default_factory=list)
    removals: list[RemovalAsked] = field(default_factory=list)
    removals_found: list[RemovalFound] = field(default_factory=list)
    """The removals that have reached the job records, whether a site has written or read them."""
    steps_at: dict[str, list[tuple[float, float]]] = field(default_factory=dict)
    """The start and end of each processing step that each node has run, whether or not to its end."""
    end_s: float = 0.0
    """The time of the last event or call."""

    def add(self, events: Sequence[Event]) -> None:
        of_jobs = []
        for event in events:
            if isinstance(event, JobEvent):
                of_jobs.append(event)
                if type(event) is Computed:
                    self.steps_at.setdefault(event.node, []).append((event.start, event.t))
                elif type(event) is Abandoned and not event.is_capture:
                    self.steps_at.setdefault(event.node, []).append((event.start, min(event.end, event.t)))
            elif isinstance(event, Started):
                self.starts.append(event)
            elif isinstance(event, Elected):
                self.elections.append(event)
            elif isinstance(event, FleetChanged):
                self.commits.append(event)
            elif isinstance(event, FleetHeard):
                self.versions_heard.append(event)
            elif isinstance(event, ProductDeleted):
                self.removals_found.append(RemovalFound(event.t, event.node, jobs=(event.job,)))
            elif isinstance(event, Expired):
                self.removals_found.append(RemovalFound(event.t, event.node, before_s=event.products_s))
            elif isinstance(event, RemovalFound):
                self.removals_found.append(event)
            elif isinstance(event, Disturbance):
                self.disturbances.append(event)
            elif isinstance(event, RemovalAsked):
                self.removals.append(event)
            elif isinstance(event, PassesDenied):
                self.denials.append(event)
            elif isinstance(event, Pooled):
                self.pooled.append(event)
            elif isinstance(event, DeskAsks | DeskAnswered):
                self.desk.append(event)
            elif isinstance(event, Defined | Cancelled):
                self.others.append(event)
            elif isinstance(event, ClockAhead):
                self.leads.append(event)
            elif isinstance(event, Failure):
                self.failures.append(event)
            elif isinstance(event, Incident):
                self.incidents.append(event)
            else:
                self.faults.append(event)
        self.job_events.add(of_jobs)
        self.end_s = max(self.end_s, *map(attrgetter("t"), events))

    def extend(self, later: "Events") -> None:
        self.job_events.extend(later.job_events)
        for ours, theirs in zip(self._of_the_fleet(), later._of_the_fleet(), strict=True):
            ours.extend(theirs)
        for node, steps in later.steps_at.items():
            self.steps_at.setdefault(node, []).extend(steps)
        self.end_s = max(self.end_s, later.end_s)

    def sort(self) -> None:
        for events in self._of_the_fleet():
            events.sort(key=attrgetter("t"))
        for steps in self.steps_at.values():
            steps.sort()

    def _of_the_fleet(self) -> list[list[Any]]:
        return [
            self.starts,
            self.elections,
            self.failures,
            self.incidents,
            self.faults,
            self.commits,
            self.versions_heard,
            self.disturbances,
            self.removals,
            self.removals_found,
            self.denials,
            self.pooled,
            self.desk,
            self.others,
            self.leads,
        ]

    @property
    def greatest_lead(self) -> ClockAhead | None:
        return max(self.leads, key=attrgetter("lead_s"), default=None)


@dataclass
class Record(Events):
    fleet: Fleet
    """It has the nodes of all versions."""
    summary: Summary
    workload: list[Submission]
    scheduled_faults: list[faults.Fault] | None
    contacts: list[Contact]
    calls: list[Call]
    variation: Variation = EXACT
    unanswered: list[Contact] = field(default_factory=list)
    """The contacts for which only the satellite `a` pointed."""
    unheard: list[Contact] = field(default_factory=list)
    """The contacts that were added to the standing plan, and for which `a` did not point."""
    versions: tuple[FleetVersion, ...] = ()
    """Every version of the fleet but the first. The world follows them, whether or not they were committed."""
    pooled_run: PooledRun = field(default_factory=PooledRun)
    """It is empty unless the run had `--pool`. The `workload` and the `calls` then have the cells too."""
    unfollowed: frozenset[str] = frozenset()
    """The keys of the jobs of the order desk and of other clients. The `workload` and the `calls` have those too."""


@contextmanager
def gc_paused() -> Iterator[None]:
    """Pause garbage collection while a record is in use. It has millions of objects, and no cycles among them."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


def read_record(folder: Path, only: str | None = None) -> Record:
    """Read the record in `folder`. Every list is sorted by time, and a node's simultaneous events keep their order.

    `only` names the one job that is wanted: contacts and most other events are then left out.
    """
    if not (folder / "events").is_dir():
        raise InputError(f"{folder} is not a record: it has no events/. Name the --out folder of a run.")
    fleet = load_fleet(_required(folder, "fleet.toml"))
    faults_path = _find(folder, "faults.jsonl")
    calls = read_calls(_required(folder, "history.jsonl"))
    submitted = read_workload(submitted_path) if (submitted_path := _find(folder, "submitted.jsonl")) else []
    cell_calls = read_calls(path) if (path := _find(folder, "cell_history.jsonl")) else []
    asked = {call.key for call in calls + cell_calls}
    keys = {key_of(line.job) for line in submitted}
    calls += (call for call in cell_calls if call.key in keys)  # A cell that was refused has not run.
    record = Record(
        fleet,
        _read_summary(_required(folder, "summary.json")),
        read_workload(_required(folder, "workload.jsonl")),
        None,
        [],
        sorted(calls, key=lambda call: call.sent),
        faults.read_variation(faults_path or _find(folder, "variation.jsonl")),
    )
    record.end_s = max((call.returned for call in record.calls), default=0.0)
    paths = sorted([*folder.glob("events/*.jsonl"), *folder.glob("events/*.jsonl.gz")])
    for events in side_by_side([partial(_read_events, some, only) for some in _in_portions(paths)]):
        record.extend(events)
    record.sort()
    if submitted_path:
        record.workload, record.pooled_run = as_run(record.workload, submitted, calls, record.pooled)
    _add_unfollowed(record, asked)
    almanac = Almanac(_read_versions(folder, record))
    almanac.settle(
        {event.version: event.settled_s for event in record.commits if event.settled_s is not None}
    )
    record.versions, record.fleet = almanac.versions, almanac.roster(fleet)
    record.scheduled_faults = faults.read_faults(faults_path, record.fleet) if faults_path else None
    if only is None:
        record.contacts = _read_contacts(_required(folder, "contacts.csv"), record.fleet)
    if only is None and (unanswered_path := _find(folder, "unanswered.csv")):
        record.unanswered = _read_contacts(unanswered_path, record.fleet)
    if only is None and (unheard_path := _find(folder, "unheard.csv")):
        record.unheard = _read_contacts(unheard_path, record.fleet)
    return record


def _add_unfollowed(record: Record, asked: set[str | None]) -> None:
    """Add the lines and calls of the jobs that no client of the run has `asked` for."""
    played = {key_of(line.job) for line in record.workload}
    desk = desk_calls(record.desk, len(record.workload), record.end_s)
    known = asked | played | {event.job for event in record.desk if isinstance(event, DeskAsks)}
    others = others_calls(record.others, known, len(record.workload) + len(desk.lines), record.end_s)
    lines = desk.lines + others.lines
    record.unfollowed = frozenset(key_of(line.job) or "" for line in lines) - played
    record.workload += lines
    record.calls = sorted(record.calls + desk.calls + others.calls, key=attrgetter("sent"))


def _in_portions(paths: list[Path]) -> list[list[Path]]:
    """Divide files, in their order, into portions that are each worth a process."""
    portions: defaultdict[int, list[Path]] = defaultdict(list)
    before_bytes = 0
    for path in paths:
        portions[before_bytes // PORTION_BYTES].append(path)
        before_bytes += path.lstat().st_size
    return list(portions.values())


def _read_events(paths: list[Path], only: str | None) -> Events:
    events, unread = Events(), (event for path in paths for event in read_events(path, only))
    while some := list(islice(unread, _EVENTS_AT_ONCE)):
        events.add(some)
    return events


def _read_versions(folder: Path, record: Record) -> tuple[FleetVersion, ...]:
    """Return the versions by the run's change file, or without one by what ground control has logged."""
    if path := _find(folder, "changes.jsonl"):
        return versions_of(read_changes(path, record.fleet))
    almanac = Almanac()
    for number, event in sorted({event.version: event for event in record.commits}.items()):
        if event.orbits or event.nodes or event.by:
            version = FleetVersion.from_log(msgspec.structs.asdict(event))
        else:
            fleet = load_fleet(_required(folder, f"fleets/{number}/fleet.toml"))
            draft = FleetVersion.of(0, 0, event.from_s, fleet.satellites, nodes=RosterChange.listing(fleet))
            version = almanac.next_version(record.fleet, draft, event.at_s)
        almanac.hear([version])
    return almanac.versions


def _find(folder: Path, name: str) -> Path | None:
    return next((path for path in (folder / name, folder / f"{name}.gz") if path.is_file()), None)


def _required(folder: Path, name: str) -> Path:
    path = _find(folder, name)
    if path is None:
        raise InputError(f"{folder} has no {name}. Only the record of a run that has ended can be read.")
    return path


def _read_summary(path: Path) -> Summary:
    try:
        summary = msgspec.json.decode(b"".join(read_lines(path)), type=Summary)
    except UNDECODABLE as error:
        raise InputError(f"{path}: {error}. It must have the fields that a run writes.") from None
    if summary.speed <= 0 and not summary.simulated:
        raise InputError(f"{path}: speed is {summary.speed}. It must be positive.")
    return summary


def _read_contacts(path: Path, fleet: Fleet) -> list[Contact]:
    rows = csv.DictReader(line.decode(errors="replace") for line in read_lines(path))
    # Millions of contacts have few different times and rates, and every process that reads them gets a copy.
    contacts, number = [], cache(float)
    for row in rows:
        try:
            numbers = [number(row[name]) for name in ("start_s", "end_s", "mbps")]
            numbers.append(number(row.get("control_mb") or 0))
            start_s, end_s, mbps, control_mb = numbers
            added_s = float(row["added_s"]) if row.get("added_s") else None
            is_hail = {"": False, "0": False, "1": True}[row.get("hail") or ""]
            a, b = (fleet.names[fleet.index[row[end]]] for end in "ab")
            if not (all(map(math.isfinite, (*numbers, added_s or 0))) and start_s < end_s and mbps > 0):
                raise ValueError
        except (KeyError, TypeError, ValueError):
            raise InputError(
                f"{path}, line {rows.line_num}: not a contact. Under the header a,b,start_s,end_s,mbps a row "
                "needs two nodes of the fleet, a start before its end, and a positive rate. An `added_s` is a time, "
                "and `hail` is 0 or 1."
            ) from None
        contacts.append(Contact(a, b, start_s, end_s, mbps, control_mb, added_s, is_hail))
    return sorted(contacts, key=lambda contact: contact.start_s)
