"""A leader that may have been deposed, or whose news is out of date, has nothing deleted."""

from pathlib import Path

import pytest

from overfly.ground.jobs.copies import Copies
from overfly.ground.jobs.events import NodeChanged
from overfly.model.messages import Release, Telecommand
from tests.simulation.stage import Stage, early_and_late_capture

HOUR_S = 3600


def test_a_deposed_leader_does_not_take_its_successors_attempt_for_an_old_one(tmp_path: Path) -> None:
    stage = Stage(tmp_path, early_and_late_capture("01:30"), shape="dense")
    stage.until("saved", step="cap")
    stage.run(2400)
    wakes_s = stage.now_s + HOUR_S
    stage.strike("pause", stage.leader(), for_s=HOUR_S)
    # The holders seem lost, so the next leader has the tile captured again.
    stage.strike("pause", *sorted(stage.holders("a", "cap")), for_s=1800)
    stage.run(wakes_s - 600 - stage.now_s)
    capture = stage.plan("a").tasks[0].output
    assert capture.attempt > 1 and stage.all("saved", step="cap", attempt=capture.attempt)
    stage.strike("reboot", stage.leader(), for_s=20)  # Two of three sites are now out, so nobody leads.
    stage.run(200)
    stage.strike("reboot", *sorted(stage.holders_by_piece(capture, 1)[0]), for_s=60)
    stage.run(wakes_s + 1500 - stage.now_s)
    assert not stage.all("superseded", step="cap", attempt=capture.attempt)
    assert len(stage.holders_by_piece(capture, 1)[0]) >= 2


def test_a_leader_that_wakes_deposed_sends_no_order_that_was_due(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, early_and_late_capture("01:30"), shape="dense")
    maker = stage.until("saved", step="cap")["node"]
    stage.run(1200)
    old, plan = stage.ground_control, stage.plan("a")
    order = Telecommand(release=Release(stage.world.machines[maker].core.store.holdings("a"), plan.revision))
    stage.strike("pause", stage.leader(), for_s=600)
    stage.until("elected")
    stage.until("fault", phase="end")
    with monkeypatch.context() as patch:
        old.term.is_open = True  # It has not found out yet.
        patch.setattr(Copies, "release_orders", lambda *_: {maker: order})
        old.jobs.handle(old.jobs.controllers["a"], NodeChanged(maker))
    stage.run(1800)
    assert not stage.all("released", node=maker, step="cap")


@pytest.mark.parametrize("has_third_leader", [False, True])
def test_a_saved_attempt_does_not_give_way_to_one_that_an_earlier_leader_has_superseded(
    tmp_path: Path, has_third_leader: bool
) -> None:
    """That leader's order to delete may still be on its way, and then neither attempt would be left."""
    stage = Stage(tmp_path, early_and_late_capture("01:30"), shape="dense")
    stage.until("saved", step="cap")
    stage.run(2400)
    first, wakes_s = stage.plan("a").tasks[0].output, stage.now_s + 2 * HOUR_S
    stage.strike("pause", *sorted(stage.holders("a", "cap")), for_s=2 * HOUR_S)
    stage.until("superseded", step="cap", attempt=first.attempt)
    second = stage.plan("a").tasks[0].output
    stage.run(wakes_s - 900 - stage.now_s)
    stage.strike("reboot", stage.leader(), for_s=20)
    stage.strike("pause", *sorted(stage.holders_by_piece(second, 1)[0]), for_s=HOUR_S)
    stage.run(1800)
    assert stage.plan("a").tasks[0].output == first
    if has_third_leader:
        stage.strike("reboot", stage.leader(), for_s=20)
    stage.run(2 * HOUR_S)
    assert not stage.all("superseded", step="cap", attempt=second.attempt)
    stage.keeps_every_promise()
