"""What RFC 9171 allows another node to send, though Overfly itself never does."""

import tracemalloc
from itertools import pairwise

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from overfly.dtn.wire.blocks import MAX_BLOCKS
from overfly.dtn.wire.bundles import Codec, WireError
from overfly.dtn.wire.reassembly import Reassembly
from overfly.model.fleets.file_description import difference
from overfly.model.fleets.fleet import Settings
from overfly.model.messaging.bundles import Bundle, CustodySignal
from overfly.runtime.same_world import describe_world
from tests.dtn.samples import FLEET, A, B, C, control_bundle, data_bundle
from tests.dtn.wire.foreign import crc, fields_of, fragment, framed, with_crcs

PIXELS = bytes(range(100))
SAMPLES = [data_bundle(data=PIXELS), control_bundle(PIXELS), CustodySignal((7, 8), (9,))]
RECEIVER = Codec(FLEET, B)
thorough = settings(max_examples=200, deadline=None)


def encode(bundle: Bundle) -> bytes:
    return Codec(FLEET, A).encode(bundle, B, 60.0)


def test_the_second_opinion_gives_the_standard_check_values() -> None:
    assert (crc(b"123456789", 1).hex(), crc(b"123456789", 2).hex()) == ("906e", "e3069283")


@thorough
@given(st.sampled_from(SAMPLES), st.lists(st.integers(0, 2), min_size=4, max_size=4), st.booleans())
def test_each_block_may_have_any_crc_or_none(bundle: Bundle, crc_types: list[int], indefinite: bool) -> None:
    data = with_crcs(encode(bundle), crc_types, indefinite=indefinite)
    if isinstance(bundle, CustodySignal) and crc_types[0] == 0:
        with pytest.raises(WireError, match="needs a CRC"):
            RECEIVER.decode(data)
    else:
        assert RECEIVER.decode(data) == bundle


@pytest.mark.parametrize(("crc_type", "indefinite"), [(1, False), (1, True), (2, True)])
def test_every_flipped_bit_is_caught(crc_type: int, indefinite: bool) -> None:
    data = with_crcs(encode(SAMPLES[0]), [crc_type] * 4, indefinite=indefinite)
    for bit in range(8 * len(data)):
        with pytest.raises(WireError):
            RECEIVER.decode((int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)))


@pytest.mark.parametrize("numbers", [[2, 64], [0, 2, 64]])
def test_a_node_answers_to_its_number_in_any_fleet(numbers: list[int]) -> None:
    blocks = fields_of(encode(SAMPLES[0]))
    blocks[0][3:6] = [2, numbers], [2, [900, 1]], [2, [0, 0]]
    data = framed(blocks, [2] * 4)
    assert RECEIVER.decode(data) == SAMPLES[0]
    with pytest.raises(WireError, match="destination"):
        Codec(FLEET, C).decode(data)


@pytest.mark.parametrize(("bundle", "service"), list(zip(SAMPLES, [64, 64, 0], strict=True)))
def test_a_fleet_may_address_its_bundles_by_number(bundle: Bundle, service: int) -> None:
    fleet = replace(FLEET, settings=Settings(first_ipn=500))
    data = Codec(fleet, A).encode(bundle, B, 60.0)
    assert fields_of(data)[0][3:5] == [[2, [501, service]], [2, [500, 0]]]
    assert Codec(fleet, B).decode(data) == bundle


def test_hosts_must_agree_on_the_numbers() -> None:
    numbered = replace(FLEET, settings=replace(FLEET.settings, first_ipn=500))
    assert "first_ipn" in str(difference(describe_world(FLEET), describe_world(numbered)))


@pytest.mark.parametrize("kind", [6, 7, 10])
def test_the_blocks_that_relays_add_are_known(kind: int) -> None:
    primary, *rest = fields_of(encode(SAMPLES[1]))
    assert RECEIVER.decode(framed([primary, [kind, 9, 4, 2, b"\0"], *rest], [2] * 4)) == SAMPLES[1]


def test_too_many_blocks_are_refused() -> None:
    primary, *rest = fields_of(encode(SAMPLES[1]))
    blocks = [primary, *([200, 9 + i, 0, 2, b""] for i in range(MAX_BLOCKS)), *rest]
    with pytest.raises(WireError, match="more than 256 blocks"):
        RECEIVER.decode(framed(blocks, [2] * len(blocks)))


@thorough
@given(st.data())
def test_mingled_fragments_give_each_bundle_as_its_last_byte_comes(draw: st.DataObject) -> None:
    sender, reassembly = Codec(FLEET, A), Reassembly(100_000)
    bundles = [*SAMPLES[:2], data_bundle(2, data=PIXELS[::-1])]
    wholes = [sender.encode(bundle, B, 60.0) for bundle in bundles]
    spans = [
        (which, start, end + draw.draw(st.integers(0, 30)))
        for which in range(len(bundles))
        for start, end in pairwise(sorted({0, 100} | draw.draw(st.sets(st.integers(1, 99), max_size=5))))
    ]
    spans += draw.draw(st.lists(st.sampled_from(spans), max_size=3))
    missing = [set(range(100)) for _ in bundles]
    for which, start, end in draw.draw(st.permutations(spans)):
        left = missing[which].difference(range(start, end))
        arrived = RECEIVER.receive(fragment(wholes[which], start, end), reassembly)
        assert arrived == (None if left else bundles[which])
        missing[which] = left or set(range(100))


@pytest.mark.parametrize(("total_bytes", "message"), [(2**60, "may have 1000 bytes"), (49, "ends after")])
def test_a_fragment_that_cannot_fit_is_refused(total_bytes: int, message: str) -> None:
    with pytest.raises(WireError, match=message):
        RECEIVER.receive(fragment(encode(SAMPLES[0]), 10, 50, total_bytes), Reassembly(1000))


@pytest.mark.parametrize("of_one_bundle", [False, True])
def test_fragments_that_never_end_take_bounded_memory_and_keep_no_others_out(of_one_bundle: bool) -> None:
    sender, reassembly = Codec(FLEET, A), Reassembly(50_000)
    wholes = [sender.encode(SAMPLES[0], B, 60.0) for _ in range(3000)]
    flood = [fragment(wholes[1] if of_one_bundle else whole, 50, 60) for whole in wholes[1:]]
    RECEIVER.receive(flood[0], reassembly)
    tracemalloc.start()
    try:
        assert not any(RECEIVER.receive(data, reassembly) for data in flood)
        assert tracemalloc.get_traced_memory()[1] < 150_000
    finally:
        tracemalloc.stop()
    arrived = [RECEIVER.receive(fragment(wholes[0], start, start + 50), reassembly) for start in (50, 0)]
    assert arrived == [None, SAMPLES[0]]
