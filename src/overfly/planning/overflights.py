"""Which satellites can take a job's captures, and when.

Captures that lie close together form a *scene*. An *overflight* is one satellite crossing a scene; it has
its own look at each capture, or at some of them.
"""

import math
from typing import NamedTuple

import numpy as np

from overfly.model.job import Step
from overfly.orbits.sky import Sky
from overfly.planning.situation import Situation
from overfly.planning.timeline import NEVER, Ints
from overfly.planning.work import Strand

SCENE_DEG = 1.5
_SAME_OVERFLIGHT_S = 600
_OVERLAP_S = 300
"""Between spans of looks, to get whole any look that the last span cut short."""


class Overflights(NamedTuple):
    satellite: Ints
    start_s: Ints
    """By overflight and strand: when the capture could start. NEVER if it cannot."""
    end_s: Ints
    """Likewise, when it must be over."""


class Scene:
    """Looks are worked out only as far ahead as they are asked for."""

    def __init__(self, sky: Sky, situation: Situation, strands: list[Strand]) -> None:
        self.strands = strands
        self._sky, self._situation = sky, situation
        self._from_s = max(situation.now_s, math.ceil(situation.request.start_s))
        self._known_s = self._from_s
        self._looks = np.empty((4, 0), np.int64)
        """Rows: satellite, start, end and strand."""
        self.first_s = self.covered_s = NEVER
        """When the first capture, and when every capture, has had a look."""

    def find(self, span_s: int, limit_s: int) -> Step | None:
        """Finds the first looks. Returns a capture that has none by the limit, if there is one."""
        firsts_s = np.full(len(self.strands), NEVER)
        while firsts_s.max() == NEVER and self._known_s < limit_s:
            self._learn(min(limit_s, self._known_s + span_s))
            np.minimum.at(firsts_s, self._looks[3], self._looks[1])
            span_s *= 2
        self.first_s, self.covered_s = int(firsts_s.min()), int(firsts_s.max())
        return self.strands[int(firsts_s.argmax())].capture if self.covered_s == NEVER else None

    def handy_s(self, until_s: int) -> int:
        """That time, or the end of what is known if it is so near that going on would mostly repeat work."""
        return self._known_s if 0 < until_s - self._known_s < _OVERLAP_S else until_s

    def overflights(self, until_s: int) -> Overflights:
        self._learn(until_s)
        satellite, start_s, end_s, strand = self._looks[:, np.lexsort(self._looks[1::-1])]
        new = np.ones(len(satellite), np.bool_)
        new[1:] = (satellite[1:] != satellite[:-1]) | (start_s[1:] - start_s[:-1] > _SAME_OVERFLIGHT_S)
        flight = np.cumsum(new) - 1
        starts_s = np.full((int(new.sum()), len(self.strands)), NEVER)
        ends_s = np.zeros_like(starts_s)
        starts_s[flight, strand], ends_s[flight, strand] = start_s, end_s
        return Overflights(satellite[new], starts_s, ends_s)

    def _learn(self, until_s: int) -> None:
        if until_s <= self._known_s:
            return
        fleet = self._situation.fleet
        from_s = max(self._from_s, self._known_s - _OVERLAP_S)
        found = self._sky.looks_at([strand.capture for strand in self.strands], from_s, until_s)
        satellite = np.concatenate([looks.satellite for looks in found]).astype(np.int64)
        start_s = np.ceil(np.concatenate([looks.start_s for looks in found]))
        end_s = np.floor(np.concatenate([looks.end_s for looks in found]) - fleet.settings.look_guard_s)
        strand = np.repeat(np.arange(len(found)), [len(looks.satellite) for looks in found])
        start_s = np.maximum(np.maximum(start_s, from_s), self._situation.ordered_s[satellite])
        fresh = np.array([satellite, start_s, end_s, strand], np.int64)
        fresh = fresh[:, end_s - start_s >= math.ceil(fleet.satellite.capture_s)]
        cut = self._looks[2] >= self._known_s - fleet.settings.look_guard_s - 1
        cut &= self._looks[1] >= from_s
        if self._known_s > self._from_s:
            fresh = fresh[:, fresh[2] >= self._known_s - fleet.settings.look_guard_s - 1]
        self._looks, self._known_s = np.concatenate((self._looks[:, ~cut], fresh), axis=1), until_s


def scenes_of(sky: Sky, situation: Situation, strands: list[Strand]) -> list[Scene]:
    groups: list[list[Strand]] = []
    for strand in strands:
        near = next((group for group in groups if _near(group[0].capture, strand.capture)), None)
        if near is None:
            groups.append([strand])
        else:
            near.append(strand)
    return [Scene(sky, situation, group) for group in groups]


def _near(a: Step, b: Step) -> bool:
    east_deg = ((a.lon - b.lon + 180) % 360 - 180) * math.cos(math.radians(a.lat))
    same_light = a.min_sun_elevation_deg == b.min_sun_elevation_deg
    return same_light and math.hypot(a.lat - b.lat, east_deg) <= SCENE_DEG
