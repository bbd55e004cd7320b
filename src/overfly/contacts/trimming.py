"""Cuts one block's contacts down to what new orbits allow, with work only for the satellites that have moved."""

import math
from collections.abc import Collection
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from overfly.contacts import crosslinks
from overfly.contacts.blocks import Contacts
from overfly.contacts.terminals import END, KBPS, START, A, B
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.timeline import Timeline, since, spliced, unpack
from overfly.orbits.earth import ground_point
from overfly.orbits.ephemeris import Propagator, tracks_km
from overfly.orbits.kernel import Floats, Ints, kernel

_ELEVATION_MARGIN_KM = 0.1
"""It allows for interpolation, and is less than a new pass has, so that the smallest shifts trim nothing."""


class Trimmer:
    def __init__(
        self,
        fleet: Fleet,
        almanac: Almanac,
        ticks: range,
        tick_s: int,
        rules: crosslinks.Rules,
        shortest_pass: int,
    ) -> None:
        """Begin with the orbits of `almanac`. The block's contacts lie within the `ticks`."""
        self._fleet, self._ticks, self._tick_s, self._rules = fleet, ticks, tick_s, rules
        self._shortest = rules.shortest, shortest_pass, 1
        self._start_s, self._end_s = ticks[0] * tick_s, ticks[-1] * tick_s
        self._points = np.array([ground_point(station.lat, station.lon) for station in fleet.stations])
        self._timelines: dict[str, Timeline] = {}
        self.jumping: set[str] = set()
        """The satellites that have more than one orbit in the block."""
        self._tracks = np.empty((len(fleet.satellites), len(ticks), 3))
        self._tracked: dict[str, bytes] = {}
        """The orbit by which each satellite's track was computed."""
        self._changed: set[str] = set()
        for first in fleet.satellites:
            self._set(first.name, almanac.timeline(first, self._start_s))

    def follow(self, version: FleetVersion) -> None:
        for name, new in version.timelines().items():
            self._set(name, spliced(self._timelines[name], new))

    def _set(self, name: str, timeline: Timeline) -> None:
        self._timelines[name] = tuple(
            one for one in since(timeline, self._start_s) if one.from_s < self._end_s
        )
        self._changed.add(name)
        (self.jumping.add if len(self._timelines[name]) > 1 else self.jumping.discard)(name)

    def trim(self, contacts: Contacts, moved: Collection[str], from_s: float) -> tuple[Contacts, list[int]]:
        """Return what is left if the `moved` satellites' contacts are checked from a time on, and who has lost one."""
        if not moved or (from_s := max(from_s, self._start_s)) >= self._end_s:
            return contacts, []
        is_moved = np.zeros(len(self._fleet.names), np.bool_)
        is_moved[[self._fleet.index[name] for name in moved]] = True
        sine = math.sin(math.radians(self._fleet.ground_link.min_elevation_deg))
        jumps_s = {
            one.from_s for name in self.jumping for one in self._timelines[name] if one.from_s > from_s
        }
        for start_s, end_s in pairwise((from_s, *sorted(jumps_s), self._end_s)):
            self._track(start_s)
            ticks = self._ticks[0], int(start_s // self._tick_s), math.ceil(end_s / self._tick_s)
            for rows in contacts:
                _trim(rows, is_moved, self._tracks, *ticks, self._points, sine, self._rules)
        kept, bereft = [], []
        for rows, shortest in zip(contacts, self._shortest, strict=True):
            is_lost = rows[:, END] - rows[:, START] < shortest
            kept.append(rows[~is_lost] if is_lost.any() else rows)
            bereft += rows[is_lost][:, [A, B]].ravel().tolist()
        return Contacts(*kept), bereft

    def _track(self, time_s: float) -> None:
        """Give each satellite the track of the orbit that it has at a time."""
        wanted = (
            (name, since(self._timelines[name], time_s)[0].orbit) for name in self._changed | self.jumping
        )
        if stale := {name: orbit for name, orbit in wanted if orbit != self._tracked.get(name)}:
            orbits = Propagator(self._fleet, [unpack(*one) for one in stale.items()])
            ephemeris = orbits.ephemeris(self._start_s, self._end_s + self._tick_s)
            self._tracks[[self._fleet.index[name] for name in stale]] = tracks_km(
                ephemeris.km, self._start_s - ephemeris.first_s, float(self._tick_s), len(self._ticks)
            )
            self._tracked |= stale
        self._changed.clear()


@kernel
def _trim(
    rows: Ints,
    is_moved: NDArray[np.bool_],
    tracks: Floats,
    origin: int,
    first: int,
    last: int,
    points: Floats,
    sin_elevation: float,
    rules: crosslinks.Rules,
) -> None:
    """Cut each row of a moved satellite down to its longest legal part.

    The `tracks` begin at the tick `origin`, and hold from `first` to `last`. Other ticks are taken to be legal.
    """

    def kbps_at(row: Ints, tick: int) -> int:
        if not first <= tick <= last:
            return int(row[KBPS])
        if row[B] < len(tracks):
            mbps = crosslinks.rate_mbps(tracks, row[A], row[B], tick - origin, rules)
            return min(int(row[KBPS]), int(1000 * mbps)) if mbps else -1
        place, up = points[row[B] - len(tracks)]
        line = tracks[row[A], tick - origin] - place
        spare_km = (line * up).sum() - sin_elevation * math.sqrt((line * line).sum())
        return int(row[KBPS]) if spare_km >= _ELEVATION_MARGIN_KM else -1

    for i, row in enumerate(rows):
        if row[END] > first and row[START] < last and (is_moved[row[A]] or is_moved[row[B]]):
            since, kbps = int(row[START]), int(row[KBPS])
            start, end, best_kbps = since, since, kbps
            for tick in range(row[START], row[END] + 1):
                kbps = min(kbps, kbps_at(row, tick))
                if kbps < 0:
                    since, kbps = tick + 1, int(row[KBPS])
                elif tick - since > end - start:
                    start, end, best_kbps = since, tick, kbps
            rows[i, START], rows[i, END], rows[i, KBPS] = start, end, best_kbps
