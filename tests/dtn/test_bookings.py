"""When a node points for a booked pass."""

from overfly.dtn.bookings import Bookings
from overfly.model.events.event import Event
from overfly.model.fleets.contact import Contact
from overfly.model.jobs.plan import BookedPass
from overfly.simulation.timeline import Timeline
from tests.fleets import small

STATION = small().stations[0].name
REPOINT_S = small().ground_link.repoint_s


class Station:
    name = STATION

    def __init__(self, antennas: int = 1) -> None:
        self._timeline, self._pointed = Timeline(), list[str]()
        self.at, self.run_until = self._timeline.at, self._timeline.run_until
        self.withdrawn: set[str] = set()
        self._bookings = Bookings(self, small(), antennas)

    def hear(self, satellite: str, start_s: float, end_s: float) -> None:
        booked = BookedPass(satellite, STATION, start_s, end_s, self.now())
        self._bookings.expect(booked, lambda: satellite not in self.withdrawn)

    def served(self) -> list[str]:
        self.run_until(10_000)
        return self._pointed

    def now(self) -> float:
        return self._timeline.now_s

    def log(self, event: Event) -> None:
        pass

    def point(self, contact: Contact) -> None:
        assert self.now() < contact.start_s and contact.is_booked
        self._pointed.append(contact.peer)


def test_word_counts_until_the_pass_begins() -> None:
    station = Station(antennas=2)
    station.run_until(100)
    station.hear("late", 100, 200)
    station.hear("just in time", 101, 200)
    assert station.served() == ["just in time"]


def test_word_that_comes_twice_is_acted_on_once() -> None:
    station = Station(antennas=2)
    station.hear("a", 10, 200)
    station.hear("a", 10, 200)
    assert station.served() == ["a"]


def test_a_booking_can_be_withdrawn_until_the_antenna_turns() -> None:
    station = Station(antennas=2)
    station.hear("turned", 100, 200)
    station.hear("withdrawn", 101, 200)
    station.run_until(100.5 - small().pointing_s)
    station.withdrawn = {"turned", "withdrawn"}
    assert station.served() == ["turned"]


def test_an_antenna_needs_time_to_repoint() -> None:
    station = Station()
    station.hear("first", 100, 200)
    station.hear("too soon", 199 + REPOINT_S, 200 + REPOINT_S)
    station.hear("later", 200 + 2 * REPOINT_S, 400)
    assert station.served() == ["first", "later"]


def test_the_later_of_two_bookings_wins_though_it_starts_later() -> None:
    station = Station()
    station.hear("stale", 100, 200)
    station.run_until(10)
    station.hear("fresh", 150, 250)
    assert station.served() == ["fresh"]


def test_two_antennas_serve_two_passes_at_once_and_no_more() -> None:
    station = Station(antennas=2)
    for satellite, start_s in (("a", 100), ("b", 110), ("c", 120)):
        station.hear(satellite, start_s, 200)
    assert station.served() == ["a", "b"]
