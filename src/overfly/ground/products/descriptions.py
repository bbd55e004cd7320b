"""Describes a product where it lies, so that its STAC item takes no job data across a line.

Every site's catalogue lists every product, and after a restore all of them list the whole archive at once. A
description has a few hundred bytes for each capture, and the part that it is read from may have hundreds of megabytes.
"""

from collections.abc import Callable

import msgspec

from overfly.ground.network.calls import UNSURE
from overfly.ground.products.parts import parts_of
from overfly.imaging.camera import window_of
from overfly.imaging.product import HEAD_BYTES, describe
from overfly.imaging.provenance import Provenance
from overfly.model.jobs.captures import MAX_CAPTURES, Capture
from overfly.model.jobs.job import Answer, Delivery

UNREADABLE = 409
"""The code for a product whose bytes are the right ones, and are no image and no set of detections."""
_KEPT = 32


class Description(msgspec.Struct, frozen=True):
    """All that a product's STAC item needs of its bytes."""

    shown: Provenance
    size_bytes: int

    @classmethod
    def of(cls, head: bytes, delivery: Delivery) -> "Description":
        """Read it from a product, or from the first parts of a large one."""
        return cls(describe(head), delivery.parts.size_bytes if delivery.parts else len(head))


def captures_in(head: bytes) -> tuple[Capture, ...]:
    """Return the captures that a product's first parts state, or none if they are too many or cannot be read.

    Its maker may have been taken over. Every site must come to the same answer, so only `MemoryError` is raised.
    """
    try:
        if len(shots := describe(head).shots) > MAX_CAPTURES:
            return ()
        stated = [(it.lat, it.lon, it.time_s, window_of(it).bbox if it.outline else None) for it in shots]
        return msgspec.convert(stated, tuple[Capture, ...])
    except MemoryError:
        raise
    except Exception:
        return ()


class Descriptions:
    """Answers with a `Description` in JSON as the body."""

    def __init__(self, read: Callable[[str, Delivery, int], bytes | None]) -> None:
        """`read` gives one part of a product from this station's disk."""
        self._read = read
        self._latest: dict[str, Answer] = {}
        """By the product's checksum. The sites ask within moments of each other, and so share one read."""

    def answer(self, key: str, delivery: Delivery) -> Answer:
        """Describe a product from this station's disk, or answer 404."""
        if known := self._latest.get(delivery.sha256):
            return known
        head = b""
        for index in parts_of(delivery):
            if (part := self._read(key, delivery, index)) is None:
                return Answer(404)
            if len(head := head + part) >= HEAD_BYTES:
                break
        return self.answer_from(head, delivery)

    def answer_from(self, head: bytes, delivery: Delivery) -> Answer:
        """Describe a product from its first parts. Its maker may have been taken over, so any error is caught."""
        try:
            answer = Answer(200, body=msgspec.json.encode(Description.of(head, delivery)))
        except MemoryError:
            return UNSURE
        except Exception as error:
            answer = Answer(
                UNREADABLE, reason=f"the product cannot be read ({error!r}); order it under a new key"
            )
        self._latest[delivery.sha256] = answer
        if len(self._latest) > _KEPT:
            del self._latest[next(iter(self._latest))]
        return answer
