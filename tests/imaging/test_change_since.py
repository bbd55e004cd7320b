"""A `change` since a product marks what that product did not show, and nothing that it did."""

import random
from pathlib import Path

import pytest

from overfly.imaging.product import describe
from overfly.model.errors import InputError
from overfly.model.jobs.history import JobHistory, PlacedStep
from overfly.model.jobs.job import Job, JobRecord
from overfly.orders.baselines import tiles_in
from overfly.orders.recipes import Terms, job_over
from tests.imaging.test_change import all_over, box, fleet_with, marks, opened, ordered, product_of
from tests.imaging.test_imagery import DAY_S, FELLED, FOREST


def history_of(job: Job, *times_s: float) -> JobHistory:
    """Return the history of a recipe's job, whose tiles were captured at these times."""
    tasks = (PlacedStep(f"cap{n}", 0, "capture", "a", it, it, 1, None) for n, it in enumerate(times_s))
    return JobHistory(JobRecord(job.key, "delivered", "", "routine", 0, 0, 0), job, (), tuple(tasks), ())


@pytest.mark.parametrize("tile_mb", [3000, 20_000])
def test_a_felling_between_the_captures_of_a_mosaic_is_marked_only_where_that_had_forest(
    tmp_path: Path, tile_mb: float
) -> None:
    fleet = fleet_with(tmp_path, on_2026_06_01=all_over(FOREST), on_2027_01_05=all_over(FELLED))
    tiles, draw, terms = box(10, 1, 10.3, 1.1), random.Random(0), Terms(tile_mb=tile_mb)
    product = product_of(fleet, mosaic := job_over(tiles, "mosaic", terms), DAY_S - 10, draw)
    history = history_of(mosaic, *sorted(shot.time_s for shot in describe(product).shots))
    result, earlier = ordered(fleet, tiles, terms.since(tiles_in(history)), 3 * DAY_S, draw), opened(product)
    red, infrared = earlier.pixels[earlier.grid.height // 2, :, ::3].T.astype(int)
    had_forest = infrared > 3 * red
    border = earlier.grid.lon + had_forest.sum() * earlier.grid.lon_per_column
    column = round((border - result.grid.lon) / result.grid.lon_per_column)
    assert 0.4 < had_forest.mean() < 0.6 and result.has_data.mean() > 0.95
    assert marks(result)[:, : column - 1].all() and not marks(result)[:, column + 1 :].any()


def test_a_field_has_the_time_of_the_tile_that_it_lies_in_and_is_refused_on_their_border() -> None:
    terms = Terms().since(tiles_in(history_of(job_over(box(10, 1, 10.3, 1.1), "mosaic", Terms()), 10, 500)))
    fields = box(10.02, 1, 10.1, 1.05), box(10.2, 1, 10.25, 1.05)
    assert [job_over(it, "change", terms).steps[0].baseline_s for it in fields] == [10, 500]
    with pytest.raises(InputError, match="490 s apart"):
        job_over(box(10.1, 1, 10.2, 1.05), "change", terms)
