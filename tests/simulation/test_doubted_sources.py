"""A source's camera reboots seconds after it has passed on its last piece, so the outage may or may not have hit it."""

from pathlib import Path

import pytest

from tests.simulation.reading import reader
from tests.simulation.stage import Stage, chain


def staged(folder: Path, shape: str, lon: float) -> Stage:
    jobs = chain("west", lon=lon, deadline_s=6 * 3600), reader("west", op="orthorectify", deadline_s=7 * 3600)
    return Stage(folder, *jobs, shape=shape, gap_s=10)


def struck(folder: Path, shape: str, lon: float, after_s: float, for_s: float) -> Stage:
    """Reboot the camera `after_s` after the last piece has left it in a run without faults."""
    calm = staged(folder / "calm", shape, lon)
    calm.until("delivered", job="west")
    camera = calm.all("captured")[0]["node"]
    stage = staged(folder / "struck", shape, lon)
    stage.run(max(it["t"] for it in calm.all("stored", **{"from": camera})) + after_s)
    stage.strike("reboot", camera, for_s=for_s)
    return stage


@pytest.mark.parametrize("for_s", [30, 400])
@pytest.mark.parametrize(("shape", "lon"), [("ground-slow-lines", -140), ("ground-outpost", -60)])
def test_a_source_and_its_reader_keep_their_plans(
    tmp_path: Path, shape: str, lon: float, for_s: float
) -> None:
    stage = struck(tmp_path, shape, lon, 5, for_s)
    stage.keeps_every_promise()
    assert stage.all("replanned") == [] and not any(it["jobs"] for it in stage.all("failure"))


def test_a_source_whose_last_piece_was_cut_off_is_repaired_and_named(tmp_path: Path) -> None:
    stage = struck(tmp_path, "ground-slow-lines", -140, -2, 4 * 3600)
    stage.keeps_every_promise()
    assert stage.all("failure", kind="plan_broken", jobs=["west"])
    assert stage.record("joined").ended_s < 3600
