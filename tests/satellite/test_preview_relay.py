"""A satellite holds previews only in room that nothing else needs, and sends none in a hail."""

from types import SimpleNamespace
from unittest.mock import Mock

from msgspec.structs import replace

from overfly.dtn.forwarding import address
from overfly.model.fleets.fleet import GROUND
from overfly.model.jobs.plan import Hop
from overfly.satellite.previews import STORE_SHARE, PreviewRelay
from tests.dtn.samples import FLEET, STATION, A, B

STORE_MB = FLEET.capabilities[A].storage_mb
PREVIEW = replace(
    address(B, GROUND, b"", (Hop(A, 0, 0, 1), Hop(STATION, 100, 100, 101))),
    preview_mb=0.3 * STORE_SHARE * STORE_MB,
)


def relay_with(store: SimpleNamespace, **contacts: dict[str, object]) -> tuple[PreviewRelay, Mock]:
    host, links = Mock(), SimpleNamespace(**{"up": {}, "hails": {}} | contacts, is_gone=lambda _: False)
    host.name = A
    relay = PreviewRelay(host, FLEET, links, store, Mock())
    for _ in range(5):
        relay.receive(PREVIEW)
    return relay, host.transmit


def test_previews_take_only_a_share_of_the_store_and_give_way_to_pieces() -> None:
    relay, _ = relay_with(store := SimpleNamespace(used_mb=0))
    assert len(relay.waiting) == 3
    store.used_mb = STORE_MB - 1.5 * PREVIEW.preview_mb
    relay.give_way()
    assert len(relay.waiting) == 1


def test_those_that_the_radio_has_count_until_its_contact_ends() -> None:
    relay, transmit = relay_with(SimpleNamespace(used_mb=0), up={STATION: None})
    assert transmit.call_count == 3
    relay.link_down(STATION, [])
    relay.receive(PREVIEW)
    assert transmit.call_count == 4


def test_none_crosses_in_a_hail() -> None:
    relay, transmit = relay_with(SimpleNamespace(used_mb=0), hails={STATION: None})
    assert relay.waiting and not transmit.called
