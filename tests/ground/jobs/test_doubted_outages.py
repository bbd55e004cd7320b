"""An outage that may have missed a job gets a repair as a precaution, and no failure. `one_job.py` has the plan."""

import pytest

from overfly.ground.jobs.events import NodeChanged
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.messaging.messages import MissedContact
from tests.ground.jobs.transcript import Transcript
from tests.ground.one_job import FLEET, RELAY, STATION


def has(said: list[str], start: str) -> bool:
    return any(line.startswith(start) for line in said)


@pytest.mark.parametrize(("missed_s", "is_blamed"), [(315, True), (325, False)])
def test_a_relay_is_blamed_only_if_it_is_missed_before_its_last_slot_ends(
    missed_s: float, is_blamed: bool
) -> None:
    job = Transcript().start()
    job.at(missed_s)
    said = job.loses(RELAY)
    assert has(said, "plan") and has(said, "failure") == is_blamed


def test_a_station_that_misses_dead_satellites_is_blamed_only_once_the_product_fails_to_come() -> None:
    job = Transcript().start()
    job.at(150)
    for satellite in FLEET.names[5:10]:
        job.state.detector.suspect(STATION, MissedContact(satellite, 150, linked_s=10, is_alone=True))
    assert STATION in job.state.detector.down
    said = job.on(NodeChanged(STATION))
    while not has(said, "failure") and job.clock.now_s < 2000:
        assert has(said, "plan")
        job.planned(Refusal(Obstacle.OVERCOMMITTED))
        said = job.timer_fires()
    assert 1020 < job.clock.now_s < 2000
