"""Ground control's letters to satellites: orders until they are acknowledged, and word of a job's end."""

from collections.abc import Callable
from dataclasses import dataclass

from overfly.dtn.post import address
from overfly.dtn.seals import Seals
from overfly.ground.control.outages import Outages
from overfly.ground.network.notes import Note, Uplink
from overfly.model.fleet import GROUND
from overfly.model.job import Job
from overfly.model.messages import Dispatch, Order
from overfly.model.plan import OrderRoute, Plan
from overfly.model.ports import Clock
from overfly.orbits.routes import Router

ANSWER_SLACK_S = 90
NO_WAY_RETRY_S = 600


def orders_of(job: Job, plan: Plan, expires_s: float, blamed: dict[str, float]) -> dict[str, Order]:
    """The plan, cut up by the satellite that must act."""
    orders = {}
    for node in sorted({task.node for task in plan.tasks} | {shipment.source for shipment in plan.shipments}):
        tasks = tuple(task for task in plan.tasks if task.node == node)
        shipments = tuple(shipment for shipment in plan.shipments if shipment.source == node)
        steps = (output.step for task in tasks for output in (*task.inputs, task.output))
        readers = {step: job.readers[step] for step in steps}
        orders[node] = Order(
            job.key, plan.revision, tasks, shipments, readers, job.product, expires_s, blamed
        )
    return orders


@dataclass(frozen=True, slots=True)
class Sent:
    """A letter that calls for an answer."""

    answer_due_s: float
    via: frozenset[str] = frozenset()


class Courier:
    def __init__(
        self,
        clock: Clock,
        seals: Seals,
        router: Router,
        tell: Callable[[str, Note], None],
        avoid: Callable[[], frozenset[str]],
        outages: Outages,
    ) -> None:
        self._outages = outages
        self._clock = clock
        self._seals = seals
        self._router = router
        self._tell = tell
        self._avoid = avoid

    def send(self, satellite: str, dispatch: Dispatch, way: OrderRoute | None = None) -> OrderRoute | None:
        """Along the booked way if there is one, and else the quickest."""
        if way is None:
            way = self._way(satellite, self._avoid())
        if way is not None:
            body = self._seals.seal(satellite, dispatch)
            self._tell(way.station, Uplink(address(way.station, satellite, body, way.route)))
        return way

    def send_again(self, satellite: str, dispatch: Dispatch, first: OrderRoute) -> None:
        """A second copy by other relays. By the time that a lost order was missed, its look would be gone."""
        if way := self._way(satellite, self._avoid().union(hop.to for hop in first.route)):
            self.send(satellite, dispatch, way)

    def ask(self, satellite: str, dispatch: Dispatch, way: OrderRoute | None = None) -> Sent:
        """Send, and work out from the contact plan when the answer should be back."""
        way = self.send(satellite, dispatch, way)
        back = way and self._router.route(satellite, GROUND, way.route[-1].end_s + ANSWER_SLACK_S / 3)
        if not way or not back:
            return Sent(self._clock.now() + NO_WAY_RETRY_S)
        return Sent(
            back[-1].end_s + ANSWER_SLACK_S, frozenset((way.station, *(hop.to for hop in way.route[:-1])))
        )

    def _way(self, satellite: str, avoid: frozenset[str]) -> OrderRoute | None:
        """Round planned outages if there is such a way. If not, the letter takes its chance."""
        now_s, avoid = self._clock.now(), avoid - {satellite}
        quickest = way = self._router.to_satellite(satellite, now_s, avoid)
        while way is not None and (crossed := self._outages.crossing_way(way, now_s)):
            avoid = avoid.union(crossed)
            way = self._router.to_satellite(satellite, now_s, avoid)
        return way or quickest
