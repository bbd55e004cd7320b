"""What a control site keeps on its disk of a product that it has found in the object store."""

from collections.abc import Iterable

from overfly.model import codec
from overfly.model.jobs.job import Delivery

RECEIPTS = "receipts of the object store"
"""The bucket of a disk that has them, by job key."""


class Receipt(codec.Extensible, frozen=True):
    delivery: Delivery
    url: str
    owner: str
    digests: tuple[bytes, ...]
    """The SHA-256 of each part."""
    tags: tuple[str, ...]
    """What `ObjectStore.tag` said of each part."""


def receipted(labels: Iterable[tuple[str, bytes]]) -> dict[str, Delivery]:
    """Return by key the products of these rows of the bucket `RECEIPTS`."""
    return {key: codec.decode(label, Receipt).delivery for key, label in labels}
