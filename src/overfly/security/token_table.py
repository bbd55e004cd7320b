"""How the tokens lie in the records, and one site's mirror of them. No I/O.

    tokens      the head, which every change writes: a checksum of all slots
    tokens/N    a slot, which has one token, or a quota that has been changed, or nothing

A change writes only the slots that it is about. A slot is emptied and used again, and never deleted, so a mirror can
follow by reading what has been written since. The checksum tells it when that is not enough, as after an accepted loss.
"""

import hashlib
from collections.abc import Iterable, Mapping, Sequence
from functools import reduce
from itertools import chain, count
from operator import xor

from msgspec.structs import replace

from overfly.model import codec
from overfly.model.calls.principal import TOKENS, Principal, Quota
from overfly.model.calls.sessions import MARK_DIGITS
from overfly.model.ports import Entry

KEY = TOKENS


class Token(codec.Message, frozen=True):
    digest: bytes
    holder: Principal
    link_key: bytes = b""
    """It signs the token's links, and is in no backup."""


class ChangedQuota(codec.Message, frozen=True):
    """It holds for all tokens of an analyst or a team, in place of the quota with which they were made."""

    owner: str
    quota: Quota


Slot = Token | ChangedQuota
_decode = codec.decoder(Slot | None)
_decode_head = codec.decoder(int)


def _checksum_of(key: str, value: bytes) -> int:
    return int.from_bytes(hashlib.sha256(key.encode() + value).digest()[:8])


class TokenTable:
    def __init__(self, entries: Sequence[Entry] = ()) -> None:
        self.head: Entry | None = None
        self.by_mark: dict[str, Token] = {}
        self.by_name: dict[str, Token] = {}
        self.by_owner: dict[str, dict[str, Token]] = {}
        self._quotas: dict[str, ChangedQuota] = {}
        self._slots: dict[str, Slot | None] = {}
        self._checksums: dict[str, int] = {}
        self._keys: dict[Slot, str] = {}
        self._free = set[str]()
        self._checksum = 0
        self._take_in(entries)

    def find(self, digest: bytes) -> Principal | None:
        token = self.by_mark.get(digest.hex()[:MARK_DIGITS])
        return self.holder_of(token) if token and token.digest == digest else None

    def holder_of(self, token: Token) -> Principal:
        changed = self._quotas.get(token.holder.owner)
        return replace(token.holder, quota=changed.quota) if changed else token.holder

    def member_of(self, owner: str) -> Principal | None:
        """Return any one holder whose jobs belong to `owner`."""
        return next(map(self.holder_of, self.by_owner.get(owner, {}).values()), None)

    def quotas_of(self, holder: Principal) -> list[Slot]:
        """Return the slot with the changed quota of a holder's team or own name, if there is one."""
        return [self._quotas[holder.owner]] if holder.owner in self._quotas else []

    def follow(self, entries: Sequence[Entry]) -> bool:
        """Take in what has been written since `head`. Return False, and change nothing, if that is not all it takes."""
        values = {entry.key: entry.value for entry in entries}
        if is_enough := KEY in values and _decode_head(values.pop(KEY)) == self._checksum_with(values):
            self._take_in(entries)
        return is_enough

    def records_for(self, removed: Sequence[Slot] = (), added: Iterable[Slot] = ()) -> dict[str, bytes]:
        """Return what to put in the records for a change. The commit must expect the revision of `head`."""
        slots: dict[str, Slot | None] = {self._keys[slot]: None for slot in removed if slot in self._keys}
        free = chain(list(slots), self._free, (f"{KEY}/{number}" for number in count(len(self._slots))))
        slots.update(zip(free, added, strict=False))
        put = {key: codec.encode(slot) for key, slot in slots.items()}
        return put | {KEY: codec.encode(self._checksum_with(put))}

    def _checksum_with(self, slots: Mapping[str, bytes]) -> int:
        changes = (self._checksums.get(key, 0) ^ _checksum_of(key, value) for key, value in slots.items())
        return reduce(xor, changes, self._checksum)

    def _take_in(self, entries: Sequence[Entry]) -> None:
        slots = {entry.key: entry.value for entry in entries if entry.key != KEY}
        self._checksum = self._checksum_with(slots)
        for gone in filter(None, map(self._slots.get, slots)):
            self._forget(gone)
        for key, value in slots.items():
            self._slots[key], self._checksums[key] = (slot := _decode(value)), _checksum_of(key, value)
            if slot is None:
                self._free.add(key)
            else:
                self._free.discard(key)
                self._keys[slot] = key
                self._learn(slot)
        self.head = next((entry for entry in entries if entry.key == KEY), None)

    def _learn(self, slot: Slot) -> None:
        if isinstance(slot, ChangedQuota):
            self._quotas[slot.owner] = slot
        else:
            self.by_mark[slot.digest.hex()[:MARK_DIGITS]] = self.by_name[slot.holder.name] = slot
            self.by_owner.setdefault(slot.holder.owner, {})[slot.holder.name] = slot

    def _forget(self, slot: Slot) -> None:
        self._keys.pop(slot, None)
        if isinstance(slot, ChangedQuota):
            del self._quotas[slot.owner]
        else:
            self.by_mark.pop(slot.digest.hex()[:MARK_DIGITS], None)
            del self.by_name[slot.holder.name]
            del self.by_owner[owner := slot.holder.owner][slot.holder.name]
            if not self.by_owner[owner]:
                del self.by_owner[owner]
