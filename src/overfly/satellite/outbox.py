"""Gathers what a node has to tell ground control, and sends it in one message of telemetry."""

import math
from collections import deque
from collections.abc import Callable, Collection
from functools import partial

from msgspec.structs import replace

from overfly.model.messaging.messages import MissedContact, Telemetry
from overfly.model.operations.performance import LinkMeasurement, StepMeasurement
from overfly.model.ports import Clock

TELEMETRY_DELAY_S = 2
"""Telemetry waits this long, so that events that come together leave in one control bundle."""
UNHURRIED_S = 240
"""News that no repair waits for may wait this long for other news. Each message costs about six relays their time."""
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
        self.is_pressing = False
        """Whether anybody waits for the next message. If not, it may take a slower route with fewer relays."""
        self._due_s, self._rests_until_s = math.inf, -math.inf

    def rest(self, for_s: float) -> None:
        """Send nothing more for so long. A host that is too slow has much to tell, and no time to relay it."""
        self._rests_until_s = self._clock.now() + for_s

    def report(self, job: str, within_s: float = TELEMETRY_DELAY_S) -> None:
        self.jobs[job] = None
        self.send_soon(within_s)

    def report_progress(self, job: str) -> None:
        """Report what ground control assumes anyway."""
        self.jobs[job] = None
        self._send_within(TELEMETRY_DELAY_S)

    def send_soon(self, within_s: float = TELEMETRY_DELAY_S) -> None:
        self.is_pressing |= within_s < UNHURRIED_S
        self._send_within(within_s)

    def _send_within(self, within_s: float) -> None:
        if (due_s := max(self._clock.now() + within_s, self._rests_until_s)) < self._due_s:
            self._due_s = due_s
            self._clock.at(due_s, partial(self._send_if_due, due_s))

    def _send_if_due(self, due_s: float) -> None:
        if due_s != self._due_s:
            return
        telemetry = replace(
            self._describe(self.jobs),
            missed_contacts=tuple(self.missed_contacts),
            damaged_s=self.damaged_s if self._clock.now() < self.damaged_s + REPEAT_ALARM_S else None,
            steps=tuple(self.steps),
            links=tuple(self.links),
        )
        self.steps.clear()
        self.links.clear()
        self._due_s, self.jobs, self.missed_contacts = math.inf, {}, []
        self._send(telemetry)
        self.is_pressing = False
