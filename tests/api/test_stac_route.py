"""A product's STAC item stays as it was when the fleet changes."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import httpx
from fastapi import FastAPI
from msgspec.structs import replace
from starlette.types import Receive, Scope, Send

from overfly.api.products import product_routes
from overfly.imaging.imager import Imager
from overfly.imaging.raster import Shot
from overfly.model.future import spawn
from overfly.model.job import Answer, Delivery, JobRecord
from overfly.model.principal import FIRST_OPERATOR
from tests.fleets import small
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk


def test_the_platform_keeps_its_title_once_the_fleet_file_has_left_its_satellite_out() -> None:
    shot = Shot("b-007", 38, 23.6, 700, 41.5, -20)
    product = Imager(fleet := small()).capture(shot, 3000, product=True)
    delivery = Delivery("cap", {"cap": 1}, "0" * 64, 3000)
    record = JobRecord("a", "delivered", "f", "routine", 0, 10800, 3000, ended_s=3010, delivery=delivery)
    history = SimpleNamespace(tasks=[SimpleNamespace(node=shot.satellite, title="SAT-206")])
    service = SimpleNamespace(
        fleet=replace(fleet, satellites=tuple(it for it in fleet.satellites if it.name != shot.satellite)),
        fleet_at=lambda _: service.fleet,
        product=lambda *_: spawn(AsyncMock(return_value=Answer(200, record))()),
        history=lambda *_: spawn(AsyncMock(return_value=history)()),
        part=AsyncMock(return_value=product),
    )
    assert properties_at(service, "a")["platform"] == "SAT-206"


def test_a_capture_keeps_its_end_once_the_cameras_have_been_refitted(tmp_path: Path) -> None:
    refit = Shift(9000, 9300, {}, variant={"satellites": ["*"], "capture_s": 60})
    stage = Stage(tmp_path, chain(), shifts=[refit])
    stage.until("delivered")
    real = stage.world.machines[stage.leader()].core.service
    found = at_desk(stage, stage.leader(), "product", "a", FIRST_OPERATOR)
    service = SimpleNamespace(
        fleet=real.fleet,
        fleet_at=real.fleet_at,
        product=lambda *_: spawn(AsyncMock(return_value=found)()),
        part=AsyncMock(return_value=stage.ask(stage.leader(), "product", "a").body),
    )
    before = properties_at(service, "a")
    stage.run(10_000)
    assert real.fleet.capabilities[real.fleet.names[0]].camera.capture_s == 60
    assert properties_at(service, "a") == before


def properties_at(service: object, key: str) -> dict[str, object]:
    (app := FastAPI()).include_router(product_routes(service))  # type: ignore[arg-type]

    async def as_operator(scope: Scope, receive: Receive, send: Send) -> None:
        await app({**scope, "holder": FIRST_OPERATOR}, receive, send)

    client = httpx.AsyncClient(transport=httpx.ASGITransport(as_operator), base_url="http://site")
    return dict(asyncio.run(client.get(f"/v1/jobs/{key}/stac")).json()["properties"])
