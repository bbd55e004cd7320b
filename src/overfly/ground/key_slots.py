"""Says which shard a job belongs to. Its key falls into one of the *key slots* by a hash that never changes."""

import zlib

from overfly.model.policy import KEY_SLOTS


def slot_of(key: str) -> int:
    return zlib.crc32(key.encode()) % KEY_SLOTS


def shard_of(key: str, shards: int) -> int:
    """Return the number of the shard that owns a key, if there are so many."""
    return slot_of(key) % shards
