"""A leader that is behind with the stations' reports does nothing that would put it further behind."""

from pathlib import Path

import pytest

from overfly.ground.network import messages as msg
from overfly.ground.network.membership import Unread
from overfly.model.timeouts import CALL_WALL_S
from tests.simulation.stage import Stage, chain


def fall_behind(stage: Stage, by_s: float, monkeypatch: pytest.MonkeyPatch) -> list[msg.Message]:
    """Have each station's report wait for `by_s` at the leader. Return a list that the reports are added to."""
    site = stage.world.machines[stage.leader()]
    handle, reports = site.core.handle, list[msg.Message]()

    def handle_late(message: msg.Message) -> None:
        if isinstance(message, msg.StationReport):
            reports.append(message)
            site.at(site.now() + by_s, lambda: handle(message))
        else:
            handle(message)

    monkeypatch.setattr(site.core, "handle", handle_late)
    monkeypatch.setattr(site.core.membership, "unread", lambda: Unread(by_s))
    return reports


@pytest.mark.parametrize("by_s", [200, 900])
def test_a_product_whose_reports_wait_to_be_read_is_not_taken_for_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, by_s: float
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    fall_behind(stage, by_s, monkeypatch)
    stage.run(stage.plan("a").delivery_s + 1800 - stage.now_s)
    assert stage.all("failure", kind="plan_broken") == []
    monkeypatch.undo()
    stage.until("delivered")


def test_no_confirmations_are_asked_for_while_they_would_be_read_too_late(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("booked")
    reports = fall_behind(stage, 70, monkeypatch)
    stage.run(stage.plan("a").delivery_s + 300 - stage.now_s)
    reports.clear()
    stage.run(10 * CALL_WALL_S * stage.world.timeline.speed)
    assert 0 < len(reports) <= 11 * len({report.station for report in reports})
    monkeypatch.undo()
    stage.until("delivered")
