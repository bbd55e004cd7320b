"""Generates the demand that an operator has beside single orders: batches, standing orders, disasters and daylight.

Each kind crowds one region, or one time of day. Its jobs have keys of their own, so kinds can be `combined`.
"""

import math
import random
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from overfly.model.errors import InputError
from overfly.model.jobs.job import CAPTURE
from overfly.model.jobs.job_format import DAYLIGHT_DEG
from overfly.workloads.generate import TILE_DEG, Place, grid_steps
from overfly.workloads.workload import Submission

KM_PER_DEG = 111.2
MAX_LAT_DEG = 85
MAX_JOBS = 1_000_000
BATCH_JOBS_PER_S = 5
"""How quickly a customer's script submits a batch."""


class Demand(NamedTuple):
    """What all kinds share. The region is a square, and the jobs' keys are `name`, a hyphen and a number."""

    name: str
    jobs: int
    centre: Place
    width_km: float
    start_s: float
    tiles: int
    deadline_s: float
    seed: int = 0

    def place(self, north: float, east: float) -> Place:
        """Return the place that lies so many widths from the centre."""
        width_deg = self.width_km / KM_PER_DEG
        lat = self.centre.lat + north * width_deg
        return Place(lat, self.centre.lon + east * width_deg / math.cos(math.radians(lat)))


def make_batch(demand: Demand) -> list[Submission]:
    """Return routine jobs that are spread evenly over the region, and are submitted together in random order."""
    rng, columns = _begin(demand), math.ceil(math.sqrt(demand.jobs))
    lines = []
    for number, cell in enumerate(rng.sample(range(columns**2), demand.jobs)):
        place = demand.place(*((index + 0.5) / columns - 0.5 for index in divmod(cell, columns)))
        steps = _steps_around(rng, place, demand.tiles)
        lines.append(_line(demand, number, number / BATCH_JOBS_PER_S, steps))
    return lines


def make_standing(demand: Demand, every_s: float, times: int) -> list[Submission]:
    """Return jobs for random sites in the region, which are all ordered again in each of `times` periods."""
    rng = _begin(demand, times)
    places = [demand.place(rng.uniform(-0.5, 0.5), rng.uniform(-0.5, 0.5)) for _ in range(demand.jobs)]
    sites = [_steps_around(rng, place, rng.randint(1, demand.tiles)) for place in places]
    return [
        _line(demand, period * demand.jobs + number, period * every_s, steps)
        for period in range(times)
        for number, steps in enumerate(sites)
    ]


def make_disaster(demand: Demand, span_s: float) -> list[Submission]:
    """Return urgent jobs that overlap. They are densest at the centre and at the start, and ebb over `span_s`."""
    rng = _begin(demand)
    lines = []
    for number, after_s in enumerate(sorted(rng.triangular(0, span_s, 0) for _ in range(demand.jobs))):
        place = demand.place(rng.triangular(-0.5, 0.5), rng.triangular(-0.5, 0.5))
        steps = _steps_around(rng, place, rng.randint(1, demand.tiles))
        lines.append(_line(demand, number, after_s, steps, "urgent"))
    return lines


def at_first_light(workload: Iterable[Submission]) -> list[Submission]:
    """Return the same generated jobs for cameras that need daylight. One that is ordered at night starts at dawn."""
    asks = {"min_sun_elevation_deg": DAYLIGHT_DEG}
    lines = []
    for line in workload:
        steps = [step | asks if step["op"] == CAPTURE else step for step in line.job["steps"]]
        lines.append(replace(line, job=line.job | {"start": "when_possible", "steps": steps}))
    return lines


def combined(workload: list[Submission], added: list[Submission]) -> list[Submission]:
    """Return both in order of time. A key in both is refused, since the second job would never be admitted."""
    taken = {str(line.job.get("key")) for line in workload if isinstance(line.job, dict)}
    if clash := next((line.job["key"] for line in added if line.job["key"] in taken), None):
        raise InputError(f"the workload already has the key '{clash}'; give the new jobs another `--name`")
    return sorted(workload + added, key=lambda line: line.at_s)


def _begin(demand: Demand, times: int = 1) -> random.Random:
    if demand.jobs * times > MAX_JOBS:
        raise InputError(f"that is over {MAX_JOBS:,} jobs; ask for fewer with `--jobs`")
    reach_deg = abs(demand.centre.lat) + demand.width_km / 2 / KM_PER_DEG
    if not (reach_deg <= MAX_LAT_DEG and abs(demand.centre.lon) <= 180):
        raise InputError(
            f"`--centre` takes a latitude and then a longitude within 180, and the region must stay within "
            f"latitude {MAX_LAT_DEG}; move it, or give a smaller `--width-km`"
        )
    return random.Random(f"{demand.name} {demand.seed}")


def _steps_around(rng: random.Random, centre: Place, tiles: int) -> list[dict[str, object]]:
    half_deg = (math.ceil(math.sqrt(tiles)) - 1) * TILE_DEG / 2
    corner = Place(centre.lat - half_deg, centre.lon - half_deg / math.cos(math.radians(centre.lat)))
    return grid_steps(rng, corner, tiles)


def _line(
    demand: Demand, number: int, after_s: float, steps: list[dict[str, object]], priority: str = "routine"
) -> Submission:
    job = {"key": f"{demand.name}-{number:03d}", "priority": priority, "deadline_s": demand.deadline_s}
    return Submission(round(demand.start_s + after_s, 1), job | {"steps": steps})
