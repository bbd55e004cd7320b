"""How often satellites are told of a job's end, and that its room is freed all the same."""

from collections import Counter
from pathlib import Path

import pytest

from overfly.model.messages import EndJobs, Telecommand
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
