"""One exposure serves several jobs, and whatever becomes of one of them leaves the others alone."""

from pathlib import Path

import pytest

from overfly.model.jobs.plan import Task
from overfly.workloads.workload import Submission
from tests.simulation.stage import Stage, chain
from tests.swarm.sharing import with_frame
from tests.swarm.trial import Trial

KEYS = "a", "b", "c"


pytestmark = pytest.mark.parametrize("shape", ["dense", "flight"])


@pytest.fixture(autouse=True)
def wide_frames(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("tests.swarm.trial.text_of", with_frame(41))


class Sharing(Stage):
    """Job a has booked an exposure. Job b asks for the same tile, and c for one that is 8 km away."""

    def __init__(self, folder: Path, shape: str, **cancel_at_s: float) -> None:
        jobs = (
            chain(k, lon=-140 - 0.08 * (k == "c"), size_mb=200, not_before_s=3000 - 20 * i)
            for i, k in enumerate(KEYS)
        )
        lines = [Submission(200 + 20 * i, job, cancel_at_s.get(job["key"])) for i, job in enumerate(jobs)]
        Trial.__init__(self, folder, shape, lines)
        self.run(300)
        assert len({(capture(self, key).node, capture(self, key).use) for key in KEYS}) == 1


def capture(stage: Stage, key: str) -> Task:
    return stage.plan(key).tasks[0]


def goes_on_without(stage: Stage, gone: str, start_s: float) -> None:
    stage.keeps_every_promise()
    for key in set(KEYS) - {gone}:
        assert [event["start"] for event in stage.all("captured", job=key)] == [start_s]
        assert stage.record(key).status == "delivered" and not stage.all("replanned", job=key)


def test_each_job_gets_its_own_capture_of_one_exposure(tmp_path: Path, shape: str) -> None:
    stage = Sharing(tmp_path, shape)
    aim = list(capture(stage, "a").target.aim)
    goes_on_without(stage, "", capture(stage, "a").start_s)
    assert [event["aim"] for event in stage.all("captured")] == [aim] * 3
    assert stage.all("delivered", job="a")[0]["sha256"] != stage.all("delivered", job="c")[0]["sha256"]


def test_the_exposure_outlives_the_job_that_booked_it_and_the_leader(tmp_path: Path, shape: str) -> None:
    stage = Sharing(tmp_path, shape, a=400)
    task = capture(stage, "a")
    stage.until("cancelled")
    stage.strike("reboot", stage.leader(), for_s=60)
    stage.run(task.start_s - 1 - stage.now_s)
    ledger = stage.ground_control.sequencer.committer.ledger
    assert ledger.camera_s.sum() == task.end_s - task.start_s
    goes_on_without(stage, "a", task.start_s)


@pytest.mark.parametrize("key", KEYS)
def test_the_exposure_goes_on_if_word_of_one_jobs_end_comes_in_the_middle_of_it(
    tmp_path: Path, shape: str, key: str
) -> None:
    task = capture(Sharing(tmp_path / "rehearsal", shape), key)
    stage = Sharing(tmp_path / "run", shape, **{key: task.start_s})
    stage.until("cancelled")
    assert task.start_s < stage.now_s < task.end_s
    stage.world.machines[task.node].core._end(task.output.job_id)
    goes_on_without(stage, key, task.start_s)
    assert not stage.all("captured", job=key)


def test_every_job_of_a_spoiled_exposure_is_named_and_repaired(tmp_path: Path, shape: str) -> None:
    stage = Sharing(tmp_path, shape)
    task = capture(stage, "a")
    stage.run(task.start_s + 2 - stage.now_s)
    stage.strike("pause", task.node, for_s=8)
    assert stage.keeps_every_promise().figures["delivered"] == 3
    assert sorted(event["jobs"][0] for event in stage.all("failure", kind="spoiled_capture")) == list(KEYS)
