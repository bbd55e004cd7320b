"""The desk's worker reads each kind of area, opens nothing else, and refuses what would take too long."""

import asyncio
import io
import json
import sqlite3
import zipfile
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from datetime import UTC, datetime, timedelta
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from typing import Any

import numpy as np
import pyogrio
import pytest
import shapely
from pyproj import Transformer

from overfly.client.orders import area_field
from overfly.desk.worker import Worker
from overfly.model.errors import InputError
from overfly.orders.limited_worker import LimitedWorker
from overfly.orders.order import AreaFile, OrderRequest, Period

BOX = (4.05, 51.93, 4.12, 51.98)
MONDAY = datetime(2027, 1, 4, tzinfo=UTC)
Ask = Callable[[Callable[[Worker], Coroutine[Any, Any, Any]]], Any]


@pytest.fixture(scope="module")
def ask() -> Iterator[Ask]:
    with asyncio.Runner() as runner:
        worker = Worker()
        yield lambda call: runner.run(call(worker))
        worker.close()


def write_area(path: Path, shape: shapely.Geometry, crs: str = "EPSG:4326") -> Path:
    there = shapely.transform(
        shape, Transformer.from_crs(4326, crs, always_xy=True).transform, interleaved=False
    )
    driver = "KML" if path.suffix == ".kml" else None
    write = partial(pyogrio.raw.write, geometry_type=shape.geom_type, crs=crs, driver=driver)
    # A process that has read an area's file, as an earlier test's may have, has lost most of GDAL's drivers.
    with ProcessPoolExecutor(1, get_context("spawn")) as fresh:
        fresh.submit(write, path, np.array([there.wkb], object), [], []).result()
    return path


def zipped(files: dict[str, bytes]) -> AreaFile:
    with zipfile.ZipFile(data := io.BytesIO(), "w", zipfile.ZIP_DEFLATED) as archive:
        for name, content in files.items():
            archive.writestr(name, content)
    return AreaFile("area.zip", data.getvalue())


def cut(ask: Ask, **area: Any) -> Any:
    return ask(lambda worker: worker.cut(OrderRequest(recipe="mosaic", **area), repr(area)))


@pytest.mark.parametrize(
    ("name", "crs"), [("a.shp", "EPSG:28992"), ("a.gpkg", "EPSG:32631"), ("a.kml", "EPSG:4326")]
)
def test_each_kind_of_file_is_read_in_its_own_coordinate_system(
    ask: Ask, tmp_path: Path, name: str, crs: str
) -> None:
    write_area(tmp_path / name, shapely.box(*BOX), crs)
    [part] = cut(ask, area_file=zipped({f"in/{path.name}": path.read_bytes() for path in tmp_path.iterdir()}))
    assert part.bbox == pytest.approx(BOX, abs=1e-4)


@pytest.mark.parametrize(
    "shape",
    [
        "<Point><coordinates>25, 35, 0</coordinates></Point>",
        "<LineString><coordinates>25, 35 25.1, 35</coordinates></LineString>",
        "<gx:Track><gx:coord>25 35 0</gx:coord><gx:coord>25.1 35 0</gx:coord></gx:Track>",
    ],
)
def test_a_kml_file_gives_the_placemarks_that_google_earth_shows(ask: Ask, shape: str) -> None:
    text = f"""<kml xmlns="http://www.opengis.net/kml/2.2" xmlns:gx="http://www.google.com/kml/ext/2.2"><Document>
        <Placemark><Point><coordinates>4,52</coordinates></Point></Placemark><Placemark>{shape}</Placemark>
        <GroundOverlay><LatLonBox><north>1</north><south>0</south><east>1</east><west>0</west></LatLonBox>
        </GroundOverlay></Document></kml>"""
    parts = cut(ask, area_file=AreaFile("a.kml", text.encode()))
    assert [part.bbox[:2] for part in parts] == [(25, 35), (4, 52)]


def write_two_sites(path: Path) -> Path:
    sites = shapely.to_wkb(shapely.points([(4, 52), (25, 35)]))
    pyogrio.raw.write(path, sites, [], [], geometry_type="Point", crs="EPSG:4326")
    return path


def test_a_geopackage_that_is_open_in_an_editor_is_read_with_its_saved_edits(
    ask: Ask, tmp_path: Path
) -> None:
    with closing(sqlite3.connect(path := write_two_sites(tmp_path / "a.gpkg"))) as editor:
        editor.executescript("PRAGMA journal_mode = WAL; DELETE FROM a WHERE fid = 1")
        assert [part.bbox[:2] for part in cut(ask, **area_field(path))] == [(25, 35)]


def test_a_site_that_a_shapefile_marks_as_deleted_is_not_ordered(ask: Ask, tmp_path: Path) -> None:
    path = write_two_sites(tmp_path / "a.shp")
    table = bytearray(path.with_suffix(".dbf").read_bytes())
    first_row = int.from_bytes(table[8:10], "little")
    table[first_row] = ord("*")
    path.with_suffix(".dbf").write_bytes(table)
    assert [part.bbox[:2] for part in cut(ask, **area_field(path))] == [(25, 35)]


def test_the_suffixes_of_a_shapefile_may_differ_in_case(ask: Ask, tmp_path: Path) -> None:
    path = write_two_sites(tmp_path / "[v1.2] λιμάνι.shp")
    assert len(cut(ask, **area_field(path.rename(path.with_suffix(".SHP"))))) == 2


def test_a_box_may_cross_the_antimeridian(ask: Ask) -> None:
    assert [part.bbox for part in cut(ask, area=(179.95, -17, -179.95, -16.9))] == [
        (179.95, -17, -179.95, -16.9)
    ]


@pytest.mark.parametrize(
    ("damage", "said"), [({"a.prj": None}, "no coordinate system"), ({"a.shp": 120}, "export it again")]
)
def test_a_shapefile_that_is_not_whole_is_refused(
    ask: Ask, tmp_path: Path, damage: dict[str, int | None], said: str
) -> None:
    write_area(tmp_path / "a.shp", shapely.box(*BOX))
    files = {
        it.name: it.read_bytes()[:size] for it in tmp_path.iterdir() if (size := damage.get(it.name, 10**6))
    }
    with pytest.raises(InputError, match=said):
        cut(ask, area_file=zipped(files))


def test_a_kml_file_is_refused_if_some_of_its_shapes_are_behind_a_network_link(ask: Ask) -> None:
    text = b"""<kml xmlns="http://www.opengis.net/kml/2.2"><Document>
        <Placemark><Point><coordinates>25,35</coordinates></Point></Placemark>
        <NetworkLink><Link><href>more.kml</href></Link></NetworkLink></Document></kml>"""
    with pytest.raises(InputError, match="network link"):
        cut(ask, area_file=AreaFile("a.kml", text))


@pytest.mark.parametrize("suffix", [".kml", ".gpkg", ".shp", ".vrt"])
def test_a_file_cannot_have_another_file_read(ask: Ask, tmp_path: Path, suffix: str) -> None:
    (other := tmp_path / "other.geojson").write_text(json.dumps(shapely.box(*BOX).__geo_interface__))
    layer = f'<OGRVRTLayer name="other"><SrcDataSource>{other}</SrcDataSource></OGRVRTLayer>'
    with pytest.raises(InputError, match="area_file: "):
        cut(ask, area_file=AreaFile("a" + suffix, f"<OGRVRTDataSource>{layer}</OGRVRTDataSource>".encode()))


def test_an_archive_that_unpacks_to_too_much_is_refused(ask: Ask) -> None:
    with pytest.raises(InputError, match="unpacks to over"):
        cut(ask, area_file=zipped({"a.kml": bytes(40_000_000)}))


def test_a_period_lasts_until_the_next_and_the_last_as_long_as_the_one_before(ask: Ask) -> None:
    def first(day: float, **how: bool) -> Period | None:
        return ask(
            lambda it: it.first_period(
                "FREQ=WEEKLY;BYDAY=MO,TH;COUNT=2", MONDAY, MONDAY + timedelta(day), "", **how
            )
        )

    assert first(1, may_have_begun=True) == Period(MONDAY, MONDAY + timedelta(3))
    assert first(1) == Period(MONDAY + timedelta(3), MONDAY + timedelta(6))
    assert first(3) is None


@pytest.mark.parametrize(
    "rule",
    [
        "",
        "daily",
        "COUNT=3",
        "FREQ=MINUTELY",
        "FREQ=DAILY;INTERVAL=0",
        "FREQ=DAILY\nEXDATE:20270105",
        "FREQ=HOURLY;BYSETPOS=2",
    ],
)
def test_a_rule_that_is_wrong_or_never_yields_a_date_is_refused(ask: Ask, rule: str) -> None:
    with pytest.raises(InputError, match="schedule: "):
        ask(lambda worker: worker.first_period(rule, MONDAY, MONDAY, rule))


def test_an_order_that_is_sent_again_waits_neither_for_the_worker_nor_for_a_rest(
    ask: Ask, monkeypatch: pytest.MonkeyPatch
) -> None:
    first = cut(ask, area=BOX, width_km=1)
    assert cut(ask, area=BOX, width_km=30) != first
    monkeypatch.delattr(LimitedWorker, "_ask")
    assert cut(ask, area=BOX, width_km=1) == first


def test_tries_that_overlap_share_one_cut(ask: Ask) -> None:
    async def twice(worker: Worker) -> Any:
        asked = OrderRequest(recipe="mosaic", area=BOX, width_km=2)
        return await asyncio.gather(worker.cut(asked, "ada"), worker.cut(asked, "ada"))

    first, second = ask(twice)
    assert first is second
