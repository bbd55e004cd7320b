"""Jobs that start hours after their admission get better plans before their commands leave."""

from pathlib import Path

from tests.simulation.stage import SUBMITTED_S, Stage, chain, job
from tests.simulation.test_moves import GAP_S, NO_MOVES, everything_went_as_last_booked, moved_jobs, tiles
from tests.swarm.trial import is_move

AHEAD = {"not_before_s": 4 * 3600, "deadline_s": 7 * 3600}


def queue(folder: Path, policy: str = "") -> Stage:
    """Large jobs come first, and take the first overflights."""
    pair = ("a", "capture"), ("b", "capture"), ("join", "mosaic", "a", "b")
    large = (tiles(f"large-{i}", **AHEAD) for i in range(24))
    small = (job(f"small-{i}", *pair, size_mb=40, **AHEAD) for i in range(24))
    return Stage(folder, *large, *small, shape="dense", gap_s=GAP_S, policy=policy)


def test_small_jobs_go_ahead_of_a_large_one_and_no_satellite_hears_of_the_old_plans(tmp_path: Path) -> None:
    stage = queue(tmp_path)
    everything_went_as_last_booked(stage)
    gains_s = {}
    for key in moved_jobs(stage):
        first, *_, last = stage.all("booked", job=key)
        gains_s[key] = first["expected_s"] - last["expected_s"]
        assert {event["revision"] for event in stage.all("ordered", job=key)} == {last["revision"]}
        assert {event["node"] for event in stage.all("ordered", job=key)} <= set(last["nodes"])
    assert sum(gains_s.values()) > 3600
    assert sum(gain_s > 0 for gain_s in gains_s.values()) > sum(gain_s < 0 for gain_s in gains_s.values())


def test_a_regrouping_outlasts_the_leader_that_made_it(tmp_path: Path) -> None:
    stage = queue(tmp_path)
    stage.strike("reboot", stage.until("replanned")["node"], for_s=600)
    figures = stage.keeps_every_promise().figures
    assert (figures["delivered"], figures["late"]) == (48, 0) and all(map(is_move, stage.all("replanned")))


def test_in_a_crowd_a_job_gives_up_time_early_to_replace_a_camera_that_is_down(tmp_path: Path) -> None:
    stage = queue(tmp_path, "moves.around_faults_s = 0")
    stage.until("booked", job="small-23")
    plans = [stage.plan(f"small-{i}") for i in range(24)]
    cameras = {task.node for plan in plans for task in plan.tasks if task.target}
    stage.strike("dropout", *sorted(cameras), for_s=12 * 3600)
    first = stage.plan("large-0")
    stage.run(first.uplink_s - 60 - stage.now_s)
    moved = stage.plan("large-0")
    assert moved.delivery_s > first.delivery_s and cameras.isdisjoint(moved.nodes())


def test_a_waiting_job_is_planned_around_a_satellite_that_is_down_and_is_not_set_back(tmp_path: Path) -> None:
    causes = []
    for policy in (NO_MOVES, "moves.around_faults_s = 3600"):
        stage = Stage(tmp_path / policy, chain(**AHEAD), shape="dense", policy=policy)
        stage.until("booked")
        plan = stage.plan("a")
        stage.run(plan.uplink_s - 3300 - SUBMITTED_S)
        stage.strike("dropout", plan.tasks[0].node, for_s=4 * 3600)
        stage.keeps_every_promise()
        causes.append({event["cause"] for event in stage.all("replanned")})
    assert causes == [{"plan_broken"}, {"moved"}]


def test_a_look_is_chosen_again_by_the_newest_forecast(tmp_path: Path) -> None:
    jobs = [
        chain(f"job-{i}", lon=30 * i - 170, size_mb=40, not_before_s=12 * 3600, deadline_s=12 * 3600)
        for i in range(12)
    ]
    for order in jobs:
        order["steps"][0]["max_cloud_percent"] = 20
    stage = Stage(tmp_path, *jobs, shape="dense", weather="seed = 1\nforecast_skill = 0.7")
    stage.run(11 * 3600)
    key = stage.until("replanned", cause="moved")["job"]
    stage.run(1)
    first, second = stage.all("booked", job=key)
    assert first["uplink_s"] - 1200 < second["t"] < first["uplink_s"]
    assert abs(second["expected_s"] - first["expected_s"]) >= 120 and not stage.all("failure", jobs=[key])


def test_a_job_that_has_gone_ahead_is_repaired_before_its_first_plan_would_have_left(tmp_path: Path) -> None:
    stage = queue(tmp_path)
    stage.until("replanned")
    stage.run(600)
    key = min(
        moved_jobs(stage),
        key=lambda key: stage.plan(key).uplink_s - stage.all("booked", job=key)[0]["uplink_s"],
    )
    stage.until("ordered", job=key)
    stage.strike("dropout", stage.plan(key).tasks[0].node, for_s=7200)
    repair = stage.until("replanned", job=key, cause="plan_broken")
    assert repair["t"] < stage.all("booked", job=key)[0]["uplink_s"]


def test_a_job_that_has_queued_keeps_its_camera_through_a_short_restart(tmp_path: Path) -> None:
    stage = queue(tmp_path)
    key = stage.until("ordered")["job"]
    plan = stage.plan(key)
    stage.strike("reboot", plan.tasks[0].node, for_s=700)
    stage.keeps_every_promise()
    assert stage.all("failure", jobs=[key]) and stage.all("captured", job=key, node=plan.tasks[0].node)
    assert stage.all("delivered", job=key)[0]["t"] < plan.delivery_s + 900
    repairs = (event for event in stage.all("booked", job=key) if event["revision"] > plan.revision)
    assert all(event["expected_s"] <= plan.delivery_s + 900 for event in repairs), "it gave its slot up"
