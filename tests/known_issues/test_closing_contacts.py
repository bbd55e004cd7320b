"""A relay sends a command ahead of its route, over a contact that is about to close."""

from types import SimpleNamespace

import pytest

from overfly.dtn.bookings import Bookings
from overfly.dtn.forwarding import Forwarder
from overfly.dtn.links import Links
from overfly.model.fleets.contact import Contact
from overfly.model.messaging.bundles import ControlBundle
from tests.dtn.test_forwarding import hop
from tests.fleets import small
from tests.known_issues.marks import known_issue_with_control, promised


@known_issue_with_control("a control bundle takes any open contact with its next peer")
def test_a_control_bundle_waits_for_its_own_window_rather_than_take_one_that_is_closing(
    is_triggered: bool,
) -> None:
    sent, now_s = [], 599 if is_triggered else 500
    host = SimpleNamespace(name="a", now=lambda: now_s, transmit=lambda peer, _: sent.append(peer))
    links = Links(host, small(), SimpleNamespace(), Bookings(host, small(), 1))
    links.opened(Contact("b", 0, 600, 100))
    Forwarder(host, links, "a", pytest.fail).forward(ControlBundle("a", "b", 9000, b"", (hop("b", 610),)))
    with promised():
        assert sent == ([] if is_triggered else ["b"])
