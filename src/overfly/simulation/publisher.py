"""The publisher of a simulation, whose world has every version from the start."""

from collections.abc import Sequence

from overfly.model.almanac import FleetVersion


class SimulatedPublisher:
    def follow(self, versions: Sequence[FleetVersion], led_s: float) -> None:
        """Do nothing, since there is no host to tell."""
