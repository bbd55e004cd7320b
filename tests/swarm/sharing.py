"""Has a seed's jobs ask for the same few tiles, so that they share exposures."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from random import Random
from typing import Any
from unittest.mock import patch

from overfly.workloads.workload import Submission
from tests.swarm import jobs
from tests.swarm.fleets import text_of

FRAMES_KM = (20.7, 41, 41, 200)


def with_frame(frame_km: float) -> Callable[[str], str]:
    return lambda shape: text_of(shape).replace("[satellite]", f"[satellite]\nframe_km = {frame_km}")


@contextmanager
def sharing(seed: int) -> Iterator[float]:
    """Open a block in which workloads crowd on three tiles. It gives the side of the cameras' frames."""
    rng = Random(f"{seed} sharing")
    frame_km, lat, lon = rng.choice(FRAMES_KM), rng.uniform(-60, 60), rng.uniform(-170, 170)
    beside_deg = (frame_km - 20.7) / 300

    def crowding(generate: Callable[..., list[Submission]]) -> Callable[..., list[Submission]]:
        def crowded(*arguments: Any) -> list[Submission]:
            workload = generate(*arguments)
            for step in (
                step for line in workload if isinstance(line.job, dict) for step in line.job["steps"]
            ):
                if step["op"] == "capture":
                    step["lat"] = round(lat + rng.randrange(3) + rng.uniform(-beside_deg, beside_deg), 3)
                    step["lon"] = round(lon, 3)
            return workload

        return crowded

    with (
        patch("tests.swarm.trial.text_of", with_frame(frame_km)),
        patch("tests.swarm.seeds.random_workload", crowding(jobs.random_workload)),
        patch("tests.swarm.seeds.random_surge", crowding(jobs.random_surge)),
        patch("tests.swarm.orbits.random_workload", crowding(jobs.random_workload)),
        patch("tests.swarm.exchanges.random_queue", crowding(jobs.random_queue)),
    ):
        yield frame_km
