"""The swarm's ledger knows only a store's size. All other hardware is held to its new figures by the check."""

from pathlib import Path

import pytest

from overfly.audit.check import check
from overfly.audit.verdict import Rule
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain


@pytest.mark.parametrize(
    ("key", "given", "doctored", "rule"),
    [
        ("terminals", 2, 1, Rule.TERMINALS),
        ("speedup", 2, 0.5, Rule.STEP),
        ("capture_s", 10, 40, Rule.CAPTURE),
    ],
)
def test_hardware_that_a_refit_has_taken_away_cannot_be_used(
    tmp_path: Path, key: str, given: float, doctored: float, rule: Rule
) -> None:
    shift = Shift(100, 300, {}, variant={"satellites": ["*"], "storage_mb": 20_000, key: given})
    Stage(tmp_path, chain(not_before_s=5000), shape="dense", shifts=[shift]).keeps_every_promise()
    path = tmp_path / "record/fleets/2/fleet.toml"
    before, found, after = path.read_text().rpartition(f"{key} = {given}")
    assert found
    path.write_text(f"{before}{key} = {doctored}{after}")
    assert rule in check(tmp_path / "record").counts
