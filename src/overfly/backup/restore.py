"""Makes a new fleet's folders from a backup.

A restore begins a new era. Beyond the backup, it knows only what the lost fleet's surviving disks and logs tell it, and
for the rest it assumes the worst:

- **Any job that was under way may have been delivered and fetched.** It is carried over as after an accepted loss: see
  `ground/records/carrying_over.py`. So is any job that was admitted after the backup. If such a job is of a later era
  than the backup, and has the key of one in it, it takes that one's place.
- **Any token may have been revoked.** None is restored unless the operator names it, and then as the latest records
  have it. The fleet's first token is replaced. So no client can resubmit a job that the backup lacks until the operator
  has told it what happened and given it a token.
- **The policy of expiry may have been changed.** Nothing more expires until the operator sets one again.
- **Any other permission may have been taken away,** unless most sites' records survive: see `records/families.py`.
- **Any node may hold commands or data of jobs that the backup does not know.** Every node starts on an empty disk,
  with new keys. A satellite is given only the fleet's versions: see `roster.py`.
- **Any cursor may have been handed out.** A cursor is a client's position in the stream of job changes. New cursors
  start from the Unix time in microseconds, which exceeds every old cursor, since no fleet makes a million writes a
  second. Leader terms start again from the beginning, which is safe because no node remembers an old term.

So every restored job has ended, and all of them go straight into the archive. Every good product comes along: to two
sites if its job is restored as delivered, and otherwise as a file for the operator.
"""

import sqlite3
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from itertools import chain
from pathlib import Path

from msgspec import Struct
from msgspec.structs import replace

from overfly.backup.folder import Backup, new_private_folder
from overfly.backup.lost_folders import Leftovers
from overfly.backup.roster import give_notice, restored_notice, restored_on
from overfly.backup.since import Since
from overfly.contacts.notices import take_restored
from overfly.ground.fleet.file_record import Start
from overfly.ground.network.membership import product_sites_in_order
from overfly.ground.products.parts import put_product
from overfly.ground.records.archive import ArchivedJob, Segment, append_segment, note_era
from overfly.ground.records.archiver import SEGMENT_JOBS
from overfly.ground.records.carrying_over import bare_history
from overfly.ground.records.schema import BACKED_UP, HEAD, Head, digest_key, encode, pack
from overfly.model.calls.audit_log import Act, appending, records_of
from overfly.model.calls.backup import SavedJob, TokenHash
from overfly.model.calls.endpoints import ENDPOINTS
from overfly.model.errors import InputError, OverflyError
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.fleet_file import load_fleet
from overfly.model.identity import Era, next_era
from overfly.model.inputs.fields import suggestion
from overfly.model.inventory import Damaged
from overfly.model.jobs.job import JobRecord
from overfly.runtime.cluster import credentials
from overfly.runtime.cluster.host import host_folders, prepare_restored_host
from overfly.runtime.etcd.copies import RECORDS_FOLDER, write_first_copy
from overfly.runtime.etcd.owner import OWNER, of_another_cluster, read_owner
from overfly.runtime.launch.up import prepare_restored
from overfly.runtime.node.disk import SqliteDisk
from overfly.security.tokens import initial_records


class Restored(Struct, frozen=True):
    """What a restore did."""

    mission_s: float
    """The earliest mission time at which the restored fleet's clock may start."""
    products: int
    under_way: tuple[str, ...]
    """The keys of the jobs that were under way when the backup was taken, and that the restore marked as failed."""
    admitted_later: tuple[str, ...]
    """The keys of the jobs that were admitted after the backup, and that the restore marked as failed."""
    ended_later: tuple[str, ...]
    """The keys of the jobs that ended after the backup, and are restored as the surviving disks have them."""
    set_aside: dict[str, str]
    """The good products that no restored job has: the key of each, by its file within the new folder."""
    damaged: tuple[str, ...]
    """The surviving folders of which something could not be read."""
    tokens_kept: tuple[str, ...]
    tokens_dropped: tuple[str, ...]
    hosts: tuple[str, ...] = ()
    """In a cluster, the hosts to which a restored folder must be copied."""
    is_current: bool = False
    """Whether the records of most control sites were read, so that no order or setting since the backup is lost."""
    paused: tuple[str, ...] = ()
    """The standing orders that were paused, because they may have been cancelled since."""
    has_dropped_destinations: bool = False
    """Whether the origins to which webhooks may post were left out, because some may have been forbidden since."""
    store_folders: tuple[str, ...] = ()
    """The folders in the object store that the surviving disks name as the lost fleet's."""


def restore_fleet(
    backup: Backup,
    fleet_path: Path,
    data: Path,
    keep_tokens: Collection[str],
    left: Leftovers,
) -> Restored:
    """Restore `backup` into the new folder `data`, from which `overfly up` can then start the fleet."""
    fleet = load_fleet(fleet_path)
    _check_fleet(backup, fleet, fleet_path)
    if own := backup.manifest.fleet_id:
        _refuse_other_fleets(left, {own})
    with _new_data_folder(data) as draft:
        since = Since(backup, left, fleet, draft)
        folders = prepare_restored(fleet_path, draft, since.last_s, own)
        sites = {site: folders.node(site) for site in fleet.sites}
        start = restored_on(since.later.carried().records, fleet, since.last_s)
        take_restored(restored_notice(fleet, start.records), folders.contacts, fleet)
        return _fill(backup, fleet, sites, since.last_s, keep_tokens, since, start)


def restore_cluster(
    backup: Backup,
    bundles_folder: Path,
    data: Path,
    keep_tokens: Collection[str],
    left: Leftovers,
    require_stopped: Callable[[], None] = lambda: None,
) -> Restored:
    """Restore `backup` for a cluster, into one folder under `data` for each host that runs a control site.

    The host bundles in `bundles_folder` are reissued with new keys and a new token. Every node then starts anew, so
    this is the one time at which the cluster file's `speed` and `starts` may differ from what the keys were issued for.
    `require_stopped` raises if the cluster of these bundles still runs.
    """
    bundle = credentials.HostBundle.open(bundles_folder, any_clock=True)
    if not (bundles_folder / ENDPOINTS).exists():
        raise InputError(
            f"--bundles: {bundles_folder} is a host's bundle; name the folder that `overfly cluster init` wrote"
        )
    _check_fleet(backup, bundle.fleet, bundles_folder)
    credentials.require_renewable(bundles_folder)
    require_stopped()
    now_s = bundle.cluster.mission_s(time.time())
    _refuse_other_fleets(left, {backup.manifest.fleet_id, bundle.id})
    hosts = {
        node: host.name for host in bundle.cluster.hosts for node in host.nodes if node in bundle.fleet.sites
    }
    with _new_data_folder(data) as draft:
        sites = {site: host_folders(draft / host).node(site) for site, host in hosts.items()}
        since = Since(backup, left, bundle.fleet, draft)
        if now_s < since.last_s:  # What has expired would then cover jobs that have yet to come.
            starts = datetime.now(UTC) - timedelta(seconds=since.last_s / bundle.cluster.speed)
            raise InputError(
                f"{bundles_folder / credentials.CLUSTER}: mission time would go back from "
                f"{since.last_s:.0f} s to {now_s:.0f} s; check this machine's clock. If this cluster was "
                f"made anew, write `starts = {starts.isoformat(timespec='seconds')}` in that file, and restore again"
            )
        start = restored_on(since.later.carried().records, bundle.fleet, now_s, bundle.cluster.stated_s)
        restored = _fill(backup, bundle.fleet, sites, now_s, keep_tokens, since, start)
        renewed = credentials.renew_for_restore(bundles_folder)
        issued = (file.parent for file in bundles_folder.glob(f"{credentials.HOSTS}/*/{credentials.CLUSTER}"))
        give_notice(issued, bundle.fleet, restored_notice(bundle.fleet, start.records))
        for host in set(hosts.values()):
            prepare_restored_host(draft / host, renewed, now_s)
    return replace(restored, hosts=tuple(dict.fromkeys(hosts.values())))


def _refuse_other_fleets(left: Leftovers, own: Collection[str]) -> None:
    """Raise `InputError` if a folder names a fleet other than `own`, since its jobs could displace the backup's."""
    for folder in left.nodes:
        if (named := read_owner(folder / OWNER)) and named not in own:
            if "" in own:  # The backup names no fleet, so it may be the bundles that are new.
                raise of_another_cluster(folder, named)
            raise InputError(
                f"{folder}: belongs to another fleet than the backup, so nothing was restored; leave it out"
            )


@contextmanager
def _new_data_folder(data: Path) -> Iterator[Path]:
    try:
        with new_private_folder(data) as draft:
            yield draft
    except (sqlite3.Error, Damaged) as error:
        raise OverflyError(
            f"{data}: could not be written ({error}), so nothing was restored; make room, or name another disk"
        ) from None


def _check_fleet(backup: Backup, fleet: Fleet, place: Path) -> None:
    """Raise `InputError` unless `fleet` has the backup's epoch, and gives none of its `ipn:` numbers out again.

    Its nodes may differ, since no plan is restored.
    """
    manifest = backup.manifest
    if fleet.epoch != manifest.epoch:
        raise InputError(
            f"{place}: has the epoch {fleet.epoch.isoformat()}, but the backup is of {manifest.fleet!r} with the "
            f"epoch {manifest.epoch.isoformat()}; give that fleet"
        )
    if manifest.numbering:
        manifest.numbering.after(fleet, place)


def _fill(
    backup: Backup,
    fleet: Fleet,
    folders: Mapping[str, Path],
    now_s: float,
    keep_tokens: Collection[str],
    since: Since,
    start: Start,
) -> Restored:
    """Write the backup's job archive, initial records and products into the control sites' `folders`.

    Every site gets the whole archive and the records. Each product goes to the sites at which it belongs.
    """
    kept, dropped = _choose_tokens(since.later.tokens, keep_tokens)
    carried = since.later.carried()
    sites = _Sites(fleet, {site: SqliteDisk(folder) for site, folder in folders.items()}, since)
    for jobs in chain(backup.segments(), _in_segments(backup.recent_jobs())):
        own_records = (job for job in jobs if not job.history.record.removed)
        sites.archive([job for job in own_records if job.history.record.key not in since.keys])
    first_cursor = max(time.time_ns() // 1000, sites.last_cursor + 1)
    later = [SavedJob(first_cursor + i, history) for i, history in enumerate(since.jobs(now_s))]
    for jobs in _in_segments(later):
        sites.archive(jobs)
    first_cursor += len(later)
    sites.tombstones += [record for key, record in since.tombstones.items() if key not in sites.keys]
    tombstones = [SavedJob(first_cursor + i, bare_history(it)) for i, it in enumerate(sites.tombstones)]
    for jobs in _in_segments(tombstones):
        sites.archive(jobs)

    head = Head(
        sites.segments, first_cursor + len(tombstones), next_era(since.eras, time.time()), since.horizon
    )
    records = {**start.records, HEAD: encode(head), **initial_records(kept), **sites.digests}
    records |= records_of(since.later.trail())
    records[BACKED_UP] = encode(backup.manifest.mission_s)
    for act in (*start.acts, _restoring(backup, now_s, kept, since)):
        records = appending(act, records)
    sites.close(head.era)
    for folder in folders.values():
        write_first_copy(folder / RECORDS_FOLDER, records)
    return Restored(
        now_s,
        sites.products,
        tuple(since.under_way),
        tuple(since.admitted_later),
        tuple(since.ended_later),
        since.set_aside(),
        tuple(map(str, since.damaged)),
        tuple(token.holder.name for token in kept),
        tuple(token.holder.name for token in dropped),
        is_current=since.later.is_current,
        paused=tuple(carried.paused),
        has_dropped_destinations=bool(carried.withheld),
        store_folders=tuple(since.store_folders),
    )


def _restoring(backup: Backup, now_s: float, kept: list[TokenHash], since: Since) -> Act:
    """Return what the audit trail is to say of a restore. It takes no token, so the trail cannot say who ran it."""
    manifest, names = backup.manifest, ", ".join(token.holder.name for token in kept)
    lost = "" if since.later.is_current else "later entries may be lost; "
    detail = (
        f"from the backup of {manifest.taken:%Y-%m-%d %H:%M:%S} UTC, at {manifest.mission_s:.0f} s; {lost}"
        f"jobs given up: {len(since.under_way) + len(since.admitted_later)}; tokens kept: {names or 'none'}"
    )
    return Act(now_s, "(overfly restore)", "restored", detail=detail)


def _choose_tokens(tokens: list[TokenHash], keep: Collection[str]) -> tuple[list[TokenHash], list[TokenHash]]:
    names = [token.holder.name for token in tokens]
    for name in keep:
        if name not in names:
            hint = suggestion(name, names) if names else "it has no tokens at all"
            raise InputError(
                f"--keep-token: by its latest records, the fleet has no token of {name!r}; {hint}"
            )
    return [t for t in tokens if t.holder.name in keep], [t for t in tokens if t.holder.name not in keep]


def _in_segments(jobs: Sequence[SavedJob]) -> Iterator[list[SavedJob]]:
    """Yield `jobs` in groups, one for each segment of the archive."""
    return (list(jobs[first : first + SEGMENT_JOBS]) for first in range(0, len(jobs), SEGMENT_JOBS))


class _Sites:
    """Writes the restored archive and products to the control sites' new disks."""

    def __init__(self, fleet: Fleet, disks: Mapping[str, SqliteDisk], since: Since) -> None:
        self._fleet, self._disks, self._since = fleet, disks, since
        self.segments = self.products = self.last_cursor = 0
        self.keys: set[str] = set()
        self.digests: dict[str, bytes] = {}
        self.tombstones: list[JobRecord] = []
        """Those of the jobs that have been archived. They are archived last."""

    def archive(self, jobs: list[SavedJob]) -> None:
        if not jobs:
            return
        for record in (job.history.record for job in jobs if not job.history.record.removed):
            self.keys.add(record.key)
            self._put_product(record)
            self.tombstones += filter(None, [self._since.tombstone_of(record)])
        filed = tuple(
            ArchivedJob(max(job.cursor, self.last_cursor), job.history.record, pack(job.history))
            for job in jobs
        )
        self.segments, self.last_cursor = self.segments + 1, filed[-1].revision
        segment = Segment(self.segments, filed)
        self.digests[digest_key(segment.number)] = segment.digest()
        for disk in self._disks.values():
            append_segment(disk, segment)

    def close(self, era: Era) -> None:
        for disk in self._disks.values():
            note_era(disk, era)
            disk.sync()
            disk.close()

    def _put_product(self, record: JobRecord) -> None:
        if record.delivery is None or (path := self._since.take_product(record)) is None:
            return
        for site in product_sites_in_order(
            record.key, self._fleet.sites, self._fleet.sites, record.delivery.sites
        )[: self._fleet.settings.product_copies]:
            with path.open("rb") as file:
                if not put_product(self._disks[site], record.key, record.delivery, file.read):
                    raise OverflyError(
                        f"{path}: changed while it was being restored, so nothing was restored"
                    )
        self.products += 1
