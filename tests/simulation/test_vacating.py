"""How often satellites are told of a job's end, and that its room is freed all the same."""

from collections import Counter
from pathlib import Path

import pytest

from overfly.ground.records.schema import VACATING
from overfly.model.messaging.messages import EndJobs, Telecommand
from overfly.satellite.worker import Worker
from tests.simulation.stage import Stage, chain


@pytest.mark.parametrize("lost", [0, 1])
def test_a_satellite_is_told_of_an_end_again_only_if_it_has_not_heard(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, lost: int
) -> None:
    told, obey = Counter[str](), Worker.obey

    def hear(worker: Worker, telecommand: Telecommand) -> None:
        if isinstance(telecommand, EndJobs):
            told[worker.host.name] += 1
            if told[worker.host.name] <= lost:
                return
        obey(worker, telecommand)

    monkeypatch.setattr(Worker, "obey", hear)
    stage = Stage(tmp_path, chain("a"))
    maker = stage.until("computed", step="ortho")["node"]
    stage.until("delivered")
    stage.run(4 * 3600)
    assert told[maker] == 1 + lost
    assert maker not in stage.holders("a", "ortho")
    assert stage.judge().problems == []


def test_no_plan_can_take_the_room_that_a_job_keeps_while_its_closing_is_written(tmp_path: Path) -> None:
    stage, was_reserved = Stage(tmp_path, chain()), []
    commit = stage.world.cluster.commit

    def compare_and_commit(expect, put, delete):
        if VACATING + "a" in put:
            held = stage.ground_control.sequencer.committer.ledger.held
            was_reserved.append(held["a"].packed == put[VACATING + "a"])
        return commit(expect, put, delete)

    stage.world.cluster.commit = compare_and_commit
    stage.keeps_every_promise()
    assert was_reserved[0]
