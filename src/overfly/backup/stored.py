"""Reads a lost fleet's products from its object store, and changes nothing there.

A restored fleet has objects of its own, so it takes along a copy of each product that is only among the lost fleet's.
"""

import asyncio
import os
from collections.abc import Iterable
from functools import partial
from pathlib import Path

from overfly.aio.bridge import awaited
from overfly.ground.products.objects import NO_OWNER, read_whole
from overfly.model.errors import InputError, Unavailable
from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.model.future import spawn
from overfly.model.jobs.job import Delivery


def save_stored(
    stores: Iterable[ProductStoreSettings], owners: Iterable[str], key: str, delivery: Delivery, path: Path
) -> bool:
    """Write a product to the file `path`, and return True, if one of the stores has it intact.

    Raise `InputError` if none has, and one has not answered.
    """
    errors = []
    for settings in stores:
        try:
            if _save_from(settings, owners, key, delivery, path):
                return True
        except InputError as error:
            errors.append(error)
    if errors:
        raise errors[0]
    return False


def _save_from(
    settings: ProductStoreSettings, owners: Iterable[str], key: str, delivery: Delivery, path: Path
) -> bool:
    from overfly.runtime.node.object_store import S3ObjectStore  # its threads do not survive a fork

    async def save() -> bool:
        for owner in (*owners, NO_OWNER):
            with open(path, "wb", opener=partial(os.open, mode=0o600)) as file:
                if await read_whole(S3ObjectStore(settings), owner, key, delivery, file.write):
                    file.flush()
                    os.fsync(file.fileno())
                    return True
        path.unlink()
        return False

    async def outcome() -> bool | Exception:
        try:
            return await save()
        except (Unavailable, OSError) as error:
            return error

    async def wait() -> bool | Exception:
        return await awaited(spawn(outcome()))

    if isinstance(found := asyncio.run(wait()), Exception):
        raise InputError(
            f"the product of {key!r} may be only in the object store, and cannot be copied from there: {found}. "
            f"Nothing was restored; restore again where the store answers and {settings.keys_file} has its keys. "
            f"If that store is gone for good, give --lost-store {settings.url}"
        )
    return found
