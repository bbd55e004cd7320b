"""The fleets and contact plans that tests share."""

import pytest

from tests.swarm.fleets import ALL_SHAPES, SHAPES, contacts_of, fleet_of


def test_a_name_that_was_lent_to_one_fleet_gives_the_next_its_own_contacts(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    assert fleet_of("sparse").names != fleet_of("dense").names
    for shape in ("sparse", "dense"):
        monkeypatch.setitem(ALL_SHAPES, "lent", SHAPES[shape])
        assert contacts_of("lent").fleet.names == fleet_of("lent").names == fleet_of(shape).names
