"""A large move begins although its satellite, which has no crosslinks, has not heard of it."""

from pathlib import Path

from tests.known_issues.marks import known_issue_with_control, promised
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
