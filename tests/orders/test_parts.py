"""Areas of any size and shape are cut into parts that cover them, and that ground control takes as jobs."""

import json
import random
from itertools import pairwise

import pytest
import shapely
from pyproj import Geod
from shapely.geometry.base import BaseGeometry

from overfly.api.replies import _check_shape
from overfly.imaging.footprints import cut_at_antimeridian, ground_of
from overfly.model.errors import InputError
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.jobs.job_format import job_to_json, parse_job
from overfly.orders.areas import TooLargeForOneJob, tiles_of
from overfly.orders.geojson import parts_of
from overfly.orders.parts import _MOST_POSITIONS, Cut, cut_into_parts, widened
from overfly.orders.recipes import TILE_MB, Terms, job_over
from tests.fleets import SMALL

FLOOD = shapely.box(89.0, 23.0, 90.95, 24.8)


def captured(cuts: list[Cut]) -> BaseGeometry:
    return shapely.union_all([ground_of(tile) for cut in cuts for tile in cut.tiles])


def test_a_flood_of_200_km_takes_no_more_tiles_for_being_cut() -> None:
    cuts = cut_into_parts([FLOOD])
    assert sum(len(cut.tiles) for cut in cuts) == 100 and max(len(cut.tiles) for cut in cuts) == 9
    assert sum(cut.area_km2 for cut in cuts) == pytest.approx(200 * 200, rel=0.01)


def test_a_region_with_more_positions_than_an_order_keeps_is_covered_with_little_to_spare() -> None:
    region = shapely.Point(20, 45).buffer(3, quad_segs=10_000)
    ground = captured(cut_into_parts([region]))
    assert (region - ground).area < 1e-9 and ground.area < 1.01 * region.area


def test_finer_pixels_make_smaller_parts() -> None:
    assert {len(cut.tiles) for cut in cut_into_parts([FLOOD], 4 * TILE_MB)} == {1}


def test_each_of_fifty_ports_is_a_part_and_two_quays_are_one() -> None:
    ports = [shapely.Point(-170 + 7 * n, 37 * n % 120 - 60).buffer(0.02) for n in range(50)]
    cuts = cut_into_parts([*ports, shapely.affinity.translate(ports[0], 0.05)])
    assert [len(cut.tiles) for cut in cuts] == [1] * 50


@pytest.mark.parametrize("line", [[(40, 30), (49, 32)], [(175, 66), (185, 72)], [(10, -4), (10, 4)]])
def test_a_corridor_is_as_wide_as_was_asked(line: list[tuple[float, float]]) -> None:
    earth, pipeline = Geod(ellps="WGS84"), shapely.LineString(line).segmentize(0.01)
    corridor = shapely.union_all([cut_at_antimeridian(it) for it in widened([shapely.LineString(line)], 2)])
    assert abs(earth.geometry_area_perimeter(corridor)[0]) / earth.geometry_length(pipeline) == pytest.approx(
        2000, rel=0.01
    )
    assert corridor.covers(cut_at_antimeridian(pipeline))


THERE = [
    (-127.79957, 5.61619),
    (-127.79354, 5.619),
    (-127.79217, 5.61608),
    (-127.78862, 5.61269),
    (-127.78563, 5.61172),
]
LOOP = [(86.25752, 46.50545), (86.30221, 46.51077), (86.36069, 46.53541), (86.38794, 46.53037)]


@pytest.mark.parametrize("rounds", [1, 2])
@pytest.mark.parametrize("way", [THERE + THERE[-2:0:-1], LOOP], ids=["there and back", "a narrow loop"])
def test_a_line_that_ends_where_it_began_has_all_of_its_corridor(
    way: list[tuple[float, float]], rounds: int
) -> None:
    line = [*way * rounds, way[0]]
    wanted = shapely.union_all(widened([shapely.LineString(edge) for edge in pairwise(line)], 10))
    assert (shapely.union_all(widened([shapely.LineString(line)], 10)) ^ wanted).area < 0.01 * wanted.area


def test_a_sliver_is_covered() -> None:
    sliver = shapely.Polygon([(53.3, -0.4), (52.6, 0.3), (52.7, 0.2)])
    area = shapely.GeometryCollection([shapely.LineString([(53.2, -0.4), (53.2, 0.2), (52.7, -0.1)]), sliver])
    one_job = Cut(tuple(tiles_of(area.__geo_interface__)), area.bounds, 0)
    for cuts in ([one_job], cut_into_parts(parts_of(area.__geo_interface__))):
        assert captured(cuts).buffer(1e-5).covers(sliver.boundary)


def fields(side: int, across_deg: float, share: float = 0.4) -> BaseGeometry:
    step = across_deg / side
    corners = ((20 + step * x, 10 + step * y) for x in range(side) for y in range(side))
    return shapely.MultiPolygon([shapely.box(x, y, x + share * step, y + share * step) for x, y in corners])


@pytest.mark.parametrize("side", [23, 27])
def test_hundreds_of_fields_are_captured_without_the_ground_between_them(side: int) -> None:
    area = fields(side, 0.5)
    one_job = Cut(tuple(tiles_of(area.__geo_interface__)), area.bounds, 0)
    for cuts in ([one_job], cut_into_parts(parts_of(area.__geo_interface__))):
        assert area.buffer(0.001).covers(captured(cuts)) and captured(cuts).covers(area)
        parse_job(job_to_json(job_over(cuts[0].tiles, "mosaic", Terms())), load_fleet(SMALL))


@pytest.mark.parametrize(("side", "across_deg"), [(45, 0.5), (20, 0.15)])
def test_thousands_of_fields_are_captured_without_the_ground_between_them(
    side: int, across_deg: float
) -> None:
    area = fields(side, across_deg)
    cuts = cut_into_parts(parts_of(area.__geo_interface__))
    ground = captured(cuts)
    assert ground.covers(area) and area.buffer(0.0027).covers(ground) and len(ground.geoms) == side**2
    for cut in cuts:
        _check_shape(json.dumps(job := job_to_json(job_over(cut.tiles, "change", Terms()))).encode())
        parse_job(job, load_fleet(SMALL))
    with pytest.raises(TooLargeForOneJob, match="too intricate for one job"):
        tiles_of(area.__geo_interface__)


def test_a_ragged_edge_is_never_widened_into_its_bays() -> None:
    teeth = [shapely.box(20 + n / 50, 10, 20.002 + n / 50, 10.15) for n in range(9)]
    comb = shapely.union_all([shapely.box(20, 10, 20.162, 10.01), *teeth])
    sites = [shapely.Point(30 + n / 2 % 100, n // 200) for n in range(400)]
    sites.append(shapely.box(-10, -10, -6, -6))  # So many tiles leave few positions for each.
    ground = captured(cut_into_parts([comb, *sites])) & comb.envelope
    assert ground.covers(comb) and comb.buffer(0.006).covers(ground)


def test_only_more_fields_than_an_order_can_outline_are_refused(monkeypatch: pytest.MonkeyPatch) -> None:
    area = fields(72, 2)
    assert captured(cut_into_parts(list(area.geoms))).covers(area)
    assert _MOST_POSITIONS == 60_000, "as the manual says; an area beyond it takes too long to cut here"
    monkeypatch.setattr("overfly.orders.parts._MOST_POSITIONS", 20_000)
    with pytest.raises(InputError, match="outlines may have 20,000 positions"):
        cut_into_parts(list(area.geoms))


@pytest.mark.parametrize(
    "area", [[shapely.box(-180, -90, 180, 90)], [shapely.Point(n / 2, 0) for n in range(-300, 300)]]
)
def test_an_area_past_the_limits_is_refused(area: list[BaseGeometry]) -> None:
    with pytest.raises(InputError, match="2,000 tiles of 20 km, in 500 parts"):
        cut_into_parts(area)


@pytest.mark.parametrize("seed", range(60))
def test_the_parts_cover_any_area_and_each_is_a_valid_job(seed: int) -> None:
    draw, fleet = random.Random(seed), load_fleet(SMALL)
    lon, lat = draw.choice([179.5, -0.3, draw.uniform(-180, 180)]), draw.uniform(-84, 84)

    def shape() -> BaseGeometry:
        points = [
            (lon + draw.uniform(-1.5, 1.5), lat + draw.uniform(-1, 1)) for _ in range(draw.randint(3, 6))
        ]
        hull = shapely.MultiPoint(points).convex_hull
        return draw.choice(
            [hull, hull - hull.buffer(-0.1), shapely.LineString(points), shapely.MultiPoint(points)]
        )

    shapes = parts_of(
        shapely.GeometryCollection([shape() for _ in range(draw.randint(1, 3))]).__geo_interface__
    )
    shapes = widened(shapes, draw.uniform(0.05, 30)) if draw.random() < 0.4 else shapes
    cuts = cut_into_parts(shapes)
    ground = captured(cuts).buffer(1e-5)
    assert all(ground.covers(cut_at_antimeridian(shape)) for shape in shapes)
    for cut in cuts:
        assert parse_job(job_to_json(job_over(cut.tiles, "mosaic", Terms())), fleet) and cut.area_km2 > 0
