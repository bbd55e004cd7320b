import math
from contextlib import suppress
from typing import Any

import cbor2
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from overfly.dtn.wire.bundles import Codec, WireError, node_id, overhead_bytes
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Settings
from overfly.model.inputs.fields import convert
from overfly.model.messaging.bundles import Bundle, CustodySignal, DataBundle
from tests.dtn.samples import FLEET, A, B, control_bundle, data_bundle
from tests.dtn.wire.foreign import framed

SAMPLES = [data_bundle(), control_bundle(), CustodySignal((70_000, 70_001, 70_005), (70_002,))]
decode = Codec(FLEET, B).decode


def encode(bundle: Bundle) -> bytes:
    return Codec(FLEET, A).encode(bundle, B, 60.0)


def forge(blocks: list[list[Any]]) -> bytes:
    """Any blocks at all, with good CRCs."""
    return framed([block[:-1] for block in blocks], [2] * len(blocks))


@pytest.mark.parametrize(
    "bundle", [*SAMPLES, CustodySignal(), data_bundle(data=b""), data_bundle(data=bytes(9_000_000))]
)
def test_round_trip(bundle: Bundle) -> None:
    assert decode(encode(bundle)) == bundle


numbers = st.lists(st.integers(0, 20) | st.integers(0, 2**63)).map(tuple)


@given(st.builds(CustodySignal, numbers, numbers))
def test_signals_keep_their_numbers_in_order(signal: CustodySignal) -> None:
    assert decode(encode(signal)) == signal


def test_a_data_bundle_is_laid_out_as_rfc_9171_says() -> None:
    data = encode(data_bundle(sequence=9))
    primary, request, label, payload = blocks = cbor2.loads(data)
    created_ms = (9865 * 86400 + 60) * 1000
    source, destination = [1, "//a-001/"], [1, "//b-002/overfly"]
    assert primary[:-1] == [7, 4, 2, destination, source, [1, 0], [created_ms, 0], 32_340_000]
    assert (request[0], cbor2.loads(request[4])) == (13, [9, 1, source])
    assert label[0] == 192
    assert payload[:-1] == [1, 1, 0, 2, data_bundle().data]
    assert forge(blocks) == data


@pytest.mark.parametrize("size_bytes", [0xFFFF, 0x10000, 300_000])
def test_a_long_payload_is_framed_as_any_other_and_every_byte_around_it_is_checked(size_bytes: int) -> None:
    data = encode(data_bundle(data=b"p" * size_bytes))
    assert forge(cbor2.loads(data)) == data
    first = data.index(b"ppp")
    for place in (*range(first - 10, first + 1), *range(len(data) - 7, len(data))):
        with pytest.raises(WireError):
            decode(data[:place] + bytes([data[place] ^ 2]) + data[place + 1 :])


def test_a_signal_is_administrative_record_13_with_runs() -> None:
    primary, payload = cbor2.loads(encode(CustodySignal((4, 5, 6, 9), (7,))))
    assert primary[1] & 0x02
    assert cbor2.loads(payload[4]) == [13, {1: [[1, 4, 3], [1, 9, 1]], -1: [[1, 7, 1]]}]


@pytest.mark.parametrize("bundle", SAMPLES)
def test_no_block_tells_a_relay_that_does_not_know_it_to_delete_it_or_the_bundle(bundle: Bundle) -> None:
    assert {flags for _, _, flags, *_ in cbor2.loads(encode(bundle))[1:]} == {0}


@pytest.mark.parametrize(
    ("counts", "numbers"),
    [([2, 1, 2], (5, 6, 8, 9)), ([1, 2**40, 1, 3], (5, 6 + 2**40)), ([0, 1, 1], (6,)), ([], ())],
)
def test_a_run_may_have_gaps_as_ion_writes_them(counts: list[int], numbers: tuple[int, ...]) -> None:
    primary, payload = cbor2.loads(encode(CustodySignal()))
    payload[4] = cbor2.dumps([13, {1: [[1, 5, counts], [1, 1, 1]], -1: [[1, 2, [1, 1, 1]]]}])
    assert decode(forge([primary, payload])) == CustodySignal((*numbers, 1), (2, 4))


def test_the_custody_block_type_is_a_setting() -> None:
    fleet = replace(FLEET, settings=convert({"custody_block": 194}, Settings, "[overfly]"))
    data = Codec(fleet, A).encode(data_bundle(), B, 0)
    assert cbor2.loads(data)[1][0] == 194
    assert Codec(fleet, B).decode(data) == data_bundle()
    with pytest.raises(InputError, match="custody_block"):
        convert({"custody_block": 192}, Settings, "[overfly]")


def test_any_name_makes_a_valid_uri() -> None:
    assert node_id("são tomé") == "dtn://s%C3%A3o%20tom%C3%A9/"


@pytest.mark.parametrize("bundle", SAMPLES)
def test_the_estimate_of_overhead_is_close(bundle: Bundle) -> None:
    real = len(encode(bundle)) - (len(bundle.data) if isinstance(bundle, DataBundle) else 0)
    assert overhead_bytes(bundle) == pytest.approx(real, rel=0.05)


@pytest.mark.parametrize("bundle", [data_bundle(data=b"pixels"), *SAMPLES[1:]])
def test_every_flipped_bit_every_cut_and_any_tail_is_caught(bundle: Bundle) -> None:
    data = encode(bundle)
    flipped = [(int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]
    for damaged in [*flipped, *(data[:end] for end in range(len(data))), data + b"\0"]:
        with pytest.raises(WireError):
            decode(damaged)


def test_an_unknown_block_is_skipped_unless_it_is_essential() -> None:
    *head, payload = cbor2.loads(encode(control_bundle()))
    assert decode(forge([*head, [10, 9, 0, 2, cbor2.dumps([30, 1]), b""], payload])) == control_bundle()
    with pytest.raises(WireError, match="type 200 is unknown"):
        decode(forge([*head, [200, 9, 4, 2, b"", b""], payload]))


@pytest.mark.parametrize(
    ("part", "change", "message"),
    [
        ("piece", {"count": 0}, "no piece 1 of 0"),
        ("piece", {"output_mb": math.inf}, "no piece"),
        ("piece", {"index": "one"}, r"label: Expected `int`, got `str` - at `\$\[0\]\[1\]`"),
        ("piece", {"crc32c": 2**63}, "out of range"),
        ("piece", {"crc32c": 2**70}, "bad CBOR"),
        ("source_route", {"route": ()}, "route is empty"),
        ("source_route", {"origin": "mallory"}, "no node is called 'mallory'"),
        ("source_route", {"needed_s": math.nan}, "not a number"),
    ],
)
def test_a_label_that_would_trip_a_core_is_refused(part: str, change: dict[str, Any], message: str) -> None:
    with pytest.raises(WireError, match=message):
        decode(encode(replace(data_bundle(), **{part: replace(getattr(data_bundle(), part), **change)})))


def test_a_bundle_for_another_node_is_refused() -> None:
    with pytest.raises(WireError, match="destination"):
        Codec(FLEET, A).decode(encode(control_bundle()))


@pytest.mark.parametrize("length", [2**60, [1, 1, 2**64 - 1], [60_000, 1, 60_000]])
def test_a_huge_run_is_refused_before_it_is_spelled_out(length: object) -> None:
    primary, payload = cbor2.loads(encode(CustodySignal()))
    payload[4] = cbor2.dumps([13, {1: [[1, 0, length]]}])
    with pytest.raises(WireError, match="more than"):
        decode(forge([primary, payload]))


values = st.recursive(
    st.none() | st.booleans() | st.integers() | st.floats() | st.text(max_size=5) | st.binary(max_size=5),
    lambda inner: (
        st.lists(inner, max_size=4)
        | st.dictionaries(st.integers(-2, 2) | st.text(max_size=2), inner, max_size=2)
        | st.builds(cbor2.CBORTag, st.integers(0, 300), inner)
    ),
    max_leaves=6,
)


def mutated(value: Any, draw: st.DataObject) -> Any:
    if not isinstance(value, list | dict) or not value or draw.draw(st.integers(0, 4)) == 4:
        return draw.draw(values)
    key = draw.draw(st.sampled_from(list(value) if isinstance(value, dict) else range(len(value))))
    value[key] = mutated(value[key], draw)
    return value


@settings(max_examples=500, deadline=None)
@given(st.sampled_from([data_bundle(data=b"x"), *SAMPLES[1:]]), st.booleans(), st.data())
def test_fuzzed_fields_under_good_crcs_raise_only_wire_errors(
    bundle: Bundle, inside: bool, draw: st.DataObject
) -> None:
    blocks = cbor2.loads(encode(bundle))
    if inside:
        block = draw.draw(st.sampled_from(blocks[1:-1] or blocks[-1:]))
        block[4] = cbor2.dumps(mutated(cbor2.loads(block[4]), draw))
    else:
        block = draw.draw(st.sampled_from(blocks))
        field = draw.draw(st.integers(0, len(block) - 2))
        block[field] = mutated(block[field], draw)
    with suppress(WireError):
        decode(forge(blocks))


@settings(max_examples=500, deadline=None)
@given(st.binary())
def test_noise_raises_only_wire_errors(noise: bytes) -> None:
    with pytest.raises(WireError):
        decode(b"\x9f" + noise)


def test_a_tag_is_refused_unread() -> None:
    blocks = cbor2.loads(encode(data_bundle(data=b"x")))
    blocks[1][4] = cbor2.dumps(cbor2.CBORTag(35, "(a+)+"))
    with pytest.raises(WireError, match="tag 35 is not allowed"):
        decode(forge(blocks))
