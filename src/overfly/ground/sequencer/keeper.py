"""The sequencer's own `FleetState`, and the only way to change that and its replicas."""

from collections.abc import Callable
from typing import TypeVar

from overfly.contacts.plan import ContactPlan
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.network.membership import Membership
from overfly.ground.stream.changes import Change, TermChanged
from overfly.ground.term import Term
from overfly.model.codec import Message
from overfly.model.fleet import Fleet
from overfly.model.ports import Host

_Effect = TypeVar("_Effect")


class FleetKeeper(FleetState):
    def __init__(
        self,
        host: Host,
        fleet: Fleet,
        contacts: ContactPlan,
        membership: Membership,
        send: Callable[[Message], None],
    ) -> None:
        super().__init__(host, fleet, contacts, membership, Term(host.now(), on_change=self._send_term))
        self._send = send

    def publish(self, change: Change[_Effect]) -> _Effect:
        """Make a change here and in the replicas, and return its effect."""
        effect = change.apply(self)
        self._send(change)
        return effect

    def _send_term(self) -> None:
        term = self.term
        self._send(TermChanged(term.since_s, term.is_open, term.confirmed_s, term.resumed_s, term.hearings_s))
