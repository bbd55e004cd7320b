"""Gathers what a node has to tell ground control, and sends it in one message of telemetry."""

import math
from collections import deque
from collections.abc import Callable, Collection

from msgspec.structs import replace

from overfly.model.messages import MissedContact, Telemetry
from overfly.model.performance import LinkMeasurement, StepMeasurement
from overfly.model.ports import Clock

TELEMETRY_DELAY_S = 2
"""Telemetry waits this long, so that events that come together leave in one control bundle."""
REPEAT_ALARM_S = 6 * 3600
MEASUREMENTS = 8
"""Telemetry has at most this many measurements of steps, and as many of contacts."""


class Outbox:
    def __init__(
        self,
        clock: Clock,
        describe: Callable[[Collection[str]], Telemetry],
        send: Callable[[Telemetry], None],
    ) -> None:
        """`describe` gives the node's present state, with a report on each of some jobs."""
        self._clock, self._describe, self._send = clock, describe, send
        self.jobs: dict[str, None] = {}
        """The jobs that the next message reports on."""
        self.missed_contacts: list[MissedContact] = []
        self.steps: deque[StepMeasurement] = deque(maxlen=MEASUREMENTS)
        self.links: deque[LinkMeasurement] = deque(maxlen=MEASUREMENTS)
        self.damaged_s = -math.inf
        self._is_due = False

    def report(self, job: str) -> None:
        self.jobs[job] = None
        self.send_soon()

    def send_soon(self) -> None:
        if not self._is_due:
            self._is_due = True
            self._clock.at(self._clock.now() + TELEMETRY_DELAY_S, self._send_now)

    def _send_now(self) -> None:
        telemetry = replace(
            self._describe(self.jobs),
            missed_contacts=tuple(self.missed_contacts),
            damaged_s=self.damaged_s if self._clock.now() < self.damaged_s + REPEAT_ALARM_S else None,
            steps=tuple(self.steps),
            links=tuple(self.links),
        )
        self.steps.clear()
        self.links.clear()
        self._is_due, self.jobs, self.missed_contacts = False, {}, []
        self._send(telemetry)
