"""Every step's output is cut into more pieces than were planned, as if plug-ins had grown it, and nodes fail."""

from pathlib import Path
from typing import Any
from unittest.mock import patch

import pytest

from overfly.dtn.index import Held
from overfly.dtn.store import Store
from overfly.model import codec
from overfly.model.messaging.bundles import ControlBundle, Piece
from overfly.model.messaging.messages import Holding, Release
from overfly.satellite import worker
from overfly.satellite.core import SatelliteCore
from overfly.satellite.other_holders import Word
from overfly.workloads.faults import Kind
from tests.simulation.stage import Stage, chain, diamond, early_and_late_capture, job
from tests.simulation.test_capture_terms import asking, window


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


def scatter(stage: Stage, step: str, *, copies: int = 1) -> None:
    """Have a step's holders send spares to satellites that each take only one fragment, until all have `copies`."""
    world, take, whole = stage.world, Store.take, stage.holders("a", step)
    places: dict[str, int] = {}

    def take_one(store: Store, piece: Piece, data: bytes, peer: str, onward: Any, *more: Any) -> Held | None:
        if onward or world.fleet.is_station(name := store._host.name):
            return None
        is_its_own = places.setdefault(name, len(places) % 3) == piece.index % 3
        return take(store, piece, data, peer, onward, *more) if is_its_own else None

    with patch.object(Store, "take", take_one):
        while len(stage.holders("a", step) - whole) < 3 * copies:
            for core in (world.machines[name].core for name in sorted(whole)):
                core.send_spares(tuple(h for h in core.store.holdings("a") if h.output.step == step))
            stage.run(60)


def after_the_only_window(folder: Path) -> Stage:
    stage = Stage(folder, early_and_late_capture("01:00"), shape="dense")
    stage.until("saved", step="cap")
    stage.run(3700 - stage.now_s)
    return stage


def test_scattered_fragments_are_gathered_once_no_node_has_their_piece_whole(tmp_path: Path) -> None:
    stage = after_the_only_window(tmp_path)
    whole = stage.holders("a", "cap")
    scatter(stage, "cap")
    stage.strike("dropout", *whole)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert len(stage.all("captured", step="cap")) == 1


@pytest.mark.parametrize("in_orbit", [0, 1, 2])
def test_fragments_that_are_scattered_over_stations_are_gathered_at_one(
    tmp_path: Path, in_orbit: int
) -> None:
    stage = Stage(tmp_path, early_and_late_capture("01:00"), shape="ground-slow-lines")
    stage.until("saved", step="cap")
    stage.run(3700 - stage.now_s)
    fleet, machines, whole = stage.world.fleet, stage.world.machines, sorted(stage.holders("a", "cap"))
    source = machines[whole[0]].core.store
    fragments = [(held.piece, source.read(held)) for held in source.of_job("a")]
    satellites = [one.name for one in fleet.satellites if one.name not in whole]
    places = [*satellites[:in_orbit], *(one.name for one in fleet.stations)][:3]
    for station in fleet.stations:
        store = machines[station.name].core.store
        store.release([held for held in store.of_job("a") if places[held.piece.index % 3] != station.name])
    for piece, data in fragments:
        core = machines[places[piece.index % 3]].core
        core.arrived(held := core.store.take(piece, data, whole[0]))
        core.kept(held)
    stage.strike("dropout", *(name for name in whole if not fleet.is_station(name)))
    stage.run(9 * 3600)
    assert stage.all("delivered") and len(stage.all("captured", step="cap")) == 1


def test_scattered_fragments_of_a_product_come_down_though_its_maker_is_lost(tmp_path: Path) -> None:
    stage = Stage(
        tmp_path, asking(job("a", ("cap", "capture"), size_mb=200), window=window(0, 0.1)), shape="dense"
    )
    maker = stage.until("captured")["node"]
    scatter(stage, "cap")
    stage.strike("dropout", maker)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert len(stage.all("captured")) == 1


def test_stray_fragments_are_deleted_while_two_satellites_have_their_piece_whole(tmp_path: Path) -> None:
    stage = after_the_only_window(tmp_path)
    scatter(stage, "cap")
    stage.run(2 * 3600)
    assert not any(machine.core.store.strays("a") for machine in stage.world.machines.values())
    assert stage.keeps_every_promise().figures["delivered"] == 1


def with_a_whole_spare(folder: Path) -> tuple[Stage, SatelliteCore]:
    """Return the satellite that comes last by name, which has been given a spare of the whole capture."""
    stage = after_the_only_window(folder)
    whole = stage.holders("a", "cap")
    last = max(satellite.name for satellite in stage.world.fleet.satellites if satellite.name not in whole)
    core, store = stage.world.machines[last].core, stage.world.machines[min(whole)].core.store
    for held in store.of_job("a"):
        core.custody.spare_storage.add(core.store.take(held.piece, store.read(held), min(whole)))
    core.arrived(held)
    return stage, core


def test_an_order_to_delete_strays_spares_a_piece_that_has_become_whole(tmp_path: Path) -> None:
    stage, core = with_a_whole_spare(tmp_path)
    core.obey(Release(holdings := core.store.holdings("a"), stage.plan("a").revision, is_of_strays=True))
    assert holdings and core.store.holdings("a") == holdings


def test_a_whole_piece_gives_up_no_fragment_for_keepers_of_strays(tmp_path: Path) -> None:
    stage, core = with_a_whole_spare(tmp_path)
    word = codec.encode(Word(stage.now_s, (Holding(core.store.of_job("a")[0].piece.output, (0,)),)))
    for keeper in stage.world.fleet.names[:3]:
        core.receive(keeper, ControlBundle(keeper, core.host.name, 9e4, word))
    assert not core.give_up_surplus_spare()
