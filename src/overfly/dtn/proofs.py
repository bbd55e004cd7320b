"""Proves that a piece is as it was made, by the node that ground control chose to make it.

1. With each command, ground control signs a *warrant*: this node, known by its public key, may make these outputs.
2. The maker signs its output once. That covers the output's label, with its lineage, and the digest of every piece.
3. Each piece carries both signatures in its `Proof`, so any node can check any piece by itself, without the plan.

Each signature is Ed25519 (RFC 8032), over the root of a hash tree. So a piece needs only the few hashes on its path to
the root, and a node verifies each signature once, however many pieces it covers.

Ground control's key follows from the fleet's first token. So a piece stays valid when the nodes' keys are renewed.
"""

import hashlib
import hmac
from collections.abc import Iterable, Sequence
from functools import lru_cache
from typing import NamedTuple

import google_crc32c
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec.structs import replace

from overfly.model.codec import encode_sorted
from overfly.model.jobs.plan import Output
from overfly.model.messaging.bundles import HASH_BYTES, SEAL_BYTES, Piece, Proof
from overfly.model.messaging.messages import Command
from overfly.model.messaging.previews import Preview
from overfly.model.ports import MakerKeys

_LEAF, _BRANCH = b"\0", b"\1"


class Sums(NamedTuple):
    """What a label says of one piece's bytes."""

    size_bytes: int
    crc32c: int
    digest: bytes

    @classmethod
    def of(cls, data: bytes) -> "Sums":
        return cls(len(data), google_crc32c.value(data), _hash(data))

    def are_proven_by(self, piece: Piece) -> bool:
        """Return whether the label's proof is about these bytes. That does not show the proof to be true."""
        return piece.proof is not None and piece.proof.digest == self.digest


class Warrantor:
    """Ground control's part: it knows every node's key, and signs the warrants."""

    def __init__(self, sealing_key: bytes, signing_key: bytes | None) -> None:
        """The nodes' keys follow from the control sites' `signing_key`, and so are renewed with it."""
        self._key = Ed25519PrivateKey.from_private_bytes(hmac.digest(sealing_key, b"warrants", "sha256"))
        self._sealing_key, self._signing_key = sealing_key, signing_key or b""
        self.warrant = lru_cache(maxsize=1024)(self._warrant)

    def keys_for(self, node: str) -> MakerKeys:
        seed = hmac.digest(self._signing_key, b"maker\0" + node.encode(), "sha256")
        return MakerKeys(seed, self._key.public_key().public_bytes_raw())

    def warranted(self, node: str, command: Command) -> Command:
        """Return a command for `node` with the warrant for its tasks. Its seal is made anew, as the key may be new."""
        command = replace(command, seal=seal_of(self._sealing_key, command.job))
        return replace(command, warrant=self.warrant(node, command.outputs)) if command.tasks else command

    def _warrant(self, node: str, outputs: tuple[Output, ...]) -> bytes:
        """Return the signature that lets `node` make `outputs`. A command is often sent twice, and signed once."""
        root, _ = _tree([_output_leaf(output) for output in outputs])
        return self._key.sign(_public_key(self.keys_for(node).seed) + root)


class Maker:
    """A node's part: it signs the outputs of one command."""

    def __init__(self, keys: MakerKeys, outputs: Sequence[Output], warrant: bytes) -> None:
        """`warrant` is for just these `outputs`, in this order."""
        self._seed, self._outputs, self._warrant = keys.seed, tuple(outputs), warrant

    def cut(self, label: Piece, data: bytes) -> list[tuple[Piece, bytes]]:
        """Split an output into as many equal pieces as `label` says, and return each one's label with its bytes."""
        size, count = len(data), label.count
        parts = [data[size * i // count : size * (i + 1) // count] for i in range(count)]
        return list(zip(self.sign(label, [Sums.of(part) for part in parts]), parts, strict=True))

    def sign(self, label: Piece, sums: Sequence[Sums]) -> list[Piece]:
        """Return the label of each piece of an output, given the `sums` of all in order."""
        label = replace(label, output_bytes=sum(piece.size_bytes for piece in sums))
        pieces = [replace(label, index=i, crc32c=piece.crc32c) for i, piece in enumerate(sums)]
        return self.proven(pieces, [piece.digest for piece in sums])

    def proven(self, pieces: Sequence[Piece], digests: Iterable[bytes]) -> list[Piece]:
        """Return some `pieces` of one output, each with a proof that its bytes have the digest that is given for it."""
        both = list(zip(pieces, digests, strict=True))
        root, paths = _tree([_piece_leaf(piece, digest) for piece, digest in both])
        signed = _private_key(self._seed).sign(_label_hash(pieces[0]) + root), _public_key(self._seed)
        warranted = self._warrant, _warrant_paths(self._outputs)[pieces[0].output]
        return [
            replace(piece, proof=Proof(digest, path, *signed, *warranted))
            for (piece, digest), path in zip(both, paths, strict=True)
        ]

    def vouch_for(self, preview: Preview) -> Preview:
        """Return the preview of one of the outputs, with its proof."""
        digest = _preview_hash(preview)
        signed = _private_key(self._seed).sign(digest), _public_key(self._seed)
        warranted = self._warrant, _warrant_paths(self._outputs)[preview.output]
        return replace(preview, proof=Proof(digest, b"", *signed, *warranted))


@lru_cache(maxsize=16)
def _warrant_paths(outputs: tuple[Output, ...]) -> dict[Output, bytes]:
    """Return the path of each of a command's outputs. Each has a `Maker` of its own."""
    _, paths = _tree([_output_leaf(output) for output in outputs])
    return dict(zip(outputs, paths, strict=True))


def seal_of(sealing_key: bytes, job: str) -> bytes:
    """Return what shows that ground control has admitted a job with this key: see `records/strays.py`."""
    return hmac.digest(sealing_key, job.encode(), "sha256")[:SEAL_BYTES]


def endorsement(*signed: bytes | str) -> bytes:
    """Return the hash under which `MakerKeys.endorsed` has a signature together with what it signs."""
    return _hash(encode_sorted(signed))


def warrant_in(piece: Piece | Preview, proof: Proof) -> tuple[bytes, bytes]:
    """Return a piece's warrant, and what that must have signed."""
    return proof.warrant, proof.maker_key + _root(_output_leaf(piece.output), proof.warrant_path)


def matches_digest(piece: Piece, data: bytes) -> bool:
    return Sums.of(data).are_proven_by(piece)


def is_genuine(piece: Piece, keys: MakerKeys) -> bool:
    """Return whether a label, with its digest, was signed by a node that had a warrant for that output."""
    if (proof := piece.proof) is None:
        return False
    made = _label_hash(piece) + _root(_piece_leaf(piece, proof.digest), proof.path)
    return _is_signed(made, proof, warrant_in(piece, proof), keys)


def is_genuine_preview(preview: Preview, keys: MakerKeys) -> bool:
    """Return whether a preview was signed by a node that had a warrant for its capture."""
    proof = preview.proof
    return proof is not None and _is_signed(_preview_hash(preview), proof, warrant_in(preview, proof), keys)


def _is_signed(made: bytes, proof: Proof, warrant: tuple[bytes, bytes], keys: MakerKeys) -> bool:
    is_warranted = _verifies(keys.ground_key, *warrant) or endorsement(*warrant) in keys.endorsed
    return is_warranted and _verifies(proof.maker_key, proof.signature, made)


@lru_cache(maxsize=256)
def _verifies(key: bytes, signature: bytes, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, message)
    except (InvalidSignature, ValueError):
        return False
    return True


@lru_cache(maxsize=8192)
def _private_key(seed: bytes) -> Ed25519PrivateKey:
    return Ed25519PrivateKey.from_private_bytes(seed)


@lru_cache(maxsize=8192)
def _public_key(seed: bytes) -> bytes:
    return _private_key(seed).public_key().public_bytes_raw()


# What is signed is listed field by field, so that a field which a later release adds leaves old signatures valid.


def _output_leaf(output: Output) -> bytes:
    return _hash(_LEAF + encode_sorted((output.job, output.era, output.step, output.attempt)))


def _piece_leaf(piece: Piece, digest: bytes) -> bytes:
    return _hash(_LEAF + encode_sorted((piece.index, piece.crc32c, digest)))


def _preview_hash(preview: Preview) -> bytes:
    """It is half as long as what is signed for a piece, so neither signature can pass for the other."""
    return _hash(_output_leaf(preview.output) + preview.signed_part())


def _label_hash(piece: Piece) -> bytes:
    """Return a hash of all that the pieces of an output have in common."""
    sizes = piece.count, piece.fragments, piece.output_bytes, float(piece.output_mb), piece.is_oversize
    terms = piece.lineage, float(piece.expires_s), piece.is_product, piece.seal
    return _hash(_output_leaf(piece.output) + encode_sorted((*sizes, *terms)))


def _tree(leaves: Sequence[bytes]) -> tuple[bytes, list[bytes]]:
    """Return the root of a hash tree, and for each leaf its *path*: the hashes that it is joined with on its way up."""
    if len(leaves) == 1:
        return leaves[0], [b""]
    half = len(leaves) // 2
    (left, left_paths), (right, right_paths) = _tree(leaves[:half]), _tree(leaves[half:])
    return _joined(left, right), [path + right for path in left_paths] + [path + left for path in right_paths]


def _root(leaf: bytes, path: bytes) -> bytes:
    for start in range(0, len(path), HASH_BYTES):
        leaf = _joined(leaf, path[start : start + HASH_BYTES])
    return leaf


def _joined(one: bytes, other: bytes) -> bytes:
    """A leaf states its own place, so the order of two branches need not be told."""
    return _hash(_BRANCH + one + other if one < other else _BRANCH + other + one)


def _hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()
