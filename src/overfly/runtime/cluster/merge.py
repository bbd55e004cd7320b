"""`overfly merge`: joins the clients' and the hosts' parts of a record into one record for `overfly check`.

- No event is changed or left out, except an incomplete last line. One host may have several parts, such as those of a
  machine and of its replacement.
- Faults of whole hosts may overlap the scheduled faults, and a fault file cannot express overlapping faults. So a
  record with host faults has no faults.jsonl, and the check takes all faults from the `fault` events instead of
  comparing them with a schedule. Its `vary` line is kept in variation.jsonl.
"""

import math
import shutil
import tempfile
from collections import Counter, defaultdict
from collections.abc import Sequence
from operator import itemgetter
from pathlib import Path

import msgspec

from overfly.contacts.plan import ContactPlan
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import copy_fleet
from overfly.model.fleets.variation import EXACT
from overfly.model.inputs.decoding import decode_toml, read_text
from overfly.runs.events import read_events
from overfly.runs.history import HistoryEntry
from overfly.runs.record import EVENTS_FOLDER, FAULTS, HISTORY, VARIATION, VERSIONS_FOLDER, WORKLOAD, Record
from overfly.runs.summary import Summary
from overfly.runtime.cluster.credentials import FLEET, HostBundle
from overfly.runtime.cluster.host_faults import Declared, read_host_faults
from overfly.runtime.host.rotation import files_of, put_back, read_meters, whole_lines
from overfly.workloads.changes import write_version
from overfly.workloads.faults import read_variation, write_faults


def merge(
    bundle_folder: Path,
    played: Path,
    parts: Sequence[Path],
    out: Path,
    faults_path: Path | None,
    host_faults_path: Path | None,
) -> Summary:
    bundle = HostBundle.open(bundle_folder)
    for part in parts:
        if not (part / EVENTS_FOLDER).is_dir():
            raise InputError(f"{part}: has no {EVENTS_FOLDER}/; name the record/ folder of a host's --data")
    if not (played / HISTORY).is_file() or played.resolve() == out.resolve():
        raise InputError(f"{played}: must be the --out folder of `overfly play`, and not this --out")
    record = Record.create(out, bundle.folder / FLEET, played / WORKLOAD, faults_path)
    shutil.copyfile(played / HISTORY, out / HISTORY)
    _join_events(parts, out / EVENTS_FOLDER)

    starts_s: defaultdict[str, list[float]] = defaultdict(list)
    cpu_s, memory_mb = 0.0, Counter[str]()
    calls = msgspec.json.Decoder(HistoryEntry).decode_lines((out / HISTORY).read_bytes())
    end_s = max((call.returned for call in calls), default=0.0)
    for event in read_events(out / EVENTS_FOLDER, ("started", "usage")):
        end_s = max(end_s, event["t"])
        if event["event"] == "started":
            starts_s[event["node"]].append(event["t"])
        else:
            cpu_s += event["cpu_s"] if event["t"] > 0 else 0
            memory_mb[event["node"]] = max(memory_mb[event["node"]], event["peak_memory_mb"])
    for host in bundle.cluster.hosts:
        if host.nodes and not starts_s.keys() & set(host.nodes):
            raise InputError(f"None of the parts is from host {host.name}; name its record/ folder too")
    if host_faults_path is not None:
        _declare(record, read_host_faults(host_faults_path, bundle, starts_s))
    if host_faults_path is not None or faults_path is None:
        (out / FAULTS).unlink()
        if (variation := read_variation(faults_path)) != EXACT:
            write_faults(out / VARIATION, (), variation)

    logged = sorted(read_events(out / EVENTS_FOLDER, ("fleet_changed",)), key=itemgetter("t"))
    commits = {event["version"]: event for event in logged}
    with tempfile.TemporaryDirectory(dir=out) as cache:
        contacts = ContactPlan(bundle.fleet, Path(cache))
        contacts.almanac.hear([FleetVersion.from_log(commits[number]) for number in sorted(commits)])
        _write_versions(out, bundle.fleet, contacts.almanac)
        contacts.make_blocks(end_s)
        record.write_contacts(contacts.rows(0, end_s), read_meters(parts), contacts)
    speed = bundle.cluster.speed
    return record.finish(
        speed=speed, wall_s=end_s / speed, cpu_s=cpu_s, peak_memory_mb=memory_mb.total(), hosts=len(memory_mb)
    )


def _join_events(parts: Sequence[Path], folder: Path) -> None:
    for part in parts:
        for writer, path in files_of(part, EVENTS_FOLDER):
            with (folder / writer).open("ab") as file:
                file.write(whole_lines(path))
        put_back(part, folder)


def _write_versions(out: Path, first: Fleet, almanac: Almanac) -> None:
    """Write a fleet file for each version. No element file can name a shell's satellites, so such a fleet gets none."""
    tables = decode_toml(read_text(out / FLEET))
    for number in range(1, almanac.latest + 1) if almanac.versions and "elements" in tables else ():
        path = copy_fleet(out / FLEET, out / VERSIONS_FOLDER / str(number))
        write_version(path, almanac.up_to(number).fleet_at(first, math.inf), path)


def _declare(record: Record, faults: Sequence[Declared]) -> None:
    log = record.events("_machines")
    for fault, struck_s in faults:
        node = fault.node or fault.nodes[0]
        log.write(fault.at, node, "fault", fault.line() | {"phase": "begin", "struck_s": struck_s})
        if fault.for_s is not None:
            log.write(fault.at + fault.for_s, node, "fault", fault.line() | {"phase": "end"})
