"""A job reads a product that only the object store has, and that store is down for hours."""

from pathlib import Path

import pytest

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.reading import Reading, reader
from tests.simulation.test_products_as_inputs import ARCHIVED_S
from tests.swarm.removing import OBJECT_STORE, with_settings


def played(folder: Path, down_s: float) -> tuple[Reading, list[str]]:
    with with_settings(OBJECT_STORE):
        stage = Reading(folder, reader("west", "east", deadline_s=600), at_s=ARCHIVED_S)
    stage.run(ARCHIVED_S - 1)
    stage.world.bucket.is_down = True
    stage.other_faults_s.append(stage.now_s)
    stage.run(down_s)
    stage.world.bucket.is_down = False
    return stage, stage.judge().problems


@pytest.mark.parametrize("down_s", [600, 3600])
def test_a_reader_is_not_repaired_again_and_again_for_one_outage(tmp_path: Path, down_s: float) -> None:
    _, problems = played(tmp_path, down_s)
    assert problems == []


@known_issue_with_control("a reader is given up four hours after its deadline, though its input is safe")
def test_an_outage_costs_a_reader_only_time(tmp_path: Path, is_triggered: bool) -> None:
    stage, problems = played(tmp_path, 5 * 3600 if is_triggered else 600)
    is_delivered = stage.record("joined").status == "delivered"
    assert is_delivered or any(problem.startswith("promise-5.failed") for problem in problems)
    with promised():
        assert is_delivered
