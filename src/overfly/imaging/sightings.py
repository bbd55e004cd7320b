"""Joins detections. Neighbouring tiles overlap, so a detector that runs on each finds some things twice.

Two features are of one thing if the same detector found them on different tiles, and their boxes agree to within two
pixels. Only the later input's is kept. So nothing is lost that only one tile shows, as when the other has cloud there.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import product
from typing import Any, NamedTuple

from overfly.imaging.grid import lon_stretch
from overfly.imaging.raster import Detections, Detector

_REACH_PIXELS = 2
_MOST_COMPARED = 64
"""A feature is compared with at most so many in each square, so that a heap of them takes no quadratic time."""

_Feature = dict[str, Any]
_Square = tuple[int, ...]


class _Sighting(NamedTuple):
    box: tuple[float, ...]
    """West, south, east and north, in units of the reach."""
    tiles: frozenset[tuple[float, float]]


def joined(inputs: Sequence[Detections]) -> Detections:
    pixels_deg: dict[str, float] = defaultdict(float)
    for detector in filter(None, (found.detector for found in inputs)):
        pixels_deg[detector.name] = max(pixels_deg[detector.name], detector.pixel_deg)
    seen = {name: _Seen(pixel_deg, inputs[0].shots[0].lat) for name, pixel_deg in pixels_deg.items()}
    kept = [seen[it.detector.name].add(it) if it.detector else it.features for it in reversed(inputs)]
    is_of_one = len(seen) == 1 and all(found.detector for found in inputs)
    features = [feature for features in reversed(kept) for feature in features]
    return Detections(features, detector=Detector(*pixels_deg.popitem()) if is_of_one else None)


class _Seen:
    """What one detector has found so far, by the square in which each box has its south-west corner."""

    def __init__(self, pixel_deg: float, lat: float) -> None:
        self._reach_deg = _REACH_PIXELS * pixel_deg * lon_stretch(lat), _REACH_PIXELS * pixel_deg
        self._squares: dict[_Square, list[_Sighting]] = defaultdict(list)

    def add(self, found: Detections) -> list[_Feature]:
        """Return the features that are new. Each earlier one stands for at most one of `found`."""
        tiles = frozenset((shot.lat, shot.lon) for shot in found.shots)
        unmatched: dict[_Square, list[_Sighting]] = {}
        new = []
        for feature in found.features:
            box = self._box_of(feature)
            near = []
            for square in product(*(range(math.floor(it) - 1, math.floor(it) + 2) for it in box[:2])):
                if square in self._squares and square not in unmatched:
                    unmatched[square] = [it for it in self._squares[square] if tiles.isdisjoint(it.tiles)]
                others = unmatched.get(square, [])
                near += [
                    (max(abs(a - b) for a, b in zip(box, others[-back].box, strict=True)), square, -back)
                    for back in range(1, min(len(others), _MOST_COMPARED) + 1)
                ]
            if near and (nearest := min(near))[0] <= 1:
                del unmatched[nearest[1]][nearest[2]]
            else:
                new.append((feature, box))
        for _, box in new:
            self._squares[math.floor(box[0]), math.floor(box[1])].append(_Sighting(box, tiles))
        return [feature for feature, _ in new]

    def _box_of(self, feature: _Feature) -> tuple[float, ...]:
        lons, lats = zip(*_positions(feature["geometry"]), strict=True)
        wide, tall = self._reach_deg
        return min(lons) / wide, min(lats) / tall, max(lons) / wide, max(lats) / tall


def _positions(part: Any) -> Iterator[Sequence[float]]:
    if isinstance(part, dict):
        yield from _positions(part["geometries" if part["type"] == "GeometryCollection" else "coordinates"])
    elif part and isinstance(part[0], int | float):
        yield part[:2]
    else:
        for inner in part:
            yield from _positions(inner)
