"""Runs a control site's etcd member until it fails or loses its quorum for good, and then replaces it with a new one.

`rules.py` decides each step, and argues why no acknowledged write is lost. This module carries the steps out. All
times here are wall time.
"""

import asyncio
import math
import random
import shutil
import sys
import time
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from overfly.model.errors import Unavailable
from overfly.model.events import failures
from overfly.model.events.event import Log
from overfly.model.events.failures import EtcdDied, RecordsLost, WithReason
from overfly.model.events.sites import (
    EtcdHandingOver,
    EtcdIdle,
    EtcdJoinFailed,
    EtcdMembership,
    EtcdNotServing,
    EtcdRecovering,
    EtcdServing,
    EtcdStandingDown,
    LossAccepted,
    RecordsCreated,
)
from overfly.model.timeouts import (
    BEAT_WALL_S,
    FROZEN_WALL_S,
    HUNG_WALL_S,
    PATIENCE_WALL_S,
    RECORDS_WALL_S,
    SAMPLE_WALL_S,
    SILENT_WALL_S,
    STUCK_WALL_S,
)
from overfly.runtime.etcd import rules
from overfly.runtime.etcd.address import MemberAddress
from overfly.runtime.etcd.checksums import Damaged
from overfly.runtime.etcd.client import Client
from overfly.runtime.etcd.copies import Copies
from overfly.runtime.etcd.exchange import StatusExchange
from overfly.runtime.etcd.incarnation import BadSnapshot, Incarnation
from overfly.runtime.etcd.labels import founder_label, fresh_label, next_label, stems_of
from overfly.runtime.etcd.leadership import seek_lead
from overfly.runtime.etcd.lineage import Lineage, Mark
from overfly.runtime.etcd.links import guard_peers, keep_links, make_socket_folder, watch_sockets
from overfly.runtime.etcd.loss_reports import describe_loss
from overfly.runtime.etcd.owner import Owner
from overfly.runtime.etcd.process import EtcdProcess, cluster_flags
from overfly.runtime.etcd.raft_paths import RaftPaths
from overfly.runtime.etcd.replica import Replica
from overfly.runtime.etcd.roll_call import Applied
from overfly.runtime.etcd.rules import MemberEntry, MemberStatus, Phase, Position, Statuses
from overfly.runtime.etcd.scrubber import in_thread
from overfly.runtime.etcd.state import Progress, Snapshot, State
from overfly.runtime.etcd.witnesses import Witnesses
from overfly.security.identity import Identity

STEP_S = 0.05
STEADY_WATCH_STEPS = 5
"""While the cluster is healthy, etcd is checked only once in this many intervals of `SAMPLE_WALL_S`.

Each check costs a Raft round trip among all sites.
"""
DOUBTFUL_FOR_S = 3 * FROZEN_WALL_S
"""How long a member waits for a quorum that is still possible, before it stops and is replaced.

The wait doubles each time that it runs out, so that a member that is slow to catch up gets enough time in the end.
"""
READ_AGAIN_S = 3.0
"""How often damaged copies are read again while the records count as lost, since a read error may pass."""
HAND_OVER_EVERY_S = HUNG_WALL_S
"""The shortest time between two transfers of etcd's leadership.

They are limited because a transfer fails the writes in progress, and may not solve the problem.
"""
REFUSE_AFTER_S = 2 * RECORDS_WALL_S
"""After this long without a quorum, calls fail at once instead of waiting for an election."""
WITNESS_WAIT_S = 2 * BEAT_WALL_S
"""The longest that the answer to a change waits for a witness, beyond the round trips. There may be none."""
REFUSAL_WAIT_S = 8.0
"""The longest that an operator who accepts a loss waits to hear of a refusal. A later one is only logged."""


class Disputed(Exception):
    """The sites' disks disagree, and only an operator can tell which are the fleet's own."""


class Mended(NamedTuple):
    records: Mapping[str, bytes]
    cursor_base: int = 0
    """What is added to a revision of these records to make a cursor."""


class AfterLoss(NamedTuple):
    """How to go on once an operator has accepted a loss of the records. The calls may block."""

    remains: Callable[[], bytes] = lambda: b""
    """Return what this site knows about jobs apart from the records. It may raise `Unavailable`."""
    mend: Callable[[Mapping[str, bytes], Mapping[str, bytes]], Mended] = lambda old, _: Mended(old)
    """Return the records with which to go on, from the newest that are left and the remains at every site.

    It may raise `Disputed`.
    """
    note_consent: Callable[[Mapping[str, bytes]], Mapping[str, bytes]] = lambda records: records
    """Return the records with which to go on if nothing is known to be lost, and the sites only awaited a witness."""


_AS_THEY_ARE = AfterLoss()


class Member:
    def __init__(
        self,
        name: str,
        members: Sequence[MemberAddress],
        folder: Path,
        binary: Path,
        *,
        founding: bool,
        log: Log,
        identity: Identity,
        witnesses: Witnesses | None = None,
        cut: Callable[[str, str], bool] = lambda a, b: False,
        after_loss: AfterLoss = _AS_THEY_ARE,
        owner: Owner | None = None,
        is_writer: Callable[[State], bool] = lambda _: False,
    ) -> None:
        """`is_writer` tells from the records whether this is the site that makes most commits."""
        self._is_writer = is_writer
        self.replica: Replica | None = None
        """The job records in memory, while this site may serve reads and writes of them. Otherwise None."""
        self._me = next(member for member in members if member.name == name)
        self._others = [member for member in members if member.name != name]
        self._sites = [member.name for member in members]
        self._binary, self._log, self._identity = binary.absolute(), log, identity
        self._after_loss, self._witnesses = after_loss, witnesses
        self._on_disk: Progress | None = None
        """How far the newest copy on the disk goes, while the site is idle."""
        self._has_served = False
        self._keeps_stem = False
        """Whether a consent that names this site's label is to hold for its next label too (rule 9)."""
        self._unwitnessed_since_s = math.inf
        """Since when all sites have been idle, and have heard no witness."""
        self._paths = RaftPaths(self._others, identity, log)
        self._cut: Callable[[str], bool] = lambda other: cut(name, other) or self._paths.is_narrow(other)
        self._copies = Copies(folder.absolute(), self._alarm, owner)
        self._founding = founding and not self._copies.labels()
        self._exchange = StatusExchange(
            self._me,
            self._others,
            self._answer,
            self._share,
            self._cut,
            identity,
            log,
            self._applied,
            self._give_lead,
        )
        self._status = MemberStatus(Phase.VOTING, founder_label(name))
        if not self._founding:
            self._retire_member()
        self._incarnation: Incarnation | None = None
        self._etcd: EtcdProcess | None = None
        self._doubtful_for_s, self._may_hand_over_s = DOUBTFUL_FOR_S, 0.0
        self._leading = asyncio.Lock()
        """It is held while this site changes the membership, or hands over the lead."""
        self._tries: Counter[str] = Counter()
        """How often this site has added a learner for each other one, since it last promoted one."""
        self._sockets = make_socket_folder()
        self._tasks: list[asyncio.Task[None]] = []

    @property
    def exchange(self) -> StatusExchange:
        return self._exchange

    async def run(self) -> None:
        """Keep a member running until `close` is called."""
        self._loop = asyncio.get_running_loop()
        self._status = replace(self._status, generation=self._copies.noted_generation())
        links = keep_links(self._sockets, self._others, self._exchange.statuses, self._cut, self._identity)
        guard = guard_peers(self._sockets, self._me, self._others, self._identity, self._takes_snapshot)
        paths = self._paths.run(self._exchange.statuses)
        lead = seek_lead(self._me.name, self._exchange, lambda: self._statuses, self._if_writer)
        works = self._exchange.run(), paths, links, guard, lead, self._live(), watch_sockets(self._sockets)
        self._tasks = [asyncio.create_task(work) for work in works]
        if self._witnesses is not None:
            self._witnesses.has = self._has
            telling = self._witnesses.run(self._reached, lambda: self._if_writer() is not None)
            self._tasks.append(asyncio.create_task(telling))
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

    def is_lost(self) -> bool:
        """Return whether the records count as lost, and the sites wait for an operator (rules 9 to 11)."""
        return rules.awaits_operator(self._statuses, len(self._sites)) and self._may_be_lost()

    def _may_be_lost(self) -> bool:
        """A station's host may only be slower to start than the sites' are, so its silence counts after a while."""
        has_waited = time.monotonic() > self._unwitnessed_since_s + PATIENCE_WALL_S
        return has_waited or rules.is_lost(self._statuses, len(self._sites))

    def why_lost(self) -> str | None:
        """Return why the sites wait for an operator, if they do, and what the operator can do."""
        return self._describe_loss()[1] if self.is_lost() else None

    def awaited_sites(self) -> list[str]:
        """Return the silent sites for which the others wait, although those are a majority."""
        return self._silent_sites() if rules.awaits_silent_sites(self._statuses, len(self._sites)) else []

    def _silent_sites(self) -> list[str]:
        return sorted(set(self._sites) - self._statuses.keys())

    def loss(self) -> frozenset[str]:
        """Return the labels that tell the loss which `accept_loss` would accept from any other. They may be none."""
        return frozenset() if self._status.quorate else rules.labels_of(self._statuses)

    def accept_loss(self) -> bool:
        """Let the sites go on from the newest records that are left. Return False if none are lost.

        Raises `Unavailable` if this site cannot tell yet.
        """
        if self._status.quorate:
            return False
        if silent := self._silent_sites():
            raise Unavailable(
                f"{', '.join(silent)} may have the job records, and must first be started or replaced"
            )
        if not self._may_be_lost():
            raise Unavailable("the control sites are still comparing their job records")
        statuses = self._statuses
        is_lost = rules.is_lost(statuses, len(self._sites))
        self._status = replace(self._status, accepted=rules.labels_of(statuses), accepts_no_loss=not is_lost)
        return True

    async def refusal(self) -> str | None:
        """Wait for the sites to act on the loss that was just accepted here. Return why they will not, or None."""
        consent, until_s = self._status.accepted, time.monotonic() + REFUSAL_WAIT_S
        while time.monotonic() < until_s:
            for status in self._statuses.values():
                if status.refused and stems_of(status.refused[0]) == stems_of(consent):
                    return status.refused[1]
                if status.phase is Phase.VOTING:
                    return None
            await asyncio.sleep(STEP_S)
        return None

    @property
    def _statuses(self) -> Statuses:
        self._weigh_marks()
        return {**self._exchange.statuses, self._me.name: self._status}

    def _test_of_marks(self) -> Callable[[Mark], bool] | None:
        """Return what tells whether this site's records lack a mark, or None while they have not been read."""
        if replica := self._incarnation and self._incarnation.replica:
            progress = replica.state.progress
            end = Mark(progress.generation, sys.maxsize)  # The rest of its own generation is on its way.
        elif self._on_disk is not None:
            progress, end = self._on_disk, self._on_disk.mark
        else:
            return None
        return lambda mark: progress.lineage.lacks(mark, end)

    def _has(self, mark: Mark) -> bool:
        return (lacks_mark := self._test_of_marks()) is not None and not lacks_mark(mark)

    def _weigh_marks(self) -> None:
        """Note the marks that this site's records lack, of all that it or another site has heard of (rule 10)."""
        heard = set(self._witnesses.marks.values() if self._witnesses else ())
        if (lacks_mark := self._test_of_marks()) is None:
            return
        heard.update(self._status.lacks, *(status.lacks for status in self._exchange.statuses.values()))
        # The highest of each generation is enough.
        highest = {mark.generation: mark for mark in sorted(heard)}
        lacks = frozenset(filter(lacks_mark, highest.values()))
        self._status = replace(self._status, lacks=lacks)
        if witnesses := self._witnesses:
            self._status = replace(
                self._status,
                unwitnessed=witnesses.are_unheard and not self._has_served,
                vouched_for=witnesses.have_vouched or self._has_served,
                expects_a_mark=witnesses.expect_a_mark,
                doubted=witnesses.have_doubts,
            )
        if lacks:
            self.replica = None

    def sealed_mark(self) -> bytes:
        """Return how far the records have got, for a witness to keep, or no bytes if this site does not serve."""
        replica, witnesses = self.replica, self._witnesses
        return witnesses.seal(replica.state.progress.mark) if replica and witnesses else b""

    async def tell_witness(self, sealed: bytes = b"") -> None:
        """Return once a plain station knows of a change, or that has turned out to take too long.

        `sealed` is the mark that came with the change's commit. Without it, a read must find how far the records are.
        """
        if not ((replica := self.replica) and (witnesses := self._witnesses) and witnesses.are_in_touch):
            return
        # A read through the log goes to etcd's leader, and from there to a majority.
        trips_s = 2 * self._exchange.roll_call.takes_wall_s + witnesses.round_trip_wall_s
        with suppress(TimeoutError, Unavailable):
            async with asyncio.timeout(WITNESS_WAIT_S + trips_s):
                if mark := witnesses.hear(sealed):
                    await replica.reach(mark)
                await witnesses.leave(mark or (await replica.current(SILENT_WALL_S + trips_s)).progress.mark)

    def _if_writer(self) -> Incarnation | None:
        return self._incarnation if self.replica and self._is_writer(self.replica.state) else None

    async def _give_lead(self, label: str) -> bool:
        """Hand over to the member `label`, if this site's member leads. Raises `Unavailable` if that fails."""
        async with self._leading:
            heir = next((one for one in self._status.members if one.label == label and not one.learner), None)
            if not (heir and self._incarnation and self._status.leads):
                return False
            self._log(EtcdHandingOver())
            await self._incarnation.client.move_leader(heir)
            return True

    def _reached(self) -> Mark | None:
        self._weigh_marks()
        return self.replica.state.progress.mark if self.replica else None

    def _answer(self, generation: int) -> MemberStatus:
        if generation > self._status.generation:
            self._copies.note_generation(generation)
            self._status = replace(self._status, generation=generation)
        self._weigh_marks()
        return self._status

    def _applied(self) -> Applied | None:
        if self.replica is None or not self._status.quorate:
            return None
        progress = self.replica.state.progress
        return Applied(progress.generation, progress.applied)

    async def _share(self, remains: bool) -> bytes:
        if remains:
            return await asyncio.to_thread(self._after_loss.remains)
        if self._incarnation is None:
            raise Unavailable("this site has no member")
        return await self._incarnation.share()

    async def _fetch(self) -> bytes:
        if not (quorate := [site for site, status in self._exchange.statuses.items() if status.quorate]):
            raise Unavailable("no site has a quorum")
        return await self._exchange.fetch_records(random.choice(quorate))

    def _takes_snapshot(self) -> bool:
        return self._incarnation is not None and self._incarnation.takes_snapshot()

    def _retire_member(self) -> None:
        self.replica = self._on_disk = None
        was = self._status
        label = next_label(was.label) if self._keeps_stem else fresh_label(self._me.name)
        self._status = MemberStatus(
            Phase.LOOKING, label, generation=was.generation, bad_snapshot=was.bad_snapshot, lacks=was.lacks
        )
        self._status = replace(
            self._status, refused=was.refused, accepted=was.accepted, accepts_no_loss=was.accepts_no_loss
        )

    async def _live(self) -> None:
        if self._founding:
            await self._run_member([founder_label(site) for site in self._sites], Snapshot())
        last_idle = self._status
        while True:
            self._retire_member()
            newest, records = await asyncio.to_thread(self._copies.keep_newest)
            self._on_disk, damaged = records.progress, not self._copies.is_whole
            new = self._copies.is_new and not damaged
            self._status = replace(self._status, phase=Phase.IDLE, newest=newest, damaged=damaged, new=new)
            if rules.has_worsened(last_idle, self._status):
                self._status = replace(self._status, label=fresh_label(self._me.name))
            last_idle, self._keeps_stem = self._status, True
            if newest != Position():
                lineage = records.progress.lineage
                generations = frozenset({newest.generation, *(end.generation for end in lineage.ends)})
                self._status = replace(self._status, generations=generations, since=lineage.since)
            self._log(EtcdIdle(newest.generation, newest.term, index=newest.entry))
            if (move := await self._next_move()) == "join":
                # A site that joins fetches newer records, and need not keep these in memory too.
                del records
                await self._join()
            elif move == "recover":
                await self._recover(records)
            await asyncio.sleep(STEP_S)

    async def _next_move(self) -> str:
        """Wait until this idle site must join, recover or look at its disk again. Raise the alarm for lost records."""
        reported, read_s = None, time.monotonic()
        while True:
            is_unwitnessed = rules.is_unwitnessed(self._statuses, len(self._sites))
            since_s = min(self._unwitnessed_since_s, time.monotonic())
            self._unwitnessed_since_s = since_s if is_unwitnessed else math.inf
            move = rules.next_move(self._me.name, self._statuses, len(self._sites))
            if move == "join" or (
                move == "recover" and (not self._witnesses or self._witnesses.have_had_time())
            ):
                self._unwitnessed_since_s = math.inf
                return move
            if self.is_lost() and self._describe_loss() != reported:
                # After a pause, the mark of a new generation may be heard before the statuses that explain it.
                await self._exchange.ask(self._sites)
            if self.is_lost() and (loss := self._describe_loss()) != reported:
                about, reason = reported = loss
                self._log(RecordsLost(about, [], reason))
            if self.is_lost() and time.monotonic() > read_s + READ_AGAIN_S:
                if await in_thread(self._copies.have_mended):
                    self._keeps_stem = False
                    return "look"
                read_s = time.monotonic()
            await asyncio.sleep(STEP_S)

    def _describe_loss(self) -> tuple[list[str], str]:
        return describe_loss(self._statuses, len(self._sites))

    async def _join(self) -> None:
        self._status = replace(self._status, phase=Phase.JOINING)
        # A joining etcd compares its list of members with that of any one peer, so wait until all peers agree.
        while views := {status.members for status in self._statuses.values() if status.quorate}:
            labels = [member.label for member in views.pop()]
            if not views and self._status.label in labels:
                await self._run_member(labels, None)
                return
            await asyncio.sleep(STEP_S)

    async def _recover(self, records: Snapshot) -> None:
        before, label = self._statuses, self._status.label
        generation, is_lost = (
            rules.new_generation(before, time.time()),
            rules.is_lost(before, len(self._sites)),
        )
        self._status = replace(self._answer(generation), phase=Phase.CLAIMING)
        if not rules.claim_holds(self._me.name, before, await self._exchange.ask(self._sites, generation)):
            return
        if self._statuses[self._me.name].lacks and not is_lost:
            return  # Those answers have told of a mark that was new here.
        lineage = (
            Lineage(since=generation) if is_lost else records.progress.lineage.after(records.progress.mark)
        )
        if is_lost:
            try:
                records = await self._after_accepted_loss(records)
            except Unavailable as error:
                return self._log(EtcdStandingDown(outlook="hopeless", reason=str(error)))
            except Disputed as error:
                self._keeps_stem = False
                self._status = replace(self._status, refused=(rules.labels_of(before), str(error)))
                return self._log(RecordsLost(sorted(before), [], reason=str(error)))
            self._log(LossAccepted(rules.without_whole_copy(before)))
        elif rules.has_consent(before):
            noted = self._after_loss.note_consent({entry.key: entry.value for entry in records.entries})
            records = records.changed_to(noted, after=0)
        if not is_lost and self._status.newest == Position():
            self._log(RecordsCreated())
        self._log(EtcdRecovering(generation, logs={s: c.newest for s, c in before.items()}))
        self._status = replace(self._status, phase=Phase.VOTING)
        progress = Progress(generation, revision=records.progress.revision, lineage=lineage)
        await self._run_member([label], replace(records, progress=progress))
        # The new cluster never ran, so no site has joined it. Delete its copy, which would otherwise count as the
        # newest.
        if not self._status.members:
            await asyncio.to_thread(self._copies.drop, label)

    async def _after_accepted_loss(self, old: Snapshot) -> Snapshot:
        """Return the records with which to go on.

        Any revision may have been handed out, as a term or a cursor. New cursors start from the Unix time in
        microseconds, as they do at a restore. That exceeds them all, since no fleet makes a million commits a second.
        """
        remains = {
            other.name: await self._exchange.fetch_records(other.name, remains=True) for other in self._others
        }
        remains[self._me.name] = await self._share(remains=True)
        records = {entry.key: entry.value for entry in old.entries}
        mended = await asyncio.to_thread(self._after_loss.mend, records, remains)
        return old.changed_to(mended.records, after=time.time_ns() // 1000 - mended.cursor_base)

    async def _run_member(self, labels: Sequence[str], start: Snapshot | None) -> None:
        """Run an etcd member in a cluster with the members `labels`, until it dies or must be stopped.

        It starts a new cluster from the records in `start`, or joins a running cluster if that is None.
        """
        label = self._status.label
        copy, flags = self._copies[label], cluster_flags(labels, new=start is not None)
        try:
            await asyncio.to_thread(self._copies.create, label, start)
            etcd = self._etcd = EtcdProcess(self._binary, label, copy.folder, self._sockets, flags)
        except OSError as error:
            self._failure(EtcdDied, f"it cannot be started: {error}")
            self._retire_member()
            await asyncio.sleep(SILENT_WALL_S)
            return
        client, roll_call = Client(self._sockets, self._sites), self._exchange.roll_call
        incarnation = self._incarnation = Incarnation(client, roll_call, copy, start)
        watching = asyncio.create_task(self._watch(etcd, incarnation))
        keeping = asyncio.create_task(incarnation.run(self._fetch, self._alarm))
        try:
            done, _ = await asyncio.wait((watching, keeping), return_when=asyncio.FIRST_COMPLETED)
            if watching not in done and isinstance(keeping.exception(), Unavailable):
                # If etcd has died, give `_watch` time to report that.
                await asyncio.wait([watching], timeout=SILENT_WALL_S)
            (watching if watching.done() else keeping).result()
        except Damaged as damage:
            self._copies.report(copy, damage)
        except (BadSnapshot, Unavailable, OSError) as error:
            self._log(EtcdStandingDown(outlook="hopeless", reason=str(error)))
        finally:
            self.replica = self._incarnation = None
            bad_snapshot = incarnation.took_snapshot and incarnation.replica is None
            self._status = replace(self._status, quorate=False, bad_snapshot=bad_snapshot)
            etcd.kill()
            watching.cancel()
            keeping.cancel()
            await asyncio.gather(watching, keeping, return_exceptions=True)
            await incarnation.client.close()

    async def _watch(self, etcd: EtcdProcess, incarnation: Incarnation) -> None:
        """Poll etcd and update this site's status, until etcd dies or the rules say that it must be stopped."""
        quorate_s = time.monotonic()
        outlook, since_s = "fine", quorate_s
        while etcd.running:
            if incarnation.too_far_behind:
                raise Unavailable("this member is too far behind to catch up from the leader's log")
            try:
                await self._check(incarnation)
            except Unavailable:
                self._status = replace(self._status, quorate=False)
                if self._status.phase is Phase.JOINING and not incarnation.answers.is_set():
                    etcd.hurry_learner()
            if self._statuses[self._me.name].lacks and incarnation.replica is not None:
                raise Unavailable("a node remembers writes that the job records lack")
            now_s = time.monotonic()
            if self._status.quorate:
                quorate_s, self._doubtful_for_s = now_s, DOUBTFUL_FOR_S
            enough = rules.count_voters(self._status.members) >= rules.min_voters(len(self._sites))
            serving = enough and now_s - quorate_s < REFUSE_AFTER_S
            if serving != (self.replica is not None):
                self._log(EtcdServing() if serving else EtcdNotServing())
                if serving:
                    self._has_served, self._keeps_stem = True, False
                    await in_thread(self._copies.note_serving)
            self.replica = incarnation.replica if serving and not self._status.lacks else None
            if (latest := rules.outlook(self._me.name, self._statuses, len(self._sites))) != outlook:
                outlook, since_s = latest, now_s
            if outlook != "fine" and now_s - since_s > (
                self._doubtful_for_s if outlook == "doubtful" else SILENT_WALL_S
            ):
                self._log(EtcdStandingDown(outlook))
                self._doubtful_for_s *= 2 if outlook == "doubtful" else 1
                return
            for _ in range(STEADY_WATCH_STEPS):
                await asyncio.sleep(SAMPLE_WALL_S)
                if not (etcd.running and rules.is_steady(self._statuses, len(self._sites))):
                    break
        await self._report_death(etcd)

    async def _report_death(self, etcd: EtcdProcess) -> None:
        if self._status.phase is Phase.VOTING:
            self._failure(EtcdDied, etcd.last_error())
        else:  # A join can fail merely because the membership changed at the same time.
            self._log(EtcdJoinFailed(reason=etcd.last_error()))
        if not self._status.members:
            self._retire_member()  # Before the pause, so that another site can be the learner meanwhile.
            await asyncio.sleep(SILENT_WALL_S)

    async def _check(self, incarnation: Incarnation) -> None:
        client = incarnation.client
        # A call to an etcd that is still joining hangs, so it gets a short timeout and is retried.
        joining = self._status.phase is Phase.JOINING
        learner, leads = await (
            client.role(BEAT_WALL_S) if joining else client.while_led(client.role(STUCK_WALL_S))
        )
        incarnation.answers.set()
        if incarnation.replica is None:
            return
        if learner:
            self._status = replace(self._status, phase=Phase.CAUGHT_UP)
            return
        incarnation.votes.set()
        await client.while_led(incarnation.replica.keep_up(STUCK_WALL_S))
        members = await client.known_members()
        first = not self._status.members
        self._status = replace(
            self._status, phase=Phase.VOTING, quorate=True, members=members, bad_snapshot=False, leads=leads
        )
        self._exchange.roll_call.leads = leads
        if first:
            await in_thread(lambda: self._copies.keep_only(self._status.label))
        if leads:
            # A change can fail, say if a learner has fallen behind again. The next check retries it.
            with suppress(Unavailable):
                async with self._leading:
                    await self._mend(client)
                await incarnation.compact([member.label for member in self._status.members if member.learner])

    async def _mend(self, client: Client) -> None:
        """Add, promote and remove etcd members until every reachable site has a voter.

        Only the leader's site does this.
        """

        def change_for(seen: rules.Membership) -> rules.Change | None:
            return rules.next_change(
                seen.members, self._statuses, len(self._sites), self._tries, seen.leaving
            )

        seen = await client.known_membership()
        while change := change_for(seen):
            # Refresh the site's status and then the membership, and go on only if they still call for the same change.
            await self._exchange.ask({change.member.site} & self._exchange.statuses.keys())
            if (
                not (await client.role())[1]
                or await client.membership() != seen
                or change_for(seen) != change
            ):
                return
            if change.verb == "remove" and change.member not in seen.leaving:
                await client.mark_as_leaving(change.member)
                seen = await client.membership()
                if change.member not in seen.leaving or change_for(seen) != change:
                    return
            await client.change(change)
            if change.verb == "add":
                self._tries[change.member.site] += 1
            elif change.verb == "promote":
                del self._tries[change.member.site]
            self._log(EtcdMembership(change=change.verb, site=change.member.site))
            seen = await client.membership()
            self._status = replace(self._status, members=seen.members)
            if change.verb == "remove":
                await client.revoke_mark(change.member)
            status = self._exchange.statuses.get(change.member.site)
            if change.verb == "remove" and status is not None and status.bad_snapshot:
                await self._hand_over(client, seen.members)

    async def _hand_over(self, client: Client, members: tuple[MemberEntry, ...]) -> None:
        """Transfer etcd's leadership to another member, after a joining site could not use this leader's database.

        That database may be damaged, and every joining site is sent the leader's.
        """
        running = {status.label for status in self._exchange.statuses.values() if status.quorate}
        successors = [member for member in members if member.label in running]
        if successors and time.monotonic() > self._may_hand_over_s:
            self._may_hand_over_s = time.monotonic() + HAND_OVER_EVERY_S
            self._log(EtcdHandingOver())
            await client.move_leader(random.choice(successors))
            raise Unavailable("another member leads now")

    def _alarm(self, damage: Damaged) -> None:
        """Log damage. This may be called from any thread."""
        reason = f"{damage}. This site gets a good copy by itself, unless no site has one"
        self._loop.call_soon_threadsafe(self._failure, failures.Damaged, reason)

    def _failure(self, kind: type[WithReason], reason: str) -> None:
        self._log(kind([self._me.name], [], reason))
