"""A product is only in the object store, and that store is down for hours, or the fleet itself is for days."""

from pathlib import Path

import pytest

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.reading import Reading, reader
from tests.simulation.stage import chain
from tests.simulation.test_object_store import A_BIN_WALL_S, SHORT_BIN_WALL_S, answers
from tests.simulation.test_products_as_inputs import ARCHIVED_S
from tests.simulation.test_removals import remove
from tests.simulation.test_tenancy import play, with_copy
from tests.swarm.removing import OBJECT_STORE, with_settings


def played(folder: Path, down_s: float, *, has_capture: bool = False) -> tuple[Reading, list[str]]:
    job = reader("west", "east", deadline_s=3000 if has_capture else 600)
    if has_capture:
        job["steps"].insert(0, capture := chain("own", lon=-139.6)["steps"][0])
        job["steps"][-2]["inputs"] += (capture["id"],)
    with with_settings(OBJECT_STORE):
        stage = Reading(folder, job, at_s=ARCHIVED_S)
    stage.run(ARCHIVED_S - 1)
    stage.world.bucket.is_down = True
    stage.other_faults_s.append(stage.now_s)
    stage.run(down_s)
    stage.world.bucket.is_down = False
    return stage, stage.judge().problems


@pytest.mark.parametrize("down_s", [600, 3600, 4 * 3600])
def test_a_reader_is_not_repaired_again_and_again_for_one_outage(tmp_path: Path, down_s: float) -> None:
    stage, problems = played(tmp_path, down_s)
    assert problems == [] and stage.record("joined").status == "delivered"


@known_issue_with_control("a reader with a capture of its own gets a new plan every few minutes")
def test_nor_is_one_with_a_capture_of_its_own(tmp_path: Path, is_triggered: bool) -> None:
    stage, problems = played(tmp_path, 3600, has_capture=is_triggered)
    assert stage.record("joined").status == "delivered"
    with promised():
        assert problems == []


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


@known_issue_with_control("an object store is no node, so the check finds no fault that excuses the failure")
def test_the_check_accepts_what_an_outage_makes_of_a_reader(tmp_path: Path, is_triggered: bool) -> None:
    _, problems = played(tmp_path, 5 * 3600 if is_triggered else 600)
    assert all(problem.startswith("promise-5.failed") for problem in problems)
    with promised():
        assert problems == []


@known_issue_with_control(
    "nothing tells a snapshot on the same hardware from an original that is stopped for the bin's whole time"
)
def test_an_image_destroys_no_product_of_its_stopped_original(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    monkeypatch.setattr("overfly.ground.products.bin.BIN_WALL_S", SHORT_BIN_WALL_S)
    original, image, product = with_copy(tmp_path)
    remove(image, "deleted")
    play(A_BIN_WALL_S if is_triggered else SHORT_BIN_WALL_S / 2, image)
    with promised():
        assert answers(original) == {product}
