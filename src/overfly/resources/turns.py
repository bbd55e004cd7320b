"""The set-up time of a camera: between two captures, its satellite must turn and settle.

That time depends on both captures, so it is not reserved. Instead each capture's reservation carries its target, and a
new one must keep its distance from every other within the longest turn. It is checked against all of them, and not
only its neighbours, so that the rest still fit when one is given up.

No capture is booked within the longest turn from now. Its satellite may have just restarted, unheard, and be unsure of
where it points. Only at the epoch has it pointed nowhere.
"""

import math
from typing import NamedTuple

import numpy as np

from overfly.model.fleets.fleet import Camera, Fleet
from overfly.model.jobs.job import Step
from overfly.model.messaging.messages import ON_TIME_S
from overfly.orbits.earth import surface_km
from overfly.orbits.ephemeris import interpolate
from overfly.orbits.kernel import Floats, checked_kernel
from overfly.orbits.sky import Sky
from overfly.orbits.slew import Vector, angle_deg, line_of_sight
from overfly.resources import timelines as tl
from overfly.resources.exposures import ROUNDING_KM, exposure_of, flags_for, rounded_aim
from overfly.resources.kinds import CAMERA
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import NEVER, Rows

_GUARD_S = 0.1
_LATE_S = int(ON_TIME_S)


class _Mount(NamedTuple):
    """One satellite's camera, and where it is over a span of time."""

    satellite: int
    camera: int
    capture_s: float
    deg_per_s: float
    settle_s: float
    first_s: float
    km: Floats


class Turns:
    """Finds the times at which a capture leaves its satellite time to turn, beside those in the ledger."""

    def __init__(self, fleet: Fleet, sky: Sky, ledger: Ledger) -> None:
        self._sky, self._ledger = sky, ledger
        self._cameras = [fleet.capabilities[satellite.name].camera for satellite in fleet.satellites]
        self.released = tl.to_array([])
        """The latest captures of jobs that have left the ledger. Their satellites may still be turning from them."""
        self.now_s = 0.0

    def reserve(
        self, satellite: int, capture: Step, from_s: int, slot_s: int, until_s: int, step: int
    ) -> int:
        """Make a trial reservation at `first_start_s`, and return that."""
        start_s, camera = (
            self.first_start_s(satellite, capture, from_s, slot_s, until_s),
            self._camera(satellite),
        )
        fits = start_s != NEVER and tl.try_reserve(
            self._ledger.timelines,
            camera,
            start_s,
            start_s + slot_s,
            0,
            tl.CAPTURE,
            step,
            flags_for((capture.lat, capture.lon)),
        )
        return start_s if fits else NEVER

    def first_start_s(self, satellite: int, capture: Step, from_s: int, slot_s: int, until_s: int) -> int:
        """Return the first start from `from_s` of a capture that ends by `until_s`, or NEVER.

        The camera is free then, and has time to turn before and after.
        """
        if (camera := self._cameras[satellite]) and self.now_s >= camera.capture_s:
            from_s = max(from_s, math.ceil(self.now_s + camera.longest_turn_s))
        if from_s + slot_s > until_s:
            return NEVER
        timelines, mount = self._ledger.timelines, self._mount(satellite, from_s, until_s)
        others = self._others(mount.camera)
        return _first_start_s(
            mount, timelines.busy, others, flags_for((capture.lat, capture.lon)), from_s, slot_s, until_s
        )

    def turn_deg(self, capture: tl.Row) -> float | None:
        """Return the angle to `capture` from the one before it, or None if that is longer ago than any turn takes."""
        mount = self._mount(self._ledger.resources.node[capture.resource], capture.start_s, capture.end_s)
        rows = _near(mount, np.concatenate(self._others(mount.camera)), capture.start_s, capture.start_s)
        if not (earlier := [row for row in tl.from_array(rows) if row.start_s < capture.start_s]):
            return None
        last = max(earlier, key=lambda row: row.start_s)
        return round(_turn_deg(mount, last.flags, last.start_s, capture.flags, capture.start_s, 0.0), 1)

    def in_the_way(self, capture: tl.Row) -> list[tl.Row]:
        """Return the other captures, held or released, that leave no time to turn to or from `capture`."""
        mount = self._mount(self._ledger.resources.node[capture.resource], capture.start_s, capture.end_s)
        rows = np.concatenate((self._ledger.captures_on(mount.camera), self.released))
        return [
            other
            for other in tl.from_array(_near(mount, rows, capture.start_s, capture.end_s))
            if exposure_of(other) != exposure_of(capture)
            and _clear_s(mount, capture.flags, capture.start_s, other.flags, other.start_s) > capture.start_s
        ]

    def _others(self, camera: int) -> tuple[Rows, Rows, Rows]:
        """Return rows among which are all captures of `camera`: those that are held, on trial and released."""
        timelines = self._ledger.timelines
        return self._ledger.captures_on(camera), timelines.log[: timelines.log_length[0]], self.released

    def _camera(self, satellite: int) -> int:
        return int(self._ledger.resources.first[CAMERA, satellite])

    def _mount(self, satellite: int, from_s: int, until_s: int) -> _Mount:
        camera: Camera | None = self._cameras[satellite]
        assert camera is not None
        reach_s = camera.longest_turn_s + camera.capture_s + _LATE_S + 2
        first_s, km, _ = self._sky.ephemeris(max(from_s - reach_s, 0), until_s + reach_s)
        figures = map(float, (camera.capture_s, camera.slew_deg_per_s, camera.settle_s))
        return _Mount(int(satellite), self._camera(satellite), *figures, first_s, km)  # type: ignore[call-arg,arg-type]


@checked_kernel
def _look(mount: _Mount, flags: int, time_s: float) -> Vector:
    """Return the line of sight at `time_s` to the target in `flags`."""
    target_km = surface_km(*rounded_aim(flags))
    return line_of_sight(interpolate(mount.km, mount.satellite, time_s - mount.first_s), target_km, time_s)


@checked_kernel
def _turn_deg(mount: _Mount, first: int, first_s: int, second: int, second_s: int, doubt_km: float) -> float:
    """Return the angle between captures of two targets that start at these times."""
    return angle_deg(_look(mount, first, first_s + mount.capture_s), _look(mount, second, second_s), doubt_km)


@checked_kernel
def _short_s(mount: _Mount, first: int, first_s: int, second: int, second_s: int) -> float:
    """Return how much time is lacking to turn between captures of two targets that start at these times.

    The second must also be able to start a little late, which is harder if its target outruns the camera.
    """
    short_s = -math.inf
    for late_s in (0, _LATE_S):
        start_s = second_s + late_s
        turn_s = _turn_deg(mount, first, first_s, second, start_s, ROUNDING_KM) / mount.deg_per_s
        short_s = max(short_s, first_s + mount.capture_s + turn_s + mount.settle_s + _GUARD_S - start_s)
    return short_s


@checked_kernel
def _clear_s(mount: _Mount, flags: int, start_s: int, other: int, other_s: int) -> int:
    """Return `start_s` if a capture can start then beside the other, and else the next start that is worth trying."""
    if start_s < other_s:
        return start_s if _short_s(mount, flags, start_s, other, other_s) <= 0 else other_s
    short_s = _short_s(mount, other, other_s, flags, start_s)
    # The angle may shrink as the satellite flies on, so the capture is put off by less than is lacking.
    return start_s if short_s <= 0 else start_s + max(1, int(short_s / 2))


@checked_kernel
def _near(mount: _Mount, rows: Rows, from_s: int, until_s: int) -> Rows:
    """Return the captures in `rows` that are this camera's, and within its longest turn of the span."""
    longest_s = mount.settle_s + 180 / mount.deg_per_s + _GUARD_S
    found, count = np.empty(len(rows), np.int64), 0
    for i in range(len(rows)):
        if rows[i, tl.RESOURCE] == mount.camera and (
            from_s - longest_s < rows[i, tl.END] and rows[i, tl.START] < until_s + longest_s
        ):
            found[count], count = i, count + 1
    return rows[found[:count]]


@checked_kernel
def _first_start_s(
    mount: _Mount,
    busy: np.ndarray,
    others: tuple[Rows, Rows, Rows],
    flags: int,
    from_s: int,
    slot_s: int,
    until_s: int,
) -> int:
    held, on_trial, released = others
    near = np.concatenate(
        (
            _near(mount, held, from_s, until_s),
            _near(mount, on_trial, from_s, until_s),
            _near(mount, released, from_s, until_s),
        )
    )
    while True:
        from_s = start_s = tl.first_gap(busy, mount.camera, from_s, slot_s, until_s)
        if start_s == NEVER:
            return NEVER
        for other in near:
            from_s = max(from_s, _clear_s(mount, flags, start_s, other[tl.FLAGS], other[tl.START]))
        if from_s == start_s:
            return start_s
