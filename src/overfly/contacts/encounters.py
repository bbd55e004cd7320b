"""Finds which pairs of satellites are candidates for a crosslink, and roughly when, without testing all pairs.

For each minute, every satellite lists the few others that stay nearest for the length of the shortest allowed
contact. A 3D grid finds those neighbours, so the work is linear in the size of the fleet, and not quadratic.
"""

import math

import numpy as np
from numpy.typing import NDArray

from overfly.orbits.kernel import Floats, Ints, kernel

A, B, FIRST, LAST, ENCOUNTER = range(5)

_MAX_STRETCH = 15
"""A period in which two satellites are close is split into stretches of at most this many minutes.

Without a limit it could be endless, as for neighbours in one orbit.
"""
_MAX_CELLS_ACROSS = 48


def stretches(tracks: Floats, minute: int, shortest: int, reach_km: float, neighbours: int) -> Ints:
    """Return the periods, or encounters, in which two satellites are among each other's candidates for a crosslink.

    Each row is (satellite a, satellite b, first tick, last tick, encounter number). A long encounter has several
    rows.
    """
    count, ticks, _ = tracks.shape
    starts = range(0, ticks - shortest, minute)
    sightings = []
    for step, start in enumerate(starts):
        here, there = tracks[:, start].copy(), tracks[:, start + shortest].copy()
        sightings.append(nearest_pairs(here, there, reach_km, neighbours) * (len(starts) + 1) + step)
    keys = np.sort(np.concatenate(sightings))
    keys = keys[np.diff(keys, prepend=-1) > 0]
    opens = np.diff(keys, prepend=-2) > 1
    encounter = np.cumsum(opens) - 1
    first = np.flatnonzero((keys - keys[opens][encounter]) % _MAX_STRETCH == 0)
    pair, step_of_first = np.divmod(keys[first], len(starts) + 1)
    steps = np.diff(first, append=len(keys))
    first_tick = np.maximum((step_of_first - 1) * minute, 0)
    last_tick = np.minimum((step_of_first + steps) * minute + shortest, ticks - 1)
    return np.column_stack([*np.divmod(pair, count), first_tick, last_tick, encounter[first]]).astype(
        np.int32
    )


@kernel
def nearest_pairs(here: Floats, there: Floats, reach_km: float, neighbours: int) -> NDArray[np.int64]:
    """Pair each satellite with its `neighbours` nearest within `reach_km`, and return the pairs.

    `here` and `there` are all positions at two times, and a pair's distance is the greater of the two. A pair a < b
    is encoded as `a * len(here) + b`, and may appear twice.
    """
    count = len(here)
    flying = np.flatnonzero(np.isfinite(here[:, 0] + there[:, 0]))
    extent_km = 1.0
    for s in flying:
        extent_km = max(extent_km, abs(here[s, 0]) + 1, abs(here[s, 1]) + 1, abs(here[s, 2]) + 1)
    across = min(_MAX_CELLS_ACROSS, int(math.sqrt(count / neighbours)) + 1)
    cell_km = 2 * extent_km / across

    def cell(km: float) -> int:
        return min(max(int((km + extent_km) / cell_km), 0), across - 1)

    cell_of = np.array(
        [(cell(here[s, 0]) * across + cell(here[s, 1])) * across + cell(here[s, 2]) for s in flying]
    )
    members = flying[np.argsort(cell_of, kind="mergesort")]
    first = np.zeros(across**3 + 1, np.int64)
    for c in cell_of:
        first[c + 1] += 1
    first = np.cumsum(first)

    pairs, found = np.empty(count * neighbours, np.int64), 0
    range2, peer = np.empty(neighbours), np.empty(neighbours, np.int64)
    for a in members:
        x, y, z = here[a, 0], here[a, 1], here[a, 2]
        radius_km = min(cell_km, reach_km)
        while True:
            range2[:], peer[:] = radius_km**2, -1
            for i in range(cell(x - radius_km), cell(x + radius_km) + 1):
                for j in range(cell(y - radius_km), cell(y + radius_km) + 1):
                    row = (i * across + j) * across
                    for m in range(first[row + cell(z - radius_km)], first[row + cell(z + radius_km) + 1]):
                        b = members[m]
                        r2 = max(_range2(here, a, b), _range2(there, a, b))
                        if r2 < range2[-1] and a != b:
                            _insert(range2, peer, r2, b)
            if peer[-1] >= 0 or radius_km >= reach_km:
                break
            radius_km = min(1.5 * radius_km, reach_km)
        for b in peer:
            if b >= 0:
                pairs[found] = min(a, b) * count + max(a, b)
                found += 1
    return pairs[:found]


@kernel
def _range2(km: Floats, a: int, b: int) -> float:
    return float((km[a, 0] - km[b, 0]) ** 2 + (km[a, 1] - km[b, 1]) ** 2 + (km[a, 2] - km[b, 2]) ** 2)


@kernel
def _insert(range2: Floats, peer: NDArray[np.int64], r2: float, b: int) -> None:
    """Insert satellite `b`, at squared range `r2`, into `peer` and `range2`, which are sorted by range.

    The farthest satellite drops out.
    """
    i = len(peer) - 1
    while i > 0 and range2[i - 1] > r2:
        range2[i], peer[i] = range2[i - 1], peer[i - 1]
        i -= 1
    range2[i], peer[i] = r2, b
