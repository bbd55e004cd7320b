"""The client orders from a real fleet with nothing but the dependencies of `client/pyproject.toml`."""

import re
import subprocess
import sys
import tomllib
from collections.abc import Iterable
from functools import partial
from importlib.metadata import distribution
from pathlib import Path

import pytest
import shapely
from packaging.requirements import Requirement

from overfly.client import Refused, Terms
from tests.cluster.fleets import PATIENCE_WALL_S, three_site_fleet
from tests.cluster.test_desk import connect
from tests.cluster.test_up import up
from tests.fleets import EXAMPLES

PROJECT = EXAMPLES.parent / "client"
PROGRAM = f"""
import importlib.util
from overfly.client import Client, Terms

assert not any(map(importlib.util.find_spec, ("numba", "rasterio", "pandas", "fastapi")))
in_utm = dict(type="Point", coordinates=[575_000, 5_750_000], crs="EPSG:32631")
terms = Terms(min_sun_elevation_deg=None, deadline_s=86_400)
with Client.from_folder("data", retry_for_s={PATIENCE_WALL_S}) as client:
    job = client.order("mosaic", in_utm, terms, resolution_m=1000)
    order = client.place_order("mosaic", (23.6, 37.9, 23.7, 38), terms, resolution_m=1000)
    client.download(client.wait(job.key).key, "out")
    client.download_order(client.wait_for_order(order.key).key, "out")
    assert len(list(client.search(in_utm))) == 1
"""
TERMS = "--any-light --deadline 3d --resolution 1000"
COMMANDS = f"""
opportunities --aoi port.geojson
order mosaic --aoi port.geojson {TERMS} --key job
order mosaic --bbox 23,37.9,24,38 {TERMS} --key parts
order change --aoi port.geojson {TERMS} --every week --starts 2027-01-25T00:00 --zone Europe/Athens --key watch
standing cancel watch
wait job --download more
wait parts
download parts --out more
order change --aoi port.geojson {TERMS} --since job --dry-run
status job
list
previews job --out more
explain job
link parts
search --aoi port.geojson
webhook list
delete job
"""


def install(requirements: Iterable[str], folder: Path) -> None:
    """Link these installed distributions into a folder, with all that they need."""
    for needed in map(Requirement, requirements):
        if not needed.marker or needed.marker.evaluate({"extra": ""}):
            found = distribution(needed.name)
            for top in {file.parts[0] for file in found.files or ()}:
                if not (folder / top).exists() and top != "__pycache__":
                    (folder / top).symlink_to(str(found.locate_file(top)))
            install(found.requires or (), folder)


def test_the_light_client_orders_downloads_and_searches(tmp_path: Path) -> None:
    project = tomllib.loads((PROJECT / "pyproject.toml").read_text())
    (packages := tmp_path / "packages").mkdir()
    install(project["project"]["dependencies"], packages)
    for source, name in project["tool"]["hatch"]["build"]["targets"]["wheel"]["force-include"].items():
        (packages / name).symlink_to(PROJECT / source)
    module, function = project["project"]["scripts"]["overfly"].split(":")

    def python(program: str, *words: str, code: int = 0) -> str:
        done = subprocess.run(
            [sys.executable, "-S", "-c", program, *words],
            cwd=tmp_path,
            env={"PYTHONPATH": str(packages), "OVERFLY_DATA": "data"},
            capture_output=True,
            text=True,
        )
        assert done.returncode == code and "Traceback" not in done.stderr, done.stderr
        return done.stdout + done.stderr

    overfly = partial(python, f"from {module} import {function}; {function}()")
    (tmp_path / "port.geojson").write_text(shapely.to_geojson(shapely.box(23.6, 37.9, 23.7, 38)))
    with up(three_site_fleet(tmp_path), tmp_path / "data"):
        python(PROGRAM)
        assert len(list(tmp_path.glob("out/*.tif"))) == 2
        for line in COMMANDS.strip().splitlines():
            overfly(*line.split())
        assert "ever admitted" in overfly("explain", "nothing", code=4)
        assert "install overfly in its place" in overfly("explain", "job", "--record", ".", code=1)
        assert "No such command" in overfly("up", code=2)
    assert {"job.tif", "parts.joined.vrt"} <= {path.name for path in (tmp_path / "more").iterdir()}


def test_the_resolution_that_a_refusal_names_fits_and_a_much_finer_one_does_not(tmp_path: Path) -> None:
    area, terms = shapely.box(23.6, 37.9, 23.7, 38), Terms(min_sun_elevation_deg=None, deadline_s=86_400)
    with up(three_site_fleet(tmp_path), data := tmp_path / "data"), connect(data) as client:
        for place, quote in ((client.order, client.quote_order), (client.place_order, client.quote_parts)):
            with pytest.raises(Refused, match="the finest resolution that fits") as refusal:
                place("mosaic", area, terms, resolution_m=1)
            finest_m = float(re.findall(r"is (\S+) m$", str(refusal.value))[0])
            assert getattr(quote("mosaic", area, terms, resolution_m=finest_m), "share_covered", 1) == 1
            with pytest.raises(Refused):
                quote("mosaic", area, terms, resolution_m=0.85 * finest_m)
