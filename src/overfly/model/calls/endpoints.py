"""The format of `endpoints.json`, which gives clients the URLs of a fleet's API and a token for it.

Over plain HTTP nothing shows a client who listens at a URL. A fleet holds its ports only while its launcher lives, and
a launcher that is killed leaves its file behind. So the launcher keeps that file locked, and a client sends its token
only to a URL that a locked file names. For the sake of other programs, the token in the file ends with the launcher.
"""

import fcntl
import os
import ssl
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from overfly.model.inputs.decoding import UNDECODABLE

ENDPOINTS = "endpoints.json"


class Endpoints(Struct, frozen=True, omit_defaults=True):
    urls: list[str]
    token: str
    ca: str | None = None
    """With https: the certificate to trust. A relative path starts at this file's folder."""
    original: str | None = None
    """With http: the path of the file that the launcher keeps locked, of which this one may be a copy."""


def trust_in(ca: str | os.PathLike[str]) -> ssl.SSLContext:
    """Return a client's TLS context, which trusts the fleet's authority and what OVERFLY_API_CA names.

    A site may show the operator's certificate. SSL_CERT_FILE does not count, since many machines have it name all the
    public authorities, and those are not trusted with a token unasked.
    """
    context = ssl.create_default_context(cafile=ca)
    if more := os.environ.get("OVERFLY_API_CA"):
        with suppress(OSError):  # A site that needs it is then refused, with the advice to set it.
            context.load_verify_locations(more)
    return context


def held_endpoints(path: Path) -> Endpoints | None:
    """Return what an `endpoints.json` says, if its launcher still has it locked."""
    with suppress(OSError, ValueError, *UNDECODABLE), path.open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            return msgspec.json.decode(file.read(), type=Endpoints)
    return None
