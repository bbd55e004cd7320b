"""A node that has lost any part of its disk gives no wrong answer, catches up, and tells ground control."""

from pathlib import Path

import pytest

from overfly.model.calls.listing import Query
from overfly.model.inventory import damage_row
from overfly.model.ports import PIECES, PRODUCTS
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk, until_archived


def restart_without(stage: Stage, node: str, bucket: str) -> None:
    """As after a salvage that could keep no row of that bucket."""
    disk = stage.world.machines[node].disk
    keys = [key for key, _ in disk.labels(bucket)]
    assert keys
    for key in keys:
        disk.delete(bucket, key)
    disk.put(*damage_row("rows are missing", 0)[:3], b"")
    disk.sync()
    stage.strike("reboot", node, for_s=20)


def alarms_at_the_leader(stage: Stage) -> list[tuple[str, ...]]:
    return [i.about for i in stage.incidents() for _ in range(i.failures.get("damaged", 0))]


@pytest.mark.parametrize("bucket", ["archived by key", "archived by place", "segments", PRODUCTS])
def test_a_site_gets_back_whatever_a_salvage_left_out(tmp_path: Path, bucket: str) -> None:
    stage = Stage(tmp_path, chain())
    until_archived(stage)
    site = stage.world.machines[stage.leader()].core.membership.product_sites("a")[0]
    before = list(stage.world.machines[site].disk.labels(bucket))
    restart_without(stage, site, bucket)
    while (answer := stage.ask(site, "status", "a")) is None or answer.code == 503:
        stage.run(1)
    assert answer.record == stage.record("a")
    assert at_desk(stage, site, "list_jobs", Query()).jobs == (stage.record("a"),)
    stage.run(1800)
    assert list(stage.world.machines[site].disk.labels(bucket)) == before
    assert alarms_at_the_leader(stage) == [(site,)]


def test_a_satellite_reports_its_damage_to_the_ground_once(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    satellite = stage.until("saved")["node"]
    restart_without(stage, satellite, PIECES)
    stage.until("delivered")
    stage.strike("reboot", satellite, for_s=20)  # Its first control bundle has not left yet.
    stage.run(7200)
    assert [alarm["about"] for alarm in stage.all("failure", kind="damaged")] == [[satellite]]
    assert alarms_at_the_leader(stage) == [(satellite,)]


def test_the_check_takes_damage_to_every_holder_for_a_real_fault(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    step = stage.until("saved")["step"]
    stage.strike("damage", *sorted(stage.holders("a", step)), for_s=100)
    stage.keeps_every_promise()
    assert stage.all("failure", kind="damaged") and stage.record("a").status == "delivered"
