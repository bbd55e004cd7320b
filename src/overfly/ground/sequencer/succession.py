"""Starts a term's shards, and replaces one that has died or is frozen. Other shards' jobs go on meanwhile.

1. The lost shard's slots get a new owner and epoch. What is said to that owner is held back, so no report is lost.
2. The lost shard's submissions lose their turns, and their clients are told to ask again.
3. Each committed plan that it has not saved is taken back, together with those of the same change.
4. The writes that it had asked for are finished.
5. The new shard inherits the jobs as they are saved, just as under a new leader.
"""

from dataclasses import dataclass
from functools import partial

from overfly.ground.sequencer.admission.admissions import Admissions
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import JOBS_PER_TURN, LiveJobs
from overfly.ground.sequencer.shards import Owner, Shards
from overfly.ground.stream import messages as said
from overfly.model.ports import SiteHost, next_turn


@dataclass(eq=False)
class Succession:
    _host: SiteHost
    _state: FleetKeeper
    _shards: Shards
    _jobs: LiveJobs
    _admissions: Admissions

    def start(self) -> None:
        self._shards.on_loss, self._shards.on_lost_tries = self._replace, self._note_lost_tries
        for number in range(self._shards.wanted):
            self._shards.start(number, self._state.term, self._state.so_far()).open()

    def _note_lost_tries(self, owner: Owner) -> None:
        """To the clients of a shard that was lost or behind, the time since it was heard was one without a leader."""
        first_tries = self._state.membership.first_tries
        first_tries.leaderless(min(owner.heard_s, owner.undecided_s))
        first_tries.trouble(self._state.site)

    def _replace(self, lost: Owner, how: str) -> None:
        if not lost.is_open:
            return
        state = self._state
        self._host.log("shard_lost", shard=lost.number, epoch=lost.epoch, how=how)
        self._note_lost_tries(lost)
        heir = self._shards.start(lost.number, state.term, state.so_far())
        heir.undecided_s = lost.undecided_s
        lost.close()
        state.term.spawn(partial(self._hand_over, heir))

    async def _hand_over(self, heir: Owner) -> None:
        turns = self._admissions.abandon_turns(heir)
        await self._jobs.settle(heir)
        for turn in turns:
            turn.resolve(None)
        jobs = [job for key, job in self._jobs.saved.items() if self._shards.of(key) is heir]
        for number, job in enumerate(jobs, 1):
            heir.process.send(said.Inherited(job.record, job.live, job.is_logged))
            if number % JOBS_PER_TURN == 0:
                await next_turn(self._host)
        if heir.is_open:
            self._host.log("shard_replaced", shard=heir.number, epoch=heir.epoch, jobs=len(jobs))
            heir.process.send(said.Begin())
            heir.open()
