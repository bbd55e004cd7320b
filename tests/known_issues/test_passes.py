"""A satellite that has moved far gets new passes only on antennas that the standing plan leaves idle."""

from pathlib import Path

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.fleets.fleet_file import parse_fleet
from tests.fleets import KESTREL
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("mending takes no antenna from a published pass")
def test_a_satellite_without_crosslinks_has_passes_after_a_large_move_in_a_crowded_fleet(
    is_triggered: bool,
) -> None:
    text = KESTREL.read_text()
    fleet = parse_fleet(text + '\n[[variant]]\nsatellites = ["a-007"]\nterminals = 0\n', Path())
    plan, old = ContactPlan(fleet), fleet.satellites[7]
    moved = replace(old, mean_anomaly_deg=old.mean_anomaly_deg + (180 if is_triggered else 5))
    plan.almanac.hear([plan.almanac.next_version(fleet, FleetVersion.of(0, 0, 0, [moved]), 0)])
    with promised():
        assert plan.of(old.name, 0, 6 * 3600)
