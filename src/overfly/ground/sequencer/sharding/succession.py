"""Gives every slot an owner when a term begins, and a new one when its shard is lost. Other shards' jobs go on.

A new sequencer *resumes* the shards that the term before has left. Each gives an `Account` of its settled jobs, and
keeps their controllers if the records agree. It inherits its other jobs as they are saved, as a new shard does all.

A shard that has died, is frozen or stuck, or whose site is silent, is replaced:

1. Its slots get a new owner and epoch. What is said to that owner is held back, so no report is lost.
2. Each committed plan that it has not saved is taken back, together with those of the same change.
3. The writes that it had asked for are finished, and the records name the new owner. So nobody resumes the old one.
4. The new shard inherits the jobs.

A shard is moved to another site in the same way. `journal/shards-at-several-sites.md` says why this is safe.
"""

from collections.abc import Iterable
from functools import partial
from itertools import chain

from overfly.ground.network.messages import Heartbeat
from overfly.ground.records.schema import saved_digest
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import JOBS_PER_TURN, LiveJobs
from overfly.ground.sequencer.sharding.seats import Seats
from overfly.ground.sequencer.sharding.shards import ShardLink, Shards
from overfly.ground.stream import messages as said
from overfly.ground.stream.link import in_time
from overfly.model.events.sites import ShardLost, ShardMoved, ShardReplaced, ShardResumed, ShardStarted
from overfly.model.future import Future
from overfly.model.ports import ShardLoss, SiteHost, next_turn, sleep
from overfly.model.timeouts import BEAT_WALL_S, LEADER_WALL_S, SILENT_WALL_S, TICK_WALL_S

_ACCOUNT_TRIPS = 10
"""The round trips that an account may take: two new connections, the question, and TCP's slow start."""


class Succession:
    def __init__(
        self,
        host: SiteHost,
        state: FleetKeeper,
        shards: Shards,
        seats: Seats,
        jobs: LiveJobs,
        submitted: Iterable[str],
    ) -> None:
        """`submitted` has the keys of the open submissions."""
        self._host, self._state, self._shards, self._seats = host, state, shards, seats
        self._jobs, self._submitted = jobs, submitted
        self._asked: dict[ShardLink, Future[said.Account]] = {}
        self._accounts: dict[ShardLink, said.Account] = {}
        self._has_begun = False
        shards.on_loss = self._replace

    async def start(self, previous_term: int) -> None:
        """Call the shards that can be resumed, and start the others. None hears of the fleet or a job until `begin`."""
        shards, state = self._shards, self._state
        seats = enumerate(await self._seats.inherited(previous_term))
        heard = {number: seat for number, seat in seats if state.membership.hears(seat.site)}
        for number, seat in heard.items():
            owner = shards.resume(number, state.term, seat)
            self._asked[owner] = owner.ask(said.AskAccount())
        for number in range(shards.wanted):
            if number not in heard:
                shards.start(number, state.term, self._seats.site_for(number))

    async def gather(self, round_trip_wall_s: float) -> None:
        """Take in the accounts, and replace the shards that are slow to give theirs.

        A controller believes a report only if its node has not restarted since. So the sequencer takes over the
        evidence of the shard that has heard most, which includes all that the others have.
        """
        more_wall_s = _ACCOUNT_TRIPS * round_trip_wall_s + len(self._jobs.saved) * TICK_WALL_S
        until_s = self._host.now() + self._state.wall(min(SILENT_WALL_S + more_wall_s, LEADER_WALL_S))
        while self._asked:
            owner, asked = self._asked.popitem()
            if account := await in_time(self._host, until_s, asked):
                self._accounts[owner] = account
            else:
                self._replace(owner, "frozen")
        if known := [account.evidence for account in self._accounts.values() if account.jobs]:
            self._state.detector.recall(max(known, key=lambda one: one.position).evidence)

    def begin(self) -> None:
        self._has_begun = True
        self._seats.record()
        self._shards.brief(list(self._shards), self._state.so_far())
        for owner in self._shards:
            self._state.term.spawn(partial(self._hand_over, owner))
        self._state.term.spawn(self._watch)

    def hear(self, beat: Heartbeat) -> None:
        """Move a shard to the site that has sent `beat`, if one belongs there."""
        may_have_shards = self._shards.are_spread and beat.station in self._state.fleet.sites
        if may_have_shards and (owner := self._seats.to_move_to(beat.station, self._is_idle)):
            if not self._is_idle(owner):
                self._state.membership.first_tries.trouble(owner.seat.site)
            self._give_to_heir(owner, ShardMoved)

    def _is_idle(self, owner: ShardLink) -> bool:
        keys = chain(self._jobs.saved, self._submitted)
        return owner.is_quiet and not any(self._shards.of(key) is owner for key in keys)

    async def _watch(self) -> None:
        state = self._state
        while state.term.is_open:
            for owner in self._shards:
                site = owner.seat.site
                if (
                    site != state.site
                    and not state.membership.hears(site)
                    and site in state.unreachable_stations()
                ):
                    self._replace(owner, "unreachable")
                elif owner.is_stuck_after(BEAT_WALL_S):
                    self._replace(owner, "stuck")
            await sleep(self._host, state.wall(BEAT_WALL_S))

    def _replace(self, lost: ShardLink, how: ShardLoss) -> None:
        if not lost.is_open:
            return
        self._host.log(ShardLost(*lost.for_log(), how))
        self._seats.avoid(lost.seat.site)
        if self._has_begun:
            self._state.membership.first_tries.trouble(lost.seat.site)
        self._give_to_heir(lost, ShardReplaced)

    def _give_to_heir(self, old: ShardLink, event: type[ShardStarted]) -> None:
        """Start a shard in place of `old`, and log `event` once it has the jobs."""
        state = self._state
        heir = self._shards.start(old.number, state.term, self._seats.site_for(old.number))
        if not self._has_begun:
            return old.close()
        self._shards.brief([heir], state.so_far())
        self._seats.record()
        old.close()
        state.term.spawn(partial(self._settle, heir, event))

    async def _settle(self, heir: ShardLink, event: type[ShardStarted]) -> None:
        await self._jobs.settle(heir)
        await self._hand_over(heir, event)

    async def _hand_over(self, owner: ShardLink, event: type[ShardStarted] | None = None) -> None:
        account = self._accounts.pop(owner, None)
        followed = account.jobs if account else {}
        jobs = {key: job for key, job in self._jobs.saved.items() if self._shards.of(key) is owner}
        owner.has_inherited = True
        inherited = [
            job
            for key, job in jobs.items()
            if key not in followed or followed[key] != saved_digest(job.record, job.live.plan)
        ]
        for number, job in enumerate(inherited, 1):
            owner.process.send(said.Inherited(job.record, job.live, job.is_logged))
            if number % JOBS_PER_TURN == 0:
                await next_turn(self._host)
        if not owner.is_open:
            return
        if event:
            self._host.log(event(*owner.for_log(), len(jobs)))
        elif account:
            self._host.log(ShardResumed(*owner.for_log(), len(jobs), kept=len(jobs) - len(inherited)))
        gone = tuple(key for key in followed if key not in jobs)
        owner.process.send(said.Begin(self._host.witness.sealed, gone, self._jobs.sources.hand_over(jobs)))
        owner.open()
