"""How the fleet's steps and links have been seen to perform, against the figures that its file declares."""

from typing import Literal

from msgspec import Struct

LinkKind = Literal["crosslink", "pass"]


class Factor(Struct, frozen=True):
    """The ratio of an observed quantity to its declared figure, as a mean and a standard deviation."""

    mean: float = 1.0
    deviation: float = 0.0


AS_DECLARED = Factor()


class Performance(Struct, frozen=True, omit_defaults=True):
    """The factors that ground control plans with. Whatever keeps to its figure, or has not been seen, is left out."""

    step_time: dict[str, Factor] = {}
    """By op: a step's time, over its declared time for the inputs that it really had."""
    output_size: dict[str, Factor] = {}
    """By op: an output's size, over its declared size for those inputs."""
    link_rate: dict[LinkKind, Factor] = {}
    """By kind of link: the rate that a contact carries, over its rate in the contact plan."""

    @property
    def spread(self) -> float:
        """The largest standard deviation of any factor, as a share of its mean. It is 0 in an exact world."""
        factors = (*self.step_time.values(), *self.output_size.values(), *self.link_rate.values())
        return max((factor.deviation / factor.mean for factor in factors), default=0.0)
