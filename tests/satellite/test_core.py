"""The satellite core by example. Each test is a transcript: what the satellite is sent, and what it then does.

The usual job captures at 100 s, masks the clouds at 120 s, and sends the result to the ground by way of C.
"""

import gc
from itertools import permutations

import pytest
from msgspec.structs import replace

from overfly.model import codec
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import GROUND
from overfly.model.identity import JobId
from overfly.model.jobs.plan import Hop, Output, Target, Task, Transfer
from overfly.model.messaging.bundles import ControlBundle, DataBundle, SourceRoute
from overfly.model.messaging.messages import (
    Command,
    EndJobs,
    Execute,
    Holding,
    Release,
    SendSpares,
    SuspectCopies,
    Telemetry,
    encode,
)
from overfly.satellite.assignment import UNDER_WAY_S
from overfly.satellite.booked_order import Execution
from overfly.satellite.other_holders import ASK_UNHEARD_S, Word
from overfly.satellite.outbox import UNHURRIED_S, Outbox
from overfly.satellite.worker import REMIND_S, SWEEP_S
from overfly.simulation.disk import MemoryDisk
from tests.dtn.samples import STATION, A, B, C
from tests.pieces import cut
from tests.satellite.bench import CONTACTS, STORE_MB, WARRANTOR, Bench

EXPIRES_S = 9000
TO_B, TO_C, DOWN = (Hop(node, opens_s=0, start_s=600, end_s=610) for node in (B, C, STATION))


def capture(job: str = "port", at_s: float = 100, size_mb: float = 100, attempt: int = 1) -> Task:
    target = Target(51.95, 4.14, until_s=at_s + 30)
    return Task(Output(job, "cap", attempt), "capture", B, at_s, at_s + 15, size_mb, 0, target=target)


CAP = capture()
MASK = Task(Output("port", "mask", 1), "cloud_mask", B, 120, 130, 50, 0, inputs=(CAP.output,))
SEND = Transfer(MASK.output, (0,), B, (TO_C, DOWN), needed_s=610, issued_s=0)


def command(*tasks: Task, transfers: tuple[Transfer, ...] = (), revision: int = 1) -> Command:
    readers = {"cap": ("mask",), "mask": ("out",)}
    return Command(
        tasks[0].output.job,
        revision,
        tasks,
        transfers,
        readers,
        "mask",
        EXPIRES_S,
        blamed={},
        is_repaired=revision > 1,
    )


USUAL = command(CAP, MASK, transfers=(SEND,))
ACCEPTED = ["ordered port", "reported port at revision 1: on plan"]
CAPTURED = ["captured cap", "stored cap"]


def relayed(job: str = "other", size_mb: float = 100) -> DataBundle:
    """Return a piece that A sends to the ground by way of B and C."""
    ((piece, data),) = cut(Output(job, "ortho", 1), b"pixels", 1, size_mb, {"ortho": 1}, EXPIRES_S)
    return DataBundle(piece, SourceRoute(A, GROUND, (TO_B, TO_C, DOWN), 610, issued_s=1), data, sequence=1)


def after_the_usual_job() -> Bench:
    b = Bench()
    b.is_told(USUAL)
    b.until(140)
    return b


def test_a_command_is_run_in_its_slots_and_reported() -> None:
    b = Bench()
    assert b.on_starting == ["started"]
    assert b.is_told(USUAL) == ACCEPTED
    assert b.until(114) == []
    assert b.until(118) == [*CAPTURED, "reported port at revision 1: on plan, ran cap, holds cap"]
    assert b.until(129) == []
    assert b.until(140) == [
        "computed mask",
        "stored mask",
        f"sent mask to {C}",
        "reported port at revision 1: on plan, ran cap mask, holds cap mask",
    ]


def test_an_empty_telecommand_is_answered_as_a_sign_of_life() -> None:
    assert Bench().is_told() == ["telemetry with no report"]


@pytest.mark.parametrize("disk", [None, MemoryDisk()], ids=["same disk", "erased disk"])
def test_a_command_from_before_a_restart_is_refused_and_a_new_attempt_is_run(disk: MemoryDisk | None) -> None:
    b = Bench().restarted(disk)
    assert b.on_starting == ["started", "telemetry with no report"]
    assert b.is_told(USUAL) == ["ordered port", "reported port at revision 1: off plan, dropped cap mask"]
    assert b.until(200) == []
    again = replace(capture(at_s=300, attempt=2), issued_s=200)
    b.is_told(command(again, revision=2))
    assert b.until(316) == CAPTURED


def test_a_satellite_that_starts_with_a_mark_shows_it_again_and_again(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    assert Bench().restarted().until(2000) == []
    monkeypatch.setattr(Bench.witness, "sealed", b"a mark")
    b = Bench().restarted()
    assert b.on_starting == ["started", "telemetry with no report"]
    assert b.until(700) == b.until(2000) == ["telemetry with no report"]


def test_a_restarted_satellite_reports_what_it_kept_and_does_not_run_or_send_it_again() -> None:
    b = after_the_usual_job().restarted()
    assert b.on_starting == [
        "started",
        "kept cap",
        "kept mask",
        "failure transfer_lost",
        "reported port at revision 0: off plan, holds cap mask",
    ]
    assert b.is_told(USUAL) == [
        "ordered port",
        "reported port at revision 1: off plan, holds cap mask, dropped cap mask",
    ]
    assert b.until(700) == []


def test_a_repeated_command_is_answered_but_nothing_is_run_or_sent_twice() -> None:
    b = after_the_usual_job()
    assert b.is_told(USUAL) == ["reported port at revision 1: on plan, ran cap mask, holds cap mask"]
    assert b.is_told(replace(USUAL, revision=2)) == [
        "ordered port",
        "reported port at revision 2: on plan, ran cap mask, holds cap mask",
    ]
    assert b.until(700) == []


def test_a_transfer_that_a_repair_books_again_in_the_same_slot_is_sent_once() -> None:
    b, contact = Bench(), Contact(C, 500, 700, 100)
    send = replace(SEND, route=(replace(TO_C, opens_s=contact.start_s), DOWN))
    b.is_told(command(CAP, MASK, transfers=(send,)))
    b.until(200)
    b.is_told(command(CAP, MASK, transfers=(replace(send, issued_s=200),), revision=2))
    b.until(contact.start_s)
    b.core.link_up(contact)
    assert b.until(700).count(f"sent mask to {C}") == 1


@pytest.mark.parametrize("is_overtaken", [True, False], ids=["overtaken", "in order"])
def test_only_the_latest_revision_of_a_command_is_run(is_overtaken: bool) -> None:
    b, later = Bench(), command(capture(at_s=300, attempt=2), revision=2)
    if is_overtaken:
        b.is_told(later)
        assert b.is_told(USUAL) == ["reported port at revision 2: on plan"]
    else:
        b.is_told(USUAL)
        assert b.is_told(later) == ["ordered port", "reported port at revision 2: on plan"]
    assert b.until(314) == []
    assert b.until(316) == CAPTURED


def long_mask(job: str, *, captured_s: float, masked_s: float, booked_s: float, revision: int = 1) -> Command:
    """Return the command of a job that has not been repaired, and whose mask takes 30 s."""
    cap = capture(job, at_s=captured_s, size_mb=300)
    mask = Task(
        Output(job, "mask", 1), "cloud_mask", B, masked_s, masked_s + 30, 150, 0, inputs=(cap.output,)
    )
    return replace(command(cap, mask), revision=revision, booked_s={"cap": 0, "mask": booked_s})


ROUTINE = long_mask("routine", captured_s=50, masked_s=200, booked_s=0)
URGENT = long_mask("urgent", captured_s=100, masked_s=215, booked_s=5)
MOVED = long_mask("routine", captured_s=50, masked_s=300, booked_s=5, revision=2)


def masks_end_s(b: Bench) -> dict[str, float]:
    b.until(400)
    return {fields["job"]: time_s for time_s, event, fields in b.events if event == "computed"}


@pytest.mark.parametrize("order", list(permutations((ROUTINE, URGENT, MOVED))))
def test_a_moved_step_runs_in_its_new_slot_and_on_plan_in_whatever_order_the_commands_come(
    order: tuple[Command, ...],
) -> None:
    b = Bench()
    transcript = [line for told in (*order, *order) for line in b.is_told(told)] + b.until(400)
    assert masks_end_s(b) == {"urgent": 245, "routine": 330}
    assert not any("off plan" in line or "failure" in line for line in transcript)


@pytest.mark.parametrize("order", list(permutations((ROUTINE, URGENT))))
def test_if_word_of_a_move_is_lost_the_later_booking_has_the_slot_and_the_other_step_the_next_gap(
    order: tuple[Command, ...],
) -> None:
    b = Bench()
    for told in order:
        b.is_told(told)
    assert masks_end_s(b) == {"urgent": 245, "routine": 275}


@pytest.mark.parametrize(("late", "end_s"), [((), 275), ((MOVED,), 330)], ids=["never told", "told too late"])
def test_a_step_that_has_begun_in_a_withdrawn_slot_gives_way(late: tuple[Command, ...], end_s: float) -> None:
    b = Bench()
    b.is_told(ROUTINE)
    b.is_told(replace(URGENT, tasks=URGENT.tasks[:1]))
    b.until(201)
    for told in (*late, replace(URGENT, revision=2)):
        b.is_told(told)
    assert masks_end_s(b) == {"urgent": 245, "routine": end_s}


def test_of_two_captures_in_one_slot_the_one_booked_later_is_taken() -> None:
    b = Bench()
    b.is_told(replace(command(capture("urgent", at_s=102)), booked_s={"cap": 5}))
    b.is_told(replace(command(capture("routine", at_s=100)), booked_s={"cap": 0}))
    b.until(200)
    assert [(time_s, fields["job"]) for time_s, event, fields in b.events if event == "captured"] == [
        (117, "urgent")
    ]


def test_a_capture_whose_command_comes_too_late_is_missed() -> None:
    b = Bench()
    b.until(116)  # Too little of the access window is left for a capture.
    assert b.is_told(command(CAP)) == [
        "ordered port",
        "reported port at revision 1: off plan, dropped cap",
    ]


def test_a_capture_that_a_pause_interrupts_is_spoiled() -> None:
    b = Bench()
    b.is_told(command(CAP))
    b.until(105)
    assert b.is_frozen_for(2) == []
    assert b.until(120) == ["failure spoiled_capture", "reported port at revision 1: off plan, dropped cap"]


def test_a_step_whose_input_is_late_is_reported_and_runs_when_the_input_comes() -> None:
    maker = Bench()
    maker.is_told(command(CAP))
    maker.until(116)
    (held,) = maker.core.store.of_job("port")
    late = DataBundle(held.piece, SourceRoute(A, B, (TO_B,), 120, 1), maker.core.store.read(held), 1)

    b = Bench()
    assert b.is_told(command(MASK)) == ACCEPTED
    assert b.until(200) == ["reported port at revision 1: off plan"]
    assert b.receives(A, late) == ["stored cap", f"confirmed to {A}"]
    assert b.until(211) == ["computed mask", "stored mask"]


def test_a_full_store_drops_a_capture_and_refuses_a_piece_but_keeps_what_is_in_custody() -> None:
    b = Bench()
    b.receives(A, relayed(size_mb=STORE_MB - 50))
    b.is_told(command(CAP))
    assert b.until(119) == ["failure store_full", "reported port at revision 1: off plan, dropped cap"]
    assert b.receives(A, relayed("third")) == [f"refused {A}"]
    assert b.is_confirmed_by(C) == ["released ortho"]
    assert b.receives(A, relayed("third")) == ["stored ortho", f"confirmed to {A}", f"sent ortho to {C}"]


@pytest.mark.parametrize("revision", [1, 2], ids=["on plan", "replanned"])
def test_a_full_store_evicts_for_a_job_on_plan_only_from_a_job_that_is_not(revision: int) -> None:
    b = Bench()
    b.is_told(command(capture("first", at_s=20, size_mb=STORE_MB - 50), revision=revision))
    b.is_told(command(CAP))
    b.until(99)
    assert b.until(116) == (["released cap", *CAPTURED] if revision == 2 else ["failure store_full"])


@pytest.mark.parametrize("is_confirmed", [False, True], ids=["sent", "saved"])
def test_a_full_store_never_evicts_an_output_that_has_left_it(is_confirmed: bool) -> None:
    b, first = Bench(), capture("first", at_s=20, size_mb=STORE_MB - 50)
    b.is_told(command(first, transfers=(replace(SEND, output=first.output, pieces=(0, 1, 2, 3)),)))
    assert "sent cap to " + C in b.until(40)
    assert not is_confirmed or b.is_confirmed_by(C) == ["saved cap"]
    b.is_told(command(first, revision=2))  # A repair has dropped the transfer.
    b.is_told(command(CAP))
    b.until(99)
    assert b.until(116) == ["failure store_full"]


def test_a_full_store_never_evicts_an_output_that_a_spare_copy_has_saved() -> None:
    b, first = Bench(), capture("first", at_s=20, size_mb=STORE_MB - 50)
    b.is_told(command(first, revision=2))
    b.until(40)
    spare = SourceRoute(B, C, (TO_C,), needed_s=610, issued_s=40, detours=1, spare=True)
    b.core.custody.send((held, spare) for held in b.core.store.of_job("first"))
    assert "saved cap" in b.is_confirmed_by(C)
    b.is_told(command(CAP))
    b.until(99)
    assert b.until(116) == ["failure store_full"]


def holding_a_backup() -> tuple[Bench, Holding]:
    b, bundle = Bench(), relayed("port", size_mb=STORE_MB - 50)
    b.receives(A, replace(bundle, source_route=SourceRoute(A, B, (TO_B,), 610, issued_s=1)))
    return b, Holding(bundle.piece.output, (0,))


def test_a_full_store_never_evicts_a_copy_that_it_was_sent() -> None:
    b, _ = holding_a_backup()
    b.core.report_setback("port")
    b.is_told(command(capture("other")))
    b.until(99)
    assert b.until(116) == ["failure store_full"]


@pytest.mark.parametrize("since_then", [None, "a keeper is blamed", "a repair", "a restart"])
def test_a_surplus_copy_is_deleted_only_while_the_order_is_sound(since_then: str | None) -> None:
    b, holding = holding_a_backup()
    order = Release((holding,), revision=1, keepers={A: 6, C: 6})
    if since_then == "a keeper is blamed":
        b.is_told(replace(command(capture("other")), blamed={C: 7}))
    elif since_then == "a repair":
        b.is_told(command(capture(at_s=5000), revision=2))
    elif since_then == "a restart":
        b = b.restarted()
    assert ("released ortho" in b.is_told(order)) == (since_then is None)


@pytest.mark.parametrize(
    "answer", ["has it", "has it not", "had it before its fault", "has it, after a repair"]
)
def test_a_holder_asks_a_keeper_that_it_doubts_and_deletes_on_its_word(answer: str) -> None:
    b, holding = holding_a_backup()
    b.is_told(replace(command(capture("other", at_s=5000)), blamed={C: 7}))
    told = b.is_told(Release((holding,), revision=1, keepers={A: 6, C: 6}))
    assert [line for line in told if not line.startswith("reported")] == [f"asked {C}"]
    if answer == "has it, after a repair":
        b.is_told(command(capture(at_s=6000), revision=2))
    word = Word(
        6 if answer == "had it before its fault" else b.now(), () if answer == "has it not" else (holding,)
    )
    heard = b.receives(C, ControlBundle(C, B, EXPIRES_S, codec.encode(word)))
    assert ("released ortho" in heard) == (answer == "has it")


@pytest.mark.parametrize(
    ("opens_s", "detours", "is_deleted"), [(9000, 1, True), (900, 1, False), (9000, 0, False)]
)
def test_a_surplus_copy_gives_up_only_a_detour_that_is_far_off(
    opens_s: int, detours: int, is_deleted: bool
) -> None:
    b, holding = holding_a_backup()
    down = Hop(DOWN.to, opens_s, opens_s, opens_s + 10)
    onward = SourceRoute(A, GROUND, (TO_B, down), 610, issued_s=1, detours=detours)
    b.receives(A, replace(relayed("port", size_mb=STORE_MB - 50), source_route=onward))
    order = Release((holding,), revision=1, keepers={A: 6, C: 6})
    assert ("released ortho" in b.is_told(order)) == is_deleted


def test_an_origin_keeps_a_surplus_copy_while_relays_may_count_on_it() -> None:
    b, order = after_the_usual_job(), Release((Holding(MASK.output, (0,)),), revision=1)
    b.is_confirmed_by(C)
    assert "released mask" not in b.is_told(order)
    b.until(SEND.arrival_s + UNDER_WAY_S + 1)
    assert "released mask" in b.is_told(order)


def test_an_origin_reports_the_pieces_that_it_must_keep_for_a_transfer_that_a_repair_has_left_out() -> None:
    b = after_the_usual_job()
    b.is_confirmed_by(C)
    b.is_told(replace(USUAL, revision=2, transfers=()))
    assert b.reports[-1].backing == (Holding(MASK.output, (0,)),)


def test_a_command_that_comes_many_hours_after_the_end_of_its_job_is_refused() -> None:
    b = after_the_usual_job()
    b.is_told(EndJobs((JobId("port", 0),)))
    b.until(5 * 3600)
    assert b.is_told(replace(USUAL, expires_s=9 * 3600)) == []


def test_a_relay_needs_no_command_and_releases_a_piece_once_the_next_holder_has_it() -> None:
    b = Bench()
    assert b.receives(A, relayed()) == ["stored ortho", f"confirmed to {A}", f"sent ortho to {C}"]
    assert b.until(100) == []
    assert b.is_confirmed_by(C) == ["released ortho"]


@pytest.mark.parametrize("detours", [0, 1])
def test_a_relay_reports_a_job_only_if_a_detour_of_it_waits_there(detours: int) -> None:
    b, bundle = Bench(), relayed()
    b.receives(A, DataBundle(bundle.piece, replace(bundle.source_route, detours=detours), bundle.data, 1))
    assert sum(line.startswith("reported other") for line in b.until(SWEEP_S + 10)) == detours


def test_an_input_is_released_only_once_its_reader_is_saved_and_the_origin_keeps_its_copy() -> None:
    b = after_the_usual_job()
    assert b.until(500) == []
    assert b.is_confirmed_by(C) == ["saved mask", "released cap"]
    assert b.is_told(USUAL) == ["reported port at revision 1: on plan, ran cap mask, holds mask, saved mask"]


def test_the_end_of_a_job_releases_its_data_and_later_commands_and_pieces_are_refused() -> None:
    b = after_the_usual_job()
    assert b.is_told(EndJobs((JobId("port", 0),))) == ["released cap", "released mask"]
    assert b.until(b.now() + UNHURRIED_S) == ["telemetry with no report"]
    assert b.is_told(replace(USUAL, revision=2)) == []
    assert b.receives(A, relayed("port")) == [f"refused {A}"]
    assert b.core.jobs() == []


def test_the_end_of_a_job_stops_its_running_task() -> None:
    b = Bench()
    b.is_told(USUAL)
    b.until(105)
    assert b.is_told(EndJobs((JobId("port", 0),))) == []
    assert b.until(EXPIRES_S) == ["telemetry with no report"]


def test_word_of_a_jobs_end_goes_with_the_next_news() -> None:
    b = after_the_usual_job()
    b.is_told(EndJobs((JobId("port", 0),)))
    assert b.is_told() == ["telemetry with no report"]
    assert b.until(EXPIRES_S) == []


def test_the_end_of_a_job_is_answered_at_once_if_it_is_told_again() -> None:
    b = after_the_usual_job()
    b.is_told(EndJobs((JobId("port", 0),)))
    assert b.is_told(EndJobs((JobId("port", 0),))) == ["telemetry with no report"]


def test_the_end_of_a_job_is_answered_at_once_if_room_is_scarce() -> None:
    b = Bench()
    b.is_told(command(capture(size_mb=STORE_MB / 2)))
    b.until(140)
    assert b.is_told(EndJobs((JobId("port", 0),))) == ["released cap", "telemetry with no report"]


def test_a_steps_images_are_freed_without_a_garbage_collection() -> None:
    gc.collect()
    gc.disable()
    try:
        before = sum(type(thing) is Execution for thing in gc.get_objects())
        b = after_the_usual_job()
        assert b.core.store.holdings("port")
        assert sum(type(thing) is Execution for thing in gc.get_objects()) == before
    finally:
        gc.enable()


@pytest.mark.parametrize("restarts", [False, True])
def test_a_clock_that_jumps_ahead_expires_nothing_until_the_ground_agrees(restarts: bool) -> None:
    b = after_the_usual_job()
    b.is_frozen_for(10 * EXPIRES_S)
    b = b.restarted() if restarts else b
    b.until(b.now() + EXPIRES_S / 2)
    assert b.core.store.holdings("port")
    b.is_told()
    assert "released mask" in b.until(b.now() + SWEEP_S)


@pytest.mark.parametrize("is_new", [False, True])
def test_a_job_that_goes_on_after_it_has_expired_runs_only_its_new_attempts(is_new: bool) -> None:
    b, mask = after_the_usual_job(), MASK
    held, route = b.core.store.pieces(CAP.output)[0], SourceRoute(A, B, (TO_B,), 610, issued_s=1)
    bundle = DataBundle(held.piece, route, b.core.store.read(held), sequence=1)
    assert "released mask" in b.until(EXPIRES_S + SWEEP_S)
    if is_new:  # It was planned before this node noticed the expiry.
        mask = replace(mask, output=Output("port", "mask", 2), issued_s=EXPIRES_S)
    b.is_told(replace(command(mask, revision=2), expires_s=2 * EXPIRES_S))
    heard = b.receives(A, bundle) + b.until(b.now() + 30)
    assert "stored cap" in heard and heard.count("computed mask") == is_new


def test_a_job_whose_end_is_never_heard_is_reported_again_and_at_last_expires() -> None:
    b = after_the_usual_job()
    b.is_confirmed_by(C)
    reminder = "reported port at revision 1: on plan, ran cap mask, holds mask, saved mask"
    # With no word of the other copy, it also asks its holder and ground control, and then offers spares.
    questions = {f"asked {C}", "telemetry with no report"}
    assert b.until(ASK_UNHEARD_S) == []
    assert [it for it in b.until(140 + REMIND_S + SWEEP_S) if it not in questions] == [reminder]
    assert set(b.until(EXPIRES_S)) == {reminder, *questions, f"sent mask to {A}", "sent mask to troll"}
    assert b.until(EXPIRES_S + SWEEP_S) == ["released mask"]


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_missed_pass_alone_lets_no_spare_take_a_booked_slot(
    monkeypatch: pytest.MonkeyPatch, is_lost: bool
) -> None:
    """The copy was last seen on its way to the station, whose disk only ground control can speak for."""
    b, sent = after_the_usual_job(), []
    b.is_confirmed_by(C)
    monkeypatch.setattr(b, "transmit", lambda _, bundle: sent.append(bundle))
    b.core.link_down(CONTACTS[2], broken=True, unsent=[])
    if is_lost:
        b.is_told(SuspectCopies({STATION: b.now()}, "port"))
    b.is_told(SendSpares((Holding(MASK.output, (0,)),)))
    assert {one.source_route.is_pressing for one in sent if isinstance(one, DataBundle)} == {is_lost}


def test_a_command_s_second_copy_is_not_answered_but_a_later_repeat_is() -> None:
    b, again = Bench(), Execute(WARRANTOR.warranted(B, USUAL), is_unbooked=True)
    assert b.is_told(again) != []
    assert b.is_told(again) == []
    b.until(500)
    assert any(line.startswith("reported port") for line in b.is_told(again))


def test_telemetry_is_pressing_only_if_some_news_in_it_is() -> None:
    b, pressing = Bench(), []
    outbox = Outbox(
        b, lambda _: Telemetry(B, 0, b.now(), (), ()), lambda _: pressing.append(outbox.is_pressing)
    )
    outbox.report_progress("port")
    outbox.report("other")
    b.until(10)
    outbox.report_progress("port")
    outbox.send_soon(UNHURRIED_S)
    b.until(20)
    assert pressing == [True, False]


def test_a_satellite_that_has_not_heard_of_new_nodes_obeys_their_station_and_raises_no_alarm() -> None:
    b, holding = holding_a_backup()
    rejected: list[object] = []
    b.reject = lambda *why: rejected.append(why)
    question = codec.encode(Word(b.now(), (holding,), (holding,)))
    assert b.receives(C, ControlBundle("newcomer", B, EXPIRES_S, question)) == rejected == []
    order = encode(Release((holding,), revision=1, keepers={A: 6, C: 6}))
    assert "released ortho" in b.receives(C, ControlBundle("new-station", B, EXPIRES_S, order))


@pytest.mark.parametrize("piece", [0, 1])
def test_a_doubted_keeper_holds_up_only_the_pieces_that_it_is_counted_on_for(piece: int) -> None:
    b, holding = holding_a_backup()
    b.is_told(replace(command(capture("other", at_s=5000)), blamed={C: 7}))
    both, kept = Holding(holding.output, (0, 1)), {C: (Holding(holding.output, (piece,)),)}
    told = b.is_told(Release((both,), revision=1, keepers={A: 6, C: 6}, kept=kept))
    assert ("released ortho" in told) == (piece == 1)


@pytest.mark.parametrize(("slot_s", "starts_s"), [(131, (120, 131, 141)), (140, (120, 140, 130))])
def test_a_postponed_step_runs_early_only_if_that_delays_no_other_step_of_its_job(
    slot_s: float, starts_s: tuple[float, ...]
) -> None:
    def mask(step: str, at_s: float) -> Task:
        return replace(MASK, output=Output("port", step, 1), start_s=at_s, end_s=at_s + 10)

    b, steps = Bench(), ("mask", "kept", "moved")
    first = command(CAP, MASK, mask("kept", slot_s), mask("moved", 200))
    second = command(CAP, MASK, mask("kept", slot_s), mask("moved", 400), revision=2)
    b.is_told(replace(first, readers={"cap": steps}))
    b.until(121)
    b.is_told(replace(second, readers={"cap": steps}))
    b.until(500)
    began_s = {fields["step"]: fields["start"] for _, event, fields in b.events if event == "computed"}
    assert began_s == dict(zip(steps, starts_s, strict=True))
