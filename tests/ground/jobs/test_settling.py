"""The look that a job settles for is the one that it is made from. `one_job.py` has the plan."""

from msgspec.structs import replace

from overfly.ground.jobs.events import Reported
from overfly.ground.network.messages import StationReport
from overfly.model.jobs.refusals import Obstacle, Refusal
from overfly.model.messaging.messages import Holding, Run
from tests.ground.jobs.transcript import LIVE, Transcript, recapture
from tests.ground.one_job import CAMERA, CAPTURE, FLEET, JOB, PLAN, PRODUCT, STATION

LIMITED = replace(
    JOB, steps=(replace(JOB.steps[0], max_cloud_percent=20), *JOB.steps[1:]), if_cloudy="deliver_best"
)
ON_BOARD = replace(PLAN, tasks=(PLAN.tasks[0], replace(PLAN.tasks[1], node=CAMERA)), transfers=())


def out_of_looks() -> Transcript:
    """The camera's store is full. It has found its capture too cloudy, and no other can be planned."""
    job = Transcript(live=replace(LIVE, job=LIMITED, plan=ON_BOARD)).start()
    job.at(460)
    has = {"ran": (Run(CAPTURE, 115),), "holds": (Holding(CAPTURE, (0, 1)),)}
    heard = job.report(CAMERA, on_plan=False, dropped=(PRODUCT,), cloudy=((CAPTURE, 70),), **has)
    job.state.stores.used_mb = lambda node: FLEET.capabilities[node].storage_mb
    assert job.on(Reported(*heard))[-1] == "plan cloudy"
    job.planned(Refusal(Obstacle.OVERFLIGHTS))
    assert job.actions[-1].terms.settle == {"cap"}
    return job


def test_the_holder_of_the_clearest_look_is_not_avoided_as_if_its_mask_had_lacked_room() -> None:
    job = out_of_looks()
    assert CAMERA not in job.controller.plan_request(job.actions[-1], 465).avoid


def test_a_new_capture_in_place_of_the_clearest_look_keeps_its_limit() -> None:
    job = out_of_looks()
    job.planned(recapture(2, delay_s=1800))
    job.saved()
    assert job.controller.live.cloud_limit("cap").most_percent == 20


def test_a_look_whose_only_other_copy_is_at_a_station_gets_a_spare_in_orbit() -> None:
    """Nothing is sent up from a station, so the job could not settle for that copy."""
    job, whole = out_of_looks(), (Holding(CAPTURE, (0, 1)),)
    job.planned(recapture(2, delay_s=9000))
    job.saved()
    job.at(2400)
    job.on(StationReport(STATION, "a", 2400, (), spares=whole))
    assert "spare to camera" in job.hears(CAMERA, revision=2, holds=whole)
