"""A station's side of the passes that its owner has denied: it does not point for them.

It decides `Fleet.pointing_s` before each pass, so a denial can be withdrawn until then. A pass that has begun goes on.
The denials are on its disk, since it may restart while it hears no leader.
"""

from collections.abc import Sequence
from functools import partial

from overfly.contacts.plan import ContactPlan
from overfly.dtn.links import Links
from overfly.model import codec
from overfly.model.contact import Contact
from overfly.model.denial import Denial
from overfly.model.ports import Host

_READ_AHEAD_S = 300
_DENIALS = "denials"


class StationDenials:
    def __init__(self, host: Host, contacts: ContactPlan, links: Links) -> None:
        self._host, self._contacts, self._links = host, contacts, links
        self._denials: Sequence[Denial] = ()

    def load(self) -> None:
        """Take up the denials from before a restart. The radio is not on yet, so a pass under way is left out too."""
        host = self._host
        if label := host.disk.label(_DENIALS, _DENIALS):
            self._denials = codec.decode(label, tuple[Denial, ...])
            for contact in self._contacts.of(
                host.name, host.now(), host.now() + self._contacts.fleet.pointing_s
            ):
                self._cancel_if_denied(contact)
            self._read_plan(self._denials)

    def follow(self, denials: Sequence[Denial]) -> None:
        if denials != self._denials:
            self._denials = denials
            self._host.disk.put(_DENIALS, _DENIALS, codec.encode(denials), b"")
            self._host.disk.sync()
            self._read_plan(denials)

    def cover(self, satellite: str, start_s: float, end_s: float) -> bool:
        return any(denial.covers(satellite, self._host.name, start_s, end_s) for denial in self._denials)

    def _read_plan(self, denials: Sequence[Denial]) -> None:
        host, pointing_s = self._host, self._contacts.fleet.pointing_s
        if denials is self._denials and any(denial.until_s > host.now() for denial in denials):
            for contact in self._contacts.of(
                host.name, host.now(), host.now() + 2 * _READ_AHEAD_S + pointing_s
            ):
                host.at(max(host.now(), contact.start_s - pointing_s), partial(self._decide, contact))
            host.at(host.now() + _READ_AHEAD_S, partial(self._read_plan, denials))

    def _decide(self, contact: Contact) -> None:
        if self._host.now() < contact.start_s:
            self._cancel_if_denied(contact)

    def _cancel_if_denied(self, contact: Contact) -> None:
        is_open = not self._links.is_cancelled(contact.peer, contact.start_s)
        if is_open and self.cover(contact.peer, contact.start_s, contact.end_s):
            self._links.cancel(contact)
