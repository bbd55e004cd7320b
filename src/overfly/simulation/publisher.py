"""The publisher of a simulation, whose world has every version from the start."""

from collections.abc import Sequence

from overfly.model.fleets.almanac import FleetVersion


class SimulatedPublisher:
    notice_s = 0.0

    def follow(self, versions: Sequence[FleetVersion], led_s: float) -> None:
        """Do nothing, since there is no host to tell."""

    def prepare(self, versions: Sequence[FleetVersion], led_s: float, blocks: Sequence[int]) -> None:
        """Do nothing, since making a table takes no mission time."""

    def is_preparing(self, versions: Sequence[FleetVersion], blocks: Sequence[int]) -> bool:
        return False
