"""Gets a product from the stations that received it onto two sites' disks, by the table in `TRANSITIONS`.

The stations are asked again and again to send it on. The longer no site gains a piece of it, the fewer of them are
trusted to. `sequencer/confirmations.py` decides when it has arrived.
"""

import math
from enum import Enum, auto

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.holders import product_at_two
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.actions import Action, SendToStation
from overfly.ground.network.messages import Resend, StationReport
from overfly.ground.network.stations import sites_for_pieces
from overfly.model.jobs.job import Delivery, Job
from overfly.model.jobs.plan import Plan
from overfly.model.messaging.messages import ON_TIME_S
from overfly.model.timeouts import PATIENCE_WALL_S, ROUND_WALL_S, STUCK_WALL_S

SLOT_WAIT_S = 600
"""A piece that has a slot on the lines may wait so long for it and take so long there, and nothing be wrong."""
STRANDED_S = 3600


class Phase(Enum):
    """How a product's way from the stations to its two sites is going."""

    AWAY = auto()
    """The stations do not have all of it."""
    GAINING = auto()
    """The sites have lately gained a piece of it."""
    STUCK = auto()
    """Its two sites may not hear the station that has it, so further sites are asked to take it."""
    UNREAD = auto()
    """A station that has every piece, and has neither summed them nor sent any, is taken to be unable to read them."""
    STRANDED = auto()
    """A station that has a piece which no other has may be unable to send job data, so no plan counts on it."""


class Change(Enum):
    LANDED = auto()
    GAINED = auto()
    WAITED = auto()
    """No site has gained a piece for as long as the phase allows."""
    LOST = auto()


TRANSITIONS: dict[Phase, dict[Change, Phase]] = {
    Phase.AWAY: {Change.LANDED: Phase.GAINING, Change.LOST: Phase.AWAY},
    Phase.GAINING: {Change.GAINED: Phase.GAINING, Change.WAITED: Phase.STUCK, Change.LOST: Phase.AWAY},
    Phase.STUCK: {Change.GAINED: Phase.GAINING, Change.WAITED: Phase.UNREAD, Change.LOST: Phase.AWAY},
    Phase.UNREAD: {Change.GAINED: Phase.GAINING, Change.WAITED: Phase.STRANDED, Change.LOST: Phase.AWAY},
    Phase.STRANDED: {Change.GAINED: Phase.GAINING, Change.LOST: Phase.AWAY},
}
"""For each phase, the changes that can happen in it, and where each leads. Any other is a bug, and raises."""


class Collection:
    def __init__(self, job: Job, state: FleetState, telemetry: JobTelemetry, actions: list[Action]) -> None:
        self._key, self._state, self._actions = job.key, state, actions
        self._holders, self._unable = telemetry.holders, telemetry.unable
        self.phase = Phase.AWAY
        self.resend_s = math.inf
        """When to next ask the stations to forward the product to its sites."""
        self._pieces_at_sites, self._gained_s = 0, -math.inf

    def add(self, report: StationReport) -> bool:
        """Take in a station's report. Return False, and ignore it, if a later one has overtaken it."""
        return self._holders.add_station(report)

    def delivery(self) -> Delivery | None:
        """Return the product that two sites have reported, if they have run on since. They are its `sites`."""
        reports = self._holders.stations.values()
        return product_at_two(r for r in reports if self._state.has_run_since(r.station, r.at_s))

    def awaits_a_site(self, product: Delivery, plan: Plan, due_s: float) -> bool:
        """Return whether a product that two sites have is still on its way to another that the job has named.

        The job's end would stop that, and each reader would then send the product there by itself. So a site is waited
        for until its slots are over, and after that while pieces still come and the deadline is far.
        """
        state, awaited = self._state, set(plan.sites).difference(product.sites)
        if len(plan.sites) <= 2 or not any(map(state.membership.hears, awaited)):
            return False
        is_on_time = _has_first_slots(plan) and state.now_s <= plan.delivery_s + ON_TIME_S < due_s
        return is_on_time or (self.phase in (Phase.AWAY, Phase.GAINING) and state.now_s < due_s - SLOT_WAIT_S)

    def sites_to_name(self, holders: tuple[str, ...]) -> tuple[str, ...]:
        """Return the sites at which a product is to stay, whatever its key says. It has been delivered to `holders`.

        Either it took line time to bring it there, or its key would have the leader fetch it.
        """
        fleet, stations = self._state.fleet, self._state.membership
        if fleet.working_stations:
            return tuple(site for site in holders if site in fleet.working_stations)
        by_key, copies = stations.product_sites(self._key), fleet.settings.product_copies
        others = tuple(site for site in by_key if site != stations.last_leader)
        return others[:copies] if stations.last_leader in by_key[:copies] and len(others) >= copies else ()

    def leave_off(self) -> None:
        """Note that the product is not on the ground, or is no longer to be collected."""
        self._undergo(Change.LOST)
        self.resend_s = math.inf

    def pursue(self, plan: Plan) -> None:
        """Ask the stations to forward the product to its two sites again, if those have not reported it in time.

        Nothing is asked while reports wait to be read. The answers would only lengthen that wait.
        """
        state = self._state
        now_s, is_behind = state.now_s, state.is_behind
        self._advance(plan, is_behind=is_behind)
        is_due = now_s >= self.resend_s
        if is_due and not is_behind:
            holders = product.sites if (product := self.delivery()) else ()
            sites = tuple(site for site in self._sites_to_send_to(plan) if site not in holders)
            resend = Resend(self._key, sites, holders)
            self._actions += (SendToStation(station, resend) for station in self._holders.stations)
        if is_due or self.resend_s == math.inf:
            self.resend_s = state.notes.book_resend(now_s + state.wall(ROUND_WALL_S), state.repeat_clock.pace)

    def _undergo(self, change: Change) -> None:
        self.phase = TRANSITIONS[self.phase][change]
        if self.phase is Phase.GAINING:
            self._gained_s = self._state.now_s

    def _advance(self, plan: Plan, *, is_behind: bool) -> None:
        """Bring the phase up to date. Time in which the leader is behind with the reports does not count."""
        holders, sites = self._holders, self._state.fleet.sites
        pieces = sum(
            station in sites for stations in holders.product_pieces().values() for station in stations
        )
        if self.phase is Phase.AWAY:
            self._undergo(Change.LANDED)
        elif pieces != self._pieces_at_sites or is_behind:
            self._undergo(Change.GAINED)
        self._pieces_at_sites = pieces
        while self._state.now_s > self._gained_s + self._patience_s(self.phase, plan):
            self._undergo(Change.WAITED)
        if self.phase in (Phase.UNREAD, Phase.STRANDED):
            # A plain station gives no checksum anyway, so it is judged by whether any piece reaches a site.
            self._unable.update(station for station in holders.unsummed() if station in sites or not pieces)
        if self.phase is Phase.STRANDED:
            holders.stranded.update(sole[0] for sole in holders.product_pieces().values() if len(sole) == 1)

    def _patience_s(self, phase: Phase, plan: Plan) -> float:
        """Return for how long after the last gain `phase` may last."""
        match phase:
            case Phase.GAINING:
                return max(self._state.wall(STUCK_WALL_S), SLOT_WAIT_S if plan.sites else 0)
            case Phase.STUCK:
                return self._state.wall(PATIENCE_WALL_S)
            case Phase.UNREAD if not _has_first_slots(plan):
                return STRANDED_S
        return math.inf

    def _sites_to_send_to(self, plan: Plan) -> tuple[str, ...]:
        """Return where the product should go in the lines' idle time. That is nowhere while it keeps to its slots.

        If it is stuck, this site is named too, since it does hear the stations, and can pass the product on. If that
        gets nowhere either, one of the two may be unable to take job data. So each other site is named in turn: only
        one at a time, since the cause may be overload.
        """
        state = self._state
        preferred = sites_for_pieces(state.membership, self._key, plan.sites)
        sites = tuple(sorted(preferred, key=lambda site: site in self._unable)[:2])
        if self.phase is Phase.GAINING or (_has_first_slots(plan) and state.now_s <= plan.delivery_s):
            attempts = {output for output, _ in self._holders.product_pieces()}
            is_on_plan = set(sites) <= set(plan.sites) and attempts == {plan.tasks[-1].output}
            return () if is_on_plan and state.now_s <= plan.delivery_s + ON_TIME_S else sites
        others = [site for site in preferred if site not in (*sites, state.site)]
        turn = int((state.now_s - self._gained_s) / self._patience_s(Phase.GAINING, plan)) - 2
        in_turn = [others[turn % len(others)]] if others and turn >= 0 else []
        return tuple(dict.fromkeys((*sites, state.site, *in_turn)))


def _has_first_slots(plan: Plan) -> bool:
    """Return whether the product has a first plan's slots on the lines, which may be long in coming.

    A repair's are not waited for, since it may book the same way again, and so never be late.
    """
    return bool(plan.sites) and not plan.is_repaired
