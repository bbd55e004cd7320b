"""On real processes, imaging takes wall time. It must pass within a task, and not between two."""

from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

import pytest

from overfly.imaging.imager import Imager
from tests.simulation.stage import Stage, chain, job


def test_the_bytes_of_a_task_are_made_once_as_it_begins(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, made_s = Stage(tmp_path, chain()), []

    def timed(method: Callable[..., bytes]) -> Callable[..., bytes]:
        def call(*arguments: object, **options: object) -> bytes:
            made_s.append(stage.now_s)
            return method(*arguments, **options)

        return call

    monkeypatch.setattr(Imager, "capture", timed(Imager.capture))
    monkeypatch.setattr(Imager, "compute", timed(Imager.compute))
    stage.until("delivered")
    tasks = [*stage.all("captured"), *stage.all("computed")]
    assert len(tasks) == 3
    assert made_s == pytest.approx([task["start"] for task in tasks], abs=0.5)


def test_a_long_chain_is_booked_with_time_to_write_each_output(tmp_path: Path) -> None:
    steps = [(f"s{i + 1}", "mosaic", f"s{i}") for i in range(12)]
    stage = Stage(tmp_path, job("a", ("s0", "capture"), *steps))
    stage.until("booked")
    gaps_s = [after.start_s - task.end_s for task, after in pairwise(stage.plan("a").tasks[1:])]
    guard_s = stage.world.fleet.settings.step_guard_s
    assert all(guard_s <= gap_s < guard_s + 1 for gap_s in gaps_s[:4])
    assert all(2 * guard_s <= gap_s < 2 * guard_s + 1 for gap_s in gaps_s[4:])
    stage.keeps_every_promise()
