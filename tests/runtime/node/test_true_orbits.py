"""Radios and cameras follow the latest version, whether or not their node has heard of it."""

from pathlib import Path

from msgspec.structs import replace

from overfly.contacts.notices import COMMITTED, Notice, NoticeFile
from overfly.model.fleets.almanac import Almanac, FleetVersion, basis_of
from overfly.runtime.node.true_orbits import TrueOrbits
from tests.fleets import small

SECOND, THIRD = (FleetVersion.of(n, 0, 0, [replace(small().satellites[0], raan_deg=n)]) for n in (2, 3))


def test_the_world_does_not_wait_for_the_node_to_hear(tmp_path: Path) -> None:
    world = TrueOrbits(heard := Almanac(), NoticeFile(tmp_path / COMMITTED, small()), ())
    NoticeFile(tmp_path / COMMITTED, small()).write(Notice((0, 0), (SECOND,), basis_of(small())))
    assert [world.catch_up(), world.catch_up()] == [True, False]
    assert (world.almanac.latest, heard.latest) == (2, 1)


def test_a_host_that_is_behind_goes_by_what_its_node_has_heard(tmp_path: Path) -> None:
    NoticeFile(tmp_path / COMMITTED, small()).write(Notice((0, 0), (SECOND,), basis_of(small())))
    world = TrueOrbits(heard := Almanac(), NoticeFile(tmp_path / COMMITTED, small()), ())
    heard.hear([SECOND, THIRD])
    assert world.catch_up() and world.almanac.latest == 3
