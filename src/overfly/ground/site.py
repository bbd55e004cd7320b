"""A control site: a station that also answers clients, and leads when no other site does."""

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

TAKE_OFFICE_WALL_S, LONGEST_TAKE_OFFICE_WALL_S = 2.0, 32.0
"""Taking office is slower the more jobs are live. So when terms follow fast, each winner gets twice as long."""


class SiteCore(StationCore):
    host: SiteHost

    def __init__(self, host: SiteHost, fleet: Fleet, contacts: ContactPlan) -> None:
        super().__init__(host, fleet, contacts)
        self.archive = Archive(host, fleet, self.roll, self.calls)
        self.registry = Registry(host, self.archive)
        catalogue = Catalogue(host.records, self.archive)
        self.desk = Desk(host, fleet, self.roll, self.calls, self.vault, self.registry, catalogue)
        self.operators = OperatorsDesk(host, fleet, self.roll, self.calls)
        self.stocktaking = Stocktaking(host, fleet, self.roll, self.vault, self.archive, self._report)
        self._contacts = contacts
        self._leader: Leader | None = None
        self._rival = (0, 0.0)
        """The latest term seen in the records, and when it was first seen."""
        self._take_office_wall_s = TAKE_OFFICE_WALL_S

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
        if self.leader is None:
            return super().heartbeat()
        office = self.leader.office
        return Heartbeat(self.host.name, self.boot_s, self.linked_s, office.pen.term, office.health.down)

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
        """Lead, or watch the leader. A compare-and-swap decides who does; the timing only makes clashes rare."""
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
        if holder != self.host.name and not self._has_lapsed(seen):
            return
        term = await self.host.records.commit({LEADER: seen}, {LEADER: self.host.name.encode()})
        if term is not None:
            if entry is not None:  # It may never have been silent, if only its porter was stuck.
                self.roll.first_tries.trouble(holder)
            leader = Leader(
                Office(self.host, self.fleet, self.roll, self._contacts, self.router, self.tell, term),
                self.registry,
            )
            await leader.take_office()
            self._leader = leader
            self.host.log("elected", term=term, jobs=len(leader.cases))
            self._beat()

    def _has_lapsed(self, term: int) -> bool:
        """A leader that has been heard in this term is given up at once; one that is still taking office, later."""
        if self.roll.lead is not None and self.roll.lead.term == term:
            return self.roll.leader is None
        if self._rival[0] != term:
            is_in_a_row = self.host.now() - self._rival[1] < LONGEST_TAKE_OFFICE_WALL_S * self.host.speed
            longer_wall_s = min(2 * self._take_office_wall_s, LONGEST_TAKE_OFFICE_WALL_S)
            self._take_office_wall_s = longer_wall_s if self._rival[0] and is_in_a_row else TAKE_OFFICE_WALL_S
            self._rival = term, self.host.now()
        return self.host.now() - self._rival[1] > self._take_office_wall_s * self.host.speed
