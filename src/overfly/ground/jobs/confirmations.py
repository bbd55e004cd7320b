"""Decides when a product counts as delivered: two sites have just confirmed that the same bytes are on their disks.

If ground control or a site is slow, no two confirmations may ever be fresh together. Older ones then *stand* for as
long as their sites run on. A shard that is behind cannot tell that, so the sequencer checks it before the write.
"""

import math
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.holders import Holders
from overfly.ground.jobs.actions import Action, SendToStation
from overfly.ground.network.messages import Resend, StationReport
from overfly.model.job import Delivery
from overfly.model.messages import SKEW_S
from overfly.model.timeouts import BEAT_WALL_S, ROUND_WALL_S

MAX_HURRIES = 2
"""How often a job may ask for confirmations between two of its rounds."""


class Confirmed(NamedTuple):
    delivery: Delivery
    standing_s: dict[str, float]
    """When each site confirmed it, unless two have only just done so."""


class Confirmations:
    def __init__(self, key: str, state: FleetState, holders: Holders, actions: list[Action]) -> None:
        self._key, self._state, self._reports, self._actions = key, state, holders.stations, actions
        self._void_s = self._round_s = -math.inf
        """Up to when confirmations are disregarded, and when the latest round of requests began."""
        self._hurried_s, self._hurries = -math.inf, 0
        """Up to when doubted confirmations have been asked for again, and how often that was done in this round."""

    def fresh(self) -> Delivery | None:
        """Return the `Delivery` of a product that two sites have just confirmed holding, or else None.

        A site does not count if it may have lost its disk since it confirmed. A report is dated by its site's clock,
        which may be behind this one, so at least a heartbeat's time comes on top of that.
        """
        state = self._state
        since_s = max(
            state.now_s - max(state.wall(ROUND_WALL_S), state.wall(BEAT_WALL_S) + SKEW_S), self._void_s
        )
        return self._confirmed_by(r for r in self._since(since_s) if not state.doubts(r.station, r.at_s))

    def standing(self, *, is_round_over: bool) -> Confirmed | None:
        """Return what two sites that run on have ever confirmed, if fresh confirmations are not to be had."""
        state = self._state
        is_slow = state.is_behind or (is_round_over and self._round_s > -math.inf)
        if not is_slow:
            return None
        reports = [r for r in self._reports.values() if state.has_run_since(r.station, r.at_s)]
        if (delivery := self._confirmed_by(reports)) is None:
            return None
        whole = replace(delivery, sites=())
        return Confirmed(
            delivery, {r.station: r.at_s for r in reports for a in r.arrivals if a.whole == whole}
        )

    def void(self) -> None:
        self._void_s = self._state.now_s

    def expect(self, report: StationReport) -> None:
        """Ask a station again if its first report is void, since it was not asked with the others."""
        if report.station not in self._reports and report.at_s < self._void_s:
            self._actions.append(SendToStation(report.station, Resend(self._key)))

    def begin_round(self) -> bool:
        """Note that all stations are being asked. Return whether two sites confirmed the product in the last round."""
        is_at_sites = self._confirmed_by(self._since(self._round_s - SKEW_S)) is not None
        self._round_s = self._hurried_s = self._state.now_s
        self._hurries = 0
        return is_at_sites

    def hurry_if_doubted(self) -> None:
        """Ask the sites that have the product to say so again, if only a doubt holds the delivery up.

        A site that is well just answers again. The job keeps its next round, since a new one would delay other jobs'.
        A delivery that is held up blames its sites, which casts doubt on the answers for all other jobs. So there is
        one such request at a time, and only a few between two rounds.
        """
        state = self._state
        reports = [r for r in self._reports.values() if any(arrival.whole for arrival in r.arrivals)]
        doubted_s = max((r.at_s for r in reports if state.doubts(r.station, r.at_s)), default=-math.inf)
        if doubted_s > self._hurried_s and self._hurries < MAX_HURRIES and self._confirmed_by(reports):
            self._hurried_s, self._hurries = max(doubted_s, state.now_s), self._hurries + 1
            self._actions += (SendToStation(r.station, Resend(self._key, is_at_sites=True)) for r in reports)

    def _since(self, time_s: float) -> Iterable[StationReport]:
        return (report for report in self._reports.values() if report.at_s >= time_s)

    def _confirmed_by(self, reports: Iterable[StationReport]) -> Delivery | None:
        """Return the `Delivery` of a product that two sites have whole according to `reports`, or else None.

        It names those that hold data under their own names, since it took line time to bring it there.
        """
        confirmed = [(r.station, a.whole) for r in reports for a in r.arrivals if a.whole]
        for _, delivery in confirmed:
            if len(sites := [site for site, other in confirmed if other == delivery]) >= 2:
                return replace(
                    delivery, sites=tuple(s for s in sites if s in self._state.fleet.working_stations)
                )
        return None
