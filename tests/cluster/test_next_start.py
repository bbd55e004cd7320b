"""A fleet of `overfly up` takes a new operation and other nodes at a stop, and keeps its products and its orbits."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from overfly.client import Client
from overfly.model.fleets.element_file import omm_json
from overfly.model.fleets.fleet_file import load_fleet
from tests.cluster.fleets import PATIENCE_WALL_S, events, eventually, three_site_fleet
from tests.cluster.hosts import command
from tests.cluster.test_up import refusal, up
from tests.fleets import JOB
from tests.new_orbits import write_changing_fleet
from tests.plug_ins import install


def test_a_new_operation_takes_a_stop_and_a_command(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PYTHONPATH", install(tmp_path, ["waits"]))
    (tmp_path / "go").touch()
    first, _ = write_changing_fleet(tmp_path, three_site_fleet(tmp_path).read_text(), ())
    data, fleet = tmp_path / "data", load_fleet(first)
    moved = replace(fleet.satellites[0], mean_anomaly_deg=0.01)
    (tmp_path / "moved.json").write_bytes(omm_json([moved]))
    with up(first, data) as before, Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator:
        operator.update_orbits(tmp_path / "moved.json")
        operator.submit(JOB)
        product = before.product(JOB["key"])
        before.launcher.terminate()
        assert before.launcher.wait(PATIENCE_WALL_S) == 0

    text = first.read_text().replace('"mingenew"', '"perth"')
    (second := tmp_path / "second.toml").write_text(
        f"{text}\n[op.waits]\nmb_per_s = 50\noutput_ratio = 0.9\n"
    )
    assert f"overfly fleet change {second} --at-next-start --data {data}" in refusal(second, data)
    command("fleet", "change", second, "--at-next-start", "--data", data)
    with up(second, data) as after, Client.from_folder(data, retry_for_s=PATIENCE_WALL_S) as operator:
        steps = [step | {"op": "waits"} if step["op"] == "orthorectify" else step for step in JOB["steps"]]
        assert steps != JOB["steps"]
        operator.submit(JOB | {"key": "new", "steps": steps})
        assert after.product("new") and after.product(JOB["key"]) == product
        assert any(event["node"] == "perth" for event in events(data, "started"))
        assert eventually(lambda: operator.fleet_versions().versions)[0].satellites == 1
    assert "--at-next-start" in refusal(first, data)
