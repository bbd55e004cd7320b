"""What the contract's check allows."""

from typing import NamedTuple

SKEW_S = 2.0
"""Between any two clocks."""
SIZE_MB = 0.01


class Tolerance(NamedTuple):
    """The allowances that grow with the speed of a run. Both include the skew between clocks."""

    store_s: float
    """From a piece's last byte to its `stored`."""
    act_s: float
    """For a client, the injector or a restart to act."""

    @property
    def recovery_s(self) -> float:
        """From the end of a fault on the ground until control works: a restart, catching up and an election."""
        return 10 * self.act_s

    @classmethod
    def at(cls, speed: float) -> "Tolerance":
        return cls(max(10, speed / 4) + SKEW_S, max(60, speed * 2) + SKEW_S)
