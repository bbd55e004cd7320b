"""Gets a product from the stations that received it onto two sites' disks, and decides when it is delivered."""

import math
from collections.abc import Iterable

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.actions import Action, SendToStation
from overfly.ground.network.messages import Resend, StationReport
from overfly.model.job import Delivery, Job
from overfly.model.messages import ON_TIME_S, SKEW_S
from overfly.model.plan import Plan

CONFIRMATION_WALL_S = 0.5
"""A product counts as delivered only if two sites have confirmed, within this time, that it is on their disks."""
STUCK_WALL_S = 5.0
"""If no site has gained a piece of a product for so long, its two sites may not hear the station that has it."""
STUCK_ON_LINES_S = 600
"""Where lines are limited it must be this long too, since a piece takes time there and may wait for its slot."""
MAX_HURRIES = 2
"""How often a job may ask for confirmations between two of its turns."""
UNREAD_WALL_S = 20.0
"""After so long without a gain, a station that has every piece and gives no checksum may be unable to read them."""
STRANDED_S = 3600
"""If it is this long too, a station that has a piece which no other has may be unable to send job data."""


class Collection:
    def __init__(self, job: Job, state: FleetState, telemetry: JobTelemetry, actions: list[Action]) -> None:
        self._key = job.key
        self._state, self._reports, self._actions = state, telemetry.holders.stations, actions
        self.resend_s: float | None = None
        """When to next ask the stations to forward the product to its sites. None while it is not on the ground."""
        self._confirm_after_s = self._asked_s = -math.inf
        self._hurried_s, self._hurries = -math.inf, 0
        """The date up to which confirmations have been asked for again, and how often that was out of turn."""
        self._pieces_at_sites, self._gained_s = 0, -math.inf
        self._unable, self._stranded = telemetry.unable, telemetry.holders.stranded
        self._holders = telemetry.holders

    def add(self, report: StationReport) -> bool:
        """Take in a station's report. Return False, and ignore it, if a later one has overtaken it."""
        if report.station not in self._reports and report.at_s < self._confirm_after_s:
            self._actions.append(SendToStation(report.station, Resend(self._key)))
        return self._holders.add_station(report)

    def confirm_again(self) -> None:
        """Disregard the sites' confirmations of the product so far, and make a request for new ones due at once."""
        self._confirm_after_s = self.resend_s = self._state.now_s

    def delivery(self) -> Delivery | None:
        """Return the `Delivery` of a product that two sites have just confirmed holding, or else None.

        A site does not count if it may have lost its disk since it confirmed. A report is dated by its site's clock,
        which may be behind this one, so at least half of the time allowed comes on top of that.
        """
        state = self._state
        window_s = max(state.wall(CONFIRMATION_WALL_S), state.wall(CONFIRMATION_WALL_S / 2) + SKEW_S)
        since_s = max(state.now_s - window_s, self._confirm_after_s)
        fresh = (
            r for r in self._reports.values() if r.at_s >= since_s and not state.doubts(r.station, r.at_s)
        )
        return self._confirmed_by(fresh)

    def _confirmed_by(self, reports: Iterable[StationReport]) -> Delivery | None:
        """Return the `Delivery` of a product that two sites have whole according to `reports`, or else None."""
        state = self._state
        confirmed = [(r.station, a.whole) for r in reports for a in r.arrivals if a.whole]
        for _, delivery in confirmed:
            sites = tuple(site for site, other in confirmed if other == delivery)
            if len(sites) >= 2:
                return replace(delivery, sites=sites) if state.fleet.ground else delivery
        return None

    def pursue(self, plan: Plan) -> None:
        """Ask the stations to forward the product to its two sites again, if those have not confirmed it in time.

        Nothing is asked while the answers would be stale by the time that they are read. They would only keep it so.
        """
        state, now_s = self._state, self._state.now_s
        at_sites = (report for report in self._reports.values() if report.station in state.fleet.sites)
        pieces = sum(len(arrival.pieces) for report in at_sites for arrival in report.arrivals)
        is_behind = state.membership.unread().reports_s > state.wall(CONFIRMATION_WALL_S / 2)
        is_first = self.resend_s is None or self._gained_s == -math.inf
        if is_first or pieces != self._pieces_at_sites or is_behind:
            self._pieces_at_sites, self._gained_s = pieces, now_s
        if now_s > self._gained_s + state.wall(UNREAD_WALL_S):
            # A plain station gives no checksum anyway, so it is judged by whether any piece reaches a site.
            is_stranded = not pieces and (not state.fleet.ground or now_s > self._gained_s + STUCK_ON_LINES_S)
            self._unable.update(
                report.station
                for report in self._reports.values()
                if (report.station in state.fleet.sites or is_stranded)
                and any(len(a.pieces) == a.count and not a.whole for a in report.arrivals)
            )
            # Where lines are limited, a first plan may well wait that long for its slots.
            if (not state.fleet.ground or plan.is_repaired) and now_s > self._gained_s + STRANDED_S:
                self._stranded.update(self._sole_holders())
        is_due = self.resend_s is not None and now_s >= self.resend_s
        if is_due and not is_behind:
            is_at_sites = bool(
                self._confirmed_by(r for r in self._reports.values() if r.at_s >= self._asked_s - SKEW_S)
            )
            resend, self._asked_s = Resend(self._key, self._sites_to_send_to(plan), is_at_sites), now_s
            self._actions += (SendToStation(station, resend) for station in self._reports)
            self._hurried_s, self._hurries = now_s, 0
        elif not is_behind:
            self._hurry_if_doubted()
        if self.resend_s is None or is_due:
            self.resend_s = state.book_resend(now_s + state.wall(CONFIRMATION_WALL_S))

    def _sole_holders(self) -> set[str]:
        """Return the stations that have a piece of the product which no other station has."""
        return {stations[0] for stations in self._holders.product_pieces().values() if len(stations) == 1}

    def _hurry_if_doubted(self) -> None:
        """Ask the sites that have the product to say so again, if only a doubt holds the delivery up.

        A site that is well just answers again. The job keeps its turn to ask, since a new one would delay other jobs'.
        A delivery that is held up blames its sites, which casts doubt on the answers for all other jobs. So there is
        one such request at a time, and only a few between two turns.
        """
        state = self._state
        reports = [r for r in self._reports.values() if any(arrival.whole for arrival in r.arrivals)]
        doubted_s = max((r.at_s for r in reports if state.doubts(r.station, r.at_s)), default=-math.inf)
        if doubted_s > self._hurried_s and self._hurries < MAX_HURRIES and self._confirmed_by(reports):
            self._hurried_s, self._hurries = max(doubted_s, state.now_s), self._hurries + 1
            self._actions += (SendToStation(r.station, Resend(self._key, is_at_sites=True)) for r in reports)

    def _sites_to_send_to(self, plan: Plan) -> tuple[str, ...]:
        """Return where the product should go in the lines' idle time. That is nowhere while it keeps to its slots.

        Where lines are not limited, the stations choose the sites. If either way gets nowhere, this site is named too,
        since it does hear them, and can pass the product on. If that gets nowhere either, one of the two may be unable
        to take job data. So each other site is named in turn: only one at a time, since the cause may be overload.
        """
        state = self._state
        preferred = state.membership.product_sites(self._key, plan.sites)
        sites = tuple(sorted(preferred, key=lambda site: site in self._unable)[:2])
        patience_s = max(state.wall(STUCK_WALL_S), STUCK_ON_LINES_S if state.fleet.ground else 0)
        is_stuck = state.now_s > self._gained_s + patience_s
        helpers = [state.site] if is_stuck else []
        others = [site for site in preferred if site not in (*sites, state.site)]
        if others and (beyond_s := state.now_s - self._gained_s - 2 * patience_s) > 0:
            helpers.append(others[int(beyond_s / patience_s) % len(others)])
        if not state.fleet.ground:
            return (*(sites if self._unable else ()), *helpers)
        # A repair may book the same way again, and so never be late.
        if is_stuck and (plan.is_repaired or state.now_s > plan.delivery_s):
            return tuple(dict.fromkeys((*sites, *helpers)))
        attempts = {arrival.output for report in self._reports.values() for arrival in report.arrivals}
        is_on_plan = set(sites) == set(plan.sites) and attempts == {plan.tasks[-1].output}
        return () if is_on_plan and state.now_s <= plan.delivery_s + ON_TIME_S else sites
