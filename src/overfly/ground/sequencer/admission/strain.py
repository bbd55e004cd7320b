"""Tells how well a cluster's hosts bear their work, from the satellites' overruns and from ground control's queues."""

import math
from collections.abc import Collection
from typing import NamedTuple

from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import SavedJob
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.model.timeouts import FROZEN_WALL_S, ROUND_WALL_S

LAGGING_SHARE = 0.2
"""The satellites are at their limit when this share of them has overruns."""
STRAIN_SHARE = 0.25
"""Satellites that lag are strained only if this share of `slow_fleet_share` is slow."""
BROKEN_SHARE, FEWEST_BROKEN, BROKEN_S = 0.25, 10, 900
"""Or if this share of the jobs under way, and this many, have had a repair for a broken plan within this time."""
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

    def read(self, past_s: float, under_way: Collection[SavedJob], borne: float) -> Strain:
        """Return the strain, given the time since the last reading.

        The slower the satellites' hosts are, the fewer of their reports get through. So a few of those are enough.
        Plans begin to break hours before any host is slow, and by then their repairs have booked the overload.
        """
        state, policy = self._state, self._state.fleet.policy
        leader_wall_s = max(*state.unread(), state.stream_lag_s) / state.wall(1)
        is_behind = max(leader_wall_s, *(shard.behind_wall_s for shard in self._shards)) > ROUND_WALL_S
        weight = 1 - math.exp(-past_s / max(MEMORY_S, state.wall(FROZEN_WALL_S)))
        self._behind_share += min(weight, BEHIND_SHARE) * (is_behind - self._behind_share)
        ground = self._behind_share / BEHIND_SHARE
        sky = state.stores.lagging_share(state.now_s - policy.stations.lag_memory_s) / LAGGING_SHARE
        has_slow = state.slow_share > STRAIN_SHARE * policy.detection.slow_fleet_share
        is_lagging = sky > STRAINED and (has_slow or self._are_breaking(under_way, borne))
        return Strain(max(sky, ground), state.is_too_slow or is_lagging, ground > STRAINED)

    def _are_breaking(self, under_way: Collection[SavedJob], borne: float) -> bool:
        """The jobs that are left as a cluster drains are those in trouble, so they are held against what it bore."""
        latest, since_s = (job.live.revisions[-1] for job in under_way), self._state.now_s - BROKEN_S
        broken = sum(revision.cause == "plan_broken" and revision.at_s > since_s for revision in latest)
        return broken >= max(FEWEST_BROKEN, BROKEN_SHARE * max(borne, len(under_way)))
