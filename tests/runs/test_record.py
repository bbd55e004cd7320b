import json
import math
import multiprocessing
import resource

import numpy as np
import pytest

from overfly.model.errors import InputError
from overfly.runs.events import EventLog, read_events
from overfly.runs.record import Record
from overfly.runs.summary import nearest_rank
from overfly.workloads.generate import make_workload
from overfly.workloads.workload import read_workload, write_workload
from tests.fleets import KESTREL

WORKLOAD = make_workload(1, 2, 1)
COST = {"speed": 120, "wall_s": 1, "cpu_s": 1, "peak_memory_mb": 1}


@pytest.fixture
def record(tmp_path):
    write_workload(tmp_path / "day.jsonl", WORKLOAD)
    return Record.create(tmp_path / "out", KESTREL, tmp_path / "day.jsonl", None)


def test_a_record_can_be_replayed_onto_itself(record):
    record.events("a-001").write(1, "a-001", "started", {})
    record.finish(**COST)
    out = record.folder
    Record.create(out, out / "fleet.toml", out / "workload.jsonl.gz", out / "faults.jsonl").close()
    assert read_workload(out / "workload.jsonl.gz") == WORKLOAD
    assert not (out / "summary.json").exists()
    assert not any((out / "events").iterdir())


def test_a_folder_of_other_files_is_left_alone(tmp_path):
    write_workload(tmp_path / "day.jsonl", WORKLOAD)
    with pytest.raises(InputError, match="not a run's record"):
        Record.create(tmp_path, KESTREL, tmp_path / "day.jsonl", None)
    assert [path.name for path in tmp_path.iterdir()] == ["day.jsonl"]


def test_the_summary_takes_the_first_delivery_and_first_plans(record):
    key, at_s = WORKLOAD[0].job["key"], WORKLOAD[0].at_s
    record.events("a", buffered=True).write(at_s + 900, "oregon", "delivered", {"job": key})
    record.events("b").write(at_s + 700, "svalbard", "delivered", {"job": key})
    record.events("b").write(1, "svalbard", "planned", {"job": key, "ms": np.float64(7), "repair": False})
    record.events("b").write(2, "svalbard", "planned", {"job": key, "ms": 90, "repair": True})
    record.finish(**COST, seed=3)
    summary = json.loads((record.folder / "summary.json").read_text())
    wanted = {"jobs": 2, "delivered": 1, "wait_p50_s": 700, "wait_p95_s": None, "plan_ms_p99": 7, "seed": 3}
    assert {name: summary[name] for name in wanted} == wanted


def test_contacts_carry_their_control_traffic(record):
    record.write_contacts([("a", "b", 5.0, 125.0, 80.5), ("a", "c", 5.0, 9.0, 1.0)], {("a", "b", 5): 1500})
    assert (record.folder / "contacts.csv").read_text().splitlines() == [
        "a,b,start_s,end_s,mbps,control_mb,added_s,hail",
        "a,b,5.0,125.0,80.5,0.001500,,0",
        "a,c,5.0,9.0,1.0,0.000000,,0",
    ]


@pytest.mark.parametrize("whole", [0, 1])
@pytest.mark.parametrize("padding", [0, 200_000])
def test_a_torn_line_is_skipped_by_readers_and_dropped_by_the_next_writer(tmp_path, whole, padding):
    path = tmp_path / "node.jsonl"
    path.write_text('{"t":1,"event":"failed"}\n' * whole + '{"t":2,"event":"failed","job":"' + "x" * padding)
    assert len(list(read_events(tmp_path, ["failed"]))) == whole
    EventLog(path).write(3, "node", "started", {})
    assert [json.loads(line)["t"] for line in path.read_text().splitlines()] == [1] * whole + [3]


def test_skimming_finds_every_event_across_blocks_and_no_lookalike(tmp_path):
    log = EventLog(tmp_path / "node.jsonl", buffered=True)
    for t in range(6000):
        log.write(t, "node", "stored" if t % 3 else "failed", {"job": '"event":"failed"' + "x" * 1000})
    log.close()
    assert [event["t"] for event in read_events(tmp_path, ["failed"])] == list(range(0, 6000, 3))


def test_percentiles_are_by_nearest_rank():
    assert [nearest_rank(range(1, 21), percent) for percent in (50, 95, 99)] == [10, 19, 20]
    assert nearest_rank([1, math.inf], 95) is None
    assert nearest_rank([], 50) is None


def test_an_event_that_a_full_disk_cut_short_is_an_error_and_spoils_no_later_one(tmp_path):
    """A limit on the size of files stands in for the disk. It is set in a child, since it holds for a whole process."""
    path = tmp_path / "a-000.jsonl"

    def write():
        log, usual = EventLog(path), resource.getrlimit(resource.RLIMIT_FSIZE)
        log.write(1, "a-000", "started", {})
        resource.setrlimit(resource.RLIMIT_FSIZE, (path.stat().st_size + 20, usual[1]))
        with pytest.raises(OSError):
            log.write(2, "a-000", "started", {})
        resource.setrlimit(resource.RLIMIT_FSIZE, usual)
        log.write(3, "a-000", "started", {})

    child = multiprocessing.get_context("fork").Process(target=write)
    child.start()
    child.join()
    assert [json.loads(line)["t"] for line in path.read_text().splitlines()] == [1, 3]


def test_events_that_belong_together_leave_none_behind_on_a_full_disk(tmp_path):
    path = tmp_path / "a-000.jsonl"

    def write():
        log, usual = EventLog(path), resource.getrlimit(resource.RLIMIT_FSIZE)
        log.write(1, "a-000", "started", {})
        resource.setrlimit(resource.RLIMIT_FSIZE, (3 * path.stat().st_size, usual[1]))
        with pytest.raises(OSError):
            log.write_together([(2, "a-000", event, {}) for event in ("started", "kept", "kept")])
        resource.setrlimit(resource.RLIMIT_FSIZE, usual)
        log.write_together([(3, "a-000", event, {}) for event in ("started", "kept")])

    child = multiprocessing.get_context("fork").Process(target=write)
    child.start()
    child.join()
    assert [json.loads(line)["t"] for line in path.read_text().splitlines()] == [1, 3, 3]
