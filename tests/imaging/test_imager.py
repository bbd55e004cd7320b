"""Any DAG gives a product, the same one everywhere, and no other inputs give it."""

import os
import subprocess
import sys
from hashlib import sha256
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from overfly.imaging.encoding import decode
from overfly.imaging.product import describe
from overfly.imaging.registry import BUILT_IN
from tests.imaging.scenes import FARMLAND, capture, step

LATS = st.sampled_from([-90, 0, 89.95, 90]) | st.floats(-90, 90)
LONS = st.sampled_from([-180, 179.99, 180]) | st.floats(-180, 180)
SIZES_MB = st.floats(1e-6, 6000)


def reference_digest() -> str:
    tiles = [step("orthorectify", step("cloud_mask", capture(45, lon, 99.5))) for lon in (4.2, 4.45)]
    return sha256(step("change", step("mosaic", *tiles), tiles[0], product=True)).hexdigest()[:16]


def test_the_product_is_the_same_on_every_machine() -> None:
    """If this fails after a deliberate change, older records no longer pass `overfly check`."""
    assert reference_digest() == "6bf9775f48b4a2f2"


def test_the_product_is_the_same_without_this_processor_s_vector_units(tmp_path: Path) -> None:
    script = "from tests.imaging.test_imager import reference_digest; print(reference_digest())"
    plain = os.environ | {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)}
    printed = subprocess.check_output(
        [sys.executable, "-c", script], env=plain, cwd=Path(__file__).parents[2]
    )
    assert printed.decode().strip() == reference_digest()


@settings(max_examples=150, deadline=None)
@given(st.data())
def test_any_dag_anywhere_gives_a_product(data: st.DataObject) -> None:
    views = st.tuples(st.floats(0, 90), st.floats(0, 360))
    shots = st.lists(st.tuples(LATS, LONS, st.floats(0, 1e9), views, SIZES_MB), min_size=1, max_size=4)
    outputs = [capture(*shot) for shot in data.draw(shots)]
    for _ in range(data.draw(st.integers(1, 5))):
        op = data.draw(st.sampled_from(sorted(BUILT_IN)))
        chosen = data.draw(st.lists(st.integers(0, len(outputs) - 1), min_size=1, max_size=3, unique=True))
        inputs, size_mb = [outputs[i] for i in chosen], data.draw(SIZES_MB)
        outputs.append(step(op, *inputs, size_mb=size_mb))
        raster = decode(outputs[-1])
        assert raster.pixels[raster.has_data].all()
    about = describe(step(op, *inputs, size_mb=size_mb, product=True))
    assert about.width * about.height >= 63 * 64
    assert set(about.shots) == {shot for data in inputs for shot in decode(data).shots}
    assert -90 <= about.bounds.south < about.bounds.north <= 90
    for shot in about.shots:
        assert about.bounds.south - 1e-9 <= shot.lat <= about.bounds.north
        assert (shot.lon - about.bounds.west) % 360 <= about.bounds.east - about.bounds.west + 1e-9


@pytest.mark.parametrize("op", BUILT_IN)
def test_any_mix_up_of_inputs_changes_the_product(op: str) -> None:
    a, b = capture(*FARMLAND), capture(45.18, 4.2)
    masked = step("cloud_mask", a)
    one_bit_off = b[:-1] + bytes([b[-1] ^ 1])  # in a corner that is cropped away
    mix_ups = [
        (a, b),
        (b, a),
        (a,),
        (a, capture(45.18, 4.45)),
        (a, capture(45.18, 4.2, time_s=0.001)),
        (a, capture(45.18, 4.2, view=(25, 50.001))),
        (masked, b),
        (step("cloud_mask", masked), b),
        (a, one_bit_off),
    ]
    assert len({step("change", step(op, *inputs), product=True) for inputs in mix_ups}) == len(mix_ups)


def test_a_shot_that_has_been_through_json_gives_the_same_bytes() -> None:
    assert capture(45, 0, 10, (0, 90)) == capture(45.0, -0.0, 10.0, (0.0, 90.0))


@pytest.mark.parametrize("size_mb", [2000, 4000, 100_000])
def test_real_size_follows_modelled_size(size_mb: float) -> None:
    raw = capture(*FARMLAND, size_mb=size_mb)
    for output in (raw, *(step(op, raw, size_mb=size_mb) for op in BUILT_IN)):
        assert len(output) == pytest.approx(size_mb * 10, rel=0.05)


def test_satellites_do_not_load_gdal() -> None:
    script = (
        "import sys, overfly.imaging.imager; sys.exit('rasterio' in sys.modules or 'tifffile' in sys.modules)"
    )
    subprocess.run([sys.executable, "-c", script], check=True)
