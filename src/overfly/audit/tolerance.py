"""The tolerances in time and size that are allowed when a run is checked."""

from typing import NamedTuple

SKEW_S = 2.0
"""The allowed difference between any two clocks."""
SIZE_MB = 0.01


class Tolerance(NamedTuple):
    """The time tolerances that grow with the speed of a run. All include the allowed clock skew."""

    store_s: float
    """The time allowed from a piece's last byte to its `stored` event."""
    act_s: float
    """The time allowed for a client, the fault injector or a restart to act."""
    skew_s: float
    """The allowed difference between the clocks of two holders of a piece: see `clocks.py`."""

    @property
    def recovery_s(self) -> float:
        """Return the time allowed after a fault on the ground for a restart, catching up and an election."""
        return 10 * self.act_s

    @classmethod
    def at(cls, speed: float, lead_s: float = 0.0) -> "Tolerance":
        """`lead_s` is how far a clock was found to be ahead. It counts only up to the time to store a piece."""
        store_s = max(10, speed / 4)
        skew_s = SKEW_S + min(lead_s, store_s)
        return cls(store_s + skew_s, max(60, speed * 2) + SKEW_S, skew_s)
