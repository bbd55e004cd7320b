"""The user's own operations and imagery."""

import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import rasterio
from rasterio.transform import Affine
from rasterio.warp import transform

from overfly.imaging.encoding import decode
from overfly.imaging.imager import Imager, check_ops
from overfly.imaging.product import describe
from overfly.imaging.raster import Shot
from overfly.imaging.registry import GROUP, find_operation, installed_plug_ins
from overfly.model.errors import InputError, OverflyError
from overfly.model.fleet_file import copy_fleet, load_fleet
from tests.fleets import EXAMPLES
from tests.imaging.scenes import FARMLAND, capture, fleet_with, step

EXAMPLE = EXAMPLES / "ndvi"
FAULTY = """
from msgspec.structs import replace
def raises(inputs, context): return 1 / 0
def array(inputs, context): return inputs[0].pixels
def floats(inputs, context): return replace(inputs[0], pixels=inputs[0].pixels / 2)
"""


@pytest.fixture
def plug_ins(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """Install the example and some faulty plug-ins, as pip would."""
    points = tomllib.loads((EXAMPLE / "pyproject.toml").read_text())["project"]["entry-points"][GROUP]
    points |= {name: f"faulty:{name}" for name in ("raises", "array", "floats", "absent")}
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


def write_utm_square(path: Path, dtype: str = "uint8") -> str:
    """Ten kilometres around FARMLAND: red in the north half, blue in the south."""
    [x], [y] = transform("EPSG:4326", "EPSG:32631", [FARMLAND[1]], [FARMLAND[0]])
    planes = np.full((3, 100, 100), 20, dtype)
    planes[0, :50] = planes[2, 50:] = 200
    place = {"crs": "EPSG:32631", "transform": Affine(100, 0, x - 5000, 0, -100, y + 5000)}
    with rasterio.open(path, "w", width=100, height=100, count=3, dtype=dtype, **place) as file:
        file.write(planes)
    return str(path)


def test_captures_can_be_cut_from_a_geotiff(tmp_path: Path) -> None:
    (tmp_path / "maps").mkdir()
    write_utm_square(tmp_path / "maps" / "own.tif")
    text = (EXAMPLE.parent / "kestrel.toml").read_text() + '\n[overfly]\nimagery = "maps/own.tif"\n'
    (tmp_path / "own.toml").write_text(text)
    imager = Imager(load_fleet(copy_fleet(tmp_path / "own.toml", tmp_path / "record")))
    product = imager.capture(Shot("a-000", *FARMLAND, 0, 35, 130), 3000, product=True)
    with rasterio.MemoryFile(product) as memory, memory.open() as file:
        north, south, outside = file.sample([(4.2, 45.01), (4.2, 44.99), (4.2, 45.07)])
    assert (list(north), list(south), list(outside)) == ([200, 20, 20, 20], [20, 20, 200, 20], [0, 0, 0, 0])


def test_unusable_imagery_is_found_before_the_run(tmp_path: Path) -> None:
    with pytest.raises(InputError, match=r"imagery: .*cannot be read"):
        check_ops(fleet_with(imagery=str(tmp_path / "absent.tif")))
    with pytest.raises(InputError, match=r"imagery: .*uint16"):
        check_ops(fleet_with(imagery=write_utm_square(tmp_path / "deep.tif", "uint16")))


@pytest.mark.parametrize("name", ["x" * 5000, "a\\u0000b"], ids=["too long", "with a null"])
def test_an_impossible_path_to_imagery_is_an_error_in_the_fleet_file(tmp_path: Path, name: str) -> None:
    text = (EXAMPLE.parent / "kestrel.toml").read_text() + f'\n[overfly]\nimagery = "{name}"\n'
    (tmp_path / "fleet.toml").write_text(text)
    with pytest.raises(InputError, match=r"`imagery` names .* which is not a file"):
        load_fleet(tmp_path / "fleet.toml")
