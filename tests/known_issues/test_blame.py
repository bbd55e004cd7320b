"""Promise 5: failures that name the wrong jobs or nodes, and setbacks that no fault explains."""

from pathlib import Path

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import Rule
from overfly.model.bundles import ControlBundle
from overfly.simulation.radios import Radios
from tests.known_issues.marks import known_issue, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_setbacks import after_a_short_reboot, naming


@known_issue("a client that sends no Overfly-Waited is taken to have waited since the fault")
def test_a_job_that_is_admitted_at_its_first_try_is_not_named_as_held_up(tmp_path: Path) -> None:
    stage = after_a_short_reboot(tmp_path, deadline_s=2500, after_s=1500)
    with promised():
        assert [event["kind"] for event in naming(stage)] == []


@known_issue("a lost message is no fault of any node, but a failure must name one")
def test_a_job_whose_commands_are_lost_blames_no_healthy_node(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    transmit = Radios.transmit

    def lose_control_bundles(radios: Radios, sender: str, peer: str, bundle: object) -> None:
        if stage.now_s > 4000 or not isinstance(bundle, ControlBundle):
            transmit(radios, sender, peer, bundle)

    monkeypatch.setattr(Radios, "transmit", lose_control_bundles)
    stage = Stage(tmp_path, chain(deadline_s=3000))
    assert stage.judge().figures["late"] == 1
    broken = [
        str(it) for it in check(tmp_path / "record").violations if it.rule in (Rule.LATE, Rule.SET_BACK)
    ]
    with promised():
        assert not broken
