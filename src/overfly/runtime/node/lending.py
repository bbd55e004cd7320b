"""Lets a leader plan on other hosts: on those that only plan, and on the other control sites.

- A *lender* keeps a connection open to every control site, on which it offers its workers. So a site need not know its
  lenders in advance, and one can come or go at any time.
- A *loan* begins when the leader sends a reset on that connection. All reservations follow, and then every change, in
  order. The leader sends each change once to a lender, which passes it on to its workers.
- A lender gets its first request once it has spoken since the loan began. Until then it has long to take in the ledger,
  and no job may wait on that.
- The lender's replicas therefore cannot miss a change: any failure that would lose one also ends the connection.
- A lender's workers serve whoever reset them last, so they stay warm from one leader to the next.
- The leader checks and commits every proposed plan itself, and asks again if a loan ends. So a lender that is dead,
  frozen, slow or cut off can cost only time.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Iterable

from overfly.aio.duties import start_duty
from overfly.aio.rpc import Channel, Streams
from overfly.model.events.event import Log
from overfly.model.events.sites import PlannerBorrowed, PlannerReturned
from overfly.model.timeouts import (
    BEAT_WALL_S,
    CALL_WALL_S,
    FROZEN_WALL_S,
    PATIENCE_WALL_S,
    ROUND_WALL_S,
    SAMPLE_WALL_S,
    SILENT_WALL_S,
)
from overfly.runtime.layout import Deployment
from overfly.runtime.node.planner_messages import AskOffer, Offer, Outcome, Solve, Update
from overfly.runtime.node.planners import Loan, PlannerPool
from overfly.security.trust import is_planning_host


def sites_apart(deployment: Deployment, site: str) -> set[str]:
    """Return one control site on each host other than that of `site`. A site on the same host has the same cores."""
    hosts = deployment.layout.hosts
    return set(
        {hosts[other]: other for other in deployment.fleet.sites if hosts[other] != hosts[site]}.values()
    )


class RemotePlanners:
    """Holds the offers that a site gets, and takes them up while the site leads."""

    def __init__(self, pool: PlannerPool, is_cut_from: Callable[[str], bool], log: Log) -> None:
        self._pool, self._is_cut_from, self._log = pool, is_cut_from, log
        self._offers: dict[str, Loan] = {}

    async def run(
        self, leads: Callable[[], bool], wanted: int, apart: Collection[str], hears: Callable[[str], bool]
    ) -> None:
        """Borrow from every host that only plans, and from the sites `apart` that it `hears`, up to `wanted` workers.

        Only a leader that can start no worker of its own borrows from any site.
        """
        pool, stranded_wall_s = self._pool, 0.0
        while True:
            await asyncio.sleep(SAMPLE_WALL_S)
            stranded_wall_s = stranded_wall_s + SAMPLE_WALL_S if pool.is_stranded else 0
            if not leads():
                for loan in pool.loans:
                    loan.channel.close()
                continue
            for name, offer in sorted(self._offers.items(), key=lambda item: not is_planning_host(item[0])):
                is_needed = (name in apart and pool.workers < wanted) or stranded_wall_s > SILENT_WALL_S
                if (
                    offer.workers
                    and offer not in pool.loans
                    and (is_planning_host(name) or (is_needed and hears(name)))
                ):
                    self._log(PlannerBorrowed(lender=name, workers=offer.workers))
                    offer.patience_wall_s, stranded_wall_s = PATIENCE_WALL_S, 0
                    pool.begin_loan(offer)
                    offer.say(AskOffer())

    async def hear(self, lender: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Attend to a lender's connection until it ends."""
        channel = Channel[Offer | Outcome]((reader, writer), Offer | Outcome)
        loan = self._offers[lender] = Loan(channel, lender)
        watching = start_duty(self._watch(loan))
        try:
            while (word := await channel.receive()) and not self._is_cut_from(lender):
                loan.patience_wall_s = CALL_WALL_S if loan in self._pool.loans else FROZEN_WALL_S
                if isinstance(word, Offer):
                    self._pool.hear_offer(loan, word.workers)
                else:
                    self._pool.hear_lender(loan, word)
        finally:
            watching.cancel()
        if self._offers.get(lender) is loan:
            del self._offers[lender]
        if loan in self._pool.loans:
            self._pool.end_loan(loan)
            self._log(PlannerReturned(lender))

    async def _watch(self, loan: Loan) -> None:
        """Hang up on a lender that is silent. Beats are counted, so that a pause of this site is held against none."""
        unasked_wall_s = CALL_WALL_S
        while loan.patience_wall_s > 0:
            if loan in self._pool.loans or unasked_wall_s >= CALL_WALL_S:
                loan.say(AskOffer())
                unasked_wall_s = 0
            await asyncio.sleep(BEAT_WALL_S)
            loan.patience_wall_s -= BEAT_WALL_S
            unasked_wall_s += BEAT_WALL_S
        loan.channel.close()


class Lender:
    """Offers a pool's workers to the control sites. `refuses` says whether a site may not have them at present."""

    def __init__(
        self,
        pool: PlannerPool,
        call: Callable[[str], Awaitable[Streams]],
        refuses: Callable[[str], bool] = lambda _: False,
    ) -> None:
        self._pool, self._call, self._refuses = pool, call, refuses

    async def run(self, sites: Iterable[str]) -> None:
        await asyncio.gather(*map(self._keep_offering, sites))

    async def _keep_offering(self, site: str) -> None:
        while True:
            with contextlib.suppress(OSError):
                streams = await self._call(site)
                channel = Channel[Update | Solve | AskOffer](streams, Update | Solve | AskOffer)
                try:
                    await self._serve(site, channel)
                finally:
                    channel.close()
                    self._pool.note_gone(channel)
            await asyncio.sleep(ROUND_WALL_S)

    async def _serve(self, site: str, channel: Channel[Update | Solve | AskOffer]) -> None:
        """Do what a site asks, until it hangs up or the workers serve another. Raise `TimeoutError` if it is silent."""
        pool, loop = self._pool, asyncio.get_running_loop()
        async with asyncio.timeout(FROZEN_WALL_S) as silence:
            while word := await channel.receive():
                silence.reschedule(loop.time() + FROZEN_WALL_S)
                if isinstance(word, AskOffer):
                    channel.send(Offer(pool.own_workers))
                elif self._refuses(site):
                    return
                elif isinstance(word, Solve):
                    if not pool.solve(channel, word, channel.send):
                        return
                elif not pool.update(channel, word):
                    return
