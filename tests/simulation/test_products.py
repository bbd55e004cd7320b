"""Ordered areas and a plug-in's detections, from the order to a product that the check computes again."""

import json
from importlib.metadata import EntryPoint, EntryPoints
from pathlib import Path

import pytest
import shapely

from overfly.imaging import imager, registry
from overfly.imaging.product import describe
from overfly.imaging.raster import Detections
from overfly.model.jobs.job_format import job_to_json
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
    since = terms.since([at_desk(stage, stage.leader(), "history", "a").thinned()])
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
