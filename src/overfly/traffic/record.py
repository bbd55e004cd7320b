"""The record of a run: a folder that observers write and no node reads.

It holds a copy of its inputs, so it can be checked, or played again, with nothing else at hand.
"""

import json
import shutil
import tempfile
from collections.abc import Iterable, Mapping
from itertools import chain
from pathlib import Path

import msgspec

from overfly.model.errors import InputError
from overfly.model.fleet_file import copy_fleet, load_fleet
from overfly.traffic.events import EventLog, read_events
from overfly.traffic.history import HistoryEntry
from overfly.traffic.lines import read_plain, write_plain
from overfly.traffic.summary import EVENTS, Cost, Summary, summarize
from overfly.traffic.workload import read_workload

FLEET = "fleet.toml"
WORKLOAD = "workload.jsonl.gz"
FAULTS = "faults.jsonl"
HISTORY = "history.jsonl"
CONTACTS = "contacts.csv"
SUMMARY = "summary.json"
EVENTS_FOLDER = "events"


class Record:
    def __init__(self, folder: Path, *, buffered: bool = False) -> None:
        """Open a record. If it is `buffered`, which is quicker, a kill loses the end of the history."""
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
        *,
        buffered: bool = False,
    ) -> "Record":
        """Start a record in an empty folder, or in place of an earlier record."""
        _refuse_foreign(out)
        # The inputs are copied first: they may be those of the record that is about to go.
        with tempfile.TemporaryDirectory() as temporary:
            inputs = Path(temporary)
            copy_fleet(fleet_path, inputs)
            write_plain(inputs / WORKLOAD, read_plain(workload_path))
            write_plain(inputs / FAULTS, read_plain(faults_path) if faults_path else b"")
            shutil.rmtree(out / EVENTS_FOLDER, ignore_errors=True)
            (out / EVENTS_FOLDER).mkdir(parents=True)
            for name in (HISTORY, CONTACTS, SUMMARY):
                (out / name).unlink(missing_ok=True)
                (out / f"{name}.gz").unlink(missing_ok=True)
            for path in inputs.iterdir():
                shutil.copyfile(path, out / path.name)
        return cls(out, buffered=buffered)

    def events_path(self, name: str) -> Path:
        """Return the path of an event file, for a writer in another process that opens its own log."""
        return self.folder / EVENTS_FOLDER / f"{name}.jsonl"

    def events(self, name: str, *, buffered: bool = False) -> EventLog:
        if name not in self._logs:
            self._logs[name] = EventLog(self.events_path(name), buffered=buffered)
        return self._logs[name]

    def history(self, entry: HistoryEntry) -> None:
        self._history.write(msgspec.json.encode(entry) + b"\n")

    def write_contacts(
        self,
        rows: Iterable[tuple[str, str, float, float, float]],
        control_bytes: Mapping[tuple[str, str, float], int],
    ) -> None:
        with (self.folder / CONTACTS).open("w", encoding="utf-8") as file:
            file.write("a,b,start_s,end_s,mbps,control_mb\n")
            for a, b, start_s, end_s, mbps in rows:
                file.write(
                    f"{a},{b},{start_s},{end_s},{mbps},{control_bytes.get((a, b, start_s), 0) / 1e6:.6f}\n"
                )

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
        """Close the record and write its summary. Nothing may be logged after this.

        `plan_ms` is for a driver that keeps planning times out of its events, so that those can be the same every time.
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


def _refuse_foreign(out: Path) -> None:
    if not out.exists():
        return
    if not out.is_dir():
        raise InputError(f"{out}: is a file; give --out a new or empty folder")
    is_record = (out / WORKLOAD).is_file() and (out / EVENTS_FOLDER).is_dir()
    if not is_record and any(out.iterdir()):
        raise InputError(f"{out}: holds files that are not a run's record; give --out a new or empty folder")
