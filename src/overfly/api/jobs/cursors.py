"""Encodes and decodes the cursors with which clients resume the stream of job changes.

Within a site a cursor is a revision of the records, which counts everybody's writes. An operator or an observer
gets that number.
An analyst gets it encrypted, with a new nonce each time, so two cursors do not even show whether anything happened
between them. All sites have the same key, so a cursor can be taken to any of them.

That key changes with the first token, as at a restore. So a nonce begins with a mark of its key, and a cursor that was
made with another key stands for the start of the stream: its watcher is told of every job again, and misses none.
"""

import base64
import hashlib
import secrets

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from starlette.exceptions import HTTPException

from overfly.model.calls.listing import Cursor
from overfly.model.calls.principal import Principal

_NONCE_BYTES = 12
_MARK_BYTES = 3
_REVISION_BYTES = 8
_TAG_BYTES = 16


class Cursors:
    def __init__(self, key: bytes) -> None:
        self._cipher = AESGCM(key)
        self._mark = hashlib.sha256(key).digest()[:_MARK_BYTES]

    def write(self, revision: int, who: Principal) -> Cursor:
        if who.sees_all:
            return revision
        nonce = self._mark + secrets.token_bytes(_NONCE_BYTES - _MARK_BYTES)
        hidden = self._cipher.encrypt(nonce, revision.to_bytes(_REVISION_BYTES), who.name.encode())
        return base64.urlsafe_b64encode(nonce + hidden).decode()

    def read(self, cursor: str, who: Principal) -> int:
        """Decode a cursor that `who` has sent into a revision of the job records. An invalid cursor raises a 422.

        The only plain number that an analyst may send is 0, because trying other numbers would reveal how many writes
        other users have made.
        """
        if cursor == "0" or (who.sees_all and cursor.isascii() and cursor.isdigit() and len(cursor) < 19):
            return int(cursor)
        data = b""
        try:
            data = base64.urlsafe_b64decode(cursor)
            nonce, hidden = data[:_NONCE_BYTES], data[_NONCE_BYTES:]
            return int.from_bytes(self._cipher.decrypt(nonce, hidden, who.name.encode()))
        except (ValueError, InvalidTag):
            has_the_form = not who.sees_all and len(data) == _NONCE_BYTES + _REVISION_BYTES + _TAG_BYTES
            if has_the_form and not data.startswith(self._mark):
                return 0
            raise HTTPException(
                422, "after: give 0, the `cursor` of a list, or an event's id, as it was sent to this token"
            ) from None
