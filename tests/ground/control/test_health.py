"""When the ground takes a satellite to be down, by example."""

import pytest

from overfly.ground.control.health import LONE_WITNESS_SILENCES, NOTICE_S, Health
from overfly.model.messages import Silence


def with_x_down() -> Health:
    health = Health({})
    health.accuse("first", Silence("x", at_s=100))
    health.accuse("second", Silence("x", at_s=160))
    return health


def test_one_witness_accuses_and_two_agree_that_it_is_down() -> None:
    health = Health({})
    assert not health.accuse("first", Silence("x", at_s=100))
    assert "x" in health.accused and not health.down
    assert health.accuse("second", Silence("x", at_s=160))
    assert health.down == {"x": 100 - NOTICE_S}


@pytest.mark.parametrize("order", [1, -1], ids=["in-order", "overtaken"])
@pytest.mark.parametrize(("later_s", "is_down"), [(5, True), (60, False)])
def test_two_cut_windows_agree_only_if_they_were_cut_at_once(order: int, later_s: int, is_down: bool) -> None:
    health = Health({})
    cuts = [("first", Silence("x", 100, cut_until_s=500)), ("second", Silence("x", 100 + later_s, 500))]
    assert [health.accuse(*cut) for cut in cuts[::order]] == [False, is_down]
    assert "x" in health.accused
    health.accuse("third", Silence("x", at_s=200))  # Its window never opened.
    assert "x" in health.down


def test_a_lone_witness_is_believed_in_the_end() -> None:
    health = Health({})
    *early, last = (health.accuse("only", Silence("x", 100 * n)) for n in range(1, LONE_WITNESS_SILENCES + 1))
    assert last and not any(early)


def test_a_witness_that_was_out_itself_does_not_count() -> None:
    health = with_x_down()
    health.accuse("x", Silence("y", at_s=200))
    assert "y" not in health.accused


def test_only_word_that_was_written_after_the_silences_clears_it() -> None:
    health = with_x_down()
    assert not health.hear("x", boot_s=0, at_s=90)
    assert "x" in health.down
    assert health.hear("x", boot_s=400, at_s=410)
    assert not health.down and not health.accused


def test_it_is_remembered_when_it_was_out() -> None:
    health = with_x_down()
    health.hear("x", boot_s=400, at_s=410)
    assert [health.was_out("x", at_s, at_s) for at_s in (50, 200, 450)] == [False, True, False]


def test_a_restart_that_no_neighbour_noticed_is_taken_to_have_been_brief() -> None:
    """Otherwise the ground would give up the copies that the satellite had sent just before."""
    health = Health({})
    health.hear("x", boot_s=2000, at_s=2010)
    assert health.was_out("x", 1990, 2000)
    assert not health.was_out("x", 0, 1900)
