"""Signs what one satellite tells another through relays, with the key of its certificate, which goes along."""

from functools import cached_property
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from overfly.dtn.wire.bundles import node_id
from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.security.trust import AUTHORITY, certified_node_id

_PURPOSE = b"Overfly seal\0"
"""This is signed too, so that no signature from a TLS handshake can pass for a seal, or the other way round."""
_INVALID = (
    InvalidSignature,
    UnsupportedAlgorithm,
    x509.InvalidVersion,
    x509.ExtensionNotFound,
    ValueError,
    TypeError,
)
_ECDSA = ec.ECDSA(hashes.SHA256())


class _Sealed(Extensible, frozen=True):
    body: bytes
    certificate: bytes
    signature: bytes


class CertifiedSeals:
    """The `Seals` port of a real satellite. Its files are read when they are first needed, which is seldom."""

    def __init__(self, folder: Path, name: str) -> None:
        self._folder, self._name = folder, name

    def seal(self, body: bytes) -> bytes:
        return codec.encode(_Sealed(body, self._certificate, self._key.sign(_PURPOSE + body, _ECDSA)))

    def open(self, sender: str, sealed: bytes) -> bytes | None:
        authority = self._authority
        try:
            content = codec.decode(sealed, _Sealed)
            certificate = x509.load_der_x509_certificate(content.certificate)
            certificate.verify_directly_issued_by(authority)
            key = certificate.public_key()
            if certified_node_id(content.certificate) != node_id(sender):
                return None
            assert isinstance(key, ec.EllipticCurvePublicKey)
            key.verify(content.signature, _PURPOSE + content.body, _ECDSA)
        except (*_INVALID, *UNDECODABLE):
            return None
        return content.body

    @cached_property
    def _key(self) -> ec.EllipticCurvePrivateKey:
        key = serialization.load_pem_private_key((self._folder / f"{self._name}.key").read_bytes(), None)
        assert isinstance(key, ec.EllipticCurvePrivateKey)
        return key

    @cached_property
    def _certificate(self) -> bytes:
        pem = (self._folder / f"{self._name}.pem").read_bytes()
        return x509.load_pem_x509_certificate(pem).public_bytes(serialization.Encoding.DER)

    @cached_property
    def _authority(self) -> x509.Certificate:
        return x509.load_pem_x509_certificate((self._folder / AUTHORITY).read_bytes())
