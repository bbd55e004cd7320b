"""A product's STAC item stays as it was when the fleet changes."""

import asyncio
from datetime import datetime
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

import httpx
import pytest
from fastapi import FastAPI
from msgspec.structs import replace
from starlette.types import Receive, Scope, Send

from overfly.api.products.items import product_routes
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.fleets.fleet import Fleet
from overfly.model.future import spawn
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.simulation.test_archive import at_desk


def service_of(stage: Stage, fleet: Fleet) -> SimpleNamespace:
    """Return a service that has `fleet`, and answers about job "a" as the stage's leader does now."""
    found, history = (at_desk(stage, stage.leader(), call, "a") for call in ("describe", "history"))
    return SimpleNamespace(
        fleet=fleet,
        describe=lambda *_: spawn(AsyncMock(return_value=found)()),
        history=lambda *_: spawn(AsyncMock(return_value=history)()),
    )


def test_the_platform_keeps_its_title_once_the_fleet_file_has_left_its_satellite_out(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.until("delivered")
    fleet, history = stage.world.fleet, at_desk(stage, stage.leader(), "history", "a")
    history = replace(history, tasks=tuple(replace(task, title="SAT-206") for task in history.tasks))
    used = {task.node for task in history.tasks}
    service = service_of(
        stage, replace(fleet, satellites=tuple(it for it in fleet.satellites if it.name not in used))
    )
    service.history = lambda *_: spawn(AsyncMock(return_value=history)())
    assert properties_at(service, "a")["platform"] == "SAT-206"


@pytest.mark.parametrize("refit_s", [(9000, 9300), (0, 9300)], ids=["later", "announced before the job"])
def test_a_capture_keeps_its_end_whatever_becomes_of_the_cameras(
    tmp_path: Path, refit_s: tuple[int, int]
) -> None:
    refit = Shift(*refit_s, {}, variant={"satellites": ["*"], "capture_s": 60})
    stage = Stage(tmp_path, chain(), shifts=[refit])
    stage.until("delivered")
    real, first = stage.world.machines[stage.leader()].core.service, stage.world.fleet.first
    before = properties_at(service_of(stage, real.fleet), "a")
    start, end = (datetime.fromisoformat(str(before[f"{edge}_datetime"])) for edge in ("start", "end"))
    assert (end - start).total_seconds() == first.satellite.capture_s
    stage.run(10_000)
    assert real.fleet.capabilities[real.fleet.names[0]].camera.capture_s == 60
    after_a_stop = replace(first, satellite=replace(first.satellite, capture_s=45))
    for fleet in (real.fleet, after_a_stop):
        assert properties_at(service_of(stage, fleet), "a") == before


def properties_at(service: object, key: str) -> dict[str, object]:
    (app := FastAPI()).include_router(product_routes(service))  # type: ignore[arg-type]

    async def as_operator(scope: Scope, receive: Receive, send: Send) -> None:
        await app({**scope, "holder": FIRST_OPERATOR}, receive, send)

    client = httpx.AsyncClient(transport=httpx.ASGITransport(as_operator), base_url="http://site")
    return dict(asyncio.run(client.get(f"/v1/jobs/{key}/stac")).json()["properties"])
