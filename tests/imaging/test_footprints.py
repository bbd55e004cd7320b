"""Every outline that a job may have has a footprint, however little ground its rings enclose."""

import random

import msgspec
import pytest
import shapely
from shapely.geometry import shape

from overfly.imaging.footprints import footprint
from overfly.model.jobs.job import Step
from overfly.model.jobs.job_format import job_for_any_fleet
from overfly.orders.geojson import bbox_of

POINT = [[3.96, 52]] * 3
SPIKED_SQUARE = [[4, 51.98], [4.04, 51.98], [4.06, 51.98], [4.04, 51.98], [4.04, 52.02], [4, 52.02]]


def capture_of(lat: float, lon: float, outline: object) -> Step | None:
    """Return the capture as ground control takes it, or None if it is invalid."""
    capture = {"id": "c", "op": "capture", "lat": lat, "lon": lon, "size_mb": 1, "outline": outline}
    job = job_for_any_fleet({"key": "k", "steps": [capture, {"id": "d", "op": "downlink", "inputs": ["c"]}]})
    return job.steps[0] if job else None


def test_a_ring_that_is_one_point_leaves_the_ground_of_the_others_as_it_is() -> None:
    ground = shape(footprint([capture_of(52, 4, [POINT, SPIKED_SQUARE])]))
    assert ground.equals(shapely.box(4, 51.98, 4.04, 52.02))


@pytest.mark.parametrize("seed", range(4))
def test_any_valid_outlines_have_a_footprint_that_is_an_area(seed: int) -> None:
    """Positions come from a small lattice, so they often coincide or lie on one line."""
    draw, tried = random.Random(seed), 0
    for _ in range(400):
        lat, lon = draw.choice([(52, 4), (0, 180), (-17, -179.98), (89.95, 30)])
        lattice = [
            [(lon + 0.02 * draw.randint(-2, 2) + 180) % 360 - 180, lat + 0.02 * draw.randint(-2, 2)]
            for _ in range(draw.randint(2, 7))
        ]
        outlines = [
            [draw.choices(lattice, k=draw.randint(3, 6)) for _ in range(draw.randint(1, 3))]
            for _ in range(draw.randint(1, 2))
        ]
        if captures := [it for outline in outlines if (it := capture_of(lat, lon, outline))]:
            ground = shape(geometry := footprint(captures))
            assert ground.geom_type.endswith("Polygon") and ground.is_valid and ground.area, outlines
            assert len(bbox_of(msgspec.json.encode(geometry).decode())) == 4
            tried += 1
    assert tried > 200
