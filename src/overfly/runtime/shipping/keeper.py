"""Keeps a host's contact tables ready before any node needs them, and drops old ones.

It fetches what a control site has, and has child processes make what is this host's to make. No node relies on it: one
that misses a table makes it itself, which costs only time.
"""

import asyncio
import math
import os
import signal
import sys
import time
from collections.abc import Callable, Sequence
from functools import partial
from operator import attrgetter

from overfly.contacts.notices import COMING, COMMITTED, NOTICES, Notice
from overfly.contacts.parcels import Block
from overfly.contacts.plan import ContactPlan, Span
from overfly.model.fleets.almanac import Almanac, FleetVersion
from overfly.model.timeouts import FROZEN_WALL_S, POLL_WALL_S, ROUND_WALL_S, SAMPLE_WALL_S
from overfly.processes.forks import fork, how_it_ended
from overfly.processes.parallel import usable_cores
from overfly.runtime.shipping.fetcher import Fetcher
from overfly.runtime.shipping.stock import FIRST_AHEAD_S, Stock

AHEAD_S = 6 * 3600
"""How far ahead a search for contacts may start and still find its tables ready. It may then reach a day further."""
KEEP_S = 6 * 3600
_VERSIONS_KEPT = 3


class Keeper:
    def __init__(
        self,
        contacts: ContactPlan,
        fetcher: Fetcher,
        now: Callable[[], float],
        scripted: Sequence[FleetVersion] = (),
    ) -> None:
        """Keep the tables for the `scripted` versions of a run, or else for those that the leader gives notice of."""
        self._contacts, self._fetcher, self._now, self._scripted = contacts, fetcher, now, scripted
        self._stock = Stock(contacts)
        self._files = {name: self._stock.notice(name) for name in NOTICES}
        self._notices = dict.fromkeys(NOTICES, Notice())
        self._unwritten: set[str] = set()
        """The notices that have come from other hosts, until the disk has them."""
        self._makers: dict[Span, int] = {}
        """The process that is making each table."""
        self._failed_wall_s = -math.inf
        self._outdated: set[int] = set()

    async def gather(self) -> None:
        """Return once the nodes have what they need to start, or this host has failed to make it."""
        async with asyncio.TaskGroup() as tasks:
            asking = await self._fetcher.start(tasks)
            while await self._round(FIRST_AHEAD_S) and not self._is_failing:
                await asyncio.sleep(POLL_WALL_S)
            for task in asking:
                task.cancel()

    async def keep(self) -> None:
        """Extend and trim the tables for ever."""
        async with asyncio.TaskGroup() as tasks:
            await self._fetcher.start(tasks)
            while True:
                while await self._round(AHEAD_S):
                    await asyncio.sleep(SAMPLE_WALL_S)
                await asyncio.sleep(ROUND_WALL_S)

    @property
    def _is_failing(self) -> bool:
        """After a failure the keeper rests until its pulse is stale, so that others stop waiting for it."""
        return time.monotonic() < self._failed_wall_s + 2 * FROZEN_WALL_S

    async def _round(self, ahead_s: float) -> bool:
        """Do what can be done now, and return whether any table is still missing."""
        try:
            if not self._is_failing:
                self._stock.show_life()
            self._contacts.forget(self._now() - KEEP_S)
            self._hear()
            plans = self._plans()
            self._drop_outdated(plans[COMMITTED].almanac)
            await self._exchange(plans, ahead_s)
            for name in sorted(self._unwritten):  # Radios follow a notice at once, so its blocks come first.
                if self._files[name].write(self._notices[name]):
                    self._unwritten.remove(name)
            missing = self._missing(plans, ahead_s)
            self._make({span: plan for span, plan in missing.items() if self._is_made_here(span)})
        except OSError as error:
            self._fail(str(error))
            return True
        return bool(missing or self._makers)

    def _fail(self, why: str) -> None:
        if not self._is_failing:
            print(f"The contact tables cannot be kept: {why}.", file=sys.stderr, flush=True)
            self._failed_wall_s = time.monotonic()

    def _hear(self) -> None:
        """Take up the latest notices."""
        rehearsed = set(Almanac(self._notices[COMING].versions).digests)
        for name, file in self._files.items():
            known = [self._notices[name], *self._fetcher.notices(name)]
            written = file.read() if file.poll() else known[0]
            self._notices[name] = max(written, *known, key=attrgetter("order"))
            if self._notices[name] is not written:
                self._unwritten.add(name)
        for digest in rehearsed.difference(*(plan.almanac.digests for plan in self._plans().values())):
            self._contacts.discard(lambda span, digest=digest: span.versions == digest)  # type: ignore[misc]

    def _drop_outdated(self, almanac: Almanac) -> None:
        """Drop the large tables for route searches by older versions. A node that is behind joins its own again."""
        due = [one.number for one in almanac.versions if one.at_s <= self._now()]
        if (outdated := set(map(almanac.digest_of, due[:-_VERSIONS_KEPT]))) != self._outdated:
            self._outdated = outdated
            self._contacts.discard(lambda span: span.first < span.last and span.versions in outdated)

    def _plans(self) -> dict[str, ContactPlan]:
        versions = {name: notice.versions for name, notice in self._notices.items()}
        versions[COMMITTED] = tuple(self._scripted) or versions[COMMITTED]
        return {name: self._contacts.following(Almanac(some)) for name, some in versions.items()}

    async def _exchange(self, plans: dict[str, ContactPlan], ahead_s: float) -> None:
        """Sites take all blocks, so that one which was made for an order far ahead outlasts its maker."""
        digests, now_s = {digest for plan in plans.values() for digest in plan.almanac.digests}, self._now()
        spans = self._contacts.spans_for(now_s, now_s + ahead_s)
        first, last = min(span.first for span in spans), max(span.last for span in spans)

        def is_wanted(block: Block) -> bool:
            is_near = block.number <= last or self._fetcher.own_site is not None
            return block.versions in digests and first <= block.number and is_near

        if replaced := [block.number for block in await self._fetcher.exchange(is_wanted)]:
            self._contacts.discard(lambda span: span.first < span.last >= min(replaced))

    def _missing(self, plans: dict[str, ContactPlan], ahead_s: float) -> dict[Span, ContactPlan]:
        now_s, coming = self._now(), self._notices[COMING]
        missing = dict.fromkeys(plans[COMMITTED].missing(now_s, now_s + ahead_s), plans[COMMITTED])
        if coming.versions and now_s < coming.order[1] + AHEAD_S:
            spans = plans[COMING].missing(now_s, now_s + FIRST_AHEAD_S, coming.blocks)
            return dict.fromkeys(spans, plans[COMING]) | missing
        return missing

    def _is_made_here(self, span: Span) -> bool:
        return span.first < span.last or self._fetcher.is_made_here(Block(span.first, span.versions))

    def _make(self, tables: dict[Span, ContactPlan]) -> None:
        """Have a process make each of these, as far as there are cores, and end those whose table is not among them."""
        for span, pid in list(self._makers.items()):
            if span not in tables:
                os.kill(pid, signal.SIGKILL)
            ended, status = os.waitpid(pid, os.WNOHANG if span in tables else 0)
            if ended:
                del self._makers[span]
                if status and span in tables:
                    self._fail(f"the maker of {span} {how_it_ended(os.waitstatus_to_exitcode(status))}")
        for span, plan in tables.items():
            if span not in self._makers and len(self._makers) < usable_cores() and not self._is_failing:
                self._makers[span] = fork("overfly tables", partial(plan.make, span))
