"""A partition that is too short for any site to notice, and breaks the stream on which a site reports to a shard."""

from pathlib import Path

from tests.known_issues.marks import known_issue_with_control, promised
from tests.simulation.stage import Stage, chain


@known_issue_with_control("the check takes a partition's harm to end with the partition")
def test_the_check_accepts_that_a_delivery_waits_for_a_stream_that_a_partition_has_broken(
    tmp_path: Path, is_triggered: bool
) -> None:
    stage = Stage(tmp_path, chain(lon=-80, size_mb=200), shape="sites-only")
    booked, leader = stage.until("booked"), stage.leader()
    station = stage.plan("a").transfers[-1].route[-1].to
    stage.run(booked["spans"][station][0] - 25 - stage.now_s)
    site = next(site for site in stage.world.fleet.sites if site != leader)
    stage.isolate(site, for_s=20)
    stage.run(1)
    if is_triggered:  # As any report or probe would, this finds that the stream does not get through.
        stage.shards()[0].stations.tell(site, b"")
    stage.until("delivered")
    assert bool(stage.all("failure", kind="delivery_held_up")) == is_triggered
    problems = stage.judge().problems
    with promised():
        assert problems == []
