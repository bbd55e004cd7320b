"""How the parts of delivered products lie on a disk. Nothing else knows that.

A product is stored, sent and mended part by part, and is never read all at once. A large one has a part for each piece
that came down, and a small one has one part. A read of a part gives its bytes, or says why not: see `Fault`.

A product's *entry* says that it has been whole on this disk, so it is written last. Each part has a row whose label has
the part's CRC and names its product, so the parts of a copy that was cut short or has lost its entry are still of use.
A small product needs only one row: its part lies in the entry, and is held against the product's own checksum.

A part that a repair brings may have been made up by any station. It is *unchecked* until the whole copy has matched the
product's checksum. Its own label says so, since a salvage may lose any other row.
"""

import hashlib
from collections.abc import Callable, Iterable
from enum import Enum, auto
from itertools import islice
from typing import NamedTuple, Protocol

import google_crc32c

from overfly.model import codec
from overfly.model.errors import Unreadable
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.plan import Output
from overfly.model.ports import PARTS, PRODUCTS, Disk

_CRC_BYTES = 4


class Fault(Enum):
    """Why a read of a part gives no bytes."""

    ABSENT = auto()
    """The disk has no such part. It may have one of another product of the same key."""
    CORRUPT = auto()
    """The bytes do not match the checksum that was stored with them."""
    UNREADABLE = auto()
    """The device gives an error, which may pass."""


class Rows(Protocol):
    """What it takes to read parts. The folder of a node that has stopped will do as well as a `Disk`."""

    def label(self, bucket: str, key: str) -> bytes | None: ...

    def get(self, bucket: str, key: str) -> bytes | None: ...


class Label(NamedTuple):
    crc32c: int
    """It is 0 for a part that lies in its product's entry."""
    is_unchecked: bool


class Whereabouts(NamedTuple):
    """Where the parts of a product can be read."""

    key: str
    delivery: Delivery
    holders: tuple[str, ...] = ()
    """The other sites that may have them, in order of preference. There are none if this site's own disk has them."""


class _Owner(codec.Extensible, frozen=True, array_like=True):
    """What the label of a part has after its CRC."""

    product: Delivery
    is_unchecked: bool


def output_of(key: str, delivery: Delivery) -> Output:
    return Output(key, delivery.step, delivery.attempts[delivery.step], delivery.era)


def parts_of(delivery: Delivery) -> range:
    return range(delivery.part_count)


def is_same(one: Delivery, other: Delivery) -> bool:
    return (one.sha256, one.parts) == (other.sha256, other.parts)


def may_be_part(data: bytes, delivery: Delivery) -> bool:
    """Return False for bytes that are sure to be no part of the product. One of several parts tells nothing alone."""
    return delivery.parts is not None or hashlib.sha256(data).hexdigest() == delivery.sha256


def place_of(key: str, delivery: Delivery, index: int) -> tuple[str, str]:
    """Return the bucket and the name of a part's row."""
    return (PARTS, f"{index}/{key}") if delivery.parts else (PRODUCTS, key)


def entry_of(disk: Rows, key: str) -> Delivery | None:
    label = disk.label(PRODUCTS, key)
    return None if label is None else codec.decode(label, Delivery)


def entries_after(disk: Disk, key: str, most: int) -> dict[str, Delivery]:
    return {key: codec.decode(label, Delivery) for key, label in islice(disk.labels(PRODUCTS, key), most)}


def parts_after(disk: Disk, name: str, most: int) -> dict[str, tuple[str, Delivery]]:
    """Return the key and the product of some parts that have rows of their own, by the rows' names."""
    return {name: _owner_of(name, label) for name, label in islice(disk.labels(PARTS, name), most)}


def _owner_of(name: str, label: bytes) -> tuple[str, Delivery]:
    return name.partition("/")[2], codec.decode(label[_CRC_BYTES:], _Owner).product


def products_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> dict[str, Delivery]:
    """Return the product of each key of which a disk has the entry or any part. `labels` lists a bucket."""
    products = {key: codec.decode(label, Delivery) for key, label in labels(PRODUCTS)}
    for name, label in labels(PARTS):
        products.setdefault(*_owner_of(name, label))
    return products


def label_of(disk: Rows, key: str, delivery: Delivery, index: int) -> Label | None:
    """Return what the label of a part says, or None if the part is absent."""
    if (label := disk.label(*place_of(key, delivery, index))) is None or index not in parts_of(delivery):
        return None
    if delivery.parts is None:
        return Label(0, is_unchecked=False) if is_same(codec.decode(label, Delivery), delivery) else None
    owner = codec.decode(label[_CRC_BYTES:], _Owner)
    return (
        Label(int.from_bytes(label[:_CRC_BYTES]), owner.is_unchecked)
        if is_same(owner.product, delivery)
        else None
    )


def is_checked(disk: Rows, key: str, delivery: Delivery, index: int) -> bool:
    """Return whether a part has been on the disk since the whole copy last matched its checksum."""
    entry, label = entry_of(disk, key), label_of(disk, key, delivery, index)
    return bool(entry and is_same(entry, delivery) and label and not label.is_unchecked)


def read_part(disk: Rows, key: str, delivery: Delivery, index: int) -> bytes | Fault:
    """Return the bytes of a part, if they match the checksum that was stored with them."""
    if (label := label_of(disk, key, delivery, index)) is None:
        return Fault.ABSENT
    try:
        data = disk.get(*place_of(key, delivery, index)) or b""
    except Unreadable:
        return Fault.UNREADABLE
    is_good = google_crc32c.value(data) == label.crc32c if delivery.parts else may_be_part(data, delivery)
    return data if is_good else Fault.CORRUPT


def encoded(label: Label, delivery: Delivery) -> bytes:
    """Return a label as it is stored with a part of `delivery`."""
    if delivery.parts is None:
        return codec.encode(delivery)
    return label.crc32c.to_bytes(_CRC_BYTES) + codec.encode(_Owner(delivery, label.is_unchecked))


def write_part(disk: Disk, key: str, delivery: Delivery, index: int, data: bytes) -> None:
    """Write an unchecked part, in place of any that was there. `may_be_part` must hold for its bytes."""
    label = Label(google_crc32c.value(data), is_unchecked=True)
    disk.put(*place_of(key, delivery, index), encoded(label, delivery), data)


def write_entry(disk: Disk, key: str, delivery: Delivery) -> None:
    """Note that all the parts of a product are on the disk, and have matched its checksum."""
    if disk.label(PRODUCTS, key) is None:
        disk.put(PRODUCTS, key, codec.encode(delivery), b"")
    for index in parts_of(delivery):
        if (label := label_of(disk, key, delivery, index)) and label.is_unchecked:
            disk.relabel(*place_of(key, delivery, index), encoded(Label(label.crc32c, False), delivery))


def put_product(disk: Disk, key: str, delivery: Delivery, read: Callable[[int], bytes]) -> bool:
    """Restore a product from a file to `disk`, and return whether it matched its checksum.

    `read` is the open file's `read` method.
    """
    digest, parts = hashlib.sha256(), delivery.parts
    for index in parts_of(delivery):
        digest.update(data := read(parts.start_byte(index + 1) - parts.start_byte(index) if parts else -1))
        if index == delivery.part_count - 1:
            if digest.hexdigest() != delivery.sha256:
                return False
            disk.delete(PRODUCTS, key)
        write_part(disk, key, delivery, index, data)
    write_entry(disk, key, delivery)
    return True
