"""Each telecommand costs the satellites several hops, so none is sent before it is needed."""

from collections import Counter
from pathlib import Path
from unittest.mock import patch

import pytest

from overfly.ground.uplink import Uplinks
from overfly.model.messaging.messages import EndJobs, Execute, Report, Telemetry
from tests.simulation.stage import Stage, chain
from tests.simulation.test_moves import lose_commands

LATER = tuple(chain(f"j{i}", lon=40 * i - 160, not_before_s=2400) for i in range(6))


def test_a_command_that_has_time_to_spare_is_sent_once(tmp_path: Path) -> None:
    with patch.object(Uplinks, "send", autospec=True, side_effect=Uplinks.send) as send:
        Stage(tmp_path, *LATER, shape="dense").keeps_every_promise()
    commands = [call.args[1:] for call in send.call_args_list if isinstance(call.args[2], Execute)]
    assert any(len(way.route) > 1 for _, _, way in commands)
    assert set(Counter((satellite, order.command.job) for satellite, order, _ in commands).values()) == {1}


def test_such_a_command_is_still_in_time_if_it_is_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = Stage(tmp_path, *LATER, shape="dense")
    lost = lose_commands(monkeypatch, lambda command: command not in lost)
    assert stage.keeps_every_promise().figures["delivered"] == len(LATER) <= len(lost)


def test_an_end_is_told_again_only_for_a_report_made_after_it_was_due(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="dense")
    maker = stage.until("captured")["node"]

    def ends_sent_for_a_report(at_s: float) -> int:
        with patch.object(Uplinks, "send", autospec=True, side_effect=Uplinks.send) as send:
            stage.downlink(Telemetry(maker, 0, at_s, (Report("a", 1, True, (), (), (), (), (), ()),), ()))
            stage.run(3)
        return sum(
            call.args[1] == maker and isinstance(call.args[2], EndJobs) for call in send.call_args_list
        )

    ended_s = stage.until("delivered")["t"]
    stage.run(3)
    assert ends_sent_for_a_report(ended_s - 1) == 0
    stage.run(900)
    assert ends_sent_for_a_report(stage.now_s) == 1
