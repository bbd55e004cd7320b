"""Plays any trial with stations whose loops are held up now and then. In half of the trials, all work takes time."""

from random import Random
from typing import Any

from overfly.model.timeouts import STUCK_WALL_S
from overfly.simulation.costs import Costs
from tests.swarm.trial import Trial

SPAN_S = 7200
LAGS_WALL_S = tuple(share * STUCK_WALL_S for share in (0.05, 0.2, 0.5, 0.9, 2))


def lagging(seed: int, base: type[Trial]) -> type[Trial]:
    rng = Random(f"{seed} lags")

    class LaggingTrial(base):
        def __init__(self, *given: Any, **more: Any) -> None:
            super().__init__(*given, **more)
            for _ in range(rng.choice((2, 8, 32))):
                self.world.timeline.at(rng.uniform(0, SPAN_S), self._lag_any)
            self.busy_until_s = max(self.busy_until_s, SPAN_S)

        def prepare(self) -> None:
            super().prepare()
            if slowness := rng.choice((0, 0, 1, 20)):
                self.world.costs = Costs(*(slowness * cost_ms for cost_ms in Costs()))
                self.world.stream_delay_wall_s = lambda: 0

        def _lag_any(self) -> None:
            station = rng.choice((self.leader(), rng.choice(self.world.fleet.stations).name))
            self.lag(station, rng.choice(LAGS_WALL_S) * self.world.timeline.speed)

    return LaggingTrial
