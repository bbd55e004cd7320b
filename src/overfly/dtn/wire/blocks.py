"""BPv7 framing (RFC 9171, section 4): a primary block, extension blocks, then the payload.

Every block carries a CRC32C, and one without is refused. So are fragments, CBOR tags, and any encoding but
the shortest.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Annotated, Any, Literal, NoReturn, TypeVar, cast

import cbor2
import google_crc32c
import msgspec
from msgspec import Meta, Struct

from overfly.dtn.wire.errors import WireError
from overfly.model import codec

T = TypeVar("T")

Unsigned = Annotated[int, Meta(ge=0)]
Endpoint = tuple[Literal[1], str | Literal[0]]
"""An endpoint ID in the `dtn` scheme: what follows "dtn:", or 0 for `dtn:none`."""

NO_ENDPOINT: Endpoint = (1, 0)
PAYLOAD = 1
"""The payload's block type, and also its block number."""

IS_FRAGMENT, IS_ADMINISTRATIVE, MUST_NOT_FRAGMENT = 0x01, 0x02, 0x04
"""Bundle flags."""
ESSENTIAL = 0x04
"""A block flag: delete the bundle if this block cannot be processed."""

_OPEN, _CLOSE = b"\x9f", b"\xff"
_BLANK_CRC = bytes(4)
_MAX_DEPTH = 12


class Primary(Struct, array_like=True, forbid_unknown_fields=True, gc=False, kw_only=True):
    version: Literal[7] = 7
    flags: Unsigned
    crc_type: Literal[2] = 2
    destination: Endpoint
    source: Endpoint
    report_to: Endpoint = NO_ENDPOINT
    created: tuple[Unsigned, Unsigned]
    """Milliseconds since the year 2000, and a sequence number."""
    lifetime_ms: Unsigned
    crc: bytes = _BLANK_CRC


class Block(Struct, array_like=True, forbid_unknown_fields=True, gc=False, kw_only=True):
    type: Unsigned
    number: Unsigned
    flags: Unsigned = 0
    crc_type: Literal[2] = 2
    data: bytes
    crc: bytes = _BLANK_CRC


_PRIMARY_FIELDS, _BLOCK_FIELDS = len(Primary.__struct_fields__), len(Block.__struct_fields__)


def frame(primary: Primary, blocks: list[Block]) -> bytes:
    parts: list[bytes | memoryview] = [_OPEN]
    for block in (primary, *blocks):
        parts += _with_crc(msgspec.structs.astuple(block))
    return b"".join([*parts, _CLOSE])


def unframe(data: bytes) -> tuple[Primary, list[Block]]:
    """Parse a bundle into its blocks, and check each one's CRC. The last block is the payload."""
    if not data.startswith(_OPEN):
        raise WireError("bundle: not an indefinite-length array")
    items = cast(list[Any], _load(data, "bundle"))
    if len(items) < 2:
        raise WireError("bundle: needs a primary block and a payload")
    primary = _convert(items[0], Primary, "primary block")
    blocks = [_convert(item, Block, "canonical block") for item in items[1:]]

    if len(items[0]) < _PRIMARY_FIELDS or min(map(len, items)) < _BLOCK_FIELDS:
        raise WireError("bundle: a block has no CRC")

    # Encoding a block again must give the bytes that arrived, which checks both its CRC and its form.
    offset = len(_OPEN)
    for position, fields in enumerate(items):
        fields[-1] = _BLANK_CRC
        head, crc = _with_crc(fields)
        if not (data.startswith(head, offset) and data.startswith(crc, offset + len(head))):
            raise WireError(f"block {position} at byte {offset}: bad CRC or encoding")
        offset += len(head) + len(crc)
    if data[offset:] != _CLOSE:
        raise WireError(f"byte {offset}: data after the last block")

    if primary.flags & IS_FRAGMENT:
        raise WireError("primary block: fragments are not taken")
    if (blocks[-1].type, blocks[-1].number) != (PAYLOAD, PAYLOAD):
        raise WireError("bundle: the last block is not the payload")
    if len({0, *(block.number for block in blocks)}) != len(items):
        raise WireError("bundle: a block number is repeated")
    return primary, blocks


def write(value: object) -> bytes:
    """Encode a value, which may contain structs, as CBOR."""
    return cbor2.dumps(msgspec.to_builtins(value, builtin_types=(bytes,)))


def read(data: bytes, shape: type[T], place: str) -> T:
    """Decode CBOR from a peer as a value of type `shape`, or raise a `WireError` that starts with `place`."""
    return _convert(_load(data, place), shape, place)


def write_own(value: object) -> bytes:
    """Encode the content of one of Overfly's own blocks, with the codec's stamp."""
    return cbor2.dumps(codec.to_builtins(value))


def read_own(data: bytes, shape: type[T], place: str) -> T:
    """Decode what `write_own` wrote. A later release's fields are kept, so that a relay passes them on."""
    try:
        return codec.from_builtins(_load(data, place), shape)
    except msgspec.ValidationError as error:
        raise WireError(f"{place}: {error}") from error


def _load(data: bytes, place: str) -> object:
    try:
        return cbor2.loads(data, semantic_decoders=_NO_TAGS, max_depth=_MAX_DEPTH, allow_duplicate_keys=False)
    except cbor2.CBORDecodeError as error:
        raise WireError(f"{place}: bad CBOR: {error}") from error


def _convert(value: object, shape: type[T], place: str) -> T:
    try:
        return msgspec.convert(value, shape, builtin_types=(bytes,))
    except msgspec.ValidationError as error:
        raise WireError(f"{place}: {error}") from error


def _with_crc(fields: Sequence[object]) -> tuple[memoryview, bytes]:
    """Encode a block whose last field is a blank CRC. Return all but that, and the CRC, which covers the blank too."""
    blank = cbor2.dumps(fields)
    return memoryview(blank)[:-4], google_crc32c.value(blank).to_bytes(
        4
    )  # A slice would copy a piece once more.


class _NoTags(Mapping[int, Any]):
    """A table of CBOR tag decoders that rejects every tag.

    By default cbor2 decodes tags, and would for instance compile a regular expression sent by a peer.
    """

    def __getitem__(self, tag: int) -> NoReturn:
        raise cbor2.CBORDecodeError(f"tag {tag} is not allowed")

    def __iter__(self) -> Iterator[int]:
        return iter(())

    def __len__(self) -> int:
        return 0


_NO_TAGS = _NoTags()
