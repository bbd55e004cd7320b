"""A job's parameters reach its plug-in, wherever that runs in the end."""

import json
from importlib.metadata import EntryPoint, EntryPoints
from pathlib import Path

import pytest

from overfly.imaging import imager, registry
from overfly.imaging.raster import Detections
from overfly.model.jobs.job_format import job_to_json
from overfly.orders.areas import Tile
from overfly.orders.recipes import Terms, job_over
from tests.simulation.stage import Stage
from tests.simulation.test_products import product_of

DECLARED = """[op.ships]
mb_per_s = 20
output_ratio = 0.01
yields = "detections"
each_tile = true
parameters = { gain = 1.0, label = "usual" }"""


@pytest.fixture(autouse=True)
def ships(monkeypatch: pytest.MonkeyPatch) -> None:
    def detect(inputs, context, **given) -> Detections:
        point = {"type": "Point", "coordinates": [inputs[0].shots[0].lon, inputs[0].shots[0].lat]}
        return Detections([{"type": "Feature", "geometry": point, "properties": {"given": repr(given)}}])

    installed = EntryPoints([EntryPoint("ships", "", registry.GROUP)])
    monkeypatch.setattr(registry, "installed_plug_ins", lambda: installed)
    monkeypatch.setattr(imager, "find_operation", lambda _: detect)


def order(key: str, **given: object) -> dict:
    terms = Terms(
        key=key, start="now", min_sun_elevation_deg=None, preview=False, parameters={"ships": given}
    )
    return job_to_json(job_over([Tile(-20, -140), Tile(-20.18, -140)], "ships", terms, ["ships"]))


def given_to(stage: Stage, key: str) -> list[str]:
    return [it["properties"]["given"] for it in json.loads(product_of(stage, key))["features"]]


def test_two_orders_of_one_place_each_have_their_own_through_a_lost_satellite_and_leader(
    tmp_path: Path,
) -> None:
    stage = Stage(tmp_path, order("a", gain=2), order("b", label="own"), policy=DECLARED)
    stage.strike(
        "reboot", stage.until("computed", job="a", step="ortho0")["node"], stage.leader(), for_s=3600
    )
    assert stage.keeps_every_promise().figures["delivered"] == 2
    assert stage.all("replanned", job="a")
    assert given_to(stage, "a") == ["{'gain': 2.0, 'label': 'usual'}"] * 2
    assert given_to(stage, "b") == ["{'gain': 1.0, 'label': 'own'}"] * 2


def test_only_the_detections_of_a_tile_go_down(tmp_path: Path) -> None:
    stage = Stage(tmp_path, order("a"), policy=DECLARED)
    assert stage.keeps_every_promise().figures["delivered"] == 1
    cameras = [event["node"] for event in sorted(stage.all("captured"), key=lambda it: it["step"])]
    assert [stage.all("computed", step=f"ships-{number}")[0]["node"] for number in (0, 1)] == cameras
    down = {it["step"] for it in stage.all("stored") if stage.world.fleet.is_station(it["node"])}
    assert down == {"mosaic"}
