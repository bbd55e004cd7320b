"""How products lie in an object store. Nothing else knows that.

Each part is one object, in a folder that is named after its *owner*: one fleet, from its founding or its restore on.
Only the owner writes and deletes there, so fleets that share a prefix, and a fleet's restored copies, harm nothing of
each other's. A plain copy of a fleet has the same folder, which `bin.py` guards against.
The rest of an object's name follows from the job's record.

The store is believed in nothing. A product is there only if its objects match the checksum in the job's record.
"""

import hashlib
from collections.abc import Callable

from overfly.ground.products.parts import parts_of
from overfly.model.jobs.job import Delivery
from overfly.model.ports import ObjectStore

NO_OWNER = ""
"""Stands for the objects that were stored before they had owners. They lie directly under the prefix.

Several fleets may have stored the same one, so each copies it into its own folder, and none deletes it.
"""


def owner_of(fleet_id: str, restored_s: float | None) -> str:
    """Return the name of a fleet's folder in the store. `restored_s` is the Unix time of its restore, if it had one."""
    return hashlib.sha256(f"{fleet_id} {restored_s}".encode()).hexdigest()[:16]


def name_of(owner: str, key: str, delivery: Delivery, index: int) -> str:
    # Two jobs may have the same bytes, and each is deleted by itself. A key may have any characters.
    job = hashlib.sha256(f"{delivery.era}/{key}".encode()).hexdigest()[:32]
    return f"{owner}/{job}-{delivery.sha256}.{index}".removeprefix("/")


def notice_of(owner: str, key: str, delivery: Delivery) -> str:
    """Return the name of the object that says that a product is in the bin."""
    return f"{owner}/bin/{name_of(NO_OWNER, key, delivery, 0)}.json"


async def read_whole(
    store: ObjectStore, owner: str, key: str, delivery: Delivery, take: Callable[[bytes], object]
) -> bool:
    """Hand `take` each part of a product, and return whether they were all there and have matched its checksum.

    Raises `Unavailable` if the store does not say.
    """
    digest = hashlib.sha256()
    for index in parts_of(delivery):
        if (data := await store.get(name_of(owner, key, delivery, index))) is None:
            return False
        digest.update(data)
        take(data)
    return digest.hexdigest() == delivery.sha256
