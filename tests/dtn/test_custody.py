"""The custody rules by example. Each test is the transcript of one node, B, with one piece.

A sends the piece, and so is its origin. It is to go from A to B to C, and from there to the ground.
"""

import pytest
from msgspec.structs import replace

from overfly.dtn.bookings import Bookings
from overfly.dtn.custody import Custody
from overfly.dtn.index import Held
from overfly.dtn.links import Links
from overfly.dtn.store import Store
from overfly.model.events.event import Event
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.plan import Hop, Output, Route
from overfly.model.messaging.bundles import Bundle, CustodySignal, DataBundle, SourceRoute
from overfly.model.messaging.messages import Detour
from overfly.runtime.node.ports import store_deadline_s
from overfly.simulation.disk import MemoryDisk
from tests.dtn.samples import FLEET, STATION, A, B, C
from tests.fleets import small
from tests.pieces import KEYS, cut

OUTPUT = Output("port-17", "ortho", 1)
((PIECE, DATA),) = cut(OUTPUT, b"pixels", 1, 100, {"ortho": 1}, expires_s=9000)
TO_A, TO_B, TO_C, DOWN = (Hop(node, opens_s=0, start_s=20, end_s=30) for node in (A, B, C, STATION))
SOURCE_ROUTE = SourceRoute(A, GROUND, (TO_B, TO_C, DOWN), needed_s=600, issued_s=5)


class Node:
    """B's custody, with all that surrounds it: its host, its router, and the core that it works for."""

    name = B
    speed = 300.0
    maker_keys = KEYS
    store_deadline_s = store_deadline_s
    frozen_s = 0.0

    def __init__(self, disk: MemoryDisk | None = None, boot_s: float = 0) -> None:
        self.disk, self.now_s = disk or MemoryDisk(), boot_s
        self.other_way: Route | None = None
        self.is_commanded = False
        self.detours: list[Detour] = []
        self._transcript: list[str] = []
        self._sent: dict[str, DataBundle] = {}
        self.links, self.store = (
            Links(self, small(), self, Bookings(self, small(), 1)),
            Store(self, on_corrupt=lambda _: None),
        )
        self.custody = Custody(self, FLEET, self.links, self.store, self)
        self.store.load()
        self.now_s += 10
        for peer in (A, C, STATION):
            self.links.opened(Contact(peer, 0, 600, 100))

    # What happens to it. Each gives what it did in answer.

    def gets(
        self, source_route: SourceRoute = SOURCE_ROUTE, data: bytes = DATA, sender: str = A
    ) -> list[str]:
        self.custody.receive(sender, DataBundle(PIECE, source_route, data, sequence=1))
        return self.did()

    def is_confirmed_by(self, peer: str) -> list[str]:
        self.custody.signal(peer, CustodySignal(accepted=(self._sent[peer].sequence,)))
        return self.did()

    def is_refused_by(self, peer: str) -> list[str]:
        self.custody.signal(peer, CustodySignal(refused=(self._sent[peer].sequence,)))
        return self.did()

    def loses(self, peer: str) -> list[str]:
        self.links.closed(self.links.up[peer], broken=True)
        self.custody.link_down(peer)
        return self.did()

    def stalls(self, for_s: float) -> None:
        """In each sync from now on."""
        sync = self.disk.sync

        def slow_sync() -> None:
            sync()
            self.now_s += for_s

        self.disk.sync = slow_sync

    def did(self) -> list[str]:
        transcript, self._transcript = self._transcript, []
        return transcript

    # What custody asks of it.

    def now(self) -> float:
        return self.now_s

    def at(self, time_s: float, callback: object) -> None:
        pass

    def log(self, event: Event) -> None:
        self._transcript.append(event.line()[0])

    def transmit(self, peer: str, bundle: Bundle) -> None:
        if isinstance(bundle, DataBundle):
            self._sent[peer] = bundle
            self._transcript.append(f"sent to {peer}")
        elif bundle.accepted:
            assert self.disk.after_crash().holds_pieces(), "confirmed before it was durable"
            self._transcript.append(f"confirmed to {peer}")
        else:
            self._transcript.append(f"refused {peer}")

    def route(self, *_: object) -> Route | None:
        return self.other_way

    def wants(self, output: Output) -> bool:
        return True

    def kept(self, held: Held) -> None:
        pass

    def needs(self, piece: object) -> bool:
        return self.is_commanded

    def arrived(self, held: Held) -> None:
        self._transcript.append("rests here")

    def saved(self, output: Output) -> None:
        pass

    def send_spares(self, holdings: object) -> None:
        self._transcript.append("sent spares")

    def detoured(self, detour: Detour) -> None:
        self.detours.append(detour)
        self._transcript.append("reported a detour" if detour.arrival_s else "reported no way on")


TAKEN_AND_PASSED_ON = ["stored", f"confirmed to {A}", f"sent to {C}"]


def test_a_relay_lets_go_once_it_knows_of_two_other_holders() -> None:
    b = Node()
    assert b.gets() == TAKEN_AND_PASSED_ON
    assert b.is_confirmed_by(C) == ["released"]


def test_a_detour_does_not_replace_the_route_of_a_later_repair() -> None:
    b = Node()
    b.gets(replace(SOURCE_ROUTE, issued_s=8))
    b.gets(replace(SOURCE_ROUTE, route=(TO_B, DOWN), detours=1))
    assert [route.route for route in b.store.pieces(OUTPUT)[0].source_routes] == [(TO_C, DOWN)]
    assert [detour.arrival_s for detour in b.detours] == [None]
    assert b.is_confirmed_by(C) == ["released"]


def with_a_trail() -> Node:
    b = Node()
    assert b.gets(replace(SOURCE_ROUTE, destination=C, route=(TO_B, TO_C))) == TAKEN_AND_PASSED_ON
    assert b.is_confirmed_by(C) == []
    return b


@pytest.mark.parametrize("blamed", [None, A, C])
def test_a_relay_sheds_its_trail_in_time_unless_it_has_come_to_doubt_a_holder(blamed: str | None) -> None:
    b = with_a_trail()
    b.custody.copies.suspect({blamed: b.now_s} if blamed else {})
    b.now_s += FLEET.policy.transfers.trail_s
    b.custody.spare_storage.make_room(0)
    assert b.did() == ([] if blamed else ["released"])
    assert bool(b.store.resting(OUTPUT)) == bool(blamed)


def test_a_forged_piece_in_the_trail_is_not_kept_once_its_origin_is_in_doubt() -> None:
    b, forged = Node(), replace(PIECE, output_mb=PIECE.output_mb / 2)
    b.reject = lambda *_: None
    b.custody.receive(
        A, DataBundle(forged, replace(SOURCE_ROUTE, destination=C, route=(TO_B, TO_C)), DATA, 1)
    )
    b.is_confirmed_by(C)
    assert b.store.pieces(OUTPUT)
    b.custody.copies.suspect({A: b.now_s})
    b.now_s += FLEET.policy.transfers.trail_s
    b.custody.spare_storage.make_room(0)
    assert not b.store.pieces(OUTPUT)


def test_the_trail_gives_way_to_a_spare_copy_and_to_reserved_data() -> None:
    storage_mb, first, second = FLEET.satellite.storage_mb, with_a_trail(), with_a_trail()
    assert first.custody.spare_storage.make_room(storage_mb * FLEET.settings.spare_storage_share)
    second.custody.spare_storage.give_way(storage_mb)
    assert first.did() == second.did() == ["released"]


def test_a_piece_of_the_trail_stays_once_a_command_needs_it() -> None:
    b = with_a_trail()
    b.is_commanded = True
    b.custody.keep_if_needed(*b.store.everything())
    b.custody.spare_storage.give_way(FLEET.satellite.storage_mb)
    assert b.did() == ["rests here"]


def test_an_origin_keeps_its_copy_and_the_first_hop_saves_the_output() -> None:
    b = Node()
    (held,) = b.store.add([(PIECE, DATA)])
    b.custody.send([(held, replace(SOURCE_ROUTE, origin=B, route=(TO_C, DOWN)))])
    assert b.did() == ["stored", f"sent to {C}"]
    assert b.is_confirmed_by(C) == ["saved"]
    assert b.store.holds(held)


def test_a_piece_rests_at_the_end_of_its_route() -> None:
    b = Node()
    assert b.gets(replace(SOURCE_ROUTE, destination=B, route=(TO_B,))) == [
        "stored",
        f"confirmed to {A}",
        "rests here",
    ]


def test_bad_bytes_are_refused() -> None:
    assert Node().gets(data=b"pixelz") == [f"refused {A}"]


@pytest.mark.parametrize(("came_s", "most_s"), [(100, 75), (595, 15)], ids=["mid-contact", "at-its-close"])
def test_a_piece_that_is_durable_too_late_has_never_come(came_s: float, most_s: float) -> None:
    prompt, late = Node(), Node()
    prompt.now_s = late.now_s = came_s
    prompt.stalls(most_s - 1)
    late.stalls(most_s + 1)
    assert prompt.gets() == TAKEN_AND_PASSED_ON
    assert late.gets() == ["failure", f"refused {A}"]
    assert not late.store.jobs
    assert not late.disk.after_crash().holds_pieces()


def test_a_piece_that_was_here_already_stays_through_a_stall_and_is_not_logged_again() -> None:
    b = Node()
    b.gets()
    b.stalls(100)
    assert b.gets() == [f"confirmed to {A}", f"sent to {C}"]


def test_a_relay_keeps_its_copy_if_the_next_holder_is_the_origin() -> None:
    b = Node()
    assert b.gets(replace(SOURCE_ROUTE, route=(TO_B, TO_A, DOWN)), sender=C)[-1] == f"sent to {A}"
    assert b.is_confirmed_by(A) == ["rests here"]


def test_a_relay_keeps_its_copy_if_the_origin_is_unreachable() -> None:
    b = Node()
    assert b.gets() == TAKEN_AND_PASSED_ON
    assert b.loses(A) == []
    assert b.is_confirmed_by(C) == ["rests here"]


def test_a_relay_that_restarts_carries_on_but_no_longer_counts_on_the_origin() -> None:
    before = Node()
    assert before.gets() == TAKEN_AND_PASSED_ON
    b = Node(before.disk.after_crash(), boot_s=15)
    b.custody.resume()
    assert b.did() == ["kept", f"sent to {C}"]
    assert b.is_confirmed_by(C) == ["rests here"]


def test_a_piece_that_misses_its_contact_takes_a_detour() -> None:
    b = Node()
    b.other_way = (DOWN,)
    assert b.gets() == TAKEN_AND_PASSED_ON
    assert b.loses(C) == ["reported a detour", f"sent to {STATION}"]
    assert b.is_confirmed_by(STATION) == ["released"]


def test_the_report_of_a_second_detour_also_names_the_peer_that_was_missed_first() -> None:
    b = Node()
    b.other_way = (DOWN,)
    b.gets()
    b.loses(C)
    b.other_way = None
    b.loses(STATION)
    assert [detour.about for detour in b.detours] == [(C, B), (C, STATION, B)]


def test_a_piece_that_is_refused_and_has_no_other_way_stays() -> None:
    b = Node()
    assert b.gets() == TAKEN_AND_PASSED_ON
    assert b.is_refused_by(C) == ["rests here", "reported no way on"]


def test_two_relays_cannot_each_let_go_on_the_signal_of_the_other() -> None:
    """C sends the piece back, and lets go on B's signal, while its own signal to B is still on the way."""
    b = Node()
    assert b.gets() == TAKEN_AND_PASSED_ON
    back = replace(SOURCE_ROUTE, route=(TO_B, DOWN), detours=1)
    assert b.gets(back, sender=C) == ["stored", f"confirmed to {C}", f"sent to {STATION}"]
    assert b.is_confirmed_by(C) == []
    assert b.is_confirmed_by(STATION) == ["released"]


def test_a_signal_for_a_transit_that_was_replaced_counts_for_nothing_even_when_it_comes_last() -> None:
    b = Node()
    b.gets()
    b.gets(replace(SOURCE_ROUTE, route=(TO_B, DOWN), detours=1), sender=C)
    assert b.is_confirmed_by(STATION) == ["released"]
    assert b.is_confirmed_by(C) == []


PRESSING = SourceRoute(B, C, (TO_C,), needed_s=600, issued_s=5, detours=4, spare=True, is_pressing=True)


def test_spares_take_no_slots_from_a_refusal_until_the_peer_takes_one_again() -> None:
    b, booked = Node(), DataBundle(PIECE, SOURCE_ROUTE, DATA, 0)
    b.spare_refused = lambda: None
    (held,) = b.store.add([(PIECE, DATA)])
    may_take = []
    for answer in (b.is_refused_by, b.is_confirmed_by, b.is_confirmed_by):
        b.custody.send([(held, replace(PRESSING))])
        may_take.append(b._sent[C].takes_time_of(booked))
        answer(C)
    assert may_take == [True, False, True]


def test_a_pressing_spare_that_is_not_stored_is_logged_by_its_receiver() -> None:
    b, spare = Node(), replace(PRESSING, origin=A, destination=B, route=(TO_B,))
    assert ["spare_declined" in b.gets(spare) for _ in range(2)] == [False, True]
