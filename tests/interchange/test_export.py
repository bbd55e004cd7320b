import json
import random
from itertools import pairwise

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Router
from overfly.interchange import hdtn, ion
from overfly.interchange.arrival import earliest_route
from overfly.interchange.files import read_schedule
from overfly.interchange.standing import fleet_schedule
from overfly.model.fleets.fleet_file import load_fleet
from tests.fleets import SMALL


@pytest.mark.parametrize("name", ["plan.ionrc", "plan.json", "plan.csv"])
def test_an_export_reads_back_as_what_each_node_knows(tmp_path, name):
    command = ["contacts", "--fleet", str(SMALL), "--start", "2027-01-04T01:00Z", "--hours", "1"]
    assert CliRunner().invoke(app, [*command, "--out", str(tmp_path / name)]).exit_code == 0
    fleet, contacts = load_fleet(SMALL), read_schedule(tmp_path / name).contacts
    plan = ContactPlan(fleet)
    known = {(n, c.peer, c.start_s, c.end_s): c.out_mbps for n in fleet.names for c in plan.of(n, 3600, 7200)}
    assert {contact[:4]: contact.mbps for contact in contacts} == pytest.approx(known, abs=1e-4)
    assert len(contacts) == len(known) > 500


def test_an_export_keeps_to_what_ionadmin_takes():
    """Its numbers are whole and above 0, and it ignores a contact that so much as touches one of the same pair."""
    lines = "".join(ion.write(fleet_schedule(load_fleet(SMALL), 0, 6 * 3600))).splitlines()
    added = [tuple(map(int, line.split()[2:])) for line in lines if line.startswith("a contact")]
    spans = sorted(((source, to), start, stop) for start, stop, source, to, _ in added)
    assert len(added) > 500 and all(start < stop and min(rest) > 0 for start, stop, *rest in added)
    assert all(a[0] != b[0] or a[2] < b[1] for a, b in pairwise(spans))


def test_an_export_has_whole_numbers_and_both_rates_for_hdtn():
    """A field that is not whole is read as 0 there."""
    contacts = json.loads("".join(hdtn.write(fleet_schedule(load_fleet(SMALL), 0, 3600))))["contacts"]
    assert {type(value) for contact in contacts for value in contact.values()} == {int}
    assert all(0 < contact["rateBitsPerSec"] <= 1e6 * contact["rate"] for contact in contacts)


def test_the_search_agrees_with_the_fleets_own():
    fleet = load_fleet(SMALL)
    unguarded = replace(fleet.settings, open_guard_s=0, close_guard_s=0, hop_guard_s=0, control_share=0)
    router = Router(replace(fleet, settings=unguarded), ContactPlan(fleet), hop_charge_s=0)
    schedule = fleet_schedule(fleet, 0, 6 * 3600)
    # The fleet's routes never pass through a station.
    schedule = schedule._replace(contacts=[c for c in schedule.contacts if not fleet.is_station(c.source)])
    draw = random.Random(1)
    for _ in range(60):
        source = draw.choice(fleet.satellites).name
        goal = draw.choice([name for name in fleet.names if name != source])
        at_s, size_mb = draw.uniform(0, 3600), draw.choice([0, 250, 1500])
        ours = earliest_route(schedule, source, [goal], at_s, size_mb)
        assert ours[-1].arrives_s == pytest.approx(router.route(source, goal, at_s, size_mb)[-1].end_s)
