"""On real processes, a plan for the latest orbits holds though no satellite has heard of them."""

from pathlib import Path
from random import Random

import pytest

from overfly.client import Client
from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.fleets.fleet_file import load_fleet
from overfly.runtime.host.rotation import read_meters
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, three_site_fleet
from tests.cluster.test_up import up
from tests.fleets import small
from tests.new_orbits import Shift, refresh, write_changing_fleet

NO_WORD = """\
from overfly.ground.sequencer.fleet_versions.version_sender import VersionSender
VersionSender._call = lambda *_: 0
"""


def test_radios_keep_the_trimmed_contacts_before_any_word(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    shift = Shift(0, 0, refresh(len(small().satellites), Random(0), 60))
    fleet, _ = write_changing_fleet(tmp_path, three_site_fleet(tmp_path).read_text(), [shift])
    (tmp_path / "sitecustomize.py").write_text(NO_WORD)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    with (
        up(fleet, data := tmp_path / "data") as running,
        Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator,
    ):
        operator.update_orbits(tmp_path / "version-2.json")
        eventually(lambda: events(data, "fleet_changed"), running.launcher)
        plan = ContactPlan(load_fleet(fleet))
        old = {row[:3] for row in plan.rows(0, 3 * 86_400)}
        plan.almanac.hear([FleetVersion.from_log(events(data, "fleet_changed")[0])])
        later = {row[:3] for row in plan.rows(0, 3 * 86_400) if not plan.fleet.is_station(row[1])} - old
        eventually(lambda: later & set(+read_meters([data])), running.launcher)
    assert all(plan.fleet.is_station(event["node"]) for event in events(data, "fleet_heard"))
