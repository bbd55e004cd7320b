"""Chooses the site at which each shard runs, and keeps the shards' seats in the records for the next leader.

Shards are spread over the control sites, so that they share the work and outlive the sequencer. A lone shard stays
with the sequencer and ends with its term: its few jobs are soon taken over, and no other site's fault touches them.
"""

import math
from collections import Counter
from collections.abc import Callable
from functools import partial

from overfly.ground.records.schema import SEATS, encode
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.sharding.shards import ShardLink, Shards
from overfly.model import codec
from overfly.model.ports import Reads, Seat
from overfly.model.timeouts import HUNG_WALL_S

_SEQUENCER_WEIGHT = 2.5
"""The sequencer and its planners take as much of their site as this many shards would."""
_UNEVEN = 3
"""A shard with jobs is moved only to a site that has this many fewer, since its controllers must be restored."""


class _Recorded(codec.Extensible, frozen=True):
    term: int
    seats: tuple[Seat, ...]


class Seats:
    def __init__(self, state: FleetKeeper, shards: Shards, records: Reads, writer: FencedWriter) -> None:
        self._state, self._shards, self._records, self._writer = state, shards, records, writer
        self._failed_s: dict[str, float] = {}

    async def inherited(self, previous_term: int) -> tuple[Seat, ...]:
        """Return the seats of the shards that were the last to own their slots, or none if that is not certain.

        It is certain only if the term just before this one has recorded them.
        """
        if not self._shards.are_spread or (entry := await self._records.get(SEATS)) is None:
            return ()
        recorded = codec.decode(entry.value, _Recorded)
        return (
            recorded.seats
            if (recorded.term, len(recorded.seats)) == (previous_term, self._shards.wanted)
            else ()
        )

    def record(self) -> None:
        """Queue a write of the present seats, so that every later write of this term comes after it."""
        if self._shards.are_spread:
            recorded = _Recorded(self._writer.term, tuple(owner.seat for owner in self._shards))
            self._state.term.spawn(partial(self._writer.write_in_order, {SEATS: encode(recorded)}, ()))

    def avoid(self, site: str) -> None:
        """Start no shard at `site` for a while. Its heartbeats may come although it cannot keep one running."""
        self._failed_s[site] = self._state.now_s

    def to_move_to(self, site: str, is_idle: Callable[[ShardLink], bool]) -> ShardLink | None:
        """Return a shard that belongs at `site`, which was not up when that was placed."""
        state, shards = self._state, Counter(owner.seat.site for owner in self._shards)
        since_s = state.now_s - state.wall(HUNG_WALL_S)
        for owner in self._shards:
            if self._load(owner.seat.site, shards) > self._load(site, shards) + 1:
                is_uneven = (
                    shards[owner.seat.site] - shards[site] >= _UNEVEN and self._shards.started_s < since_s
                )
                is_worth_it = is_uneven and site not in state.troubled_since(frozenset(), since_s)
                if (is_worth_it or is_idle(owner)) and self.site_for(owner.number) == site:
                    return owner
        return None

    def site_for(self, number: int) -> str:
        """Return the site for a new shard of this number, which is the working one that has least to do."""
        state = self._state
        if not self._shards.are_spread:
            return state.site
        since_s = state.now_s - state.wall(HUNG_WALL_S)
        heard = filter(state.membership.hears, state.fleet.sites)
        working = [site for site in heard if self._failed_s.get(site, -math.inf) < since_s]
        shards = Counter(owner.seat.site for owner in self._shards if owner.number != number)
        return min([*working, state.site], key=lambda site: self._load(site, shards))

    def _load(self, site: str, shards: Counter[str]) -> float:
        return shards[site] + _SEQUENCER_WEIGHT * (site == self._state.site)
