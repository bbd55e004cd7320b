"""Refuses a start on another fleet file before any node runs, by what the host's own sites have of the records.

The leader makes the same checks, but its refusal shows only as a fleet that does not serve.
"""

from collections.abc import Iterable
from contextlib import suppress
from operator import itemgetter
from pathlib import Path

from overfly.ground.products.known_stores import filled_stores
from overfly.ground.products.tenancy import FOLDERS
from overfly.ground.records.schema import LIVE
from overfly.model import codec
from overfly.model.errors import InputError, Unavailable
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.receipt import RECEIPTS, Receipt
from overfly.runtime.migrations.disks import read_labels
from overfly.runtime.migrations.records import read_copies


def newest_records(sites: Iterable[Path]) -> dict[str, bytes]:
    """Return the newest copy of the records in the folders of some sites. It may lag behind any that run."""
    copies = [(position, snapshot) for site in sites for position, snapshot, _ in read_copies(site)]
    return {one.key: one.value for one in max(copies, key=itemgetter(0))[1].entries} if copies else {}


def require_store_kept(fleet: Fleet, sites: Iterable[Path], place: Path) -> None:
    """Raise `InputError` if the file at `place` names no object store, though these sites know of products in one."""
    if fleet.settings.product_store is not None:
        return
    for site in (site for site in sites if _labels(site, FOLDERS)):
        receipts = (codec.decode(label, Receipt).url for _, label in _labels(site, RECEIPTS))
        if url := next(receipts, None) or next(
            (it.url for it in filled_stores(newest_records([site]))), None
        ):
            raise InputError(
                f"{place}: has no [overfly.product_store], but products may be only in {url}; put that table back. "
                "To go back to disks, take a backup, and restore it without the table"
            )


def _labels(site: Path, bucket: str) -> list[tuple[str, bytes]]:
    with suppress(Unavailable):
        return read_labels(site, bucket, may_skip=True)
    return []


def jobs_under_way(records: Iterable[str]) -> list[str]:
    return [key.removeprefix(LIVE) for key in records if key.startswith(LIVE)]
