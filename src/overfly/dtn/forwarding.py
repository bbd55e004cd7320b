"""Forwards control bundles along their routes, and finds new routes for those that miss a contact.

There is no custody here: a relay that dies loses its bundles, and the ends ask again. A bundle carries each
peer whose window was dead, or two relays would go on sending it towards each other's dead windows.
"""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from overfly.dtn.links import Links
from overfly.model.bundles import ControlBundle
from overfly.model.plan import Route
from overfly.model.ports import Host

PATIENCE_S = 1200
"""A control bundle is dropped once it is this much later than its first route would have brought it."""

MOST_WAITING = 2000
MAX_REROUTES = 12
"""With no way round what it has missed, a control bundle can still go in a circle."""


def address(source: str, destination: str, body: bytes, route: Route) -> ControlBundle:
    return ControlBundle(source, destination, route[-1].end_s + PATIENCE_S, body, route)


class Forwarder:
    def __init__(self, host: Host, links: Links, my_address: str, deliver: Callable[[bytes], None]) -> None:
        self._host = host
        self._links = links
        self._my_address = my_address
        self._deliver = deliver
        self.waiting: list[ControlBundle] = []

    def send(self, destination: str, body: bytes) -> bool:
        """False if the contact plan offers no way at all."""
        route = self._links.find(destination, self._host.now(), 0.0, ())
        if route is not None:
            self.forward(address(self._host.name, destination, body, route))
        return route is not None

    def receive(self, control_bundle: ControlBundle) -> None:
        if control_bundle.destination == self._my_address:
            self._deliver(control_bundle.body)
        else:
            self.forward(replace(control_bundle, route=control_bundle.route[1:]))

    def forward(self, control_bundle: ControlBundle) -> None:
        if control_bundle.route and control_bundle.route[0].to in self._links.up:
            self._host.transmit(control_bundle.route[0].to, control_bundle)
        elif not control_bundle.route or self._links.is_gone(control_bundle.route[0]):
            self._reroute(control_bundle)
        elif len(self.waiting) < MOST_WAITING:
            self.waiting.append(control_bundle)

    def review(self, returned: Iterable[ControlBundle] = ()) -> None:
        """A contact has begun or ended: look again at all that waits."""
        waiting, self.waiting = self.waiting, []
        for control_bundle in (*waiting, *returned):
            self.forward(control_bundle)

    def _reroute(self, control_bundle: ControlBundle) -> None:
        now_s = self._host.now()
        if now_s > control_bundle.expires_s or len(control_bundle.avoid) >= MAX_REROUTES:
            return
        avoid = control_bundle.avoid
        if control_bundle.route and not self._links.has_run_out(control_bundle.route[0]):
            avoid = (*avoid, control_bundle.route[0].to)
        route = self._links.find(control_bundle.destination, now_s, 0.0, avoid)
        if route is not None:
            self.forward(replace(control_bundle, route=route, avoid=avoid))
