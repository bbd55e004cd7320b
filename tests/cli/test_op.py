"""`overfly op try`."""

import json
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import rasterio

from overfly.imaging.registry import GROUP, installed_plug_ins
from overfly.model.fleets.fleet_file import load_fleet
from tests.cli.test_commands import overfly
from tests.fleets import SMALL
from tests.ships import install_example, write_sea

OWN = """import numpy as np
from overfly.imaging.raster import Band, Layers
def _padded(pixels):
    return np.pad(pixels, -1)
@np.errstate(all="ignore")
def broken(inputs, context):
    return _padded(inputs[0].pixels)
def doubles(inputs, context, *, label, gain: float = 2):
    return Layers(inputs[0].pixels[:, :, :1] * np.float64(gain), inputs[0].grid, (Band(label),), 0)
"""


@pytest.fixture(autouse=True)
def scene(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    install_example(tmp_path)
    (tmp_path / "own_ops.py").write_text(OWN)
    (info := tmp_path / "own-1.dist-info").mkdir()
    (info / "METADATA").write_text("Name: own\nVersion: 1\n")
    (info / "entry_points.txt").write_text(f"[{GROUP}]\nbroken = own_ops:broken\ndoubles = own_ops:doubles\n")
    write_sea(tmp_path / "sea.tif", (4, 52, 4.06, 52.04), {(4.03, 52.02): 120, (4.0003, 52.005): 40})
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.chdir(tmp_path)
    installed_plug_ins.cache_clear()
    yield
    installed_plug_ins.cache_clear()


def declaring(entry: str) -> Path:
    (path := Path("fleet.toml")).write_text(SMALL.read_text().replace("[op]\n", f"[op]\n{entry}\n"))
    return path


def test_its_last_line_goes_into_a_fleet_file_and_the_plug_in_then_keeps_to_it() -> None:
    entry = overfly("op", "try", "doubles", "sea.tif", "--param", 'label=a "b"').stdout.splitlines()[-1]
    cost = load_fleet(fleet := declaring(entry)).ops["doubles"]
    assert (cost.output_ratio, cost.yields, cost.parameters) == (2, "layers", {"gain": 2, "label": 'a "b"'})
    assert (
        overfly(
            "op", "try", "doubles", "sea.tif", "--fleet", fleet, "--param", "gain=0.5", "-o", "o.tif"
        ).exit_code
        == 0
    )
    with rasterio.open("o.tif") as file:
        assert (file.descriptions, np.median(file.read())) == (('a "b"',), 6)
    smaller = declaring(entry.replace("output_ratio = 2.0", "output_ratio = 1"))
    assert "at most 1.25 times" in overfly("op", "try", "doubles", "sea.tif", "--fleet", smaller).stderr
    unfit = declaring("doubles = { mb_per_s = 1, output_ratio = 2 }")
    assert (
        "missing a required argument: 'label'"
        in overfly("op", "try", "doubles", "sea.tif", "--fleet", unfit).stderr
    )


@pytest.mark.parametrize(
    ("more", "found"), [((), 2), (("--param", "contrast=60"), 1), (("--pixels", 9000), 1)]
)
def test_it_counts_detections(more: tuple[object, ...], found: int) -> None:
    result = json.loads(overfly("op", "try", "ships", "sea.tif", "--json", *more).stdout)
    assert (result["detections"], result["entry"]["yields"]) == (found, "detections")


def test_an_error_has_its_traceback_and_the_plug_ins_own_line(capfd: pytest.CaptureFixture[str]) -> None:
    result = overfly("op", "try", "broken", "sea.tif")
    assert result.exit_code == 1 and "failed: ValueError at own_ops.py:4 in _padded: " in result.stderr
    traceback = capfd.readouterr().err
    assert (
        "line 7, in broken" in traceback and "_arraypad_impl.py" in traceback and "imager.py" not in traceback
    )


@pytest.mark.parametrize(
    ("words", "said"),
    [
        ("shps sea.tif", "did you mean 'ships'"),
        ("ships own_ops.py", "own_ops.py cannot be read"),
        ("ships sea.tif --param contrst=1", "did you mean 'contrast'"),
        ("ships sea.tif --param contrast=high", "`contrast` must be a whole number, not 'high'"),
        ("ships sea.tif --param contrast=NaN", "a finite number"),
        ("ships sea.tif --param contrast", "NAME=VALUE"),
        ("ships sea.tif --bands red,green,blue", "\n  --bands blue,green,red,nir"),
        ("ships sea.tif --out sea.tif", "the scene itself"),
        ("doubles sea.tif", "give --param label=VALUE"),
    ],
)
def test_bad_input_is_named(words: str, said: str) -> None:
    result = overfly("op", "try", *words.split())
    assert result.exit_code == 2 and said in result.stderr


def test_a_plug_in_that_needs_near_infrared_is_not_tried_on_green() -> None:
    tried = overfly("op", "try", "ships", "sea.tif", "--bands", "red,green,blue,other")
    assert tried.exit_code and "needs near infrared, and the scene has none" in tried.stderr
