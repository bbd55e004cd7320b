"""The records as a state machine: the same commits in the same order give the same records at every site.

A commit may expect keys to have certain revisions. Those conditions are checked here, in memory, and not by etcd. etcd
would check them against each member's own database file, which has no checksums, so one flipped bit could make the
members diverge for good. No I/O.
"""

import secrets
from bisect import bisect_left, insort
from collections.abc import Mapping, Sequence
from itertools import takewhile

from msgspec import Struct
from msgspec.structs import replace

from overfly.model import codec
from overfly.model.codec import Extensible
from overfly.model.ports import Entry, Prefixes, first_page
from overfly.runtime.etcd.checksums import checksum_of, verified, with_checksum
from overfly.runtime.etcd.lineage import Lineage, Mark

_MSGPACK_ARRAY = b"\xdd"


class _Commit(Extensible, frozen=True, array_like=True):
    nonce: bytes
    """Random bytes that make each commit's checksum unique, so that the checksum can identify the commit."""
    expect: dict[str, int]
    put: dict[str, bytes]
    delete: tuple[str, ...]


def encode_commit(expect: Mapping[str, int], put: Mapping[str, bytes], delete: Sequence[str]) -> bytes:
    commit = _Commit(secrets.token_bytes(16), dict(expect), dict(put), tuple(delete))
    return with_checksum(codec.encode(commit))


def twin_of(encoded: bytes) -> bytes | None:
    """Return a commit with the same effect, if only one of the two can ever hold.

    That is so if it writes a key whose revision it expects, since a key never gets a revision back.
    """
    commit = codec.decode(verified(encoded, "a commit to the job records"), _Commit)
    holds_once = any(commit.expect.get(key) for key in commit.put)
    return encode_commit(commit.expect, commit.put, commit.delete) if holds_once else None


class Progress(Extensible, frozen=True):
    """How far the records in memory have got in applying etcd's log of commits."""

    generation: int = 0
    applied: int = 1
    """etcd's revision of the last commit. It starts again with each generation's new etcd."""
    last: bytes = b""
    """The checksum of the last commit of this generation."""
    revision: int = 1
    """The revision that clients see. It counts the commits that wrote something, across generations."""
    lineage: Lineage = Lineage()

    @property
    def mark(self) -> Mark:
        return Mark(self.generation, self.revision)


class Snapshot(Struct, frozen=True):
    progress: Progress = Progress()
    entries: tuple[Entry, ...] = ()
    """The records, in order of revision."""

    def changed_to(self, records: Mapping[str, bytes], after: int) -> "Snapshot":
        """Return a snapshot of `records`. Each that is new or has changed gets a revision of its own, above `after`."""
        kept = {entry.key: entry for entry in self.entries if records.get(entry.key) == entry.value}
        revision, entries = max(after, self.progress.revision), list(kept.values())
        for key in (key for key in records if key not in kept):
            entries.append(Entry(key, records[key], revision := revision + 1))
        return Snapshot(Progress(revision=revision), tuple(entries))

    def encode(self) -> bytes:
        """Return the snapshot as MessagePack.

        Entries are encoded one at a time, so that a thread that calls this does not hold the GIL for long and stall the
        event loop.
        """
        count = _MSGPACK_ARRAY + len(self.entries).to_bytes(4)
        return b"".join(
            (b"\x92", codec.encode_bare(self.progress), count, *map(codec.encode_bare, self.entries))
        )

    @classmethod
    def decode(cls, encoded: memoryview) -> "Snapshot":
        return cls(*codec.decode_bare(encoded, tuple[Progress, tuple[Entry, ...]]))


class State:
    def __init__(self, snapshot: Snapshot) -> None:
        self.progress = snapshot.progress
        self._entries = {entry.key: entry for entry in snapshot.entries}
        """The records, in order of revision."""
        self._keys = sorted(self._entries)

    def snapshot(self) -> Snapshot:
        return Snapshot(self.progress, tuple(self._entries.values()))

    def apply(self, encoded: bytes) -> int | None:
        """Apply the log's next commit, and return the records' revision after it.

        If a key does not have the revision that the commit expects, write nothing and return None.
        """
        commit = codec.decode(verified(encoded, "a commit to the job records"), _Commit)
        holds = all(self._revision_of(key) == revision for key, revision in commit.expect.items())
        was = self.progress
        revision = was.revision + bool(holds and (commit.put or commit.delete))
        self.progress = replace(was, applied=was.applied + 1, last=checksum_of(encoded), revision=revision)
        if not holds:
            return None
        for key, value in commit.put.items():
            if self._entries.pop(key, None) is None:
                insort(self._keys, key)
            self._entries[key] = Entry(key, value, revision)
        for key in commit.delete:
            if self._entries.pop(key, None) is not None:
                del self._keys[bisect_left(self._keys, key)]
        return revision

    def get(self, key: str) -> Entry | None:
        return self._entries.get(key)

    def changed(self, prefix: Prefixes, since: int) -> list[Entry]:
        if not since:
            # The records keep a digest of each segment of the archive, which this need not go through.
            prefixes = [prefix] if isinstance(prefix, str) else sorted(prefix)
            return [entry for one in prefixes for entry in self._under(one)]
        newer = takewhile(lambda entry: entry.revision > since, reversed(self._entries.values()))
        return sorted((entry for entry in newer if entry.key.startswith(prefix)), key=lambda entry: entry.key)

    def scan(self, prefix: str, after: str, limit: int) -> list[Entry]:
        start = bisect_left(self._keys, max(prefix, after + "\0"))
        return first_page(
            self._entries[key] for key in self._keys[start : start + limit] if key.startswith(prefix)
        )

    def _under(self, prefix: str) -> list[Entry]:
        keys = map(self._keys.__getitem__, range(bisect_left(self._keys, prefix), len(self._keys)))
        return [self._entries[key] for key in takewhile(lambda key: key.startswith(prefix), keys)]

    def _revision_of(self, key: str) -> int:
        return entry.revision if (entry := self._entries.get(key)) else 0
