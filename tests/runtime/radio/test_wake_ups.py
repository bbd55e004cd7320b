"""How often a radio wakes its process, which costs more than most of what it then does.

`journal/wake-ups.md` has the prices. Raise a budget only together with a measurement on real processes.
"""

import asyncio
import random
from collections.abc import Callable
from functools import partial
from unittest import mock

from overfly.model.messaging.bundles import Bundle, CustodySignal, DataBundle
from overfly.model.timeouts import TICK_WALL_S
from overfly.runtime.radio.connection import Connection
from overfly.runtime.radio.link import Link
from tests.dtn.samples import A, B, control_bundle, data_bundle
from tests.runtime.radio.bench import Bench, Listener, on_bench

HOUR = [(120 * number + 10, 120 * number + 125) for number in range(30)]
"""A satellite of the main job has as many contacts in an hour, and about one job."""
CONTROL_BUNDLES, PIECES = 165, 50
"""What it is sent in that time."""


async def wake_ups_of_a(bench: Bench, control_bundles: int, pieces: int) -> int:
    """Play the hour at speed 120, with so many bundles each way. Count the ticks in which the loop calls A's radio."""
    clock, woken, draw = bench.clock, set[float](), random.Random(1)
    clock.speed = 120

    def wake(callback: Callable[..., None], *args: object) -> None:
        woken.add(clock.now() // (TICK_WALL_S * clock.speed))
        callback(*args)

    def hear(connection: Connection, data: bytes) -> None:
        is_at_a = connection.session.active
        wake(data_received, connection, data) if is_at_a else data_received(connection, data)

    def answer(node: Listener, peer: str, bundle: Bundle) -> None:
        if isinstance(bundle, DataBundle):
            node.radio.transmit(peer, CustodySignal((bundle.sequence,)))

    data_received = Connection.data_received
    bench.clock = mock.Mock(now=clock.now, speed=clock.speed, frozen_s=0)
    bench.clock.at = lambda time_s, callback: clock.at(time_s, partial(wake, callback))
    a, bench.clock = await bench.node(A), clock
    b = await bench.node(B)
    bundles = [*(data_bundle(n, size_mb=20) for n in range(pieces)), *[control_bundle()] * control_bundles]
    for node, peer in ((a, B), (b, A)):
        node.react = partial(answer, node, peer)
        for bundle in bundles:
            at_s = draw.choice(HOUR)[0] + draw.uniform(1, 90)
            clock.at(at_s, partial(node.radio.transmit, peer, bundle))
    with mock.patch.object(Connection, "data_received", hear):
        await bench.run_to(3620)
    assert [what for _, what in a.transcript] == 30 * ["up", "down"]
    assert len(a.received) == len(b.received) == control_bundles + 2 * pieces
    return len(woken)


@on_bench(*HOUR)
async def test_an_idle_hour_stays_within_its_budget(bench: Bench) -> None:
    assert await wake_ups_of_a(bench, 0, 0) <= 225


@on_bench(*HOUR)
async def test_an_hour_with_a_job_stays_within_its_budget(bench: Bench) -> None:
    assert await wake_ups_of_a(bench, CONTROL_BUNDLES, PIECES) <= 585


@on_bench((10, 100))
async def test_a_handshake_on_loopback_takes_one_round_trip(bench: Bench) -> None:
    with mock.patch.object(
        Connection, "data_received", autospec=True, side_effect=Connection.data_received
    ) as hear:
        a, b = await bench.node(A), await bench.node(B)
        await bench.run_to(20)
    assert a.transcript == b.transcript == [(10, "up")]
    assert [call.args[0].session.active for call in hear.call_args_list] == [False, True]


@on_bench((10, 100), (110, 200), (260, 300))
async def test_a_radio_calls_as_its_last_contact_ends_if_that_is_soon_enough(bench: Bench) -> None:
    bench.clock.speed, called_s = 120, list[float]()
    a, b = await bench.node(A), await bench.node(B)
    with mock.patch.object(Link, "answer", autospec=True, side_effect=Link.answer) as answer:
        for time_s in range(310):
            await bench.run_to(time_s)
            called_s += [time_s] * (answer.call_count - len(called_s))
    assert called_s == [7, 102, 257]
    assert a.transcript == b.transcript and [at_s for at_s, what in a.transcript if what == "up"] == [
        10,
        110,
        260,
    ]


@on_bench((10, 100), (110, 200))
async def test_a_handshake_in_tls_begins_a_fifth_of_a_wall_second_early(bench: Bench) -> None:
    bench.clock.speed, called_s, credentials = 40, list[float](), bench.folder / "credentials"
    a, b = await bench.node(A, None, credentials), await bench.node(B, None, credentials)
    with mock.patch.object(Link, "answer", autospec=True, side_effect=Link.answer) as answer:
        for time_s in range(120):
            await bench.run_to(time_s)
            called_s += [time_s] * (answer.call_count - len(called_s))
    assert called_s == [2, 102]
    assert a.transcript == b.transcript == [(10, "up"), (102, "down"), (110, "up")]


@on_bench((10, 100))
async def test_a_peer_that_is_down_on_loopback_is_called_again_only_once_it_listens(bench: Bench) -> None:
    loop = asyncio.get_running_loop()
    with mock.patch.object(loop, "create_connection", wraps=loop.create_connection) as connect:
        a = await bench.node(A)
        await bench.run_to(62)
        b = await bench.node(B)
        await bench.run_to(70)
    assert connect.call_count == 2
    assert (a.transcript, b.transcript, b.failures) == ([(25, "broken"), (65, "up")], [(65, "up")], [])
