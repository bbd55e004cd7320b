"""A job reads products that are only in the object store, and that store is down for hours."""

from pathlib import Path

import pytest

from overfly.model.timeouts import FROZEN_WALL_S
from tests.simulation.reading import Reading, reader
from tests.simulation.stage import chain
from tests.simulation.test_products_as_inputs import ARCHIVED_S
from tests.swarm.removing import OBJECT_STORE, with_settings


def staged(folder: Path, *, has_capture: bool) -> Reading:
    job = reader("west", "east", deadline_s=3000 if has_capture else 600)
    if has_capture:
        job["steps"].insert(0, capture := chain("own", lon=-139.6)["steps"][0])
        job["steps"][-2]["inputs"] += (capture["id"],)
    with with_settings(OBJECT_STORE):
        stage = Reading(folder, job, at_s=ARCHIVED_S)
    stage.run(ARCHIVED_S - 1)
    stage.world.bucket.is_down = True
    stage.other_faults_s.append(stage.now_s)
    return stage


def played(folder: Path, down_s: float, *, has_capture: bool = False) -> tuple[Reading, list[str]]:
    stage = staged(folder, has_capture=has_capture)
    stage.run(down_s)
    stage.world.bucket.is_down = False
    return stage, stage.judge().problems


@pytest.mark.parametrize("down_s", [600, 3600, 4 * 3600])
def test_a_reader_is_not_repaired_again_and_again_for_one_outage(tmp_path: Path, down_s: float) -> None:
    stage, problems = played(tmp_path, down_s)
    assert problems == [] and stage.record("joined").status == "delivered"


def test_nor_is_one_with_a_capture_of_its_own(tmp_path: Path) -> None:
    stage, problems = played(tmp_path, 3600, has_capture=True)
    assert stage.record("joined").status == "delivered"
    assert problems == []
    assert {it["kind"] for it in stage.all("failure")} == {"input_unreadable"}


@pytest.mark.parametrize("has_capture", [False, True])
def test_a_reader_keeps_its_plan_while_the_store_is_silent(tmp_path: Path, has_capture: bool) -> None:
    stage = staged(tmp_path, has_capture=has_capture)
    stage.world.bucket.fails_after_wall_s = FROZEN_WALL_S
    stage.run(3600)
    assert stage.all("replanned", job="joined", cause="plan_broken") == []
    assert {it["kind"] for it in stage.all("failure")} == {"input_unreadable"}
    stage.world.bucket.is_down = False
    assert stage.judge().problems == [] and stage.record("joined").status == "delivered"


def test_a_capture_that_is_lost_during_the_outage_is_taken_again_before_its_end(tmp_path: Path) -> None:
    stage = staged(tmp_path, has_capture=True)
    stage.until("failure", kind="input_unreadable")
    stage.strike("dropout", stage.until("captured", job="joined")["node"])
    stage.run(2 * 3600)
    assert len(stage.all("captured", job="joined")) == 2
    stage.world.bucket.is_down = False
    stage.keeps_every_promise()
    assert stage.record("joined").status == "delivered"


@pytest.mark.parametrize("has_capture", [False, True])
def test_a_reader_waits_as_long_as_any_job_may_and_then_names_the_store(
    tmp_path: Path, has_capture: bool
) -> None:
    record = played(tmp_path, 5 * 3600, has_capture=has_capture)[0].record("joined")
    assert record.status == "failed" and record.ended_s == pytest.approx(record.due_s + 4 * 3600, abs=2)
    assert record.reason == (
        "still not delivered 4 hours after its deadline; the object store did not answer for the product of "
        "'east'; order again under a new key once it is back"
    )
