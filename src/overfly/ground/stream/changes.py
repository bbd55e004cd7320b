"""The changes to what is known of the fleet. A `FleetState` changes in no other way.

The sequencer applies each to its own state and sends it to every shard in batches, for its replica. So all go
through the same states, and a shard has every change that came before any other message that it gets.
A shard that starts later is brought up to date by `FleetKeeper.so_far`.
"""

import math
from typing import Generic, TypeVar

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.slips import Slips
from overfly.model.codec import Message
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.fleets.contact import StandingLink
from overfly.model.jobs.history import Revision
from overfly.model.jobs.job import JobRecord
from overfly.model.messaging.messages import MissedContact, Telemetry
from overfly.model.operations.denial import Denial
from overfly.model.operations.outage import PlannedOutage
from overfly.model.operations.performance import Performance

_Effect = TypeVar("_Effect")


class Change(Message, Generic[_Effect], frozen=True):
    def apply(self, state: FleetState) -> _Effect:
        raise NotImplementedError


class TermChanged(Change[None], frozen=True):
    """The fields of the sequencer's `Term`."""

    since_s: float
    confirmed_s: float
    resumed_s: float
    hearings_s: tuple[float, ...]
    leads_s: dict[str, float]
    """By how much the clock of each shard's site is ahead of the sequencer's, at least: see `shard/clock.py`."""
    sent_s: float = 0.0
    passed_on_s: float = -math.inf
    """All that the stations had sent ground control by this time has been read, and passed on before this."""
    round_trip_wall_s: float = 0

    def apply(self, state: FleetState) -> None:
        term = state.term
        # A shard that has replaced another has none of the telemetry from before its own start.
        term.since_s = max(term.since_s, self.since_s)
        term.confirmed_s, term.resumed_s, term.hearings_s = self.confirmed_s, self.resumed_s, self.hearings_s
        term.round_trip_wall_s = self.round_trip_wall_s


class SequencerChanged(Change[None], frozen=True):
    """A sequencer's first change. The next ones tell all that it knows."""

    site: str

    def apply(self, state: FleetState) -> None:
        state.begin_again(self.site)


class EvidenceRecalled(Change[None], frozen=True):
    evidence: bytes
    position: tuple[int, int]
    """A term, and how many changes to the evidence had been made in it. Later evidence includes all earlier."""

    @classmethod
    def of(cls, state: FleetState) -> "EvidenceRecalled":
        return cls(state.detector.evidence(), (state.term_number, state.detector.changes))

    def apply(self, state: FleetState) -> None:
        state.detector.recall(self.evidence)
        state.term_number, state.detector.changes = self.position


class Blamed(Change[None], frozen=True):
    """When these nodes were blamed for the setback of some job."""

    blamed_s: dict[str, float]

    def apply(self, state: FleetState) -> None:
        for node, at_s in self.blamed_s.items():
            state.notes.blamed[node] = max(at_s, state.notes.blamed_s(node))


class Heard(Change[bool], frozen=True):
    node: str
    boot_s: float
    at_s: float

    def apply(self, state: FleetState) -> bool:
        return state.detector.hear(self.node, self.boot_s, self.at_s)


class Missed(Change[list[str]], frozen=True):
    witness: str
    miss: MissedContact

    def apply(self, state: FleetState) -> list[str]:
        return state.detector.suspect(self.witness, self.miss)


class OverdueGivenUp(Change[list[str]], frozen=True):
    at_s: float

    def apply(self, state: FleetState) -> list[str]:
        return state.detector.give_up_overdue(self.at_s)


class ChargeReported(Change[bool], frozen=True):
    satellite: str
    boot_s: float
    at_s: float
    charge_wh: float

    def apply(self, state: FleetState) -> bool:
        return state.charges.add(self.satellite, self.boot_s, self.at_s, self.charge_wh)


class StoreReported(Change[bool], frozen=True):
    telemetry: Telemetry
    """It comes without its reports, its missed contacts and its measurements."""

    def apply(self, state: FleetState) -> bool:
        return state.stores.add(self.telemetry)


class StoreJudged(Change[None], frozen=True):
    satellite: str
    is_overfull: bool

    def apply(self, state: FleetState) -> None:
        (state.stores.overfull.add if self.is_overfull else state.stores.overfull.discard)(self.satellite)


class OutageAdded(Change[None], frozen=True):
    outage: PlannedOutage

    def apply(self, state: FleetState) -> None:
        state.outages.add(self.outage)


class OutageRemoved(Change[None], frozen=True):
    outage: PlannedOutage

    def apply(self, state: FleetState) -> None:
        state.outages.remove(self.outage)


class PassesDenied(Change[None], frozen=True):
    denials: tuple[Denial, ...]
    """All that the records have."""

    def apply(self, state: FleetState) -> None:
        state.denied.set(self.denials)


class LinksCancelled(Change[None], frozen=True):
    links: tuple[StandingLink, ...]
    at_s: float

    def apply(self, state: FleetState) -> None:
        state.cancelled.add(self.links, self.at_s)


class FleetChanged(Change[None], frozen=True):
    versions: tuple[FleetVersion, ...]
    """All that the records have."""

    def apply(self, state: FleetState) -> None:
        state.contacts.almanac.set(self.versions)


class Learned(Change[None], frozen=True):
    performance: Performance

    def apply(self, state: FleetState) -> None:
        state.performance = self.performance


class SlipsRecalled(Change[None], frozen=True):
    slips: Slips

    def apply(self, state: FleetState) -> None:
        state.slips = Slips(list(self.slips.first), list(self.slips.later))


class Slipped(Change[None], frozen=True):
    record: JobRecord
    revisions: tuple[Revision, ...]

    def apply(self, state: FleetState) -> None:
        state.slips.add(self.record, self.revisions)


class PlannersBehind(Change[None], frozen=True):
    are_behind: bool

    def apply(self, state: FleetState) -> None:
        state.planners_are_behind = self.are_behind


AnyChange = (
    TermChanged
    | SequencerChanged
    | EvidenceRecalled
    | Blamed
    | Heard
    | Missed
    | OverdueGivenUp
    | ChargeReported
    | StoreReported
    | StoreJudged
    | OutageAdded
    | OutageRemoved
    | LinksCancelled
    | PassesDenied
    | FleetChanged
    | Learned
    | SlipsRecalled
    | Slipped
    | PlannersBehind
)
