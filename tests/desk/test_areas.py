"""An area is all that its file has, and the same ground in an order and in a search, or else it is refused."""

import sqlite3
from contextlib import closing

import numpy as np
import pyogrio
import pytest
import shapely

from overfly.client.catalogue import _place
from overfly.client.orders import area_field
from overfly.desk.catalogue.api import _area_of, _Asked
from overfly.model.errors import InputError
from overfly.orders.geojson import parts_of
from overfly.orders.order import AreaFile
from tests.desk.test_worker import BOX, cut, write_area, write_two_sites, zipped
from tests.desk.test_worker import ask as ask


def ring(west, south, side):
    corners = shapely.box(west, south, west + side, south + side).exterior.coords
    return f"<LinearRing><coordinates>{' '.join(f'{x},{y},0' for x, y in corners)}</coordinates></LinearRing>"


def point(text):
    return f"<Point><coordinates>{text}</coordinates></Point>"


def kml(*shapes, encoding="utf-8"):
    folders = "".join(f"\n<Folder><Placemark><name>Île</name>{it}</Placemark></Folder>" for it in shapes)
    return AreaFile(
        "a.kml", f'<?xml version="1.0" encoding="{encoding}"?><kml>{folders}</kml>'.encode(encoding)
    )


@pytest.mark.parametrize(
    ("file", "corners"),
    [
        (kml(point("4,52"), point("6,52")), [(4, 52), (6, 52)]),
        (kml(point("4,52") + point("6,52")), [(4, 52), (6, 52)]),
        (
            kml("<gx:Track><gx:coord>3 6 0</gx:coord><gx:coord/><gx:coord>3.1 6 0</gx:coord></gx:Track>"),
            [(3, 6)],
        ),
        (kml(ring(4, 52, 0.1)), [(4, 52)]),
        (kml(point("4,52"), "<description>A note</description>"), [(4, 52)]),
        (kml(point("4,52"), encoding="windows-1252"), [(4, 52)]),
        (kml(point("4,\N{NO-BREAK SPACE}52")), [(4, 52)]),
    ],
)
def test_every_shape_of_a_kml_file_is_ordered_and_no_other(ask, file, corners):
    assert sorted(part.bbox[:2] for part in cut(ask, area_file=file)) == corners


@pytest.mark.parametrize(
    ("declared", "real"),
    [
        ("utf-16", "utf-8"),
        ("utf-8", "utf-16"),
        ("utf-8", "cp1251"),
        ("Shift_JIS", "shift_jis"),
        ("ANSI", "gbk"),
    ],
)
def test_a_kml_file_is_read_whatever_its_names_are_written_in(ask, declared, real):
    field = "<name>Лужа</name>" + ("<ExtendedData><Поле/></ExtendedData>" if real == "cp1251" else "")
    text = f'<?xml version="1.0" encoding="{declared}"?><kml>{field}{point("4,52")}</kml>'
    assert [part.bbox[:2] for part in cut(ask, area_file=AreaFile("a.kml", text.encode(real)))] == [(4, 52)]


def test_a_dash_of_a_code_page_is_not_dropped_from_a_number(ask):
    with pytest.raises(InputError, match="has the position"):
        cut(ask, area_file=kml(point("4,\N{EN DASH}52"), encoding="windows-1252"))


def link(href):
    return f"<NetworkLink><Link><href>{href}</href></Link></NetworkLink>"


def test_links_within_a_kmz_file_are_followed(ask):
    files = {
        "doc.kml": kml(link("layers/a b.kml"), link("./layers/%C3%AE.kml")),
        "layers/a b.kml": kml(point("4,52"), link("../é.kml")),
        "layers/î.kml": kml(point("6,52")),
        "0xC30xA9.kml": kml(point("8,52")),
        "style/style.kml": kml(),
    }
    parts = cut(ask, area_file=zipped({name: file.data for name, file in files.items()}))
    assert [part.bbox[:2] for part in parts] == [(4, 52), (6, 52), (8, 52)]


@pytest.mark.parametrize(
    ("first", "said"),
    [(link("b.kml") + link("lost.kml"), "network link"), (point("4,52"), "more than one .kml")],
)
def test_the_files_of_an_archive_must_make_one_whole(ask, first, said):
    with pytest.raises(InputError, match=said):
        cut(ask, area_file=zipped({"a.kml": kml(first).data, "b.kml": kml(point("6,52")).data}))


@pytest.mark.parametrize("name", ["a.gpkg", "a.shp"])
def test_a_row_without_a_shape_is_passed_over(ask, tmp_path, name):
    shapes = np.array([None, shapely.box(*BOX).wkb, None], object)
    pyogrio.raw.write(path := tmp_path / name, shapes, [], [], crs="EPSG:4326", geometry_type="Polygon")
    assert [part.bbox for part in cut(ask, **area_field(path))] == [BOX]


def test_a_damaged_shape_of_a_geopackage_is_not_passed_over(ask, tmp_path):
    with closing(sqlite3.connect(path := write_two_sites(tmp_path / "a.gpkg"))) as file, file:
        for (trigger,) in file.execute("SELECT name FROM sqlite_master WHERE type = 'trigger'").fetchall():
            file.execute(f'DROP TRIGGER "{trigger}"')
        file.execute("UPDATE a SET geom = substr(geom, 1, 12) WHERE fid = 1")
    with pytest.raises(InputError, match="export it again"):
        cut(ask, **area_field(path))


@pytest.mark.parametrize("holder", ["ExtendedData", "Metadata"])
@pytest.mark.parametrize(
    "field",
    [
        "<farm:Location>North field</farm:Location>",
        "<farm:Location><farm:longitude>10</farm:longitude><farm:latitude>40</farm:latitude></farm:Location>",
        "<farm:Track>Gravel</farm:Track><farm:coordinates>B4</farm:coordinates>",
    ],
)
def test_the_data_fields_of_a_kml_file_are_no_shapes(ask, holder, field):
    file = kml(f'<{holder} xmlns:farm="urn:farm">{field}</{holder}>{point("4,52")}')
    assert [part.bbox[:2] for part in cut(ask, area_file=file)] == [(4, 52)]


def test_several_holes_may_share_one_boundary(ask):
    holes = f"<innerBoundaryIs>{ring(10.01, 0.01, 0.08)}{ring(10.11, 0.11, 0.08)}</innerBoundaryIs>"
    [part] = cut(
        ask, area_file=kml(f"<Polygon><outerBoundaryIs>{ring(10, 0, 0.2)}</outerBoundaryIs>{holes}</Polygon>")
    )
    assert part.area_km2 == pytest.approx(336, rel=0.01)


@pytest.mark.parametrize(
    "text", ["", ",,0", "151.2 -33.85", "151.2,\N{MINUS SIGN}33.85", "4,5,52,1", "52,120"]
)
def test_a_position_that_cannot_be_read_is_refused_with_its_line(ask, text):
    with pytest.raises(InputError, match="in line 3"):
        cut(ask, area_file=kml(point("4,52"), point(text)))


@pytest.mark.parametrize("crs", ["EPSG:4490", "+proj=utm +zone=31 +ellps=WGS84", "EPSG:32631"])
def test_a_shapefile_on_any_modern_datum_is_read_under_any_name(ask, tmp_path, crs):
    prj = write_area(path := tmp_path / "a.shp", shapely.box(*BOX), crs).with_suffix(".prj")
    prj.write_text(prj.read_text().replace("WGS_1984_UTM_Zone_31N", "Système"), "cp1252")
    assert [part.bbox for part in cut(ask, **area_field(path))] == [pytest.approx(BOX, abs=1e-4)]


def test_a_geopackage_may_require_heights_of_any_shapes(ask, tmp_path):
    shapes = np.array([shapely.force_3d(shapely.box(*BOX), 3).wkb], object)
    pyogrio.raw.write(path := tmp_path / "a.gpkg", shapes, [], [], crs="EPSG:4326", geometry_type="Unknown")
    with closing(sqlite3.connect(path)) as file, file:
        file.execute("UPDATE gpkg_geometry_columns SET z = 1")
    assert [part.bbox for part in cut(ask, **area_field(path))] == [BOX]


@pytest.mark.parametrize(
    "area",
    [
        shapely.Point(0, 30_000).buffer(50_000).__geo_interface__ | {"crs": "EPSG:3031"},
        shapely.box(0, 0, 50_000, 50_000).__geo_interface__ | {"crs": "EPSG:3413"},
        shapely.Polygon([(-170, 89.5), (-60, 89), (60, 89), (170, 89.5)]).__geo_interface__,
    ],
)
def test_a_polygon_never_loses_its_pole(area):
    with pytest.raises(InputError, match="holds a pole"):
        parts_of(area)


def searched(**asked):
    return _area_of(_Asked.model_validate(asked))


@pytest.mark.parametrize(
    ("west", "east", "inside", "outside"), [(-130, 60, 4, 139), (374, 376, 15, 20), (179, 181, -179.5, 0)]
)
def test_an_area_is_the_same_ground_wherever_it_is_given(west, east, inside, outside):
    area = shapely.box(west, 20, east, 70).__geo_interface__
    for ground in (*parts_of(area), searched(intersects=area), searched(**_place(area))):
        for lon in (inside, outside):
            assert ground.intersects(shapely.MultiPoint([(lon, 50), (lon + 360, 50)])) == (lon == inside)
    assert searched(intersects=area).intersects(shapely.Point(inside, 50))


@pytest.mark.parametrize(
    ("area", "said", "place"),
    [
        (shapely.box(179, 0, -179, 1).__geo_interface__, "either way round", (-179.5, 0.5)),
        (shapely.box(4e5, 0, 6e5, 1e5).__geo_interface__ | {"crs": "EPSG:32633"}, "EPSG:32633", (15, 0.5)),
    ],
)
def test_the_catalogue_refuses_what_an_order_and_the_standard_read_differently(area, said, place):
    with pytest.raises(ValueError, match=said):
        searched(intersects=area)
    assert searched(**_place(area)).intersects(shapely.Point(place))
