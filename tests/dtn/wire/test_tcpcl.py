import struct
from contextlib import suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from overfly.dtn.wire.errors import WireError
from overfly.dtn.wire.messages import END, START, Ack, Init, Reason, Segment
from overfly.dtn.wire.tcpcl import Acknowledged, Ended, Event, Greeted, Received, Session, State

HEADER = b"dtn!\x04\x00"
MRU = 1_000_000


def hear(session: Session, data: bytes) -> list[Event]:
    session.receive_data(data)
    return list(iter(session.next_event, None))


def say(session: Session) -> bytes:
    return b"".join(iter(session.data_to_send, b""))


def opened() -> tuple[Session, Session]:
    caller, called = Session("dtn://a/", MRU, active=True), Session("dtn://b/", MRU, active=False)
    hear(called, say(caller))
    hear(caller, say(called))
    assert hear(called, say(caller)) == [Greeted("dtn://a/")]
    called.admit()
    assert hear(caller, say(called)) == [Greeted("dtn://b/")]
    return caller, called


def test_a_session_byte_for_byte() -> None:
    session = Session("dtn://a/", MRU, active=True)
    assert say(session) == HEADER
    hear(session, HEADER)
    assert say(session) == b"\x07\0\0" + struct.pack("!QQ", 2**20, MRU) + b"\0\x08dtn://a/\0\0\0\0"
    hear(session, Init(100, MRU, "dtn://b/").pack())
    session.send_bundle(b"hi")
    assert say(session) == b"\x01\x03" + struct.pack("!QIQ", 0, 0, 2) + b"hi"
    assert hear(session, b"\x04\x02\x03" + struct.pack("!QQ", 0, 2)) == [Acknowledged(0, whole=True)]
    assert hear(session, b"\x05\x00\x03") == [Ended(Reason.BUSY)]
    assert say(session) == b"\x05\x01\x03"


def test_segments_keep_to_the_peers_mru_and_each_is_acknowledged() -> None:
    caller, called = Session("dtn://a/", MRU, active=True), opened()[1]
    hear(caller, HEADER + Init(100, MRU, "dtn://b/").pack())
    say(caller)
    caller.send_bundle(bytes(250))
    assert hear(called, say(caller)) == [Received(bytes(250))]
    assert say(called) == Ack(START, 0, 100).pack() + Ack(0, 0, 200).pack() + Ack(END, 0, 250).pack()


@given(st.lists(st.binary(max_size=50), max_size=5), st.integers(1, 40))
def test_bundles_arrive_whole_however_the_stream_is_cut(bundles: list[bytes], step: int) -> None:
    caller, called = opened()
    transfers = [caller.send_bundle(bundle) for bundle in bundles]
    stream = say(caller)
    events = [event for at in range(0, len(stream), step) for event in hear(called, stream[at : at + step])]
    assert events == [Received(bundle) for bundle in bundles]
    assert hear(caller, say(called)) == [Acknowledged(transfer, whole=True) for transfer in transfers]


@given(st.lists(st.binary(max_size=30), min_size=1, max_size=3), st.integers(0, 200), st.integers(0, 255))
def test_a_stream_that_comes_at_once_is_read_as_it_is_byte_by_byte(
    bundles: list[bytes], place: int, change: int
) -> None:
    stream = bytearray(b"".join(Segment(START | END, n, bundle).pack() for n, bundle in enumerate(bundles)))
    stream[place % len(stream)] ^= change

    def heard(step: int) -> tuple[list[Event], State, bytes]:
        session, events = opened()[1], list[Event]()
        with suppress(WireError):
            for at in range(0, len(stream), step):
                session.receive_data(bytes(stream[at : at + step]))
                while event := session.next_event():
                    events.append(event)
        return events, session.state, say(session)

    assert heard(len(stream)) == heard(1)


def test_a_caller_is_not_heard_until_it_is_admitted() -> None:
    called = Session("dtn://b/", MRU, active=False)
    eager = HEADER + Init(100, MRU, "dtn://a/").pack() + Segment(START | END, 0, b"x").pack()
    assert hear(called, eager) == [Greeted("dtn://a/")]
    called.terminate(Reason.BUSY)
    assert called.next_event() is None
    assert say(called) == HEADER + b"\x05\x00\x03"


def extended(flags: int, kind: int) -> bytes:
    return b"\x01\x03" + struct.pack("!QIBHHQQ", 0, 13, flags, kind, 8, 1, 1) + b"x"


@pytest.mark.parametrize(("flags", "kind"), [(1, 1), (0, 999)])
def test_extension_items_that_are_known_or_optional_pass(flags: int, kind: int) -> None:
    assert hear(opened()[1], extended(flags, kind)) == [Received(b"x")]


@pytest.mark.parametrize(
    ("data", "message", "reject"),
    [
        (b"\x63", "message type 99", b"\x06\x01\x63"),
        (b"\x07", "message type 7", b"\x06\x03\x07"),
        (b"\x01\x03" + struct.pack("!QIQ", 0, 0, 2**60), "a segment may have", b""),
        (b"\x01\x03" + struct.pack("!QI", 0, 2**31), "extension items", b""),
        (extended(1, 999), "critical extension 999", b""),
        (Segment(END, 5, b"x").pack(), "out of turn", b""),
        (Segment(START, 0, bytes(MRU + 1)).pack(), "a transfer may have", b""),
        (Ack(END, 3, 1).pack(), "not what was sent", b""),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_a_violation_ends_the_session_with_a_farewell(data: bytes, message: str, reject: bytes) -> None:
    session = opened()[1]
    with pytest.raises(WireError, match=message):
        hear(session, data)
    assert say(session) == reject + b"\x05\x00\x04"
    assert hear(session, data) == []


@pytest.mark.parametrize(("data", "answer"), [(b"GE", b""), (b"dtn!\x03\x00", HEADER + b"\x05\x00\x02")])
def test_other_protocols_get_silence_and_other_versions_a_reason(data: bytes, answer: bytes) -> None:
    session = Session("dtn://b/", MRU, active=False)
    with pytest.raises(WireError, match="contact header"):
        hear(session, data)
    assert say(session) == answer


small = st.integers(0, 3)
chunks = st.one_of(
    st.binary(max_size=30),
    st.builds(lambda kind, rest: bytes([kind]) + rest, st.integers(0, 8), st.binary(max_size=30)),
    st.builds(Segment, small, small, st.binary(max_size=5)).map(Segment.pack),
    st.builds(Ack, small, small, small).map(Ack.pack),
    st.builds(Init, st.integers(0, 200), small, st.text(max_size=5)).map(Init.pack),
)


@settings(max_examples=500, deadline=None)
@given(st.sampled_from([b"", HEADER, None]), st.booleans(), st.lists(chunks, max_size=8))
def test_fuzzed_streams_raise_only_wire_errors(
    start: bytes | None, active: bool, stream: list[bytes]
) -> None:
    session = opened()[active] if start is None else Session("dtn://b/", MRU, active=active)
    if start is None:
        session.send_bundle(b"hi")
    for chunk in [start or b"", *stream]:
        with suppress(WireError):
            hear(session, chunk)
        if session.state is State.ASKED:
            session.admit()
        say(session)


def test_a_peer_that_reads_no_acknowledgements_is_cut_off() -> None:
    called, empty = opened()[1], Segment(0, 0, b"").pack()
    hear(called, Segment(START, 0, b"").pack())
    with pytest.raises(WireError, match="reads no acknowledgements"):
        for _ in range(250):
            hear(called, empty * 1000)
