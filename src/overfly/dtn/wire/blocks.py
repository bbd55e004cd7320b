"""Reads the framing of any BPv7 bundle (RFC 9171, section 4): a primary block, extension blocks, then the payload.

A block may have a CRC32C, a CRC16 or none. CBOR tags are refused. `layout.py` has the framing that Overfly writes.
"""

import binascii
import io
from typing import Annotated, Any, Final, Literal, NoReturn, TypeVar

import cbor2
import google_crc32c
import msgspec
from msgspec import Meta, Struct

from overfly.dtn.wire.errors import WireError
from overfly.model import codec

T = TypeVar("T")

Unsigned = Annotated[int, Meta(ge=0)]
_IpnNumbers = Annotated[tuple[Unsigned, ...], Meta(min_length=2, max_length=3)]
Endpoint = tuple[Literal[1, 2], str | Literal[0] | _IpnNumbers]
"""An endpoint ID. Scheme 1 has what follows "dtn:", or 0 for `dtn:none`. Scheme 2 has the numbers after "ipn:"."""

NO_ENDPOINT: Endpoint = (1, 0)
PAYLOAD = 1
"""The payload's block type, and also its block number."""

IS_FRAGMENT, IS_ADMINISTRATIVE, MUST_NOT_FRAGMENT = 0x01, 0x02, 0x04
"""Bundle flags."""
ESSENTIAL = 0x04
"""A block flag: delete the bundle if this block cannot be processed."""

NO_CRC: Final = 0

MAX_BLOCKS = 256

_OPEN, _CLOSE = b"\x9f", b"\xff"
_BLANK_CRC = bytes(4)
_MAX_DEPTH = 12


class Primary(Struct, array_like=True, forbid_unknown_fields=True, gc=False, kw_only=True):
    version: Literal[7] = 7
    flags: Unsigned
    crc_type: Literal[0, 1, 2] = 2
    destination: Endpoint
    source: Endpoint
    report_to: Endpoint = NO_ENDPOINT
    created: tuple[Unsigned, Unsigned]
    """Milliseconds since the year 2000, and a sequence number."""
    lifetime_ms: Unsigned


class FragmentPrimary(Primary, kw_only=True):
    """The primary block of a bundle that carries only a part of another's payload."""

    offset: Unsigned
    total_bytes: Unsigned


class Block(Struct, array_like=True, forbid_unknown_fields=True, gc=False, kw_only=True):
    type: Unsigned
    number: Unsigned
    flags: Unsigned = 0
    crc_type: Literal[0, 1, 2] = 2
    data: bytes


_FRAGMENT_FIELDS = len(FragmentPrimary.__struct_fields__)
_CRC_TYPE_IN_PRIMARY, _CRC_TYPE_IN_BLOCK = (
    kind.__struct_fields__.index("crc_type") for kind in (Primary, Block)
)


def unframe(data: bytes) -> tuple[Primary, list[Block]]:
    """Parse a bundle into its blocks, and check the CRC of each that has one. The last block is the payload."""
    items = _checked_items(data)
    if len(items) < 2:
        raise WireError("bundle: needs a primary block and a payload")
    has_offset = len(items[0]) == _FRAGMENT_FIELDS
    primary = _convert(items[0], FragmentPrimary if has_offset else Primary, "primary block")
    blocks = [_convert(item, Block, "canonical block") for item in items[1:]]

    if bool(primary.flags & IS_FRAGMENT) != has_offset:
        raise WireError("primary block: a fragment must have an offset, and no other bundle may")
    if (blocks[-1].type, blocks[-1].number) != (PAYLOAD, PAYLOAD):
        raise WireError("bundle: the last block is not the payload")
    if len({0, *(block.number for block in blocks)}) != len(items):
        raise WireError("bundle: a block number is repeated")
    return primary, blocks


def primary_of(data: bytes) -> Primary:
    """Return the primary block of a bundle that `unframe` has accepted. The rest is not read again."""
    (stream := io.BytesIO(data)).seek(len(_OPEN))
    fields = cbor2.CBORDecoder(stream).decode()
    return _convert(fields[: len(Primary.__struct_fields__)], Primary, "primary block")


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


def _checked_items(data: bytes) -> list[list[object]]:
    """Return the fields of each block of a bundle, less its CRC, which is checked against the bytes that arrived."""
    stream = io.BytesIO(data)
    if stream.read(1) != _OPEN:
        raise WireError("bundle: not an indefinite-length array")
    decoder = cbor2.CBORDecoder(stream, semantic_decoders=_NO_TAGS, max_depth=_MAX_DEPTH)
    items: list[list[object]] = []
    start, last, crc_type_at = len(_OPEN), len(data) - len(_CLOSE), _CRC_TYPE_IN_PRIMARY
    while start < last:
        if len(items) == MAX_BLOCKS:
            raise WireError(f"bundle: more than {MAX_BLOCKS} blocks")
        try:
            fields = decoder.decode()
        except cbor2.CBORDecodeError as error:
            raise WireError(f"bundle: bad CBOR: {error}") from error
        end = stream.tell()
        if not (
            isinstance(fields, list)
            and len(fields) > crc_type_at
            and (
                (crc_type := fields[crc_type_at]) == NO_CRC
                or _has_crc(data, start, end, crc_type, fields.pop())
            )
        ):
            raise WireError(f"block {len(items)} at byte {start}: bad CRC or encoding")
        items.append(fields)
        start, crc_type_at = end, _CRC_TYPE_IN_BLOCK
    if data[start:] != _CLOSE:
        raise WireError(f"byte {start}: the bundle does not end after its last block")
    return items


def _has_crc(data: bytes, start: int, end: int, crc_type: object, crc: object) -> bool:
    """Return whether `crc` is right for the block at `data[start:end]`. A CRC covers zeros in its own place."""
    close = _CLOSE if data[start] == _OPEN[0] else b""
    end -= len(close)
    if crc_type == 2:
        head = google_crc32c.value(memoryview(data)[start : end - 4])
        return bool(crc == google_crc32c.extend(head, _BLANK_CRC + close).to_bytes(4))
    return crc == _crc16(data[start : end - 2] + bytes(2) + close)


_MIRRORED = bytes(int(f"{byte:08b}"[::-1], 2) for byte in range(256))


def _crc16(data: bytes) -> bytes:
    """Return the CRC of X.25. It is the standard library's CRC-CCITT, with the bits in the opposite order."""
    crc = binascii.crc_hqx(data.translate(_MIRRORED), 0xFFFF) ^ 0xFFFF
    return crc.to_bytes(2, "little").translate(_MIRRORED)


class _NoTags(dict[int, Any]):
    """A table of CBOR tag decoders that rejects every tag.

    By default cbor2 decodes tags, and would for instance compile a regular expression sent by a peer.
    """

    def __missing__(self, tag: int) -> NoReturn:
        raise cbor2.CBORDecodeError(f"tag {tag} is not allowed")


_NO_TAGS = _NoTags()
