"""A satellite that has been taken over, and says that its host is too slow."""

from pathlib import Path

import pytest

from overfly.model.messaging.messages import Report, Telemetry
from tests.simulation.stage import Stage, chain
from tests.swarm.trial import Event

MAX_RERUNS = 2


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_lie_about_lag_does_not_lift_the_limit_on_reruns(tmp_path: Path, is_triggered: bool) -> None:
    """Every capture is lost with its satellite, so no plan succeeds. No host is slow."""
    stage = Stage(tmp_path, chain(deadline_s=1800), shape="dense", policy=f"repair.max_reruns = {MAX_RERUNS}")
    stage.until("booked")
    liar = stage.plan("a").tasks[0].node

    def lose_the_capture(event: Event) -> None:
        if event["event"] == "captured":
            stage.world.timeline.after(0.01, lambda: stage.strike("dropout", event["node"], for_s=60))

    stage.listeners.append(lose_the_capture)
    while not stage.record("a").ended:
        if (machine := stage.world.machines[liar]).alive:
            report = Report("a", stage.plan("a").revision, True, (), (), (), (), (), ())
            stage.downlink(
                Telemetry(liar, machine.core.boot_s, stage.now_s, (report,), (), lags=is_triggered)
            )
        stage.run(600)
    assert stage.record("a").status == "failed" and not stage.all("failure", kind="overrun")
    assert len(stage.all("captured")) <= 2 * (1 + MAX_RERUNS)
