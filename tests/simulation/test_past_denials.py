"""Only the denials that are not yet over count against their limit."""

from pathlib import Path

import pytest

from overfly.ground.network.messages import Deny
from overfly.model.future import spawn
from overfly.model.operations.denial import Denial
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer


def test_a_denial_that_is_over_leaves_room_for_another(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("overfly.ground.sequencer.operators.denying.MAX_DENIALS", 1)
    stage, codes = Stage(tmp_path, chain(), shape="sparse"), []
    for wait_s in (400, 10, 200):
        stage.run(wait_s)
        denial = Denial(station="oregon", from_s=stage.now_s, until_s=stage.now_s + 100)
        asked = Deny(caller=stage.leader(), call_id=0, denial=denial, is_withdrawn=False, by="owner")
        codes.append(answer(stage, spawn(stage.ground_control.sequencer.answer(asked))).code)
    assert codes == [201, 409, 201]
