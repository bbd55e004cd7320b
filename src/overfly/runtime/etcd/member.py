"""A control site's etcd member: takes a seat, holds it while it can, and takes another.

`rules.py` decides each step, and argues why no acknowledged write is lost. This module carries the steps out.
All times here are wall time.
"""

import asyncio
import random
import shutil
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from overfly.model.errors import Unavailable
from overfly.runtime.etcd import rules
from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.checksums import Damaged
from overfly.runtime.etcd.client import Client
from overfly.runtime.etcd.copies import Copies
from overfly.runtime.etcd.gate import Gate
from overfly.runtime.etcd.labels import founder_label, fresh_label
from overfly.runtime.etcd.links import guard_peers, keep_links, make_socket_folder
from overfly.runtime.etcd.process import EtcdProcess, cluster_flags
from overfly.runtime.etcd.replica import Replica
from overfly.runtime.etcd.rules import Card, Cards, Phase, Position, Seat
from overfly.runtime.etcd.scrubber import in_thread
from overfly.runtime.etcd.state import Progress, Snapshot
from overfly.runtime.etcd.tenure import Misled, Tenure
from overfly.security.identity import Identity

STEP_S = 0.05
WATCH_EVERY_S = 0.1
JOINER_TIMEOUT_S = 0.25
CHECK_TIMEOUT_S = 1.0
HOPELESS_FOR_S = 1.0
DOUBTFUL_FOR_S = 30.0
"""Doubles each time that it runs out, so that even a long catch-up gets to finish."""
FAILED_START_PAUSE_S = 1.0
HAND_OVER_EVERY_S = 60.0
"""At most. It costs the writes that are under way, and the fault may be the joiner's own."""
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
        identity: Identity,
        cut: Callable[[str, str], bool] = lambda a, b: False,
    ) -> None:
        self.replica: Replica | None = None
        """Set while this site may answer for the records."""
        self._me = next(member for member in members if member.name == name)
        self._others = [member for member in members if member.name != name]
        self._sites = [member.name for member in members]
        self._binary, self._log, self._identity = binary.absolute(), log, identity
        self._cut: Callable[[str], bool] = lambda other: cut(name, other)
        self._copies = Copies(folder.absolute(), self._alarm)
        self._founding = founding and not self._copies.labels()
        self._gate = Gate(self._me, self._others, self._answer, self._share, self._cut, identity)
        self._card = Card(Phase.VOTING, founder_label(name))
        if not self._founding:
            self._leave_seat()
        self._tenure: Tenure | None = None
        self._etcd: EtcdProcess | None = None
        self._patience_s, self._may_hand_over_s = DOUBTFUL_FOR_S, 0.0
        self._sockets = make_socket_folder()
        self._tasks: list[asyncio.Task[None]] = []

    async def run(self) -> None:
        """Until `close()`."""
        self._loop = asyncio.get_running_loop()
        self._card = replace(self._card, generation=self._copies.noted_generation())
        links = keep_links(self._sockets, self._others, self._gate.cards, self._cut, self._identity)
        guard = guard_peers(self._sockets, self._me, self._others, self._identity, self._takes_snapshot)
        self._tasks = [asyncio.create_task(work) for work in (self._gate.run(), links, guard, self._live())]
        try:
            done, _ = await asyncio.wait(self._tasks, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                if not task.cancelled():
                    task.result()
        finally:
            self.close()
            await asyncio.wait(self._tasks)

    def close(self) -> None:
        self.replica = None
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

    async def _share(self) -> bytes:
        if self._tenure is None:
            raise Unavailable("this site has no seat")
        return await self._tenure.share()

    async def _fetch(self) -> bytes:
        if not (quorate := [site for site, card in self._gate.cards.items() if card.quorate]):
            raise Unavailable("no site has a quorum")
        return await self._gate.fetch_records(random.choice(quorate))

    def _takes_snapshot(self) -> bool:
        return self._tenure is not None and self._tenure.takes_snapshot()

    def _leave_seat(self) -> None:
        self.replica = None
        was, label = self._card, fresh_label(self._me.name)
        self._card = Card(Phase.LOOKING, label, generation=was.generation, bad_snapshot=was.bad_snapshot)

    async def _live(self) -> None:
        if self._founding:
            await self._hold_seat([founder_label(site) for site in self._sites], Snapshot())
        while True:
            self._leave_seat()
            newest, records = await asyncio.to_thread(self._copies.keep_newest)
            self._card = replace(self._card, phase=Phase.IDLE, newest=newest, damaged=self._copies.has_damage)
            self._log("etcd_idle", generation=newest.generation, term=newest.term, index=newest.entry)
            while (move := rules.next_move(self._me.name, self._cards, len(self._sites))) == "wait":
                await asyncio.sleep(STEP_S)
            if move == "join":
                del records  # A joiner gets newer ones, and need not hold these in memory too.
                await self._join()
            else:
                await self._recover(records)
            await asyncio.sleep(STEP_S)

    async def _join(self) -> None:
        self._card = replace(self._card, phase=Phase.JOINING)
        # etcd checks its flags against the membership at any one peer, so wait until they all agree.
        while views := {card.seats for card in self._cards.values() if card.quorate}:
            labels = [seat.label for seat in views.pop()]
            if not views and self._card.label in labels:
                await self._hold_seat(labels, None)
                return
            await asyncio.sleep(STEP_S)

    async def _recover(self, records: Snapshot) -> None:
        before, label = self._cards, self._card.label
        generation = rules.next_generation(before)
        self._card = replace(self._answer(generation), phase=Phase.CLAIMING)
        if not rules.claim_holds(self._me.name, before, await self._gate.ask(self._sites, generation)):
            return
        if self._card.newest == Position():
            self._failure("records_lost", "no control site has any records, so they start empty")
        self._log("etcd_recovering", generation=generation, logs={s: c.newest for s, c in before.items()})
        self._card = replace(self._card, phase=Phase.VOTING)
        progress = Progress(generation, revision=records.progress.revision)
        await self._hold_seat([label], replace(records, progress=progress))
        if not self._card.seats:  # It never ran, so nobody has joined it, and it must not win next time.
            await asyncio.to_thread(self._copies.drop, label)

    async def _hold_seat(self, labels: Sequence[str], start: Snapshot | None) -> None:
        """Run etcd until it dies or should stand down: a new cluster from `start`, or else as a joiner."""
        label = self._card.label
        copy, flags = self._copies[label], cluster_flags(labels, new=start is not None)
        try:
            await asyncio.to_thread(self._copies.create, label, start)
            etcd = self._etcd = EtcdProcess(self._binary, label, copy.folder, self._sockets, flags)
        except OSError as error:
            self._failure("etcd_died", f"it cannot be started: {error}")
            await asyncio.sleep(FAILED_START_PAUSE_S)
            return
        tenure = self._tenure = Tenure(Client(self._sockets, self._sites), copy, start)
        watching = asyncio.create_task(self._watch(etcd, tenure))
        keeping = asyncio.create_task(tenure.run(self._fetch, self._alarm))
        try:
            done, _ = await asyncio.wait((watching, keeping), return_when=asyncio.FIRST_COMPLETED)
            if watching not in done and isinstance(keeping.exception(), Unavailable):
                await asyncio.wait([watching], timeout=HOPELESS_FOR_S)  # If etcd has died, let that be told.
            (watching if watching.done() else keeping).result()
        except Damaged as damage:
            self._copies.report(copy, damage)
        except (Misled, Unavailable, OSError) as error:
            self._log("etcd_standing_down", outlook="hopeless", reason=str(error))
        finally:
            self.replica = self._tenure = None
            bad_snapshot = tenure.took_snapshot and tenure.replica is None
            self._card = replace(self._card, quorate=False, bad_snapshot=bad_snapshot)
            etcd.kill()
            watching.cancel()
            keeping.cancel()
            await asyncio.gather(watching, keeping, return_exceptions=True)
            await tenure.client.close()

    async def _watch(self, etcd: EtcdProcess, tenure: Tenure) -> None:
        quorate_s = time.monotonic()
        outlook, since_s = "fine", quorate_s
        while etcd.running:
            if tenure.too_far_behind:
                raise Unavailable("this member is too far behind to catch up from the leader's log")
            try:
                await self._check(tenure)
            except Unavailable:
                self._card = replace(self._card, quorate=False)
                if self._card.phase is Phase.JOINING and not tenure.answers.is_set():
                    etcd.hurry_learner()
            now_s = time.monotonic()
            if self._card.quorate:
                quorate_s, self._patience_s = now_s, DOUBTFUL_FOR_S
            enough = rules.count_voters(self._card.seats) >= rules.least_voters(len(self._sites))
            serving = enough and now_s - quorate_s < REFUSE_AFTER_S
            if serving != (self.replica is not None):
                self._log("etcd_serving" if serving else "etcd_not_serving")
            self.replica = tenure.replica if serving else None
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

    async def _check(self, tenure: Tenure) -> None:
        client = tenure.client
        joining = self._card.phase is Phase.JOINING  # Then the call hangs, and should be tried afresh.
        learner, leads = await (client.standing(JOINER_TIMEOUT_S) if joining else client.standing())
        tenure.answers.set()
        if tenure.replica is None:
            return
        if learner:
            self._card = replace(self._card, phase=Phase.CAUGHT_UP)
            return
        tenure.votes.set()
        await tenure.replica.current(CHECK_TIMEOUT_S)
        seats = await client.known_seats()
        first = not self._card.seats
        self._card = replace(self._card, phase=Phase.VOTING, quorate=True, seats=seats, bad_snapshot=False)
        if first:
            await in_thread(lambda: self._copies.keep_only(self._card.label))
        if leads:
            with suppress(Unavailable):  # Such as a learner that lags again. The next check tries anew.
                await self._mend(client, seats)
                await tenure.compact([seat.label for seat in self._card.seats if seat.learner])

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
            card = self._gate.cards.get(change.seat.site)
            if change.verb == "remove" and card is not None and card.bad_snapshot:
                await self._hand_over(client, seats)

    async def _hand_over(self, client: Client, seats: tuple[Seat, ...]) -> None:
        """Let another member lead, since this one's database may be damaged and joiners are sent the leader's."""
        running = {card.label for card in self._gate.cards.values() if card.quorate}
        heirs = [seat for seat in seats if seat.label in running]
        if heirs and time.monotonic() > self._may_hand_over_s:
            self._may_hand_over_s = time.monotonic() + HAND_OVER_EVERY_S
            self._log("etcd_handing_over")
            await client.hand_lead_to(random.choice(heirs))
            raise Unavailable("another member leads now")

    def _alarm(self, damage: Damaged) -> None:
        """May be called from any thread."""
        reason = f"{damage}. This site gets a good copy by itself, unless no site has one"
        self._loop.call_soon_threadsafe(self._failure, "damaged", reason)

    def _failure(self, kind: str, reason: str) -> None:
        self._log("failure", kind=kind, about=[self._me.name], jobs=[], reason=reason)
