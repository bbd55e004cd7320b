"""Encodes data bundles, control bundles and custody signals as BPv7 bundles (RFC 9171).

Each hop is a bundle of its own, from this node to its peer, because every holder rewrites the route. The source and
the destination of the whole route are in a private extension block.

    data bundle      block 13: custody request   block 192: piece, source route   payload: the piece's bytes
    control bundle                               block 193: its envelope          payload: its body
    custody signal                                                                payload: administrative record 13

No block is flagged as essential, since another agent that relays the bundle would then have to delete it.

Endpoints are written as `dtn://NAME/`, or as `ipn:NUMBER.0` in a fleet that sets `first_ipn`. Both are always read.

`decode` checks all types and numbers, so a core can trust them. It checks node names only in a data bundle, whose
holder would repeat them in its own reports. A control bundle may be from or for a node that is not known here yet.
"""

import itertools
from datetime import UTC, datetime
from functools import cached_property, lru_cache
from urllib.parse import quote

import cbor2
from msgspec.structs import replace

from overfly.dtn.wire import blocks, custody, layout
from overfly.dtn.wire.blocks import ESSENTIAL, PAYLOAD, Block, Endpoint, Primary
from overfly.dtn.wire.errors import Unroutable
from overfly.dtn.wire.errors import WireError as WireError
from overfly.dtn.wire.reassembly import Reassembly
from overfly.model.codec import Extensible
from overfly.model.fleets.fleet import ENVELOPE_BLOCK, LABEL_BLOCK, Fleet
from overfly.model.jobs.job_format import MAX_SIZE_MB
from overfly.model.messaging.bundles import (
    Bundle,
    ControlBundle,
    CustodySignal,
    DataBundle,
    Piece,
    SourceRoute,
)
from overfly.model.messaging.vetting import (
    STOP_BYTES,
    Implausible,
    UnknownName,
    check_piece,
    check_route,
    check_size,
    check_source_route,
    check_times,
    require,
)

_DTN_EPOCH = datetime(2000, 1, 1, tzinfo=UTC)
_SERVICE = "overfly"
_IPN_SERVICES = {"": 0, _SERVICE: 64}
_RELAY_BLOCKS = (6, 7, 10)
"""Previous node, bundle age and hop count. Every node must know them, and they ask nothing of a destination."""
_SIGNAL_LIFETIME_S = 3600
_MAX_LIFETIME_S = 365 * 86400


class _Label(Extensible, array_like=True):
    piece: Piece
    source_route: SourceRoute


DECODED_TYPES = (Primary, Block, _Label, ControlBundle, custody.CustodyRequest, custody.SignalRecord)


@lru_cache(maxsize=1024)
def node_id(node: str) -> str:
    return f"dtn://{quote(node, safe='')}/"


class Codec:
    def __init__(self, fleet: Fleet, node: str) -> None:
        self._custody_block = fleet.settings.custody_block
        self._fleet, self._node = fleet, node
        self._epoch_s = fleet.epoch.timestamp() - _DTN_EPOCH.timestamp()
        self._endpoint = _dtn_endpoint if fleet.settings.first_ipn is None else self._ipn_endpoint
        self._serial = itertools.count()
        self._own_blocks = frozenset((self._custody_block, LABEL_BLOCK, ENVELOPE_BLOCK))

    # These wait for their first use, since a node that joins has no number until its fleet has it.

    @cached_property
    def _source(self) -> Endpoint:
        return self._endpoint(self._node, "")

    @cached_property
    def _mine(self) -> frozenset[Endpoint]:
        allocator, number = divmod(self._fleet.ipn_number(self._node), 1 << 32)  # The long form of RFC 9758.
        return frozenset(
            endpoint
            for service, service_number in _IPN_SERVICES.items()
            for endpoint in (
                _dtn_endpoint(self._node, service),
                self._ipn_endpoint(self._node, service),
                (2, (allocator, number, service_number)),
            )
        )

    @cached_property
    def _mine_in_cbor(self) -> frozenset[bytes]:
        return frozenset(map(cbor2.dumps, self._mine))

    def encode(self, bundle: Bundle, peer: str, now_s: float) -> bytes:
        flags, service = blocks.MUST_NOT_FRAGMENT, _SERVICE
        extensions: dict[int, bytes] = {}
        if isinstance(bundle, ControlBundle):
            extensions[ENVELOPE_BLOCK] = blocks.write_own(replace(bundle, body=b""))
            payload, lifetime_s = bundle.body, bundle.expires_s - now_s
        elif isinstance(bundle, DataBundle):
            extensions[self._custody_block] = custody.write_request(bundle.sequence, self._source)
            extensions[LABEL_BLOCK] = blocks.write_own(_Label(bundle.piece, bundle.source_route))
            payload, lifetime_s = bundle.data, bundle.piece.expires_s - now_s
        else:
            flags, service = flags | blocks.IS_ADMINISTRATIVE, ""
            payload, lifetime_s = custody.write_signal(bundle), _SIGNAL_LIFETIME_S
        heading = layout.heading(flags, self._endpoint(peer, service), self._source)
        created_ms = max(1, int((self._epoch_s + now_s) * 1000))
        lifetime_ms = int(min(max(lifetime_s, 0), _MAX_LIFETIME_S) * 1000)
        return layout.frame(heading, (created_ms, next(self._serial), lifetime_ms), extensions, payload)

    def decode(self, data: bytes) -> Bundle:
        """Decode a bundle that has arrived whole."""
        if (bundle := self.receive(data, Reassembly(len(data)))) is None:
            raise WireError("primary block: this is only a fragment")
        return bundle

    def receive(self, data: bytes, reassembly: Reassembly) -> Bundle | None:
        """Decode a bundle or a fragment. Return None if that leaves a bundle incomplete in `reassembly`."""
        if (plain := layout.unframe(data)) is not None:
            flags, destination, extensions, payload = plain
            if destination in self._mine_in_cbor and self._own_blocks.issuperset(extensions):
                return self._content(flags, extensions, payload)
        primary, parts = blocks.unframe(data)
        if primary.destination not in self._mine:
            raise WireError("primary block: the destination is not this node")
        if isinstance(primary, blocks.FragmentPrimary):
            whole = reassembly.add(primary, parts, len(data))
            return None if whole is None else self._bundle(primary, whole)
        return self._bundle(primary, parts)

    def created_s(self, data: bytes) -> float:
        """Return the mission time with which its sender has dated a bundle that `receive` has accepted."""
        return blocks.primary_of(data).created[0] / 1000 - self._epoch_s

    def _ipn_endpoint(self, node: str, service: str) -> Endpoint:
        if node not in self._fleet.numbers:  # A station that hails may be known only by its name.
            return _dtn_endpoint(node, service)
        return (2, (self._fleet.ipn_number(node), _IPN_SERVICES[service]))

    def _bundle(self, primary: Primary, parts: list[Block]) -> Bundle:
        *extensions, payload = parts
        found: dict[int, bytes] = {}
        for block in extensions:
            if block.type in found or block.type == PAYLOAD:
                raise WireError(f"block number {block.number}: type {block.type} is repeated")
            if block.type in self._own_blocks:
                found[block.type] = block.data
            elif block.flags & ESSENTIAL and block.type not in _RELAY_BLOCKS:
                raise WireError(f"block number {block.number}: type {block.type} is unknown")
        # Only what is signed is excused from this rule of the RFC.
        if primary.flags & blocks.IS_ADMINISTRATIVE and primary.crc_type == blocks.NO_CRC:
            raise WireError("primary block: that of a custody signal needs a CRC")
        return self._content(primary.flags, found, payload.data)

    def _content(self, flags: int, found: dict[int, bytes], payload: bytes) -> Bundle:
        """Return the bundle that has this data in Overfly's own blocks."""
        if flags & blocks.IS_ADMINISTRATIVE:
            return custody.read_signal(payload)
        if ENVELOPE_BLOCK in found and len(found) == 1:
            return self._control_bundle(found[ENVELOPE_BLOCK], payload)
        if found.keys() == {LABEL_BLOCK, self._custody_block}:
            return self._data_bundle(found[LABEL_BLOCK], found[self._custody_block], payload)
        raise WireError(f"bundle: blocks {sorted(found)} make neither a data bundle nor a control bundle")

    def _control_bundle(self, envelope: bytes, body: bytes) -> ControlBundle:
        bundle = blocks.read_own(envelope, ControlBundle, "envelope")
        try:
            check_route(bundle.route, bundle.avoid)
            check_times(bundle.expires_s, or_never=True)
            require(0 <= bundle.preview_mb <= MAX_SIZE_MB, "a size is out of range")
            check_size(bundle, STOP_BYTES * (len(bundle.route) + len(bundle.avoid)))
        except Implausible as error:
            raise WireError(f"envelope: {error}") from None
        return replace(bundle, body=body)

    def _data_bundle(self, label: bytes, request: bytes, data: bytes) -> DataBundle:
        sequence = blocks.read(request, custody.CustodyRequest, "custody block").sequence
        content = blocks.read_own(label, _Label, "label")
        try:
            check_piece(content.piece)
            check_source_route(self._fleet, content.source_route)
        except UnknownName as error:
            raise Unroutable(f"label: {error}", sequence) from None
        except Implausible as error:
            raise WireError(f"label: {error}") from None
        return DataBundle(content.piece, content.source_route, data, sequence)


def overhead_bytes(bundle: Bundle) -> int:
    """Estimate the encoded size of `bundle` in bytes, without encoding it. A data bundle's payload is not counted.

    The constants assume short node names.
    """
    if isinstance(bundle, ControlBundle):
        return 118 + len(bundle.body) + 35 * len(bundle.route) + 6 * len(bundle.avoid)
    if isinstance(bundle, CustodySignal):
        return 72 + 6 * (len(bundle.accepted) + len(bundle.refused) + len(bundle.again))
    piece, source_route = bundle.piece, bundle.source_route
    names = len(piece.output.job) + len(piece.output.step) + sum(map(len, piece.lineage))
    return 177 + names + 2 * len(piece.lineage) + 35 * len(source_route.route) + 6 * len(source_route.avoid)


@lru_cache(maxsize=1024)
def _dtn_endpoint(node: str, service: str) -> Endpoint:
    return (1, node_id(node).removeprefix("dtn:") + service)
