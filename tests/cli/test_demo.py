"""What the demo does around its run, which takes minutes and is replaced here by the simulator."""

from pathlib import Path

import pytest
from PIL import Image
from typer.testing import CliRunner

import overfly
from overfly.cli import demo
from overfly.cli.app import app
from overfly.runtime.launch import run
from overfly.simulation.run import simulate


def test_the_demo_pictures_its_places_and_points_to_the_console(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    sights = {key: demo.SIGHTS[key] for key in ("sydney-mosaic", "perth-change")}
    monkeypatch.setattr(demo, "SIGHTS", sights)
    monkeypatch.setattr(demo, "SMALL", demo.SMALL._replace(jobs=3, hours=0.5))
    monkeypatch.setattr(run, "run", lambda scenario, _, on_status: simulate(scenario, 1, on_status, 1))
    result = CliRunner().invoke(app, ["demo", "--small", "--out", str(tmp_path)], catch_exceptions=False)
    assert result.exit_code == 0 and "console" in result.stdout and "all.png" in result.stdout
    assert {path.stem for path in (tmp_path / "products").glob("*.png")} == {*sights, "all"}
    assert len(Image.open(tmp_path / "products/sydney-mosaic.png").getcolors(1 << 20)) > 2000


def test_the_demo_s_fleets_are_inside_the_package_so_that_a_wheel_has_them() -> None:
    assert demo.FLEETS.is_relative_to(Path(overfly.__file__).parent)
    assert all((demo.FLEETS / preset.fleet_file).is_file() for preset in (demo.SMALL, demo.KESTREL))
