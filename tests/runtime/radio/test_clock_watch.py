from unittest import mock

from overfly.dtn.wire.bundles import Codec
from overfly.model.events.event import Event
from overfly.model.messaging.bundles import Bundle
from overfly.runtime.radio.clock_watch import ClockWatch
from tests.dtn.samples import A, B, control_bundle
from tests.runtime.radio.bench import Bench, on_bench


def test_a_clock_that_drifts_for_ever_is_logged_seldom() -> None:
    logged: list[Event] = []
    watch = ClockWatch(logged.append)
    for lead_ms in range(-1000, 100_000):
        watch.came(A, lead_ms / 1000)
    leads_s = [event.line()[1]["lead_s"] for event in logged]
    assert len(leads_s) < 50
    assert leads_s[0] > 1
    assert leads_s[-1] > 90


@on_bench((10, 100))
async def test_a_contact_between_hosts_shows_whose_clock_is_ahead(bench: Bench) -> None:
    credentials = bench.folder / "credentials"
    a, b = await bench.node(A, None, credentials), await bench.node(B, None, credentials)
    await bench.run_to(20)
    encode = Codec.encode

    def ahead(codec: Codec, bundle: Bundle, peer: str, now_s: float) -> bytes:
        return encode(codec, bundle, peer, now_s + (5 if peer == B else 0))

    with mock.patch.object(Codec, "encode", ahead):
        a.radio.transmit(B, control_bundle())
        b.radio.transmit(A, control_bundle())
        await bench.run_to(21)
    assert (len(a.received), len(b.received), a.failures) == (1, 1, [])
    [logged] = b.failures
    assert (logged["event"], logged["peer"], round(logged["lead_s"])) == ("clock_ahead", A, 5)
