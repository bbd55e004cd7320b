"""Every step's output is cut into more pieces than were planned, as if plug-ins had grown it, and nodes fail."""

from pathlib import Path

import pytest

from overfly.satellite import worker
from overfly.workloads.faults import Kind
from tests.simulation.stage import Stage, chain, diamond


@pytest.fixture(autouse=True)
def _in_fragments(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(worker, "fragments_for", lambda *_: 3)


@pytest.mark.parametrize("shape", ["five-sites", "dense", "ground", "ground-slow-lines"])
def test_fragments_keep_to_the_plan_that_was_made_for_their_pieces(tmp_path: Path, shape: str) -> None:
    stage = Stage(tmp_path, chain("a"), diamond("b"), shape=shape)
    assert stage.keeps_every_promise().figures["delivered"] == 2
    assert not stage.all("replanned")


@pytest.mark.parametrize("shape", ["five-sites", "ground"])
@pytest.mark.parametrize("kind", ["dropout", "reboot", "blackout"])
@pytest.mark.parametrize("moment", ["computed", "saved"])
def test_an_output_in_fragments_outlasts_its_maker(
    tmp_path: Path, shape: str, kind: Kind, moment: str
) -> None:
    stage = Stage(tmp_path, chain(), shape=shape)
    stage.strike(kind, stage.until(moment, step="ortho")["node"], for_s=1800)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    if moment == "saved":
        assert len(stage.all("computed", step="ortho")) == 1
