"""What one request is planned against: the contacts, the ledger, and when orders can reach each satellite."""

import math
from typing import NamedTuple

import numpy as np

from overfly.model.fleet import Fleet
from overfly.model.plan import PlanRequest
from overfly.orbits.contacts import ContactPlan
from overfly.orbits.frontier import new_frontier
from overfly.orbits.routes import Reach
from overfly.planning.ledger import Ledger
from overfly.planning.prices import Prices
from overfly.planning.search import SLOWEST, Network
from overfly.planning.timeline import FULL, NEVER

PROCESSOR_TOLL = 3.5
"""Routine first plans alone pay it."""
EXPECTED_WAITS_S, PATIENCES = (900, 2100, 3900), (3.0, 1.0, 0.5)
"""A job that will be quick anyway counts its tolls for more, and one that will be slow for less."""
REPAIR_PATIENCE = 0.35
LINGER_S = 1200
"""Copies are booked at least this long past the delivery, while word of the job's end travels."""
TUNED_FOR_SATELLITES = 500
"""A larger fleet has its looks sooner and moves data faster, and a smaller one can afford to look further ahead."""
NEAR_NODES, WIDE_NODES = 96, 600
"""A search without a goal settles this many: for a scene by itself, or for parts that may lie far apart."""
LOT_MB = 250
HOP_TOLL_S = 15
AIR_TOLL = 0.7
"""Time on the air is taken from other jobs, and each relay may fail. An urgent job's first plan pays half."""


class Effort(NamedTuple):
    """How far and how hard to search. Spans count from when every capture has had its first look."""

    looks_s: int
    gather_s: int
    deliver_s: int
    breadth: int
    """A factor on the numbers of slots that are surveyed and of joiners that are tried."""
    thorough: bool
    """Whether to survey the whole fleet, and for single lots, so that no way through is overlooked."""


def usable_storage_mb(fleet: Fleet) -> float:
    return fleet.satellite.storage_mb * (1 - fleet.settings.spare_storage_share)


def lot_mb(fleet: Fleet) -> float:
    """Small pieces are routed several at a time, in lots that suit any window and store."""
    link, settings = fleet.crosslink, fleet.settings
    window_s = link.min_window_s - settings.open_guard_s - settings.close_guard_s
    fitting_mb = min(link.min_mbps * window_s, fleet.ground_link.down_mbps * 60) / 8
    return min(LOT_MB, fitting_mb, usable_storage_mb(fleet) / 32)


class Situation:
    def __init__(
        self,
        fleet: Fleet,
        contacts: ContactPlan,
        ledger: Ledger,
        request: PlanRequest,
        reach: Reach,
        prices: Prices,
    ) -> None:
        self.fleet, self.contacts, self.ledger = fleet, contacts, ledger
        self.request, self.reach, self.prices = request, reach, prices
        self.ground = len(fleet.satellites)
        """The number that all stations share, as a goal or a holder."""
        self.now_s = math.ceil(request.now_s)
        self.urgent = request.job.priority == "urgent" or request.progress is not None
        self.hop_guard_s = math.ceil(fleet.settings.hop_guard_s)
        self.parts_per_mb = FULL / usable_storage_mb(fleet)
        self.lot_mb = lot_mb(fleet)
        self.usable = np.ones(len(fleet.names), np.bool_)
        self.usable[[fleet.index[name] for name in request.avoid if name in fleet.index]] = False
        arrival_s = np.where(self.usable, reach.arrival_s, np.inf)[: self.ground]
        ordered_s = np.ceil(arrival_s + fleet.settings.order_guard_s)
        self.ordered_s = np.minimum(ordered_s, NEVER - 1).astype(np.int64)
        """By satellite: the earliest time at which this plan can ask anything new of it."""
        # Word of the end takes about as long as an order does now.
        waits_s = np.sort(arrival_s[np.isfinite(arrival_s)]) - self.now_s
        slow_s = waits_s[len(waits_s) * 19 // 20] if len(waits_s) else 0
        self.linger_s = max(LINGER_S, int(1.5 * slow_s))

    def patience(self, wait_s: float, effort: Effort) -> float:
        """The factor on tolls in the choice of captures and joiner. It makes quick jobs yield to slow ones."""
        if self.request.progress:
            return REPAIR_PATIENCE
        if self.urgent or effort.thorough:
            return 1.0
        return float(np.interp(wait_s, EXPECTED_WAITS_S, PATIENCES))

    def parts(self, size_mb: float) -> int:
        return max(1, math.ceil(min(size_mb * self.parts_per_mb, 2 * FULL)))

    def network(self, start_s: int, end_s: int, effort: Effort) -> Network:
        settings = self.fleet.settings
        return Network(
            contacts=self.contacts.table(start_s, end_s),
            usable=self.usable,
            satellites=self.ground,
            lanes_each=self.ledger.lanes_each,
            open_guard_s=math.ceil(settings.open_guard_s),
            close_guard_s=math.ceil(settings.close_guard_s),
            hop_guard_s=self.hop_guard_s,
            mb_per_mbit=(1 - settings.control_share) / 8,
            parts_per_mb=self.parts_per_mb,
            hop_toll_s=HOP_TOLL_S,
            air_toll=AIR_TOLL / 2 if self.urgent and not self.request.progress else AIR_TOLL,
            most_nodes=self.ground if effort.thorough else WIDE_NODES,
            prices=self.prices,
            processor_toll=0.0 if self.urgent else PROCESSOR_TOLL,
            tree=np.full((self.ground + 1, SLOWEST + 1), NEVER),
            reached=np.zeros(self.ground + 2, np.int64),
            frontier=new_frontier(self.ground + 1),
        )
