"""An outside authority, such as an operator gets the API's certificate from."""

import ipaddress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from overfly.security.own_certificate import OwnCertificate


class PublicAuthority:
    """Its root is in `root`, and it issues through an intermediate."""

    def __init__(self, folder: Path, intermediate_days: tuple[int, int] = (-9, 9)) -> None:
        self.root = folder / "root.pem"
        self.files = OwnCertificate(folder / "api.pem", folder / "api.key")
        self._issuer: tuple[x509.Name, ec.EllipticCurvePrivateKey] | None = None
        self.root.write_bytes(self._authority("Root"))
        self._intermediate = self._authority("Intermediate", intermediate_days)

    def _authority(self, name: str, days: tuple[int, int] = (-9, 9)) -> bytes:
        key, subject = ec.generate_private_key(ec.SECP256R1()), x509.Name.from_rfc4514_string(f"CN={name}")
        self._issuer = self._issuer or (subject, key)
        usage = x509.KeyUsage(False, False, False, False, False, True, True, False, False)
        signed = self._sign(subject, key, days, x509.BasicConstraints(True, None), usage)
        self._issuer = subject, key
        return signed

    def _sign(
        self,
        subject: x509.Name,
        key: ec.EllipticCurvePrivateKey,
        days: tuple[int, int],
        *more: x509.ExtensionType,
    ) -> bytes:
        (issuer, signer), (since, until) = self._issuer, (datetime.now(UTC) + timedelta(it) for it in days)
        draft = x509.CertificateBuilder(
            issuer, subject, key.public_key(), x509.random_serial_number(), since, until
        )
        own = x509.SubjectKeyIdentifier.from_public_key(key.public_key())
        for extension in (
            *more,
            own,
            x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()),
        ):
            draft = draft.add_extension(extension, critical=isinstance(extension, x509.BasicConstraints))
        return draft.sign(signer, hashes.SHA256()).public_bytes(Encoding.PEM)

    def issue(
        self,
        *hosts: str,
        days: tuple[int, int] = (-1, 1),
        curve: type[ec.EllipticCurve] = ec.SECP256R1,
        usage: x509.ObjectIdentifier | None = None,
    ) -> OwnCertificate:
        key = ec.generate_private_key(curve())
        names = [
            x509.IPAddress(ipaddress.ip_address(it)) if it[0].isdigit() else x509.DNSName(it) for it in hosts
        ]
        more = [x509.SubjectAlternativeName(names)] if names else []
        more += [x509.ExtendedKeyUsage([usage])] if usage else []
        signed = self._sign(x509.Name.from_rfc4514_string("CN=The API"), key, days, *more)
        self.files.chain.write_bytes(signed + self._intermediate)
        self.files.key.write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        return self.files
