"""Sessions, which stand in for a token over plain HTTP. `api/guards/sessions.py` is the site's half.

Nothing shows such a client who listens at its URL, and anybody can take the port once `overfly up` has ended. So the
client sends a *session*: its token, encrypted with the token's own hash, which only the fleet has.

A session holds for one *run* of the fleet, whose name nobody can know before it begins. A site answers any other
session with that name. A session also names the port that the client has called, so a stranger at a port that the
fleet has left cannot pass it on. A session of the console has a number in that place, by which it can be signed out.
"""

import hashlib
import hmac
import re
from typing import NamedTuple, Self

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

SESSION = "Overfly-Session"
"""The console, which sends its token once, asks for a session by this header. The answer has the session in it."""
RUN = "Overfly-Run"
"""The header in which a 401 for a session of another run names the present one."""
PREFIX = "session."
SIGN_OUTS = "sessions/"
"""The prefix of the records in `security/sign_outs.py`."""
_NUMBERED = "n"
MARK_DIGITS = 16
"""So much of a token's hash is its *mark*, which tells it from a later one of that name and gives nothing away."""


class Session(NamedTuple):
    run: str
    port: str
    mark: str
    sealed_token: str

    @classmethod
    def of(cls, token: bytes, run: str, port: str = "") -> Self:
        digest = hashlib.sha256(token).digest()
        sealed = _cipher(digest).encrypt(token, [f"{run}.{port}".encode()])
        return cls(run, port, digest.hex()[:MARK_DIGITS], sealed.hex())

    @classmethod
    def numbered(cls, token: bytes, run: str, number: int) -> Self:
        return cls.of(token, run, f"{_NUMBERED}{number}")

    @property
    def number(self) -> int | None:
        return int(found[1]) if (found := re.fullmatch(_NUMBERED + "([0-9]{1,18})", self.port)) else None

    @classmethod
    def parse(cls, text: str) -> Self | None:
        parts = text.removeprefix(PREFIX).split(".")
        return cls(*parts) if text.startswith(PREFIX) and len(parts) == len(cls._fields) else None

    def __str__(self) -> str:
        return PREFIX + ".".join(self)

    def token(self, digest: bytes) -> bytes | None:
        """Return the token, if it has this SHA-256 and its holder has made the session."""
        try:
            terms = f"{self.run}.{self.port}".encode()
            return _cipher(digest).decrypt(bytes.fromhex(self.sealed_token), [terms])
        except (ValueError, InvalidTag):
            return None


def name_of_run(lasting_key: bytes, key_of_run: bytes) -> str:
    """The first half of the name is the same for all runs from one data folder."""
    keys = lasting_key, key_of_run
    return "-".join(hmac.digest(key, b"the name of the run", "sha256")[:16].hex() for key in keys)


def are_of_one_fleet(run: str, other_run: str) -> bool:
    return run.partition("-")[0] == other_run.partition("-")[0]


def _cipher(digest: bytes) -> AESSIV:
    return AESSIV(hmac.digest(digest, b"sessions", "sha256"))
