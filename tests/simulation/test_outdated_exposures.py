"""An exposure that was booked for other hardware takes no more riders, and spoils no other job's capture."""

from pathlib import Path

import pytest

from overfly.model.jobs.plan import Task
from overfly.planning.problem.storage import HeldStorage
from overfly.workloads.workload import Submission
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.swarm.trial import Trial

START_S = 5000


def asked(key: str, at_s: float, start_s: float = START_S, **more: object) -> Submission:
    return Submission(at_s, chain(key, size_mb=200, not_before_s=start_s - at_s, **more))


def refit(**keys: float) -> Shift:
    return Shift(600, 900, {}, variant={"satellites": ["*"], **keys})


class Refitted(Stage):
    def __init__(self, folder: Path, shape: str, shift: Shift, *lines: Submission) -> None:
        Trial.__init__(self, folder, shape, lines, shifts=[shift])
        self.run(shift.at_s - 1)

    def capture(self, key: str) -> Task:
        return self.plan(key).tasks[0]

    def shares(self, key: str, other: str) -> bool:
        return len({(task.node, task.use) for task in map(self.capture, (key, other))}) == 1

    def misses_no_capture(self, jobs: int) -> None:
        assert self.keeps_every_promise().figures["delivered"] == jobs
        assert not self.all("failure", kind="missed_access_window")


def test_the_jobs_of_an_exposure_that_has_become_too_short_are_repaired_at_once(tmp_path: Path) -> None:
    stage = Refitted(tmp_path, "dense", refit(capture_s=60), asked("a", 200), asked("b", 220))
    assert stage.shares("a", "b")
    stage.run(200)
    assert sorted(event["job"] for event in stage.all("replanned")) == ["a", "b"]
    stage.misses_no_capture(2)


@pytest.mark.parametrize("capture_s", [5, 16])
def test_a_job_is_admitted_beside_an_exposure_that_stands_but_has_the_old_length(
    tmp_path: Path, capture_s: float
) -> None:
    lines = asked("a", 200), asked("b", 4500, START_S - 6)
    stage = Refitted(tmp_path, "dense", refit(capture_s=capture_s), *lines)
    stage.run(4530 - stage.now_s)  # A client whose first try fails waits for longer than this.
    assert stage.all("admitted", job="b") and not stage.all("replanned")
    stage.misses_no_capture(2)


@pytest.mark.parametrize("keys", [{"settle_s": 60}, {"slew_deg_per_s": 0.1}])
def test_no_repair_keeps_two_shared_exposures_that_leave_no_time_to_turn_any_more(
    tmp_path: Path, keys: dict[str, float]
) -> None:
    lines = (asked(key, 200 + 20 * i, lon=-140 - 0.5 * (key > "b")) for i, key in enumerate("abcd"))
    stage = Refitted(tmp_path, "flight", refit(**keys), *lines)
    assert stage.shares("a", "b") and stage.shares("c", "d")
    assert stage.capture("a").node == stage.capture("c").node
    stage.misses_no_capture(4)


def in_a_short_window(key: str, at_s: float) -> Submission:
    """A capture of a minute fits into it only if it begins where the old exposure does."""
    line = asked(key, at_s)
    line.job["steps"][0]["window"] = ["2027-01-04T01:23:20Z", "2027-01-04T01:24:25Z"]
    return line


@pytest.mark.parametrize("keys", ["a", "ab"])
def test_the_jobs_of_an_exposure_are_repaired_though_only_its_own_time_is_left(
    tmp_path: Path, keys: str
) -> None:
    stage = Refitted(tmp_path, "dense", refit(capture_s=60), *(in_a_short_window(key, 200) for key in keys))
    stage.run(2000)
    assert len(stage.all("failure", kind="orbit_changed")) == len(keys)
    assert {event["job"] for event in stage.all("replanned")} == set(keys)
    stage.misses_no_capture(len(keys))


def test_a_capture_that_has_outgrown_its_slot_gives_way_to_the_next(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Neither job of the old exposure gives it up here, so neither is repaired."""
    extended = HeldStorage.extended
    monkeypatch.setattr(HeldStorage, "extended", lambda storage, _: extended(storage))
    lines = (
        in_a_short_window("a", 200),
        in_a_short_window("b", 200),
        asked("c", 4500, START_S + 20, lon=-140.5),
    )
    stage = Refitted(tmp_path, "dense", refit(capture_s=60), *lines)
    stage.run(4600 - stage.now_s)
    old, new = stage.capture("a"), stage.capture("c")
    assert old.node == new.node and old.end_s <= new.start_s < old.start_s + 50
    stage.keeps_every_promise()
    assert [event["start"] for event in stage.all("captured", job="c")] == [new.start_s]
