"""A job that is only waiting for its start costs the fleet next to nothing."""

from pathlib import Path

from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission
from tests.simulation.stage import Stage, chain
from tests.swarm.trial import Trial

HOUR_S = 3600


def test_satellites_say_nothing_of_a_job_in_the_first_half_of_its_wait(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(not_before_s=12 * HOUR_S))
    stage.run(2 * HOUR_S)
    assert stage.all("ordered")
    sent = stage.world.radios.control_bytes
    earlier = set(sent)
    stage.run(3 * HOUR_S)
    assert (
        len({size for contact, size in sent.items() if contact not in earlier}) == 1
    )  # Sessions, and no more.
    stage.keeps_every_promise()
    assert stage.all("delivered")


def test_a_satellite_that_missed_the_cancellation_of_a_waiting_job_does_not_run_it(tmp_path: Path) -> None:
    trial = Trial(tmp_path, "five-sites", [Submission(200, chain(not_before_s=12 * HOUR_S), 2 * HOUR_S)])
    trial.run(2 * HOUR_S - 60)
    trial.inject(Fault(trial.now_s, "blackout", trial.plan("a").tasks[0].node, for_s=HOUR_S))
    assert trial.judge().problems == []
    assert trial.now_s > 6 * HOUR_S, "the satellite was told after all"
    assert not [event for event in trial.events if event["event"] == "captured"]
