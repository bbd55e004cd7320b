"""Fits previews into one direction of one contact, without taking any time that a job has booked.

A preview is sent while the link is idle, or while the job data that is queued is so far ahead of its slots that all of
it still ends within them. It is suspended whenever any other bundle comes, and goes on once there is such time again.
"""

import math
from collections import deque
from dataclasses import dataclass

from overfly.dtn.pacing import Pacer
from overfly.model.messaging.bundles import Bundle, ControlBundle, CustodySignal, DataBundle


def counted_bytes(preview: ControlBundle, real_bytes: int) -> int:
    """Return how much of a contact a preview takes: its modelled size, or its real one if that is more."""
    return max(real_bytes, round(1e6 * preview.preview_mb))


@dataclass(slots=True)
class _Waiting:
    preview: ControlBundle
    left_s: float
    """The airtime that it still needs."""


class PreviewPacer:
    """Stands in for a `Pacer` from a contact's first preview on, so that other contacts pay nothing for previews."""

    def __init__(self, pacer: Pacer, closes_s: float) -> None:
        self._pacer, self._closes_s = pacer, closes_s
        self.timed = pacer.timed
        self._waiting: deque[_Waiting] = deque()
        self._ends_s = math.inf
        """When the first of those will be across, if it is being sent."""
        self._across: list[tuple[float, ControlBundle]] = []
        self._too_long: list[ControlBundle] = []

    def offer_preview(self, preview: ControlBundle, real_bytes: int, now_s: float) -> None:
        self._suspend(now_s)
        self._waiting.append(_Waiting(preview, counted_bytes(preview, real_bytes) / self._pacer.bytes_per_s))
        self._resume(now_s)

    def offer_control(self, bundle: ControlBundle | CustodySignal, size_bytes: int, now_s: float) -> None:
        self._suspend(now_s)
        self._pacer.offer_control(bundle, size_bytes, now_s)
        self._resume(now_s)

    def offer_data_bundle(self, data_bundle: DataBundle, now_s: float) -> None:
        self._suspend(now_s)
        self._pacer.offer_data_bundle(data_bundle, now_s)
        self._resume(now_s)

    def delay(self, frozen_s: float, now_s: float) -> None:
        self._suspend(now_s - frozen_s)
        self._pacer.delay(frozen_s, now_s)
        self._resume(now_s)

    def next_s(self) -> float:
        return min(self._pacer.next_s(), self._across[0][0] if self._across else self._ends_s)

    def take(self, now_s: float, burst_s: float = 0.0) -> list[Bundle]:
        self._suspend(now_s)
        done = [*self._pacer.take(now_s, burst_s), *(preview for _, preview in self._across)]
        self._across.clear()
        self._resume(now_s)
        return done

    def unsent(self) -> list[ControlBundle | DataBundle]:
        across, waiting = (it for _, it in self._across), (it.preview for it in self._waiting)
        return [*self._pacer.unsent(), *across, *waiting, *self._too_long]

    def _suspend(self, now_s: float) -> None:
        """Set aside the previews that are across by now, and give the link back to the pacer."""
        while (ended_s := self._ends_s) <= now_s:
            self._across.append((ended_s, self._waiting.popleft().preview))
            self._resume(ended_s)
        if self._ends_s < math.inf:
            first = self._waiting[0]
            first.left_s, self._ends_s = min(first.left_s, self._ends_s - now_s), math.inf
            self._pacer.lend(-first.left_s)

    def _resume(self, now_s: float) -> None:
        self._ends_s = math.inf
        while self._waiting and now_s + self._waiting[0].left_s > self._closes_s:
            self._too_long.append(self._waiting.popleft().preview)
        if self._waiting:
            start_s, spare_s = self._pacer.spare(now_s)
            if (airtime_s := self._waiting[0].left_s) <= spare_s:
                self._ends_s = start_s + airtime_s
                self._pacer.lend(airtime_s)


def with_previews(pacer: Pacer | PreviewPacer, closes_s: float) -> PreviewPacer:
    return pacer if isinstance(pacer, PreviewPacer) else PreviewPacer(pacer, closes_s)
