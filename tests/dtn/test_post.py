"""Two relays, each with a window to the ground that the contact plan shows and that is dead."""

from collections import deque
from collections.abc import Collection
from types import SimpleNamespace

import pytest

from overfly.dtn.links import NEVER_OPENED_S, Links
from overfly.dtn.post import MOST_REROUTES, Post
from overfly.model.bundles import Letter
from overfly.model.contact import Contact
from overfly.model.fleet import GROUND
from overfly.model.plan import Hop, Route

NOW_S = 2 * NEVER_OPENED_S
OTHER = {"a": "b", "b": "a"}


def hop(to: str, opens_s: float = 0) -> Hop:
    return Hop(to, opens_s, opens_s, opens_s + 600)


def play(later: Route | None) -> tuple[int, list[Letter]]:
    """Gives how often the letter crossed, and what then waits. `later` is a way that does not use those windows."""

    def route(source: str, _: str, at_s: float, size_mb: float, avoid: Collection[str]) -> Route | None:
        station = f"below-{OTHER[source]}"
        return later if station in avoid else (hop(OTHER[source]), hop(station))

    air: deque[tuple[str, Letter]] = deque()
    posts = {}
    for name, peer in OTHER.items():
        host = SimpleNamespace(name=name, now=lambda: NOW_S, transmit=lambda *sent: air.append(sent))
        links = Links(host, SimpleNamespace(route=route))
        links.opened(Contact(peer, 0, 600, 100))  # Both have just started, and have found nobody silent.
        posts[name] = Post(host, links, name, pytest.fail)
    posts["a"].send(GROUND, b"")
    crossings = 0
    while air and crossings < 1000:
        crossings += 1
        peer, letter = air.popleft()
        posts[peer].receive(letter)
    return crossings, [letter for post in posts.values() for letter in post.waiting]


def test_a_letter_tries_each_dead_window_once_and_then_waits_for_another() -> None:
    later = (hop("elsewhere", 900),)
    crossings, (letter,) = play(later)
    assert (crossings, letter.route) == (2, later)


def test_a_letter_with_no_other_way_is_dropped_in_the_end() -> None:
    assert play(None) == (MOST_REROUTES + 1, [])
