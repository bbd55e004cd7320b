"""Forwards letters along their routes, and finds new routes for those that miss a contact.

There is no custody here: a relay that dies loses its letters, and the ends ask again. A letter carries each
peer whose window was dead, or two relays would go on sending it towards each other's dead windows.
"""

from collections.abc import Callable, Iterable

from msgspec.structs import replace

from overfly.dtn.links import Links
from overfly.model.bundles import Letter
from overfly.model.plan import Route
from overfly.model.ports import Host

PATIENCE_S = 1200
"""A letter is dropped once it is this much later than its first route would have brought it."""

MOST_WAITING = 2000
MOST_REROUTES = 12
"""With no way round what it has missed, a letter can still go in a circle."""


def address(source: str, destination: str, body: bytes, route: Route) -> Letter:
    return Letter(source, destination, route[-1].end_s + PATIENCE_S, body, route)


class Post:
    def __init__(self, host: Host, links: Links, my_address: str, deliver: Callable[[bytes], None]) -> None:
        self._host = host
        self._links = links
        self._my_address = my_address
        self._deliver = deliver
        self.waiting: list[Letter] = []

    def send(self, destination: str, body: bytes) -> bool:
        """False if the contact plan offers no way at all."""
        route = self._links.find(destination, self._host.now(), 0.0, ())
        if route is not None:
            self.forward(address(self._host.name, destination, body, route))
        return route is not None

    def receive(self, letter: Letter) -> None:
        if letter.destination == self._my_address:
            self._deliver(letter.body)
        else:
            self.forward(replace(letter, route=letter.route[1:]))

    def forward(self, letter: Letter) -> None:
        if letter.route and letter.route[0].to in self._links.up:
            self._host.transmit(letter.route[0].to, letter)
        elif not letter.route or self._links.is_gone(letter.route[0]):
            self._reroute(letter)
        elif len(self.waiting) < MOST_WAITING:
            self.waiting.append(letter)

    def review(self, returned: Iterable[Letter] = ()) -> None:
        """A contact has begun or ended: look again at all that waits."""
        waiting, self.waiting = self.waiting, []
        for letter in (*waiting, *returned):
            self.forward(letter)

    def _reroute(self, letter: Letter) -> None:
        now_s = self._host.now()
        if now_s > letter.expires_s or len(letter.avoid) >= MOST_REROUTES:
            return
        avoid = letter.avoid
        if letter.route and not self._links.has_run_out(letter.route[0]):
            avoid = (*avoid, letter.route[0].to)
        route = self._links.find(letter.destination, now_s, 0.0, avoid)
        if route is not None:
            self.forward(replace(letter, route=route, avoid=avoid))
