"""Three rounds of the damage campaign. `python -m tests.campaign` plays hundreds."""

import sys
from pathlib import Path

from tests.campaign.fleet import kind_of_node
from tests.campaign.trial import run_trial
from tests.cluster.fleets import PATIENCE_WALL_S


def test_damage_changes_no_answer_and_every_node_heals(tmp_path: Path) -> None:
    outcome = run_trial(tmp_path / "trial", 1, 3, sys.executable, PATIENCE_WALL_S)
    assert outcome.problems == []
    assert {kind_of_node(d.node) for d in outcome.damages} == {"satellite", "plain station", "control site"}
    assert outcome.counts["jobs delivered"] > 0
