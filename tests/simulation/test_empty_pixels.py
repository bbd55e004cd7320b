"""A job of a few megabytes cannot make a host go over gigabytes of empty pixels between its tiles."""

from pathlib import Path

import pytest

from tests.simulation.stage import Stage, chain, job
from tests.swarm.jobs import Json


def between_specks(*steps: tuple[str, ...]) -> Json:
    """Its two captures are 20 m across and 300 km apart, so each step that joins them has the most empty pixels."""
    made = job("a", ("p", "capture"), ("q", "capture"), *steps, size_mb=100)
    for step, (lon, lat) in zip(made["steps"], ((20, 10), (22, 12)), strict=False):
        step |= {"lat": lat, "lon": lon, "outline": [[[lon, lat], [lon + 0.0002, lat], [lon, lat + 0.0002]]]}
    return made | {"deadline_s": 40_000}


@pytest.mark.parametrize(("mosaics", "code"), [(1, 201), (12, 409)])
def test_a_job_may_join_far_tiles_only_a_few_times(tmp_path: Path, mosaics: int, code: int) -> None:
    names = [f"m{number}" for number in range(mosaics)]
    asked = between_specks(*((name, "mosaic", "p", "q") for name in names), ("last", "change", *names))
    stage = Stage(tmp_path, chain("other"))
    stage.until("booked")
    answer = stage.ask(stage.leader(), "submit", "a", asked)
    assert (answer.code, "empty pixels" in (answer.reason or "")) == (code, code == 409)
