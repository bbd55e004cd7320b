"""On real processes, imaging takes wall time. It must pass within a task, and not between two."""

from collections.abc import Callable
from pathlib import Path

import pytest

from overfly.imaging.imager import Imager
from tests.simulation.stage import Stage, chain


def test_the_bytes_of_a_task_are_made_once_as_it_begins(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    stage, made_s = Stage(tmp_path, chain()), []

    def timed(method: Callable[..., bytes]) -> Callable[..., bytes]:
        def call(*arguments: object, product: bool) -> bytes:
            made_s.append(stage.now_s)
            return method(*arguments, product=product)

        return call

    monkeypatch.setattr(Imager, "capture", timed(Imager.capture))
    monkeypatch.setattr(Imager, "compute", timed(Imager.compute))
    stage.until("delivered")
    tasks = [*stage.all("captured"), *stage.all("computed")]
    assert len(tasks) == 3
    assert made_s == pytest.approx([task["start"] for task in tasks], abs=0.5)
