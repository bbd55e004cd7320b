"""Promise 5: events that name no faulty node although there is one, and faults that leave no trace."""

from pathlib import Path

import pytest

from overfly.ground.records.schema import LIVE
from overfly.simulation.records import SiteRecords
from tests.known_issues.marks import known_issue, known_issue_with_control, promised
from tests.simulation.stage import Stage, chain
from tests.simulation.test_incidents import replace_every_host
from tests.simulation.test_setbacks import naming, submit
from tests.swarm.fleets import ALL_SHAPES, SHAPES


@known_issue("sites that are away too briefly to count as silent look like a slow write of the records")
def test_a_write_that_waits_out_a_short_partition_is_no_overrun(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Simulated calls that meet a partition fail, where real ones wait. So this one is made to last as long as it."""
    stage = Stage(tmp_path, chain("first"))
    stage.run(10_000)
    commit = SiteRecords.commit

    def commit_into_a_partition(records: SiteRecords, expect: dict, put: dict, *more: object) -> object:
        if not any(key.startswith(LIVE) for key in put):
            return commit(records, expect, put, *more)
        monkeypatch.setattr("overfly.simulation.records.ONE_WAY_S", 21)
        answer = commit(records, expect, put, *more)
        monkeypatch.undo()
        stage.isolate(stage.leader(), for_s=20)
        return answer

    monkeypatch.setattr(SiteRecords, "commit", commit_into_a_partition)
    assert submit(stage, chain(), waited_s=0).code == 201
    assert naming(stage) and stage.all("fault")
    with promised():
        assert not stage.all("failure", kind="overrun")


@known_issue_with_control("a new host knows of no earlier start, and no leader has heard one")
def test_a_satellite_that_restarts_before_it_was_ever_heard_has_an_incident(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    monkeypatch.setitem(ALL_SHAPES, "no-crosslinks", SHAPES["sparse"]._replace(terminals=0))
    if is_triggered:
        replace_every_host(monkeypatch)
    stage = Stage(tmp_path, chain(), shape="no-crosslinks")
    stage.run(100)
    names = (satellite.name for satellite in stage.world.fleet.satellites)
    unheard = next(name for name in names if not list(stage.world.contacts.of(name, 0, 300)))
    stage.strike("dropout", unheard, for_s=60)
    stage.run(12 * 3600)
    with promised():
        assert [(one.about, one.state) for one in stage.incidents()] == [((unheard,), "restarted")]
