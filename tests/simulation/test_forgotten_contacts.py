"""An erased satellite has forgotten the contacts that were added, and a job may book one until that is known."""

from pathlib import Path

import pytest

from overfly.audit.context import Audit
from overfly.audit.dependencies import Dependencies
from overfly.audit.record import read_record
from overfly.simulation.radios import NEVER_UP_S
from overfly.workloads.faults import Fault, Kind
from overfly.workloads.workload import Submission
from tests.new_orbits import Shift
from tests.simulation.test_joining_and_leaving import LIMA, STREAM
from tests.swarm.trial import Trial

STRUCK_S = 15_000


@pytest.mark.parametrize("kind", ["dropout", "reboot"])
def test_a_fault_before_a_job_hit_it_only_if_it_booked_a_forgotten_pass(tmp_path: Path, kind: Kind) -> None:
    workload = [Submission(STRUCK_S + 600, job) for job in STREAM[:12]]
    joins = Shift(300, 400, {}, station=LIMA | {"lat": -60})
    trial = Trial(tmp_path, "no-crosslinks", workload, shifts=[joins])
    for satellite in trial.world.fleet.satellites:
        trial.inject(Fault(STRUCK_S, kind, satellite.name, for_s=1))
    assert trial.judge().problems == []
    missed = {
        (e["about"][0], "lima", e["t"] - NEVER_UP_S)
        for e in trial.events
        if (e["node"], e.get("kind")) == ("lima", "missed_contact")
    }
    # A forgotten pass that becomes a hail is lost all the same for job data.
    missed |= {(e["peer"], e["node"], e["start_s"]) for e in trial.events if e["event"] == "hailed"}
    plans = (e for e in trial.events if e["event"] == "booked")
    harmed = {plan["job"] for plan in plans if missed.intersection(map(tuple, plan["passes"]))}
    audit = Audit(read_record(tmp_path / "record"))
    logs = {job["key"]: audit.job_logs.get(job["key"]) for job in STREAM[:12]}
    hit = {
        key
        for key, log in logs.items()
        if any(Dependencies(audit, log).hit(one.nodes[0], one, trial.now_s) for one in audit.outages.all)
    }
    assert hit == harmed < logs.keys()
    assert bool(harmed) == (kind == "dropout")
