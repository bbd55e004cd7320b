"""Does once, before any node is forked, what every node would otherwise do by itself on first use.

Studying a type, or setting up a library, writes to hundreds of pages, and a node would get its own copy of each.
"""

import hmac
import sqlite3
from contextlib import closing, suppress
from functools import cached_property

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from overfly.dtn.index import Held
from overfly.dtn.signatures import Signed
from overfly.dtn.wire.bundles import DECODED_TYPES
from overfly.model import codec
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.messaging.messages import Telecommand
from overfly.runtime.layout import Deployment

_DECODED = (*DECODED_TYPES, Telecommand | bytes, Signed, Held)


def make_first_uses(deployment: Deployment) -> None:
    for shared in (deployment.fleet, deployment.layout):
        for name, member in vars(type(shared)).items():
            if isinstance(member, cached_property):
                getattr(shared, name)
    for kind in _DECODED:
        with suppress(*UNDECODABLE):
            codec.decode(b"", kind)
    key = Ed25519PrivateKey.from_private_bytes(hmac.digest(b"", b"", "sha256"))
    key.public_key().verify(key.sign(b""), b"")
    with closing(sqlite3.connect(":memory:")) as db:
        db.execute("SELECT 1")
