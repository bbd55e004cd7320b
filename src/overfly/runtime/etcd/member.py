"""A control site's etcd member: takes a seat, holds it while it can, and takes another.

`rules.py` decides each step, and argues why no acknowledged write is lost. This module carries the steps out.
All times here are wall time.
"""

import asyncio
import shutil
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from overfly.model.errors import Unavailable
from overfly.runtime.etcd import rules
from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.client import Client
from overfly.runtime.etcd.copies import Copies
from overfly.runtime.etcd.gate import Gate
from overfly.runtime.etcd.labels import founder_label, fresh_label
from overfly.runtime.etcd.links import guard_peers, keep_links, make_socket_folder
from overfly.runtime.etcd.process import EtcdProcess, cluster_flags
from overfly.runtime.etcd.rules import Card, Cards, Phase, Position, Seat
from overfly.runtime.security.identity import Identity

STEP_S = 0.05
WATCH_EVERY_S = 0.1
JOINER_TIMEOUT_S = 0.25
HOPELESS_FOR_S = 1.0
DOUBTFUL_FOR_S = 30.0
"""Doubles each time that it runs out, so that even a long catch-up gets to finish."""
FAILED_START_PAUSE_S = 1.0
REFUSE_AFTER_S = 3.0
"""Without a quorum for this long, calls fail at once instead of waiting for an election."""


class Member:
    def __init__(
        self,
        name: str,
        members: Sequence[MemberAddress],
        folder: Path,
        binary: Path,
        *,
        founding: bool,
        log: Callable[..., None],
        cut: Callable[[str, str], bool] = lambda a, b: False,
        identity: Identity | None = None,
    ) -> None:
        self.client: Client | None = None
        """Set while this site may answer for the records."""
        self._me = next(member for member in members if member.name == name)
        self._others = [member for member in members if member.name != name]
        self._sites = [member.name for member in members]
        self._binary, self._log, self._identity = binary.absolute(), log, identity
        self._cut: Callable[[str], bool] = lambda other: cut(name, other)
        self._copies = Copies(folder.absolute())
        self._founding = founding and not self._copies.labels()
        self._gate = Gate(self._me, self._others, self._answer, self._cut, identity)
        self._card = Card(Phase.VOTING, founder_label(name))
        if not self._founding:
            self._leave_seat()
        self._card = replace(self._card, generation=self._copies.noted_generation())
        self._etcd: EtcdProcess | None = None
        self._patience_s = DOUBTFUL_FOR_S
        self._sockets = make_socket_folder()
        self._tasks: list[asyncio.Task[None]] = []

    async def run(self) -> None:
        """Until `close()`."""
        links = keep_links(self._sockets, self._others, self._gate.cards, self._cut, self._identity)
        self._tasks = [asyncio.create_task(work) for work in (self._gate.run(), links, self._live())]
        if self._identity is not None:
            guard = guard_peers(self._sockets, self._me, self._others, self._identity)
            self._tasks.append(asyncio.create_task(guard))
        try:
            done, _ = await asyncio.wait(self._tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                if not task.cancelled():
                    task.result()
        finally:
            self.close()
            await asyncio.wait(self._tasks)

    def close(self) -> None:
        self.client = None
        for task in self._tasks:
            task.cancel()
        if self._etcd is not None:
            self._etcd.kill()
        shutil.rmtree(self._sockets, ignore_errors=True)

    @property
    def _cards(self) -> Cards:
        return {**self._gate.cards, self._me.name: self._card}

    def _answer(self, generation: int) -> Card:
        if generation > self._card.generation:
            self._copies.note_generation(generation)
            self._card = replace(self._card, generation=generation)
        return self._card

    def _leave_seat(self) -> None:
        self.client = None
        self._card = Card(Phase.LOOKING, fresh_label(self._me.name), generation=self._card.generation)

    async def _live(self) -> None:
        if self._founding:
            await self._hold_seat(cluster_flags([founder_label(site) for site in self._sites], new=True))
        while True:
            self._leave_seat()
            newest = await asyncio.to_thread(self._copies.keep_newest)
            self._card = replace(self._card, phase=Phase.IDLE, newest=newest)
            self._log("etcd_idle", term=newest.term, index=newest.entry)
            while (move := rules.next_move(self._me.name, self._cards, len(self._sites))) == "wait":
                await asyncio.sleep(STEP_S)
            await (self._join() if move == "join" else self._recover())
            await asyncio.sleep(STEP_S)

    async def _join(self) -> None:
        self._card = replace(self._card, phase=Phase.JOINING)
        # etcd checks its flags against the membership at any one peer, so wait until they all agree.
        while views := {card.seats for card in self._cards.values() if card.quorate}:
            labels = [seat.label for seat in views.pop()]
            if not views and self._card.label in labels:
                await self._hold_seat(cluster_flags(labels, new=False))
                return
            await asyncio.sleep(STEP_S)

    async def _recover(self) -> None:
        before, label = self._cards, self._card.label
        generation = rules.next_generation(before)
        self._card = replace(self._answer(generation), phase=Phase.CLAIMING)
        if not rules.claim_holds(self._me.name, before, await self._gate.ask(self._sites, generation)):
            return
        if self._card.newest == Position():
            self._failure("records_lost", "no control site has any records, so they start empty")
        self._log("etcd_recovering", generation=generation, logs={s: c.newest for s, c in before.items()})
        await asyncio.to_thread(self._copies.fork, label, generation)
        self._card = replace(self._card, phase=Phase.VOTING)
        await self._hold_seat(["--force-new-cluster", *cluster_flags([label], new=True)])
        if not self._card.seats:  # It never ran, so nobody has joined it, and it must not win next time.
            await asyncio.to_thread(self._copies.delete, label)

    async def _hold_seat(self, flags: Sequence[str]) -> None:
        """Run etcd until it dies or should stand down."""
        label = self._card.label
        self._etcd = EtcdProcess(
            self._binary,
            self._me,
            label,
            self._copies.path(label),
            self._sockets,
            flags,
            guarded=self._identity is not None,
        )
        client = Client(self._me.client, self._sites)
        try:
            await self._watch(self._etcd, client)
        finally:
            self.client = None
            self._card = replace(self._card, quorate=False)
            self._etcd.kill()
            await client.close()

    async def _watch(self, etcd: EtcdProcess, client: Client) -> None:
        quorate_s = time.monotonic()
        outlook, since_s = "fine", quorate_s
        while etcd.running:
            try:
                await self._check(client)
            except Unavailable:
                self._card = replace(self._card, quorate=False)
                if self._card.phase is Phase.JOINING:
                    etcd.hurry_learner()
            now_s = time.monotonic()
            if self._card.quorate:
                quorate_s, self._patience_s = now_s, DOUBTFUL_FOR_S
            enough = rules.count_voters(self._card.seats) >= rules.least_voters(len(self._sites))
            serving = enough and now_s - quorate_s < REFUSE_AFTER_S
            if serving != (self.client is not None):
                self._log("etcd_serving" if serving else "etcd_not_serving")
            self.client = client if serving else None
            if (latest := rules.outlook(self._me.name, self._cards, len(self._sites))) != outlook:
                outlook, since_s = latest, now_s
            if outlook != "fine" and now_s - since_s > (
                self._patience_s if outlook == "doubtful" else HOPELESS_FOR_S
            ):
                self._log("etcd_standing_down", outlook=outlook)
                self._patience_s *= 2 if outlook == "doubtful" else 1
                return
            await asyncio.sleep(WATCH_EVERY_S)
        await self._report_death(etcd)

    async def _report_death(self, etcd: EtcdProcess) -> None:
        if self._card.phase is Phase.VOTING:
            self._failure("etcd_died", etcd.last_words())
        else:  # A change of membership just then is enough to cause this.
            self._log("etcd_join_failed", reason=etcd.last_words())
        if not self._card.seats:
            self._card = replace(self._card, phase=Phase.LOOKING)
            await asyncio.sleep(FAILED_START_PAUSE_S)

    async def _check(self, client: Client) -> None:
        joining = self._card.phase is Phase.JOINING  # Then the call hangs, and should be tried afresh.
        learner, leads = await (client.standing(JOINER_TIMEOUT_S) if joining else client.standing())
        if learner:
            self._card = replace(self._card, phase=Phase.CAUGHT_UP)
            return
        seats = await client.seats()
        first = not self._card.seats
        self._card = replace(self._card, phase=Phase.VOTING, quorate=True, seats=seats)
        if first:
            await asyncio.to_thread(self._copies.keep_only, self._card.label)
        if leads:
            with suppress(Unavailable):  # Such as a learner that lags again. The next check tries anew.
                await self._mend(client, seats)

    async def _mend(self, client: Client, seats: tuple[Seat, ...]) -> None:
        while change := rules.next_change(seats, self._cards, len(self._sites)):
            # Act only on a card that is newer than the seat, and on a membership that is newer still.
            await self._gate.ask({change.seat.site} & self._gate.cards.keys())
            if (
                await client.seats() != seats
                or rules.next_change(seats, self._cards, len(self._sites)) != change
            ):
                return
            await client.change(change)
            self._log("etcd_membership", change=change.verb, site=change.seat.site)
            seats = await client.seats()
            self._card = replace(self._card, seats=seats)

    def _failure(self, kind: str, reason: str) -> None:
        self._log("failure", kind=kind, about=[self._me.name], jobs=[], reason=reason)
