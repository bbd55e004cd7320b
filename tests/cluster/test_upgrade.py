"""The stored examples of earlier formats are started, and so are the fleets that their backups restore."""

from pathlib import Path
from typing import Any

import msgspec
import pytest

from overfly.client import Client
from overfly.model.errors import OverflyError
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, overfly
from tests.cluster.hosts import command
from tests.migrations.make_examples import job
from tests.migrations.stored import FORMATS, unpack

UNDER_WAY = ("under-way", "accepted")


def as_json(value: object) -> Any:
    return msgspec.json.decode(msgspec.json.encode(value))


def assert_same_past(client: Client, expected: dict[str, Any]) -> None:
    """Check the jobs that had ended, their products, the outages, and the trail up to the backup."""
    for old in (old for old in expected["jobs"] if old["key"] not in UNDER_WAY):
        assert as_json(client.status(old["key"])).items() >= old.items()
        assert client.history(old["key"]).job.key == old["key"]
        if "delivery" in old:
            assert client.product(old["key"])  # The client checks it against its checksum.
    assert as_json(client.outages().outages) == expected["outages"]
    assert as_json(list(client.trail()))[-3:] == expected["trail"][-3:]


@pytest.mark.parametrize("number", FORMATS)
def test_a_fleet_that_was_killed_with_jobs_under_way_goes_on_after_the_upgrade(
    tmp_path: Path, number: int
) -> None:
    expected, data = unpack(number, "up", tmp_path), tmp_path / "data"
    (data / "endpoints.json").unlink()
    with overfly("up", "--fleet", tmp_path / "fleet.toml", "--data", data, "--speed", 200) as launcher:
        eventually((data / "endpoints.json").exists, launcher)
        client = Client.from_folder(data, retry_for_s=PATIENCE_WALL_S)
        assert {record.key for record in client.jobs()} == {old["key"] for old in expected["jobs"]}
        assert_same_past(client, expected)
        assert as_json(list(client.trail())) == expected["trail"]
        assert client.submit(job("delivered", 8)).status == "delivered"
        with pytest.raises(OverflyError, match="for the upgrade"):
            client.submit(job("new", 16))
        client.resume_admission()
        analyst = Client.from_folder(data, token=expected["token"], retry_for_s=PATIENCE_WALL_S)
        assert analyst.submit(job("new", 16)).owner == "ada"
        for key in (*UNDER_WAY, "new"):
            assert client.wait(key).status == "delivered" and client.product(key)
        assert 1 in (client.status("under-way").delivery.attempts[f"cap{tile}"] for tile in range(2))
    assert not {event["kind"] for event in events(data, "failure")} & {"damaged", "corrupt", "crash"}


@pytest.mark.parametrize("number", FORMATS)
def test_a_backup_of_an_earlier_format_is_restored(tmp_path: Path, number: int) -> None:
    expected, data, fleet = unpack(number, "up", tmp_path), tmp_path / "restored", tmp_path / "fleet.toml"
    lost = "--events", tmp_path / "data", "--keep-token", "ada"
    command("restore", tmp_path / "backup", "--data", data, "--fleet", fleet, *lost)
    with overfly("up", "--fleet", fleet, "--data", data, "--speed", 200) as launcher:
        eventually((data / "endpoints.json").exists, launcher)
        client = Client.from_folder(data, retry_for_s=PATIENCE_WALL_S)
        assert_same_past(client, expected)
        assert [holder.name for holder in client.token_holders()] == ["ada"]
        assert {client.status(key).status for key in UNDER_WAY} == {"failed"}
