"""What a detector finds in different parts of an order is not joined."""

import json
from pathlib import Path

import pytest
import shapely
from msgspec.structs import replace

from overfly.imaging import imager
from overfly.imaging.raster import Shot
from overfly.model.fleets.fleet import Fleet, OpCost
from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.job_format import output_sizes_mb
from overfly.orders.parts import Cut, cut_into_parts
from overfly.orders.recipes import Terms, job_over
from tests.fleets import small
from tests.imaging import scenes
from tests.known_issues.marks import known_issue_with_control, promised
from tests.ships import SHIPS, write_sea


def ships_in(fleet: Fleet, part: Cut) -> int:
    job = job_over(part.tiles, "ships", Terms(tile_mb=2), fleet.each_tile)
    maker, sizes_mb, made = imager.Imager(fleet, stand_ins=()), output_sizes_mb(job, fleet), {}
    for it in job.steps[:-1]:
        if it.op == CAPTURE:
            shot = Shot("a-000", it.lat, it.lon, 0, 0, 0, it.outline)
            made[it.id] = maker.capture(shot, sizes_mb[it.id], product=False)
        else:
            inputs = [made[name] for name in it.inputs]
            made[it.id] = maker.compute(it.op, inputs, sizes_mb[it.id], product=it.id == job.product)
    return len(json.loads(made[job.product])["features"])


@known_issue_with_control("neighbouring parts overlap, and each keeps all that it finds")
def test_a_ship_is_found_in_one_part_of_an_order(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_triggered: bool
) -> None:
    monkeypatch.syspath_prepend(SHIPS)
    monkeypatch.setattr(imager, "find_operation", lambda _: __import__("overfly_ships").ships)
    parts = cut_into_parts([shapely.box(0, 0, 0.7, 0.02)])
    west, east = sorted(part.bbox for part in parts)
    assert west[2] == east[0]
    ship = west[2] + (0 if is_triggered else 0.05), 0.01
    fleet = replace(
        scenes.fleet_with(byte_scale=1),
        scenes=(str(write_sea(tmp_path / "sea.tif", (-0.05, -0.05, 0.75, 0.07), {ship: 200})),),
    )
    fleet = replace(fleet, ops=small().ops | {"ships": OpCost(40, 0.01, yields="detections", each_tile=True)})
    found = sum(ships_in(fleet, part) for part in parts)
    assert found
    with promised():
        assert found == 1
