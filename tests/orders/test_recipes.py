import pytest
import shapely

from overfly.model.jobs.job_format import job_to_json, parse_job
from overfly.orders.areas import MAX_TILES, tiles_of
from overfly.orders.recipes import RECIPES, Terms, recipe_of, write_job
from tests.fleets import small


@pytest.mark.parametrize("recipe", RECIPES)
@pytest.mark.parametrize(("side_deg", "count"), [(0.1, 1), (1.4, MAX_TILES)])
def test_a_recipe_writes_a_valid_job_on_the_terms_given(recipe, side_deg, count):
    area = shapely.geometry.mapping(shapely.box(0, 0, side_deg, side_deg))
    terms = Terms(priority="urgent", deadline_s=5000, not_before_s=60, min_sun_elevation_deg=10, tile_mb=200)
    job = parse_job(job_to_json(write_job(recipe, area, terms)), small())
    assert (recipe_of(job), job.priority, job.deadline_s, job.not_before_s) == (recipe, "urgent", 5000, 60)
    captures = [
        (s.lat, s.lon, s.outline, s.size_mb, s.min_sun_elevation_deg) for s in job.steps if s.op == "capture"
    ]
    assert (
        captures == [(*tile, pytest.approx(200 * tile.share), 10) for tile in tiles_of(area)]
        and len(captures) == count
    )
    assert {step.op for step in job.steps} == RECIPES[recipe].ops | {"capture", "downlink"}


def test_an_order_waits_for_daylight_unless_told_otherwise():
    area = {"type": "Point", "coordinates": [4, 52]}
    usual, hasty = (
        write_job("mosaic", area, t) for t in (Terms(), Terms(start="now", min_sun_elevation_deg=None))
    )
    assert (usual.start, usual.steps[0].min_sun_elevation_deg) == ("when_possible", 10)
    assert (hasty.start, hasty.steps[0].min_sun_elevation_deg) == ("now", None)
