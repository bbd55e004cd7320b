"""A fleet with slow crosslinks has all the work that it can take, and then loses a third of its satellites."""

from pathlib import Path

from overfly.model.jobs.refusals import Obstacle, Refusal
from tests.simulation.stage import Stage, job
from tests.swarm.jobs import Json


def far_apart(key: str, lon: float) -> Json:
    """Its two captures are a quarter of the way round the Earth apart, so that joining them takes crosslinks."""
    steps = ("cap", "capture"), ("far", "capture"), ("join", "mosaic", "cap", "far")
    joined = job(key, *steps, size_mb=600, lon=lon)
    joined["steps"][1] |= {"lat": 30, "lon": lon + 90}
    return joined


def test_late_jobs_wait_or_fail_with_a_reason_and_the_fleet_recovers(tmp_path: Path) -> None:
    jobs = (far_apart(f"j{i}", lon=(37 * i) % 260 - 175) for i in range(150))
    stage = Stage(tmp_path, *jobs, shape="slow", gap_s=12)
    stage.run(1200)
    stage.strike("dropout", *stage.world.fleet.names[:12:3])
    parked = stage.until("parked")

    refusal = stage.ask(stage.leader(), "submit", "more", far_apart("more", lon=0) | {"deadline_s": 30_000})
    assert refusal.code == 409 and refusal.retry_after_s > 0
    assert (
        refusal.reason
        == f"refused: {Refusal(Obstacle.CONGESTED).reason}; submit it again in {refusal.retry_after_s / 60:.0f} min"
    )

    stage.keeps_every_promise()
    set_back = {key for event in stage.all("failure") for key in event["jobs"]}
    assert parked["reason"] == Refusal(Obstacle.OVERCOMMITTED).reason
    assert {event["job"] for event in (*stage.all("parked"), *stage.all("failed"))} <= set_back
    assert any(stage.record(event["job"]).status == "delivered" for event in stage.all("parked"))
