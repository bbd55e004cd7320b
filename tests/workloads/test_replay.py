"""What a running fleet saw becomes a workload and faults that can be played."""

from datetime import timedelta
from pathlib import Path

from msgspec.structs import replace

from overfly.model.jobs.job import JobRecord
from overfly.model.jobs.job_format import job_for_any_fleet, parse_job
from overfly.model.operations.logbook import SeenOutage
from overfly.workloads.faults import Fault, read_faults, write_faults
from overfly.workloads.replay import faults_of, submission_of
from overfly.workloads.workload import read_workload, write_workload
from tests.fleets import small

DAY_S = 86_400


def test_a_job_keeps_its_terms_and_its_time_of_day(tmp_path: Path) -> None:
    fleet = small()

    def job_on(day: int) -> dict[str, object]:
        window = [(fleet.epoch + timedelta(days=day, hours=hour)).isoformat() for hour in (9, 12)]
        terms = {"window": window, "baseline_s": (day - 30) * DAY_S, "min_sun_elevation_deg": 0}
        capture = {"id": "c", "op": "capture", "lat": 0, "lon": 0, "size_mb": 100, **terms}
        steps = [capture, {"id": "out", "op": "downlink", "inputs": ["c"]}]
        return {
            "key": "k",
            "priority": "urgent",
            "not_before_s": 60,
            "start": "when_possible",
            "steps": steps,
        }

    job = replace(parse_job(job_on(3), fleet), dates_s=(0, 1))
    record = JobRecord("k", "cancelled", "", "urgent", 0, 0, 0, 3 * DAY_S + 900, submitted_s=3 * DAY_S + 500)
    write_workload(tmp_path / "w.jsonl", [submission_of(record, job, 2 * DAY_S)])
    (line,) = read_workload(tmp_path / "w.jsonl")
    assert (line.at_s, line.cancel_at_s) == (DAY_S + 500, DAY_S + 900)
    assert parse_job(line.job, fleet) == parse_job(job_on(1), fleet)
    assert submission_of(record, replace(job, steps=job.steps[:1]), 0) is None


def test_a_job_keeps_its_parameters_and_is_left_out_if_it_names_its_satellite() -> None:
    capture = {"id": "c", "op": "capture", "lat": 0, "lon": 0, "size_mb": 100}
    later = [
        {"id": "t", "op": "tint", "inputs": ["c"], "parameters": {"gain": 1.5}},
        {"id": "out", "op": "downlink", "inputs": ["t"]},
    ]
    job, named = (
        job_for_any_fleet({"key": "k", "steps": [capture | more, *later]})
        for more in ({}, {"satellite": "a-000"})
    )
    record = JobRecord("k", "delivered", "", "routine", 0, 0, 0)
    assert job_for_any_fleet(submission_of(record, job, 0).job) == job
    assert submission_of(record, named, 0) is None


def test_each_outage_is_one_fault_though_several_leaders_noted_it(tmp_path: Path) -> None:
    def seen(
        id_: str, node: str, state: str, since_s: float, until_s: float | None, noted_s: float
    ) -> SeenOutage:
        return SeenOutage(id_, node, state, DAY_S + since_s, until_s and DAY_S + until_s, DAY_S + noted_s)

    noted = [
        seen("by the next leader", "a-000", "restarted", 1010, 2000, 2100),
        seen("by the first", "a-000", "open", 1000, None, 1100),
        seen("mistaken", "a-001", "withdrawn", 1000, 1200, 1200),
        seen("mistaken", "a-001", "open", 1000, None, 1100),
        seen("from before", "a-002", "open", -5000, None, -4000),
        seen("long over", "a-003", "over", -5000, -4000, -4000),
        seen("a blink", "a-003", "over", 3000, 3000, 3100),
        seen("never closed", "a-004", "open", 4000, None, 4100),
    ]
    faults = faults_of(noted, {"a-002"}, DAY_S + 100, DAY_S + 9000)
    assert faults == [
        Fault(100, "blackout", "a-002"),
        Fault(1000, "reboot", "a-000", for_s=1000),
        Fault(3000, "blackout", "a-003", for_s=1),
        Fault(4000, "blackout", "a-004", for_s=100),
    ]
    write_faults(tmp_path / "f.jsonl", faults)
    assert read_faults(tmp_path / "f.jsonl", small()) == faults
