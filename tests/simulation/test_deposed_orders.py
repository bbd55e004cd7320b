"""A leader that may have been deposed, or whose news is out of date, has nothing deleted."""

from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest

from overfly.ground.jobs.copies import Copies
from overfly.ground.jobs.events import NodeChanged
from overfly.ground.network.messages import Downlinked, Message, StationReport
from overfly.ground.shard.runner import JobRunner
from overfly.ground.uplink import Uplinks
from overfly.model.messaging.messages import (
    Release,
)
from tests.simulation.stage import STEP_S, Stage, chain, early_and_late_capture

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
    old, shard, plan = stage.ground_control, stage.shard, stage.plan("a")
    monkeypatch.setattr(old.sequencer.shards, "close", lambda: None)
    order = Release(stage.world.machines[maker].core.store.holdings("a"), plan.revision)
    stage.strike("pause", stage.leader(), for_s=600)
    stage.until("elected")
    stage.until("fault", phase="end")
    with monkeypatch.context() as patch:
        old.term.is_open = True  # It has not found out yet.
        patch.setattr(Copies, "release_orders", lambda *_: {maker: order})
        shard.jobs.handle(shard.jobs.controllers["a"], NodeChanged(maker))
    stage.run(1800)
    assert not stage.all("released", node=maker, step="cap")


def test_a_deposed_leader_passes_on_no_end_that_its_successor_has_not_logged(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, tell = Stage(tmp_path, chain()), JobRunner.tell_in_turns
    stage.run(60)
    old, heard = stage.ground_control, list[Message]()
    monkeypatch.setattr(old.sequencer.shards, "close", lambda: None)
    stage.strike("pause", stage.leader(), for_s=300)
    stage.until("captured")
    successor, handle = stage.ground_control, stage.ground_control.handle
    monkeypatch.setattr(successor, "handle", lambda message: (heard.append(message), handle(message)))
    while not stage.record("a").ended:
        stage.world.timeline.run_until(stage.now_s + STEP_S)
    assert not stage.all("delivered")

    def tell_late(jobs: JobRunner, *news: Any) -> None:
        stage.world.timeline.after(HOUR_S, lambda: tell(jobs, *news))

    monkeypatch.setattr(JobRunner, "tell_in_turns", tell_late)
    stage.strike("reboot", stage.leader(), for_s=300)
    elected_s = stage.until("elected")["t"]
    old.term.is_open = True  # It has not found out yet.
    with patch.object(Uplinks, "send", autospec=True, side_effect=Uplinks.send) as send:
        for message in heard:
            if isinstance(message, StationReport | Downlinked):
                old.handle(message)
        stage.run(60)
    assert not [call for call in send.call_args_list if call.args[2].ended]
    logged_s = stage.until("delivered")["t"]
    assert not [e for e in stage.all("released", step="ortho") if elected_s < e["t"] < logged_s]
    stage.keeps_every_promise()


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
