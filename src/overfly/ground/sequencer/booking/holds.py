"""Gives new plans to jobs that have not asked for them, whichever shards they belong to.

Each owner first holds its jobs, so that they are still free to move when their plans arrive. A shard that is slow to
answer is taken to say no, since it may be frozen, and must not hold up the jobs of others.
"""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from overfly.ground.bugs import RemoteBug
from overfly.ground.sequencer.sharding.shards import ShardLink, Shards
from overfly.ground.stream import messages as said
from overfly.ground.stream.link import in_time
from overfly.ground.stream.requests import Verdict
from overfly.ground.term import Term
from overfly.model.events.sites import ExchangeTimedOut
from overfly.model.future import Future
from overfly.model.jobs.plan import Plan, PlanRequest
from overfly.model.ports import SiteHost
from overfly.model.timeouts import BEAT_WALL_S

_Result = TypeVar("_Result")


@dataclass(eq=False)
class Holds:
    _host: SiteHost
    _term: Term
    _shards: Shards

    async def requests(self, keys: Sequence[str], from_s: float) -> list[PlanRequest]:
        """Return a request to plan from `from_s` for each of these jobs that may still be moved, in their order."""
        shares = self._shards.divide(keys, str).items()
        answers = await self._in_time(
            {owner: owner.ask(said.AskMoves(tuple(own), from_s)) for owner, own in shares}
        )
        found = {request.job.key: request for answer in answers for request in answer.requests}
        return [found[key] for key in keys if key in found]

    async def commit(self, plans: Sequence[Plan], commit: Callable[[], bool]) -> bool:
        """Hold the jobs of `plans`, and give them those plans if `commit` then says that it has committed them."""
        shares, is_committed = self._shards.divide(plans, lambda plan: plan.job), False
        asked = {
            owner: owner.ask(said.Hold(tuple(own), len(own) / len(plans))) for owner, own in shares.items()
        }
        try:
            held = sum(verdict.is_yes for verdict in await self._in_time(asked))
            is_committed = held == len(shares) and all(owner.is_open for owner in shares) and commit()
        except Exception:  # Not `finally`, which also runs when an ended term is collected as garbage.
            self._let_go(shares, asked)
            raise
        if is_committed:
            for owner, own in shares.items():
                owner.send(said.Move(tuple(own)))
        else:
            self._let_go(shares, asked)
        return is_committed

    def _let_go(self, shares: dict[ShardLink, list[Plan]], asked: dict[ShardLink, Future[Verdict]]) -> None:
        async def once_held(owner: ShardLink) -> None:
            with suppress(RemoteBug):  # The caller of `commit` has heard of it, and nothing is held.
                if (await asked[owner]).is_yes:
                    owner.send(said.LetGo(tuple(plan.job for plan in shares[owner])))

        for owner in shares:
            self._term.spawn(partial(once_held, owner))

    async def _in_time(self, replies: Mapping[ShardLink, Future[_Result]]) -> list[_Result]:
        """Return the results that come within a heartbeat, beyond the round trip to the farthest of their shards."""
        wait_wall_s = BEAT_WALL_S + max((owner.round_trip.wall_s for owner in replies), default=0)
        until_s, results = self._host.now() + wait_wall_s * self._host.speed, []
        for owner, reply in replies.items():
            if result := await in_time(self._host, until_s, reply):
                results.append(result)
            elif not reply.done:
                self._host.log(ExchangeTimedOut(*owner.for_log(), round(1000 * wait_wall_s)))
        return results
