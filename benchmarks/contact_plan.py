"""How long a contact plan takes to make, how fast data can move on it, and what a look or a route costs.

python -m benchmarks.contact_plan examples/kestrel.toml [--hours 24] [--tune pass_s=180 ...]
"""

import argparse
import json
import math
import random
import resource
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from overfly.model.fleet import GROUND, Fleet
from overfly.model.fleet_file import load_fleet
from overfly.orbits.contacts import ContactPlan
from overfly.orbits.routes import Router
from overfly.orbits.sky import Sky
from overfly.orbits.tuning import Tuning

TILE_MB = 900


def place(rng: random.Random) -> tuple[float, float]:
    return math.degrees(math.asin(rng.uniform(-0.8, 0.87))), rng.uniform(-180, 180)


def minutes(waits_s: list[float]) -> str:
    p50, p95 = np.percentile(waits_s, [50, 95], method="inverted_cdf") / 60
    return f"{p50:.1f} / {p95:.1f} min"


def report_capacity(fleet: Fleet, plan: ContactPlan, span_s: float) -> None:
    rows = np.array(
        [(fleet.is_station(b), end - start, mbps) for _, b, start, end, mbps in plan.rows(0, span_s)]
    )
    guards_s = fleet.settings.open_guard_s + fleet.settings.close_guard_s
    terminals = len(fleet.satellites) * fleet.crosslink.terminals / 2
    antennas = sum(station.antennas for station in fleet.stations)
    for is_pass, name, lanes in (0, "crosslinks", terminals), (1, "passes", antennas):
        _, length_s, mbps = rows[rows[:, 0] == is_pass].T
        print(
            f"{name}: {len(mbps)}, mean {length_s.mean():.0f} s, median {np.median(mbps):.0f} Mbps, "
            f"{(length_s - guards_s) @ mbps / 8e6:.0f} TB each way, {length_s.sum() / lanes / span_s:.0%} in use"
        )


def report_waits(fleet: Fleet, router: Router, span_s: float) -> None:
    """What a job waits for on an empty fleet. A tile crosses whole, so weak links count for little."""
    sky, rng, names = Sky(fleet), random.Random(1), fleet.names
    up, across, down = [], [], []
    for _ in range(3000):
        at_s = rng.uniform(0, span_s / 2)
        looks = sky.access_windows(*place(rng), at_s, at_s + 7200)
        if len(looks.satellite) < 2:
            continue
        other = rng.randrange(1, min(8, len(looks.satellite)))
        maker, joiner, made_s = (
            names[looks.satellite[other]],
            names[looks.satellite[0]],
            looks.end_s[other] + 180,
        )
        order = router.to_satellite(maker, at_s)
        tile = router.route(maker, joiner, made_s, TILE_MB)
        product = router.route(joiner, GROUND, made_s, TILE_MB / 2)
        up.append(order.route[-1].end_s - at_s if order else math.inf)
        across.append(math.inf if tile is None else tile[-1].end_s - made_s if tile else 0)
        down.append(product[-1].end_s - made_s if product else math.inf)
    print(f"p50 / p95: order up {minutes(up)}, tile across {minutes(across)}, product down {minutes(down)}")


def report_costs(fleet: Fleet, plan: ContactPlan, router: Router) -> None:
    sky, rng, satellites = Sky(fleet), random.Random(2), fleet.names[: len(fleet.satellites)]
    calls: dict[str, Callable[[str, float], object]] = {
        "route to the ground": lambda name, at_s: router.route(name, GROUND, at_s),
        "route to a satellite": lambda name, at_s: router.route(name, rng.choice(satellites), at_s),
        "to_satellite": router.to_satellite,
        "from_ground": lambda _, at_s: router.from_ground(at_s),
        "contacts of a node": lambda name, at_s: plan.of(name, at_s, at_s + 600),
        "looks, one hour": lambda _, at_s: sky.access_windows(*place(rng), at_s, at_s + 3600),
        "view": lambda name, at_s: sky.view(name, 0, 0, at_s),
    }
    for label, call in calls.items():
        took_s = []
        for _ in range(1000):
            name, at_s, began = rng.choice(satellites), rng.uniform(0, 3600), time.perf_counter()
            call(name, at_s)
            took_s.append(time.perf_counter() - began)
        print(f"{label}: {np.median(took_s) * 1e6:.0f} us")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("fleet", type=Path)
    parser.add_argument("--hours", type=float, default=24)
    parser.add_argument("--tune", nargs="*", default=[], metavar="NAME=VALUE")
    args = parser.parse_args()
    tuning = Tuning(**{name: json.loads(value) for name, value in (pair.split("=") for pair in args.tune)})
    fleet, span_s = load_fleet(args.fleet), args.hours * 3600
    few = replace(fleet, satellites=fleet.satellites[:10])
    for dense_peers in 0, math.inf:  # Compiles both ways of planning, untimed.
        ContactPlan(few, None, Tuning(dense_peers=dense_peers)).table(0, 1)
    with tempfile.TemporaryDirectory() as cache:
        plan, began = ContactPlan(fleet, Path(cache), tuning), time.process_time()
        plan.table(0, span_s)
        took_s = time.process_time() - began
        peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000
        print(f"{len(fleet.names)} nodes, {args.hours:g} h: {took_s:.1f} s, {peak_mb:.0f} MB")
        report_capacity(fleet, plan, span_s)
        report_waits(fleet, Router(fleet, plan), span_s)
        report_costs(fleet, plan, Router(fleet, plan))


if __name__ == "__main__":
    main()
