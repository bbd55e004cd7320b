"""The sequencer's own `FleetState`, and the only way to change that and its replicas."""

import math
from typing import TypeVar

from msgspec.structs import replace

from overfly.contacts.plan import ContactPlan
from overfly.ground.estimation.failure_detector import FailureDetector
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Heartbeat
from overfly.ground.network.stations import StationNews, Unread
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.ground.sequencer.telemetry.handed_over import HandedOver
from overfly.ground.sequencer.telemetry.known_nodes import KnownNodes
from overfly.ground.stream import changes
from overfly.ground.stream.changes import Change
from overfly.ground.term import Term
from overfly.model.codec import Message
from overfly.model.fleets.fleet import Fleet
from overfly.model.ports import SiteHost
from overfly.model.timeouts import BEAT_WALL_S, CALL_WALL_S, ROUND_WALL_S, SAMPLE_WALL_S

_Effect = TypeVar("_Effect")


class FleetKeeper(FleetState):
    membership: Membership

    def __init__(
        self, host: SiteHost, fleet: Fleet, contacts: ContactPlan, membership: Membership, shards: Shards
    ) -> None:
        super().__init__(host, fleet, contacts, membership, Term(host.now(), on_change=self._send_term))
        if lead := membership.lead:
            self.detector = FailureDetector(fleet.policy.detection, lead.down, lead.suspicions)
        self.known_nodes = KnownNodes(fleet, lead)
        self._shards, self.term_number = shards, shards.term
        self.handed_over = HandedOver(host)
        self._news = StationNews()
        self._stores: dict[str, changes.StoreReported] = {}
        self.behind: dict[str, int] = {}
        """The satellites that have not confirmed the fleet's latest version, and the one that each is taken to have."""
        self.emptiness: dict[str, tuple[float, bool]] = {}
        """When each leaving node last spoke, and whether it was drained."""

    @property
    def stream_lag_s(self) -> float:
        """For how long the shards' messages wait here to be read."""
        return max((owner.process.lag_s for owner in self._shards), default=0)

    def unread(self) -> Unread:
        """Telemetry may also wait at a link shard, and then here. A passing delay on that way is not counted."""
        unread, wait_s = self.membership.unread(), self._shards.telemetry_wait_s + self.handed_over.wait_s
        is_longer = wait_s > max(unread.telemetry_s, self.wall(SAMPLE_WALL_S))
        return unread._replace(telemetry_s=wait_s) if is_longer else unread

    @property
    def is_overloaded(self) -> bool:
        """The inbox lets telemetry wait for the time of a call before it hurries, so only a longer wait counts."""
        unread = self.membership.unread()
        return (
            unread.reports_s > self.wall(BEAT_WALL_S)
            or max(unread.telemetry_s, self.handed_over.wait_s) > self.wall(CALL_WALL_S + ROUND_WALL_S)
            or self.stream_lag_s > self.wall(ROUND_WALL_S)
        )

    def publish(self, change: Change[_Effect]) -> _Effect:
        """Make a change here, and soon in the replicas. Return its effect."""
        effect = change.apply(self)
        if isinstance(change, changes.StoreReported) and effect:
            self._stores[change.telemetry.node] = change
        self._shards.pass_change(change)
        return effect

    def tell_of_stations(self, *, exactly: bool = False) -> None:
        """Bring the shards' view of the stations up to date.

        The age of a backlog changes with each report that is read. To tell every shard each time would feed the
        backlog. So unless it has changed much, that waits for the heartbeat, which tells it `exactly`.
        """
        news, told = replace(self.membership.news(), unread=self.unread()), self._news.unread
        if not exactly and math.dist(news.unread, told) < self.wall(SAMPLE_WALL_S):
            news = replace(news, unread=told)
        if news != self._news:
            self._news = news
            self._shards.send_all(news)

    def is_as_told(self, beat: Heartbeat) -> bool:
        """Return whether the shards know a plain station to be as its heartbeat shows. The rest can wait."""
        station, news = beat.station, self._news
        return (
            station not in self.fleet.sites
            and station not in news.silent
            and beat.lags == (station in news.lagging)
        )

    def so_far(self) -> list[Message]:
        """Return the messages that make a new replica equal to the others."""
        self.tell_of_stations()
        return [
            changes.SequencerChanged(self.site),
            self._news,
            changes.EvidenceRecalled.of(self),
            *self._stores.values(),
            *(changes.StoreJudged(node, is_overfull=True) for node in sorted(self.stores.overfull)),
            *map(changes.OutageAdded, self.outages),
            changes.LinksCancelled(self.cancelled.links, self.now_s),
            changes.FleetChanged(self.contacts.almanac.versions),
            changes.PassesDenied(self.denied.denials),
            changes.Learned(self.performance),
            changes.SlipsRecalled(self.slips),
            changes.PlannersBehind(self.planners_are_behind),
            changes.Blamed(dict(self.notes.blamed)),
            self._term_as_change(),
        ]

    def _send_term(self) -> None:
        if self.term.is_open:
            self.tell_of_stations(exactly=True)
            self._shards.send_all(self._term_as_change())
        else:
            self._shards.close()

    def _term_as_change(self) -> changes.TermChanged:
        term, sites = self.term, (owner.seat.site for owner in self._shards)
        leads_s = {site: self.membership.lead_s(site) for site in sites}
        passed_on_s = min(
            self._shards.opened_s, self.handed_over.opened_s, self.now_s - max(self.membership.unread())
        )
        return changes.TermChanged(
            term.since_s,
            term.confirmed_s,
            term.resumed_s,
            term.hearings_s,
            leads_s,
            self.now_s,
            passed_on_s,
            term.round_trip_wall_s,
        )
