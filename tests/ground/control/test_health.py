"""When the ground takes a satellite to be down, by example."""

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
