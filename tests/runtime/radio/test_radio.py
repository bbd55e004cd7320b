import asyncio
import socket
from collections.abc import Callable
from unittest import mock

from msgspec.structs import replace

from overfly.dtn.wire.bundles import Codec, node_id
from overfly.dtn.wire.messages import END, START, Init, Segment
from overfly.model.messaging.bundles import Bundle, CustodySignal, DataBundle
from overfly.runtime.radio.link_faults import LinkFaults
from overfly.runtime.radio.proofs import Proofs
from tests.dtn.samples import FLEET, A, B, C, control_bundle, data_bundle
from tests.dtn.wire.foreign import fragment
from tests.runtime.radio.bench import LOOPBACK_KEY, Bench, Listener, on_bench

HEADER = b"dtn!\x04\x00"


def greeting(name: str) -> bytes:
    """How a member of the fleet begins a call to B."""
    return (
        HEADER + Init(1000, 1000, node_id(name), Proofs(LOOPBACK_KEY, node_id(name)).call(node_id(B))).pack()
    )


@on_bench((10, 100), (100, 130), (900, 1020))
async def test_every_contact_comes_up_and_goes_down_once(bench: Bench) -> None:
    a, b = await bench.node(A), await bench.node(B)
    await bench.run_to(1100)
    assert (
        a.transcript
        == b.transcript
        == [(10, "up"), (100, "down"), (100, "up"), (132, "down"), (900, "up"), (1022, "down")]
    )


@on_bench((10, 100), (200, 300), (400, 500))
async def test_the_name_of_a_host_that_answers_is_looked_up_only_once(bench: Bench) -> None:
    loop, by_name = asyncio.get_running_loop(), {B: ("localhost", bench.addresses[B][1])}
    create_connection = loop.create_connection

    async def look_up_at_once(protocol: Callable[[], asyncio.Protocol], host: str, port: int) -> object:
        """The loop would ask in a thread, for which the bench's clock does not wait."""
        return await create_connection(protocol, socket.gethostbyname(host), port)

    with mock.patch.object(loop, "create_connection", wraps=look_up_at_once) as connect:
        a, _ = await bench.node(A, bench.addresses | by_name), await bench.node(B)
        await bench.run_to(600)
    assert [call.args[1] for call in connect.call_args_list] == ["localhost", "127.0.0.1", "127.0.0.1"]
    assert [time_s for time_s, what in a.transcript if what == "up"] == [10, 200, 400]


@on_bench((10, 100))
async def test_data_bundles_keep_to_the_rate_and_the_windows_end_cuts_them_off(bench: Bench) -> None:
    a, b = await bench.pair()
    b.react = lambda bundle: b.radio.transmit(A, CustodySignal((len(b.received),)))
    await bench.run_to(65)
    for sequence in range(1, 6):
        a.radio.transmit(B, data_bundle(sequence))
    await bench.run_to(100)
    passed = len(bench.tap.passed)
    a.radio.transmit(B, control_bundle())
    await bench.run_to(110)

    assert b.received == [(75, data_bundle(1)), (85, data_bundle(2)), (95, data_bundle(3))]
    assert a.received == [(75, CustodySignal((1,))), (85, CustodySignal((2,))), (95, CustodySignal((3,)))]
    assert a.unsent == [control_bundle(), data_bundle(4), data_bundle(5)]
    assert len(bench.tap.passed) == passed
    for name, data_bytes in ((A, 3 * len(data_bundle().data)), (B, 0)):
        sent = sum(len(data) for sender, data in bench.tap.passed if sender == name)
        assert (bench.folder / name).read_text() == f"{A},{B},10,{sent - data_bytes}\n"


@on_bench((10, 100))
async def test_the_time_for_which_a_sender_is_frozen_is_no_airtime(bench: Bench) -> None:
    a, b = await bench.pair()
    await bench.run_to(35)
    for sequence in range(1, 7):
        a.radio.transmit(B, data_bundle(sequence))
    await bench.run_to(50)
    bench.clock.pause(20)
    await bench.run_to(110)
    assert b.received == [
        (45, data_bundle(1)),
        (75, data_bundle(2)),
        (85, data_bundle(3)),
        (95, data_bundle(4)),
    ]
    assert a.unsent == [data_bundle(5), data_bundle(6)]
    job = data_bundle().piece.output.job
    assert a.failures == [{"event": "failure", "kind": "paused_sender", "about": [A], "jobs": [job]}]


@on_bench((0, 134))
async def test_a_job_that_loses_its_contact_since_jitter_made_a_piece_late_is_named(bench: Bench) -> None:
    a, _ = await bench.pair()
    for number, (job, offered_s) in enumerate({"late": 107, "second": 108, "third": 119}.items()):
        await bench.run_to(offered_s)
        bundle = data_bundle(number, slot=(100 + 10 * number, 110 + 10 * number))
        piece = replace(bundle.piece, output=replace(bundle.piece.output, job=job))
        a.radio.transmit(B, replace(bundle, piece=piece))
    await bench.run_to(140)
    (lost,) = a.unsent
    assert isinstance(lost, DataBundle)
    assert ("overrun", [lost.piece.output.job]) in [(event["kind"], event["jobs"]) for event in a.failures]


@on_bench((10, 100))
async def test_control_bundles_keep_to_the_rate(bench: Bench) -> None:
    a, b = await bench.pair()
    await bench.run_to(20)
    for _ in range(40):
        a.radio.transmit(B, control_bundle(bytes(510_000)))
    await bench.run_to(21)
    assert len(b.received) == 19  # 10 MB a second, envelopes included.


@on_bench((10, 100))
async def test_only_so_many_bytes_of_control_bundles_wait_for_a_contact(bench: Bench) -> None:
    a, _ = await bench.pair()
    await bench.run_to(99.99)
    for _ in range(100):
        a.radio.transmit(B, control_bundle(bytes(1_000_000)))
    await bench.run_to(110)
    assert 60 < len(a.unsent) < 70


@on_bench((10, 100))
async def test_large_data_bundles_cross_both_ways_through_full_sockets(bench: Bench) -> None:
    a, b = await bench.pair()
    large = [data_bundle(sequence, 9, data=bytes([sequence]) * 9_000_000) for sequence in range(3)]
    await bench.run_to(20)
    bench.tap.flowing.clear()
    for bundle in large:
        a.radio.transmit(B, bundle)
        b.radio.transmit(A, bundle)
    await bench.run_to(25)
    bench.tap.flowing.set()
    while len(a.received) + len(b.received) < 6:
        await bench.settle()
    assert [bundle for _, bundle in a.received] == [bundle for _, bundle in b.received] == large


@on_bench((10, 100))
async def test_what_arrives_long_after_the_window_is_not_handed_over(bench: Bench) -> None:
    a, b = await bench.pair()
    await bench.run_to(99)
    a.radio.transmit(B, control_bundle())
    bench.clock.now_s = 102.5
    await bench.run_to(110)
    assert control_bundle().body in bench.tap.passed[-1][1]
    assert (b.received, a.unsent, a.transcript[-1][1]) == ([], [control_bundle()], "down")


@on_bench((10, 100))
async def test_a_peer_that_starts_late_is_reported_and_then_comes_up(bench: Bench) -> None:
    a = await bench.node(A)
    await bench.run_to(42)
    b = await bench.node(B)
    await bench.run_to(110)
    assert a.transcript == [(25, "broken"), (45, "up"), (102, "down")]
    assert b.transcript == [(45, "up"), (102, "down")]


async def stall_thrice(bench: Bench) -> None:
    """Make the radios' rounds run 6 to 21 s late, three times, within the first 100 s."""
    for until_s in (30, 60, 90):
        await bench.run_to(until_s - 21)
        bench.clock.now_s = until_s
    await bench.run_to(100)


@on_bench((110, 600))
async def test_a_host_that_runs_late_waits_longer_for_a_handshake_and_for_an_ack(bench: Bench) -> None:
    a, b = await bench.pair()
    await stall_thrice(bench)
    for until_s in (180, 250):
        bench.tap.flowing.clear()
        await bench.run_to(until_s)
        bench.tap.flowing.set()
        await bench.run_to(until_s + 1)
        a.radio.transmit(B, control_bundle())
    await bench.run_to(610)
    assert [what for _, what in (*a.transcript, *b.transcript)] == ["up", "down"] * 2
    assert len(b.received) == 2


@on_bench((10, 600))
async def test_a_host_that_keeps_up_lets_a_slow_peer_finish_its_handshake_and_then_waits_for_its_acks(
    bench: Bench,
) -> None:
    a, b = await bench.pair()
    for until_s in (80, 150):
        bench.tap.flowing.clear()
        await bench.run_to(until_s)
        bench.tap.flowing.set()
        await bench.run_to(until_s + 1)
        b.radio.transmit(A, control_bundle())
    await bench.run_to(610)
    assert b.transcript == [(25, "broken"), (80, "up"), (602, "down")] and len(a.received) == 2


@on_bench((110, 180))
async def test_a_host_that_runs_late_still_reports_a_contact_that_never_comes_up(bench: Bench) -> None:
    b = await bench.node(B)
    await stall_thrice(bench)
    await bench.run_to(200)
    assert b.transcript == [(160, "broken")]


@on_bench((110, 600))
async def test_a_host_that_runs_late_has_no_patience_with_a_peer_that_refuses_its_call(bench: Bench) -> None:
    a = await bench.node(A)
    await stall_thrice(bench)
    await bench.run_to(200)
    assert a.transcript == [(125, "broken")]


@on_bench((10, 100))
async def test_a_lost_session_stays_lost(bench: Bench) -> None:
    a, b = await bench.pair()
    await bench.run_to(30)
    b.radio.transmit(A, data_bundle())
    a.radio.close()
    await bench.run_to(40)
    again = await bench.node(A)
    await bench.run_to(110)
    assert (b.transcript, b.unsent) == ([(10, "up"), (30, "broken")], [data_bundle()])
    assert again.transcript == [(55, "broken")]


@on_bench((10, 100))
async def test_a_silent_peer_is_noticed_by_its_missing_acks(bench: Bench) -> None:
    a, _ = await bench.pair()
    await bench.run_to(30)
    bench.tap.flowing.clear()
    a.radio.transmit(B, control_bundle())
    await bench.run_to(110)
    assert (a.transcript, a.unsent) == ([(10, "up"), (50, "broken")], [control_bundle()])


@on_bench((10, 100))
async def test_silence_counts_from_the_first_bundle_that_is_not_acknowledged(bench: Bench) -> None:
    a, _ = await bench.pair()
    await bench.run_to(31)
    a.radio.transmit(B, control_bundle(b"heard"))
    await bench.run_to(33)
    bench.tap.flowing.clear()
    a.radio.transmit(B, control_bundle(b"not heard"))
    await bench.run_to(110)
    assert (a.transcript, a.unsent) == ([(10, "up"), (53, "broken")], [control_bundle(b"not heard")])


@on_bench((10, 100))
async def test_a_bundle_that_crossed_just_before_the_end_is_not_returned(bench: Bench) -> None:
    a, b = await bench.pair()
    await bench.run_to(99)
    a.radio.transmit(B, control_bundle())
    b.radio.transmit(A, control_bundle())
    await bench.run_to(110)
    assert (len(a.received), len(b.received), a.unsent, b.unsent) == (1, 1, [], [])


@on_bench((10, 100))
async def test_the_last_byte_of_a_bundle_wakes_a_radio_that_acknowledgements_do_not(bench: Bench) -> None:
    b = await bench.node(B)
    await bench.run_to(12)
    _, writer = await asyncio.open_connection(*bench.addresses[B])
    writer.write(greeting(A))
    await bench.settle()
    b.radio.transmit(A, control_bundle())
    segment = Segment(START | END, 0, Codec(FLEET, A).encode(control_bundle(), B, 12)).pack()
    for part in (segment[:9], segment[9:-1], segment[-1:]):
        writer.write(part)
        await bench.settle()
        b.radio.transmit(A, control_bundle())
    assert b.received == [(12, control_bundle())]
    writer.close()


@on_bench((10, 200))
async def test_the_shortest_stall_for_which_a_peer_hangs_up_is_noticed_by_an_idle_radio(bench: Bench) -> None:
    a, b = await bench.pair()
    await bench.run_to(30)
    bench.clock.now_s = 50.05
    b.radio.close()
    await bench.run_to(210)
    assert a.transcript == [(10, "up"), (50, "down")]


@on_bench((10, 400))
async def test_on_a_fast_clock_that_stall_is_noticed_whenever_it_begins(bench: Bench) -> None:
    bench.clock.speed, bench.windows.spans = 120, [(400 * n + 10, 400 * n + 390) for n in range(9)]
    a = await bench.node(A)
    for number, (start_s, _) in enumerate(bench.windows.spans):
        b = await bench.node(B)
        await bench.run_to(start_s + 100 + 3 * number)
        bench.clock.now_s += 30.05
        b.radio.close()
        await bench.run_to(start_s + 385)
    assert [what for _, what in a.transcript] == 9 * ["up", "down"]


@on_bench((10, 200))
async def test_a_stalled_process_reads_its_sockets_before_blaming_anyone(bench: Bench) -> None:
    a, _ = await bench.pair()
    await bench.run_to(30)
    bench.tap.flowing.clear()
    a.radio.transmit(B, control_bundle())
    bench.clock.now_s = 100
    await bench.run_to(101)
    bench.tap.flowing.set()
    await bench.run_to(210)
    assert (a.transcript, a.unsent) == ([(10, "up"), (202, "down")], [])


@on_bench((10, 200))
async def test_a_peer_that_hung_up_on_a_frozen_process_is_not_blamed(bench: Bench) -> None:
    a, b = await bench.pair()
    await bench.run_to(30)
    bench.clock.now_s = 100
    b.radio.close()
    await bench.run_to(210)
    assert a.transcript == [(10, "up"), (100, "down")]


@on_bench((10, 100), (200, 300), (2000, 2100))
async def test_contacts_slept_through_end_without_blame(bench: Bench) -> None:
    a, _ = await bench.pair()
    await bench.run_to(30)
    bench.clock.now_s = 3000
    await bench.run_to(3000)
    assert a.transcript == [(10, "up"), (3000, "down"), (3000, "down"), (3000, "down")]


@on_bench((10, 100), (200, 300))
async def test_a_blackout_carries_nothing_from_the_moment_it_is_set(bench: Bench) -> None:
    a, b = await bench.pair()
    await bench.run_to(31)
    passed = len(bench.tap.passed)
    a.radio.transmit(B, data_bundle(size_mb=1))
    bench.link_faults.set_blackout(B, True)
    await bench.run_to(242)
    assert (len(bench.tap.passed), b.received, a.unsent) == (passed, [], [data_bundle(size_mb=1)])
    bench.link_faults.set_blackout(B, False)
    await bench.run_to(310)
    assert (
        a.transcript
        == b.transcript
        == [(10, "up"), (31, "broken"), (215, "broken"), (245, "up"), (302, "down")]
    )


@on_bench((10, 100))
async def test_a_blackout_swallows_what_is_on_its_way(bench: Bench) -> None:
    a, b = await bench.pair()
    await bench.run_to(31)
    a.radio.transmit(B, control_bundle())
    bench.link_faults.set_blackout(A, True)
    await bench.run_to(110)
    assert control_bundle().body in bench.tap.passed[-1][1]
    assert (b.received, a.unsent, b.transcript[-1][1]) == ([], [control_bundle()], "broken")


@on_bench((10, 100))
async def test_a_blackout_cuts_an_idle_link(bench: Bench) -> None:
    a, b = await bench.pair()
    await bench.run_to(31)
    bench.link_faults.set_blackout(A, True)
    await bench.run_to(110)
    assert a.transcript == b.transcript == [(10, "up"), (35, "broken")]


@on_bench((10, 100), (200, 300))
async def test_a_miss_waits_for_job_data_and_spoils_one_contact(bench: Bench) -> None:
    a, b = await bench.pair()
    bench.link_faults.arm_miss(B)
    await bench.run_to(20)
    a.radio.transmit(B, control_bundle())
    await bench.run_to(30)
    assert not bench.link_faults.struck(B)
    a.radio.transmit(B, data_bundle(1))
    a.radio.transmit(B, control_bundle(b"too late"))
    assert bench.link_faults.struck(B)
    assert a.transcript == [(10, "up")], "the core must not be called from inside its own call"
    await bench.run_to(210)
    a.radio.transmit(B, data_bundle(2))
    await bench.run_to(310)
    assert a.transcript == b.transcript == [(10, "up"), (30, "broken"), (200, "up"), (302, "down")]
    assert a.unsent == [control_bundle(b"too late"), data_bundle(1)]
    assert b.received == [(20, control_bundle()), (220, data_bundle(2))]


@on_bench((10, 100))
async def test_a_miss_strikes_data_from_another_host(bench: Bench) -> None:
    a = await bench.node(A)
    bench.link_faults = LinkFaults(bench.folder / "another link_faults", FLEET)
    b = await bench.node(B)
    bench.link_faults.arm_miss(B)
    await bench.run_to(30)
    a.radio.transmit(B, data_bundle(1))
    await bench.run_to(110)
    assert bench.link_faults.struck(B) and b.received == []
    assert [word for _, word in a.transcript] == ["up", "broken"]


@on_bench((10, 100))
async def test_a_bad_bundle_is_dropped_and_bad_framing_ends_the_session(bench: Bench) -> None:
    b = await bench.node(B)
    await bench.run_to(12)
    _, writer = await asyncio.open_connection(*bench.addresses[B])
    good = Codec(FLEET, A).encode(control_bundle(), B, 12)
    writer.write(greeting(A))
    for transfer, data in enumerate([good.replace(b"report", b"REPORT"), good]):
        writer.write(Segment(START | END, transfer, data).pack())
    writer.write(b"\xee")
    await bench.run_to(20)
    writer.close()
    assert (b.received, b.transcript) == ([(12, control_bundle())], [(12, "up"), (12, "broken")])
    common = {"event": "failure", "kind": "bad_bundle", "about": [A], "jobs": []}
    assert b.failures == [
        common | {"detail": f"block 2 at byte {good.index(b'report') - 7}: bad CRC or encoding"},
        common | {"detail": "TCPCL: message type 238 while OPEN"},
    ]


@on_bench((10, 100))
async def test_a_peer_is_not_blamed_for_naming_a_node_that_is_unknown_here(bench: Bench) -> None:
    a, b = await bench.node(A), await bench.node(B)
    await bench.run_to(12)
    first, second = control_bundle().route
    control = replace(control_bundle(), source="new", route=(first, replace(second, to="newer")))
    data = replace(data_bundle(7), source_route=replace(data_bundle().source_route, origin="new"))
    a.radio.transmit(B, control)
    a.radio.transmit(B, data)
    await bench.run_to(40)
    assert b.failures == []
    assert [bundle for _, bundle in b.received] == [control]
    assert [bundle for _, bundle in a.received] == [CustodySignal(refused=(7,))]


@on_bench((10, 100))
async def test_a_bundle_that_comes_in_fragments_reaches_the_core_once(bench: Bench) -> None:
    b = await bench.node(B)
    await bench.run_to(12)
    _, writer = await asyncio.open_connection(*bench.addresses[B])
    whole = Codec(FLEET, A).encode(data_bundle(), B, 12)
    writer.write(greeting(A))
    for transfer, span in enumerate([(1000, 2400), (0, 300), (300, 1000)]):
        writer.write(Segment(START | END, transfer, fragment(whole, *span)).pack())
    await bench.run_to(20)
    writer.close()
    assert (b.received, b.failures) == ([(12, data_bundle())], [])


@on_bench((500, 600))
async def test_only_a_peer_with_a_contact_now_is_admitted(bench: Bench) -> None:
    b = await bench.node(B)
    await bench.run_to(400)
    busy, refused = HEADER + b"\x05\x00\x03", HEADER + b"\x05\x00\x04"
    calls = [greeting(name) for name in (A, C, "mallory")]
    for call, answer in zip([*calls, b"GET / HTTP/1.1\r\n"], [busy, busy, refused, b""], strict=True):
        reader, writer = await asyncio.open_connection(*bench.addresses[B])
        writer.write(call)
        assert await reader.read() == answer
        writer.close()
    assert b.transcript == []
    assert [failure["event"] for failure in b.failures] == ["rejected", "rejected"]


@on_bench((10, 100))
async def test_a_cores_error_reaches_the_loops_handler(bench: Bench) -> None:
    def fail(bundle: Bundle) -> None:
        raise ConnectionResetError("a transport would keep quiet about this one")

    a, b = await bench.pair()
    b.react = fail
    await bench.run_to(20)
    a.radio.transmit(B, control_bundle())
    await bench.run_to(21)
    assert "keep quiet" in str(bench.errors.pop())


@on_bench((10, 100), (110, 150), (160, 200), (210, 250))
async def test_new_orbits_trim_the_contacts_that_were_pointed_for(bench: Bench) -> None:
    a, b = await bench.node(A), await bench.node(B)
    await bench.run_to(50)
    bench.windows.spans = (60, 100), (120, 150), (210, 240)
    a.radio.follow_new_orbits(53)
    b.radio.follow_new_orbits(53)
    await bench.run_to(400)
    expected = [(10, "up"), (50, "up"), (55, "down"), (60, "up"), (102, "down")]
    expected += [(120, "up"), (152, "down"), (210, "up"), (242, "down")]
    assert a.transcript == b.transcript == expected


@on_bench((10, 100), (110, 200))
async def test_an_open_contact_ends_when_new_orbits_say_so(bench: Bench) -> None:
    a, b = await bench.node(A), await bench.node(B)
    for at_s, spans in ((30, ((10, 60), (110, 200))), (120, ())):
        await bench.run_to(at_s)
        bench.windows.spans = spans
        a.radio.follow_new_orbits()
        b.radio.follow_new_orbits()
    await bench.run_to(300)
    assert a.transcript == b.transcript
    assert [one for one in a.transcript if one[1] != "up"] == [(62, "down"), (122, "down")]


@on_bench((10, 100))
async def test_a_cancelled_contact_stays_off_through_new_orbits_until_it_is_resumed(bench: Bench) -> None:
    a, b = await bench.node(A), await bench.node(B)
    (contact,) = bench.windows.of(B, 0, 100)
    b.radio.cancel(contact)
    bench.windows.spans = ((20, 100),)
    a.radio.follow_new_orbits()
    b.radio.follow_new_orbits()
    await bench.run_to(60)
    assert "up" not in dict(a.transcript).values()
    b.radio.resume(contact)
    await bench.run_to(90)
    assert a.transcript[-1][1] == b.transcript[-1][1] == "up"


async def until(bench: Bench, condition: Callable[[], object]) -> None:
    while not condition():
        await bench.settle()


@on_bench((10, 100))
async def test_a_signal_overtakes_the_pieces_that_wait_for_a_slow_peer(bench: Bench) -> None:
    a, b = await bench.pair()
    await bench.run_to(11)
    bench.tap.flowing.clear()
    for sequence in range(12):
        a.radio.transmit(B, data_bundle(sequence, size_mb=1, data=bytes(4_000_000)))
    await bench.run_to(13)
    a.radio.transmit(B, signal := CustodySignal((7,)))
    bench.tap.flowing.set()
    await until(bench, lambda: len(b.received) == 13)
    came = [bundle for _, bundle in b.received]
    assert came.index(signal) < 12
    assert [bundle.sequence for bundle in came if isinstance(bundle, DataBundle)] == list(range(12))


async def with_a_backlog(bench: Bench, *jobs: str) -> tuple[Listener, Listener]:
    """Twelve large pieces of each job have had their airtime at 12 s, and the peer is not reading."""
    a, b = await bench.pair()
    await bench.run_to(11)
    bench.tap.flowing.clear()
    bundle = data_bundle(size_mb=0.001, data=bytes(4_000_000))
    for sequence, job in enumerate(job for job in jobs for _ in range(12)):
        piece = replace(bundle.piece, output=replace(bundle.piece.output, job=job))
        a.radio.transmit(B, replace(bundle, piece=piece, sequence=sequence))
    await bench.run_to(12)
    return a, b


def overruns(node: Listener) -> list[tuple[object, object, float]]:
    return [(e["work"], e["jobs"], round(e["lag_s"])) for e in node.failures if e["kind"] == "overrun"]


@on_bench((10, 100))
async def test_a_receiver_that_is_behind_its_link_names_each_job_once(bench: Bench) -> None:
    a, b = await with_a_backlog(bench, "one", "two")
    await bench.run_to(17)
    bench.tap.flowing.set()
    await until(bench, lambda: len(b.received) == 24)
    assert overruns(b) == [("link", ["one"], 6), ("link", ["two"], 6)] and overruns(a) == []


@on_bench((10, 100))
async def test_a_pause_or_a_short_wait_is_no_overrun(bench: Bench) -> None:
    _, b = await with_a_backlog(bench, "one")
    bench.clock.pause(10)
    bench.tap.flowing.set()
    await until(bench, lambda: len(b.received) == 12)
    assert overruns(b) == []


@on_bench((10, 20))
async def test_a_sender_names_the_jobs_that_a_slow_peer_has_cost_the_contact(bench: Bench) -> None:
    a, _ = await with_a_backlog(bench, "one", "two")
    await bench.run_to(30)
    assert overruns(a) == [("link", ["one", "two"], 11)] and len(a.unsent) == 24
