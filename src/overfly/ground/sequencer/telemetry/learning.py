"""Keeps what ground control learns of the fleet up to date and in the records, and warns when the fleet drifts.

What is learned outlives a leader: it is saved every few minutes, and the next leader begins with it. It can all be
learned again, so it is in no backup, and nothing waits for it to be saved.
"""

import math
from collections.abc import Iterator

from overfly.ground.estimation.performance import PerformanceEstimator
from overfly.ground.estimation.slips import Slips
from overfly.ground.records.schema import LEARNED, encode
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.stream.changes import Learned, SlipsRecalled
from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.events.fleet import Drifted, DriftEnded
from overfly.model.messaging.messages import Telemetry
from overfly.model.operations.performance import SURE_SAMPLES, Comparison, Factor
from overfly.model.ports import Entry, SiteHost, sleep

_STANDARD_ERRORS = 3
"""A mean counts as having drifted only if it is this many standard errors from 1, so that chance raises no alarm."""

_PUBLISH_GAP_S = 20
"""Measurements take effect no more often than this, since one hardly moves a mean."""


class _Saved(Extensible):
    estimator: PerformanceEstimator
    slips: Slips
    drifted: list[str]
    declared: dict[str, float]
    """The figures of the fleet file to which the estimator's factors apply."""


class Learning:
    """The only writer of `state.performance`, for one term."""

    def __init__(self, host: SiteHost, state: FleetKeeper, writer: FencedWriter) -> None:
        self._host, self._state, self._writer = host, state, writer
        self._policy = state.fleet.policy.learning
        self._estimator = PerformanceEstimator()
        self._measured_s = host.now()
        self._has_news, self._published_s = False, -math.inf
        self._drifted: list[str] = []
        """The keys of the figures whose alarm is raised."""

    def recover(self, entry: Entry | None) -> None:
        """Begin with what the last leader had learned, which is in `entry`, unless a figure has been changed since."""
        if entry:
            saved = codec.decode(entry.value, _Saved)
            self._estimator, self._drifted = saved.estimator, saved.drifted
            self._state.publish(SlipsRecalled(saved.slips))
            figures = self._declared().items()
            if any(saved.declared.get(key, figure) != figure for key, figure in figures):
                self._estimator = PerformanceEstimator()
        self._publish()

    def heard(self, telemetry: Telemetry) -> None:
        if telemetry.lag_s is not None:  # The mean rests on about one message of each satellite.
            fleet = self._state.fleet
            self._estimator.lag.add(min(telemetry.lag_s, fleet.policy.lag.most_s), len(fleet.satellites))
        if telemetry.steps or telemetry.links:
            self._measured_s = self._host.now()
            self._estimator.add(telemetry.steps, telemetry.links, self._policy.memory)
        if telemetry.steps or telemetry.links or telemetry.lag_s is not None:
            if self._host.now() >= (due_s := self._published_s + _PUBLISH_GAP_S):
                self._publish()
            elif not self._has_news:
                self._has_news = True
                self._state.term.at(self._host, due_s, self._publish)

    def _publish(self) -> None:
        self._has_news, self._published_s = False, self._host.now()
        self._state.publish(Learned(self._estimator.performance(self._state.fleet)))

    async def watch(self) -> None:
        """Review the alarms and save what has changed, for as long as this site leads."""
        saved = self._encoded()
        while True:
            await sleep(self._host, self._policy.save_gap_s)
            if not self._state.term.is_open:
                return
            self._forget_if_far_off()
            self._review_drift()
            if (latest := self._encoded()) != saved:
                await self._writer.write({LEARNED: latest})
                saved = latest

    def comparisons(self) -> tuple[Comparison, ...]:
        """Return each declared figure beside what has been observed of it."""
        return tuple(
            Comparison(
                key,
                declared,
                round(observed, 6) if factor.samples else None,
                round(factor.spread, 3) if factor.samples else 0,
                factor.samples,
                key in self._drifted,
            )
            for key, declared, observed, factor in self._figures()
        )

    def _encoded(self) -> bytes:
        return encode(_Saved(self._estimator, self._state.slips, self._drifted, self._declared()))

    def _declared(self) -> dict[str, float]:
        speedups = {f"speedup.{name}": node.speedup for name, node in self._state.fleet.capabilities.items()}
        return {key: declared for key, declared, *_ in self._figures()} | speedups

    def _figures(self) -> Iterator[tuple[str, float, float, Factor]]:
        """Yield each figure's key, its declared and its observed value, and the factor that relates them."""
        fleet, performance = self._state.fleet, self._estimator.performance(self._state.fleet)
        for op, cost in fleet.ops.items():
            time, size = self._estimator.observed(op)
            yield f"op.{op}.mb_per_s", cost.mb_per_s, cost.mb_per_s / time.mean, time
            yield f"op.{op}.output_ratio", cost.output_ratio, cost.output_ratio * size.mean, size
        for key, mbps, rate in (
            ("crosslink.max_mbps", fleet.crosslink.max_mbps, performance.link_rate["crosslink"]),
            ("ground_link.down_mbps", fleet.ground_link.down_mbps, performance.link_rate["pass"]),
        ):
            yield key, mbps, mbps * rate.mean, rate

    def _forget_if_far_off(self) -> None:
        is_idle = self._host.now() > self._measured_s + self._policy.forget_s
        if is_idle and not self._estimator.is_within(self._policy.far_off):
            self._estimator = PerformanceEstimator()
            self._state.publish(Learned(self._estimator.performance(self._state.fleet)))

    def _review_drift(self) -> None:
        """Raise the alarm for each mean that has left its figure, and end it once the mean is halfway back."""
        for key, declared, observed, factor in self._figures():
            if key not in self._drifted and self._has_drifted(factor):
                self._drifted.append(key)
                self._host.log(Drifted(key, declared, observed=round(observed, 6)))
            elif key in self._drifted and abs(factor.mean - 1) < self._policy.drift_share / 2:
                self._drifted.remove(key)
                self._host.log(DriftEnded(key, declared, observed=round(observed, 6)))

    def _has_drifted(self, factor: Factor) -> bool:
        if factor.samples < SURE_SAMPLES:
            return False
        error = factor.deviation / math.sqrt(min(factor.samples, self._policy.memory))
        return abs(factor.mean - 1) > max(self._policy.drift_share, _STANDARD_ERRORS * error)
