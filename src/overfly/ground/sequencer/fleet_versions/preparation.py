"""Has the contact plan mended for new versions before the leader commits or tries them, and away from its loop.

That may take longer than a caller waits. The caller is then told to ask again, so a change that its client has given
up is never made later. It is given the same start each time, since each start has other tables.
"""

import math
from collections.abc import Mapping

from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import SavedJob
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.jobs.job import Answer
from overfly.model.ports import SiteHost, sleep
from overfly.model.timeouts import FROZEN_WALL_S, LEADER_WALL_S, POLL_WALL_S, RECORDS_WALL_S

STILL_MENDING = Answer(
    503,
    reason="the contact plan is still being mended for this change; ask again",
    limit="queue",
    retry_after_wall_s=1,
)


class Preparation:
    def __init__(self, host: SiteHost, state: FleetKeeper, jobs: Mapping[str, SavedJob]) -> None:
        self._host, self._state, self._jobs = host, state, jobs
        self._draft: FleetVersion | None = None
        self.soonest_s = -math.inf
        """How soon all hosts could follow a version when the latest draft first came."""
        self._from_s = self._until_s = -math.inf
        """The start that the latest draft was given, and until when a repeat of it is expected."""

    def start_of(self, draft: FleetVersion) -> float:
        """Return from when a draft is to hold. If its own start has passed, that is as soon as all hosts can follow."""
        now_s, last = self._state.now_s, self._draft
        is_repeat = last and (last.satellites, last.orbits) == (draft.satellites, draft.orbits)
        if not (is_repeat and now_s < self._until_s):
            self._from_s = self.soonest_s = math.ceil(now_s + self._host.publisher.notice_s)
        if draft.from_s >= math.ceil(now_s):
            self._from_s = draft.from_s
        self._draft = draft
        return self._from_s

    async def is_done_soon(self, after: Almanac) -> bool:
        """Have the tables of `after` made, for now and for the orders for later. Return whether they are soon."""
        state, publisher = self._state, self._host.publisher
        if after.digest == state.contacts.almanac.digest:
            return True
        plans = (job.live.plan for job in self._jobs.values())
        ends_s = {(max(plan.uplink_s, state.now_s), plan.delivery_s) for plan in plans if plan.uplink_s}
        blocks = sorted({block for span_s in ends_s for block in state.contacts.block_numbers(*span_s)})
        publisher.prepare(after.versions, state.term.since_s, blocks)
        give_up_s = state.now_s + state.wall(LEADER_WALL_S - RECORDS_WALL_S)
        while publisher.is_preparing(after.versions, blocks):
            if state.now_s > give_up_s:
                self._until_s = state.now_s + state.wall(FROZEN_WALL_S)
                return False
            await sleep(self._host, state.wall(POLL_WALL_S))
        self._until_s = -math.inf
        return True
