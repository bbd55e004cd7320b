import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st
from overfly.planning.ledger import Ledger, encode
from overfly.planning.timeline import BIN_S, BINS, FULL, NEVER, SUNK, first_gap

from tests.fleets import small

RING_S = BINS * BIN_S


def rows(*reservations: tuple[int, int, int, int, int]) -> bytes:
    return encode(np.array(reservations, np.int32).reshape(-1, 5))


@settings(deadline=None)
@given(
    origin_s=st.sampled_from([0, RING_S - 300, 5 * RING_S - 17]),
    wanted=st.lists(st.tuples(st.integers(0, 500), st.integers(1, 150)), max_size=12),
)
def test_the_first_gap_is_the_one_that_a_plain_search_finds(
    origin_s: int, wanted: list[tuple[int, int]]
) -> None:
    ledger, taken = Ledger(small()), set()
    for from_s, length_s in wanted:
        free = (t for t in range(from_s, 701 - length_s) if taken.isdisjoint(range(t, t + length_s)))
        expected = next(free, None)
        found = first_gap(ledger.books.busy, 3, origin_s + from_s, length_s, origin_s + 700)
        assert found == (NEVER if expected is None else origin_s + expected)
        if expected is not None:
            taken.update(range(expected, expected + length_s))
            ledger.book(rows((3, found, found + length_s, 0, 0)))


def test_a_lane_is_exclusive_except_to_the_plan_that_is_replaced() -> None:
    ledger, first = Ledger(small()), rows((0, 100, 200, 0, 0))
    ledger.book(first)
    assert ledger.fits(rows((0, 200, 300, 0, 0), (1, 100, 200, 0, 0)))
    assert not ledger.fits(rows((0, 199, 300, 0, 0)))
    assert not ledger.fits(rows((1, 0, 10, 0, 0), (1, 9, 20, 0, 0)))
    assert ledger.fits(rows((0, 199, 300, 0, 0)), replacing=first)
    assert not ledger.fits(first)


def test_a_store_adds_up_across_the_end_of_the_ring() -> None:
    ledger, held = Ledger(small()), rows((2, RING_S - 500, RING_S + 500, FULL - 10, 0))
    ledger.book(held)
    assert ledger.fits(rows((2, RING_S + 100, RING_S + 900, 10, 0)))
    assert not ledger.fits(rows((2, RING_S + 100, RING_S + 900, 11, 0)))
    assert ledger.fits(rows((2, RING_S + 100, RING_S + 900, 11, SUNK)))
    ledger.unbook(held)
    assert not ledger.books.level.any()


def test_the_tallies_follow_cameras_and_processors_alone() -> None:
    ledger = Ledger(small())
    shot, step = (ledger.camera(1), RING_S - 5, RING_S + 10, 0, 0), (ledger.processor(2), 60, 200, 0, 0)
    booked = rows(shot, step, (0, 0, 100, 0, 0), (ledger.processor(0), 0, 100, 7, 0))
    ledger.book(booked)
    assert ledger.camera_s[[-1, 0], 1].tolist() == [5, 10] and ledger.camera_s.sum() == 15
    assert ledger.processor_s[:4, 2].tolist() == [4, 64, 64, 8] and ledger.processor_s.sum() == 140
    ledger.unbook(booked)
    assert not ledger.camera_s.any() and not ledger.processor_s.any()


def test_camera_time_is_told_apart_by_the_size_of_the_plan_that_has_it() -> None:
    ledger = Ledger(small())
    large = rows(*((ledger.camera(1), start_s, start_s + 15, 0, 0) for start_s in (0, 15, 30)))
    ledger.book(large)
    ledger.book(rows((ledger.camera(1), 100, 115, 0, 0), (ledger.processor(1), 115, 200, 0, 0)))
    looks = np.array([1]), np.array([0]), np.array([120])
    assert [ledger.cameras_booked_s(*looks, n) for n in (1, 3, 4)] == [(60, 0), (60, 15), (60, 60)]
    ledger.unbook(large)
    assert ledger.cameras_booked_s(*looks, 2) == (15, 15)
