"""The leader's list of the contacts that are cancelled, and of the passes that have been denied."""

from collections.abc import Iterable

from overfly.ground.estimation.denials import DeniedPasses
from overfly.model.fleets.contact import BrokenContact, StandingLink
from overfly.model.jobs.plan import Plan
from overfly.model.messaging.messages import MissedContact

REPORTED_S = 120
"""A satellite reports a missed contact at most this long after its end."""
_REMEMBERED_S = 3600
"""A cancelled crosslink is remembered this long after its end, since such a report may take long to come down."""


class CancelledLinks:
    """The contacts that will not take place, or lately have not.

    `sequencer/telemetry/link_canceller.py` adds crosslinks to save energy, and
    `sequencer/fleet_versions/version_sender.py` those of which word came too late.
    """

    def __init__(self, denied: DeniedPasses) -> None:
        self._denied = denied
        self.links: tuple[StandingLink, ...] = ()

    def add(self, links: Iterable[StandingLink], now_s: float) -> None:
        self.links = (*(link for link in self.links if link.end_s + _REMEMBERED_S > now_s), *links)

    def ahead(self, now_s: float) -> frozenset[BrokenContact]:
        """Return those that are not over, as contacts that routes must keep off."""
        return frozenset(
            BrokenContact(link.a, link.b, link.end_s) for link in self.links if link.end_s > now_s
        ).union(self._denied.ahead(now_s))

    def explain(self, witness: str, miss: MissedContact) -> bool:
        """Return whether a missed contact is one of these, of which the witness had no word."""
        if self._denied.explain(witness, miss.peer, miss.at_s - REPORTED_S, miss.at_s):
            return True
        return not miss.cut_until_s and any(
            {witness, miss.peer} == {link.a, link.b} and link.start_s <= miss.at_s <= link.end_s + REPORTED_S
            for link in self.links
        )

    def are_used_by(self, plan: Plan, now_s: float) -> bool:
        """Return whether `plan` sends data or a command over one that is not over."""
        if self._denied.losses(plan).about:
            return True
        if not (gone := {(frozenset((k.a, k.b)), k.start_s) for k in self.links if k.end_s > now_s}):
            return False
        return any((frozenset((sender, hop.to)), hop.opens_s) in gone for sender, hop in plan.hops())
