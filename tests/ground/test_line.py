"""The lines between stations, at 100 Mbps. A piece of 250 MB takes 20 s."""

from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from overfly.ground.network import messages as msg
from overfly.ground.network.border import vetted
from overfly.ground.network.line import Backhaul
from overfly.ground.network.line_queue import Crossing
from overfly.model.jobs.plan import Output
from overfly.simulation.disk import MemoryDisk
from overfly.simulation.machine import Machine
from overfly.simulation.timeline import Timeline
from tests.calls import counted_calls
from tests.dtn.samples import data_bundle
from tests.fleets import small_ground

A, B, C = "oregon", "svalbard", "singapore"


class Network:
    def __init__(self) -> None:
        self.timeline = Timeline()
        ports = dict.fromkeys(("point", "cancel", "transmit", "tell"))
        self.machines = {
            name: Machine(name, MemoryDisk(), self.timeline, None, **ports) for name in (A, B, C)
        }
        self.lines = {
            name: Backhaul(host, small_ground(100), self._tell) for name, host in self.machines.items()
        }
        self._rng = Random(1)
        self.cut_off: set[str] = set()
        self.arrived_s: dict[str, float] = {}
        self.lag_s = 0.0
        """How long each message waits for its station."""

    def send(
        self,
        what: str,
        sender: str,
        peer: str,
        slot: msg.Slot | None = None,
        size_mb: float = 250,
        *,
        is_under_way: bool = True,
    ) -> None:
        def arrive() -> None:
            assert what not in self.arrived_s
            self.arrived_s[what] = self.timeline.now_s

        self.lines[sender].carry(Crossing(peer, size_mb, lambda: True, arrive, is_under_way), slot)

    def press(self, sender: str, peer: str, size_mb: float) -> None:
        """Send a copy that replaces a lost one."""
        crossing = Crossing(peer, size_mb, lambda: True, self._note_copy, is_under_way=False)
        self.lines[sender].carry(crossing)
        self.lines[sender].hurry(crossing, msg.LostCopy("alone", ("lost",)))

    def _note_copy(self) -> None:
        self.arrived_s["copy"] = self.timeline.now_s

    def played(self) -> dict[str, float]:
        self.timeline.run_until(1000)
        return self.arrived_s

    def _tell(self, station: str, message: msg.Message) -> None:
        if station not in self.cut_off:
            self.machines[station].at(
                self.timeline.now_s + self.lag_s + self._rng.uniform(0.05, 0.2),
                partial(self._hear, station, message),
            )

    def _hear(self, station: str, message: msg.Message) -> None:
        if isinstance(message, msg.AskTurn):
            self._tell(message.station, self.lines[station].grant(message))
        elif isinstance(message, msg.SlotLost):
            self.lines[station].explain(message)
        else:
            self.lines[station].answered(message)


@pytest.mark.parametrize(("second", "last_s"), [((A, C), 40), ((C, B), 40), ((B, A), 20), ((B, C), 20)])
def test_each_way_of_a_line_carries_one_thing_at_a_time(second: tuple[str, str], last_s: float) -> None:
    network = Network()
    network.send("first", A, B)
    network.send("second", *second)
    assert max(network.played().values()) == pytest.approx(last_s, abs=0.5)


@pytest.mark.parametrize("booked", [(A, C), (C, B)], ids=["line out", "line in"])
def test_a_pressing_copy_takes_only_the_slots_in_the_time_that_is_kept_for_repairs(
    booked: tuple[str, str],
) -> None:
    """The line is booked throughout. The copy needs more than one period, and ends in the second."""
    network, logged = Network(), []
    period_s, kept_s = small_ground(100).kept_line_time_s(0.8)
    network.machines[booked[0]].log = logged.append
    for start_s in range(0, 2 * period_s, 20):
        bundle = data_bundle()
        piece = replace(bundle.piece, output=Output(f"{start_s}", "cap", 1))
        crossing = Crossing(booked[1], 250, lambda: True, lambda: None, bundle=replace(bundle, piece=piece))
        crossing.send = partial(setattr, crossing, "is_wanted", lambda: False)
        network.lines[booked[0]].carry(crossing, msg.Slot(start_s, start_s + 20, 0))
    network.press(A, B, size_mb=12.5 * (kept_s + 110))
    open_s, end_s = period_s - kept_s, network.played()["copy"]
    assert end_s == pytest.approx(period_s + open_s + 110, abs=20)
    assert {(it.tag(), it.by, *it.about) for it in logged} == {("link_taken", "alone", "lost")}
    lost_s = {int(job) for it in logged for job in it.jobs}
    assert lost_s == {s for s in range(0, 2 * period_s, 20) if s % period_s >= open_s and s + 10 < end_s}


def test_pieces_that_a_pressing_copy_has_held_up_take_no_time_that_is_left_to_other_jobs() -> None:
    """The slots of the last ten seconds that are kept could still begin, late, once that time is over."""
    network = Network()
    period_s, _ = small_ground(100).kept_line_time_s(0.8)
    network.press(A, B, size_mb=50_000)
    for start_s in range(period_s - 20, period_s + 20, 2):
        network.send(f"{start_s}", C, B, msg.Slot(start_s, start_s + 2, 0), size_mb=25)
    arrived_s = network.played()
    assert max(arrived_s[f"{s}"] - (s + 2) for s in range(period_s, period_s + 20, 2)) <= 2 * msg.TURN_S


def test_a_pressing_copy_that_is_nearly_whole_gives_way_to_no_later_one() -> None:
    network, sent = Network(), list[str]()
    period_s, kept_s = small_ground(100).kept_line_time_s(0.8)
    for peer, at_s in ((B, 0), (C, 15)):
        network.timeline.run_until(period_s - kept_s + at_s)
        network.lines[A].carry(
            crossing := Crossing(peer, 250, lambda: True, partial(sent.append, peer), False)
        )
        network.lines[A].hurry(crossing, msg.LostCopy(peer, ("lost",)))
    network.played()
    assert sent == [B, C]


def test_a_copy_that_can_wait_gives_way_to_a_later_one_that_cannot() -> None:
    network, sent = Network(), list[str]()
    for peer in (B, C):
        crossing = Crossing(peer, 250, lambda: True, partial(sent.append, peer), False, can_wait=peer == B)
        network.lines[A].carry(crossing)
    network.played()
    assert sent == [C, B]


def test_a_piece_keeps_its_slot_however_much_waits_for_idle_time_at_both_ends() -> None:
    network = Network()
    for i in range(5):
        network.send(f"out {i}", A, C)
        network.send(f"in {i}", C, B)
    network.send("booked", A, B, msg.Slot(31, 51, 0))
    arrived_s = network.played()
    assert 51 <= arrived_s["booked"] <= 55
    assert len(arrived_s) == 11


@pytest.mark.parametrize("stale", [(A, C), (C, B)])
def test_a_slot_belongs_to_the_later_booking(stale: tuple[str, str]) -> None:
    network = Network()
    network.send("given up", *stale, msg.Slot(25, 45, issued_s=1))
    network.send("booked since", A, B, msg.Slot(30, 50, issued_s=2))
    arrived_s = network.played()
    assert arrived_s["booked since"] <= 52 < arrived_s["given up"]


def test_a_piece_that_waits_for_its_receivers_line_holds_up_none_that_goes_elsewhere() -> None:
    network = Network()
    network.timeline.run_until(8)
    for i in range(4):
        network.send(f"late {i}", C, B, msg.Slot(2 * i, 2 * i + 2, 0), size_mb=25)
    network.lines[B].grant(msg.AskTurn("fourth", "1", 8, 2, msg.Slot(8, 10, 0), 0, True, None))
    network.lines[B].grant(msg.AskTurn("fifth", "1", 8, 2, msg.Slot(6, 8, 0), 0, True, None))
    network.send("waits", A, B, msg.Slot(10, 12, 0), size_mb=25)
    for i in range(3):
        network.send(f"elsewhere {i}", A, C, msg.Slot(12 + 2 * i, 14 + 2 * i, 0), size_mb=25)
    arrived_s = network.played()
    assert arrived_s["waits"] >= 16
    assert [arrived_s[f"elsewhere {i}"] for i in range(3)] == pytest.approx([14, 16, 18], abs=0.5)


def test_a_piece_that_has_missed_its_slot_takes_none_from_another() -> None:
    network = Network()
    network.timeline.run_until(25)
    network.send("late", A, B, msg.Slot(10, 30, 0))
    network.send("on time", A, B, msg.Slot(30, 50, 0))
    arrived_s = network.played()
    assert arrived_s["on time"] <= 52 < arrived_s["late"]


def test_a_silent_station_holds_up_no_other_and_gets_its_data_once_it_is_back() -> None:
    network = Network()
    network.cut_off.add(B)
    network.timeline.at(300, network.cut_off.clear)
    network.send("waits", A, B, msg.Slot(0, 20, 0))
    network.send("passes", A, C, msg.Slot(20, 40, 0))
    arrived_s = network.played()
    assert arrived_s["passes"] == pytest.approx(40)
    assert 320 <= arrived_s["waits"] < 400


@pytest.mark.parametrize("lag_s", [1, 14, 40])
@pytest.mark.parametrize("slot", [None, msg.Slot(0, 20, 0)])
def test_a_line_whose_ends_are_slow_to_answer_loses_only_that_time(
    lag_s: float, slot: msg.Slot | None
) -> None:
    network = Network()
    network.lag_s = lag_s
    network.send("first", A, B, slot)
    network.send("second", C, B)
    arrived_s = network.played()
    assert len(arrived_s) == 2
    assert max(arrived_s.values()) < 45 + 10 * lag_s


def test_time_for_which_the_sender_is_frozen_does_not_count() -> None:
    network = Network()
    network.send("piece", A, B, msg.Slot(0, 20, 0))
    network.timeline.at(5, network.machines[A].pause)
    network.timeline.at(105, network.machines[A].resume)
    assert network.played()["piece"] >= 120


def test_nothing_slips_in_between_the_pieces_of_one_slot() -> None:
    network = Network()
    network.send("idle", C, B, size_mb=5000)
    for i in range(40):
        network.send(f"piece {i}", A, B, msg.Slot(10, 90, 0), size_mb=25)
    assert network.played()["piece 39"] <= 95


def test_idle_time_gets_the_gaps_in_a_row_of_slots_and_does_not_push_them_ever_later() -> None:
    network = Network()
    network.send("idle", C, B)
    for i in range(40):
        network.send(f"piece {i}", A, B, msg.Slot(5 * i, 5 * i + 4, 0), size_mb=50)
    arrived_s = network.played()
    assert max(arrived_s[f"piece {i}"] - (5 * i + 4) for i in range(40)) < 5
    assert arrived_s["idle"] < 150


@pytest.mark.parametrize("copying", [(A, C), (C, B)])
def test_a_job_that_is_under_way_does_not_wait_for_copies_of_old_products(copying: tuple[str, str]) -> None:
    network = Network()
    network.send("old product", *copying, size_mb=5000, is_under_way=False)
    network.timeline.run_until(11)
    network.send("detour", A, B)
    assert network.played()["detour"] <= 36


def test_a_station_sends_one_old_product_at_a_time() -> None:
    network = Network()
    network.send("busy", C, B, msg.Slot(10, 50, 0), size_mb=500)
    network.send("first", A, B, size_mb=1000, is_under_way=False)
    network.send("second", A, C, size_mb=1000, is_under_way=False)
    arrived_s = network.played()
    assert abs(arrived_s["second"] - arrived_s["first"]) >= 78


def test_a_plain_station_is_believed_that_its_line_is_busy_for_hours() -> None:
    fleet, line = small_ground(100), Network().lines[B]
    plain = next(station.name for station in fleet.stations if not station.control)
    assert line.grant(msg.AskTurn(A, "1", 0, 2, msg.Slot(0, 9000, 0), 8998, True, None)).verdict == "granted"
    busy = line.grant(msg.AskTurn(C, "2", 0, 2, None, 0, True, None))
    assert vetted(fleet, plain, msg.encode(busy), 0).verdict == "busy"


def test_a_piece_is_sent_again_while_it_is_not_confirmed() -> None:
    network, sent_s = Network(), list[float]()
    network.lines[A].carry(
        Crossing(B, 25, lambda: True, lambda: sent_s.append(network.timeline.now_s), bundle=data_bundle())
    )
    network.timeline.run_until(4 * 3600)
    assert len(sent_s) > 400


def calls_to_carry(pieces: int) -> int:
    """Count the calls that it takes to queue so many pieces at once, and to send them all."""
    network = Network()
    with counted_calls() as calls:
        for i in range(pieces):
            slot = msg.Slot(300 + i, 301 + i, 0) if i % 4 == 0 else None
            network.send(str(i), A, (B, C)[i % 2], slot, size_mb=5)
        assert len(network.played()) == pieces
    return calls.total()


def test_a_piece_costs_a_station_no_more_for_the_many_that_wait_with_it() -> None:
    """Thousands of spares, queued when a site fell silent, once kept every station busy for minutes on end."""
    assert calls_to_carry(600) < 15 * calls_to_carry(60)


def test_a_request_for_a_turn_that_comes_twice_takes_the_line_once() -> None:
    line, asked = Network().lines[B], msg.AskTurn(A, "0/0", 0, 2, msg.Slot(0, 20, 0), 18, True, None)
    assert line.grant(asked) == line.grant(asked) == msg.TurnAnswer("0/0", "granted", 2)


def held_up(sender: str, slot: msg.Slot, *, is_oversize: bool = True) -> list[tuple[str, str, list[str]]]:
    """Return what is logged when a piece from `A` needs 28 s for a slot of 20, and the next loses its `slot`."""
    network, logged, crossed = Network(), [], set()
    for machine in network.machines.values():
        machine.log = lambda event: logged.append(event.line()[1])

    def carry(sender: str, job: str, size_mb: float, slot: msg.Slot, *, is_oversize: bool) -> None:
        piece = replace(data_bundle().piece, output=Output(job, "ortho", 1), is_oversize=is_oversize)
        bundle, arrive = replace(data_bundle(), piece=piece), partial(crossed.add, job)
        network.lines[sender].carry(
            Crossing(B, size_mb, lambda: job not in crossed, arrive, True, bundle), slot
        )

    carry(A, "first", 350, msg.Slot(0, 20, 0), is_oversize=is_oversize)
    carry(sender, "next", 250, slot, is_oversize=False)
    network.played()
    assert crossed == {"first", "next"}
    return [(one["kind"], one["job"], one["jobs"]) for one in logged]


@pytest.mark.parametrize("sender", [A, C], ids=["from the same station", "from another"])
def test_a_piece_that_an_oversize_one_pushes_off_its_slot_has_its_job_named(sender: str) -> None:
    assert held_up(sender, msg.Slot(20, 35, 0)) == [("large_output", "first", ["next"])]
    assert held_up(sender, msg.Slot(20, 35, 0), is_oversize=False) == []
    assert held_up(sender, msg.Slot(40, 45, 0)) == []
    assert held_up(sender, msg.Slot(20, 40, 0)) == []
