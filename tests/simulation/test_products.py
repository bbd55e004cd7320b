"""Ordered areas and a plug-in's detections, from the order to a product that the check computes again."""

import json
from importlib.metadata import EntryPoint, EntryPoints
from pathlib import Path

import pytest
import shapely
from msgspec.structs import replace

from overfly.imaging import imager, registry
from overfly.imaging.product import describe
from overfly.imaging.raster import Detections
from overfly.model.jobs.job_format import job_to_json
from overfly.orders.baselines import tiles_in
from overfly.orders.recipes import Terms, write_job
from tests.simulation.stage import Stage, job
from tests.simulation.test_archive import at_desk


def product_of(stage: Stage, key: str) -> bytes:
    return stage.ask(stage.world.fleet.sites[0], "product", key).body


def test_an_outline_reaches_the_camera_and_outlives_a_repair(tmp_path: Path) -> None:
    area = shapely.Point(-140, -20).buffer(0.15, 64)
    terms = Terms(
        key="a", start="now", min_sun_elevation_deg=None, tile_mb=1200, baseline_s=-1e7, deadline_s=30000
    )
    stage = Stage(tmp_path, job_to_json(write_job("change", area.__geo_interface__, terms)))
    stage.strike("dropout", stage.until("captured")["node"], for_s=3600)
    stage.until("delivered")
    about = describe(product_of(stage, "a"))
    assert about.bounds.bbox == pytest.approx(area.bounds, abs=0.001)
    assert {shot.baseline_s for shot in about.shots} == {-1e7}
    stage.keeps_every_promise()


def test_a_late_capture_is_looked_back_to_at_the_time_that_it_was_taken(tmp_path: Path) -> None:
    area = shapely.box(-140.1, -20.1, -139.8, -19.8).__geo_interface__
    terms = Terms(start="now", min_sun_elevation_deg=None, tile_mb=1200, deadline_s=30000)
    stage = Stage(tmp_path, job_to_json(write_job("change", area, replace(terms, key="a"))))
    stage.until("admitted")
    planned = [task for task in at_desk(stage, stage.leader(), "history", "a").tasks if task.op == "capture"]
    first = min(planned, key=lambda task: task.start_s)
    stage.world.timeline.run_until(first.start_s - 25)
    stage.strike("pause", first.node, for_s=75)
    stage.until("delivered")
    taken_s = {(shot.lat, shot.lon): shot.time_s for shot in describe(product_of(stage, "a")).shots}
    history = at_desk(stage, stage.leader(), "history", "a")
    assert set(taken_s.values()) - {task.start_s for task in history.tasks}, "none was late"
    since = terms.since(tiles_in(history))
    assert since == terms.since(tiles_in(history.thinned()))
    stage.keeps_every_promise()

    (folder := tmp_path / "later").mkdir()
    later = write_job("change", area, replace(since, key="b", not_before_s=round(stage.now_s)))
    stage = Stage(folder, job_to_json(later))
    stage.until("delivered")
    assert {(it.lat, it.lon): it.baseline_s for it in describe(product_of(stage, "b")).shots} == taken_s
    stage.keeps_every_promise()


def test_a_baseline_reaches_the_camera(tmp_path: Path) -> None:
    terms = Terms(
        key="a", start="now", min_sun_elevation_deg=None, tile_mb=1200, baseline_s=-2e7, before_baseline=True
    )
    stage = Stage(
        tmp_path, job_to_json(write_job("change", shapely.Point(180, -20).__geo_interface__, terms))
    )
    stage.until("delivered")
    [shot] = describe(product_of(stage, "a")).shots
    assert (shot.baseline_s, shot.before_baseline) == (-2e7, True)
    since = terms.since(tiles_in(at_desk(stage, stage.leader(), "history", "a").thinned()))
    assert since.baseline_s == pytest.approx(shot.time_s, abs=1)
    stage.keeps_every_promise()


def test_detections_of_fewer_bytes_than_planned_are_delivered(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    ship = {"type": "Feature", "geometry": {"type": "Point", "coordinates": [-140, -20]}, "properties": None}
    monkeypatch.setattr(
        registry, "installed_plug_ins", lambda: EntryPoints([EntryPoint("ships", "", registry.GROUP)])
    )
    monkeypatch.setattr(imager, "find_operation", lambda _: lambda *_: Detections([ship]))
    own = job("a", ("cap", "capture"), ("found", "ships", "cap"), ("joined", "mosaic", "found"))
    stage = Stage(tmp_path, own, policy='[op.ships]\nmb_per_s = 40\noutput_ratio = 1\nyields = "detections"')
    stage.until("delivered")
    assert json.loads(product_of(stage, "a"))["features"] == [ship]
    stage.keeps_every_promise()
