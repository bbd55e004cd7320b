"""Computes where satellites are, and their access windows: the times when they can see a target.

An access window always lies inside the true one, by a fraction of a second. Nothing is computed until it is asked
for.
"""

import math
from collections.abc import Iterable, Iterator, Sequence
from functools import cached_property, partial
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.fleet import Elements, Fleet
from overfly.model.jobs.job import Step
from overfly.model.jobs.plan import Target
from overfly.orbits.earth import ground_point
from overfly.orbits.ephemeris import Ephemeris, Layer, Orbit, Propagator, layers_from
from overfly.orbits.kernel import Floats, Ints
from overfly.orbits.light import allowed_spans
from overfly.orbits.lru import LruCache
from overfly.orbits.windows import Sight, Windows, screen, windows

AccessWindows = Windows

_NEAR_SIDE_DEG = 0.25
"""The minimum elevation of a satellite above a target. It clears the horizon on both a sphere and the ellipsoid."""
_SHARED_SCREEN_KM = 150
_HOUR_S = 3600
_LAYERS_KEPT_S = 6 * _HOUR_S
"""Searches that start within one such period share their layers, and so their positions."""


class View(NamedTuple):
    off_nadir_deg: float
    azimuth_deg: float
    """The bearing from the target to the satellite, clockwise from north."""


class Sky:
    def __init__(self, fleet: Fleet, almanac: Almanac | None = None, layer: Layer | None = None) -> None:
        """Each answer is by the orbits that hold at its time, as far as the `almanac` has them by then.

        The sky of a `layer` has only its orbits, at all times, and numbers the satellites as that does.
        """
        self._fleet, self._almanac = fleet, almanac or Almanac()
        self._layer = layer
        self._steepest_deg = np.zeros(len(fleet.satellites))
        """How far off nadir each satellite can look. It is 0 for one without a camera."""
        for camera, satellites in fleet.cameras.items():
            self._steepest_deg[satellites] = camera.max_off_nadir_deg
        self._sight = Sight(_NEAR_SIDE_DEG, float(self._steepest_deg.max()))
        if layer:
            self._steepest_deg = self._steepest_deg[layer.satellites]
        self._is_uniform = bool((self._steepest_deg == self._sight.max_off_nadir_deg).all())
        """Whether all of these satellites have the fleet's widest camera."""
        self._orbits: LruCache[Elements, Orbit] = LruCache(512)
        self._hours: LruCache[tuple[int, int], Ephemeris] = LruCache(36)
        self._spans: LruCache[tuple[int, int, int], Ephemeris] = LruCache(8)
        self._layers: LruCache[tuple[int, float], list[tuple[Layer, Sky]]] = LruCache(4)

    def position_km(self, satellite: str, time_s: float) -> Floats:
        """Return the satellite's Earth-fixed position, which is NaN if it has decayed."""
        elements = self._almanac.elements_at(self._fleet.satellites[self._fleet.index[satellite]], time_s)
        return self._orbits.get(elements, partial(Orbit, self._fleet)).position_km(time_s)

    def sees(self, satellite: str, target: Target, start_s: float) -> bool:
        """Return whether `target` is in view throughout a capture that begins at `start_s`."""
        camera = self._almanac.roster(self._fleet, start_s).capabilities[satellite].camera
        if camera is None:
            return False
        point = ground_point(target.lat, target.lon)
        steepest_deg = min(camera.max_off_nadir_deg, target.max_off_nadir_deg or 90)

        def is_in_view(time_s: float) -> bool:
            is_on_near_side = (self.position_km(satellite, time_s) - point.km) @ point.up > 0
            view = self.view(satellite, target.lat, target.lon, time_s)
            return bool(is_on_near_side) and view.off_nadir_deg <= steepest_deg

        timeline = self._almanac.timeline(self._fleet.satellites[self._fleet.index[satellite]], start_s)
        spans_s = _cut_at((segment.from_s for segment in timeline), start_s, start_s + camera.capture_s)
        return all(is_in_view(from_s) and is_in_view(math.nextafter(to_s, 0)) for from_s, to_s in spans_s)

    def view(self, satellite: str, lat: float, lon: float, time_s: float) -> View:
        position, point = self.position_km(satellite, time_s), ground_point(lat, lon)
        line = position - point.km
        cosine = float(line @ position) / math.sqrt((line @ line) * (position @ position))
        phi, lam = math.radians(lat), math.radians(lon)
        east = line[1] * math.cos(lam) - line[0] * math.sin(lam)
        north = line[2] * math.cos(phi) - (line[0] * math.cos(lam) + line[1] * math.sin(lam)) * math.sin(phi)
        return View(math.degrees(math.acos(min(cosine, 1.0))), math.degrees(math.atan2(east, north)) % 360)

    def access_windows_of(self, targets: Sequence[Step], start_s: float, end_s: float) -> list[AccessWindows]:
        """Return the access windows of each capture. Nearby targets share the coarse part of the search.

        Some of these access windows may be too short for a capture.
        """
        end_s = max(start_s, end_s)
        if not self._almanac.versions:
            found = self._access_windows(targets, start_s, end_s)
        else:
            spans_s = _cut_at((version.from_s for version in self._almanac.with_nodes), start_s, end_s)
            parts = [part for span_s in spans_s for part in self._by_layer(targets, *span_s)]
            found = [_merged(list(of_target)) for of_target in zip(*parts, strict=True)]
        return [
            self._only_of(target.satellite, its) if target.satellite else its
            for target, its in zip(targets, found, strict=False)
        ]

    def _only_of(self, satellite: str, found: AccessWindows) -> AccessWindows:
        kept = found.satellite == self._almanac.roster(self._fleet).index.get(satellite, -1)
        return AccessWindows(found.satellite[kept], found.start_s[kept], found.end_s[kept])

    def _by_layer(
        self, targets: Sequence[Step], start_s: float, end_s: float
    ) -> Iterator[list[AccessWindows]]:
        """Search each orbit by itself, since no position can be interpolated across a jump."""
        refits_s = (version.from_s for version in self._almanac.with_nodes if version.from_s <= start_s)
        since_s = max([start_s // _LAYERS_KEPT_S * _LAYERS_KEPT_S, *refits_s])
        for layer, sky in self._layers.get((self._almanac.digest, since_s), self._skies):
            from_s, to_s = max(start_s, float(layer.from_s.min())), min(end_s, float(layer.until_s.max()))
            if from_s <= to_s:
                yield [_while_holding(found, layer) for found in sky._access_windows(targets, from_s, to_s)]

    def _skies(self, key: tuple[int, float]) -> list[tuple[Layer, "Sky"]]:
        roster = self._almanac.roster(self._fleet, from_s := key[1])
        return [
            (one, Sky(roster, layer=one)) for one in layers_from(roster.satellites, self._almanac, from_s)
        ]

    def _access_windows(self, targets: Sequence[Step], start_s: float, end_s: float) -> list[AccessWindows]:
        ephemeris = self.ephemeris(start_s, end_s)
        within_km = _SHARED_SCREEN_KM if len(targets) > 1 else 0
        screens: list[tuple[Floats, Ints]] = []
        found = []
        for target in targets:
            point = ground_point(target.lat, target.lon)
            screened = next((s for centre, s in screens if math.dist(centre, point.km) <= within_km), None)
            if screened is None:
                screened = screen(ephemeris, point, within_km, self._sight, start_s, end_s)
                screens.append((point.km, screened))
            parts = [
                windows(ephemeris, rows, point, Sight(_NEAR_SIDE_DEG, steepest_deg), start_s, end_s)
                for steepest_deg, rows in self._by_angle(screened, target.max_off_nadir_deg or 90)
            ]
            found_windows = parts[0] if len(parts) == 1 else _merged(parts)
            if target.min_sun_elevation_deg is not None or target.window:
                found_windows = cut_to(
                    found_windows, allowed_spans(target, self._fleet.epoch, start_s, end_s)
                )
            found.append(found_windows)
        return found

    def _by_angle(self, screened: Ints, at_most_deg: float) -> list[tuple[float, Ints]]:
        """Group the rows of `screened` by how far off nadir their satellites may look. There is at least one group."""
        if self._is_uniform:
            return [(min(self._sight.max_off_nadir_deg, at_most_deg), screened)]
        angles_deg = np.minimum(self._steepest_deg[screened[:, 0]], at_most_deg)
        groups = [(angle, screened[angles_deg == angle]) for angle in np.unique(angles_deg).tolist() if angle]
        return groups or [(at_most_deg, screened[:0])]

    @cached_property
    def _all(self) -> Propagator:
        return Propagator(
            self._fleet, self._layer.orbits if self._layer else self._fleet.satellites, self._almanac
        )

    def forget(self, before_s: float) -> None:
        """Free the positions of the hours that were over by `before_s`. They are computed again if they are needed."""
        self._hours.drop(lambda key: (key[0] + 1) * _HOUR_S <= before_s)
        self._spans.drop(lambda span: (span[0] + 1) * _HOUR_S <= before_s)

    def ephemeris(self, start_s: float, end_s: float) -> Ephemeris:
        return self._spans.get(
            (int(start_s // _HOUR_S), int(end_s // _HOUR_S), self._almanac.digest), self._join_hours
        )

    def _join_hours(self, span: tuple[int, int, int]) -> Ephemeris:
        hours = [self._hours.get((hour, span[2]), self._hour) for hour in range(span[0], span[1] + 1)]
        km = np.concatenate([*(hour.km[:60] for hour in hours), hours[-1].km[60:]])
        return Ephemeris(hours[0].first_s, km, np.fmax.reduce([hour.top_km for hour in hours]))

    def _hour(self, key: tuple[int, int]) -> Ephemeris:
        hour, _ = key
        return self._all.ephemeris(hour * _HOUR_S, (hour + 1) * _HOUR_S)


def _cut_at(cuts_s: Iterable[float], start_s: float, end_s: float) -> Iterator[tuple[float, float]]:
    return pairwise((start_s, *sorted({cut_s for cut_s in cuts_s if start_s < cut_s < end_s}), end_s))


def _while_holding(found: AccessWindows, layer: Layer) -> AccessWindows:
    """Return the parts of a layer's access windows in which its orbits hold, by the fleet's numbers."""
    start_s = np.maximum(found.start_s, layer.from_s[found.satellite])
    end_s = np.minimum(found.end_s, layer.until_s[found.satellite])
    kept = start_s < end_s
    satellites = layer.satellites[found.satellite[kept]].astype(found.satellite.dtype)
    return AccessWindows(satellites, start_s[kept], end_s[kept])


def _merged(parts: list[AccessWindows]) -> AccessWindows:
    satellite, start_s, end_s = map(np.concatenate, zip(*parts, strict=True))
    order = np.argsort(start_s, kind="stable")
    return AccessWindows(satellite[order], start_s[order], end_s[order])


def cut_to(found_windows: AccessWindows, spans_s: Floats) -> AccessWindows:
    """Return the parts of the access windows that lie in `spans_s`, which has rows of (start_s, end_s)."""
    start_s = np.maximum(found_windows.start_s, spans_s[:, :1])
    end_s = np.minimum(found_windows.end_s, spans_s[:, 1:])
    kept = start_s < end_s
    return AccessWindows(
        np.broadcast_to(found_windows.satellite, kept.shape)[kept], start_s[kept], end_s[kept]
    )
