"""What a leader and its cases share, for one term."""

from collections.abc import Callable

from overfly.dtn.seals import Seals
from overfly.ground.control.booking import Booker
from overfly.ground.control.courier import Courier
from overfly.ground.control.health import Health
from overfly.ground.control.logbook import Logbook
from overfly.ground.control.outages import Outages
from overfly.ground.control.reliance import Reliance
from overfly.ground.network.notes import Note
from overfly.ground.network.roll import SILENT_WALL_S, Roll
from overfly.ground.records.schema import Pen
from overfly.model.fleet import Fleet
from overfly.model.ports import SiteHost
from overfly.orbits.contacts import ContactPlan
from overfly.orbits.routes import Router

LANDED_FRESH_WALL_S = 5.0


class Office:
    def __init__(
        self,
        host: SiteHost,
        fleet: Fleet,
        roll: Roll,
        contacts: ContactPlan,
        router: Router,
        tell: Callable[[str, Note], None],
        term: int,
    ) -> None:
        self.host = host
        self.fleet = fleet
        self.contacts = contacts
        self.roll = roll
        self.tell = tell
        self.since_s = host.now()
        self.in_term = True
        self.pen = Pen(host.records, term)
        self.logbook = Logbook(host)
        self.outages = Outages()
        self.booker = Booker(host, fleet, self.outages, lambda: roll.first_tries.top_speed)
        self.health = Health(roll.lead.down if roll.lead else {})
        self.reliance = Reliance()
        self.seals = Seals(host, on_ground=True)
        self.courier = Courier(host, self.seals, router, tell, self.avoid, self.outages)

    def wall(self, seconds: float) -> float:
        """So much wall time, in mission seconds."""
        return seconds * self.host.speed

    def landed_since_s(self) -> float:
        """Stations repeat what they hold, so older word than this comes from one that has lost it."""
        return self.host.now() - self.wall(LANDED_FRESH_WALL_S)

    def cut_off(self) -> set[str]:
        """Stations that should have been heard from, and have not."""
        silent = self.roll.silent()
        if self.host.now() - self.since_s < self.wall(SILENT_WALL_S):
            silent.intersection_update(self.fleet.depots)  # the others speak only once they know who leads
        return silent

    def down(self) -> dict[str, float]:
        """The nodes that are down or cut off, and since when."""
        return {
            name: max(self.since_s, self.roll.heard_s(name)) for name in self.cut_off()
        } | self.health.down

    def avoid(self) -> frozenset[str]:
        """Nodes that nothing new should rely on."""
        cut = (node for node in self.health.cut(self.host.now()) if not self.fleet.is_station(node))
        return frozenset(self.cut_off().union(self.health.accused, cut))

    def troubled_since(self, nodes: frozenset[str], time_s: float) -> set[str]:
        """Those of these nodes, and of the control sites, that something is known to have gone wrong with."""
        troubled = {node for node in nodes if self.health.troubled_since(node, time_s)}
        return troubled | (self.cut_off() & nodes) | self.roll.first_tries.troubled_since(nodes, time_s)
