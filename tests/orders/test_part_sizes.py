"""Parts are cut small enough for a satellite's store, and for their products to keep their resolution."""

import pytest
import shapely
from msgspec.structs import replace

from overfly.imaging.extent import empty_pixels
from overfly.imaging.footprints import ground_of
from overfly.imaging.grid import MAX_EMPTY_PIXELS
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet, OpCost
from overfly.model.jobs.job import Job
from overfly.model.jobs.job_format import job_to_json, output_sizes_mb, parse_job
from overfly.orders.geojson import parts_of
from overfly.orders.part_sizes import Sizes, cut_to_size, tile_pixels
from overfly.orders.parts import Cut, cut_into_parts
from overfly.orders.recipes import Terms, job_over
from overfly.orders.resolution import joinable, parts_mb, resolutions_m
from tests.fleets import small
from tests.swarm.fleets import fleet_of


def cut_for(fleet: Fleet, area: shapely.Geometry, tile_mb: float) -> tuple[list[Cut], list[Job]]:
    """Return the parts and their jobs, having checked that those are valid and cover all of the area."""
    usual_m, shapes = resolutions_m(fleet), parts_of(area.__geo_interface__)
    sizes = Sizes(tile_mb, tile_pixels("mosaic", tile_mb, usual_m), parts_mb(fleet, usual_m)["mosaic"])
    cuts = cut_to_size(whole := cut_into_parts(shapes, tile_mb), sizes)
    covered = shapely.union_all([ground_of(tile) for cut in cuts for tile in cut.tiles]).buffer(1e-6)
    assert all(covered.covers(ground_of(tile).buffer(-1e-4)) for cut in whole for tile in cut.tiles)
    assert sum(cut.area_km2 for cut in cuts) == pytest.approx(sum(cut.area_km2 for cut in whole))
    jobs = (job_over(cut.tiles, "mosaic", Terms(tile_mb=tile_mb)) for cut in cuts)
    return cuts, [parse_job(job_to_json(job), fleet) for job in jobs]


@pytest.mark.parametrize(
    "area",
    [
        shapely.box(22, 39, 23, 39.55),
        shapely.Point(179.99, -17),
        shapely.Point(10, 70).buffer(0.2) - shapely.Point(10, 70).buffer(0.1),
        shapely.LineString([(10, 1), (10.3, 1.3)]).buffer(0.002),
    ],
)
@pytest.mark.parametrize(("shape", "tile_mb"), [("tight", 3000), ("tight", 12_000), ("five-sites", 60_000)])
def test_every_part_fits_a_store(area: shapely.Geometry, shape: str, tile_mb: float) -> None:
    fleet = fleet_of(shape)
    for job in cut_for(fleet, area, tile_mb)[1]:
        sizes_mb = output_sizes_mb(job, fleet)
        assert sum(sizes_mb[step.id] for step in job.steps[:-1]) <= fleet.plannable_storage_mb(fleet.names[0])


def test_usual_parts_stay_as_they_are() -> None:
    area = shapely.box(22, 39, 24, 41)
    assert cut_for(small(), area, 3000)[0] == cut_into_parts([area])


def test_no_part_of_a_diagonal_corridor_loses_its_resolution() -> None:
    fleet = replace(small(), settings=replace(small().settings, byte_scale=10))
    _, jobs = cut_for(fleet, shapely.LineString([(10, 1), (11.3, 2.3)]).buffer(0.002), 3000)
    assert max(it.own for job in jobs for it in empty_pixels(job, fleet)) <= MAX_EMPTY_PIXELS


def test_an_area_that_needs_too_many_parts_is_refused() -> None:
    with pytest.raises(InputError, match="resolution_m: is too fine"):
        cut_for(small(), shapely.box(22, 39, 24, 41), 1e6)


def test_only_images_are_joined_since_an_object_on_a_seam_would_count_twice() -> None:
    fleet = fleet_of("ground")
    fleet = replace(fleet, ops={**fleet.ops, "ships": OpCost(40, 0.01, yields="detections")})
    assert joinable(fleet, ["mosaic", "ships"]) == ["mosaic"]
