"""What operators can ask of any control site: the overview, and the planned outages.

However many watch at a site, it asks the leader for one overview a second at most, and for none unasked.
"""

import math
from collections.abc import Callable

from overfly.ground.estimation.outages import read_outages
from overfly.ground.leader.admin import FRESH_WALL_S
from overfly.ground.network.calls import UNSURE, Calls
from overfly.ground.network.membership import Membership
from overfly.ground.network.messages import Announce, AskOverview, Message, Withdraw
from overfly.ground.service.jobs import LEADER_WALL_S
from overfly.model.errors import Unavailable
from overfly.model.fleet import Fleet
from overfly.model.future import Future, spawn
from overfly.model.job import Answer
from overfly.model.outage import PlannedOutage, PlannedOutages
from overfly.model.ports import SiteHost

_DECADE_S = 3653 * 86_400
"""A later start is likely a Unix time, and a much later one is no date that the console can show."""


class OperatorService:
    def __init__(self, host: SiteHost, fleet: Fleet, membership: Membership, calls: Calls) -> None:
        self._host = host
        self._fleet = fleet
        self._membership = membership
        self._calls = calls
        self._overview: Future[Answer] = Future()
        self._asked_s = -math.inf

    def overview(self) -> Future[Answer]:
        """The answer's `product` is an `Overview` in JSON."""
        if self._host.now() - self._asked_s > FRESH_WALL_S * self._host.speed:
            self._asked_s = self._host.now()
            self._overview = spawn(self._ask_leader(lambda call_id: AskOverview(self._host.name, call_id)))
        return self._overview

    def outages(self) -> Future[PlannedOutages | Answer]:
        return spawn(self._outages())

    def announce(self, outage: PlannedOutage) -> Future[Answer]:
        """It replaces one of the same node and start."""
        return spawn(self._announce(outage))

    def withdraw(self, node: str, from_s: float | None) -> Future[Answer]:
        """The node's outage that starts then, or all of them."""
        return spawn(self._ask_leader(lambda call_id: Withdraw(self._host.name, call_id, node, from_s)))

    async def _outages(self) -> PlannedOutages | Answer:
        try:
            outages = await read_outages(self._host.records)
        except Unavailable:
            return UNSURE
        now_s = self._host.now()
        return PlannedOutages(
            now_s, tuple(sorted((o for o in outages if o.until_s > now_s), key=lambda o: o.from_s))
        )

    async def _announce(self, outage: PlannedOutage) -> Answer:
        now_s = self._host.now()
        if outage.node not in self._fleet.index:
            like = f"{self._fleet.names[0]!r} or {self._fleet.names[-1]!r}"
            return Answer(422, reason=f"node: the fleet has no {outage.node!r}; give a name such as {like}")
        if not 0 < outage.for_s <= _DECADE_S:
            return Answer(422, reason=f"for_s: must be a number of seconds above 0 and at most {_DECADE_S:,}")
        if outage.from_s > now_s + _DECADE_S:
            return Answer(
                422, reason=f"from_s: is over ten years away; give mission time, which is now {now_s:.0f} s"
            )
        if not now_s < outage.until_s:
            return Answer(
                422, reason=f"from_s: the outage would be over, since mission time is {now_s:.0f} s"
            )
        return await self._ask_leader(lambda call_id: Announce(self._host.name, call_id, outage))

    async def _ask_leader(self, question: Callable[[str], Message]) -> Answer:
        leader = self._membership.leader
        return await self._calls.ask(leader, question, LEADER_WALL_S) if leader else UNSURE
