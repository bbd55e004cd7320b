"""A capture that names its satellite is taken by that one, whatever happens to it."""

from pathlib import Path

from tests.simulation.stage import Stage, chain


def test_no_other_satellite_stands_in_for_the_one_that_is_named(tmp_path: Path) -> None:
    free = Stage(tmp_path / "free", chain())
    soonest = free.until("captured")["node"]
    job, named = (
        chain(deadline_s=86_400),
        next(it.name for it in free.world.fleet.satellites if it.name != soonest),
    )
    job["steps"][0]["satellite"] = named
    stage = Stage(tmp_path / "named", job)
    stage.until("admitted")
    stage.strike("pause", named, for_s=1800)
    stage.keeps_every_promise()
    assert {event["node"] for event in stage.all("captured")} == {named}
    assert stage.record("a").status == "delivered"
