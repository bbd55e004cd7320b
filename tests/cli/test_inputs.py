"""A command says at its start what it has read, and what it doubts."""

import re
from pathlib import Path

import pytest
from typer.testing import CliRunner

from overfly.cli.app import app
from overfly.cli.inputs import tell_inputs
from tests.fleets import KESTREL
from tests.imaging.test_scenes import write
from tests.model.test_element_file import tle
from tests.weather.files import WORLD, write_grib


def fleet_file(folder: Path, more: str = "", elements: str = "") -> Path:
    text = KESTREL.read_text()
    if elements:
        (folder / "orbits.tle").write_text(elements)
        text = re.sub(r"(?s)shell = \[.*?\n\]", 'elements = "orbits.tle"', text, count=1)
    (folder / "fleet.toml").write_text(f"{text}\n{more}")
    return folder / "fleet.toml"


def test_there_is_nothing_to_say_of_shells(tmp_path, capsys):
    tell_inputs(fleet_file(tmp_path))
    assert not capsys.readouterr().err


@pytest.mark.parametrize(
    ("second", "warnings"),
    [
        (tle(70002), []),
        (tle(70002, year=22), ["the elements of 1 of 2 satellites (70002) are up to 1,826 days from"]),
        (
            tle(70002, 330, 26, " 50000-1"),
            ["the elements of 1 of 2", "1 of 2 satellites (70002) have decayed"],
        ),
    ],
)
def test_old_elements_and_decayed_satellites_are_named(tmp_path, second, warnings):
    path = fleet_file(tmp_path, elements=tle(70001) + second)
    told, *doubts = (
        CliRunner().invoke(app, ["contacts", "--fleet", str(path), "--hours", "1"]).stderr.splitlines()
    )
    assert told.startswith("overfly: elements: 2 satellite(s), dated ")
    assert all(
        line.startswith(f"overfly: warning: {text}") for line, text in zip(doubts, warnings, strict=True)
    )


def test_a_satellite_that_nothing_can_reach_is_named(tmp_path, capsys):
    path = fleet_file(tmp_path, '[[variant]]\nsatellites = ["a-000", "c-000"]\nterminals = 0')
    text = re.sub(r"lat = +-?[\d.]+", "lat = 85", path.read_text())
    path.write_text(re.sub(r'(name = "c".*inclination_deg = +)[\d.]+', r"\g<1>10", text))
    tell_inputs(path)
    assert "satellites (c-000) have no crosslinks and pass over no station" in capsys.readouterr().err


def test_each_scenes_date_bands_and_scale_are_told(tmp_path, capsys):
    write(tmp_path, "b_2026_06_01.tif", descriptions=["blue", "green", "red", "nir"])
    write(tmp_path, "a_2026_12_01.tif", scales=[2e-4] * 4, offsets=[-0.01] * 4)
    tell_inputs(fleet_file(tmp_path, '[overfly]\nimagery = "scenes"'))
    first, second = capsys.readouterr().err.splitlines()
    assert "b_2026_06_01.tif: from 2026-06-01 00:00; bands red 3, green 2, blue 1, nir 4;" in first
    assert first.endswith("value * 0.0001 +0") and second.endswith("value * 0.0002 -0.01")


@pytest.mark.parametrize(
    ("bounds", "area"),
    [(WORLD, "-90 to 90 and all longitudes"), ((0, 40, 16, 48), "40 to 48 and longitudes 0 to 16")],
)
def test_the_times_and_area_of_a_grib_file_are_told(tmp_path, capsys, bounds, area):
    write_grib(tmp_path / "w.grib2", {24: 40, 30: 40}, bounds)
    tell_inputs(fleet_file(tmp_path, '[weather]\ngrib = "w.grib2"'))
    assert capsys.readouterr().err == (
        "overfly: weather: 40% of cloud on average, at 2 times from 2027-01-05 00:00 to 2027-01-05 06:00, "
        f"at latitudes {area}\n"
    )
