"""Estimates how steps and links really perform, from the measurements that come with telemetry.

Each quantity has an exponentially weighted mean and variance. Its first measurements weigh equally, so a cold start
learns as fast as they come. Until an op or a kind of link has a few of its own, it is taken to be like the others.
"""

import math
from collections.abc import Iterable

from msgspec import field
from msgspec.structs import replace

from overfly.model.codec import Extensible
from overfly.model.fleets.fleet import Fleet
from overfly.model.operations.performance import (
    Factor,
    LinkKind,
    LinkMeasurement,
    Performance,
    StepMeasurement,
)

_OWN_SAMPLES = 8
"""An op or a kind of link is judged by its own measurements once it has this many."""
_ALL = ""
"""The name under which the measurements of all ops, or of all links, are taken together."""
_LINK_KINDS: tuple[LinkKind, ...] = ("crosslink", "pass")
_DIGITS = 3
"""Factors are rounded, so that a world that keeps to its figures again is soon planned without any margin."""
_LEAST_MEAN = 10**-_DIGITS
MOST_FACTOR = 10**_DIGITS
"""No measurement counts as further from its figure than this."""


class Moments(Extensible, array_like=True):
    """The running mean and variance of one quantity."""

    samples: int = 0
    mean: float = 1.0
    variance: float = 0.0

    def add(self, value: float, memory: int) -> None:
        """Take in a measurement, and let those before the last `memory` fade."""
        self.samples += 1
        weight, gap = 1 / min(self.samples, memory), value - self.mean
        self.mean += weight * gap
        self.variance = (1 - weight) * (self.variance + weight * gap**2)


class PerformanceEstimator(Extensible):
    """The moments of every quantity, by op or by kind of link. It is saved in the records as it is."""

    step_time: dict[str, Moments] = {}
    output_size: dict[str, Moments] = {}
    link_rate: dict[str, Moments] = {}
    plug_in_time: dict[str, Moments] = {}
    plug_in_size: dict[str, Moments] = {}
    """These two are for operators. A plug-in holds no processor past its slot and no room past its declared size, so
    plans have no use for them."""
    lag: Moments = field(default_factory=lambda: Moments(mean=0))
    """In seconds, by the word of a cluster's satellites."""

    def add(self, steps: Iterable[StepMeasurement], links: Iterable[LinkMeasurement], memory: int) -> None:
        for step in steps:
            _add(self.plug_in_time if step.is_of_plug_in else self.step_time, step.op, step.time, memory)
            _add(self.plug_in_size if step.is_of_plug_in else self.output_size, step.op, step.size, memory)
        for link in links:
            _add(self.link_rate, link.kind, link.rate, memory)

    def is_within(self, factor: float) -> bool:
        """Return whether every mean is within `factor` of its declared figure, and no deviation is over half that."""
        every = *self.step_time.values(), *self.output_size.values(), *self.link_rate.values()
        return all(1 / factor <= m.mean <= factor and 0 <= m.variance <= (factor / 2) ** 2 for m in every)

    def performance(self, fleet: Fleet) -> Performance:
        return Performance(
            {op: _factor(self.step_time, op) for op in fleet.ops},
            {op: _factor(self.output_size, op) for op in fleet.ops},
            {kind: _factor(self.link_rate, kind) for kind in _LINK_KINDS},
            round(self.lag.mean),
        )

    def observed(self, op: str) -> tuple[Factor, Factor]:
        """Return the factors of an op's time and size that operators see. A plug-in's are its own from the first."""
        if op in self.plug_in_time:
            return _as_factor(self.plug_in_time[op]), _as_factor(self.plug_in_size[op])
        return _factor(self.step_time, op), _factor(self.output_size, op)


def _add(moments: dict[str, Moments], name: str, value: float, memory: int) -> None:
    value = min(max(value, _LEAST_MEAN), MOST_FACTOR)
    for key in (name, _ALL):
        (moments.get(key) or moments.setdefault(key, Moments())).add(value, memory)


def _factor(moments: dict[str, Moments], name: str) -> Factor:
    own = moments.get(name) or Moments()
    best = own if own.samples >= _OWN_SAMPLES else moments.get(_ALL, own)
    return replace(_as_factor(best), samples=own.samples)


def _as_factor(moments: Moments) -> Factor:
    mean, deviation = round(moments.mean, _DIGITS), round(math.sqrt(moments.variance), _DIGITS)
    return Factor(max(mean, _LEAST_MEAN), deviation, moments.samples)
