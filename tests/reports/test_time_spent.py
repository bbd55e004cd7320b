"""The split of the latency that a job's record gets agrees with the one that the audit finds in the event logs."""

import random
from pathlib import Path

import pytest

from overfly.model.operations.latency import PARTS
from overfly.reports.from_record import explain_record
from tests.simulation.stage import Stage, chain, job


def mosaic(key: str, lon: float) -> dict:
    wide = job(key, ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far"), lon=lon)
    wide["steps"][1] |= {"lat": 5, "lon": lon + 30}
    return wide


@pytest.mark.parametrize("reboots", [0, 3])
def test_the_parts_add_up_to_each_wait_and_agree_with_the_audit(tmp_path: Path, reboots: int) -> None:
    chance = random.Random(1)
    jobs = [chance.choice([chain, mosaic])(f"j{n}", lon=chance.uniform(-180, 150)) for n in range(24)]
    stage = Stage(tmp_path, *jobs, gap_s=20)
    for _ in range(reboots):
        stage.strike("reboot", stage.until("computed", step="mask")["node"], for_s=600)
    stage.keeps_every_promise()

    records = [stage.ask(stage.leader(), "status", job["key"]).record for job in jobs]
    audited = [explain_record(tmp_path / "record", record.key).spent_s for record in records]
    for record in records:
        assert min(record.spent_s.values()) >= 0
        assert sum(record.spent_s.values()) == pytest.approx(record.ended_s - record.start_s)
    ours = {part: sum(record.spent_s[part] for record in records) for part in PARTS}
    theirs = {part: sum(spent_s[part] for spent_s in audited) for part in PARTS}
    for spent_s in (ours, theirs):  # Only the audit can tell the command's uplink from the wait for access.
        spent_s["access"] += spent_s.pop("command")
    assert ours == pytest.approx(theirs, abs=0.01 * sum(theirs.values()))
    assert (ours["repair"] > 0) == (reboots > 0)
