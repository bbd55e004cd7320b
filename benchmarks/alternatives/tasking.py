"""The tasking that the alternatives share: commands go up by the quickest route, and each camera has a calendar."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numba import njit
from numpy.typing import NDArray

from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Router
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import CAPTURE, Job, Step
from overfly.orbits.kernel import Floats, Ints
from overfly.orbits.sky import Sky

Calendar = NDArray[np.bool_]
"""Whether each satellite is busy in each second."""


class Request(NamedTuple):
    at_s: float
    job: Job

    @property
    def start_s(self) -> float:
        return self.at_s + self.job.not_before_s


class Opportunities(NamedTuple):
    """The access windows in which a satellite could take one capture, and its earliest start in each."""

    capture: Step
    satellite: Ints
    start_s: Floats
    until_s: Floats


@njit
def first_free(
    calendar: Calendar, satellites: Ints, from_s: Floats, length_s: int, until_s: Floats
) -> Floats:
    """Return the start of each satellite's first gap of this length within its span, or infinity."""
    starts_s = np.full(len(satellites), math.inf)
    for i, satellite in enumerate(satellites):
        start = math.ceil(from_s[i])
        for second in range(start, int(min(until_s[i], calendar.shape[1]))):
            if calendar[satellite, second]:
                start = second + 1
            elif second + 1 - start >= length_s:
                starts_s[i] = start
                break
    return starts_s


class Tasking:
    def __init__(self, fleet: Fleet, contacts: ContactPlan, end_s: float) -> None:
        self._fleet, self._sky, self._router = fleet, Sky(fleet), Router(fleet, contacts)
        self._cameras: Calendar = np.zeros((len(fleet.satellites), math.ceil(end_s)), np.bool_)
        self.capture_s = math.ceil(fleet.satellite.capture_s)

    def opportunities(self, request: Request) -> Iterator[Opportunities]:
        """Yield each capture's opportunities up to the deadline.

        Each sees the cameras as the earlier captures left them.
        """
        settings, job = self._fleet.settings, request.job
        captures = [step for step in job.steps if step.op == CAPTURE]
        commanded_s = self._router.from_ground(request.at_s).arrival_s + settings.command_guard_s
        found = self._sky.access_windows_of(captures, request.start_s, request.start_s + job.deadline_s)
        for capture, windows in zip(captures, found, strict=True):
            until_s = windows.end_s - settings.access_guard_s
            from_s = np.clip(commanded_s[windows.satellite], windows.start_s, windows.end_s)
            start_s = first_free(self._cameras, windows.satellite, from_s, self.capture_s, until_s)
            free = start_s < math.inf
            yield Opportunities(capture, windows.satellite[free], start_s[free], until_s[free])

    def mark(self, satellite: int, start_s: float, taken: bool = True) -> None:
        self._cameras[satellite, int(start_s) : int(start_s) + self.capture_s] = taken
