"""The bundle agent: the part of a node that its radio talks to."""

from abc import ABC, abstractmethod
from collections.abc import Sequence

from overfly.dtn.custody import Custody
from overfly.dtn.forwarding import Forwarder
from overfly.dtn.links import Links
from overfly.dtn.store import Held, Store
from overfly.model.bundles import Bundle, ControlBundle, DataBundle
from overfly.model.contact import Contact
from overfly.model.fleet import GROUND, Fleet
from overfly.model.messages import Detour, MissedContact
from overfly.model.plan import Output
from overfly.model.ports import DAMAGE, Host
from overfly.orbits.contacts import ContactPlan
from overfly.orbits.routes import Router


class Agent(ABC):
    """Satellites and stations say what to do with what arrives."""

    def __init__(self, host: Host, fleet: Fleet, contacts: ContactPlan) -> None:
        self.host = host
        self.fleet = fleet
        self.boot_s = host.now()
        self.router = Router(fleet, contacts)
        self.links = Links(host, self.router)
        self.store = Store(host, self._lost_piece)
        self.custody = Custody(host, fleet, self.links, self.store, self)
        my_address = GROUND if fleet.is_station(host.name) else host.name
        self.forwarder = Forwarder(host, self.links, my_address, self.read_control_bundle)

    def start(self) -> None:
        self.host.log("started")
        self.store.load()
        if (reason := self.host.disk.label(DAMAGE, DAMAGE)) is not None:
            self.report_damage(reason.decode())
            self.host.disk.delete(DAMAGE, DAMAGE)
            self.host.disk.sync()

    def report_damage(self, reason: str) -> None:
        """Raise the alarm. Satellites and stations also pass it on to ground control, for the operators to see."""
        self.host.log("failure", kind="damaged", about=[self.host.name], jobs=[], reason=reason)

    def _lost_piece(self, held: Held) -> None:
        self.report_damage("A piece did not match its checksum, and was given up.")
        self.corrupted(held)

    def jobs(self) -> list[str]:
        """The jobs that this node is working on."""
        return list(self.store.jobs)

    def link_up(self, contact: Contact) -> None:
        self.links.opened(contact)
        self.forwarder.review()
        self.custody.review()

    def link_down(
        self, contact: Contact, unsent: Sequence[ControlBundle | DataBundle], *, broken: bool
    ) -> None:
        cut_until_s = contact.end_s if contact.peer in self.links.up else 0
        self.links.closed(contact, broken=broken)
        self.forwarder.review([bundle for bundle in unsent if isinstance(bundle, ControlBundle)])
        jobs = self.custody.link_down(contact.peer)
        if broken and contact.start_s >= self.boot_s:
            about = [contact.peer, self.host.name]
            self.host.log("failure", kind="missed_contact", about=about, jobs=sorted(jobs))
            self.report_missed_contact(MissedContact(contact.peer, self.host.now(), cut_until_s))

    def receive(self, peer: str, bundle: Bundle) -> None:
        if isinstance(bundle, ControlBundle):
            self.forwarder.receive(bundle)
        elif peer not in self.links.up:
            return  # too late to answer, so the sender is already sending it another way
        elif isinstance(bundle, DataBundle):
            self.custody.receive(peer, bundle)
        else:
            self.custody.signal(peer, bundle)

    @abstractmethod
    def read_control_bundle(self, body: bytes) -> None: ...

    @abstractmethod
    def report_missed_contact(self, silence: MissedContact) -> None: ...

    @abstractmethod
    def wants(self, job: str) -> bool: ...

    @abstractmethod
    def arrived(self, held: Held) -> None: ...

    @abstractmethod
    def corrupted(self, held: Held) -> None: ...

    def make_room(self, job: str, size_mb: float) -> bool:
        return False

    def saved(self, output: Output) -> None:  # noqa: B027 (stations ship nothing)
        pass

    def detoured(self, detour: Detour) -> None:  # noqa: B027
        pass
