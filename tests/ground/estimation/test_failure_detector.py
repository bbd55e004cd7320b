"""When the ground takes a satellite to be down, by example."""

import pytest

from overfly.ground.estimation.failure_detector import FailureDetector
from overfly.model.messaging.messages import MissedContact
from overfly.model.policy import DetectionPolicy

POLICY = DetectionPolicy()


def with_x_down() -> FailureDetector:
    detector = FailureDetector(POLICY, {})
    detector.suspect("first", MissedContact("x", at_s=100))
    detector.suspect("second", MissedContact("x", at_s=160))
    return detector


def test_one_witness_suspects_and_two_agree_that_it_is_down() -> None:
    detector = FailureDetector(POLICY, {})
    assert not detector.suspect("first", MissedContact("x", at_s=100))
    assert "x" in detector.suspected and not detector.down
    assert detector.suspect("second", MissedContact("x", at_s=160))
    assert detector.down == {"x": 100 - POLICY.notice_s}


@pytest.mark.parametrize("order", [1, -1], ids=["in-order", "overtaken"])
@pytest.mark.parametrize(("later_s", "is_down"), [(5, True), (60, False)])
def test_two_cut_windows_agree_only_if_they_were_cut_at_once(order: int, later_s: int, is_down: bool) -> None:
    detector = FailureDetector(POLICY, {})
    cuts = [
        ("first", MissedContact("x", 100, cut_until_s=500)),
        ("second", MissedContact("x", 100 + later_s, 500)),
    ]
    assert [bool(detector.suspect(*cut)) for cut in cuts[::order]] == [False, is_down]
    assert "x" in detector.suspected
    detector.suspect("third", MissedContact("x", at_s=200))  # Its window never opened.
    assert "x" in detector.down


def test_a_lone_witness_is_believed_in_the_end() -> None:
    detector = FailureDetector(POLICY, {})
    *early, last = (
        detector.suspect("only", MissedContact("x", 100 * n))
        for n in range(1, POLICY.lone_witness_misses + 1)
    )
    assert last and not any(early)


def test_a_witness_that_was_out_itself_does_not_count() -> None:
    detector = with_x_down()
    detector.suspect("x", MissedContact("y", at_s=200))
    assert "y" not in detector.suspected


def test_only_word_that_was_written_after_the_silences_clears_it() -> None:
    detector = with_x_down()
    assert not detector.hear("x", boot_s=0, at_s=90)
    assert "x" in detector.down
    assert detector.hear("x", boot_s=400, at_s=410)
    assert not detector.down and not detector.suspected


def test_it_is_remembered_when_it_was_out() -> None:
    detector = with_x_down()
    detector.hear("x", boot_s=400, at_s=410)
    assert [detector.was_out("x", at_s, at_s) for at_s in (50, 200, 450)] == [False, True, False]


def test_a_restart_that_no_neighbour_noticed_is_taken_to_have_been_brief() -> None:
    """Otherwise the ground would give up the copies that the satellite had sent just before."""
    detector = FailureDetector(POLICY, {})
    detector.hear("x", boot_s=2000, at_s=2010)
    assert detector.was_out("x", 1990, 2000)
    assert not detector.was_out("x", 0, 1900)


def in_a_row(detector: FailureDetector, witness: str, *peers: str, is_alone: bool = True) -> list[str]:
    """The witness misses these peers, and no contact comes up there in between. Returns what the last miss changed."""
    misses = (
        MissedContact(peer, 300 + 60 * i, linked_s=250, is_alone=is_alone) for i, peer in enumerate(peers)
    )
    return [detector.suspect(witness, miss) for miss in misses][-1]


def test_a_witness_that_misses_everyone_is_blamed_in_their_place() -> None:
    detector = FailureDetector(POLICY, {})
    for other in ("first", "second"):
        in_a_row(detector, other, "a")
    in_a_row(detector, "dark", "a", "b")
    assert detector.down.keys() == {"a"}
    assert in_a_row(detector, "dark", "a", "b", "c", "d") == ["a", "dark"]
    assert detector.down == {"dark": 300 - POLICY.notice_s} and detector.suspected.keys() == {"a", "dark"}
    assert not detector.was_out("a", 0, 1000)
    assert detector.hear("dark", boot_s=0, at_s=900) and not detector.down


def test_it_takes_three_witnesses_that_may_each_be_dark_and_they_share_the_blame() -> None:
    detector = FailureDetector(POLICY, {})
    assert not in_a_row(detector, "first", "x", "x", "x") + in_a_row(detector, "second", "x")
    assert in_a_row(detector, "third", "x") == ["x"]
    assert detector.doubtful_witnesses("x") == {"first", "second", "third"}
    assert not with_x_down().doubtful_witnesses("x")


def test_a_witness_is_not_blamed_for_missing_peers_that_sound_witnesses_have_missed() -> None:
    detector = with_x_down()
    detector.suspect("first", MissedContact("y", at_s=290))
    in_a_row(detector, "sound", "x", "y", "a", "b", "c")
    assert detector.suspected.keys() == {"x", "y", "a", "b", "c"}


def test_a_witness_with_a_contact_that_works_is_not_taken_to_be_down() -> None:
    detector = FailureDetector(POLICY, {})
    in_a_row(detector, "unlucky", "a", "b", "c", "d", is_alone=False)
    assert not detector.down


@pytest.mark.parametrize("is_heard_first", [True, False])
def test_contacts_that_were_due_just_before_a_restart_do_not_count_after_it(is_heard_first: bool) -> None:
    detector = FailureDetector(POLICY, {})
    if is_heard_first:
        detector.hear("x", boot_s=400, at_s=402)
    for witness in ("first", "second"):
        detector.suspect(witness, MissedContact("x", at_s=410))
    detector.hear("x", boot_s=400, at_s=402)
    assert not detector.suspected
