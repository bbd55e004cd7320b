"""The user's own operations."""

import io
import json
import re
import sys
import tomllib
from collections.abc import Iterator
from contextlib import nullcontext
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import rasterio
import shapely
from msgspec.structs import replace
from PIL import Image
from rio_cogeo import cog_validate
from shapely.geometry import shape

from overfly.imaging.encoding import decode
from overfly.imaging.imager import Imager, check_ops
from overfly.imaging.product import describe
from overfly.imaging.quicklook import quicklook
from overfly.imaging.raster import Shot
from overfly.imaging.registry import GROUP, find_operation, installed_plug_ins
from overfly.model.errors import InputError, OverflyError, SceneUnreadable
from overfly.model.fleets.fleet import OpCost
from overfly.model.jobs.job import Delivery, JobRecord
from overfly.model.jobs.job_format import parse_job
from overfly.orders.stac import stac_item
from tests.fleets import EXAMPLES, small
from tests.imaging.scenes import FARMLAND, IMAGER, capture, fleet_with, step
from tests.imaging.test_imagery import FOREST, write_scene

EXAMPLE = EXAMPLES / "ndvi"
FAULTY = """
import numpy as np
from msgspec.structs import replace
from overfly.imaging.raster import Band, Detections, Layers
def raises(inputs, context): return 1 / 0
def array(inputs, context): return inputs[0].pixels
def floats(inputs, context): return replace(inputs[0], pixels=inputs[0].pixels / 2)
def looks_back(inputs, context): context.earth.cloudless(inputs[0].grid, 0); return inputs[0]
def unchanged(inputs, context): return inputs[0]
def bad_nodata(inputs, context): return replace(inputs[0].layers, nodata=-1)
def not_features(inputs, context): return Detections([{"type": "Point", "coordinates": [4.2, 45]}])
def nested(inputs, context): return Detections([_at(0, 0) | {"geometry": _at(4.2, 45)}])
def in_metres(inputs, context): return Detections([_at(594_000, 4_983_000)])
def too_many(inputs, context): return Detections([_at(4.2, 45)] * 10_000)
def two_points(inputs, context): return Detections([_at(4.2, 45), _at(4.16, 45.04)])

def _at(x, y):
    import shapely
    return {"type": "Feature", "geometry": shapely.Point(x, y), "properties": {"score": np.float32(0.5)}}

def counts_pixels(inputs, context):
    from overfly.imaging.operations import mosaic
    seen = [int(mosaic(inputs, it).has_data.sum()) for it in (context, context.with_pixels(5000))]
    return Detections([_at(4.2, 45) | {"properties": {"seen": seen}}])

def odd_shapes(inputs, context):
    ring = [[4.2, 45], [4.21, 45], [4.2, 45.01], [4.2, 45]]
    shapes = ("MultiPolygon", [[ring], []]), ("LineString", [[4.2, 45, 3], [4.21, 45]])
    return Detections([_at(0, 0) | {"geometry": {"type": t, "coordinates": c}} for t, c in shapes])

def empty_parts(inputs, context):
    ring = [[4.2, 45], [4.21, 45], [4.2, 45.01], [4.2, 45]]
    parts = [{"type": "Point", "coordinates": ring[0]}, {"type": "Polygon", "coordinates": []}]
    shapes = [{"type": "MultiLineString", "coordinates": [[], ring]}, {"type": "Polygon", "coordinates": [ring, []]}]
    shapes.append({"type": "GeometryCollection", "geometries": parts})
    return Detections([_at(0, 0) | {"geometry": shape} for shape in shapes])

def odd_layers(inputs, context):
    values = np.where(inputs[0].has_data, 1, -np.inf).astype(np.float32)[..., None]
    return Layers(values, inputs[0].grid, (Band('a<b & "c" &lt;'),), -np.inf)

def masks_layers(inputs, context):
    return replace(inputs[0].layers, values=np.ma.masked_greater(inputs[0].pixels, 0))

def masks_a_raster(inputs, context):
    return replace(inputs[0], pixels=np.ma.masked_greater(inputs[0].pixels, 0))

def wide_pixels(inputs, context):
    grid = context.grid_over(inputs[0].area, bytes_per_pixel=16)
    return Layers(np.ones((grid.height, grid.width, 4), np.float32), grid, tuple(map(Band, "abcd")), 0)

def in_three_bands(inputs, context):
    values = np.nan_to_num(inputs[0].values * 1000, nan=-9999).astype(np.int16).repeat(3, axis=2)
    return Layers(values, inputs[0].grid, tuple(Band(name, 0.001) for name in "abc"), -9999)
"""


@pytest.fixture
def plug_ins(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """Install the example and some other plug-ins, as pip would."""
    points = tomllib.loads((EXAMPLE / "pyproject.toml").read_text())["project"]["entry-points"][GROUP]
    points |= {name: f"faulty:{name}" for name in (*re.findall(r"def ([a-z]\w*)", FAULTY), "absent")}
    info = tmp_path / "plug_ins-1.dist-info"
    info.mkdir()
    (info / "METADATA").write_text("Name: plug-ins\nVersion: 1\n")
    (info / "entry_points.txt").write_text(
        f"[{GROUP}]\n" + "".join(f"{k} = {v}\n" for k, v in points.items())
    )
    (tmp_path / "faulty.py").write_text(FAULTY)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.syspath_prepend(EXAMPLE)
    installed_plug_ins.cache_clear()
    yield
    installed_plug_ins.cache_clear()
    find_operation.cache_clear()
    sys.modules.pop("faulty", None)


@pytest.mark.usefixtures("plug_ins")
def test_the_example_plug_in_computes_ndvi_and_keeps_the_provenance() -> None:
    check_ops(fleet_with("mosaic", "ndvi"))
    masked = step("cloud_mask", capture(*FARMLAND, 7200))
    scene, index = decode(step("orthorectify", masked)), decode(step("ndvi", masked))
    red, _, _, infrared = scene.pixels[scene.has_data].T.astype(float)
    assert (index.has_data == scene.has_data).all()
    expected = 128 + 127 * (infrared - red) / (infrared + red)
    assert index.pixels[index.has_data][:, 3] == pytest.approx(expected, abs=1)
    assert describe(step("ndvi", masked, product=True)).shots == scene.shots


@pytest.mark.usefixtures("plug_ins")
@pytest.mark.parametrize(("op", "yields"), [("masks_layers", "layers"), ("masks_a_raster", "raster")])
def test_what_a_plug_in_has_masked_is_no_data(op: str, yields: Any) -> None:
    imager = Imager(replace(fleet_with(), ops={op: OpCost(40, 1, yields=yields)}), stand_ins=())
    result = decode(imager.compute(op, [step("orthorectify", capture(*FARMLAND))], 3000, product=False))
    assert not (result.values if yields == "layers" else result.pixels).any()


@pytest.mark.usefixtures("plug_ins")
@pytest.mark.parametrize("count", [1, 2])
def test_a_detector_sees_every_pixel_unless_it_asks_for_less(count: int) -> None:
    cost = OpCost(40, 0.05, yields="detections")
    imager = Imager(replace(fleet_with(), ops={"counts_pixels": cost}), stand_ins=())
    tiles = [step("orthorectify", capture(45 + 0.2 * n, 4.2), size_mb=30_000) for n in range(count)]
    [found] = decode(imager.compute("counts_pixels", tiles, 1500 * count, product=False)).features
    given = sum(decode(tile).has_data.sum() for tile in tiles)
    assert found["properties"]["seen"] == [
        pytest.approx(given, rel=0.02 * (count - 1)),
        pytest.approx(5000, rel=0.05),
    ]


@pytest.mark.usefixtures("plug_ins")
def test_a_plug_in_is_not_blamed_for_a_scene_that_cannot_be_read(tmp_path: Path) -> None:
    """Its step is then tried again, as a built-in one is."""
    scene = write_scene(tmp_path / "own.tif", FOREST, FOREST)
    imager = Imager(replace(fleet_with("looks_back"), scenes=(str(scene),)), stand_ins=())
    scene.unlink()
    with pytest.raises(SceneUnreadable, match=r"^the scene own\.tif cannot be read"):
        imager.compute("looks_back", [capture(*FARMLAND)], 3000, product=False)


@pytest.mark.usefixtures("plug_ins")
@pytest.mark.parametrize(
    ("op", "message"), [("mosiac", "there are: .*mosaic"), ("absent", "cannot be loaded")]
)
def test_an_operation_that_is_not_there_is_found_before_the_run(op: str, message: str) -> None:
    with pytest.raises(InputError, match=rf"\[op\] {op}: .*{message}"):
        check_ops(fleet_with("mosaic", op))


@pytest.mark.usefixtures("plug_ins")
@pytest.mark.parametrize(
    ("op", "message"), [("raises", "ZeroDivision"), ("array", "a Raster"), ("floats", "uint8")]
)
def test_a_faulty_plug_in_is_named(op: str, message: str) -> None:
    with pytest.raises(OverflyError, match=f"plug-in for {op} .*{message}"):
        step(op, capture(*FARMLAND))


@pytest.mark.usefixtures("plug_ins")
def test_only_an_operation_that_is_not_installed_has_a_stand_in() -> None:
    fleet, tiles = fleet_with("ndvi", "sharpen", "detect"), [capture(*FARMLAND, t) for t in (0, 60, 120)]
    check_ops(fleet, stand_ins=True)
    with pytest.raises(InputError, match="cannot be loaded"):
        check_ops(fleet_with("absent"), stand_ins=True)

    def made(imager: Imager, op: str, *which: int) -> bytes:
        return imager.compute(op, [tiles[i] for i in which], 500, product=True)

    here, as_recorded = Imager(fleet), Imager(fleet, ["ndvi", "sharpen"])
    assert made(here, "sharpen", 0, 1) == made(as_recorded, "sharpen", 0, 1)
    assert made(here, "ndvi", 0) != made(as_recorded, "ndvi", 0)
    others = [("sharpen", 0, 1), ("sharpen", 1, 0), ("sharpen", 2, 1), ("sharpen", 0, 2), ("detect", 0, 1)]
    assert len({made(here, *call) for call in others}) == len(others)


def run(op: str, *inputs: bytes, size_mb: float = 3000, product: bool = False, **cost: Any) -> bytes:
    fleet = replace(fleet_with(), ops={op: OpCost(40, **{"output_ratio": 0.25} | cost)})
    return Imager(fleet).compute(op, inputs, size_mb, product=product)


@pytest.mark.usefixtures("plug_ins")
@pytest.mark.parametrize("apart_deg", [0.18, 2], ids=["side by side", "far apart"])
def test_a_plug_in_may_return_other_bands_and_types(apart_deg: float, tmp_path: Path) -> None:
    tiles = [step("cloud_mask", capture(45 + north, 4.2 + north, 7200)) for north in (0, apart_deg)]
    index = run("ndvi_values", *tiles, yields="layers")
    product = run("in_three_bands", index, size_mb=4500, yields="layers", product=True)
    (tmp_path / "bands.tif").write_bytes(product)

    red, _, _, infrared = np.moveaxis(decode(step("mosaic", *tiles)).pixels, 2, 0).astype(float)
    assert cog_validate(tmp_path / "bands.tif", strict=True, quiet=True) == (True, [], [])
    with rasterio.open(tmp_path / "bands.tif") as file:
        assert (file.dtypes, file.nodata, file.descriptions) == (("int16",) * 3, -9999, ("a", "b", "c"))
        read = file.read(1, masked=True) * file.scales[0]
    assert (read.mask == (red == 0)).all()
    assert read.compressed() == pytest.approx(
        ((infrared - red) / (infrared + red + 1e-9))[red > 0], abs=0.002
    )
    assert Image.open(io.BytesIO(quicklook(product))).width == 512


@pytest.mark.usefixtures("plug_ins")
def test_detections_are_joined_and_delivered_as_geojson() -> None:
    tiles = [capture(37.9, lon, size_mb=10_000) for lon in (23.5, 23.72)]
    found = [run("water", tile, size_mb=10_000, yields="detections") for tile in tiles]
    product = step("mosaic", *found, product=True)
    water = shapely.union_all([shape(feature["geometry"]) for feature in json.loads(product)["features"]])
    saronic_gulf, salamis, athens = shapely.points([(23.57, 37.84), (23.47, 37.92), (23.76, 37.96)])
    assert list(shapely.contains(water, [saronic_gulf, salamis, athens])) == [True, False, False]
    assert len(describe(product).shots) == 2
    cut_short = product[: product.index(b"\n") + 20]
    assert describe(cut_short) == describe(product) and quicklook(cut_short) != quicklook(product)


@pytest.mark.usefixtures("plug_ins")
def test_a_feature_in_place_of_a_geometry_is_refused() -> None:
    with pytest.raises(OverflyError, match="feature 0 has a Feature as its geometry"):
        run("nested", capture(*FARMLAND), yields="detections", product=True)


@pytest.mark.usefixtures("plug_ins")
def test_a_detection_outside_the_ordered_area_is_left_out() -> None:
    triangle = (((4.15, 44.95), (4.25, 44.95), (4.2, 45.05)),)
    tile = IMAGER.capture(Shot("a-000", *FARMLAND, 0, 0, 0, triangle), 3000, product=False)
    [feature] = json.loads(run("two_points", tile, yields="detections", product=True))["features"]
    assert feature["geometry"]["coordinates"] == [4.2, 45] and feature["properties"] == {"score": 0.5}


@pytest.mark.usefixtures("plug_ins")
def test_a_result_is_kept_at_its_own_size_within_its_limit_and_fails_beyond_it() -> None:
    tile = step("orthorectify", capture(*FARMLAND), size_mb=4000)
    assert describe(run("unchanged", tile, size_mb=3400, product=True)).width == 100
    with pytest.raises(OverflyError, match=r"at most 1.25 times the 20,[0-9]+ bytes .* not 40,000"):
        run("unchanged", tile, size_mb=2000, product=True)
    assert describe(run("unchanged", tile, size_mb=2000, product=True, size_limit=2)).width == 100
    # In a world that varies, a plug-in that keeps to what it declared may be asked for less.
    assert describe(run("unchanged", tile, size_mb=2000, product=True, output_ratio=1)).width == 100


@pytest.mark.usefixtures("plug_ins")
@pytest.mark.parametrize(
    ("op", "yields", "message"),
    [
        ("ndvi_values", "raster", "a Raster, since `yields` is 'raster' in the fleet file, not Layers"),
        ("ndvi", "detections", "Detections, since"),
        ("bad_nodata", "layers", "a nodata that uint8 can hold exactly, not -1"),
        ("not_features", "detections", "number 0 is not one"),
        ("in_metres", "detections", "feature 0 is not on Earth"),
        ("too_many", "detections", "at most 1.25 times"),
    ],
)
def test_a_result_of_the_wrong_kind_is_explained(op: str, yields: str, message: str) -> None:
    with pytest.raises(OverflyError, match=f"plug-in for {op} must return .*{message}"):
        run(op, capture(*FARMLAND), yields=yields)


@pytest.mark.parametrize(
    ("last", "inputs", "said"),
    [
        ("mosaic", ["ships"], None),
        ("index", ["ships", "index"], None),
        ("change", ["ships"], "change cannot read detections"),
        ("mosaic", ["index"], "mosaic cannot read layers"),
        ("mosaic", ["ships", "cap"], "mosaic cannot read detections and raster"),
    ],
)
def test_a_job_may_not_give_a_built_in_operation_what_it_cannot_read(
    last: str, inputs: list[str], said: str | None
) -> None:
    own = {"ships": OpCost(40, 0.1, yields="detections"), "index": OpCost(40, 0.1, yields="layers")}
    fleet = replace(small(), ops=small().ops | own)
    steps = [
        {"id": "cap", "op": "capture", "lat": 45, "lon": 4, "size_mb": 100},
        *({"id": op, "op": op, "inputs": ["cap"]} for op in own if op in inputs),
        {"id": "last", "op": last, "inputs": inputs},
        {"id": "out", "op": "downlink", "inputs": ["last"]},
    ]
    with pytest.raises(InputError, match=said) if said else nullcontext():
        parse_job({"key": "k", "steps": steps}, fleet)


@pytest.mark.usefixtures("plug_ins")
def test_a_plug_in_may_fill_the_smallest_grid_that_its_context_gives() -> None:
    assert decode(run("wide_pixels", capture(*FARMLAND), size_mb=100, yields="layers")).has_data.all()


@pytest.mark.usefixtures("plug_ins")
def test_detections_across_the_antimeridian_are_cut_in_two() -> None:
    product = run("water", capture(-30, 179.99), yields="detections", product=True)
    water = shapely.union_all([shape(feature["geometry"]) for feature in json.loads(product)["features"]])
    assert water.bounds[::2] == (-180, 180) and 0.01 < water.area < 0.05
    assert quicklook(product)


@pytest.mark.usefixtures("plug_ins")
def test_any_detections_that_are_accepted_have_a_quick_look() -> None:
    product = run("odd_shapes", capture(*FARMLAND), yields="detections", product=True)
    assert len(json.loads(product)["features"]) == 2 and quicklook(product)


@pytest.mark.usefixtures("plug_ins")
def test_an_infinite_nodata_is_described_as_it_is() -> None:
    product = run("odd_layers", step("orthorectify", capture(*FARMLAND)), yields="layers", product=True)
    record = JobRecord(
        "k", "delivered", "f", "routine", 0, 9, 5, ended_s=5, delivery=Delivery("s", {}, "", 1)
    )
    assert stac_item(small(), record, product, "", "")["assets"]["product"]["nodata"] == "-inf"
    assert quicklook(product)


@pytest.mark.usefixtures("plug_ins")
def test_a_band_keeps_a_name_that_looks_like_xml() -> None:
    product = run("odd_layers", step("orthorectify", capture(*FARMLAND)), yields="layers", product=True)
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        assert file.descriptions == ('a<b & "c" &lt;',)


@pytest.mark.usefixtures("plug_ins")
def test_detections_with_empty_parts_have_a_quick_look() -> None:
    product = run("empty_parts", capture(*FARMLAND), yields="detections", product=True)
    assert len(json.loads(product)["features"]) == 3 and quicklook(product)
