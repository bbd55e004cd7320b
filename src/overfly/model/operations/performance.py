"""How the fleet's steps and links have been seen to perform, against the figures that its file declares."""

from functools import cached_property
from typing import Literal

from msgspec import Struct

from overfly.model.codec import Extensible
from overfly.model.fleets.fleet import OpCost
from overfly.model.jobs.job_format import limited_mb

LinkKind = Literal["crosslink", "pass"]

SURE_SAMPLES = 30
"""A factor is trusted to show the whole of its spread once it rests on this many measurements."""
_NEARLY_ALWAYS = 3
"""A quantity is taken to stay within this many standard deviations of its mean."""


class StepMeasurement(Extensible, frozen=True, array_like=True):
    """The time and the output's size of one step, each over its declared figure for the inputs that it really had."""

    op: str
    time: float
    size: float
    is_of_plug_in: bool = False
    """Whether it is what a plug-in really took and returned, and not what the step took of the modelled hardware."""

    @classmethod
    def of(cls, op: str, cost: OpCost, input_mb: float, took_s: float, size_mb: float) -> "StepMeasurement":
        declared_mb = limited_mb(input_mb * cost.output_ratio)
        return cls(op, took_s / cost.duration_s(declared_mb), size_mb / declared_mb)


class LinkMeasurement(Extensible, frozen=True, array_like=True):
    """The rate at which bytes crossed one contact, over its rate in the contact plan."""

    kind: LinkKind
    rate: float


class Factor(Extensible, frozen=True):
    """The ratio of an observed quantity to its declared figure, as a mean and a standard deviation."""

    mean: float = 1.0
    deviation: float = 0.0
    samples: int = 0
    """How many measurements there have been. With only a few, the mean and deviation are those of all its kind."""

    @property
    def spread(self) -> float:
        """The standard deviation, as a share of the mean."""
        return self.deviation / self.mean

    @property
    def booked(self) -> float:
        """The factor by which a plan books a step's time or size.

        That is the mean, but never under 1. A step that keeps to its declared figure is no fault, so it must not be
        what makes a job late.
        """
        return max(self.mean, 1.0)


AS_DECLARED = Factor()


class Performance(Extensible, frozen=True, dict=True):
    """The factors that ground control plans with. Whatever is not listed counts as keeping to its figure."""

    step_time: dict[str, Factor] = {}
    """By op: a step's time, over its declared time for the inputs that it really had."""
    output_size: dict[str, Factor] = {}
    """By op: an output's size, over its declared size for those inputs."""
    link_rate: dict[LinkKind, Factor] = {}
    """By kind of link: the rate that a contact carries, over its rate in the contact plan."""
    lag_s: float = 0
    """How late a cluster's satellites have lately been: see `planning/problem/guards.py`."""

    def without_margins(self) -> "Performance":
        """Return the mean times and rates with no spread, and sizes as near the declared ones as they ever come."""
        return Performance(
            step_time={op: Factor(time.booked) for op, time in self.step_time.items()},
            output_size={
                op: Factor(max(size.mean - _NEARLY_ALWAYS * size.deviation, 1))
                for op, size in self.output_size.items()
            },
            link_rate={kind: Factor(rate.mean) for kind, rate in self.link_rate.items()},
        )

    @property
    def has_margins(self) -> bool:
        return bool(self.spread or self.lag_s)

    @cached_property
    def spread(self) -> float:
        """The largest standard deviation of any factor, as a share of its mean. It is 0 in an exact world."""
        factors = *self.step_time.values(), *self.output_size.values(), *self.link_rate.values()
        return max((factor.spread for factor in factors), default=0.0)


class Comparison(Struct, frozen=True):
    """One figure of the fleet file, beside what has been observed of it."""

    key: str
    """The figure's key in the fleet file, such as `op.cloud_mask.mb_per_s`."""
    declared: float
    observed: float | None
    """The value that would have been right on average. It is None until something has been measured."""
    spread: float
    """The standard deviation of the measurements, as a share of their mean."""
    samples: int
    has_drifted: bool
    """Whether the observed value is so far from the declared one that the alarm is raised."""
