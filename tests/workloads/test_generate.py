from collections import Counter

import pytest

from overfly.model.jobs.job_format import parse_job
from overfly.workloads.faults import read_faults, write_faults
from overfly.workloads.generate import make_churn, make_workload
from tests.fleets import kestrel

FLEET = kestrel()


def hottest_cell(workload):
    corners = [submission.job["steps"][0] for submission in workload]
    return Counter((step["lat"] // 2, step["lon"] // 2) for step in corners).most_common(1)[0]


def test_a_day_has_the_reference_mix():
    workload = make_workload(1, 3000, 24)
    jobs = [parse_job(submission.job, FLEET) for submission in workload]
    times_s = [submission.at_s for submission in workload]
    assert times_s == sorted(times_s)
    assert len({job.key for job in jobs}) == 3000
    assert {sum(step.op == "capture" for step in job.steps) for job in jobs} == set(range(1, 13))
    assert sum(job.priority == "urgent" for job in jobs) == pytest.approx(150, abs=45)
    assert sum(max(map(len, job.readers.values())) == 2 for job in jobs) == pytest.approx(375, abs=70)
    quarters = Counter((at_s + 3600) // (6 * 3600) % 4 for at_s in times_s)
    assert quarters[2] > 1.7 * quarters[0]
    assert hottest_cell(workload)[1] > 60


def test_a_seed_gives_one_workload_and_its_own_geography():
    assert make_workload(1, 500, 1) == make_workload(1, 500, 1)
    assert hottest_cell(make_workload(1, 500, 1))[0] != hottest_cell(make_workload(2, 500, 1))[0]


def test_the_limits_on_tiles_and_latitude_hold():
    for submission in make_workload(3, 500, 2, max_tiles=2, max_lat_deg=30):
        captures = [step for step in submission.job["steps"] if step["op"] == "capture"]
        assert len(captures) <= 2
        assert all(abs(step["lat"]) <= 30 for step in captures)


def test_churn_takes_down_a_twentieth_an_hour_and_keeps_as_many_down(tmp_path):
    faults = make_churn(FLEET, 1, 100)
    write_faults(tmp_path / "churn.jsonl", faults)
    assert read_faults(tmp_path / "churn.jsonl", FLEET) == faults
    assert len(faults) == pytest.approx(0.05 * 480 * 100, rel=0.07)
    assert sum(fault.kind == "reboot" for fault in faults) / len(faults) == pytest.approx(0.75, abs=0.03)
    assert sum(fault.for_s for fault in faults) / (480 * 100 * 3600) == pytest.approx(0.05, abs=0.006)
