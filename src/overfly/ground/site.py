"""A control site: a station that also answers clients, and leads when no other site does.

A compare-and-swap on the records decides who leads. The timing only makes clashes rare:

- A site *claims* its term in every heartbeat, from winning it, through taking office, until it resigns.
- Rivals wait for as long as they hear the claim. So a winner has all the time that it needs, and one that falls
  silent is replaced just as a leader is.
- A claim cannot outlast its use. A winner waits only for the records and a leader keeps checking them, and either
  resigns at the first call that fails.
- A winner that could not take office stands aside, or it would win again before its rivals had stopped waiting.
"""

from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.control.leader import Leader
from overfly.ground.control.office import Office
from overfly.ground.delivery.stocktaking import Stocktaking
from overfly.ground.desk import Desk
from overfly.ground.network.calls import UNSURE
from overfly.ground.network.notes import (
    Admit,
    AskRuns,
    Cancel,
    DryRun,
    Finding,
    Heartbeat,
    Hold,
    Lend,
    Note,
    OperatorsNote,
    Reply,
)
from overfly.ground.network.roll import BEAT_WALL_S, SILENT_WALL_S
from overfly.ground.operators import OperatorsDesk
from overfly.ground.records.archive import Archive
from overfly.ground.records.archivist import Archivist
from overfly.ground.records.catalogue import Catalogue
from overfly.ground.records.registry import Registry
from overfly.ground.records.schema import LEADER, Deposed
from overfly.ground.station import StationCore
from overfly.model.errors import Unavailable
from overfly.model.fleet import Fleet
from overfly.model.future import spawn
from overfly.model.job import Answer
from overfly.model.ports import SiteHost, sleep
from overfly.orbits.contacts import ContactPlan

FIRST_CLAIM_WALL_S = 2.0
"""For a term that is in the records and has not been heard of: the line from its winner may have to be made again."""
STAND_ASIDE_WALL_S = FIRST_CLAIM_WALL_S + 2 * BEAT_WALL_S


class _Claim(NamedTuple):
    term: int
    at_s: float
    good_for_wall_s: float


class SiteCore(StationCore):
    host: SiteHost

    def __init__(self, host: SiteHost, fleet: Fleet, contacts: ContactPlan) -> None:
        super().__init__(host, fleet, contacts)
        self.archive = Archive(host, fleet, self.roll, self.calls, self.report_damage)
        self.registry = Registry(host, self.archive)
        catalogue = Catalogue(host.records, self.archive)
        self.desk = Desk(host, fleet, self.roll, self.calls, self.vault, self.registry, catalogue)
        self.operators = OperatorsDesk(host, fleet, self.roll, self.calls)
        self.stocktaking = Stocktaking(host, fleet, self.roll, self.vault, self.archive, self._report)
        self._contacts = contacts
        self._leader: Leader | None = None
        self._taking_office = 0
        """In which term, if it is."""
        self._claims: dict[str, _Claim] = {}
        """The latest of each site."""

    @property
    def leader(self) -> Leader | None:
        """Ground control, if it is here."""
        return self._leader if self._leader and self._leader.office.in_term else None

    @property
    def leads(self) -> bool:
        return self.leader is not None

    @property
    def serving(self) -> bool:
        return self.roll.leader is not None

    def start(self) -> None:
        super().start()
        spawn(self._stand())
        spawn(Archivist(self.host, self.fleet, self.roll, self.calls, self.archive, self._report).work())
        spawn(self.stocktaking.work())

    def jobs(self) -> list[str]:
        return list(self.leader.cases) if self.leader else super().jobs()

    def heed(self, note: Note) -> None:
        super().heed(note)
        if isinstance(note, Heartbeat) and note.claim:
            self._claims[note.station] = _Claim(note.claim, self.host.now(), SILENT_WALL_S)
        if isinstance(note, Admit) and self.calls.is_repeat(note.asker, note.ticket):
            return
        if isinstance(note, Lend):
            self.tell(note.asker, Reply(note.ticket, Answer(200, body=self.archive.lend(note.segment))))
        elif isinstance(note, Hold):
            spawn(self._hold(note))
        elif self.leader is not None:
            self.leader.heed(note)
        elif isinstance(note, Admit | DryRun | Cancel | AskRuns | OperatorsNote):
            self.tell(note.asker, Reply(note.ticket, UNSURE))

    def heartbeat(self) -> Heartbeat:
        beat = super().heartbeat()
        if self.leader is None:
            return replace(beat, claim=self._taking_office)
        office = self.leader.office
        return replace(beat, term=office.pen.term, down=office.health.down, claim=office.pen.term)

    def _report(self, finding: Finding) -> None:
        self.host.log("failure", kind=finding.kind, about=finding.about, jobs=finding.jobs)
        self._tell_leader(finding)

    async def _hold(self, hold: Hold) -> None:
        try:
            await self.archive.catch_up(hold.segments)
        except Unavailable:
            return self.tell(hold.asker, Reply(hold.ticket, UNSURE))
        self.tell(hold.asker, Reply(hold.ticket, Answer(200)))

    async def _stand(self) -> None:
        """Lead, or watch whoever does."""
        while True:
            try:
                if self.leader is not None:
                    await self.leader.office.pen.check()
                elif self.roll.leader in (None, self.host.name):
                    await self._campaign()
            except (Deposed, Unavailable):
                self.roll.first_tries.trouble(self.host.name)
                if self._leader is not None:
                    self._leader.resign()
            asleep_s = self.host.now()
            await sleep(self.host, BEAT_WALL_S * self.host.speed)
            if self.host.now() - asleep_s > SILENT_WALL_S * self.host.speed:
                # It is this site that was silent. Listen before blaming the leader.
                self.roll.first_tries.trouble(self.host.name)
                await sleep(self.host, 2 * BEAT_WALL_S * self.host.speed)

    async def _campaign(self) -> None:
        entry = await self.host.records.get(LEADER)
        # The first term is the first site's to take, so that operators know where to look.
        holder, seen = (entry.value.decode(), entry.revision) if entry else (self.fleet.sites[0], 0)
        if holder != self.host.name and not self._has_lapsed(holder, seen):
            return
        term = await self.host.records.commit({LEADER: seen}, {LEADER: self.host.name.encode()})
        if term is not None:
            if entry is not None:  # It may never have been silent, if only its porter was stuck.
                self.roll.first_tries.trouble(holder)
            await self._take_office(term)

    async def _take_office(self, term: int) -> None:
        office = Office(self.host, self.fleet, self.roll, self._contacts, self.router, self.tell, term)
        leader = Leader(office, self.registry)
        self._taking_office = term
        self._beat()
        try:
            await leader.take_office()
        except Unavailable:
            self._taking_office = 0
            await sleep(self.host, STAND_ASIDE_WALL_S * self.host.speed)
            raise
        self._leader, self._taking_office = leader, 0
        self.host.log("elected", term=term, jobs=len(leader.cases))
        self._beat()

    def _has_lapsed(self, holder: str, term: int) -> bool:
        if holder not in self._claims or self._claims[holder].term != term:
            self._claims[holder] = _Claim(term, self.host.now(), FIRST_CLAIM_WALL_S)
        claim = self._claims[holder]
        return self.host.now() - claim.at_s >= claim.good_for_wall_s * self.host.speed
