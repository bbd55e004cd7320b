import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from overfly.model.jobs.plan import Reservations
from overfly.resources.ledger import Ledger, Reservation
from overfly.resources.timelines import (
    BIN_S,
    BINS,
    CAPTURE,
    COMPUTE,
    FULL,
    HOLD,
    NEVER,
    SUNK,
    TRANSMIT,
    VACATE,
    first_gap,
)
from tests.fleets import small

RING_S = BINS * BIN_S
A, B = small().names[1:3]
LINK, OTHER_LINK, STORE = f"{A}/transmitter/0", f"{A}/transmitter/1", f"{B}/store/0"
CAMERA, PROCESSOR = f"{A}/camera/0", f"{B}/processor/0"


def reserve(
    owner: str, *uses: tuple[str, int, int] | tuple[str, int, int, int], flags: int = 0
) -> Reservations:
    """Each use is a resource, a start, an end, and for a store also the parts of it."""
    ledger, purposes = Ledger(small()), {STORE: HOLD, CAMERA: CAPTURE, PROCESSOR: COMPUTE}
    rows = [
        (ledger.resources.number[name], start_s, end_s, sum(parts), purposes.get(name, TRANSMIT), 0, flags)
        for name, start_s, end_s, *parts in uses
    ]
    return ledger.pack(owner, np.array(rows, np.int32))


@settings(deadline=None)
@given(
    origin_s=st.sampled_from([0, RING_S - 300, 5 * RING_S - 17]),
    wanted=st.lists(st.tuples(st.integers(0, 500), st.integers(1, 150)), max_size=12),
)
def test_the_first_gap_is_the_one_that_a_plain_search_finds(
    origin_s: int, wanted: list[tuple[int, int]]
) -> None:
    ledger, taken = Ledger(small()), set()
    for job, (from_s, length_s) in enumerate(wanted):
        free = (t for t in range(from_s, 701 - length_s) if taken.isdisjoint(range(t, t + length_s)))
        expected, link = next(free, None), ledger.resources.number[LINK]
        found = first_gap(ledger.timelines.busy, link, origin_s + from_s, length_s, origin_s + 700)
        assert found == (NEVER if expected is None else origin_s + expected)
        if expected is not None:
            taken.update(range(expected, expected + length_s))
            ledger.apply([reserve(f"j{job}", (LINK, found, found + length_s))])


def test_a_transmitter_is_exclusive_except_to_the_job_that_replaces_its_own_plan() -> None:
    ledger = Ledger(small())
    ledger.apply([reserve("a", (LINK, 100, 200))])
    assert ledger.fits([reserve("b", (LINK, 200, 300), (OTHER_LINK, 100, 200))])
    assert not ledger.fits([reserve("b", (LINK, 199, 300))])
    assert not ledger.fits([reserve("b", (OTHER_LINK, 0, 10), (OTHER_LINK, 9, 20))])
    assert ledger.fits([reserve("a", (LINK, 199, 300))])
    assert not ledger.fits([reserve("b", (LINK, 100, 200))])


def test_two_jobs_can_swap_their_slots_in_one_change_but_not_in_two() -> None:
    ledger = Ledger(small())
    ledger.apply([reserve("a", (LINK, 0, 100)), reserve("b", (LINK, 100, 200))])
    swap = [reserve("a", (LINK, 100, 200)), reserve("b", (LINK, 0, 100))]
    assert ledger.fits(swap)
    assert not any(ledger.fits([half]) for half in swap)
    ledger.apply(swap)
    assert not ledger.fits([reserve("c", (LINK, 50, 60))]) and not ledger.fits(
        [reserve("c", (LINK, 150, 160))]
    )
    ledger.apply([Reservations("a"), Reservations("b")])
    assert not ledger.timelines.busy.any() and not ledger.held


def test_a_store_adds_up_across_the_end_of_the_ring() -> None:
    ledger = Ledger(small())
    ledger.apply([reserve("a", (STORE, RING_S - 500, RING_S + 500, FULL - 10))])
    assert ledger.fits([reserve("b", (STORE, RING_S + 100, RING_S + 900, 10))])
    assert not ledger.fits([reserve("b", (STORE, RING_S + 100, RING_S + 900, 11))])
    assert ledger.fits([reserve("b", (STORE, RING_S + 100, RING_S + 900, 11), flags=SUNK)])
    ledger.apply([Reservations("a")])
    assert not ledger.timelines.level.any()


def test_sunk_bytes_count_against_the_other_jobs_of_a_change_in_any_order() -> None:
    change = [reserve("a", (STORE, 0, 100, 10)), reserve("b", (STORE, 0, 100, FULL), flags=SUNK)]
    assert not Ledger(small()).fits(change) and not Ledger(small()).fits(change[::-1])


def test_reservations_keep_their_meaning_in_a_fleet_that_has_changed() -> None:
    reservations = reserve("a", (CAMERA, 10, 25), (STORE, 0, 100, FULL // 4))
    without_the_first = Ledger(replace(small(), satellites=small().satellites[1:]))
    assert without_the_first.describe(reservations) == [
        Reservation("a", CAMERA, 10, 25, 1, "capture", 0),
        Reservation("a", STORE, 0, 100, 0.25, "hold", 0),
    ]


def test_the_ledger_says_whose_steps_hold_a_processor() -> None:
    ledger = Ledger(small())

    def owners(start_s: int, end_s: int) -> list[str]:
        return [step.owner for step in ledger.steps_on(ledger.resources.number[PROCESSOR], start_s, end_s)]

    ledger.apply([reserve("a", (PROCESSOR, 100, 200), (CAMERA, 0, 15)), reserve("b", (PROCESSOR, 50, 100))])
    assert (owners(0, 300), owners(0, 100), owners(100, 101), owners(200, 300)) == (
        ["b", "a"],
        ["b"],
        ["a"],
        [],
    )
    with ledger.trial(replacing=ledger.held["a"]):
        assert owners(0, 300) == ["b"]
    ledger.apply([reserve("b", (PROCESSOR, 200, 250))])
    assert owners(0, 300) == ["a", "b"]


def test_the_totals_follow_cameras_and_processors_alone() -> None:
    ledger = Ledger(small())
    uses = (CAMERA, -5, 10), (PROCESSOR, 60, 200), (LINK, 0, 100), (STORE, 0, 100, 7)
    ledger.apply([reserve("a", *((name, RING_S + a, RING_S + b, *parts) for name, a, b, *parts in uses))])
    assert ledger.camera_s[[-1, 0], 1].tolist() == [5, 10] and ledger.camera_s.sum() == 15
    assert ledger.processor_s[:4, 2].tolist() == [4, 64, 64, 8] and ledger.processor_s.sum() == 140
    ledger.apply([Reservations("a")])
    assert not ledger.camera_s.any() and not ledger.processor_s.any()


def test_camera_time_is_told_apart_by_the_size_of_the_plan_that_has_it() -> None:
    ledger = Ledger(small())
    ledger.apply([reserve("large", *((CAMERA, start_s, start_s + 15) for start_s in (0, 15, 30)))])
    ledger.apply([reserve("small", (CAMERA, 100, 115), (PROCESSOR, 115, 200))])
    windows = np.array([1]), np.array([0]), np.array([120])
    assert [ledger.camera_time_s(*windows, n) for n in (1, 3, 4)] == [(60, 0), (60, 15), (60, 60)]
    ledger.apply([Reservations("large")])
    assert ledger.camera_time_s(*windows, 2) == (15, 15)


def test_only_its_own_job_may_use_again_the_room_that_is_to_be_vacated() -> None:
    ledger = Ledger(small())
    vacating = (ledger.resources.number[STORE], 0, 640, FULL, VACATE, -1, SUNK)
    holding = (ledger.resources.number[STORE], 0, 640, FULL // 2, HOLD, 0, 0)
    assert ledger.fits([ledger.pack("a", np.array([vacating, holding], np.int32))])
    change = [ledger.pack(job, np.array([row], np.int32)) for job, row in (("a", vacating), ("b", holding))]
    assert not ledger.fits(change)


@pytest.mark.parametrize("laps", [1, 2, 4, 8, 16, 19])
def test_what_is_reserved_days_ahead_takes_nothing_from_today(laps: int) -> None:
    def using(owner: str, from_s: int) -> Reservations:
        return reserve(owner, (LINK, from_s, from_s + 100), (STORE, from_s, from_s + 9000, FULL))

    ledger, later_s = Ledger(small()), 1000 + laps * RING_S
    ledger.apply([using("later", later_s)])
    assert ledger.fits([using("today", 1000)])
    ledger.apply([using("today", 1000)])
    assert not ledger.fits([using("third", 1050)]) and not ledger.fits([using("third", later_s + 50)])
    ledger.apply([Reservations("later"), Reservations("today")])
    assert not ledger.timelines.busy.any() and not ledger.timelines.level.any()


def test_storage_for_a_year_meets_all_that_it_overlaps_and_nothing_else() -> None:
    ledger, year_s, day_s = Ledger(small()), 366 * 86_400, 86_400
    ledger.apply([reserve("later", (STORE, 20 * day_s, 21 * day_s, FULL // 2))])
    assert not ledger.fits([reserve("long", (STORE, 9000, year_s, FULL))])
    ledger.apply([reserve("long", (STORE, 9000, year_s, FULL // 2)), Reservations("later")])
    for from_s, fits in ((0, True), (100 * day_s, False), (300 * day_s, False), (year_s + BIN_S, True)):
        assert ledger.fits([reserve("short", (STORE, from_s, from_s + 600, FULL))]) == fits


def test_the_window_is_short_again_once_no_job_is_far_ahead() -> None:
    ledger = Ledger(small())
    ledger.apply([reserve("today", (LINK, 0, 10)), reserve("later", (LINK, 9 * RING_S, 9 * RING_S + 10))])
    ledger.apply([Reservations("today"), Reservations("later")])
    ledger.apply([reserve("next", (LINK, 2 * RING_S, 2 * RING_S + 10))])
    assert len(ledger.timelines.busy) == BINS


def test_the_window_stays_while_orders_for_later_days_are_checked_and_entered() -> None:
    """Each move enters every reservation again, and the leader does nothing else meanwhile."""
    ledger, windows = Ledger(small()), []
    for i in range(5):
        order = reserve(f"j{i}", (LINK, 9 * RING_S + 10 * i, 9 * RING_S + 10 * i + 10))
        assert ledger.fits([order])
        windows.append(ledger.window)
        with ledger.covering(0, 0):
            windows.append(ledger.window)
        ledger.apply([order])
    assert len(set(windows[3:])) == 1
