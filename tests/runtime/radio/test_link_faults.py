from pathlib import Path

import pytest

from overfly.runtime.radio.link_faults import LinkFaults
from overfly.runtime.stats import NodeStats
from tests.dtn.samples import FLEET, STATION, A, B, C


def test_a_blackout_darkens_every_contact_of_its_node_for_all_who_look(tmp_path: Path) -> None:
    LinkFaults(tmp_path / "link_faults", FLEET).set_blackout(A, True)
    link_faults = LinkFaults(tmp_path / "link_faults", FLEET)
    assert (link_faults.is_cut(A, B), link_faults.is_cut(C, A), link_faults.is_cut(B, C)) == (
        True,
        True,
        False,
    )


def test_a_miss_strikes_once_each_time_it_is_armed(tmp_path: Path) -> None:
    link_faults = LinkFaults(tmp_path / "link_faults", FLEET)
    for _ in range(2):
        link_faults.arm_miss(A)
        assert (link_faults.strike(B, C), link_faults.struck(A)) == (False, False)
        assert (link_faults.strike(B, A), link_faults.strike(A, C), link_faults.struck(A)) == (
            True,
            False,
            True,
        )


def test_isolated_stations_reach_only_their_own_group(tmp_path: Path) -> None:
    link_faults = LinkFaults(tmp_path / "link_faults", FLEET)
    link_faults.set_isolated([STATION, "dubai"])
    assert (link_faults.cut(STATION, "dubai"), link_faults.cut(STATION, "são tomé")) == (False, True)
    link_faults.set_isolated([STATION], ["dubai"])
    assert link_faults.cut(STATION, "dubai")
    link_faults.set_isolated([])
    assert not link_faults.cut(STATION, "são tomé")


@pytest.mark.parametrize("mapped", [LinkFaults, NodeStats])
def test_a_mapped_file_needs_no_more_room_once_it_is_made(tmp_path: Path, mapped: type) -> None:
    """On a full disk, the first write to a hole in a mapped file kills the process."""
    mapped(tmp_path / "file", FLEET)
    made = (tmp_path / "file").stat()
    assert made.st_blocks * 512 >= made.st_size > 0
