"""A piece that has one holder comes before new bookings, and before the others too if a fault has taken its copy."""

from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from overfly.dtn.pacing import Pacer
from overfly.ground.records.schema import LIVE, LOAN, LOAN_OWNER, UNLOGGED
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.ground.sequencer.stores.loans import LEASE_S, Loans
from overfly.ground.station import StationCore
from overfly.ground.stream.messages import Save
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import Future, spawn
from overfly.model.jobs.plan import Hop, Reservations
from overfly.model.messaging.bundles import DataBundle, SourceRoute
from overfly.model.messaging.messages import BELIEVE_S, SuspectCopies
from overfly.resources import timelines as tl
from overfly.resources.kinds import STORE
from overfly.resources.ledger import reserved_mb
from overfly.satellite.borrowing import UNANSWERED_S
from tests.pieces import cut
from tests.simulation.stage import Stage, chain, diamond, early_and_late_capture, job
from tests.swarm.fleets import text_of

HOLDER, SIZE_MB = "s-000", 100


@pytest.fixture(autouse=True)
def no_spare_storage(monkeypatch: pytest.MonkeyPatch) -> None:
    """It is as if other spares filled the share of every store."""
    table = "[overfly]\nspare_storage_share = 0"
    monkeypatch.setattr("tests.swarm.trial.text_of", lambda shape: text_of(shape).replace("[overfly]", table))


def with_a_lone_piece(folder: Path, *, count: int = 1) -> Stage:
    """Job a begins only in a day, and `HOLDER` has pieces of it whose other holder has never existed."""
    stage = Stage(folder, chain(not_before_s=86_400), shape="tight")
    stage.until("booked")
    core, output = stage.world.machines[HOLDER].core, stage.plan("a").tasks[0].output
    for piece, data in cut(output, bytes(count), count, count * SIZE_MB, {"cap": 1}, 2e5):
        core.store.take(piece, data, "elsewhere")
    core.send_spares(core.store.holdings("a"))
    return stage


@pytest.fixture
def full_passes(monkeypatch: pytest.MonkeyPatch) -> None:
    """No spare gets to a station, so only a satellite can take one."""
    monkeypatch.setattr(StationCore, "wants", lambda *_: False)


def lent_mb(stage: Stage) -> dict[str, float]:
    ledger, fleet = stage.ground_control.sequencer.committer.ledger, stage.world.fleet
    loans = (
        row
        for owner, held in ledger.held.items()
        if owner.startswith(LOAN_OWNER)
        for row in ledger.describe(held)
    )
    nodes = {row.resource.split("/")[0]: row.share for row in loans}
    return {node: share * fleet.plannable_storage_mb(node) for node, share in nodes.items()}


def book_all_but(stage: Stage, free_mb: float) -> None:
    """Book what is left of every store, as jobs would whose data is still to come."""
    committer, fleet = stage.ground_control.sequencer.committer, stage.world.fleet
    ledger, rows = committer.ledger, []
    for satellite in fleet.satellites:
        node = fleet.index[satellite.name]
        parts = (ledger.free_mb(satellite.name, stage.now_s) - free_mb) * ledger.resources.parts_per_mb[node]
        rows.append(
            tl.Row(ledger.resources.first[STORE, node], int(stage.now_s), 200_000, int(parts), tl.HOLD, 0)
        )
    committer.release([ledger.pack("others", tl.to_array(rows))])


@pytest.mark.usefixtures("full_passes")
def test_room_is_reserved_before_a_lone_piece_takes_it_and_until_the_piece_has_gone(tmp_path: Path) -> None:
    stage = with_a_lone_piece(tmp_path)
    taker = stage.until("stored", **{"from": HOLDER})["node"]
    assert lent_mb(stage)[taker] >= SIZE_MB
    stage.run(3 * LEASE_S)
    assert lent_mb(stage) == {taker: pytest.approx(SIZE_MB, abs=1)}
    assert stage.ask(stage.leader(), "cancel", "a").code == 200
    stage.run(2 * LEASE_S)
    assert not lent_mb(stage) and not stage.holders("a", "cap")


def test_a_loan_that_overfills_a_store_is_not_saved_before_a_plan_that_has_found_room_there(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    save, review, may_save, excess_mb = LiveJobs._save, Loans.review, Future[None](), {}

    async def save_later(jobs: LiveJobs, asked: Save, *more: int) -> None:
        await may_save
        await save(jobs, asked, *more)

    monkeypatch.setattr(LiveJobs, "_save", save_later)
    monkeypatch.setattr(Loans, "review", lambda loans, _: review(loans, excess_mb))
    stage = Stage(tmp_path, chain(not_before_s=86_400), shape="tight")
    stage.until("elected")
    committer, fleet = stage.ground_control.sequencer.committer, stage.world.fleet
    while not committer.unsaved:
        stage.run(1)
    node = min(reserved_mb(fleet, committer.ledger.held["a"]))
    excess_mb[node] = fleet.plannable_storage_mb(node)
    while not lent_mb(stage):
        stage.run(1)
    stage.run(5)
    assert not stage.world.cluster.get(LOAN + node)
    may_save.resolve(None)
    stage.run(10)
    assert 0 < stage.world.cluster.get(LIVE + "a").revision <= stage.world.cluster.get(LOAN + node).revision


@pytest.mark.usefixtures("full_passes")
def test_the_next_leader_keeps_what_was_lent_from_new_plans(tmp_path: Path) -> None:
    stage = with_a_lone_piece(tmp_path)
    taker = stage.until("stored", **{"from": HOLDER})["node"]
    stage.strike("reboot", stage.leader(), for_s=3000)
    stage.until("elected")
    assert lent_mb(stage)[taker] >= SIZE_MB


@pytest.mark.usefixtures("full_passes")
def test_the_next_leader_ends_a_loan_only_once_the_piece_has_gone(tmp_path: Path) -> None:
    stage = with_a_lone_piece(tmp_path)
    taker = stage.until("stored", **{"from": HOLDER})["node"]
    stage.strike("dropout", stage.leader(), for_s=3000)
    stage.run(3 * LEASE_S)
    assert lent_mb(stage) == {taker: pytest.approx(SIZE_MB, abs=1)}
    assert stage.ask(stage.leader(), "cancel", "a").code == 200
    stage.run(2 * LEASE_S)
    assert not lent_mb(stage) and not stage.world.cluster.scan(LOAN, "", 1)


@pytest.mark.usefixtures("full_passes")
def test_a_borrower_that_restarts_is_kept_from_new_plans_until_the_piece_has_gone(tmp_path: Path) -> None:
    stage = with_a_lone_piece(tmp_path)
    taker = stage.until("stored", **{"from": HOLDER})["node"]
    stage.strike("reboot", taker, for_s=60)
    state = stage.ground_control.state
    for _ in range(3 * LEASE_S // 60):
        stage.run(60)
        assert lent_mb(stage).get(taker, 0) >= SIZE_MB - 1 or taker in state.to_avoid()
    assert taker in stage.holders("a", "cap")
    assert stage.ask(stage.leader(), "cancel", "a").code == 200
    stage.run(2 * LEASE_S)
    assert not lent_mb(stage) and taker not in state.to_avoid()


@pytest.mark.usefixtures("full_passes")
def test_no_loan_is_written_before_an_earlier_write_which_may_have_freed_its_room(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, over = with_a_lone_piece(tmp_path), Future[None]()
    writer = stage.ground_control.sequencer.writer
    commit = writer._try_to_commit

    async def hold_up(put: dict[str, bytes], delete: tuple[str, ...], expect: dict[str, int]) -> int:
        if UNLOGGED + "slow" in delete:
            await over
        return await commit(put, delete, expect)

    monkeypatch.setattr(writer, "_try_to_commit", hold_up)
    spawn(writer.mark_logged("slow"))
    while not lent_mb(stage):
        stage.run(10)
    stage.run(60)
    assert not stage.world.cluster.scan(LOAN, "", 1)
    over.resolve(None)
    stage.run(60)
    assert stage.world.cluster.scan(LOAN, "", 1)


@pytest.mark.usefixtures("full_passes")
def test_booked_room_is_not_lent_and_what_comes_free_goes_to_the_lone_piece(tmp_path: Path) -> None:
    stage = with_a_lone_piece(tmp_path)
    book_all_but(stage, SIZE_MB / 2)
    stage.run(8 * UNANSWERED_S)
    ledger = stage.ground_control.sequencer.committer.ledger
    assert stage.holders("a", "cap") == {HOLDER}
    assert lent_mb(stage) and all(ledger.free_mb(node, stage.now_s) < 2 for node in lent_mb(stage))
    stage.ground_control.sequencer.committer.release([Reservations("others")])
    stage.until("stored", **{"from": HOLDER})


def test_room_is_lent_before_a_lone_piece_comes_once_the_share_has_been_too_small(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tests.swarm.trial.text_of", text_of)
    stage = Stage(tmp_path, chain(not_before_s=86_400), shape="tight")
    stage.until("booked")
    core, output = stage.world.machines[HOLDER].core, stage.plan("a").tasks[0].output
    *others, last = cut(output, bytes(5), 5, 5 * SIZE_MB, {"cap": 1}, 2e5)
    for piece, data in others:
        core.custody.spare_storage.add(core.store.take(piece, data, "s-001"))
    spare = SourceRoute("s-001", HOLDER, (), 0, 0, spare=True)
    assert not core.borrow_room(last[0], spare)
    stage.run(UNANSWERED_S - 1)
    assert lent_mb(stage)[HOLDER] >= SIZE_MB and core.borrow_room(last[0], replace(spare, is_lone=True))
    assert not core.borrow_room(last[0], spare)


def test_a_satellite_that_gets_no_answer_keeps_half_of_its_store_free(tmp_path: Path) -> None:
    stage = with_a_lone_piece(tmp_path, count=39)
    fleet = stage.world.fleet
    stage.strike("reboot", *(station.name for station in fleet.stations), for_s=9 * 3600)
    stage.run(6 * 3600)
    others = [stage.world.machines[s.name].core.store for s in fleet.satellites if s.name != HOLDER]
    assert max(store.used_mb for store in others) == fleet.satellite.storage_mb / 2
    assert min(map(len, stage.holders_by_piece(stage.plan("a").tasks[0].output, 39))) >= 2


def with_a_loss_and_no_leader(folder: Path, lon: float, deadline_s: float = 4000) -> tuple[Stage, str]:
    """Job a loses a holder, which is returned. Jobs that need over half of a store begin once a site leads again."""
    steps = ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far")
    waits = job("a", *steps, size_mb=1800, lon=lon, deadline_s=14 * 3600)
    waits["steps"][0] |= {"window": ["2027-01-04T00:00:00Z", "2027-01-04T02:00:00Z"]}
    waits["steps"][1] |= {"size_mb": 50, "window": ["2027-01-04T10:00:00Z", "2027-01-04T13:00:00Z"]}
    large = (
        job(f"b{at}", ("cap", "capture"), size_mb=2400, lon=at, not_before_s=7 * 3600, deadline_s=deadline_s)
        for at in range(-180, 180, 20)
    )
    stage = Stage(folder, waits, *large, shape="tight", gap_s=5)
    stage.until("saved", job="a", step="cap")
    stage.run(1800)
    lost = max(stage.holders("a", "cap"))
    stage.strike(
        "reboot", *(station.name for station in stage.world.fleet.stations), for_s=6 * 3600 - stage.now_s
    )
    stage.strike("dropout", lost, for_s=12 * 3600)
    return stage, lost


def with_lone_pieces_in_booked_room(folder: Path, deadline_s: float = 4000) -> tuple[Stage, str]:
    stage, lost = with_a_loss_and_no_leader(folder, 20, deadline_s)
    large = {event["job"] for event in stage.all("booked")} - {"a"}
    cameras = {stage.plan(key).tasks[0].node for key in large}
    others = {satellite.name for satellite in stage.world.fleet.satellites} - cameras - {lost}
    stage.strike("blackout", *sorted(others - stage.holders("a", "cap")), for_s=6 * 3600 - stage.now_s)
    return stage, lost


def test_a_job_whose_room_lone_pieces_took_unasked_is_named_with_the_fault_that_left_them_alone(
    tmp_path: Path,
) -> None:
    stage, lost = with_lone_pieces_in_booked_room(tmp_path)
    stage.keeps_every_promise()
    dropped = {(e["node"], *e["jobs"]) for e in stage.all("failure", kind="store_full")}
    taken = stage.all("failure", kind="room_taken", by="a")
    assert dropped and dropped <= {(e["store"], *e["jobs"]) for e in taken}
    assert all(lost in e["about"] for e in taken)


def takers(stage: Stage) -> list[str]:
    return sorted(node for node in stage.holders("a", "cap") if not stage.world.fleet.is_station(node))


def test_a_satellite_that_has_restarted_still_names_the_fault_that_left_its_lone_pieces_alone(
    tmp_path: Path,
) -> None:
    stage, lost = with_lone_pieces_in_booked_room(tmp_path)
    stage.run(6 * 3600 - 600 - stage.now_s)
    stage.strike("reboot", *takers(stage), for_s=60)
    stage.keeps_every_promise()
    dropped = {(e["node"], *e["jobs"]) for e in stage.all("failure", kind="store_full")}
    taken = stage.all("failure", kind="room_taken", by="a")
    assert dropped and dropped <= {(e["node"], *e["jobs"]) for e in taken if lost in e["about"]}


def test_a_job_whose_room_lone_pieces_took_is_planned_again_before_it_needs_that(tmp_path: Path) -> None:
    stage, lost = with_lone_pieces_in_booked_room(tmp_path, deadline_s=8 * 3600)
    stage.keeps_every_promise()
    taken = stage.all("failure", kind="room_taken", by="a")
    assert taken and all(lost in e["about"] for e in taken)
    assert all(stage.all("replanned", job=e["jobs"][0]) for e in taken)
    assert not stage.all("failure", kind="store_full")


@pytest.mark.parametrize("lon", [-140, -60, 20, 100])
def test_while_no_site_leads_each_new_neighbour_does_not_begin_the_wait_for_a_loan_again(
    tmp_path: Path, lon: float
) -> None:
    stage, _ = with_a_loss_and_no_leader(tmp_path, lon)
    stage.keeps_every_promise()


def test_a_holder_whose_contacts_are_full_gets_no_new_job_until_its_lone_piece_has_left(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    offer, unsent, crowded_out = Pacer.offer_data_bundle, Pacer.unsent, dict[Pacer, list[DataBundle]]()

    def without_idle_time(pacer: Pacer, bundle: DataBundle, now_s: float) -> None:
        if bundle.source_route.spare:
            crowded_out.setdefault(pacer, []).append(bundle)
        else:
            offer(pacer, bundle, now_s)

    with monkeypatch.context() as patch:
        patch.setattr(Pacer, "offer_data_bundle", without_idle_time)
        patch.setattr(Pacer, "unsent", lambda pacer: unsent(pacer) + crowded_out.get(pacer, []))
        stage = with_a_lone_piece(tmp_path)
        stage.run(2 * 3600)
        keys = [f"j{lon}" for lon in range(-180, 180, 15)]
        for key in keys:
            assert stage.ask(stage.leader(), "submit", key, chain(key, lon=int(key[1:]))).code == 201
            assert HOLDER not in stage.plan(key).nodes()
        refused = stage.ask(stage.leader(), "submit", "rushed", chain("rushed", deadline_s=200))
        assert "1 satellite is kept for repairs" in refused.reason and refused.retry_after_s
    stage.until("stored", job="a", **{"from": HOLDER})
    stage.run(3600)
    assert not stage.ground_control.state.stores.crowded_out()


def a_booked_bundle(folder: Path, monkeypatch: pytest.MonkeyPatch, plan: str) -> DataBundle:
    """Return a piece that a first plan or a repair has booked, as it is handed to a radio."""
    stage, offer, offered = Stage(folder, diamond("other")), Pacer.offer_data_bundle, list[DataBundle]()
    if plan == "repair":
        stage.strike("dropout", stage.until("captured")["node"], for_s=12 * 3600)
    repaired_s = stage.now_s
    with monkeypatch.context() as patch:
        patch.setattr(Pacer, "offer_data_bundle", lambda *given: offered.append(given[1]) or offer(*given))
        stage.until("delivered")
    return next(b for b in offered if b.source_route.issued_s >= repaired_s and not b.source_route.detours)


def book_every_contact(holder: str, booked: DataBundle, monkeypatch: pytest.MonkeyPatch) -> None:
    """From now on, fill the contacts of `holder` with pieces like `booked`, which arrive nowhere."""
    begin, take, unsent = Pacer.__init__, Pacer.take, Pacer.unsent

    def fully_booked(
        pacer: Pacer, fleet: Fleet, node: str, contact: Contact, *more: Any, **named: Any
    ) -> None:
        begin(pacer, fleet, node, contact, *more, **named)
        slot_mb = contact.out_mbps * (1 - fleet.settings.control_share) / 8 * 0.999
        [(piece, _)] = cut(booked.piece.output, bytes(1), 1, slot_mb, {"cap": 1}, 2e5)
        for start_s in range(int(contact.start_s), int(contact.end_s)) if node == holder else ():
            route = replace(
                booked.source_route, route=(Hop(contact.peer, contact.start_s, start_s, start_s + 1),)
            )
            pacer.offer_data_bundle(DataBundle(piece, route, b"", -1 - start_s), contact.start_s)

    def real(bundles: list[Any]) -> list[Any]:
        return [bundle for bundle in bundles if not isinstance(bundle, DataBundle) or bundle.sequence > 0]

    monkeypatch.setattr(Pacer, "__init__", fully_booked)
    monkeypatch.setattr(Pacer, "take", lambda *given: real(take(*given)))
    monkeypatch.setattr(Pacer, "unsent", lambda pacer: real(unsent(pacer)))


def test_a_lone_piece_gets_its_second_copy_though_repairs_book_every_contact_of_its_holder(
    tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    repair = a_booked_bundle(tmp_path_factory.mktemp("repair"), monkeypatch, "repair")
    book_every_contact(HOLDER, repair, monkeypatch)
    stage = with_a_lone_piece(tmp_path_factory.mktemp("jam"))
    stage.run(1800)
    assert stage.holders("a", "cap") == {HOLDER}
    stage.run(5400)
    assert len(stage.holders("a", "cap")) > 1


@pytest.mark.parametrize("plan", ["first", "repair"])
def test_a_lost_copy_is_made_again_though_other_jobs_book_every_contact_of_its_holder(
    tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch, plan: str
) -> None:
    booked = a_booked_bundle(tmp_path_factory.mktemp("other"), monkeypatch, plan)
    stage = Stage(tmp_path_factory.mktemp("jam"), early_and_late_capture("01:00"), shape="dense")
    stage.until("saved", step="cap")
    stage.run(3700 - stage.now_s)
    holder, *lost = sorted(stage.holders("a", "cap"))
    book_every_contact(holder, booked, monkeypatch)
    offer = Pacer.offer_data_bundle

    def without_slots_for_the_repair(pacer: Pacer, bundle: DataBundle, now_s: float) -> None:
        if bundle.sequence < 0 or bundle.source_route.spare:
            offer(pacer, bundle, now_s)

    monkeypatch.setattr(Pacer, "offer_data_bundle", without_slots_for_the_repair)
    stage.run(900)
    stage.strike("dropout", *lost)
    stage.run(3600)
    assert stage.holders("a", "cap") - {holder, *lost}
    taken = stage.all("failure", kind="link_taken", node=holder, by="a", jobs=["other"])
    assert taken and all(set(lost) & set(event["about"]) for event in taken)


def test_a_spare_takes_no_booked_time_without_a_sign_of_a_fault(
    tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    book_every_contact(
        HOLDER, a_booked_bundle(tmp_path_factory.mktemp("other"), monkeypatch, "first"), monkeypatch
    )
    stage = with_a_lone_piece(tmp_path_factory.mktemp("jam"))
    stage.run(7200)
    assert stage.holders("a", "cap") == {HOLDER} and not stage.all("failure", kind="link_taken")


def test_while_no_site_leads_a_holder_that_gets_no_answer_sends_a_spare_within_the_hour(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, chain(not_before_s=86_400), shape="dense")
    stage.until("booked")
    fleet, output = stage.world.fleet, stage.plan("a").tasks[0].output
    [(piece, data)] = cut(output, bytes(1), 1, SIZE_MB, {"cap": 1}, 2e5)
    stage.world.machines[HOLDER].core.store.take(piece, data, fleet.sites[0])
    stage.strike("dropout", *(station.name for station in fleet.stations), for_s=9 * 3600)
    stage.run(3600)
    assert len(stage.holders("a", "cap")) > 1


@pytest.mark.parametrize("doubt", ["silence", "stale word"])
def test_a_lost_copy_is_made_again_before_those_that_are_only_doubted_in_a_job_that_has_lost_a_holder(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, doubt: str
) -> None:
    stage, lost, working = Stage(tmp_path, chain(not_before_s=86_400), shape="tight"), "s-001", "s-002"
    stage.until("booked")
    stage.strike("blackout", HOLDER, for_s=BELIEVE_S + 600)
    stage.run(BELIEVE_S + 599)
    core, output = stage.world.machines[HOLDER].core, stage.plan("a").tasks[0].output
    core.links.missed_s.clear()
    pieces = cut(output, bytes(3), 3, 3 * SIZE_MB, {"cap": 1}, 2e5)
    *doubted, alone = (core.store.take(piece, data, lost) for piece, data in pieces)
    alone.other_holder, alone.other_holder_s = lost, 1
    for held in doubted:
        held.other_holder, held.other_holder_s = working, 1 if doubt == "silence" else stage.now_s
    core._copies.note_losses(SuspectCopies({lost: 100}, "a"))
    if doubt == "stale word":
        core.send_spares(core.store.holdings("a"))
    offer, pressing = Pacer.offer_data_bundle, set[int]()

    def note(pacer: Pacer, bundle: DataBundle, now_s: float) -> None:
        pressing.update([bundle.piece.index] * bundle.source_route.is_pressing)
        offer(pacer, bundle, now_s)

    monkeypatch.setattr(Pacer, "offer_data_bundle", note)
    assert stage.until("stored", **{"from": HOLDER})["offset_mb"] == alone.piece.index * SIZE_MB
    assert pressing <= {alone.piece.index}


def with_a_lost_copy_and_no_leader(folder: Path) -> Stage:
    """`HOLDER` is told that the last of its three pieces has lost its other holder, and then hears no more."""
    stage, lost, working = Stage(folder, chain(not_before_s=86_400), shape="tight"), "s-001", "s-002"
    stage.until("booked")
    core, output = stage.world.machines[HOLDER].core, stage.plan("a").tasks[0].output
    stage.strike("reboot", *stage.world.fleet.sites, for_s=9 * 3600)
    stage.strike("blackout", HOLDER, for_s=BELIEVE_S)
    for piece, data in cut(output, bytes(3), 3, 3 * SIZE_MB, {"cap": 1}, 2e5):
        core.store.take(piece, data, lost if piece.index == 2 else working)
    stage.strike("dropout", lost)
    stage.run(60)
    tell_of_loss(stage, lost)
    return stage


def tell_of_loss(stage: Stage, lost: str) -> None:
    core, word = stage.world.machines[HOLDER].core, SuspectCopies({lost: stage.now_s}, "a")
    core._copies.note_losses(word)
    core.obey(word)


@pytest.fixture
def pressing(monkeypatch: pytest.MonkeyPatch) -> set[int]:
    """The pieces of which a pressing spare has been offered."""
    offer, offered = Pacer.offer_data_bundle, set[int]()

    def note(pacer: Pacer, bundle: DataBundle, now_s: float) -> None:
        offered.update([bundle.piece.index] * bundle.source_route.is_pressing)
        offer(pacer, bundle, now_s)

    monkeypatch.setattr(Pacer, "offer_data_bundle", note)
    return offered


def test_a_lost_copy_still_comes_first_after_its_holder_has_restarted(
    tmp_path: Path, pressing: set[int]
) -> None:
    stage = with_a_lost_copy_and_no_leader(tmp_path)
    stage.strike("reboot", HOLDER, for_s=60)
    assert stage.until("stored", **{"from": HOLDER})["offset_mb"] == 2 * SIZE_MB
    assert 2 in pressing


def test_a_copy_that_was_made_again_before_a_restart_takes_no_time_after_it(
    tmp_path: Path, pressing: set[int]
) -> None:
    stage = with_a_lost_copy_and_no_leader(tmp_path)
    stage.world.machines[HOLDER].core.custody.copies._copied[stage.plan("a").tasks[0].output] = {}
    stage.until("stored", offset_mb=2 * SIZE_MB, **{"from": HOLDER})
    stage.run(600)
    stage.strike("reboot", HOLDER, for_s=60)
    stage.run(120)
    pressing.clear()
    tell_of_loss(stage, "s-001")
    stage.run(BELIEVE_S)
    assert 2 not in pressing


@pytest.mark.usefixtures("full_passes")
def test_a_lost_copy_is_made_again_though_other_jobs_have_booked_every_empty_store(tmp_path: Path) -> None:
    stage, lost = Stage(tmp_path, chain(not_before_s=86_400), shape="tight"), "s-001"
    stage.until("booked")
    book_all_but(stage, SIZE_MB / 2)
    [(piece, data)] = cut(stage.plan("a").tasks[0].output, bytes(1), 1, SIZE_MB, {"cap": 1}, 2e5)
    stage.world.machines[HOLDER].core.store.take(piece, data, lost)
    stage.strike("dropout", lost)
    stage.run(60)
    tell_of_loss(stage, lost)
    stage.run(3600)
    assert stage.holders("a", "cap") > {HOLDER}
