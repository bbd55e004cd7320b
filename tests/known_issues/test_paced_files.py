"""A paced batch waits only for its sender's earlier jobs, so the later ones of another file can take all the room."""

import pytest

from overfly.model.jobs.job import ErrorBody
from tests.api.test_batch_rounds import NO_ROOM, Fleet
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("the client cannot tell a job that will fit later from one that never does")
def test_a_paced_job_waits_for_room_that_another_file_takes_first(
    monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    others = [f"from another file, {number}" for number in range(5 if is_triggered else 1)]

    def decide(*_: object) -> ErrorBody | None:
        if others and not any(fleet.jobs()):
            fleet.admit(others.pop())
        return NO_ROOM if any(fleet.jobs()) else None

    with Fleet(monkeypatch) as fleet:
        fleet.decide = decide
        with promised():
            assert fleet.errors(3, paced=True) == [None] * 3
