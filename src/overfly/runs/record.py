"""Writes the record of a run: the folder with its event logs, client history, contacts and summary.

No node ever reads the record. It includes a copy of the run's input files, so the run can be checked or repeated from
this folder alone.
"""

import heapq
import json
import math
import shutil
import tempfile
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain
from operator import itemgetter
from pathlib import Path
from typing import Any

import msgspec

from overfly.contacts.plan import ContactPlan
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import FIRST_VERSION, Almanac, FleetVersion
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import copy_fleet, load_fleet
from overfly.runs.events import EventLog, read_events
from overfly.runs.history import HistoryEntry
from overfly.runs.summary import EVENTS, Cost, Summary, summarize
from overfly.workloads.changes import FleetChange, read_changes
from overfly.workloads.faults import Fault
from overfly.workloads.lines import read_json_lines, read_plain, write_plain, write_timed
from overfly.workloads.workload import Submission, read_workload, write_workload

FLEET = "fleet.toml"
WORKLOAD = "workload.jsonl.gz"
FAULTS = "faults.jsonl"
CHANGES = "changes.jsonl"
VERSIONS_FOLDER = "fleets"
VARIATION = "variation.jsonl"
"""The `vary` line of a run whose record has no fault file."""
HISTORY = "history.jsonl"
SUBMITTED = "submitted.jsonl"
CELL_HISTORY = "cell_history.jsonl"
"""With `--pool`, the workload of the jobs that ground control ran, and the pool's calls about the cells."""
CONTACTS = "contacts.csv"
UNANSWERED = "unanswered.csv"
"""The contacts for which a satellite pointed and its peer did not. They carried nothing, but that satellite paid."""
UNHEARD = "unheard.csv"
"""The contacts that were added to the standing plan, and for which the node `a` did not point."""
SUMMARY = "summary.json"
EVENTS_FOLDER = "events"

_ON_CONTACTS = (
    "pointed",
    "link_cancelled",
    "link_resumed",
    "hailed",
    "started",
    "fleet_changed",
    "fleet_heard",
)

_Row = tuple[str, str, float, float, float]
"""A contact's two nodes, its start and end times, and its rate in Mbit/s."""


class Record:
    def __init__(self, folder: Path, *, buffered: bool = False) -> None:
        """Open the existing record in `folder` for writing.

        With `buffered`, writes to the client history are faster, but the last ones are lost if the process is killed.
        """
        self.folder = folder
        self._logs: dict[str, EventLog] = {}
        self._history = (folder / HISTORY).open("ab", buffering=-1 if buffered else 0)

    @classmethod
    def create(
        cls,
        out: Path,
        fleet_path: Path,
        workload_path: Path,
        faults_path: Path | None,
        changes: Sequence[FleetChange] = (),
        *,
        buffered: bool = False,
    ) -> "Record":
        """Create a record in the folder `out`, copy the run's input files into it, and return it.

        An earlier record in `out` is replaced. A folder that holds other files and no record raises `InputError`.
        """
        _refuse_foreign(out)
        # Copy the input files to a temporary folder first, because they may be inside the record being replaced.
        with tempfile.TemporaryDirectory() as temporary:
            inputs = Path(temporary)
            copy_fleet(fleet_path, inputs)
            write_plain(inputs / WORKLOAD, read_plain(workload_path))
            write_plain(inputs / FAULTS, read_plain(faults_path) if faults_path else b"")
            for number, path in enumerate(
                [fleet_path, *(c.fleet_path for c in changes)] if changes else (), 1
            ):
                copy_fleet(path, inputs / VERSIONS_FOLDER / str(number))
            for name in (EVENTS_FOLDER, VERSIONS_FOLDER):
                shutil.rmtree(out / name, ignore_errors=True)
            (out / EVENTS_FOLDER).mkdir(parents=True)
            (out / HISTORY).write_bytes(b"")
            for name in (CONTACTS, UNANSWERED, UNHEARD, SUMMARY, VARIATION, CHANGES, SUBMITTED, CELL_HISTORY):
                (out / name).unlink(missing_ok=True)
            for name in (HISTORY, CONTACTS, UNANSWERED, UNHEARD, SUMMARY, VARIATION, SUBMITTED, CELL_HISTORY):
                (out / f"{name}.gz").unlink(missing_ok=True)
            copy_fleet(inputs / FLEET, out)
            for name in (WORKLOAD, FAULTS):
                shutil.copyfile(inputs / name, out / name)
            if changes:
                shutil.move(inputs / VERSIONS_FOLDER, out)
                write_timed(out / CHANGES, (_line_of(change.version) for change in changes))
        return cls(out, buffered=buffered)

    def changes(self) -> list[FleetChange]:
        """Return the run's changes of the fleet, from the record's own copies."""
        path = self.folder / CHANGES
        return read_changes(path, load_fleet(self.folder / FLEET)) if path.exists() else []

    def events_path(self, name: str) -> Path:
        """Return the path of the event log called `name`, so that another process can open and write it directly."""
        return self.folder / EVENTS_FOLDER / f"{name}.jsonl"

    def events(self, name: str, *, buffered: bool = False) -> EventLog:
        if name not in self._logs:
            self._logs[name] = EventLog(self.events_path(name), buffered=buffered)
        return self._logs[name]

    def add_fault(self, fault: Fault) -> None:
        """Add a fault that was chosen during the run to the record's fault file, which stays sorted."""
        lines = [*(line for line, _ in read_json_lines(self.folder / FAULTS)), fault.line()]
        write_timed(self.folder / FAULTS, sorted(lines, key=itemgetter("at")))

    def history(self, entry: HistoryEntry) -> None:
        self._history.write(msgspec.json.encode(entry) + b"\n")

    def cell_history(self, entry: HistoryEntry) -> None:
        with (self.folder / CELL_HISTORY).open("ab") as file:
            file.write(msgspec.json.encode(entry) + b"\n")

    def write_submitted(self, jobs: Iterable[Submission]) -> None:
        write_workload(self.folder / SUBMITTED, jobs)

    def write_contacts(
        self,
        rows: Iterable[_Row],
        control_bytes: Mapping[tuple[str, str, float], int],
        plan: ContactPlan | None = None,
    ) -> None:
        """Write `contacts.csv`: the standing contacts in `rows` and the booked passes that both ends pointed for.

        Those that only one satellite pointed for go into `unanswered.csv`, with that satellite as `a`.
        An added contact goes into `unheard.csv` once for each end that did not point for it, with that end as `a`.
        If its station has hailed the satellite in it, it also goes into `contacts.csv` as a hail.

        If the fleet has had new orbits, `plan` says which contacts were added, and which booked passes were lost.

        Nothing may be logged after this call, which reads the event logs.
        """
        self.close()
        events = list(read_events(self.folder / EVENTS_FOLDER, _ON_CONTACTS))
        fleet = plan.fleet if plan else load_fleet(self.folder / FLEET)
        added_s, unanswered, unheard = self._booked_passes(events, fleet)
        cancelled = _cancelled_links(events)
        versions = _Versions(plan, events) if plan and plan.almanac.versions else None
        for row in [row for row in added_s if plan and not plan.allows_pass(*row[:4])]:
            unanswered.append(row)
            del added_s[row]
        with (self.folder / CONTACTS).open("w", encoding="utf-8") as file:
            file.write("a,b,start_s,end_s,mbps,control_mb,added_s,hail\n")
            for row in heapq.merge(rows, sorted(added_s, key=lambda row: (row[2], row)), key=itemgetter(2)):
                a, b, start_s, end_s, mbps = row
                if versions and versions.has_retired_end(row):
                    continue
                both_ways = (a, b), (b, a)
                if peers := [
                    (x, y)
                    for x, y in both_ways
                    if any(c.includes(x, start_s) for c in cancelled.get((y, x), ()))
                ]:
                    unanswered += [(*ends, start_s, end_s, mbps) for ends in peers if len(peers) == 1]
                    continue
                is_hail = False
                if versions and row not in added_s and (added := versions.added(row)):
                    added_s[row], pointed = added
                    if is_hail := versions.is_hail(row):
                        unheard.append(row)
                    elif len(pointed) < 2:
                        unheard += [(*ends, *row[2:]) for ends in both_ways if ends not in pointed]
                        unanswered += [
                            (*ends, *row[2:]) for ends in pointed if not versions.is_station(ends[0])
                        ]
                        continue
                control_mb = control_bytes.get((a, b, start_s), 0) / 1e6
                more = f"{control_mb:.6f},{added_s.get(row, '')},{is_hail:d}"
                file.write(f"{a},{b},{start_s},{end_s},{mbps},{more}\n")
        self._write_rows(UNANSWERED, unanswered)
        self._write_rows(UNHEARD, unheard)

    def _write_rows(self, name: str, rows: list[_Row]) -> None:
        lines = (",".join(map(str, row)) + "\n" for row in sorted(rows, key=lambda row: (row[2], row)))
        (self.folder / name).write_text("a,b,start_s,end_s,mbps\n" + "".join(lines), encoding="utf-8")

    def _booked_passes(
        self, events: list[dict[str, Any]], fleet: Fleet
    ) -> tuple[dict[_Row, float], list[_Row], list[_Row]]:
        """Return each booked pass that both ends pointed for, with when ground control decided on it, those that only
        the satellite pointed for, and those that only the station did.

        A plan is dated by when it should be ready. If it was ready early, the first word of it shows when.
        """
        pointed = {
            (e["node"], e["peer"], e["start_s"], e["end_s"]): min(e["added_s"], e["heard_s"])
            for e in events
            if e["event"] == "pointed"
        }
        added_s, unanswered, unheard = dict[_Row, float](), list[_Row](), list[_Row]()
        for (a, b, start_s, end_s), known_s in pointed.items():
            row = a, b, start_s, end_s, fleet.ground_link.down_mbps
            if fleet.is_station(b) and (b, a, start_s, end_s) in pointed:
                added_s[row] = min(known_s, pointed[b, a, start_s, end_s])
            elif fleet.is_station(b):
                unanswered.append(row)
            elif (b, a, start_s, end_s) not in pointed:
                unheard.append((b, a, *row[2:]))
        return added_s, unanswered, unheard

    def close(self) -> None:
        for log in self._logs.values():
            log.close()
        self._history.close()

    def finish(
        self,
        *,
        speed: float,
        wall_s: float,
        cpu_s: float,
        peak_memory_mb: float,
        plan_ms: Iterable[float] = (),
        **more: object,
    ) -> Summary:
        """Close the record, compute the run's summary, write it to `summary.json` and return it.

        Nothing may be logged after this call. `plan_ms` gives planning times that are not in the event logs: the
        simulator leaves them out so that a seed always gives identical logs. `more` gives extra fields for the summary.
        """
        self.close()
        summary = summarize(
            load_fleet(self.folder / FLEET),
            read_workload(self.folder / WORKLOAD),
            msgspec.json.Decoder(HistoryEntry).decode_lines((self.folder / HISTORY).read_bytes()),
            chain(
                read_events(self.folder / EVENTS_FOLDER, EVENTS),
                ({"event": "planned", "ms": ms} for ms in plan_ms),
            ),
            Cost(speed, wall_s, cpu_s, peak_memory_mb),
            more,
        )
        (self.folder / SUMMARY).write_text(json.dumps(summary.to_json(), indent=2) + "\n")
        return summary


class _Versions:
    """When ground control committed each version of the fleet, when each node had it, and who was hailed."""

    def __init__(self, plan: ContactPlan, events: list[dict[str, Any]]) -> None:
        self._plan, self.is_station = plan, plan.fleet.is_station
        self._committed_s: dict[int, float] = {}
        self._heard: defaultdict[tuple[str, int], list[tuple[float, float]]] = defaultdict(list)
        """For a node and a version, when the node heard of it, and when it was next restarted."""
        self._hails: defaultdict[str, list[Contact]] = defaultdict(list)
        for e in (e for e in events if e["event"] == "hailed"):
            self._hails[e["node"]].append(Contact(e["peer"], e["start_s"], e["end_s"], 0))
        settled = Almanac(plan.almanac.versions)
        settled.settle({e["version"]: e["settled_s"] for e in events if e.get("settled_s") is not None})
        self._roster = settled.roster(plan.fleet)
        restarts_s: dict[str, float] = {}
        for e in reversed(sorted(events, key=itemgetter("t"))):  # noqa: C413 (simultaneous events are reversed too)
            if e["event"] == "started":
                restarts_s[e["node"]] = e["t"]
            elif e["event"].startswith("fleet_") and plan.almanac.joined_in(e["node"]) < e["version"]:
                self._committed_s[e["version"]] = e["t"]
            if e["event"] == "fleet_heard":
                self._heard[e["node"], e["version"]].append(
                    (e["heard_s"], restarts_s.get(e["node"], math.inf))
                )

    def has_retired_end(self, row: _Row) -> bool:
        return any(self._roster.has_retired(node, row[3]) for node in row[:2])

    def is_hail(self, row: _Row) -> bool:
        return any(hail.includes(row[0], row[2]) for hail in self._hails.get(row[1], ()))

    def added(self, row: _Row) -> tuple[float, list[tuple[str, str]]] | None:
        """If a later version has added a contact, return when, and each end that pointed for it with its peer."""
        if (number := self._plan.added_in(*row[:4])) == FIRST_VERSION:
            return None
        since = range(number, self._plan.almanac.latest + 1)  # A later version may stand for this one too.
        a, b, decided_s = row[0], row[1], row[2] - self._plan.fleet.pointing_s
        return self._committed_s.get(number, math.inf), [
            (node, peer)
            for node, peer in ((a, b), (b, a))
            if any(heard_s < decided_s <= until_s for n in since for heard_s, until_s in self._heard[node, n])
        ]


def _line_of(version: FleetVersion) -> dict[str, object]:
    return {
        "at": version.at_s,
        "from": version.from_s,
        "fleet": f"{VERSIONS_FOLDER}/{version.number}/{FLEET}",
    }


def _cancelled_links(events: list[dict[str, Any]]) -> dict[tuple[str, str], list[Contact]]:
    """Return the standing contacts for which an end did not point, as it knew them, by that end and its peer.

    An end that has restarted since it cancelled one has forgotten that, and counts as having pointed. So does one that
    cancelled it only after its start, or that has resumed it.
    """
    starts_s, cancelled = defaultdict(list), set[tuple[str, str, float]]()
    for event in events:
        if event["event"] == "started":
            starts_s[event["node"]].append(event["t"])
    for e in events:
        if e["event"] == "link_cancelled" and not any(e["t"] < t < e["end_s"] for t in starts_s[e["node"]]):
            cancelled.add((e["node"], e["peer"], e["start_s"]))
    cancelled -= {(e["node"], e["peer"], e["start_s"]) for e in events if e["event"] == "link_resumed"}
    contacts = defaultdict(list)
    for e in (e for e in events if e["event"] == "link_cancelled" and e["t"] <= e["start_s"]):
        if (e["node"], e["peer"], e["start_s"]) in cancelled:
            contacts[e["node"], e["peer"]].append(Contact(e["peer"], e["start_s"], e["end_s"], 0))
    return contacts


def _refuse_foreign(out: Path) -> None:
    if not out.exists():
        return
    if not out.is_dir():
        raise InputError(f"{out}: is a file; give --out a new or empty folder")
    has_history = (out / HISTORY).is_file() or (out / f"{HISTORY}.gz").is_file()
    is_record = has_history and (out / WORKLOAD).is_file() and (out / EVENTS_FOLDER).is_dir()
    if not is_record and any(out.iterdir()):
        raise InputError(f"{out}: holds files that are not a run's record; give --out a new or empty folder")
