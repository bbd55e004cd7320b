"""No job may make a write or a read of the records so large that it fails, since the leader would have to resign."""

from pathlib import Path

import pytest

from overfly.ground.records import archiver, schema
from overfly.ground.records.schema import LIVE
from overfly.model.calls.principal import FIRST_OPERATOR
from tests.simulation.stage import Stage, chain, job
from tests.swarm.jobs import Json

LONG = "🛰" * 250
"""A name of 1 KB."""


def two_layers(key: str, width: int, suffix: str = "", **more: object) -> Json:
    """Every step of the second layer reads every step of the first. Each id ends in `suffix`."""
    first, second = ([f"{layer}{i}{suffix}" for i in range(width)] for layer in "ab")
    steps = [(name, "change", "cap") for name in first] + [(name, "change", *first) for name in second]
    return job(key, ("cap", "capture"), *steps, ("join", "mosaic", *second), size_mb=1, **more)


def test_a_job_whose_plan_is_too_large_is_refused_and_one_of_forty_steps_never_is(tmp_path: Path) -> None:
    stage, wide = Stage(tmp_path, two_layers(LONG, 19, suffix=LONG)), two_layers(f"wide{LONG}", 125)
    site = stage.until("booked")["node"]
    quote = stage.world.machines[site].core.service.quote(wide, FIRST_OPERATOR)
    stage.run(300)
    for answer in (stage.ask(site, "submit", wide["key"], wide), quote.result()):
        assert answer.code == 409 and "bytes of the job records" in answer.reason
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_a_repair_that_is_too_large_is_not_written(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    stage = Stage(tmp_path, chain())
    lost = stage.until("captured")["node"]
    monkeypatch.setattr(schema, "MAX_PLAN_BYTES", 10)
    stage.strike("dropout", lost, for_s=3 * 3600)
    assert "bytes of the job records" in stage.until("failed")["reason"]
    assert (stage.all("replanned"), len(stage.all("elected"))) == ([], 1)
    stage.keeps_every_promise()


def test_a_new_leader_reads_large_plans_a_few_at_a_time_and_forgets_none(tmp_path: Path) -> None:
    stage = Stage(tmp_path, *(two_layers(f"{i}{LONG}", 40, not_before_s=20_000) for i in range(7)))
    stage.run(600)
    assert len(stage.all("admitted")) == 7
    assert len(stage.world.cluster.scan(LIVE, "", 250)) == 3
    stage.strike("reboot", stage.leader(), for_s=900)
    assert stage.until("elected")["jobs"] == 7


def test_a_segment_of_the_archive_stays_small_when_its_records_are_large(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """A delivered job's record names every step, and unlike its history it is not compressed."""
    monkeypatch.setattr(archiver, "SCANS", 0.004)  # One scan finds them all.
    names = [f"{i}{LONG}" for i in range(100)]
    steps = [("cap", "capture"), *((name, "change", "cap") for name in names), ("join", "mosaic", *names)]
    stage = Stage(tmp_path, *(job(f"j{i}", *steps, size_mb=1) for i in range(20)))
    while sum(event["jobs"] for event in stage.all("archived")) < 20:
        stage.run(600)
    archive = stage.world.machines[stage.leader()].core.archive
    sizes_bytes = [len(archive.read(number)) for number in range(1, archive.count + 1)]
    assert len(stage.all("delivered")) == 20 and max(sizes_bytes) < 1_200_000


def test_commands_that_repeat_long_names_come_within_their_guard(tmp_path: Path) -> None:
    stage = Stage(
        tmp_path, *(two_layers(f"{i:02}{LONG[1:]}", 19, suffix=LONG) for i in range(20)), shape="dense"
    )
    due_s = stage.commands_due_s()
    stage.run(1200)
    delays_s = [event["t"] - due_s[event["job"], event["node"]] for event in stage.all("ordered")]
    assert len(delays_s) >= 20 and max(delays_s) < stage.world.fleet.settings.command_guard_s
