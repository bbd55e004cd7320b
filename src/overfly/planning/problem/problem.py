"""The inputs for planning one request: the contacts, the ledger, and when commands can reach each satellite."""

import math
from collections.abc import Sequence
from enum import Enum, auto

import numpy as np
from numpy.typing import NDArray

from overfly.contacts.plan import ContactPlan
from overfly.contacts.routes import Reach
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.artifact import Holders
from overfly.model.jobs.plan import PlanRequest
from overfly.model.messaging.messages import EXPIRY_S
from overfly.planning.problem.backlog import Backlog
from overfly.planning.problem.horizon import horizon_s
from overfly.planning.problem.job_graph import JobGraph
from overfly.planning.problem.prices import Prices, congestion, link_price
from overfly.planning.problem.stations import stations_for
from overfly.resources.flight import FlightLimits
from overfly.resources.kinds import PROCESSOR, parts_of
from overfly.resources.ledger import Ledger
from overfly.resources.timelines import NEVER, Ints


class Manner(Enum):
    """How one try searches."""

    PLAIN = auto()
    EAGER = auto()
    """It weighs time against costs as an urgent job does. That opens no reserve to it."""
    SKETCH = auto()
    """It takes the first schedule from the head of the cameras' queue, only to learn when the job could be done."""


class Problem:
    def __init__(
        self,
        fleet: Fleet,
        contacts: ContactPlan,
        ledger: Ledger,
        limits: FlightLimits,
        request: PlanRequest,
        graph: JobGraph,
        reach: Reach,
        prices: Prices,
        manner: Manner,
    ) -> None:
        self.fleet, self.policy, self.contacts, self.ledger = fleet, fleet.policy, contacts, ledger
        self.limits = limits
        self.request, self.graph, self.reach, self.prices = request, graph, reach, prices
        self.satellites = len(fleet.satellites)
        """How many satellites there are. The stations are numbered after them."""
        self.ground = len(fleet.names)
        """The node number that stands for any station, as a goal, and as a holder if the lines are not limited."""
        self.now_s, self.uplink_s = math.ceil(request.now_s), request.uplink_s
        self.last_s = horizon_s(fleet, request)
        """Nothing is planned after this."""
        gain_s = (self.policy.moves if request.moves else self.policy.repair).min_gain_s
        self.to_beat_s = request.to_beat_s - gain_s
        """A plan that does not deliver before this is of no use, since the job has one that is as good."""
        self.backlog = Backlog(fleet, ledger, request.avoid, max(request.now_s, request.start_s))
        self.link_price = link_price(self.backlog, self.policy.costs)
        """The cost of one second of link time in this plan, in seconds of latency."""
        self.congestion = congestion(self.backlog.seconds, self.policy.costs)
        """How far `link_price` has risen, from 0 to 1. From one half on, no job gets a discount on it."""
        self.is_ahead = request.start_s > self.now_s + self.policy.transfers.far_ahead_s
        """Whether the job starts hours from now."""
        self.is_repair = request.progress is not None
        self.is_sketch = manner is Manner.SKETCH
        self.is_eager = manner is Manner.EAGER or request.job.priority == "urgent"
        """Whether the job weighs time against costs as an urgent one does."""
        self.has_priority = request.job.priority == "urgent" or self.is_repair
        """Whether the job may use the capacity that is held back from routine jobs. Urgent jobs and repairs may."""
        self.guards = guards = graph.expectations.guards
        self.hop_guard_s = math.ceil(guards.hop_s)
        self.usable = np.ones(len(fleet.names), np.bool_)
        self.usable[[fleet.index[name] for name in request.avoid if name in fleet.index]] = False
        kept_share = max(
            request.repair_share, 0 if self.has_priority else self.policy.stations.kept_line_share
        )
        self.stations = stations_for(fleet, ledger, self.usable, kept_share, request.repair_span_s)
        self.greatest_speedup = float(self.stations.speedup[self.stations.processors > 0].max(initial=0)) or 1
        """That of the quickest node that the plan may run steps on."""
        arrival_s = np.concatenate(
            (reach.arrival_s[: self.satellites], [request.uplink_s] * len(fleet.stations))
        )
        notice_s = self.policy.moves.notice_s if request.aim == "make_way" else 0
        arrival_s = np.where(self.usable, arrival_s, np.inf) + notice_s
        self.commanded_s = np.minimum(np.ceil(arrival_s + guards.command_s), NEVER - 1).astype(np.int64)
        """For each node, the earliest time at which it can act on a command from this plan."""
        due_s = max(request.start_s + request.job.deadline_s, request.due_s - self.policy.repair.grace_s)
        self.hold_until_s = math.ceil(due_s + EXPIRY_S)
        """When the job's data expires. Storage for what a fault could strand on a satellite is reserved until then."""
        self.capture_s = ledger.resources.capture_s
        parts_per_mb = ledger.resources.parts_per_mb
        self.smallest_store = int((parts_per_mb * (ledger.resources.count[PROCESSOR] > 0)).argmax())
        """The satellite that has the least storage, of those that can run steps."""
        link, settings = fleet.crosslink, fleet.settings
        storage_mb = fleet.capabilities[fleet.names[self.smallest_store]].storage_mb
        self._spare_mb = storage_mb * settings.spare_storage_share
        window_s = link.min_window_s - settings.open_guard_s - settings.close_guard_s
        window_mb = min(link.min_mbps * window_s, fleet.ground_link.down_mbps * 60) / 8
        store_mb = fleet.plannable_storage_mb(fleet.names[parts_per_mb.argmax()])
        self._batch_mb = min(self.policy.transfers.batch_mb, window_mb, store_mb / 32)
        self._batches: dict[tuple[object, ...], tuple[list[Sequence[int]], NDArray[np.float64]]] = {}

    def holder(self, node: int) -> int:
        """Return the number under which `node` holds data, as `Fleet.address` does for its name."""
        return node if node < self.satellites or self.stations.lanes else self.ground

    def speedup(self, node: int) -> float:
        """Return how many times as fast as the fleet's figures `node` runs a step."""
        return self.stations.speedup.item(min(node, self.ground - 1))

    def parts(self, node: int, size_mb: float) -> int:
        """Return the share of the node's storage that `size_mb` takes, in parts of `FULL`."""
        return parts_of(size_mb, self.ledger.resources.parts_per_mb.item(node))

    def batches(self, step: str, pieces: Sequence[int]) -> tuple[list[Sequence[int]], NDArray[np.float64]]:
        """Split `pieces` of a step's output into batches small enough for any contact and any satellite's storage.

        Return the batches, and their sizes in MB.
        """
        if (key := (step, pieces if isinstance(pieces, range) else tuple(pieces))) not in self._batches:
            piece_mb = self.graph.artifacts[step].size_of(1)
            each = max(1, int(self._batch_mb / max(piece_mb, 1e-6)))
            batches = [pieces[i : i + each] for i in range(0, len(pieces), each)]
            self._batches[key] = batches, np.array([len(batch) * piece_mb for batch in batches])
        return self._batches[key]

    def batches_mb(self, steps: Sequence[str]) -> NDArray[np.float64]:
        """Return the sizes of the batches in which the whole outputs of `steps` travel."""
        return np.concatenate([self.batches(step, self.graph.artifacts[step].pieces)[1] for step in steps])

    def sources(self, holders: Holders, buffer_s: int = 0) -> tuple[Ints, Ints]:
        """Return the node numbers of `holders`, and when each has both the data and a command to send it.

        Data that is not there yet is taken to come `buffer_s` later than expected.
        """
        ready_s = [
            max(since_s + self.hop_guard_s + buffer_s * (since_s > self.now_s), self.commanded_s.item(node))
            for node, since_s in holders.items()
        ]
        return np.array(list(holders), np.int64), np.array(ready_s, np.int64)

    def is_large(self, size_mb: float) -> bool:
        """Return whether `size_mb` exceeds the spare storage, which plans leave free, on the smallest satellite."""
        return size_mb > self._spare_mb
