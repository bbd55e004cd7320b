"""What becomes of each value that format 1 or 2 stored. No I/O.

A step takes an old value as plain lists and dicts, and returns the new one likewise. The names of keys and buckets are
those of the old formats, and must not follow the rest of the code.
"""

import hashlib
from collections.abc import Callable, Mapping
from contextlib import suppress
from typing import Any

from overfly.ground.records.archive import GIVEN_UP, UNVOUCHED, Segment
from overfly.ground.records.schema import digest_key
from overfly.model import codec
from overfly.model.identity import FIRST_ERA
from overfly.model.inputs.decoding import UNDECODABLE

Step = Callable[[Any], object]

ERA_AFTER_LOSS = FIRST_ERA + 1
"""The era of a fleet that has accepted a loss. Its old jobs count as of the first, and keep their distinct attempts."""

_CRC_BYTES, _SHA256_BYTES = 4, 32
_NOT_ENCODED = ("leader", "history/", "vacating/")
"""The keys of the job records whose values are text or packed bytes. Those stay as they are."""


def is_current(data: bytes) -> bool:
    with suppress(*UNDECODABLE):
        return bool(codec.stamp_of(data))
    return False


def _same(old: Any) -> object:
    return old


def upgraded(data: bytes, step: Step = _same) -> bytes:
    """Return an encoded value in the current format. What is no old value either is left for its reader to refuse."""
    if is_current(data):
        return data
    try:
        old = codec.decode_bare(data, Any)
    except UNDECODABLE:
        return data
    return codec.encode(step(old))


# A node's disk


def _without_loss(old: Any) -> object:
    """A segment's summary and its index rows had the time of a loss, and then a digest, which format 1 lacked."""
    return *old[:2], old[3] if len(old) > 3 else b""


_LABELS: dict[str, Step] = {
    "pieces": _same,
    "unclaimed": _same,
    "bytes put by": _same,
    "products": _same,
    "products taken in": lambda _loss_s: FIRST_ERA,
    "segments": _without_loss,
    "segments set aside": _without_loss,
    "archived by key": _without_loss,
    "archived by place": _same,
}
"""The buckets whose labels are encoded values. An owner's bucket, "NAME for OWNER", goes by its name."""


def upgraded_label(
    bucket: str, key: str, label: bytes, label_of: Callable[[str, str], bytes | None]
) -> bytes | None:
    """Return a blob's label in the current format, or None if the blob is of no use.

    `label_of` reads another label of its disk, old or new.
    """
    if bucket == "parts":
        checksum, owner = label[:_CRC_BYTES], label[_CRC_BYTES:]
        if owner:
            return checksum + upgraded(owner, _owner)
        # In format 1, only a product's entry said what its parts belong to.
        if (entry := label_of("products", key.partition("/")[2])) is None:
            return None
        return checksum + codec.encode((codec.decode(upgraded(entry, _LABELS["products"]), Any), False))
    step = _LABELS.get(bucket.partition(" for ")[0])
    return upgraded(label, step) if step else label


def _owner(old: Any) -> object:
    """What follows a part's checksum was its product, with a further field."""
    is_unchecked = old.pop("is_unchecked", False)
    return _LABELS["products"](old), is_unchecked


def upgraded_segment(data: bytes) -> bytes:
    """Return a segment of the archive in the current format. One that fails its checksum must go on failing it."""
    checksum, body = data[:_SHA256_BYTES], data[_SHA256_BYTES:]
    if hashlib.sha256(body).digest() != checksum:
        return data
    body = upgraded(body, lambda old: old[:2])
    return hashlib.sha256(body).digest() + body


# The job records


def upgraded_records(records: Mapping[str, bytes]) -> dict[str, bytes]:
    """Return all the job records in the current format.

    Format 1 kept no digests. None is taken from the disk beside the records, since that may be another fleet's.
    """
    kept = (key for key in records if not key.startswith(("digest/", "taken-in/")))
    new = {key: _upgraded_entry(key, records[key]) for key in kept}
    head: Any = codec.decode(upgraded(records["job.archive"]), Any) if "job.archive" in records else {}
    for number in range(1, head.get("count", 0) + 1):
        loss_s = max(
            (float(began_s) for first, began_s in head.get("eras", ()) if first <= number), default=0.0
        )
        if any(first <= number <= last for first, last in head.get("given_up", ())):
            digest = GIVEN_UP
        elif not (digest := records.get(f"digest/{loss_s!r}/{number}", b"")):
            segment = Segment.verified(new.get(f"segment/{number}"))
            digest = segment.digest() if segment and segment.jobs else UNVOUCHED
        new[digest_key(number)] = digest
    return new


def _upgraded_entry(key: str, value: bytes) -> bytes:
    if key.startswith(_NOT_ENCODED):
        return value
    if key.startswith("segment/"):
        return upgraded_segment(value)
    return upgraded(value, {"learned": _learned, "job.archive": _head}.get(key, _same))


def _head(old: Any) -> object:
    era = FIRST_ERA if old.get("lost_s") is None else ERA_AFTER_LOSS
    return {"count": old.get("count", 0), "cursor_base": old.get("cursor_base", 0), "era": era}


def _learned(old: Any) -> object:
    """Format 1 did not note the fleet's figures to which its factors apply, so those are learned again."""
    return old if old.get("declared") else old | {"estimator": {}, "declared": {}}
