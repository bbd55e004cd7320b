"""A member that has been taken over says what cannot be true. That may cost a job, but never a node or the fleet."""

import math
from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.dtn.wire.bundles import Codec, WireError
from overfly.imaging import encoding
from overfly.imaging.imager import Imager
from overfly.imaging.raster import Shot
from overfly.model.jobs.plan import Hop, Output
from overfly.model.messaging.bundles import DataBundle, SourceRoute
from overfly.model.messaging.messages import Holding, LonePieces, MissedContact, Report, StepError, Telemetry
from overfly.model.operations.performance import LinkMeasurement, StepMeasurement
from tests.fleets import small
from tests.pieces import cut
from tests.simulation.stage import Stage, chain
from tests.swarm import liar


def booked(folder: Path) -> tuple[Stage, str]:
    """Return a fleet with one job under way, and a satellite that its plan does not use."""
    stage = Stage(folder, chain())
    used = stage.until("booked")["nodes"]
    return stage, next(s.name for s in stage.world.fleet.satellites if s.name not in used)


def test_telemetry_that_cannot_be_true_is_rejected(tmp_path: Path) -> None:
    stage, node = booked(tmp_path)
    now_s, peer = stage.now_s, stage.plan("a").tasks[0].node
    lies = [
        Telemetry(node, 0, now_s, (), (MissedContact("nobody", now_s),)),
        Telemetry(node, 0, now_s, (), (MissedContact(peer, 1e9),)),
        Telemetry(node, 0, now_s, (), (MissedContact(peer, now_s, cut_until_s=1e9),)),
        Telemetry(node, 0, now_s, (), (), links=(LinkMeasurement("pass", -1e9),)),
        Telemetry(node, 0, now_s, (), (), steps=(StepMeasurement("cloud_mask", math.nan, 1),)),
    ]
    for lie in lies:
        stage.downlink(lie)
    stage.keeps_every_promise()
    assert len(stage.all("rejected", caller=node)) == len(lies)


def test_a_station_that_asks_for_a_loan_is_rejected(tmp_path: Path) -> None:
    """Its store has no size, so the leader would crash as it worked out how much is free."""
    stage = Stage(tmp_path, chain(), shape="ground")
    stage.until("booked")
    station = min(stage.world.fleet.working_stations.difference(stage.world.fleet.sites))
    lie = Telemetry(station, 0, stage.now_s, (), (), lone=LonePieces(0, 100, False))
    stage.world.machines[station].core.send_to_ground(lie)
    stage.run(5)
    assert stage.all("rejected", caller=station)
    stage.keeps_every_promise()


def test_a_satellite_is_not_believed_about_a_step_that_is_not_its_own(tmp_path: Path) -> None:
    stage, node = booked(tmp_path)
    outputs = tuple(task.output for task in stage.plan("a").tasks)
    held, errors = (Holding(Output("a", "nothing", 1), (0,)),), (StepError(outputs[-1], "made up"),)
    report = Report("a", 1, False, held, (), (), outputs, (), errors)
    stage.downlink(Telemetry(node, 0, stage.now_s, (report,), ()))
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_a_measurement_that_keeps_every_job_out_is_forgotten(tmp_path: Path) -> None:
    stage, node = booked(tmp_path)
    stage.until("delivered")
    stage.run(1800)
    stage.downlink(
        Telemetry(node, 0, stage.now_s, (), (), steps=(StepMeasurement("cloud_mask", 1000, 1),) * 50)
    )
    assert stage.ask(stage.leader(), "submit", "b", chain("b")).code == 409
    stage.run(7 * 3600)
    assert stage.ask(stage.leader(), "submit", "b", chain("b")).code == 201


def test_a_piece_without_a_lineage_does_not_come_out_of_the_radio() -> None:
    [(piece, data)] = cut(Output("a", "cap", 1), b"no picture", 1, 300, {}, 9000, is_product=True)
    route = SourceRoute("a-000", "oregon", (Hop("oregon", 0, 0, 0),), 0, 0)
    sent = Codec(small(), "a-000").encode(DataBundle(piece, route, data, 1), "oregon", 0)
    with pytest.raises(WireError, match="lineage"):
        Codec(small(), "oregon").decode(sent)


@pytest.mark.parametrize("side", ["width", "height"])
def test_an_image_without_pixels_never_reaches_a_kernel(side: str) -> None:
    capture = Imager(small()).capture(Shot("a-001", 38, 23.6, 60, 12, 80), 1200, product=False)
    raster = encoding.decode(capture)
    empty = replace(raster, grid=replace(raster.grid, **{side: 0}))
    with pytest.raises(ValueError, match="no image"):
        encoding.decode(encoding.encode(empty, b""))


def test_a_station_sends_no_piece_up_whatever_its_route_says(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain(), shape="ground")
    stage.until("booked")
    fleet, now_s = stage.world.fleet, stage.now_s
    cores = (stage.world.machines[station.name].core for station in fleet.stations)
    core, peer = next((core, peer) for core in cores for peer in core.links.up if not fleet.is_station(peer))
    [(piece, data)] = cut(Output("x", "cap", 1), b"pixels", 1, 1, {"cap": 1}, 9000)
    hops = tuple(Hop(to, now_s, now_s, now_s) for to in (core.host.name, peer))
    core.receive(peer, DataBundle(piece, SourceRoute(peer, peer, hops, now_s, now_s), data, 10**6))
    assert [held.source_routes for held in core.store.of_job("x")] == [[]]


@pytest.mark.parametrize("seed", [*range(12), 7111, 7178])
def test_no_changed_message_crashes_a_node(tmp_path: Path, seed: int) -> None:
    liar.play(seed, tmp_path)
