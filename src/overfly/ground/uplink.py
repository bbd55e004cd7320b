"""Routes telecommands from ground control to satellites, and predicts when their answers will be back."""

import math
from collections import OrderedDict
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec.structs import replace

from overfly.contacts.routes import Reach, Router
from overfly.dtn.forwarding import address
from overfly.dtn.signatures import Signatory
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.network.messages import Message, Order, Uplink
from overfly.model.fleets.contact import BrokenContact
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.plan import CommandRoute
from overfly.model.messaging.messages import (
    ON_TIME_S,
    EndJobs,
    Execute,
    Telecommand,
)
from overfly.model.ports import Clock
from overfly.model.timeouts import BEAT_WALL_S

_CROSSING_S = 900
"""Word of an end is counted on only if it takes less than this, and is remembered for as long after it is due."""


class Awaited(NamedTuple):
    """When the answer to an unanswered telecommand is due, and which nodes relay the telecommand."""

    answer_due_s: float
    via: frozenset[str] = frozenset()
    """The station and the relay satellites on the telecommand's route."""


class CommandRouter:
    def __init__(self, router: Router, state: FleetState) -> None:
        self._state, self._whole = state, router
        self._broken, self._unbroken = frozenset[BrokenContact](), router

    @property
    def _router(self) -> Router:
        """A router that keeps off the contacts which are known to have broken, or have been cancelled."""
        state = self._state
        broken = state.detector.broken_contacts(state.now_s) | state.cancelled.ahead(state.now_s)
        if broken != self._broken:
            self._broken = broken
            self._unbroken = Router(state.fleet, state.contacts.without(broken)) if broken else self._whole
        return self._unbroken

    def with_charges(self, satellite: str, telecommand: Telecommand) -> Telecommand:
        """Add to a command the reports of the charge on which its plan may rest."""
        charges = self._state.charges.of(satellite)
        return (
            replace(telecommand, charges=charges)
            if charges and isinstance(telecommand, Execute)
            else telecommand
        )

    def reach(self, until_s: float) -> Reach:
        """Return when a telecommand could reach each satellite that is not suspected, if that is by `until_s`."""
        return self._router.from_ground(self._state.now_s, self._state.to_avoid(), until_s)

    def route(self, satellite: str, also_avoid: Iterable[str] = (), from_s: float = 0) -> CommandRoute | None:
        """Return the quickest route that avoids suspected nodes, and planned outages too if that is possible.

        It leaves now, or at `from_s` if that is later.
        A station's route has no hops, as it takes its telecommands over the terrestrial network.
        """
        if self._state.fleet.is_station(satellite):
            return CommandRoute(satellite, ()) if self._state.membership.hears(satellite) else None
        now_s, avoid = max(from_s, self._state.now_s), self._state.to_avoid().union(also_avoid) - {satellite}
        quickest = way = self._router.to_satellite(satellite, now_s, avoid)
        while way is not None and (crossed := self._state.outages.crossing_route(way, now_s)):
            avoid = avoid.union(crossed)
            way = self._router.to_satellite(satellite, now_s, avoid)
        return way or quickest

    def awaited(self, satellite: str, way: CommandRoute | None) -> Awaited:
        """Predict from the contact plan when the answer to a telecommand sent by the route `way` is due.

        If there is no route there or back, the due time is that of the next retry.
        """
        policy = self._state.fleet.policy.detection
        if way and not way.route:
            return Awaited(self._state.now_s + max(ON_TIME_S, self._state.wall(BEAT_WALL_S)))
        back = way and self._router.route(satellite, GROUND, way.route[-1].end_s + policy.answer_slack_s / 3)
        if not way or not back:
            return Awaited(self._state.now_s + policy.no_route_retry_s)
        carriers = frozenset((way.station, *(hop.to for hop in way.route[:-1])))
        return Awaited(back[-1].end_s + policy.answer_slack_s, carriers)


class Uplinks:
    """Signs telecommands, and hands each to the station at which its route begins."""

    def __init__(
        self,
        clock: Clock,
        signatory: Signatory,
        router: CommandRouter,
        tell: Callable[[str, Message], None],
        has_stepped: Callable[[], bool] = bool,
    ) -> None:
        """Once the clock `has_stepped` in this term nothing is sent, since satellites trust a telecommand's time."""
        self.router, self._signatory, self.tell = router, signatory, tell
        self._clock, self._has_stepped = clock, has_stepped
        self._ends_s: OrderedDict[str, dict[str, float]] = OrderedDict()

    def end_is_on_its_way(self, satellite: str, key: str, at_s: float) -> bool:
        """Return whether word of a job's end has been sent that could not have reached the satellite by `at_s`."""
        return at_s < self._ends_s.get(key, {}).get(satellite, -math.inf)

    def _note_end(self, key: str, satellite: str, due_s: float) -> None:
        ends_s, now_s = self._ends_s, self._clock.now()
        while ends_s and max(next(iter(ends_s.values())).values()) < now_s - _CROSSING_S:
            ends_s.popitem(last=False)
        if due_s < now_s + _CROSSING_S:
            ends_s[key] = ends_s.pop(key, {}) | {satellite: due_s}

    def send(
        self, satellite: str, telecommand: Telecommand, way: CommandRoute | None = None
    ) -> CommandRoute | None:
        """Send a telecommand by the route `way`, or by the quickest if none is given.

        Return the route used, or None.
        """
        if self._has_stepped():
            return None
        way = way or self.router.route(satellite)
        if way and not way.route:
            self.tell(way.station, Order(telecommand))
        elif way:
            body = self._signatory.sign(satellite, self.router.with_charges(satellite, telecommand))
            self.tell(way.station, Uplink(address(way.station, satellite, body, way.route)))
            for job in telecommand.jobs if isinstance(telecommand, EndJobs) else ():
                self._note_end(job.key, satellite, way.route[-1].end_s)
        return way
