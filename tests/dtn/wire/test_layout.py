"""The quick reader of Overfly's own layout must agree with the plain reader, and the writer with cbor2."""

from typing import Any

import cbor2
from hypothesis import given, settings
from hypothesis import strategies as st

from overfly.dtn.wire import blocks, layout
from tests.dtn.wire.foreign import crc, framed
from tests.dtn.wire.test_bundles import mutated

numbers = st.sampled_from([0, 5, 8, 16, 32, 63]).flatmap(lambda bits: st.integers(0, 2**bits + 1))
edges = st.sampled_from([23, 24, 255, 256, 65_535, 65_536, 2**32 - 1, 2**32, 2**64 - 1])
names = st.text(st.characters(min_codepoint=32, max_codepoint=126), max_size=70)
endpoints = st.tuples(st.just(1), names) | st.tuples(st.just(2), st.tuples(numbers, numbers))
contents = st.binary(max_size=30) | st.sampled_from([23, 24, 255, 256]).map(bytes)


@st.composite
def bundles(draw: st.DrawFn) -> tuple[bytes, list[list[Any]]]:
    """Return a bundle as Overfly writes it, and the fields that its blocks should have."""
    flags, destination, source = draw(st.sampled_from([4, 6])), draw(endpoints), draw(endpoints)
    times, payload = draw(st.tuples(*[numbers | edges] * 3)), draw(contents)
    extensions = draw(st.dictionaries(st.integers(2, 255), contents, max_size=3))
    fields = [
        [7, flags, 2, destination, source, [1, 0], times[:2], times[2]],
        *([kind, number, 0, 2, data] for number, (kind, data) in enumerate(extensions.items(), 2)),
        [1, 1, 0, 2, payload],
    ]
    data = layout.frame(layout.heading(flags, destination, source), times, extensions, payload)
    return data, cbor2.loads(cbor2.dumps(fields))


def is_read_alike(data: bytes) -> bool:
    """Return whether the quick reader takes `data`. It may leave anything, but must take nothing in another way."""
    if (quick := layout.unframe(data)) is not None:
        primary, (*extensions, payload) = blocks.unframe(data)
        assert all(block.flags == 0 for block in extensions) and len(quick[2]) == len(extensions)
        destination = blocks.read(quick[1], blocks.Endpoint, "")
        by_type = {block.type: block.data for block in extensions}
        assert (quick[0], destination, *quick[2:]) == (
            primary.flags,
            primary.destination,
            by_type,
            payload.data,
        )
    return quick is not None


@given(bundles())
def test_what_is_written_is_plain_cbor_and_is_read_the_quick_way(
    bundle: tuple[bytes, list[list[Any]]],
) -> None:
    data, fields = bundle
    assert data == framed(fields, [2] * len(fields))
    assert is_read_alike(data)


@settings(max_examples=500, deadline=None)
@given(bundles(), st.data())
def test_other_fields_under_good_crcs_are_read_alike(
    bundle: tuple[bytes, list[list[Any]]], draw: st.DataObject
) -> None:
    fields = bundle[1]
    block = draw.draw(st.sampled_from(fields))
    place = draw.draw(st.integers(0, len(block) - 1))
    block[place] = draw.draw(st.integers(0, 7)) if draw.draw(st.booleans()) else mutated(block[place], draw)
    fields = draw.draw(st.just(fields) | st.lists(st.sampled_from(fields), max_size=5))
    is_read_alike(framed(fields, [2] * len(fields)))


@settings(max_examples=10, deadline=None)
@given(bundles())
def test_any_flipped_bit_under_a_good_crc_is_read_alike(bundle: tuple[bytes, list[list[Any]]]) -> None:
    blanks = [cbor2.dumps([*fields, bytes(4)]) for fields in bundle[1]]
    sealed = [blank[:-4] + crc(blank, 2) for blank in blanks]
    for number, blank in enumerate(blanks):
        for bit in range(32, 8 * len(blank)) if len(blank) < 100 else ():
            other = (int.from_bytes(blank) ^ 1 << bit).to_bytes(len(blank))
            parts = [*sealed[:number], other[:-4] + crc(other, 2), *sealed[number + 1 :]]
            is_read_alike(b"".join([b"\x9f", *parts, b"\xff"]))
