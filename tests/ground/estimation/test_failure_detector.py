"""When the ground takes a satellite to be down, by example."""

import pytest

from overfly.ground.estimation.failure_detector import LONE_WITNESS_SILENCES, NOTICE_S, FailureDetector
from overfly.model.messages import MissedContact


def with_x_down() -> FailureDetector:
    health = FailureDetector({})
    health.suspect("first", MissedContact("x", at_s=100))
    health.suspect("second", MissedContact("x", at_s=160))
    return health


def test_one_witness_accuses_and_two_agree_that_it_is_down() -> None:
    health = FailureDetector({})
    assert not health.suspect("first", MissedContact("x", at_s=100))
    assert "x" in health.suspected and not health.down
    assert health.suspect("second", MissedContact("x", at_s=160))
    assert health.down == {"x": 100 - NOTICE_S}


@pytest.mark.parametrize("order", [1, -1], ids=["in-order", "overtaken"])
@pytest.mark.parametrize(("later_s", "is_down"), [(5, True), (60, False)])
def test_two_cut_windows_agree_only_if_they_were_cut_at_once(
    command: int, later_s: int, is_down: bool
) -> None:
    health = FailureDetector({})
    cuts = [
        ("first", MissedContact("x", 100, cut_until_s=500)),
        ("second", MissedContact("x", 100 + later_s, 500)),
    ]
    assert [health.suspect(*cut) for cut in cuts[::command]] == [False, is_down]
    assert "x" in health.suspected
    health.suspect("third", MissedContact("x", at_s=200))  # Its window never opened.
    assert "x" in health.down


def test_a_lone_witness_is_believed_in_the_end() -> None:
    health = FailureDetector({})
    *early, last = (
        health.suspect("only", MissedContact("x", 100 * n)) for n in range(1, LONE_WITNESS_SILENCES + 1)
    )
    assert last and not any(early)


def test_a_witness_that_was_out_itself_does_not_count() -> None:
    health = with_x_down()
    health.suspect("x", MissedContact("y", at_s=200))
    assert "y" not in health.suspected


def test_only_word_that_was_written_after_the_silences_clears_it() -> None:
    health = with_x_down()
    assert not health.hear("x", boot_s=0, at_s=90)
    assert "x" in health.down
    assert health.hear("x", boot_s=400, at_s=410)
    assert not health.down and not health.suspected


def test_it_is_remembered_when_it_was_out() -> None:
    health = with_x_down()
    health.hear("x", boot_s=400, at_s=410)
    assert [health.was_out("x", at_s, at_s) for at_s in (50, 200, 450)] == [False, True, False]


def test_a_restart_that_no_neighbour_noticed_is_taken_to_have_been_brief() -> None:
    """Otherwise the ground would give up the copies that the satellite had sent just before."""
    health = FailureDetector({})
    health.hear("x", boot_s=2000, at_s=2010)
    assert health.was_out("x", 1990, 2000)
    assert not health.was_out("x", 0, 1900)
