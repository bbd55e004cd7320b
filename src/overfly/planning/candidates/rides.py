"""Finds the *rides* for a scene's tiles: exposures that other jobs have booked, and whose frames a tile lies in.

A ride takes no camera time, no turn and no energy, so it is open to any job in any overflight. It lies within the
tile's own access window, and so keeps to the job's start, its terms, and the time that its command needs.

An exposure that was booked before a change of the fleet stays in the ledger until its last job has left it. It is no
ride if the camera now takes another time for a capture, or has no time to turn to it or from it.
"""

from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from overfly.model.jobs.plan import Point
from overfly.orbits.earth import surface_km
from overfly.orbits.kernel import Floats, checked_kernel
from overfly.planning.candidates.opportunities import Load, can_store, finish
from overfly.planning.candidates.overflights import Overflights, Scene
from overfly.planning.problem.objective import Objective
from overfly.planning.problem.prices import Prices
from overfly.planning.problem.problem import Problem
from overfly.planning.routing.network import Network
from overfly.planning.tier import Tier
from overfly.resources.exposures import flags_for
from overfly.resources.kinds import CAMERA, Resources
from overfly.resources.timelines import CAPTURE, NEVER, Ints, Row, Timelines

_FRAME_SHARE = 0.99
"""A target keeps within this share of its distance from the aim, which allows for other figures of the Earth."""


class Ride(NamedTuple):
    """An exposure that could yield one of a scene's tiles."""

    ready_s: int
    """When the tile would have been processed on board. `cost` is that of the processor's time."""
    cost: int
    tile: int
    node: int
    start_s: int
    window_end_s: int
    aim: Point

    def row(self, resources: Resources) -> Row:
        """Return the reservation of its exposure."""
        camera, slot_s = resources.first.item(CAMERA, self.node), resources.capture_s.item(self.node)
        return Row(camera, self.start_s, self.start_s + slot_s, 0, CAPTURE, 0, flags_for(self.aim))


def find_rides(
    tier: Tier, scene: Scene, tiles: Collection[int], until_s: int, load: Load, limit_s: int
) -> list[Ride]:
    """Return the rides for `tiles` in the overflights up to `until_s` that are ready by `limit_s`, soonest first."""
    ledger, flights = tier.problem.ledger, scene.overflights(until_s)
    if not (tiles and len(flights.satellite) and tier.problem.policy.search.share_exposures):
        return []
    held = [
        ledger.exposures.joinable(camera) for camera in tier.net.resources[CAMERA, flights.satellite].tolist()
    ]
    exposures, ends = np.concatenate(held), np.cumsum([0, *map(len, held)])
    captures = ((tile, scene.pipelines[tile].capture) for tile in tiles)
    targets = np.array([(tile, capture.lat, capture.lon) for tile, capture in captures], float)
    cameras = ledger.resources.capture_s, ledger.resources.beside_km
    found = _rides(*tier.context, flights, exposures, ends, targets, *cameras, load, limit_s)
    rides = (Ride(*row[:6], row[6:]) for row in found)
    return sorted(ride for ride in rides if _has_time_to_turn(tier.problem, ride))


def _has_time_to_turn(problem: Problem, ride: Ride) -> bool:
    turns = problem.limits.turns
    return turns is None or not turns.in_the_way(ride.row(problem.ledger.resources))


def all_ready_s(own_s: list[int], rides: list[Ride], count: int) -> int:
    """Return when `count` tiles can be ready, each by a ride or at one of the times `own_s`, or NEVER."""
    times_s = sorted([*own_s[:count], *{ride.tile: ride.ready_s for ride in reversed(rides)}.values()])
    return times_s[count - 1] if 0 < count <= len(times_s) else NEVER


@checked_kernel
def _rides(
    net: Network,
    timelines: Timelines,
    prices: Prices,
    objective: Objective,
    flights: Overflights,
    exposures: Floats,
    ends: Ints,
    targets: Floats,
    capture_s: Ints,
    beside_km: Floats,
    load: Load,
    limit_s: int,
) -> list[tuple[int, int, int, int, int, int, float, float]]:
    """Return the fields of each `Ride`. The `exposures` of an overflight's camera lie between two of `ends`.

    An exposure yields one capture for each job. So it is offered to one of the `targets`, that with the fewest so far.
    """
    found, offers = [], np.zeros(flights.start_s.shape[1], np.int64)
    for flight, node in enumerate(flights.satellite):
        for i in range(ends[flight], ends[flight + 1]):
            start_s, end_s, tile = int(exposures[i, 0]), int(exposures[i, 1]), -1
            if end_s - start_s != capture_s[node]:
                continue
            lat, lon = exposures[i, 2], exposures[i, 3]
            for k in range(len(targets)):
                other = int(targets[k, 0])
                if (
                    flights.start_s[flight, other] <= start_s < end_s <= flights.end_s[flight, other]
                    and (tile < 0 or offers[other] < offers[tile])
                    and _apart_km(lat, lon, targets[k, 1], targets[k, 2]) <= _FRAME_SHARE * beside_km[node]
                ):
                    tile = other
            if tile >= 0:
                ready_s, cost = finish(net, timelines, prices, objective, node, end_s, load.steps_s, limit_s)
                if ready_s <= limit_s and can_store(net, timelines, node, load.stored_mb, start_s, ready_s):
                    found.append(
                        (ready_s, int(cost), tile, node, start_s, flights.end_s[flight, tile], lat, lon)
                    )
                    offers[tile] += 1
    return found


@checked_kernel
def _apart_km(lat: float, lon: float, other_lat: float, other_lon: float) -> float:
    (a, b, c), (x, y, z) = surface_km(lat, lon), surface_km(other_lat, other_lon)
    return float(((a - x) ** 2 + (b - y) ** 2 + (c - z) ** 2) ** 0.5)
