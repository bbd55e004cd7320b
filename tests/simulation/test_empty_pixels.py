"""A job of a few megabytes cannot make a host go over gigabytes of empty pixels between its tiles."""

from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from overfly.ground.sequencer.admission.unservable import refusal_unplanned
from overfly.imaging import change, operations
from overfly.imaging.camera import photograph
from overfly.imaging.grid import MIN_PIXELS, Grid
from overfly.imaging.raster import Raster, Shot, Words, blank
from overfly.imaging.terrain import Terrain
from overfly.imaging.warp import resample
from overfly.model.jobs.job_format import parse_job
from tests.fleets import small
from tests.simulation.reading import Reading, reader
from tests.simulation.stage import Stage, chain, job
from tests.swarm.jobs import Json


def between_specks(*steps: tuple[str, ...], side: float = 0.0002) -> Json:
    """Its two captures are 20 m across and 300 km apart, so each step that joins them has the most empty pixels."""
    made = job("a", ("p", "capture"), ("q", "capture"), *steps, size_mb=100)
    for step, (lon, lat) in zip(made["steps"], ((20, 10), (22, 12)), strict=False):
        step |= {"lat": lat, "lon": lon, "outline": [[[lon, lat], [lon + side, lat], [lon, lat + side]]]}
    return made | {"deadline_s": 40_000}


@pytest.mark.parametrize(("mosaics", "code"), [(1, 201), (12, 409)])
def test_a_job_may_join_far_tiles_only_a_few_times(tmp_path: Path, mosaics: int, code: int) -> None:
    names = [f"m{number}" for number in range(mosaics)]
    joins = ((name, "mosaic", "p", "q") for name in names)
    asked = between_specks(*joins, ("last", "change", *names), side=0.00125)  # Each has just under the most.
    stage = Stage(tmp_path, chain("other"))
    stage.until("booked")
    answer = stage.ask(stage.leader(), "submit", "a", asked)
    assert (answer.code, "empty pixels" in (answer.reason or "")) == (code, code == 409)


def test_a_job_that_would_lose_its_resolution_is_refused(tmp_path: Path) -> None:
    stage = Stage(tmp_path, chain("other"))
    stage.until("booked")
    answer = stage.ask(stage.leader(), "submit", "a", between_specks(("m", "mosaic", "p", "q"), side=0.001))
    assert answer.code == 409 and "'m' would lose its resolution" in (answer.reason or "")


def test_the_empty_pixels_that_a_step_reads_count_though_its_own_output_has_none(tmp_path: Path) -> None:
    """With a third capture on another continent, a step makes only a coarse overview."""
    names = [f"x{number}" for number in range(12)]
    readers = ((name, "mosaic", "m", "far") for name in names)
    asked = between_specks(
        ("far", "capture"), ("m", "mosaic", "p", "q"), *readers, ("last", "mosaic", *names)
    )
    asked["steps"][2] |= {"lat": 10, "lon": 60}
    stage = Stage(tmp_path, chain("other"))
    stage.until("booked")
    answer = stage.ask(stage.leader(), "submit", "a", asked)
    assert answer.code == 409 and "empty pixels" in (answer.reason or "")


def test_a_mask_of_many_inputs_does_not_draw_each_at_the_size_of_all(monkeypatch: pytest.MonkeyPatch) -> None:
    shots = (Shot("a-000", 10 + tile // 20 * 0.18, 20 + tile % 20 * 0.18, 0, 30, 50) for tile in range(200))
    captures, drawn = [photograph(Terrain(), shot, MIN_PIXELS) for shot in shots], []

    def counted(source: Raster, grid: Grid) -> Words:
        drawn.append(grid.width * grid.height)
        return resample(source, grid)

    monkeypatch.setattr(operations, "resample", counted)
    operations.cloud_mask(captures, operations.Context(pixels := len(captures) * MIN_PIXELS, Terrain()))
    assert sum(drawn) < 40 * pixels


def test_the_leader_does_other_work_while_it_counts_for_a_large_job() -> None:
    names = [f"m{number}" for number in range(400)]
    asked = between_specks(*((name, "mosaic", "p", "q") for name in names), ("last", "mosaic", *names))
    turns: list[Callable[[], None]] = []
    clock = SimpleNamespace(speed=1, now=lambda: 0.0, at=lambda _, resume: turns.append(resume))
    counting = refusal_unplanned(parse_job(asked, small()), small(), 0, clock)
    with pytest.raises(StopIteration) as ended:
        while True:
            counting.send(None)
            turns[-1]()
    assert len(turns) > 5 and "empty pixels" in ended.value.value.reason


def test_a_change_of_many_tiles_does_not_go_over_all_of_them_for_each(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    shots = [Shot("a-000", 10 + tile // 20 * 0.18, 20 + tile % 20 * 0.18, 0, 30, 50) for tile in range(100)]
    captures = [replace(photograph(Terrain(), shot, MIN_PIXELS), shots=(shot,)) for shot in shots]
    compared: list[int] = []

    class Counted(np.ndarray):
        def __ne__(self, other: object) -> np.ndarray:
            compared.append(self.size)
            return np.asarray(self) != other

    monkeypatch.setattr(change, "blank", lambda grid: blank(grid).view(Counted))
    change.change(captures, operations.Context(pixels := len(captures) * MIN_PIXELS, Terrain()))
    assert pixels < sum(compared) < 10 * pixels


@pytest.mark.parametrize(("products", "code"), [(1, 201), (18, 409)])
def test_the_empty_pixels_of_other_jobs_products_count(tmp_path: Path, products: int, code: int) -> None:
    stage = Reading(tmp_path, between_specks(("m", "mosaic", "p", "q"), side=0.00125))
    stage.until("booked", job="a")
    asked = reader(*(f"in{number}" for number in range(products)), deadline_s=80_000)
    for step in asked["steps"][:products]:
        step["job"] = "a"
    answer = stage.ask(stage.leader(), "submit", "joined", asked)
    assert (answer.code, "empty pixels" in (answer.reason or "")) == (code, code == 409)
