import math
from itertools import permutations

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from overfly.dtn.pacing import Pacer
from overfly.model.events.failures import Overrun
from overfly.model.fleets.contact import Contact
from overfly.model.messaging.bundles import Bundle, CustodySignal, DataBundle
from tests.calls import counted_calls
from tests.dtn.samples import FLEET, STATION, A, B, control_bundle, data_bundle

CONTROL_BYTES_PER_S = 10_000_000


def pacer(end_s: float = 1000) -> Pacer:
    return Pacer(FLEET, A, Contact(B, 0, end_s, 80))


def drain(link: Pacer, until_s: float = 1e9) -> list[tuple[float, Bundle]]:
    left: list[tuple[float, Bundle]] = []
    while (now_s := link.next_s()) <= until_s:
        left += [(round(now_s, 6), bundle) for bundle in link.take(now_s)]
    return left


def command(link: Pacer) -> list[tuple[float, int]]:
    return [(at_s, bundle.sequence) for at_s, bundle in drain(link) if isinstance(bundle, DataBundle)]


def test_a_data_bundle_leaves_once_it_has_had_its_airtime() -> None:
    link = pacer()
    link.offer_data_bundle(data_bundle(), 5)
    assert link.take(14.9) == []
    assert link.take(15.001) == [data_bundle()]
    assert link.next_s() == math.inf


def test_data_bundles_go_in_the_order_of_their_slots_and_early_if_the_link_is_idle() -> None:
    link = pacer()
    for sequence, start_s in enumerate([100, 300, 200]):
        link.offer_data_bundle(data_bundle(sequence, slot=(start_s, start_s + 10)), 0)
    assert command(link) == [(10, 0), (20, 2), (30, 1)]


@pytest.mark.parametrize(
    "unbooked", [data_bundle(1, detours=1), data_bundle(1, slot=(0, 10))], ids=["detour", "late"]
)
def test_an_unbooked_data_bundle_starts_over_rather_than_delay_a_booked_one(unbooked: DataBundle) -> None:
    link = pacer()
    link.offer_data_bundle(unbooked, 100)
    link.offer_data_bundle(data_bundle(2, slot=(105, 115)), 104)
    assert command(link) == [(114, 2), (124, 1)]


def test_an_unbooked_data_bundle_finishes_if_the_booked_one_can_wait() -> None:
    link = pacer()
    link.offer_data_bundle(data_bundle(1, detours=1), 100)
    link.offer_data_bundle(data_bundle(2, slot=(110, 120)), 104)
    assert command(link) == [(110, 1), (120, 2)]


def test_a_data_bundle_that_cannot_finish_cuts_off_nothing() -> None:
    link = pacer(end_s=100)
    link.offer_data_bundle(data_bundle(1, detours=1), 85)
    link.offer_data_bundle(late := data_bundle(2, slot=(80, 90)), 92)
    assert command(link) == [(95, 1)]
    assert link.unsent() == [late]


def test_a_data_bundle_that_misses_its_slot_in_a_pause_gives_way_to_one_that_can_keep_its_own() -> None:
    link = pacer()
    for sequence, start_s in enumerate([0, 10, 66]):
        link.offer_data_bundle(data_bundle(sequence, slot=(start_s, start_s + 10)), 0)
    link.delay(60, now_s=65)
    assert command(link) == [(75, 2), (85, 0), (95, 1)]


def test_a_pause_puts_control_bundles_off_and_past_the_end_of_the_contact() -> None:
    link = pacer(end_s=25)
    link.offer_control(first := control_bundle(b"first"), 4 * CONTROL_BYTES_PER_S, 0)
    link.offer_control(second := control_bundle(b"second"), 4 * CONTROL_BYTES_PER_S, 0)
    link.offer_data_bundle(data_bundle(), 0)
    link.delay(20, now_s=21)
    assert drain(link) == [(24, first)]
    assert link.unsent() == [second, data_bundle()]


def test_control_goes_first_and_job_data_waits_for_it() -> None:
    link = pacer()
    link.offer_data_bundle(data_bundle(), 0)
    link.offer_control(control_bundle(), CONTROL_BYTES_PER_S, 0)
    link.offer_control(CustodySignal((1,)), CONTROL_BYTES_PER_S, 0)
    assert drain(link) == [(1, control_bundle()), (2, CustodySignal((1,))), (12, data_bundle())]


def test_a_data_bundle_waits_for_the_control_that_is_on_the_air() -> None:
    link = pacer()
    link.offer_control(control_bundle(), 3 * CONTROL_BYTES_PER_S, 0)
    link.offer_data_bundle(data_bundle(), 1)
    assert command(link) == [(13, 1)]


def test_a_data_bundle_that_control_has_pushed_out_of_the_window_makes_way_for_a_smaller_one() -> None:
    link = pacer(end_s=11)
    link.offer_data_bundle(data_bundle(1), 0)
    link.offer_data_bundle(data_bundle(2, size_mb=9.8), 0)
    link.offer_control(control_bundle(), 2 * CONTROL_BYTES_PER_S, 5)
    assert command(link) == [(8, 2)]
    assert link.unsent() == [data_bundle(1)]


def test_a_station_has_the_whole_uplink_for_control() -> None:
    link = Pacer(FLEET, STATION, Contact(A, 0, 100, 2))
    link.offer_control(control_bundle(), 250_000, 0)
    assert link.next_s() == 1


def test_a_burst_is_borrowed_and_not_free() -> None:
    link, left = pacer(), 0
    for _ in range(100):
        link.offer_control(control_bundle(), CONTROL_BYTES_PER_S // 8, 0)
        left += len(link.take(0, burst_s=0.5))
    assert left == 4


def test_nothing_leaves_after_the_window_and_signals_are_not_handed_back() -> None:
    link = pacer(end_s=100)
    link.offer_control(control_bundle(), 2 * CONTROL_BYTES_PER_S, 99)
    link.offer_control(CustodySignal((1,)), 10, 99)
    assert link.take(200, burst_s=5) == []
    assert link.unsent() == [control_bundle()]


@given(
    st.lists(st.tuples(st.floats(0, 120), st.floats(1, 250), st.floats(0, 120), st.booleans()), max_size=20)
)
def test_every_data_bundle_leaves_once_or_is_unsent_and_none_share_airtime(
    offers: list[tuple[float, float, float, bool]],
) -> None:
    link, left, offered_s = pacer(end_s=120), [], {}
    for sequence, (now_s, size_mb, slot_s, detour) in enumerate(sorted(offers)):
        left += drain(link, now_s)
        link.offer_data_bundle(data_bundle(sequence, size_mb, (slot_s, slot_s + 20), detours=detour), now_s)
        offered_s[sequence] = now_s
    free_s, seen = 0.0, [bundle.sequence for bundle in link.unsent() if isinstance(bundle, DataBundle)]
    assert sorted(seen + [b.sequence for _, b in left if isinstance(b, DataBundle)]) == list(offered_s)
    for at_s, bundle in left + drain(link):
        assert isinstance(bundle, DataBundle)
        assert max(free_s, offered_s[bundle.sequence]) + bundle.piece.size_mb / 9.8 - 1e-5 <= at_s <= 120
        free_s = at_s


def booked(sequence: int, slot: tuple[float, float], at_s: float) -> DataBundle:
    bundle = data_bundle(sequence, slot=slot)
    return replace(bundle, source_route=replace(bundle.source_route, issued_s=at_s))


@pytest.mark.parametrize("order", list(permutations(range(3))), ids=str)
@pytest.mark.parametrize("frozen_s", [0, 1])
def test_of_two_data_bundles_in_one_slot_the_one_booked_later_has_it(
    order: tuple[int, ...], frozen_s: float
) -> None:
    link = pacer()
    bundles = booked(1, (100, 110), at_s=5), booked(2, (101, 111), at_s=50), booked(3, (111, 121), at_s=1)
    for number in order:
        link.offer_data_bundle(bundles[number], 101)
    link.delay(frozen_s, 101 + frozen_s)
    assert command(link) == [(111 + frozen_s, 2), (121 + frozen_s, 3), (131 + frozen_s, 1)]


def of_another_job(bundle: DataBundle, job: str = "other") -> DataBundle:
    return replace(bundle, piece=replace(bundle.piece, output=replace(bundle.piece.output, job=job)))


@pytest.mark.parametrize("is_first", [True, False], ids=["it is on the air", "it waits"])
@pytest.mark.parametrize(("end_s", "first"), [(124, 2), (1000, 1)])
def test_a_data_bundle_that_is_a_little_late_does_not_push_another_job_out_of_the_contact(
    end_s: float, first: int, is_first: bool
) -> None:
    link = pacer(end_s)
    link.offer_data_bundle(data_bundle(0, 98 * (0.1 if is_first else 0.8), slot=(90, 100)), 100)
    drain(link, 107)
    link.offer_data_bundle(data_bundle(1, slot=(100, 110)), 107)
    link.offer_data_bundle(of_another_job(data_bundle(2, slot=(110, 120))), 107.5)
    assert next(sequence for _, sequence in command(link) if sequence) == first


@pytest.mark.parametrize(("closes_s", "order"), [(1219, [2, 1]), (1300, [1, 2])])
def test_a_data_bundle_that_is_a_little_late_does_not_make_another_job_miss_its_next_contact(
    closes_s: float, order: list[int]
) -> None:
    link = Pacer(FLEET, A, Contact(B, 0, 2000, 80), closes_s=lambda *_: closes_s)
    link.offer_data_bundle(data_bundle(1, slot=(1189, 1199)), 1198)
    link.offer_data_bundle(of_another_job(data_bundle(2, slot=(1199, 1209))), 1199)
    assert [sequence for _, sequence in command(link)] == order


def held_up(bundle: DataBundle) -> DataBundle:
    return replace(bundle, source_route=replace(bundle.source_route, is_held_up=True))


def test_a_data_bundle_that_is_a_little_late_costs_no_contact_to_jobs_whose_pieces_come_one_by_one() -> None:
    link = pacer(end_s=134)
    link.offer_data_bundle(held_up(data_bundle(1, slot=(100, 110))), 107)
    link.offer_data_bundle(of_another_job(data_bundle(2, slot=(110, 120))), 108)
    drain(link, 119)
    link.offer_data_bundle(of_another_job(data_bundle(3, slot=(120, 130)), "third"), 119)
    drain(link)
    assert {bundle.sequence for bundle in link.unsent()} <= {1}


def jittery_pacer(end_s: float, *, has_jitter: bool = True) -> tuple[Pacer, list[str]]:
    """Return a link, and the jobs that it names in overruns."""
    named: list[str] = []

    def log(event: Overrun) -> None:
        assert (event.tag(), event.about, event.lag_s > 0, event.work) == ("overrun", [A], True, "piece")
        named.extend(event.jobs)

    return Pacer(FLEET, A, Contact(B, 0, end_s, 80), log=log, has_jitter=has_jitter), named


def offer_a_row(link: Pacer, first: DataBundle, late_s: float) -> None:
    """Offer three jobs' pieces one by one, for slots from 100 to 130 s. Only the first comes late."""
    link.offer_data_bundle(first, 100 + late_s)
    drain(link, second_s := max(108, 100 + late_s))
    link.offer_data_bundle(of_another_job(data_bundle(2, slot=(110, 120)), "second"), second_s)
    drain(link, 119)
    link.offer_data_bundle(of_another_job(data_bundle(3, slot=(120, 130)), "third"), 119)
    drain(link)


@pytest.mark.parametrize("late_s", [3, 4.5, 7, 9])
def test_an_overrun_names_each_job_that_jitter_costs_its_contact(late_s: float) -> None:
    """At 3 s the last piece still crosses, but its custody signal may not."""
    link, named = jittery_pacer(end_s=134)
    offer_a_row(link, data_bundle(1, slot=(100, 110)), late_s)
    lost = {bundle.piece.output.job for bundle in link.unsent() if isinstance(bundle, DataBundle)}
    assert (lost or {"third"}) <= set(named)


def test_an_overrun_names_the_jobs_that_jitter_pushes_too_far_for_their_later_contacts() -> None:
    link, named = jittery_pacer(end_s=1000)
    offer_a_row(link, data_bundle(1, slot=(100, 110)), 7)
    assert named == ["second", "third"]


def test_an_overrun_names_the_job_of_a_piece_that_jitter_brings_too_late_for_the_contact() -> None:
    link, named = jittery_pacer(end_s=114)
    link.offer_data_bundle(of_another_job(data_bundle(slot=(100, 110))), 105)
    assert named == ["other"]


@pytest.mark.parametrize(
    ("first", "late_s", "has_jitter"),
    [
        (data_bundle(1, slot=(100, 110)), 1.5, True),
        (held_up(data_bundle(1, slot=(100, 110))), 7, True),
        (data_bundle(1, slot=(100, 110), detours=1), 7, True),
        (data_bundle(1, slot=(0, 10)), 7, True),
        (data_bundle(1, slot=(100, 110)), 7, False),
    ],
    ids=["within the guard", "held up", "on a detour", "far too late", "simulated"],
)
def test_no_host_is_blamed_for_a_piece_that_does_no_harm_or_is_not_late_by_jitter(
    first: DataBundle, late_s: float, has_jitter: bool
) -> None:
    link, named = jittery_pacer(end_s=134, has_jitter=has_jitter)
    offer_a_row(link, first, late_s)
    assert named == []


def test_no_host_is_blamed_for_a_pause_or_for_a_slot_that_was_booked_again() -> None:
    (paused, named), (rebooked, also_named) = jittery_pacer(134), jittery_pacer(134)
    for link in (paused, rebooked):
        link.offer_data_bundle(booked(1, (100, 110), at_s=5), 101)
    paused.delay(30, now_s=132)
    rebooked.offer_data_bundle(booked(2, (102, 112), at_s=50), 102)
    drain(rebooked)
    assert named == also_named == []


@pytest.mark.parametrize(("offered_s", "is_held_up"), [(99, False), (103, True)])
def test_a_piece_is_held_up_until_it_is_back_in_its_slots(offered_s: float, is_held_up: bool) -> None:
    link = pacer()
    link.offer_data_bundle(held_up(data_bundle(slot=(100, 110))), offered_s)
    assert [bundle.source_route.is_held_up for _, bundle in drain(link)] == [is_held_up]


def test_a_slow_contact_or_a_pause_holds_a_piece_up_and_jitter_does_not() -> None:
    links = slow_pacer()[0], pacer(), pacer()
    for link in links:
        link.offer_data_bundle(data_bundle(slot=(100, 110)), 103)
    links[1].delay(2, now_s=106)
    assert [drain(link)[0][1].source_route.is_held_up for link in links] == [True, True, False]


def test_a_slow_contact_reads_nothing_into_a_control_bundle_that_is_no_command() -> None:
    link, logged = slow_pacer()
    link.offer_control(control_bundle(), 10 * CONTROL_BYTES_PER_S, 0)
    assert logged == []


def slow_pacer() -> tuple[Pacer, list[dict[str, object]]]:
    """Return a link at half its rate, on which a piece takes 20 s, and the failures that it logs."""
    logged: list[dict[str, object]] = []
    return Pacer(FLEET, A, Contact(B, 0, 1000, 80), 0.5, lambda event: logged.append(event.line()[1])), logged


def test_in_a_slow_contact_data_bundles_keep_the_booked_order_however_late() -> None:
    link, _ = slow_pacer()
    link.offer_data_bundle(data_bundle(1, slot=(0, 10)), 100)
    link.offer_data_bundle(data_bundle(2, slot=(105, 115)), 104)
    assert command(link) == [(120, 1), (140, 2)]


def test_in_a_slow_contact_a_booked_data_bundle_that_is_nearly_across_is_not_preempted() -> None:
    link, _ = slow_pacer()
    link.offer_data_bundle(data_bundle(2, slot=(105, 115)), 100)
    link.offer_data_bundle(data_bundle(1, slot=(95, 105)), 110)
    assert command(link) == [(120, 2), (140, 1)]


@pytest.mark.parametrize(("slot_s", "is_named"), [(10, True), (25, False)])
def test_a_slow_contact_is_not_named_for_a_piece_that_only_came_late(slot_s: float, is_named: bool) -> None:
    link, logged = slow_pacer()
    link.offer_data_bundle(data_bundle(slot=(0, slot_s)), 100)
    drain(link)
    assert [(f["kind"], f["about"], f["peer"]) for f in logged] == [("slow_contact", [A], B)] * is_named


def pressing(sequence: int) -> DataBundle:
    """Return a spare of the job `lone`, whose other copy was on the node `lost`."""
    spare = data_bundle(sequence, detours=1)
    piece = replace(spare.piece, output=replace(spare.piece.output, job="lone"))
    return replace(
        spare, piece=piece, source_route=replace(spare.source_route, is_pressing=True, avoid=("lost",))
    )


@pytest.mark.parametrize("booked", [4, 5])
def test_a_pressing_spare_takes_only_the_time_that_it_needs_and_names_the_job_that_gave_way(
    booked: int,
) -> None:
    logged: list[dict[str, object]] = []
    link = Pacer(FLEET, A, Contact(B, 0, 59, 80), 1, lambda event: logged.append(event.line()[1]))
    for n in range(booked):
        link.offer_data_bundle(data_bundle(n, slot=(10 * n, 10 * n + 10)), 0)
    link.offer_data_bundle(data_bundle(8, detours=1), 0)
    link.offer_data_bundle(pressing(9), 0)
    assert [sequence for _, sequence in command(link)] == [0, 1, 2, 3, 9]
    named = {"kind": "link_taken", "about": sorted([A, "lost"]), "by": "lone", "peer": B, "start": 0}
    assert logged == [named | {"jobs": [data_bundle().piece.output.job]}] * (booked - 4)


def test_a_pressing_spare_that_is_no_longer_wanted_takes_no_slot() -> None:
    link, wanted = pacer(end_s=29), [True]
    link.offer_data_bundle(data_bundle(0, slot=(0, 10)), 0)
    link.offer_data_bundle(data_bundle(1, slot=(10, 20)), 0)
    link.offer_data_bundle(replace(pressing(9), is_stored=lambda: bool(wanted)), 0)
    wanted.clear()
    assert command(link) == [(10, 0), (20, 1)]


def test_a_booked_piece_does_not_cut_off_a_pressing_spare_that_could_not_start_again() -> None:
    link = pacer(end_s=21)
    link.offer_data_bundle(pressing(1), 0)
    link.offer_data_bundle(data_bundle(2, slot=(5, 15)), 5)
    assert command(link) == [(10, 1), (20, 2)]


def marked(bundle: DataBundle, **marks: bool) -> DataBundle:
    return replace(bundle, source_route=replace(bundle.source_route, **marks))


@pytest.mark.parametrize(
    ("set_back", "crossed"),
    [((), [0, 1, 2, 3, 4]), ((1, 2), [0, 3, 4, 9, 1]), ((1, 2, 3, 4), [0, 1, 2, 9, 3])],
    ids=["none", "early ones", "all"],
)
def test_a_starved_spare_takes_only_the_time_that_it_needs_and_only_from_jobs_that_are_set_back(
    set_back: tuple[int, ...], crossed: list[int]
) -> None:
    link = pacer(end_s=51)
    for n in range(5):
        link.offer_data_bundle(
            marked(data_bundle(n, slot=(10 * n, 10 * n + 10)), is_set_back=n in set_back), 0
        )
    link.offer_data_bundle(data_bundle(8, detours=1), 0)
    link.offer_data_bundle(marked(pressing(9), is_pressing=False, is_starved=True), 0)
    assert [sequence for _, sequence in command(link)] == crossed


def test_a_piece_of_a_job_that_is_set_back_does_not_cut_off_a_starved_spare_that_could_not_start_again() -> (
    None
):
    link = pacer(end_s=21)
    link.offer_data_bundle(marked(pressing(1), is_pressing=False, is_starved=True), 0)
    link.offer_data_bundle(marked(data_bundle(2, slot=(5, 15)), is_set_back=True), 5)
    assert command(link) == [(10, 1), (20, 2)]


def test_no_slot_is_given_up_for_a_spare_that_could_not_cross_even_so() -> None:
    logged: list[str] = []
    link = Pacer(FLEET, A, Contact(B, 0, 39, 80), 1, lambda event: logged.append(event.line()[0]))
    link.offer_data_bundle(data_bundle(0, slot=(0, 10)), 0)
    short = data_bundle(1, slot=(10, 12))
    link.offer_data_bundle(replace(short, piece=replace(short.piece, output_mb=short.piece.output_mb / 5)), 0)
    for sequence in (7, 8, 9):
        link.offer_data_bundle(pressing(sequence), 0)
    assert [sequence for _, sequence in command(link)] == [0, 1, 7, 8] and not logged


def test_no_slot_is_given_up_while_the_peer_refuses_spares() -> None:
    link = pacer(end_s=29)
    link.offer_data_bundle(data_bundle(0, slot=(0, 10)), 0)
    link.offer_data_bundle(data_bundle(1, slot=(10, 20)), 0)
    link.offer_data_bundle(replace(pressing(9), is_refused=lambda: True), 0)
    assert command(link) == [(10, 0), (20, 1)]


def test_pieces_get_their_time_back_once_the_peer_refuses_a_spare() -> None:
    link, refusals = pacer(end_s=39), list[Bundle]()
    for sequence in (7, 8, 9):
        link.offer_data_bundle(
            replace(marked(pressing(sequence), spare=True), is_refused=lambda: bool(refusals)), 0
        )
    link.offer_data_bundle(data_bundle(1, slot=(0, 10)), 0)
    refusals += link.take(10.5)
    assert command(link) == [(20, 8), (30, 1)]


def test_a_spare_takes_its_time_from_the_job_that_is_due_last() -> None:
    link = pacer(end_s=39)
    link.offer_data_bundle(data_bundle(0, slot=(0, 10)), 0)
    for sequence, expires_s in ((1, 90_000), (2, 30_000)):
        booked = data_bundle(sequence, slot=(10 * sequence, 10 * sequence + 10))
        link.offer_data_bundle(replace(booked, piece=replace(booked.piece, expires_s=expires_s)), 0)
    link.offer_data_bundle(pressing(9), 0)
    assert [sequence for _, sequence in command(link)] == [0, 2, 9]


@pytest.mark.parametrize("case", ["one slot", "a slot each", "booked again", "two late jobs"])
def test_the_work_for_each_piece_does_not_grow_with_the_queue(case: str) -> None:
    def steps_for(count: int) -> int:
        bundles = []
        for i in range(count):
            start_s = 10 * (i % (count // 2) if case == "booked again" else i)
            bundle = data_bundle(i, slot=(0, 10 * count) if case == "one slot" else (start_s, start_s + 10))
            if i >= count // 2 and case in ("booked again", "two late jobs"):
                piece = replace(bundle.piece, output=replace(bundle.piece.output, job="other"))
                bundle = replace(bundle, piece=piece, source_route=replace(bundle.source_route, issued_s=4.0))
            bundles.append(bundle)
        link = pacer(100 * count)
        with counted_calls() as steps:
            for bundle in bundles:
                link.offer_data_bundle(bundle, 1 if case == "two late jobs" else 0)
            sent = command(link)
        assert len(sent) == count
        return steps.total()

    assert steps_for(800) < 4.4 * steps_for(200)


@given(
    st.lists(st.tuples(st.floats(0, 0.3), st.integers(0, 300_000)), max_size=30),
    st.sampled_from([0.5, 1, 1.2]),
)
def test_to_let_a_small_bundle_by_changes_nothing_that_leaves(
    offers: list[tuple[float, int]], rate_factor: float
) -> None:
    """Each offer has its time since the last, and its size. Size 0 stands for a piece."""

    def leaving(may_let_by: bool) -> list[object]:
        link, now_s, left = Pacer(FLEET, A, Contact(B, 0, 3, 80), rate_factor), 0.0, list[object]()
        for number, (gap_s, size_bytes) in enumerate(offers):
            now_s, bundle = now_s + gap_s, control_bundle(bytes([number]))
            if not size_bytes:
                link.offer_data_bundle(data_bundle(number, size_mb=1), now_s)
            elif may_let_by and link.lets_by(size_bytes, now_s, 0.01):
                left.append(([bundle], None, link.next_s()))
                continue
            else:
                link.offer_control(bundle, size_bytes, now_s)
            left.append((crossed := link.take(now_s, 0.01), link.timed(crossed), link.next_s()))
        return [*left, link.unsent()]

    assert leaving(True) == leaving(False)
