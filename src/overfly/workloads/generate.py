"""Generates random workloads and satellite churn from a seed, modelled on the reference day's workload.

The arrival rate follows a daily cycle that peaks at 14:00. Half of the jobs target 300 popular places, chosen by Zipf's
law. The rest target random points on a few synthetic continents, whose positions depend on the seed. A job captures a
grid of 1 to 12 tiles, cloud-masks and orthorectifies each tile, and then merges the tiles in one of three patterns.
"""

import itertools
import math
import random
from typing import Literal

from msgspec import Struct

from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE, Step
from overfly.model.jobs.job_format import DAYLIGHT_DEG, DEFAULT_DEADLINE_S
from overfly.orbits.light import allowed_spans
from overfly.workloads.faults import Fault
from overfly.workloads.workload import Submission

HOT_PLACES = 300
HOT_SHARE = 0.5
HOT_SPREAD_DEG = 0.3
CONTINENTS = 9
PEAK_HOUR = 14
DAILY_SWING = 0.4
URGENT_SHARE = 0.05
TILE_DEG = 0.18
"""The distance between the centres of neighbouring tiles, in degrees of latitude. It is about 20 km."""
MOSAIC_ONLY_SHARE = 0.25
DIAMOND_SHARE = 0.15

REBOOT_SHARE = 0.75
REBOOT_S = (120, 1200)
DROPOUT_S = (3600, 6 * 3600)


class Place(Struct, frozen=True):
    lat: float
    lon: float


class _Geography:
    def __init__(self, rng: random.Random, max_lat_deg: float) -> None:
        self._rng = rng
        self._max_lat_deg = max_lat_deg
        # Most land is in the north.
        self._continents = [
            Place(max_lat_deg * rng.triangular(-0.6, 0.85, 0.45), rng.uniform(-180, 180))
            for _ in range(CONTINENTS)
        ]
        self._hot = [self._on_land() for _ in range(HOT_PLACES)]
        self._zipf = list(itertools.accumulate(1 / rank for rank in range(1, HOT_PLACES + 1)))

    def target(self) -> Place:
        if self._rng.random() >= HOT_SHARE:
            return self._on_land()
        return self._near(self._rng.choices(self._hot, cum_weights=self._zipf)[0], HOT_SPREAD_DEG)

    def _on_land(self) -> Place:
        return self._near(self._rng.choice(self._continents), self._max_lat_deg / 6)

    def _near(self, centre: Place, spread_deg: float) -> Place:
        while abs(lat := self._rng.gauss(centre.lat, spread_deg)) > self._max_lat_deg:
            pass
        return Place(lat, self._rng.gauss(centre.lon, spread_deg / math.cos(math.radians(centre.lat))))


def make_workload(
    seed: int,
    jobs: int,
    hours: float,
    *,
    max_tiles: int = 12,
    max_lat_deg: float = 78,
    deadline_s: float = DEFAULT_DEADLINE_S,
) -> list[Submission]:
    """Return a random workload of `jobs` jobs that arrive over `hours` hours.

    `max_lat_deg` limits the latitude of each job's first tile. The job's other tiles extend north and east of that one,
    so they can lie slightly beyond the limit.
    """
    if not (hours > 0 and 1 <= max_tiles <= 100 and 0 < max_lat_deg <= 85):
        raise InputError("a workload needs hours above 0, 1 to 100 tiles, and a latitude limit of up to 85")
    rng = random.Random(f"workload {seed}")
    geography = _Geography(rng, max_lat_deg)
    times_s = sorted(_arrival_s(rng, hours) for _ in range(jobs))
    return [
        Submission(
            at_s,
            {
                "key": f"s{seed}-{number:05d}",
                "priority": "urgent" if rng.random() < URGENT_SHARE else "routine",
                "deadline_s": deadline_s,
                "steps": grid_steps(rng, geography.target(), rng.randint(1, max_tiles)),
            },
        )
        for number, at_s in enumerate(times_s)
    ]


def in_daylight(workload: list[Submission], fleet: Fleet, most: int) -> list[Submission]:
    """Return up to `most` of the jobs whose places have the Sun up from their submission to their deadline.

    They are picked evenly, and their captures ask for that daylight.
    """
    lit = []
    for line in workload:
        asks = {"min_sun_elevation_deg": DAYLIGHT_DEG}
        steps = [step | asks if step["op"] == CAPTURE else step for step in line.job["steps"]]
        first = next(Step(**step) for step in steps if step["op"] == CAPTURE)
        span_s = [line.at_s, line.at_s + line.job["deadline_s"]]
        if allowed_spans(first, fleet.epoch, *span_s).tolist() == [span_s]:
            lit.append(Submission(line.at_s, line.job | {"steps": steps}))
    return lit if len(lit) <= most else [lit[i * len(lit) // most] for i in range(most)]


def make_churn(fleet: Fleet, seed: int, hours: float, rate: float = 0.05) -> list[Fault]:
    """Return random faults that take down the fraction `rate` of the satellites each hour, for `hours` hours.

    On average three faults in four are reboots, and the rest are dropouts, which last longer and erase the disk.
    """
    _check_churn(hours, rate)
    rng = random.Random(f"churn {seed}")
    back_s = {satellite.name: -1.0 for satellite in fleet.satellites}
    faults = []
    time_s = 0.0
    while (time_s := time_s + rng.expovariate(rate * len(back_s) / 3600)) < hours * 3600:
        at_s = round(time_s, 1)
        up = [name for name, since_s in back_s.items() if since_s < at_s]
        if up:
            node = rng.choice(up)
            kind, for_s = _outage(rng)
            back_s[node] = at_s + for_s
            faults.append(Fault(at_s, kind, node, for_s=for_s))
    return faults


def make_paired_churn(fleet: Fleet, seed: int, hours: float, rate: float) -> list[Fault]:
    """Return churn like that of `make_churn`, but in which a satellite's faults follow from its name and `seed` alone.

    So two fleets meet the same faults on every satellite that both have, and a higher `rate` keeps the faults of a
    lower one. A fault that falls due while its satellite is down waits until it is back, which keeps the rate.
    """
    _check_churn(hours, rate)
    faults = []
    for satellite in fleet.satellites:
        rng, due_s, back_s = random.Random(f"churn {seed} {satellite.name}"), 0.0, -1.0
        while (due_s := due_s + rng.expovariate(1 / 3600)) < hours * 3600:
            strikes, (kind, for_s) = rng.random() < rate, _outage(rng)
            if strikes and (at_s := round(max(due_s, back_s + 1), 1)) < hours * 3600:
                back_s = at_s + for_s
                faults.append(Fault(at_s, kind, satellite.name, for_s=for_s))
    return sorted(faults, key=lambda fault: fault.at)


def _check_churn(hours: float, rate: float) -> None:
    if not (0 < hours < math.inf and 0 < rate <= 1):
        raise InputError("churn needs hours above 0, and a rate above 0 and at most 1 (0.05 is 5% an hour)")


def _outage(rng: random.Random) -> tuple[Literal["reboot", "dropout"], int]:
    """Draw the kind of one fault of churn, and how many seconds it lasts."""
    if rng.random() < REBOOT_SHARE:
        return "reboot", rng.randint(*REBOOT_S)
    return "dropout", rng.randint(*DROPOUT_S)


def _arrival_s(rng: random.Random, hours: float) -> float:
    while True:
        hour = rng.uniform(0, hours)
        if rng.uniform(0, 1 + DAILY_SWING) < 1 + DAILY_SWING * math.cos((hour - PEAK_HOUR) * math.tau / 24):
            return round(hour * 3600, 1)


def grid_steps(rng: random.Random, corner: Place, tiles: int) -> list[dict[str, object]]:
    columns = math.ceil(math.sqrt(tiles))
    steps: list[dict[str, object]] = []
    for tile in range(tiles):
        row, column = divmod(tile, columns)
        lon = corner.lon + column * TILE_DEG / math.cos(math.radians(corner.lat))
        place = {"lat": round(corner.lat + row * TILE_DEG, 3), "lon": round((lon + 180) % 360 - 180, 3)}
        steps += [
            {"id": f"cap{tile}", "op": "capture", **place, "size_mb": 10 * rng.randint(200, 400)},
            _step(f"mask{tile}", "cloud_mask", f"cap{tile}"),
            _step(f"ortho{tile}", "orthorectify", f"mask{tile}"),
        ]
    steps += _merge_steps(rng.random(), [f"ortho{tile}" for tile in range(tiles)])
    return [*steps, _step("downlink", "downlink", str(steps[-1]["id"]))]


def _merge_steps(draw: float, tiles: list[str]) -> list[dict[str, object]]:
    if len(tiles) == 1:
        return [_step("change", "change", *tiles)]
    if draw < MOSAIC_ONLY_SHARE:
        return [_step("mosaic", "mosaic", *tiles)]
    if draw < MOSAIC_ONLY_SHARE + DIAMOND_SHARE and len(tiles) >= 3:
        shared = len(tiles) // 2
        return [
            _step("south", "mosaic", *tiles[: shared + 1]),
            _step("north", "mosaic", *tiles[shared:]),
            _step("change", "change", "south", "north"),
        ]
    return [_step("mosaic", "mosaic", *tiles), _step("change", "change", "mosaic")]


def _step(step_id: str, op: str, *inputs: str) -> dict[str, object]:
    return {"id": step_id, "op": op, "inputs": list(inputs)}
