"""The operator's own certificate for the API, which browsers and QGIS trust without the fleet's `ca.pem`.

Only clients see it. Nodes go on proving their names to each other with the fleet's credentials.
"""

import asyncio
import ipaddress
import ssl
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives.serialization import load_pem_private_key
from cryptography.x509.oid import ExtendedKeyUsageOID
from msgspec import Struct

from overfly.model.errors import InputError
from overfly.model.events.event import Event, Log
from overfly.model.events.sites import CertificateTaken, CertificateUnusable
from overfly.model.timeouts import CALL_WALL_S
from overfly.security.identity import Identity, context_for_clients

_MOST_BYTES = 1 << 20


class OwnCertificate(Struct, frozen=True):
    """The files that `overfly host` is given."""

    chain: Path
    """The certificate, and then those of its intermediate authorities."""
    key: Path

    def check(self, now: datetime) -> x509.Certificate:
        """Return the certificate, or raise `InputError` if clients could not be served under it."""
        chain, key = _read(self.chain, "--api-cert"), _read(self.key, "--api-key")
        try:
            certificate, *authorities = x509.load_pem_x509_certificates(chain)
            public_key, names = certificate.public_key(), _names_in(certificate)
        except (ValueError, UnsupportedAlgorithm, x509.InvalidVersion, x509.DuplicateExtension):
            raise InputError(f"--api-cert: {self.chain} is no certificate in PEM format; name one") from None
        try:  # The key is only compared here, and validating one of RSA would hold up the API.
            private_key = load_pem_private_key(key, None, unsafe_skip_rsa_key_validation=True)
        except TypeError:
            raise InputError(
                f"--api-key: {self.key} has a passphrase; write it without one, as with `openssl pkey`"
            ) from None
        except (ValueError, UnsupportedAlgorithm):
            raise InputError(f"--api-key: {self.key} is no private key in PEM format; name one") from None
        if private_key.public_key() != public_key:
            raise InputError(
                f"--api-key: {self.key} does not match the first certificate in {self.chain}; name the key that it "
                "was issued for, and put the site's certificate before its authorities'"
            )
        if not names:
            raise InputError(f"--api-cert: {self.chain} names no host; get one with a subjectAltName")
        if not _is_for_servers(certificate):
            raise InputError(
                f"--api-cert: {self.chain} is not for servers; get one with the usage serverAuth"
            )
        if now > (until := certificate.not_valid_after_utc):
            raise InputError(f"--api-cert: {self.chain} expired on {until:%Y-%m-%d %H:%M} UTC; renew it")
        if now < (since := certificate.not_valid_before_utc):
            raise InputError(
                f"--api-cert: {self.chain} holds only from {since:%Y-%m-%d %H:%M} UTC; check this host's clock"
            )
        if lapsed := _lapsed_authority(certificate, authorities, now):
            raise InputError(
                f"--api-cert: the authority {lapsed.subject.rfc4514_string()} in {self.chain} has expired or does not "
                f"hold yet ({lapsed.not_valid_before_utc:%Y-%m-%d} to {lapsed.not_valid_after_utc:%Y-%m-%d}); "
                "get the present chain from its issuer"
            )
        return certificate

    def context(self) -> ssl.SSLContext:
        try:
            _shake_hands(context := context_for_clients(self.chain, self.key))
        except OSError as error:
            raise InputError(
                f"--api-cert: TLS does not accept {self.chain} ({error}); get another, with a key of RSA or P-256"
            ) from None
        return context


def _shake_hands(context: ssl.SSLContext) -> None:
    """Make a handshake in memory, or raise `ssl.SSLError`. OpenSSL loads keys with which TLS 1.3 cannot sign."""
    anybody = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    anybody.check_hostname, anybody.verify_mode = False, ssl.CERT_NONE
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    client, server = anybody.wrap_bio(down, up), context.wrap_bio(up, down, server_side=True)
    for end in 3 * (client, server):
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()


def _is_for_servers(certificate: x509.Certificate) -> bool:
    try:
        usages = certificate.extensions.get_extension_for_class(x509.ExtendedKeyUsage).value
    except x509.ExtensionNotFound:
        return True
    return ExtendedKeyUsageOID.SERVER_AUTH in usages


def _lapsed_authority(
    certificate: x509.Certificate, authorities: list[x509.Certificate], now: datetime
) -> x509.Certificate | None:
    """Return an authority on the way to the root that clients need, and that does not hold at `now`.

    They have the roots themselves, so those do not count, even where an older root has signed one.
    """
    issuers = [one for one in authorities if one.subject == certificate.issuer != one.issuer]
    for issuer in issuers:
        if issuer.not_valid_before_utc <= now <= issuer.not_valid_after_utc:
            return _lapsed_authority(issuer, [one for one in authorities if one not in issuers], now)
    roots = ssl.create_default_context().get_ca_certs(binary_form=True) if issuers else []
    return next(
        (one for one in issuers if not any(one.subject.public_bytes() in root for root in roots)), None
    )


def _read(path: Path, option: str) -> bytes:
    try:
        with path.open("rb") as file:
            return file.read(_MOST_BYTES)
    except OSError as error:
        raise InputError(f"{option}: {path}: {error.strerror}; name a file that this user can read") from None


def _names_in(certificate: x509.Certificate) -> list[str]:
    try:
        names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value
    except x509.ExtensionNotFound:
        return []
    addresses = map(str, names.get_values_for_type(x509.IPAddress))
    return [*(name.lower() for name in names.get_values_for_type(x509.DNSName)), *addresses]


class ApiCertificates:
    """Chooses the certificate for each of a site's clients, and takes up the operator's whenever that is renewed.

    The fleet's own stays for clients that call the site by its `address` in the cluster file, if the operator's does
    not name that. So `endpoints.json` keeps working beside a public name.
    """

    def __init__(self, identity: Identity, own: OwnCertificate, address: str) -> None:
        self._own = own
        self._address = address.lower()
        self._called_by: str | None = self._address
        """The name in the handshake of a client that calls the address. An IP address gives none."""
        with suppress(ValueError):
            self._address, self._called_by = str(ipaddress.ip_address(address)), None
        self._chain: bytes | None = None
        self._taken: ssl.SSLContext | None = None
        self._names_address = False
        self._trouble, self._logged = "", ""
        self.context = identity.for_clients()
        self.context.sni_callback = self._choose
        self._first = self.look(datetime.now(UTC))

    def _choose(self, connection: ssl.SSLSocket | ssl.SSLObject, name: str | None, _: object) -> None:
        if self._taken and (self._names_address or (name and name.lower()) != self._called_by):
            connection.context = self._taken

    def look(self, now: datetime) -> Event | None:
        """Take the files if they are new. If they cannot be used, keep what was served. Return what to log.

        A trouble counts only at its second look, since a renewal replaces one file after the other.
        """
        try:
            chain, certificate = _read(self._own.chain, "--api-cert"), self._own.check(now)
            taken = self._own.context() if chain != self._chain or self._logged else None
        except InputError as error:
            is_news, self._trouble = str(error) == self._trouble != self._logged, str(error)
            self._logged = self._trouble if is_news else self._logged
            return CertificateUnusable(self._trouble) if is_news else None
        self._trouble = self._logged = ""
        if taken is None:
            return None
        names, wildcard = _names_in(certificate), "*." + self._address.partition(".")[2]
        self._taken, self._chain, self._names_address = (
            taken,
            chain,
            self._address in names or wildcard in names,
        )
        return CertificateTaken(names, certificate.not_valid_after_utc.isoformat())

    async def follow(self, log: Log) -> None:
        event = self._first
        while True:
            if event:
                log(event)
            await asyncio.sleep(CALL_WALL_S)
            event = await asyncio.to_thread(self.look, datetime.now(UTC))
