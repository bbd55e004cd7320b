"""Adds a crowd of overlapping orders to any seed's workload and plays it with the pool, if its fleet can merge."""

import json
import math
from collections.abc import Sequence
from pathlib import Path
from random import Random
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace

from overfly.model.jobs.job_format import job_to_json
from overfly.orders.areas import Tile
from overfly.orders.recipes import Terms, job_over
from overfly.workloads.scenario import Scenario
from overfly.workloads.workload import MAX_TAIL_S, Submission, run_limit_s
from tests.swarm.fleets import fleet_of
from tests.swarm.jobs import LONGEST_DEADLINE_S, Json
from tests.swarm.reading import watching_sources
from tests.swarm.trial import Outcome, Trial

EAGER = "pool = { repeats = 2, reuse = 0, hold_s = 900 }"
"""A policy by which a handful of orders is a crowd."""
ORDER = "order-"
"""The keys of the crowd begin with this."""


def order(key: str, *tiles: Tile, recipe: str = "mosaic", **terms: Any) -> Json:
    given = {"start": "now", "min_sun_elevation_deg": None, "tile_mb": 600, "preview": False} | terms
    return json.loads(json.dumps(job_to_json(job_over(tiles, recipe, Terms(key=key, **given)))))


def pooled() -> Any:
    """Have the trials that are begun in this context play their lines as orders."""
    return patch("tests.swarm.trial.Scenario", lambda *paths: Scenario(*paths, pool=True))


def with_crowd(rng: Random, workload: Sequence[Submission], *, is_large: bool = False) -> list[Submission]:
    """Return `workload` with orders for one place, of which some are cancelled, repeated or take each other's keys."""
    lat, lon = rng.uniform(-60, 60), rng.choice((rng.uniform(-179, 179), rng.uniform(-179, 179), 179.9))
    first_s, dawn_s = rng.uniform(0, 1800), rng.choice((0, 0, 5400))
    shared = rng.choice(
        ({}, {}, {"max_off_nadir_deg": 48}, {"min_sun_elevation_deg": 10, "start": "when_possible"})
    )
    lines: list[Submission] = []
    for number in range(rng.choice((40, 60) if is_large else (6, 10, 16))):
        at_s = round(first_s + rng.uniform(0, 1200), 1)
        job = order(
            f"{ORDER}{number if rng.random() < 0.95 else 0}",
            *_tiles(rng, lat, lon),
            recipe=rng.choice(("mosaic", "change")),
            priority=rng.choice(("routine", "routine", "urgent")),
            deadline_s=rng.choice(
                (3600, 7200, 21_600, LONGEST_DEADLINE_S) if is_large else (7200, 10_800, 10_800, 21_600)
            ),
            not_before_s=max(0, dawn_s + rng.uniform(0, 300) - at_s) if dawn_s else 0,
            tile_mb=rng.choice((400, 500, 600)),
            **shared,
        )
        lines.append(
            Submission(at_s, job, at_s + rng.choice((0, 60, 900, 3000)) if rng.random() < 0.25 else None)
        )
        if rng.random() < 0.15:
            lines.append(replace(lines[-1], at_s=at_s + rng.choice((0, 1, 600)), cancel_at_s=None))
    return sorted([*workload, *lines], key=lambda line: line.at_s)


def _tiles(rng: Random, lat: float, lon: float) -> list[Tile]:
    lat, lon, east = lat + rng.uniform(0, 0.1), lon + rng.uniform(0, 0.1), 0.18 / math.cos(math.radians(lat))
    centres = [(lat, (lon + east * column + 180) % 360 - 180) for column in range(rng.choice((1, 1, 2)))]
    if rng.random() < 0.25:
        corners = (-0.08, -0.07), (0.08, -0.02), (0.01, 0.08)
        return [
            Tile(y, x, (tuple(((x + a + 180) % 360 - 180, y + b) for a, b in corners),)) for y, x in centres
        ]
    return [Tile(*centre) for centre in centres]


def pooling(seed: int, base: type[Trial], *, is_large: bool = False) -> type[Trial]:
    """A large crowd has deadlines that are far apart, and is played with the default policy."""
    rng = Random(f"{seed} pool")

    class PoolingTrial(watching_sources(base)):
        def __init__(
            self, folder: Path, shape: str, workload: Sequence[Submission], *given: Any, **more: Any
        ) -> None:
            if not fleet_of(shape).can_merge:
                super().__init__(folder, shape, workload, *given, **more)
                return
            with pooled():
                more["policy"] = more.get("policy", "") + ("" if is_large else f"\n{EAGER}")
                super().__init__(
                    folder, shape, lines := with_crowd(rng, workload, is_large=is_large), *given, **more
                )
            # In winter, the crowd may wait for days until it has daylight.
            self.busy_until_s = max(self.busy_until_s, run_limit_s(lines, self.world.fleet) - MAX_TAIL_S)

        def judge(self) -> Outcome:
            outcome, ended = super().judge(), {it.key: it for it in self.records()}
            read = sum(
                bool(key.startswith(ORDER) and it and ended[key].delivery) for key, it in self.sources.items()
            )
            cancelled = sum(it.key.startswith("cell") and it.status == "cancelled" for it in ended.values())
            figures = {"pooled_delivered": read, "cells_cancelled": cancelled}
            return Outcome(outcome.problems, outcome.figures | figures)

    return PoolingTrial
