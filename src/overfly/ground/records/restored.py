"""How a restored fleet's first records reach the replicated store.

`overfly restore` writes only to the control sites' disks: the archive, the products, and the few *initial
records*, which are the archive's head, the planned outages and the tokens that were kept. Every site waits until
those are in the store before it answers a client. Whichever site is first commits them.

A site then deletes its copy. Otherwise a later loss of the store would put them back unasked, revoked tokens and all.
"""

from collections.abc import Mapping

from msgspec import msgpack

from overfly.ground.records.schema import HEAD, head_of
from overfly.model.errors import OverflyError, Unavailable
from overfly.model.ports import Disk, Entry, SiteHost, sleep

RETRY_WALL_S = 0.05
PER_COMMIT = 100
"""etcd takes 128 operations in one transaction."""

_SHELF, _KEY = "restored", "initial records"


def leave_initial_records(disk: Disk, records: Mapping[str, bytes]) -> None:
    assert HEAD in records
    disk.put(_SHELF, _KEY, msgpack.encode(records), b"")  # As a label, which the disk checks.
    disk.sync()


async def commit_initial_records(host: SiteHost) -> None:
    """Return once the store has the records that a restore left on this disk, or at once if there are none."""
    if (encoded := host.disk.label(_SHELF, _KEY)) is None:
        return
    records = msgpack.decode(encoded, type=dict[str, bytes])
    while (head := await _try_to_commit(host, records)) is None:
        await sleep(host, RETRY_WALL_S * host.speed)
    if head_of(head).cursor_base != head_of(Entry(HEAD, records[HEAD], 0)).cursor_base:
        raise OverflyError(
            f"{host.name} was restored from a backup, but the other sites have records from elsewhere; "
            "start all sites on the folders of one restore"
        )
    host.disk.delete(_SHELF, _KEY)
    host.disk.sync()


async def _try_to_commit(host: SiteHost, records: Mapping[str, bytes]) -> Entry | None:
    """Give the head that is then in the store. The head is written last, and no write lands after it."""
    ordered = sorted(records.items(), key=lambda record: record[0] == HEAD)
    try:
        for first in range(0, len(ordered), PER_COMMIT):
            await host.records.commit({HEAD: 0}, dict(ordered[first : first + PER_COMMIT]))
        return await host.records.get(HEAD)
    except Unavailable:
        return None
