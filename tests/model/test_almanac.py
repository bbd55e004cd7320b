"""Pruning must change nothing that anybody can still ask of an almanac."""

import math
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.model import codec
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.roster import RosterChange
from overfly.model.messaging.messages import NewVersions
from overfly.simulation.disk import MemoryDisk
from tests.dtn.test_almanac_keeper import FLEET, start

GAP_S = 43_200


def grow(almanac: Almanac, rng: Random, *, joins: bool) -> FleetVersion:
    latest, at_s = almanac.fleet_at(FLEET, math.inf), almanac.latest * GAP_S
    orbits = [replace(one, raan_deg=one.raan_deg + rng.choice((0, 0.01))) for one in latest.satellites]
    orbits += [replace(orbits[0], name=f"new-{almanac.latest}", mean_anomaly_deg=rng.uniform(0, 360))] * joins
    nodes = RosterChange.listing(replace(latest, satellites=tuple(reversed(orbits))))
    return almanac.next_version(FLEET, FleetVersion.of(0, at_s, at_s, orbits, nodes=nodes), at_s)


def history(count: int, seed: int = 0) -> tuple[Almanac, Almanac]:
    """Return an almanac with `count` versions, and one that was pruned after each."""
    whole, pruned, rng = Almanac(), Almanac(), Random(seed)
    for place in range(count):
        whole.hear([version := grow(pruned, rng, joins=place in (3, 9))])
        pruned = Almanac((*pruned.versions, version)).pruned()
    return whole, pruned


def test_a_year_of_refreshes_takes_no_more_room_than_a_month() -> None:
    month, year = (codec.encode(history(count)[1].versions) for count in (60, 730))
    assert len(year) < 1.1 * len(month)


@pytest.mark.parametrize("seed", range(3))
def test_the_contact_plan_is_the_same_with_and_without_pruning(seed: int) -> None:
    whole, pruned = history(45, seed)
    assert len(pruned.versions) < 30 and pruned.digest == whole.digest
    for number in (whole.latest, *(version.number for version in whole.with_nodes)):
        one, other = (
            ContactPlan(FLEET).following(almanac.up_to(number)).near(whole.last_from_s).contacts
            for almanac in (whole, pruned)
        )
        assert all(map(np.array_equal, one, other))


@pytest.mark.parametrize("known", [1, 3, 5, 8, 20, 40])
def test_a_node_that_was_away_catches_up_and_keeps_only_what_matters(known: int) -> None:
    (whole, pruned), disk = history(45), MemoryDisk()
    start(disk, NewVersions(whole.up_to(known).versions, known, 0))
    start(disk, NewVersions(pruned.after(pruned.number_of(whole.digest_of(known))), pruned.latest, 0))
    assert start(disk.after_crash()) == pruned.versions
    assert len(list(disk.labels("versions"))) == len(pruned.versions)


def test_no_node_changes_its_number_wherever_the_file_lists_it() -> None:
    whole, _ = history(12)
    rosters = [whole.up_to(number).roster(FLEET).numbers for number in (1, 5, 11)]
    assert rosters[0].items() < rosters[1].items() < rosters[2].items()
