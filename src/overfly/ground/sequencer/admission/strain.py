"""Tells how well a cluster's hosts bear their work, from the satellites' overruns and from ground control's queues."""

import math
from typing import NamedTuple

from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.model.timeouts import FROZEN_WALL_S, ROUND_WALL_S

STRAIN_SHARE = 0.25
"""The satellites are strained only if this share of `slow_fleet_share` is slow."""
LAGGING_SHARE = 0.2
"""The satellites are at their limit when this share of them has overruns."""
BEHIND_SHARE = 0.2
"""Ground control is at its limit when news waits over `ROUND_WALL_S` for the leader or a shard this often."""
STRAINED = 2
"""Either is strained only at over this many times its limit."""
MEMORY_S = 300
"""Ground control is judged by so long a time, or by `FROZEN_WALL_S` if that is longer. A pause is then no strain."""


class Strain(NamedTuple):
    pressure: float = 0
    """It is 0 while no host lags, and 1 at the most lag that breaks few plans."""
    on_satellites: bool = False
    on_ground: bool = False


class StrainGauge:
    def __init__(self, state: FleetKeeper, shards: Shards) -> None:
        self._state, self._shards = state, shards
        self._behind_share = 0.0

    def read(self, past_s: float) -> Strain:
        """Return the strain, given the time since the last reading.

        The slower the satellites' hosts are, the fewer of their reports get through. So a few of those are enough.
        """
        state, policy = self._state, self._state.fleet.policy
        leader_wall_s = max(*state.unread(), state.stream_lag_s) / state.wall(1)
        is_behind = max(leader_wall_s, *(shard.behind_wall_s for shard in self._shards)) > ROUND_WALL_S
        weight = 1 - math.exp(-past_s / max(MEMORY_S, state.wall(FROZEN_WALL_S)))
        self._behind_share += min(weight, BEHIND_SHARE) * (is_behind - self._behind_share)
        ground = self._behind_share / BEHIND_SHARE
        sky = state.stores.lagging_share(state.now_s - policy.stations.lag_memory_s) / LAGGING_SHARE
        has_slow = state.slow_share > STRAIN_SHARE * policy.detection.slow_fleet_share
        return Strain(max(sky, ground), state.is_too_slow or (has_slow and sky > STRAINED), ground > STRAINED)
