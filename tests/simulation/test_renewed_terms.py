"""A leader that renews its term, as for a change of the fleet, passes its open requests on to the next."""

from pathlib import Path

import pytest

from overfly.ground.records.writer import FencedWriter
from tests.simulation.stage import Stage, chain


def test_a_first_submission_that_the_old_term_has_saved_is_not_called_a_repeat(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, save = Stage(tmp_path, chain()), FencedWriter.save

    async def save_and_renew(writer: FencedWriter, *jobs: object, **more: int) -> None:
        monkeypatch.undo()
        await save(writer, *jobs, **more)
        stage.ground_control.term.renew()

    monkeypatch.setattr(FencedWriter, "save", save_and_renew)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert len(stage.all("elected")) == 2
