"""Room is booked for as long as a plan uses it. A job that a fault keeps there for longer displaces the next."""

from pathlib import Path

import pytest

from tests.simulation.stage import Stage, job
from tests.simulation.test_capture_terms import asking
from tests.simulation.test_untouched_jobs import Timed, below
from tests.swarm.jobs import Json

HOUR_S = 3600


def waiting(key: str) -> Json:
    """Its outputs are small. If it loses its second capture, the first waits for hours."""
    steps = ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far")
    waits = job(key, *steps, lon=100, size_mb=380, deadline_s=40_000)
    waits["steps"][0] |= {"window": ["2027-01-04T00:00:00Z", "2027-01-04T01:00:00Z"]}
    waits["steps"][1] |= below("tight", "s-003", 2500) | {"size_mb": 20, "max_off_nadir_deg": 8}
    return waits


def in_turn(folder: Path) -> tuple[Stage, str]:
    """Job b books nearly all of a store, for hours after three other jobs should have left. Return it too."""
    earlier = [(200 + 20 * i, waiting(f"a{i}")) for i in range(3)]
    rehearsal = Timed(folder / "rehearsal", "tight", earlier)
    rehearsal.run(290)
    store, start_s = rehearsal.plan("a0").tasks[0].node, rehearsal.plan("a2").delivery_s + 2 * HOUR_S
    later = job("b", ("cap", "capture"), size_mb=3200, not_before_s=start_s - 300, deadline_s=40_000)
    stage = Timed(
        folder / "run", "tight", [*earlier, (300, asking(later, **below("tight", store, start_s + 60)))]
    )
    stage.run(350)
    assert stage.plan("b").tasks[0].node == store
    return stage, store


def test_without_a_fault_jobs_use_the_same_room_one_after_another(tmp_path: Path) -> None:
    stage, store = in_turn(tmp_path)
    assert stage.keeps_every_promise().figures["delivered"] == 4
    assert stage.all("captured", job="b", node=store) and not stage.all("failure")


@pytest.mark.parametrize("restarts", ["nobody", "leader", "store"])
def test_a_late_job_keeps_its_data_and_the_job_that_needs_its_room_is_named_and_moved_in_time(
    tmp_path: Path, restarts: str
) -> None:
    stage, store = in_turn(tmp_path)
    far = next(task for task in stage.plan("a0").tasks if task.output.step == "far")
    stage.run(far.start_s - 1 - stage.now_s)
    stage.strike("dropout", far.node, for_s=HOUR_S)
    stage.until("replanned")
    if restarts != "nobody":
        stage.strike("reboot", store if restarts == "store" else stage.leader(), for_s=60)
    assert stage.keeps_every_promise().figures["delivered"] == 4
    taken = stage.all("failure", kind="room_taken", jobs=["b"], store=store)
    assert taken and all(far.node in event["about"] for event in taken)
    assert not stage.all("failure", kind="store_full") and stage.all("captured", job="b")[0]["node"] != store
