"""The routes from which a backup is read."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import httpx
import pytest
from fastapi import FastAPI

from overfly.api.guards.access import OPERATORS_ONLY
from overfly.api.operations.backups import _snapshot, backup_routes
from overfly.ground.records.schema import PAUSE
from overfly.model import codec
from overfly.model.calls.audit_log import Act, records_of
from overfly.model.calls.principal import TOKENS, Principal
from overfly.model.errors import Unavailable
from overfly.model.future import Future, spawn
from overfly.model.operations.pause import Pause
from overfly.runtime.migrations.tokens import token_upgrade
from tests.new_orbits import Shift
from tests.simulation.stage import Stage, chain
from tests.simulation.test_outages import answer
from tests.swarm.removing import with_settings


@pytest.mark.parametrize("path", ["/v1/backup", "/v1/backup/segments/1", "/v1/backup/digests/1"])
def test_a_read_that_fails_later_is_a_503_and_does_not_reach_the_driver(path: str) -> None:
    read: Future[None] = Future()

    async def scenario() -> int:
        asked = asyncio.Event()

        def start_read(*_: object) -> Future[None]:
            asked.set()
            return read

        records = SimpleNamespace(get=start_read, changed=start_read)
        site: Any = SimpleNamespace(host=SimpleNamespace(records=records))
        app = FastAPI()
        app.include_router(backup_routes(site))
        app.dependency_overrides[OPERATORS_ONLY.dependency] = lambda: None
        async with httpx.AsyncClient(transport=httpx.ASGITransport(app), base_url="http://site") as client:
            request = asyncio.create_task(client.get(path))
            await asked.wait()
            read.fail(Unavailable("no majority"))
            return (await request).status_code

    assert asyncio.run(asyncio.wait_for(scenario(), 60)) == 503


def test_a_snapshot_shows_one_moment_while_admission_is_paused_and_resumed(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain())
    stage.run(300)
    site, seen = stage.world.machines[stage.leader()].core, set[bool]()

    async def toggle() -> None:
        for number in range(1, 200):
            entry = records_of(
                [Act(0, "ada", "admission_paused" if number % 2 else "admission_resumed").numbered(number)]
            )
            pause = {PAUSE: codec.encode(Pause("ada", 0, "a test"))}
            await site.host.records.commit({}, *((entry | pause, ()) if number % 2 else (entry, [PAUSE])))

    async def look() -> None:
        while not toggling.done:
            snapshot = await _snapshot(site, "")
            assert (snapshot.pause is not None) == snapshot.trail["operations"] % 2
            seen.add(snapshot.pause is not None)

    toggling = spawn(toggle())
    looking = spawn(look())
    stage.run(3000)
    assert looking.done and seen == {True, False}


def test_a_snapshot_has_the_tokens_of_an_old_table_that_no_site_has_read_yet(tmp_path: Path) -> None:
    stage, ada = Stage(tmp_path, chain()), Principal("ada", "analyst")
    stage.run(300)
    stage.world.cluster.commit({}, {TOKENS: codec.encode({bytes(32): ada})}, ())
    site = stage.world.machines[stage.leader()].core
    assert [it.holder for it in answer(stage, spawn(_snapshot(site, "", token_upgrade))).tokens] == [ada]


def test_a_snapshot_tells_which_ipn_numbers_have_been_given_out(tmp_path: Path) -> None:
    with with_settings("first_ipn = 100"):
        stage = Stage(tmp_path, chain())
        stage.run(300)
    site = stage.world.machines[stage.leader()].core
    numbering = answer(stage, spawn(_snapshot(site, ""))).numbering
    assert (numbering.first, numbering.names) == (100, site.fleet.names)


def test_a_satellite_that_has_joined_comes_last_in_a_snapshot_s_numbering(tmp_path: Path) -> None:
    with with_settings("first_ipn = 100"):
        stage = Stage(tmp_path, chain(), shifts=[Shift(100, 400, {}, joining={"0": 60})])
        stage.run(600)
    site = stage.world.machines[stage.leader()].core
    numbering = answer(stage, spawn(_snapshot(site, ""))).numbering
    assert numbering.names == (*site.fleet.first.names, site.fleet.satellites[-1].name)
