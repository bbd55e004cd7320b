"""A station's side of the passes that its owner has denied: it does not point for them.

It decides `Fleet.pointing_s` before each pass, so a denial can be withdrawn until then. A pass that has begun goes on.
"""

from collections.abc import Sequence
from functools import partial

from overfly.contacts.plan import ContactPlan
from overfly.dtn.links import Links
from overfly.model.contact import Contact
from overfly.model.denial import Denial
from overfly.model.ports import Host

_READ_AHEAD_S = 300


class StationDenials:
    def __init__(self, host: Host, contacts: ContactPlan, links: Links) -> None:
        self._host, self._contacts, self._links = host, contacts, links
        self._denials: Sequence[Denial] = ()

    def follow(self, denials: Sequence[Denial]) -> None:
        if denials != self._denials:
            self._denials = denials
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
        is_open = self._host.now() < contact.start_s and not self._links.is_cancelled(
            contact.peer, contact.start_s
        )
        if is_open and self.cover(contact.peer, contact.start_s, contact.end_s):
            self._links.cancel(contact)
