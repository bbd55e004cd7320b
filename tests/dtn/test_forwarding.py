"""Control bundles that miss a window, on a contact plan that the test makes up."""

from collections import deque
from collections.abc import Collection
from types import SimpleNamespace

import pytest

from overfly.dtn.bookings import Bookings
from overfly.dtn.forwarding import MAX_REROUTES, Forwarder
from overfly.dtn.links import NEVER_OPENED_S, Links
from overfly.model.fleets.contact import Contact
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.plan import Hop, Route
from overfly.model.messaging.bundles import ControlBundle
from tests.fleets import small

NOW_S = 2 * NEVER_OPENED_S
OTHER = {"a": "b", "b": "a"}


def hop(to: str, opens_s: float = 0) -> Hop:
    return Hop(to, opens_s, opens_s, opens_s + 600)


def play(
    later: Route | None, repeat_every: int = 0, is_cancelled: bool = False
) -> tuple[int, list[ControlBundle]]:
    """Two relays, each with a window to the ground that is dead. `later` is a way that uses neither.

    The network repeats every so many bundles. Gives how often the bundle crossed between them, and what then waits.
    """

    def route(source: str, _: str, at_s: float, size_mb: float, avoid: Collection[str]) -> Route | None:
        station = f"below-{OTHER[source]}"
        return later if station in avoid else (hop(OTHER[source]), hop(station))

    air: deque[tuple[str, ControlBundle]] = deque()
    posts = {}
    for name, peer in OTHER.items():
        host = SimpleNamespace(name=name, now=lambda: NOW_S, transmit=lambda *sent: air.append(sent))
        links = Links(host, small(), SimpleNamespace(route=route), Bookings(host, small(), 1))
        links.opened(Contact(peer, 0, 600, 100))  # Both have just started, and have missed no contact.
        links.is_cancelled = lambda peer, _: is_cancelled and peer.startswith("below")
        posts[name] = Forwarder(host, links, name, pytest.fail)
    posts["a"].send(GROUND, b"")
    crossings = 0
    while air and crossings < 1000:
        crossings += 1
        peer, control_bundle = air.popleft()
        posts[peer].receive(control_bundle)
        if repeat_every and crossings % repeat_every == 0:
            posts[peer].receive(control_bundle)
    return crossings, [control_bundle for post in posts.values() for control_bundle in post.waiting]


def test_a_control_bundle_tries_each_dead_window_once_and_then_waits_for_another() -> None:
    later = (hop("elsewhere", 900),)
    crossings, (control_bundle,) = play(later)
    assert (crossings, control_bundle.route) == (2, later)


def test_two_relays_do_not_keep_sending_a_control_bundle_to_each_other_s_cancelled_windows() -> None:
    later = (hop("elsewhere", 900),)
    crossings, waiting = play(later, is_cancelled=True)
    assert (crossings, [control_bundle.route for control_bundle in waiting]) == (2, [later])
    assert play(None, is_cancelled=True) == (MAX_REROUTES + 1, [])


def test_a_control_bundle_with_no_other_way_is_dropped_in_the_end() -> None:
    assert play(None) == (MAX_REROUTES + 1, [])


def test_a_control_bundle_that_goes_in_a_circle_is_dropped_before_its_repeats_flood_the_link() -> None:
    crossings, _ = play(None, repeat_every=4)
    assert crossings < 100


@pytest.mark.parametrize(("booked_s", "waits_for_s"), [(900, 900), (0, 610)], ids=["early", "late"])
def test_a_control_bundle_left_over_from_a_sound_window_stays_with_that_peer(
    booked_s: float, waits_for_s: float
) -> None:
    def route(source: str, _: str, at_s: float, size_mb: float, avoid: Collection[str]) -> Route:
        return (hop("elsewhere", 5000),) if "b" in avoid else (hop("b", 610),)

    host = SimpleNamespace(name="a", now=lambda: 600)
    links = Links(host, small(), SimpleNamespace(route=route), Bookings(host, small(), 1))
    post = Forwarder(host, links, "a", pytest.fail)
    links.closed(Contact("b", 0, 600, 100), broken=False)
    post.review([ControlBundle("a", "b", 9000, b"", (hop("b", booked_s),))])
    assert [(control_bundle.route, control_bundle.avoid) for control_bundle in post.waiting] == [
        ((hop("b", waits_for_s),), ())
    ]


@pytest.mark.parametrize(
    ("now_s", "booked_s", "is_sent"),
    [(599, 610, False), (500, 610, True), (599, 0, True)],
    ids=["early as it closes", "early with time to spare", "late in its own"],
)
def test_a_control_bundle_waits_for_its_own_window_rather_than_take_one_that_is_closing(
    now_s: float, booked_s: float, is_sent: bool
) -> None:
    sent = []
    host = SimpleNamespace(name="a", now=lambda: now_s, transmit=lambda peer, _: sent.append(peer))
    links = Links(host, small(), SimpleNamespace(), Bookings(host, small(), 1))
    post = Forwarder(host, links, "a", pytest.fail)
    links.opened(closing := Contact("b", 0, 600, 100))
    post.forward(ControlBundle("a", "b", 9000, b"", (hop("b", booked_s),)))
    assert sent == ["b"] * is_sent
    links.closed(closing, broken=False)
    links.opened(Contact("b", 610, 1200, 100))
    post.review()
    assert sent == ["b"]


def test_the_control_bundles_that_miss_a_contact_share_one_search_for_each_destination() -> None:
    searches = []

    def route(source: str, goal: str, at_s: float, size_mb: float, avoid: Collection[str]) -> Route:
        searches.append(goal)
        return (hop("d" if "c" in avoid else "c", 900),)

    host = SimpleNamespace(name="a", now=lambda: 100)
    links = Links(host, small(), SimpleNamespace(route=route), Bookings(host, small(), 1))
    post = Forwarder(host, links, "a", pytest.fail)
    links.closed(Contact("b", 0, 600, 100), broken=True)
    bundles = [ControlBundle("a", goal, 9000, b"", (hop("b"),)) for goal in (GROUND, "z") * 50]
    post.review([*bundles, ControlBundle("a", "z", 9000, b"", (hop("b"),), avoid=("c",))])
    assert searches == [GROUND, "z", "z"]
    assert [control_bundle.route[0].to for control_bundle in post.waiting] == ["c"] * 100 + ["d"]


@pytest.mark.parametrize(("stalls", "is_given_up"), [(0, True), (2, True), (3, False)])
def test_a_node_that_keeps_running_late_waits_longer_for_a_contact(stalls: int, is_given_up: bool) -> None:
    host = SimpleNamespace(name="a", now=lambda: NOW_S)
    links = Links(host, small(), SimpleNamespace(), Bookings(host, small(), 1))
    for _ in range(stalls):
        links.patience.note_stall(NOW_S, 10)
    assert links.is_gone(hop("b")) == is_given_up
    host.now = lambda: 900
    assert links.is_gone(hop("b", 900 - NOW_S))
