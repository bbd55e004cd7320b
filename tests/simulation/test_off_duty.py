"""Nothing is kept on a node, or reserved there, before it has joined the fleet or once it has retired."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.audit.check import check
from overfly.ground.records.schema import LOAN
from overfly.model.messaging.messages import LonePieces, Telemetry
from overfly.satellite.core import SatelliteCore
from overfly.workloads.faults import Fault
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain, early_and_late_capture
from tests.simulation.test_joining_and_leaving import LIMA
from tests.simulation.test_new_orbits import planned
from tests.swarm.fleets import ALL_SHAPES

HOUR_S = 3600


def test_a_loan_ends_when_its_satellite_retires(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    send = SatelliteCore.send_to_ground

    def ask_for_room(core: SatelliteCore, telemetry: Telemetry) -> None:
        lone = (
            LonePieces(wanted_mb=100, borrowed_mb=0, is_crowded_out=False) if telemetry.node == "4" else None
        )
        send(core, replace(telemetry, lone=lone))

    monkeypatch.setattr(SatelliteCore, "send_to_ground", ask_for_room)
    stage = Stage(tmp_path, chain(), shape="tight", shifts=[Shift(300, 2 * HOUR_S, {}, leaving=["4"])])
    stage.run(1.5 * HOUR_S)
    assert stage.world.cluster.get(LOAN + "4")
    stage.run(HOUR_S)
    assert not stage.world.cluster.get(LOAN + "4")
    stage.keeps_every_promise()


def test_a_station_that_hears_no_site_leaves_no_spare_with_one_that_has_yet_to_join(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    shape = ALL_SHAPES["ground-slow-lines"]._replace(sites=3, stations=3)
    monkeypatch.setitem(ALL_SHAPES, "only-sites-slow-lines", shape)
    joins = Shift(1000, 2.5 * HOUR_S, {}, station=LIMA)
    stage = Stage(tmp_path, early_and_late_capture("01:30"), shape="only-sites-slow-lines", shifts=[joins])
    stage.run(HOUR_S)
    station = min(filter(stage.world.fleet.is_station, stage.holders("a", "cap")))
    stage.strike("reboot", *(site for site in stage.world.fleet.sites if site != station), for_s=4 * HOUR_S)
    stage.run(60)
    stage.strike("dropout", *sorted(stage.holders("a", "cap") - {station}), for_s=300)
    assert joins.from_s <= stage.until("stored", node="lima")["t"] < 4 * HOUR_S
    stage.keeps_every_promise()


def test_what_a_rollback_brings_back_to_a_retired_satellite_breaks_no_promise(tmp_path: Path) -> None:
    camera = planned(tmp_path, chain(), shape="tight")[1]["a"].tasks[0].node
    stage = Stage(tmp_path, chain(), shape="tight", shifts=[Shift(300, 3 * HOUR_S, {}, leaving=[camera])])
    held_s, struck_s = stage.until("captured", node=camera)["t"] + 10, 3.5 * HOUR_S
    stage.inject(Fault(struck_s, "rollback", camera, for_s=60, age_s=struck_s - held_s))
    kept = stage.until("kept", node=camera)
    stage.keeps_every_promise()
    stored = kept | {
        "event": "stored",
        "t": kept["t"] + 100,
        "step": "ortho",
        "offset_mb": 0,
        "size_mb": 1,
        "from": None,
    }
    for time_s in (stored["t"], kept["t"] + 1):  # Even as it starts, it may only find what was there.
        (tmp_path / "record/events/planted.jsonl").write_text(json.dumps(stored | {"t": time_s}) + "\n")
        assert any("out of service" in found.message for found in check(tmp_path / "record").violations)
