"""A large move begins although its satellite, which has no crosslinks, has not heard of it."""

from pathlib import Path

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.test_outages import take_out
from tests.simulation.test_passes import _without_crosslinks  # noqa: F401
from tests.simulation.test_timelines import Flight


@known_issue_with_control("a move begins at the end of a pass, whether or not that has taken place")
def test_a_satellite_that_is_paused_for_its_pass_still_hears_of_a_large_move_in_time(
    tmp_path: Path, is_triggered: bool
) -> None:
    flight = Flight(tmp_path, "no-crosslinks")
    now_s, contacts, fleet = flight.now_s, flight.world.contacts, flight.world.fleet
    name = next(one.name for one in fleet.satellites if not contacts.of(one.name, now_s, now_s + 900))
    asked_s = flight.hand_in(fleet.index[name], 0, 90, may_wait=True).from_s
    if is_triggered:
        flight.strike("pause", name, for_s=asked_s + 60 - flight.now_s)
    flight.run(4 * 3600)
    with promised():
        assert any(heard["t"] <= flight.almanac.last_from_s for heard in flight.all("fleet_heard", node=name))


@known_issue_with_control("a move waits only for a pass within a day")
def test_a_large_move_waits_for_the_end_of_a_long_outage(tmp_path: Path, is_triggered: bool) -> None:
    flight, for_s = Flight(tmp_path, "no-crosslinks"), (25 if is_triggered else 4) * 3600
    now_s, contacts, fleet = flight.now_s, flight.world.contacts, flight.world.fleet
    name = next(one.name for one in fleet.satellites if not contacts.of(one.name, now_s, now_s + 900))
    take_out(flight, name, now_s + 60, for_s)
    moved = flight.hand_in(fleet.index[name], 0, 90, may_wait=True)
    with promised():
        assert moved.from_s > now_s + for_s
