"""The operator's certificate for the API: its checks, who is shown it, and its renewal."""

import ssl
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509 import ExtendedKeyUsageOID

from overfly.model.errors import InputError
from overfly.model.events.sites import CertificateTaken, CertificateUnusable
from overfly.security.identity import Identity
from overfly.security.own_certificate import ApiCertificates, OwnCertificate
from overfly.security.rejections import Rejections
from overfly.security.trust import issue_to
from tests.certificates import PublicAuthority

PUBLIC = "imagery.example.net"


def served(folder: Path, own: OwnCertificate, address: str) -> ApiCertificates:
    issue_to({"site": address}, ["site"], ["site"], folder / "keys", b"secret")
    return ApiCertificates(Identity(folder / "keys", "site", Rejections(print)), own, address)


def is_trusted(server: ApiCertificates, name: str, authority: Path) -> bool:
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = ssl.create_default_context(cafile=authority).wrap_bio(down, up, server_hostname=name)
    site = server.context.wrap_bio(up, down, server_side=True)
    try:
        for end in (client, site) * 2:
            with suppress(ssl.SSLWantReadError):
                end.do_handshake()
    except ssl.SSLCertVerificationError:
        return False
    return site.version() == "TLSv1.3"


def test_each_fault_of_the_files_is_named(tmp_path: Path) -> None:
    authority = PublicAuthority(tmp_path)

    def refuses(own: OwnCertificate, saying: str) -> None:
        with pytest.raises(InputError, match=saying):
            own.check(datetime.now(UTC))

    refuses(authority.issue(PUBLIC, days=(-3, -1)), r"api.pem expired on \d{4}-.*renew it")
    refuses(authority.issue(PUBLIC, days=(1, 3)), "holds only from")
    refuses(authority.issue(), "names no host")
    old_key = authority.files.key.read_bytes()
    (own := authority.issue(PUBLIC)).check(datetime.now(UTC))
    refuses(OwnCertificate(tmp_path / "none", own.key), "--api-cert: .*none: No such file")
    refuses(OwnCertificate(own.chain, tmp_path), "--api-key: .*: Is a directory")
    refuses(OwnCertificate(own.key, own.chain), "--api-cert: .* is no certificate")
    refuses(OwnCertificate(own.chain, own.chain), "--api-key: .* is no private key")
    own.key.write_bytes(old_key)
    refuses(own, "api.key does not match")
    form = (
        serialization.Encoding.PEM,
        serialization.PrivateFormat.PKCS8,
        serialization.BestAvailableEncryption(b"x"),
    )
    own.key.write_bytes(serialization.load_pem_private_key(old_key, None).private_bytes(*form))
    refuses(own, "has a passphrase")


@pytest.mark.parametrize(
    ("address", "named", "keeps_the_fleets"),
    [
        ("10.0.0.1", PUBLIC, True),
        ("g1.internal.net", "*.example.net", True),
        ("10.0.0.1", "10.0.0.1", False),
        ("G1.example.net", "g1.example.net", False),
        ("g1.example.net", "*.example.net", False),
    ],
)
def test_the_sites_address_keeps_the_fleets_certificate_unless_the_operators_names_it(
    tmp_path: Path, address: str, named: str, keeps_the_fleets: bool
) -> None:
    authority = PublicAuthority(tmp_path)
    server = served(tmp_path, authority.issue(PUBLIC, named), address)
    assert is_trusted(server, PUBLIC, authority.root)
    assert is_trusted(server, address, tmp_path / "keys/ca.pem") == keeps_the_fleets
    assert is_trusted(server, address, authority.root) != keeps_the_fleets


def test_a_renewal_is_taken_up_and_bad_files_are_told_of_once_and_change_nothing(tmp_path: Path) -> None:
    authority, now = PublicAuthority(tmp_path), datetime.now(UTC)
    server = served(tmp_path, own := authority.issue(PUBLIC), "10.0.0.1")
    assert server.look(now) is None
    own.key.unlink()
    first, second, third = (server.look(now) for _ in range(3))
    assert (first, type(second), third) == (None, CertificateUnusable, None)
    assert is_trusted(server, PUBLIC, authority.root)
    authority.issue("new.example.net")
    assert isinstance(server.look(now), CertificateTaken)
    assert is_trusted(server, "new.example.net", authority.root)
    assert "expired" in [server.look(now + timedelta(days=2)) for _ in range(2)][1].reason


def test_a_certificate_that_no_client_accepts_is_refused(tmp_path: Path) -> None:
    now = datetime.now(UTC)
    with pytest.raises(InputError, match=r"CN=Intermediate in .* has expired"):
        PublicAuthority(tmp_path, (-9, -2)).issue(PUBLIC).check(now)
    authority = PublicAuthority(tmp_path)
    with pytest.raises(InputError, match="is not for servers"):
        authority.issue(PUBLIC, usage=ExtendedKeyUsageOID.CLIENT_AUTH).check(now)
    with pytest.raises(InputError, match="TLS does not accept"):
        authority.issue(PUBLIC, curve=ec.SECP256K1).context()


def test_an_expired_authority_that_clients_do_not_need_is_no_fault(tmp_path: Path) -> None:
    own = PublicAuthority(tmp_path, (-9, -2)).issue(PUBLIC)
    old = b"".join(own.chain.read_bytes().partition(b"-----END CERTIFICATE-----\n")[2:])
    own = PublicAuthority(tmp_path).issue(PUBLIC, curve=ec.SECP384R1, usage=ExtendedKeyUsageOID.SERVER_AUTH)
    own.chain.write_bytes(own.chain.read_bytes() + old)
    assert own.check(datetime.now(UTC)) and own.context()
