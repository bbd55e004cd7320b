import json
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pyproj
import pytest
import shapely
from hypothesis import given
from hypothesis import strategies as st
from shapely.geometry import mapping, shape

from overfly.imaging.footprints import footprint, ground_of
from overfly.model.errors import InputError
from overfly.model.jobs.job_format import job_to_json, parse_job
from overfly.orders.areas import Tile, as_geojson, tiles_of
from overfly.orders.recipes import write_job
from tests.fleets import EXAMPLES, small

PORT = json.loads((EXAMPLES / "port.geojson").read_text())


def box(*edges):
    return mapping(shapely.box(*edges))


def test_every_wrapping_of_an_area_gives_the_same_tiles():
    nothing = {"type": "Feature", "geometry": None}
    assert len(tiles_of(PORT)) == 4
    for wrapping in (
        PORT["geometry"],
        {"type": "FeatureCollection", "features": [PORT, nothing, PORT]},
        {"type": "GeometryCollection", "geometries": [PORT["geometry"]]},
        {"type": "MultiPolygon", "coordinates": [PORT["geometry"]["coordinates"]]},
    ):
        assert tiles_of(wrapping) == tiles_of(PORT)


def test_what_fits_in_one_tile_takes_one():
    assert tiles_of({"type": "Point", "coordinates": [4.14, 51.95, 30]}) == [Tile(51.95, 4.14)]
    assert [tile[:2] for tile in tiles_of(box(-0.08, -0.08, 0.08, 0.08))] == [(0, 0)]


def test_an_area_may_be_a_shapely_geometry_or_a_file():
    for area in (shape(PORT["geometry"]), EXAMPLES / "port.geojson", str(EXAMPLES / "port.geojson")):
        assert tiles_of(as_geojson(area)) == tiles_of(PORT)
    with pytest.raises(InputError, match=r"absent\.geojson: No such file"):
        as_geojson("absent.geojson")


@pytest.mark.parametrize("radius_deg", [1e-7, 0.05, 0.6])
def test_an_intricate_or_tiny_area_gives_a_valid_job_that_covers_it(radius_deg):
    angles = np.linspace(0, 2 * np.pi, 2000, endpoint=False)
    radii = radius_deg * (1 + 0.1 * np.sin(200 * angles))
    area = shapely.Polygon(np.column_stack([radii * np.cos(angles), 40 + radii * np.sin(angles)]))
    job = parse_job(job_to_json(write_job("mosaic", mapping(area))), small())
    captures = [step for step in job.steps if step.op == "capture"]
    assert sum(len(ring) for step in captures for ring in step.outline) <= 4096
    assert shapely.union_all([ground_of(step) for step in captures]).covers(area)


@pytest.mark.parametrize(
    ("outline", "said"),
    [
        ([[[4, 45], [4.01, 45]]], "three or more positions"),
        ([[[45, 4], [45.01, 4], [45, 4.01]]], "reaches beyond the tile"),
        ([[[4, 45], [4.01, 45], [4.02, 45]]], "must span at least"),
        ([[[4, 45], [4.01, 45], [4, 45.01]]] * 342, "1026 positions"),
    ],
)
def test_a_bad_outline_is_explained(outline, said):
    job = job_to_json(write_job("mosaic", {"type": "Point", "coordinates": [4, 45]}))
    job["steps"][0]["outline"] = outline
    with pytest.raises(InputError, match=f"`outline` .*{said}"):
        parse_job(job, small())


def test_a_hole_is_not_captured():
    ring = shapely.box(0, 0, 0.9, 0.9) - shapely.box(0.1, 0.1, 0.8, 0.8)
    assert len(tiles_of(mapping(ring))) == 25 - 9


def named(crs: str) -> dict[str, object]:
    return {"type": "name", "properties": {"name": crs}}


def captured(area) -> shapely.Geometry:
    return shape(footprint(tiles_of(area)))


@pytest.mark.parametrize(
    ("crs", "corner", "in_degrees"),
    [
        ("urn:ogc:def:crs:OGC:1.3:CRS84", (139.7, 35.6), (139.7, 35.6)),
        ("urn:ogc:def:crs:EPSG::4326", (139.7, 35.6), (139.7, 35.6)),
        ("urn:ogc:def:crs:EPSG::4301", (139.7, 35.6), (139.6968, 35.6032)),
        ("http://www.opengis.net/def/crs/EPSG/0/32631", (500_000, 0), (3, 0)),
        ("EPSG:3857", (1_113_194.9, 0), (10, 0)),
    ],
)
@pytest.mark.parametrize("level", ["geometry", "feature", "collection"])
def test_an_area_lies_where_its_crs_says(crs, corner, in_degrees, level):
    side, stated = 0.02 if corner[0] < 180 else 2000, {level: {"crs": named(crs)}}
    geometry = box(*corner, corner[0] + side, corner[1] + side) | stated.get("geometry", {})
    feature = {"type": "Feature", "geometry": geometry, **stated.get("feature", {})}
    area = {"type": "FeatureCollection", "features": [feature], **stated.get("collection", {})}
    assert captured(area).bounds[:2] == pytest.approx(in_degrees, abs=0.0002)


def test_a_data_frame_keeps_its_crs():
    frame = SimpleNamespace(__geo_interface__=box(139.7, 35.6, 139.72, 35.62), crs=pyproj.CRS(4301))
    assert captured(as_geojson(frame)).bounds[:2] == pytest.approx((139.6968, 35.6032), abs=0.0002)


@pytest.mark.parametrize("turns", [-2, -1, 1])
def test_an_area_may_be_drawn_on_another_copy_of_the_map(turns):
    drawn = box(13.25 + 360 * turns, 52.4, 13.5 + 360 * turns, 52.45)
    assert tiles_of(drawn) == tiles_of(box(13.25, 52.4, 13.5, 52.45))


@pytest.mark.parametrize(("west", "east"), [(179.75, -179.875), (179.75, 180.125), (-180.25, -179.875)])
def test_one_ring_may_cross_the_antimeridian(west, east):
    halves = shapely.box(179.75, -17, 180, -16.9) | shapely.box(-180, -17, -179.875, -16.9)
    ground = captured(box(west, -17, east, -16.9))
    assert ground.covers(halves) and ground.area < 1.01 * halves.area


@pytest.mark.parametrize("detour", [[(2, 2), (4, 2)], [(3, 2)]], ids=["round a hole", "along a spike"])
def test_a_ring_may_touch_itself(detour):
    drawn = shapely.Polygon(np.divide([(0, 0), (3, 0), *detour, (3, 0), (6, 0), (6, 5), (0, 5)], 100))
    assert not drawn.is_valid and captured(mapping(drawn)).area == pytest.approx(drawn.area, rel=0.01)


def test_an_area_across_the_antimeridian_is_one_area():
    halves = shapely.MultiPolygon(
        [shapely.box(179.95, -17, 180, -16.9), shapely.box(-180, -17, -179.9, -16.9)]
    )
    tiles = tiles_of(mapping(halves))
    assert [tile[:2] for tile in tiles] == [(-16.95, -179.975)]
    assert shape(footprint(tiles)).covers(halves)


@given(
    st.floats(-179, 179),
    st.floats(-89, 89),
    st.lists(st.tuples(st.floats(-0.5, 0.5), st.floats(-0.5, 0.5)), min_size=1, max_size=6),
    st.booleans(),
)
def test_the_tiles_cover_the_area(lon, lat, offsets, filled):
    points = shapely.MultiPoint([(round(lon + x, 6), round(lat + y, 6)) for x, y in offsets])
    area = points.convex_hull if filled else points
    assert shape(footprint(tiles_of(mapping(area)))).covers(area)
    parse_job(job_to_json(write_job("mosaic", mapping(area))), small())


@pytest.mark.parametrize(
    ("area", "said"),
    [
        (box(0, 0, 2, 2), "144 tiles"),
        (box(0, 0, 20, 1), "2,224 km across"),
        (box(-180, 0, 180, 0.1), "too large"),
        (box(0, 0, 0.1, 0.1) | {"crs": named("EPSG:999999")}, "`crs` is EPSG:999999"),
        (box(0, 0, 0.1, 0.1) | {"crs": {"type": "link", "properties": {"href": "a.prj"}}}, "`crs` is"),
        (box(500_000, 10, 501_000, 20), "name its coordinate system in `crs`"),
        ({"type": "Point", "coordinates": [37.9, 123.6]}, "longitude, latitude"),
        ({"type": "Polygon", "coordinates": [[[0, 0], [1, 1], [1, 0], [0, 1], [0, 0]]]}, "Self-intersection"),
        ({"type": "Polygon", "coordinates": [[[0, 0], [1, 1], [1, 0], [0, 1]]]}, "ends where it starts"),
        ({"type": "Point", "coordinates": ["a", "b"]}, "cannot be read"),
        ({"type": "Circle", "coordinates": [0, 0]}, "`type` cannot be 'Circle'"),
        ({"type": "point", "coordinates": [0, 0]}, "did you mean 'Point'"),
        (
            box(-180, 89.9, 180, 90),
            "spans 360 degrees of longitude, and this near a pole an order may span 71",
        ),
        ({"type": "FeatureCollection", "features": []}, "is empty"),
        ([1, 2], "not a GeoJSON"),
    ],
)
def test_a_bad_area_is_explained(area, said):
    with pytest.raises(InputError, match=said):
        tiles_of(area)


NUMBERS = st.floats() | st.floats(-1, 1) | st.sampled_from([0, 90, -90, 180, -180, 10**30, None])


@given(
    st.sampled_from(["Point", "MultiPoint", "LineString", "MultiLineString", "Polygon", "MultiPolygon"]),
    st.recursive(st.lists(NUMBERS, min_size=2, max_size=3), lambda inner: st.lists(inner, max_size=5)),
)
def test_any_coordinates_give_tiles_or_an_explanation(kind, coordinates):
    with suppress(InputError):
        assert shape(footprint(tiles_of({"type": kind, "coordinates": coordinates}))).area > 0


def test_a_polygon_with_a_crack_of_a_few_centimetres_is_covered():
    area = shapely.Polygon(
        [
            (179.93704917339764, 0.0380712810613252),
            (179.98196466743929, -0.019023790448403848),
            (179.9807280573424, -0.021960139774342965),
            (179.98067353873526, -0.02196531198536687),
            (179.9807276271756, -0.02196116121182292),
            (179.9805361202575, -0.022415897277188523),
        ]
    )
    assert shape(footprint(tiles_of(mapping(area)))).covers(area)


def test_the_footprint_of_a_winding_river_is_the_river():
    along = np.linspace(0, 1, 400)
    river = shapely.LineString(np.c_[10 + along, 50 + 0.07 * np.sin(60 * along)]).buffer(0.003, quad_segs=2)
    ground = shape(footprint(tiles_of(mapping(river))))
    assert ground.covers(river) and ground.area < 1.2 * river.area


def test_an_outline_that_crosses_itself_covers_what_its_product_does_unless_it_is_a_tangle():
    bow_tie = Tile(0, 0, (((-0.05, -0.05), (0.05, 0.05), (0.05, -0.05), (-0.05, 0.05)),))
    assert shape(footprint([bow_tie])).area == pytest.approx(0.005)
    scribbles = np.random.default_rng(1).uniform(-0.09, 0.09, (25, 256, 2)).tolist()
    for count in (1, 25):
        tangle = footprint([Tile(0, 0, (tuple(map(tuple, ring)),)) for ring in scribbles[:count]])
        assert len(shapely.get_coordinates(shape(tangle))) < 1000
