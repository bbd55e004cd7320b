"""Checks by geometry that a new orbit has taken something away from a plan.

An `orbit_changed` lists what it says is `lost`. Such a capture or contact must lie within the plan, have been possible
by an earlier version, and be out of reach by the new one. A record need not list them. The new orbit must then have
put one of the job's targets, or another node of the plan, out of reach at some second in which the plan used both.
"""

import math
from collections.abc import Iterable, Iterator

import numpy as np

from overfly.audit.context import Audit
from overfly.audit.events import Booked, Lost
from overfly.audit.geometry import Floats, angle_deg, distance_km, grazing_km, ground_points
from overfly.audit.job_log import JobLog
from overfly.audit.tolerance import SKEW_S
from overfly.model.fleets.almanac import FIRST_VERSION, FleetVersion
from overfly.model.jobs.job import CAPTURE

_CROSSLINK_MARGIN_KM = 1.2
_RANGE_MARGIN_SHARE = 0.00023
_SIGHT_MARGIN_KM = 0.2
"""A plan may keep this far from a limit, to allow for interpolation. So what comes closer may count as lost."""
_TICK_S = 10
"""A pass is booked only within whole ticks, of at most this length, in which its satellite is in sight."""


class OrbitLosses:
    """Judges what one job's plan is said to have lost by one satellite's orbit in one version."""

    def __init__(
        self, audit: Audit, log: JobLog, plan: Booked, satellite: str, version: FleetVersion
    ) -> None:
        self._audit, self._fleet, self._plan = audit, audit.fleet, plan
        self._satellite, self._version = satellite, version
        self._captures = {step.id: step for step in (log.job.steps if log.job else ()) if step.op == CAPTURE}

    def confirm(self, lost: Lost) -> bool:
        if not self.is_within_plan(lost) or self.took_place(lost):
            return False
        if lost.step and lost.step not in self._captures:
            return False
        time_s = needed_s = np.append(np.arange(lost.start_s, lost.end_s), lost.end_s)
        if self._stations(lost):
            ticks = math.floor(lost.start_s / _TICK_S), math.ceil(lost.end_s / _TICK_S)
            needed_s = np.append(time_s, _TICK_S * np.array(ticks))
        crosslink_km = max(_CROSSLINK_MARGIN_KM, _RANGE_MARGIN_SHARE * self._fleet.crosslink.max_range_km)
        margin_km = _SIGHT_MARGIN_KM if lost.step or self._stations(lost) else crosslink_km
        return not (self._spare_km(lost, self._version.number, needed_s) >= margin_km).all() and any(
            (self._spare_km(lost, number, time_s) >= 0).all() for number in self._earlier_versions(lost)
        )

    def _earlier_versions(self, lost: Lost) -> list[int]:
        """Return the earlier versions that have changed any hardware or these nodes' orbits, with the latest first."""
        numbers = {version.number for version in self._audit.record.versions if version.nodes}
        numbers.add(self._version.number - 1)
        for satellite in set(lost.nodes) - self._audit.stations:
            numbers.update(self._audit.orbits.changed_in[self._fleet.index[satellite]])
        return sorted((number for number in numbers if number < self._version.number), reverse=True)

    def find_any(self) -> bool:
        for lost in self.all_that_may_be_booked(self._captures):
            time_s = np.arange(math.ceil(max(lost.start_s, self._version.from_s)), lost.end_s + 1.0)
            old_km, new_km = (self._spare_km(lost, self._version.number - back, time_s) for back in (1, 0))
            is_slowed = not (lost.step or self._stations(lost)) and new_km < old_km - _CROSSLINK_MARGIN_KM
            if ((old_km >= 0) & (is_slowed | ~(new_km >= 0))).any():
                return True
        return False

    def all_that_may_be_booked(self, steps: Iterable[str]) -> Iterator[Lost]:
        span = self.span((self._satellite,))
        yield from (Lost((self._satellite,), *span, step=step) for step in steps)
        for peer in (self._fleet.index.keys() & self._plan.nodes) - {self._satellite}:
            yield Lost((self._satellite, peer), *self.span((self._satellite, peer)))

    def span(self, nodes: tuple[str, ...]) -> tuple[float, float]:
        """Return the time in which the plan uses all of `nodes`."""
        spans = [
            (self._plan.spans or {}).get(node, (self._plan.t, self._audit.record.end_s)) for node in nodes
        ]
        return max(start_s for start_s, _ in spans), min(end_s for _, end_s in spans)

    def is_within_plan(self, lost: Lost) -> bool:
        """Return whether the plan used these nodes then."""
        if (
            self._satellite not in lost.nodes
            or not set(lost.nodes) <= self._fleet.index.keys() & self._plan.nodes
        ):
            return False
        from_s, until_s = self.span(lost.nodes)
        is_named = len(set(lost.nodes)) == (1 if lost.step else 2)
        return is_named and from_s - SKEW_S <= lost.start_s <= until_s + SKEW_S

    def took_place(self, lost: Lost) -> bool:
        """Return whether the record has the contact, for as long and as fast as the plan needed it."""
        contact = self._audit.contact_from.get((lost.nodes[0], lost.nodes[-1], lost.start_s))
        return bool(contact and lost.needed_s and contact.end_s >= lost.needed_s and contact.mbps > lost.mbps)

    def _stations(self, lost: Lost) -> frozenset[str]:
        return self._audit.stations.intersection(lost.nodes)

    def _spare_km(self, lost: Lost, version: int, time_s: Floats) -> Floats:
        """Return how far within its limits a capture or contact is at each time, by the versions up to this one."""
        fleet, versions = self._fleet, self._audit.record.versions[: version - FIRST_VERSION]

        def position(satellite: str) -> Floats:
            return self._audit.orbits.positions(np.full(len(time_s), fleet.index[satellite]), time_s, version)

        def point(lat: float | None, lon: float | None) -> tuple[Floats, Floats]:
            return ground_points(np.full(len(time_s), lat), np.full(len(time_s), lon))

        here = position(self._satellite)
        if lost.step:
            step, from_s = self._captures[lost.step], versions[-1].from_s if versions else -math.inf
            if (camera := self._audit.hardware(self._satellite, from_s, version).camera) is None:
                return np.full(len(time_s), -math.inf)
            place, up = point(step.lat, step.lon)
            steepest_deg = min(camera.max_off_nadir_deg, step.max_off_nadir_deg or 90)
            spare_deg = np.minimum(
                steepest_deg - angle_deg(here - place, here), 90 - angle_deg(here - place, up)
            )
        elif station := next((one for one in fleet.stations if one.name in lost.nodes), None):
            place, up = point(station.lat, station.lon)
            spare_deg = 90 - angle_deg(here - place, up) - fleet.ground_link.min_elevation_deg
        else:
            link, there = fleet.crosslink, position(min(set(lost.nodes) - {self._satellite}))
            reach_km = link.full_rate_km * math.sqrt(link.max_mbps / max(lost.mbps, link.min_mbps, 1e-3))
            in_range_km = min(reach_km, link.max_range_km) - distance_km(here, there)
            return np.minimum(in_range_km, grazing_km(here, there) - link.min_grazing_km)
        return np.asarray(np.radians(spare_deg) * distance_km(here, place))
