"""An operator's command whose outcome does not reach them."""

from pathlib import Path

import msgspec
import pytest

from overfly.model.fleets.almanac import OrbitsChanged
from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.test_new_orbits import CROWD, last_camera, planned
from tests.simulation.test_outages import answer, service
from tests.simulation.test_slow_answers import ask_until_answered, manoeuvre, slow_reviews


@known_issue_with_control("only the leader's site remembers what an update has changed")
def test_an_update_of_the_orbits_says_what_it_changed_though_the_leader_is_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    stage, plans = planned(tmp_path, *CROWD)
    _, camera = last_camera(plans)
    slow_reviews(monkeypatch)
    draft = manoeuvre(stage, camera)
    assert "is made" in answer(stage, service(stage).change_orbits(draft)).reason
    if is_triggered:
        stage.strike("reboot", stage.leader(), for_s=600)
        stage.until("elected")
        stage.run(60)
    said = msgspec.json.decode(ask_until_answered(stage, draft)[-1].body, type=OrbitsChanged)
    assert said.version == 2
    with promised():
        assert said.satellites == (camera,)
