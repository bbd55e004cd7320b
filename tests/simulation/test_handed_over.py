"""A satellite says which pieces it has sent and then deleted on an order, of which a new leader knows nothing."""

from pathlib import Path

import pytest

from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.model.messaging.messages import Holding, Release
from tests.simulation.stage import Stage, early_and_late_capture


def test_a_new_leader_that_hears_the_sender_before_the_reader_has_nothing_captured_again(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, early_and_late_capture("01:00"))
    stage.until("booked")
    plan = stage.plan("a")
    capture, reader = plan.tasks[0], plan.tasks[-1].node
    transfer = next(it for it in plan.transfers if it.destination == reader)
    stage.run(transfer.arrival_s + 3600 - stage.now_s)
    assert reader in stage.holders("a", "cap") and not stage.all("computed")
    add = JobTelemetry.add
    monkeypatch.setattr(
        JobTelemetry, "add", lambda known, heard, report: heard.node != reader and add(known, heard, report)
    )
    stage.strike("reboot", stage.leader(), for_s=600)
    stage.until("elected")
    source = stage.world.machines[capture.node].core
    source.obey(Release((Holding(capture.output, transfer.pieces),), plan.revision))
    assert capture.node not in stage.holders("a", "cap")
    stage.run(400)
    monkeypatch.undo()
    assert not stage.all("failure", kind="plan_broken")
    stage.until("delivered")
    assert len(stage.all("captured", step="cap")) == 1
