"""The disks cannot hold both a lost site's copies and the product of a job that is over six hours away."""

from pathlib import Path

import pytest

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.test_full_disks import Disks, disks, with_room_for_one_more_product

__all__ = ["disks"]


@known_issue_with_control("no copy of a delivered product is deleted to give an admitted job its room back")
def test_a_later_job_keeps_its_room_when_a_site_is_lost(
    tmp_path: Path, disks: Disks, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    stage, (lost, *_) = with_room_for_one_more_product(tmp_path, disks, monkeypatch, not_before_s=30_000)
    if is_triggered:
        stage.strike("dropout", lost)
    stage.run(stage.record("b").due_s + 5 * 3600 - stage.now_s)
    with promised():
        assert stage.record("b").status == "delivered"
