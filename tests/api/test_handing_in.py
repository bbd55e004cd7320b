"""The way of an operator's file from the client to ground control: how large it may be, and which files it may name."""

import asyncio
import shutil
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from fastapi import Request
from msgspec.structs import replace
from starlette.exceptions import HTTPException

from overfly.api.guards.limits import replaying, whole_body
from overfly.api.guards.waiting import IS_WAITING
from overfly.api.operations.orbits import orbit_routes
from overfly.client import Client
from overfly.imaging.named_files import named_files
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.errors import InputError
from overfly.model.fleets.almanac import OrbitsChanged
from overfly.model.fleets.file_description import OF_NAMED_FILES, FileDescription
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.fleets.new_orbits import ORBITS
from overfly.model.future import Future
from overfly.model.jobs.job import Answer
from overfly.workloads.changes import changes_to_play
from overfly.workloads.lines import write_timed
from tests.imaging.test_imagery import write_scene
from tests.new_orbits import omm_text, write_changing_fleet
from tests.swarm.fleets import text_of

FILES = {"overfly.imagery": "scenes/a-2026-06-30.tif", "weather.grib": "cloud.grib2"}


@pytest.fixture
def running(tmp_path: Path) -> Path:
    """The running fleet's file. Nothing here looks into the weather file that it names."""
    (tmp_path / "first" / "scenes").mkdir(parents=True)
    write_scene(tmp_path / "first" / FILES["overfly.imagery"], (1, 2, 3, 4), (4, 3, 2, 1))
    (tmp_path / "first" / FILES["weather.grib"]).write_text("cloud")
    text = text_of("sparse").replace("[overfly]", '[overfly]\nimagery = "scenes"')
    (path := tmp_path / "first" / "fleet.toml").write_text(text + '\n[weather]\ngrib = "cloud.grib2"\n')
    return path


def hand_in(file: Path, running: Path, **other: object) -> tuple[int, str]:
    """Return the status and the reason that a site answers with, if ground control takes whatever reaches it."""
    client, taken = Mock(), Future[Answer]()
    (Client.change_fleet if file.suffix == ".toml" else Client.update_orbits)(client, file)
    body, fleet = (
        msgspec.json.encode(replace(client._hand_in.call_args.args[0], **other)),
        load_fleet(running),
    )
    taken.resolve(Answer(201, body=msgspec.json.encode(OrbitsChanged(2, 0, (), ()))))
    service = Mock(now_s=0, change_orbits=Mock(return_value=taken))
    routes = orbit_routes(service, Mock(fleet=fleet), FileDescription(named_files(fleet))).routes
    endpoint = next(route.endpoint for route in routes if "POST" in route.methods)
    scope = {"type": "http", "path": ORBITS, "headers": [], "holder": FIRST_OPERATOR, IS_WAITING: Mock()}
    if asyncio.run(whole_body(scope, replaying(body, AsyncMock()), AsyncMock())) is None:
        return 413, ""
    try:
        return asyncio.run(endpoint(Request(scope, replaying(body, AsyncMock())))).status_code, ""
    except HTTPException as error:
        return error.status_code, error.detail


@pytest.mark.parametrize(("size_bytes", "status"), [(4_000_000, 201), (4_200_000, 413)])
def test_the_limit_on_a_file_counts_its_own_bytes(running: Path, size_bytes: int, status: int) -> None:
    """A line break, like a quote, takes two bytes in the request."""
    write_changing_fleet(running.parent, running.read_text(), ())
    text = omm_text(load_fleet(running).satellites)
    (file := running.with_name("fresh.json")).write_text(text.ljust(size_bytes, "\n"))
    assert hand_in(file, running)[0] == status


@pytest.mark.parametrize("key", FILES)
def test_a_fleet_file_may_name_copies_of_the_fleets_files_but_no_others(running: Path, key: str) -> None:
    new = shutil.copytree(running.parent, running.parent.with_name("second")) / running.name
    write_timed(changes := new.with_name("changes.jsonl"), [{"at": 10, "from": 20, "fleet": new.name}])
    new.write_text("orbits_ahead_s = 1\n" + running.read_text())
    assert hand_in(new, running) == (201, "")
    assert len(changes_to_play(changes, load_fleet(running))) == 1

    (new.parent / FILES[key]).write_text("other")
    status, reason = hand_in(new, running)
    assert status == 422 and f"`{key}` names other data" in reason
    with pytest.raises(InputError, match=f"`{key}` names other data"):
        changes_to_play(changes, load_fleet(running))


@pytest.mark.parametrize("is_triggered", [True, False])
def test_a_fleet_file_whose_scene_has_another_sidecar_is_refused(running: Path, is_triggered: bool) -> None:
    new = shutil.copytree(running.parent, running.parent.with_name("second")) / running.name
    changed = new.parent / (FILES["overfly.imagery"] + ".aux.xml" * is_triggered)
    changed.write_text("<PAMDataset><GeoTransform>10, 1, 0, 20, 0, -1</GeoTransform></PAMDataset>")
    status, _ = hand_in(new, running)
    assert status == 422


@pytest.mark.parametrize("key", OF_NAMED_FILES)
def test_a_fleet_file_is_refused_without_the_checksum_of_any_file_that_it_names(
    running: Path, key: str
) -> None:
    checksums = {name: text for name, text in named_files(load_fleet(running)).items() if name != key}
    status, reason = hand_in(running, running, checksums=checksums)
    assert status == 422 and f"`checksums` lacks `{key}`" in reason
