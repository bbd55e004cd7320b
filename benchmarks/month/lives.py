"""Joins the fleet's lives before and after its restore into one record.

The second cannot be checked alone, since the first has the fleet's earlier versions and the jobs that were restored.
"""

from collections.abc import Sequence
from pathlib import Path

import msgspec

from overfly.runs.history import HistoryEntry
from overfly.runs.record import HISTORY, WORKLOAD
from overfly.workloads.workload import Submission, read_workload, write_workload


def to_merge(lives: Sequence[Path], folder: Path) -> list[object]:
    """Write the clients' files and the faults of all `lives` into `folder`. Return what `overfly merge` takes."""
    folder.mkdir()
    workload: list[Submission] = []
    calls: list[HistoryEntry] = []
    for life in lives:
        own = msgspec.json.Decoder(HistoryEntry).decode_lines((life / "played" / HISTORY).read_bytes())
        for call in own:
            call.line = None if call.line is None else call.line + len(workload)
        calls += own
        workload += read_workload(life / "played" / WORKLOAD)
    write_workload(folder / WORKLOAD, workload)
    (folder / HISTORY).write_bytes(msgspec.json.Encoder().encode_lines(calls))
    (folder / "churn.jsonl").write_text("".join((life / "churn.jsonl").read_text() for life in lives))
    parts = (part for life in lives for part in sorted(life.glob("h*/record")))
    return [folder, *parts, "--faults", folder / "churn.jsonl"]
