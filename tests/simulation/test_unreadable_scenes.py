"""A host's copy of a scene cannot be read. That costs the jobs over it, and no node. The user's own file may go."""

from pathlib import Path

import pytest
from rasterio.errors import RasterioIOError

from overfly.ground.estimation.fleet_state import FleetState
from overfly.imaging import imager
from overfly.imaging.imagery import Imagery
from overfly.model.fleets import fleet
from overfly.model.ports import call_next_turn
from overfly.satellite import spool
from tests.imaging.scenes import FARMLAND
from tests.imaging.test_imagery import FOREST, write_scene
from tests.simulation.stage import Stage, chain, job
from tests.swarm import trial
from tests.swarm.fleets import text_of
from tests.swarm.jobs import Json
from tests.weather.files import write_grib


def over_farmland(*steps: tuple[str, ...], **more: object) -> Json:
    over = job("a", ("cap", "capture"), *steps, **more)
    over["steps"][0] |= {"lat": FARMLAND[0], "lon": FARMLAND[1]}
    return over


def over_a_scene(folder: Path, monkeypatch: pytest.MonkeyPatch, over: Json | None = None) -> Stage:
    """The nodes read `own.tif` itself, as if it were their host's copy."""
    scene = write_scene(folder / "own.tif", FOREST, FOREST)
    monkeypatch.setattr(imager, "_surface_of", lambda fleet: Imagery([str(scene)], fleet.epoch))
    stage = Stage(folder, over or over_farmland(), chain("b"))
    stage.until("booked", job="a")
    return stage


def fails_alone(stage: Stage) -> None:
    problems = stage.judge().problems
    assert stage.record("a").reason.startswith("step cap: the scene own.tif cannot be read")
    assert stage.record("b").status == "delivered"
    failures = [event["kind"] for event in stage.all("failure") if "a" in event["jobs"]]
    assert failures.count("operation_failed") == 8
    assert len(stage.all("started")) == len({event["node"] for event in stage.all("started")}) > 0
    # The check knows of no fault that could excuse the job.
    assert [problem for problem in problems if not problem.startswith(("calm:", "promise-5"))] == []


@pytest.mark.parametrize("large_mb", [0, 16])
def test_a_scene_that_has_gone_fails_the_job_over_it_and_is_named(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, large_mb: int
) -> None:
    monkeypatch.setattr(fleet, "LARGE_REAL_MB", large_mb)
    stage = over_a_scene(tmp_path, monkeypatch)
    gone = (tmp_path / "own.tif").rename(tmp_path / "gone")
    stage.until("failed", job="a")
    gone.rename(tmp_path / "own.tif")
    fails_alone(stage)


@pytest.mark.parametrize("large_mb", [0, 16])
def test_a_read_error_that_passes_costs_only_one_attempt(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, large_mb: int
) -> None:
    monkeypatch.setattr(fleet, "LARGE_REAL_MB", large_mb)
    stage = over_a_scene(tmp_path, monkeypatch)
    gone = (tmp_path / "own.tif").rename(tmp_path / "gone")
    stage.until("failure", kind="operation_failed")
    gone.rename(tmp_path / "own.tif")
    problems = stage.judge().problems
    assert stage.record("a").status == "delivered"
    assert [problem for problem in problems if not problem.startswith(("calm:", "promise-5.set-back"))] == []


def test_a_scene_fails_while_a_large_capture_that_has_ended_is_still_being_written(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def cannot_read(*_: object, **__: object) -> None:
        raise RasterioIOError("Read failed")

    monkeypatch.setattr(fleet, "LARGE_REAL_MB", 0)
    monkeypatch.setattr(spool, "call_next_turn", lambda host, work: host.at(host.now() + 30, work))
    stage = over_a_scene(tmp_path, monkeypatch)
    stage.until("captured", job="a")
    monkeypatch.setattr("overfly.imaging.scenes.scene.reproject", cannot_read)
    monkeypatch.setattr(spool, "call_next_turn", call_next_turn)
    fails_alone(stage)


@pytest.mark.parametrize("left", [None, b"II*\0"], ids=["deleted", "written over"])
def test_a_scene_that_has_gone_breaks_no_promise(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, left: bytes | None
) -> None:
    scene = write_scene(tmp_path / "own.tif", FOREST, FOREST)
    monkeypatch.setattr(trial, "text_of", lambda shape: text_of(shape) + 'imagery = "own.tif"\n')
    stage = Stage(tmp_path, over_farmland())
    stage.until("booked", job="a")
    if left:
        scene.write_bytes(left)
    else:
        scene.unlink()
    assert stage.keeps_every_promise().figures["delivered"] == 1
    assert not any(Path(copy).exists() for copy in stage.world.fleet.scenes)


def test_a_grib_file_that_has_gone_breaks_no_promise(tmp_path: Path) -> None:
    grib = write_grib(tmp_path / "own.grib2", {0: 0, 6: 0})
    stage = Stage(tmp_path, over_farmland(), weather=f'dark = false\ngrib = "{grib}"')
    stage.until("booked", job="a")
    grib.unlink()
    assert stage.keeps_every_promise().figures["delivered"] == 1


def test_a_step_that_keeps_failing_to_read_a_scene_is_tried_on_other_satellites(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = over_a_scene(tmp_path, monkeypatch)
    (tmp_path / "own.tif").unlink()
    stage.until("failed", job="a")
    nodes = [event["node"] for event in stage.all("failure", kind="operation_failed")]
    assert len(set(nodes)) == len(nodes) - 1 > 3, "only the first satellite gets a second try"


def test_a_satellite_that_could_not_read_a_scene_is_tried_again_if_there_is_no_other(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = over_a_scene(tmp_path, monkeypatch)
    gone = (tmp_path / "own.tif").rename(tmp_path / "gone")
    node = stage.until("failure", kind="operation_failed")["node"]

    def all_others(state: FleetState) -> frozenset[str]:
        return frozenset(n for n in state.fleet.names if n != node and not state.fleet.is_station(n))

    monkeypatch.setattr(FleetState, "to_avoid", all_others)
    assert stage.until("failure", kind="operation_failed")["node"] == node
    gone.rename(tmp_path / "own.tif")
    stage.until("delivered", job="a")


def test_a_new_leader_knows_of_the_attempts_that_could_not_read_a_scene(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Their satellites forget them. The job would try those again, and use up its repairs."""
    stage = over_a_scene(tmp_path, monkeypatch)
    (tmp_path / "own.tif").unlink()
    nodes = {stage.until("failure", kind="operation_failed")["node"] for _ in range(5)}
    stage.until("replanned", job="a")
    stage.strike("reboot", stage.leader(), *sorted(nodes - stage.plan("a").nodes()), for_s=20)
    assert stage.until("failed", job="a")["reason"].startswith("step cap: the scene own.tif cannot be read")
    assert len(stage.all("failure", kind="operation_failed")) == 8


def test_a_satellite_that_could_not_read_a_scene_is_tried_again_if_all_others_would_be_late(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage = over_a_scene(tmp_path, monkeypatch, over_farmland(("change", "change", "cap"), deadline_s=1200))
    stage.until("captured", job="a")
    gone = (tmp_path / "own.tif").rename(tmp_path / "gone")
    for _ in range(2):
        stage.until("failure", kind="operation_failed")
    gone.rename(tmp_path / "own.tif")
    assert stage.until("delivered", job="a")["wait_s"] < 1200


def test_tiles_that_have_each_failed_once_are_tried_again_there_if_all_others_would_be_late(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    tiles = [(tile, "capture") for tile in "wxyz"]
    mosaic = job("a", *tiles, ("join", "mosaic", *"wxyz"), size_mb=200, deadline_s=1200)
    for step in mosaic["steps"][: len(tiles)]:
        step |= {"lat": FARMLAND[0], "lon": FARMLAND[1]}
    stage = over_a_scene(tmp_path, monkeypatch, mosaic)
    gone = (tmp_path / "own.tif").rename(tmp_path / "gone")
    for _ in tiles:
        stage.until("failure", kind="operation_failed")
    gone.rename(tmp_path / "own.tif")
    assert stage.until("delivered", job="a")["wait_s"] < 1200
