"""The pieces of one output find out one by one that their pass is lost."""

from pathlib import Path

from tests.known_issues.marks import known_issue, promised
from tests.simulation.stage import Stage
from tests.simulation.test_ground_processing import has_lost_a_pass, two_tiles
from tests.swarm.trial import Event


def needless_repairs(folder: Path, after_s: float) -> list[str]:
    """Pause all sites again and again, from `after_s` on. Return the jobs repaired without a newly lost pass."""
    keys = [f"j{number}" for number in range(6)]
    stage = Stage(folder, *map(two_tiles, keys), shape="ground", gap_s=30)
    stage.until("booked", job="j5")
    stage.run(after_s)
    plans, needless = {key: (stage.plan(key), stage.now_s) for key in keys}, list[str]()

    def judge_repair(event: Event) -> None:
        if event["event"] == "replanned":
            key = event["job"]
            if event["cause"] == "plan_broken" and not has_lost_a_pass(stage, key, *plans[key]):
                needless.append(key)
            plans[key] = stage.plan(key), stage.now_s

    stage.listeners.append(judge_repair)
    for _ in range(120):
        stage.strike("pause", *stage.world.fleet.sites, for_s=25)
        stage.run(30)
    return needless


@known_issue("a repair still counts on a lost pass for the pieces that have yet to miss it")
def test_a_lost_pass_causes_one_repair_whenever_the_pauses_begin(tmp_path: Path) -> None:
    found = (needless_repairs(tmp_path / str(after_s), after_s) for after_s in (7, 10, 23, 27))
    first = next(filter(None, found), None)
    with promised():
        assert first is None
