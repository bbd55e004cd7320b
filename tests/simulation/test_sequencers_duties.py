"""The sequencer is the one thread that every job passes, so it leaves to others all that they can do."""

from pathlib import Path
from unittest.mock import patch

from overfly.ground.records.registry import Registry
from overfly.ground.sequencer.announced import KEPT_S
from overfly.ground.uplink import Uplinks
from overfly.model.messaging.messages import EndJobs, Report, Telemetry
from overfly.planning.moves import Proposer
from overfly.simulation.planners import SimulatedPlanners
from tests.simulation.stage import Stage, chain


def answers_to_a_late_report(stage: Stage, satellite: str) -> tuple[int, int, int]:
    """Count the ends that the shard and the sequencer send for it, and the sequencer's reads of the records."""
    own = stage.ground_control.sequencer.reception._ended._uplinks
    with (
        patch.object(Uplinks, "send", autospec=True, side_effect=Uplinks.send) as send,
        patch.object(Registry, "records", autospec=True, side_effect=Registry.records) as read,
    ):
        stage.downlink(
            Telemetry(satellite, 0, stage.now_s, (Report("a", 1, True, (), (), (), (), (), ()),), ())
        )
        stage.run(3)
    senders = [call.args[0] for call in send.call_args_list if isinstance(call.args[2], EndJobs)]
    reads = sum(call.args[1] == ["a"] for call in read.call_args_list)
    return len(senders) - senders.count(own), senders.count(own), reads


def test_a_shard_tells_of_an_end_that_this_leader_has_seen_and_the_records_of_any_other(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    maker = stage.until("captured")["node"]
    stage.until("delivered")
    stage.run(900)
    assert answers_to_a_late_report(stage, maker) == (1, 0, 0)
    stage.strike("reboot", stage.leader(), for_s=60)
    stage.until("elected")
    stage.run(900)
    assert answers_to_a_late_report(stage, maker) == (0, 1, 1)


def test_a_leader_forgets_old_ends(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("a"), chain("b"), shape="dense", gap_s=2 * KEPT_S)
    stage.until("delivered", job="a")
    stage.run(KEPT_S)
    stage.until("delivered", job="b")
    stage.run(900)
    announced = stage.ground_control.sequencer.jobs.announced
    assert announced.get("b") and not announced.get("a")


def test_a_jobs_progress_reaches_the_planner_unread(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.strike("dropout", stage.until("captured")["node"], for_s=3000)
    broken = stage.plan("a")
    with (
        patch.object(SimulatedPlanners, "plan", autospec=True, side_effect=SimulatedPlanners.plan) as asked,
        patch.object(Proposer, "propose", autospec=True, side_effect=Proposer.propose) as planned,
    ):
        stage.until("replanned")
    sent, come = asked.call_args.args[1], planned.call_args.args[1]
    assert sent.is_repair and sent.progress is None
    assert come.progress.plan == broken and come.packed is None
