"""Where the satellite's camera has been pointing, and so when it can have turned to its next target.

That is kept in the gauge, so a restart changes nothing, and a capture that was booked without word of it still fits.
Only if the gauge is lost, or may be old, does the satellite allow for the longest turn that there is.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from overfly.model.fleets.fleet import Camera
from overfly.model.jobs.plan import Target, Task
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.ports import GaugeReading, Pointing, SatelliteHost
from overfly.orbits.earth import surface_km
from overfly.orbits.sky import Sky
from overfly.orbits.slew import Vector, angle_deg, line_of_sight

_DOUBT_KM = 0.05
"""The allowance for other models of the Earth's rotation, and for times that are logged to the millisecond."""
_STEP_S = 0.05


class _Look(NamedTuple):
    time_s: float
    sight: Vector


class Attitude:
    """Keeps each capture of one satellite far enough from those before it."""

    def __init__(
        self,
        host: SatelliteHost,
        camera_at: Callable[[float], Camera],
        sky: Sky,
        idle_s: float,
        last: Sequence[tuple[Target, float]] = (),
    ) -> None:
        """The camera has taken nothing since `idle_s`. `last` has its latest targets, if known, with their times."""
        self._host, self._camera_at, self._sky = host, camera_at, sky
        camera = self._camera
        self._known_s = idle_s + camera.longest_turn_s if idle_s >= camera.capture_s else -math.inf
        self._looks: list[_Look] = []
        """Where captures ended within the longest turn. All count, since the latest may have been given up."""
        if last:
            self._known_s, self._looks = -math.inf, [self._look(*look) for look in last]
        elif (reading := host.gauge.read()) and reading.pointing:
            self._known_s = reading.pointing.known_s
            self._looks = [_Look(time_s, sight) for time_s, sight in reading.pointing.looks]
        self._record(self._looks)

    @property
    def _camera(self) -> Camera:
        return self._camera_at(self._host.now())

    def begins(self, target: Target, end_s: float) -> None:
        """Note that a capture of `target` is to last until `end_s`, in case a restart cuts it short."""
        self._record([*self._looks, self._look(target, end_s)])

    def looked(self, target: Target, time_s: float) -> None:
        """Note that a capture of `target` has ended, or has been given up, at `time_s`."""
        recent = [look for look in self._looks if look.time_s + self._camera.longest_turn_s > time_s]
        self._looks = [*recent, self._look(target, time_s)]
        self._record(self._looks)

    def _record(self, looks: list[_Look]) -> None:
        seen = tuple((float(time_s), (float(x), float(y), float(z))) for time_s, (x, y, z) in looks)
        reading = self._host.gauge.read() or GaugeReading(0, 0, ())
        self._host.gauge.record(replace(reading, pointing=Pointing(float(self._known_s), seen)))

    def ready_s(self, target: Target, from_s: float) -> float:
        """Return the first time from `from_s` at which the camera can be steady on `target`."""
        return self._steady_s(self._looks, target, max(from_s, self._known_s))

    def turn_deg(self, target: Target, time_s: float) -> float | None:
        """Return the angle from the last capture to one of `target` at `time_s`, or None if there was none of late."""
        if not self._looks or self._looks[-1].time_s + self._camera.longest_turn_s < time_s:
            return None
        return angle_deg(self._looks[-1].sight, self._look(target, time_s).sight, 0.0)

    def would_spoil(self, target: Target, end_s: float, other: Task) -> bool:
        """Return whether a capture of `target` that ends at `end_s` would leave too little time to turn to `other`."""
        assert other.target is not None
        latest_s = min(other.start_s + ON_TIME_S, other.target.until_s - self._camera.capture_s)
        if not self._host.now() <= latest_s < end_s + self._camera.longest_turn_s:
            return False
        # The target may move away faster than the camera turns, so a later start is not always an easier one.
        return self._steady_s([self._look(target, end_s)], other.target, other.start_s) > latest_s

    def _steady_s(self, looks: list[_Look], target: Target, time_s: float) -> float:
        """Return the first time from `time_s` at which the camera can have turned from all of `looks` to `target`."""
        while (short_s := self._short_s(looks, self._look(target, time_s))) > 0:
            time_s += max(short_s / 2, _STEP_S)
        return time_s

    def _short_s(self, looks: list[_Look], new: _Look) -> float:
        return max((old.time_s + self._turn_s(old, new) - new.time_s for old in looks), default=0)

    def _turn_s(self, old: _Look, new: _Look) -> float:
        camera = self._camera_at(new.time_s)
        return camera.settle_s + angle_deg(old.sight, new.sight, _DOUBT_KM) / camera.slew_deg_per_s

    def _look(self, target: Target, time_s: float) -> _Look:
        x, y, z = self._sky.position_km(self._host.name, time_s).tolist()
        target_km = surface_km(*map(float, target.aim))
        return _Look(time_s, line_of_sight((x, y, z), target_km, float(time_s)))
