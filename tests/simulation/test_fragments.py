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


def test_a_station_with_a_stray_fragment_is_told_that_its_job_has_ended(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    maker = stage.world.machines[stage.until("computed", step="mask")["node"]].core
    stray = next(held for held in maker.store.of_job("a") if held.piece.fragments > 1)
    data = maker.store.read(stray)
    stage.until("delivered")
    stage.run(600)
    station = stage.world.machines[stage.world.fleet.stations[-1].name].core
    station.arrived(station.store.take(stray.piece, data, maker.host.name))
    stage.run(3600)
    assert not any(stage.world.machines[s.name].core.store.jobs for s in stage.world.fleet.stations)
