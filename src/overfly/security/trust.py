"""The fleet's certificate authority, and the credentials that it issues to each node.

ca.pem      The authority's certificate. Every node and client needs it.
ca.key      The key that issues credentials. No node needs it.
NODE.pem    Names the node by its DTN node ID, as RFC 9174 asks. Only a control site's certificate names its
            host as well, so no other node can pose as the API.
NODE.key    The node's private key, and then its key for signing control bundles. A satellite has its own,
            a control site has the key that those are derived from, and a plain station has none.
            Last come its keys for signing and verifying outputs.

A host that only plans has the name HOST@planner, which no node can have. Its key file has only its private key.
"""

import base64
import hmac
import ipaddress
import os
import re
import secrets
from collections.abc import Collection, Mapping
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from overfly.dtn.proofs import Warrantor
from overfly.dtn.signatures import satellite_key
from overfly.dtn.wire.bundles import node_id
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.ports import MakerKeys

AUTHORITY = "ca.pem"
AUTHORITY_KEY = "ca.key"
VALID_DAYS = 3650

_BUNDLE_EID = x509.ObjectIdentifier("1.3.6.1.5.5.7.8.11")
_BUNDLE_SECURITY = x509.ObjectIdentifier("1.3.6.1.5.5.7.3.35")
_USES = x509.ExtendedKeyUsage(
    [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH, _BUNDLE_SECURITY]
)
_CONTROL_BUNDLE_KEY, _MAKER_KEYS = "OVERFLY CONTROL BUNDLE KEY", "OVERFLY MAKER KEYS"
_KEY_BYTES = 32
_PLANNER = "@planner"


def sealing_key(secret: bytes) -> bytes:
    """Derive the control sites' key for seals and warrants from the fleet's secret, which is its first token."""
    return hmac.digest(secret, b"seals", "sha256")


def issue_credentials(fleet: Fleet, hosts: Mapping[str, str], folder: Path, secret: bytes) -> None:
    """Write a certificate and a key file into `folder` for each node in `hosts`, which maps nodes to addresses.

    A certificate authority that is already in the folder is reused, so that nodes can be added later. `secret` is
    the fleet's, which outlasts its credentials.
    """
    if strangers := sorted(hosts.keys() - fleet.index.keys()):
        raise InputError(f"{strangers[0]!r}: is not in the fleet, so it can have no credentials")
    issue_to(hosts, [station.name for station in fleet.stations], fleet.sites, folder, secret)


def require_free_names(nodes: Collection[str]) -> None:
    """Raise `InputError` if one of these nodes could not be given credentials."""
    if (name := Path(AUTHORITY).stem) in nodes:
        raise InputError(f"{name!r}: this name is taken by the authority's files; rename the node")


def issue_to(
    hosts: Mapping[str, str], stations: Collection[str], sites: Collection[str], folder: Path, secret: bytes
) -> None:
    """As `issue_credentials`, for nodes that need not be in a fleet yet."""
    require_free_names(hosts)
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not (folder / AUTHORITY).exists():
        _found_authority(folder)
    authority = _Authority(folder)
    warrantor = Warrantor(sealing_key(secret), authority.signing_key)
    for node, host in hosts.items():
        names: list[x509.GeneralName] = [x509.OtherName(_BUNDLE_EID, _ia5_string(node_id(node)))]
        signing_key = None if node in stations else satellite_key(authority.signing_key, node)
        if node in sites:
            names, signing_key = [*names, _host_name(host)], authority.signing_key
        key = ec.generate_private_key(ec.SECP256R1())
        maker = warrantor.keys_for(node)
        more = {_CONTROL_BUNDLE_KEY: signing_key, _MAKER_KEYS: maker.seed + maker.ground_key}
        _write_key(folder / f"{node}.key", key, more)
        (folder / f"{node}.pem").write_bytes(authority.certify(key, names))


def planning_name(host: str) -> str:
    """Return the name in the certificate of a host that only plans."""
    return host + _PLANNER


def is_planning_host(name: str) -> bool:
    return name.endswith(_PLANNER)


def issue_planning_credentials(host: str, folder: Path) -> None:
    """Write a certificate and a key for a host that only plans into `folder`, which has the authority's files."""
    name, key = planning_name(host), ec.generate_private_key(ec.SECP256R1())
    certificate = _Authority(folder).certify(key, [x509.OtherName(_BUNDLE_EID, _ia5_string(node_id(name)))])
    _write_key(folder / f"{name}.key", key, {})
    (folder / f"{name}.pem").write_bytes(certificate)


def certified_node_id(certificate: bytes) -> str | None:
    """Return the DTN node ID in a DER certificate that TLS has verified."""
    extensions = x509.load_der_x509_certificate(certificate).extensions
    for name in extensions.get_extension_for_class(x509.SubjectAlternativeName).value:
        if isinstance(name, x509.OtherName) and name.type_id == _BUNDLE_EID:
            return name.value[2 + (name.value[1] & 0x7F if name.value[1] > 0x7F else 0) :].decode()
    return None


def is_nodes_certificate(path: Path) -> bool:
    """Return whether the file at `path` certifies the node that it is named after."""
    try:
        certificate = x509.load_pem_x509_certificate(path.read_bytes())
        return certified_node_id(certificate.public_bytes(serialization.Encoding.DER)) == node_id(path.stem)
    except (OSError, ValueError, x509.ExtensionNotFound):
        return False


def read_control_bundle_key(key_file: Path) -> bytes | None:
    """Return the key for signing control bundles from `key_file`, or None if the file has none."""
    return _read_block(key_file, _CONTROL_BUNDLE_KEY)


def read_maker_keys(key_file: Path) -> MakerKeys:
    """Return the keys for outputs from `key_file`. Raise `InputError` if it has none."""
    try:
        keys = _read_block(key_file, _MAKER_KEYS) or b""
    except (OSError, ValueError) as error:
        raise InputError(f"{key_file}: cannot be read ({error}); copy this bundle again") from None
    if len(keys) != 2 * _KEY_BYTES:
        raise InputError(
            f"{key_file}: has no keys for signing outputs; renew the keys with `overfly cluster update`, "
            "and copy every host's bundle again"
        )
    return MakerKeys(keys[:_KEY_BYTES], keys[_KEY_BYTES:])


def _read_block(key_file: Path, name: str) -> bytes | None:
    found = re.search(rf"-----BEGIN {name}-----\n(.+)\n-----END ", key_file.read_text())
    return base64.b64decode(found[1]) if found else None


class _Authority:
    def __init__(self, folder: Path) -> None:
        path = folder / AUTHORITY_KEY
        damaged = f"{path}: is missing or damaged; restore it, or issue all anew in an empty folder"
        try:
            key = serialization.load_pem_private_key(path.read_bytes(), None)
            signing_key = read_control_bundle_key(path)
        except (OSError, ValueError):
            raise InputError(damaged) from None
        if not isinstance(key, ec.EllipticCurvePrivateKey) or signing_key is None:
            raise InputError(damaged)
        self._key, self.signing_key = key, signing_key
        self._name = x509.load_pem_x509_certificate((folder / AUTHORITY).read_bytes()).subject
        self._identifier = x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key())

    def certify(self, key: ec.EllipticCurvePrivateKey, names: list[x509.GeneralName]) -> bytes:
        # The subject's name contains a space, so that no client can mistake it for a host name.
        return (
            _draft(_named("Overfly node"), self._name, key, signs_certificates=False)
            .add_extension(x509.SubjectAlternativeName(names), critical=False)
            .add_extension(_USES, critical=False)
            .add_extension(self._identifier, critical=False)
            .sign(self._key, hashes.SHA256())
            .public_bytes(serialization.Encoding.PEM)
        )


def _found_authority(folder: Path) -> None:
    key, name = ec.generate_private_key(ec.SECP256R1()), _named(f"Overfly fleet {secrets.token_hex(4)}")
    certificate = (
        _draft(name, name, key, signs_certificates=True)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
    _write_key(folder / AUTHORITY_KEY, key, {_CONTROL_BUNDLE_KEY: secrets.token_bytes(_KEY_BYTES)})
    (folder / AUTHORITY).write_bytes(certificate.public_bytes(serialization.Encoding.PEM))


def _draft(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, *, signs_certificates: bool
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    usage = x509.KeyUsage(
        digital_signature=not signs_certificates,
        key_cert_sign=signs_certificates,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        crl_sign=False,
        encipher_only=False,
        decipher_only=False,
    )
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key.public_key(),
        serial_number=x509.random_serial_number(),
        not_valid_before=now - timedelta(days=1),
        not_valid_after=now + timedelta(days=VALID_DAYS),
    ).add_extension(usage, critical=True)


def _named(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _ia5_string(text: str) -> bytes:
    """Encode an IA5String in DER, since `cryptography` leaves the content of an otherName to its caller."""
    length = len(text).to_bytes((len(text).bit_length() + 7) // 8)
    return b"\x16" + (length if len(text) < 0x80 else bytes([0x80 | len(length)]) + length) + text.encode()


def _write_key(path: Path, key: ec.EllipticCurvePrivateKey, more: Mapping[str, bytes | None]) -> None:
    text = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()
    for name, value in more.items():
        if value is not None:
            text += f"-----BEGIN {name}-----\n{base64.b64encode(value).decode()}\n-----END {name}-----\n"
    with open(path, "w", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(text)
