"""A product is only in the object store, and that store is down for hours, or the fleet itself is for days."""

from pathlib import Path

import pytest

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.test_object_store import A_BIN_WALL_S, SHORT_BIN_WALL_S, answers
from tests.simulation.test_removals import remove
from tests.simulation.test_store_outages import played
from tests.simulation.test_tenancy import play, with_copy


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
