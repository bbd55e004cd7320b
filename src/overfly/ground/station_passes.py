"""A station's side of its schedule: it points for the passes that are booked, and not for those that are denied.

It decides `Fleet.pointing_s` before each pass. A pass that has begun goes on, and one that was dropped is taken up
late if it turns out not to be denied.

The schedule is on its disk, since it may restart while it hears no leader. If it has lost that, any pass may have been
denied, so it takes none until a leader has told it.
"""

import math
from collections.abc import Sequence
from functools import partial

from overfly.contacts.plan import ContactPlan
from overfly.dtn.links import Links
from overfly.ground.network.messages import BookedPasses
from overfly.model import codec
from overfly.model.fleets.contact import Contact
from overfly.model.jobs.plan import BookedPass
from overfly.model.operations.denial import Denial
from overfly.model.ports import StationHost
from overfly.model.timeouts import CALL_WALL_S

_READ_AHEAD_S = 300
_DENIALS, _BOOKED = "denials", "booked"


class StationPasses:
    def __init__(self, host: StationHost, contacts: ContactPlan, links: Links) -> None:
        self._host, self._contacts, self._links = host, contacts, links
        self.version = 0, 0
        """That of the latest schedule which a leader has sent since this station started."""
        self._booked: Sequence[BookedPass] = ()
        self._denials: Sequence[Denial] = ()
        self._dropped: list[Contact] = []
        self._sync_s = -math.inf
        self._read_digest: int | None = None
        """That of the almanac by which the coming passes were last read."""

    def load(self) -> None:
        """Take up the schedule from before a restart. The radio is not on yet, so a pass under way can be left out."""
        host, fleet = self._host, self._contacts.fleet
        if label := host.disk.label(_DENIALS, _DENIALS):
            self._denials = codec.decode(label, tuple[Denial, ...])
        elif host.now() > 0:
            self._denials = (Denial(host.name, -math.inf, math.inf),)
        if self._denials:
            for contact in self._contacts.of(host.name, host.now(), host.now() + fleet.pointing_s):
                self._cancel_if_denied(contact)
            self._read_plan(self._denials)
        if label := host.disk.label(_DENIALS, _BOOKED):
            self._book([one for one in codec.decode(label, list[BookedPass]) if one.satellite in fleet.index])

    def follow(self, schedule: BookedPasses) -> None:
        host, self.version = self._host, schedule.version
        if (label := codec.encode(schedule.denials)) != host.disk.label(_DENIALS, _DENIALS):
            self._denials = schedule.denials
            host.disk.put(_DENIALS, _DENIALS, label, b"")
            host.disk.sync()
            self._take_up_allowed()
            self._read_plan(self._denials)
        if list(schedule.passes) != list(self._booked):
            self._book(schedule.passes)
            host.disk.put(_DENIALS, _BOOKED, codec.encode(schedule.passes), b"")
            if self._sync_s <= host.now():  # Each job may change the bookings, so they share their syncs.
                self._sync_s = host.now() + CALL_WALL_S * host.speed
                host.at(self._sync_s, host.disk.sync)

    def follow_almanac(self) -> None:
        """A new version may have added or changed passes in the stretch of the plan that has been read."""
        if self._read_digest != self._contacts.almanac.digest and self._has_denials_ahead():
            self._await_passes()

    def _book(self, passes: Sequence[BookedPass]) -> None:
        known, self._booked = set(self._booked), passes
        for booked in (booked for booked in passes if booked not in known):
            self._links.bookings.expect(booked, partial(self._is_booked, booked))

    def _is_booked(self, booked: BookedPass) -> bool:
        return booked in self._booked and not self._is_denied(booked.satellite, booked.start_s, booked.end_s)

    def _is_denied(self, satellite: str, start_s: float, end_s: float) -> bool:
        return any(denial.covers(satellite, self._host.name, start_s, end_s) for denial in self._denials)

    def _take_up_allowed(self) -> None:
        for contact in list(self._dropped):
            is_over = contact.end_s <= self._host.now()
            if not (is_over or self._is_denied(contact.peer, contact.start_s, contact.end_s)):
                self._dropped.remove(contact)
                self._links.note_resumed(contact)
                self._host.uncancel(contact)

    def _read_plan(self, denials: Sequence[Denial]) -> None:
        if denials is self._denials and self._has_denials_ahead():
            self._await_passes()
            self._host.at(self._host.now() + _READ_AHEAD_S, partial(self._read_plan, denials))

    def _has_denials_ahead(self) -> bool:
        return any(denial.until_s > self._host.now() for denial in self._denials)

    def _await_passes(self) -> None:
        host, pointing_s = self._host, self._contacts.fleet.pointing_s
        self._read_digest = digest = self._contacts.almanac.digest
        for contact in self._contacts.of(host.name, host.now(), host.now() + 2 * _READ_AHEAD_S + pointing_s):
            host.at(max(host.now(), contact.start_s - pointing_s), partial(self._decide, contact, digest))

    def _decide(self, contact: Contact, digest: int) -> None:
        if digest != self._contacts.almanac.digest:
            self.follow_almanac()
        elif self._host.now() < contact.start_s:
            self._cancel_if_denied(contact)

    def _cancel_if_denied(self, contact: Contact) -> None:
        is_open = not self._links.is_cancelled(contact.peer, contact.start_s)
        if is_open and self._is_denied(contact.peer, contact.start_s, contact.end_s):
            self._dropped = [*(one for one in self._dropped if one.end_s > self._host.now()), contact]
            self._links.cancel(contact)
