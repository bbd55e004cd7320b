"""The leader's side of publishing the contact plan: it writes notices, which its host passes on to all others."""

from collections.abc import Sequence
from pathlib import Path

from overfly.contacts.notices import COMMITTED, Notice, NoticeFile
from overfly.contacts.plan import ContactPlan
from overfly.model.almanac import FleetVersion, basis_of
from overfly.model.ports import Clock


class NoticePublisher:
    def __init__(self, clock: Clock, folder: Path, contacts: ContactPlan) -> None:
        self._clock, self._folder, self._contacts = clock, folder, contacts

    def follow(self, versions: Sequence[FleetVersion], led_s: float) -> None:
        fleet = self._contacts.fleet
        notice = Notice((led_s, self._clock.now()), tuple(versions), basis_of(fleet))
        NoticeFile(self._folder / COMMITTED, fleet).write(notice)
