from pathlib import Path

from overfly.runtime.radio.ether import Ether
from tests.dtn.samples import FLEET, STATION, A, B, C


def test_a_blackout_darkens_every_contact_of_its_node_for_all_who_look(tmp_path: Path) -> None:
    Ether(tmp_path / "ether", FLEET).set_blackout(A, True)
    ether = Ether(tmp_path / "ether", FLEET)
    assert (ether.dark(A, B), ether.dark(C, A), ether.dark(B, C)) == (True, True, False)


def test_a_miss_strikes_once_each_time_it_is_armed(tmp_path: Path) -> None:
    ether = Ether(tmp_path / "ether", FLEET)
    for _ in range(2):
        ether.arm_miss(A)
        assert (ether.strike(B, C), ether.struck(A)) == (False, False)
        assert (ether.strike(B, A), ether.strike(A, C), ether.struck(A)) == (True, False, True)


def test_isolated_stations_reach_only_their_own_group(tmp_path: Path) -> None:
    ether = Ether(tmp_path / "ether", FLEET)
    ether.set_isolated([STATION, "dubai"])
    assert (ether.cut(STATION, "dubai"), ether.cut(STATION, "são tomé")) == (False, True)
    ether.set_isolated([STATION], ["dubai"])
    assert ether.cut(STATION, "dubai")
    ether.set_isolated([])
    assert not ether.cut(STATION, "são tomé")
