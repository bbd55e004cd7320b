"""What became of the jobs after a backup, as far as the lost fleet's disks and logs show it.

A product stays removed if the backup, or any of those disks or logs, shows that it was deleted or has expired.
A horizon covers no job of a later era, whose clock may have passed the same mission times again.
"""

from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from functools import reduce
from itertools import chain
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from overfly.backup.folder import PRODUCTS, Backup, product_name
from overfly.backup.kinship import Kinship, signs_of_job
from overfly.backup.later_events import read_logs
from overfly.backup.later_records import later_records
from overfly.backup.lost_folders import Leftovers
from overfly.backup.mention import Mention, news_in
from overfly.backup.stored import save_stored
from overfly.backup.survivors import Survivors
from overfly.ground.products.known_stores import filled_stores
from overfly.ground.records.carrying_over import bare_record, carried_over, is_own
from overfly.ground.records.schema import pack
from overfly.model.errors import InputError
from overfly.model.fleets.fleet import Fleet
from overfly.model.fleets.product_store import ProductStoreSettings
from overfly.model.identity import FIRST_ERA, Era, JobId
from overfly.model.jobs.expiry import DELETED, EXPIRED, Horizon
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Delivery, JobRecord


class Since:
    def __init__(self, backup: Backup, left: Leftovers, fleet: Fleet, data: Path) -> None:
        """Read all that is `left`. Each good product that the backup lacks is copied into the new folder `data`."""
        self._backup, self._data, self._restores_endings = backup, data, left.restores_endings
        self._saved = {record.key: record for record in backup.records()}
        self._deleted = {record.job_id: record.removed for record in self._saved.values() if record.removed}
        self._horizons = {backup.manifest.era: backup.manifest.horizon}
        self.tombstones = {record.key: record for record in self._saved.values() if record.removed}
        """The tombstones that have been read. One may be all that is left of its job."""
        self._removers: set[Path] = set()
        """The folders and logs that show a removal which the backup does not."""
        self._homes = left.homes_of_logs()
        with TemporaryDirectory(dir=data) as scratch:
            self._read(left, Survivors(left.nodes, Path(scratch)), fleet)

    def _read(self, left: Leftovers, disks: Survivors, fleet: Fleet) -> None:
        backup, data = self._backup, self._data
        recent = (job.history for job in backup.recent_jobs() if not job.history.record.ended)
        under_way = [Mention.of_record(backup.folder, history.record, pack(history)) for history in recent]
        logged, logged_s, names, deleted, horizons = read_logs(left.logs)
        for log, name in names:
            disks.kinship.note(self._homes[log], [("name", name)])
        taken_s = backup.manifest.mission_s
        (data / PRODUCTS).mkdir(mode=0o700)
        held = chain(disks.shelved.items(), disks.uploaded.items())
        shelved = [(at, key, its) for at, products in held for key, its in products.items()]
        only_products = (Mention(at, bare_record(JobId(key, its.era), taken_s)) for at, key, its in shelved)
        mentions = chain(disks.mentions(fleet), under_way, logged, only_products)
        self._news = news_in(self._noted(mentions, disks.kinship), self._saved, backup.manifest.era)
        self._note_removals(deleted, (*disks.horizons, *horizons))
        kin = disks.kinship.kin_of(backup, left.vouched)
        self._refuse_strangers(kin, {self._homes[log] for log, _ in names})
        self.later = later_records(backup, (it for it in disks.records if it.folder in kin))
        filled = (its for copy in self.later.copies for its in filled_stores(copy.records))
        self._stores: dict[str, ProductStoreSettings] = {}
        """The object stores that may have a product, by URL. The fleet file's table counts, and is asked first."""
        for store in filter(None, (fleet.settings.product_store, *filled, *disks.stores)):
            if left.restores_endings and store.url not in left.lost_stores:
                self._stores.setdefault(store.url, store)
        records = [mention.record for mentions in self._news.values() for mention in mentions]
        self._products: dict[JobId, list[Delivery]] = {}
        self._files: dict[str, str] = {}
        """The key of each product that was copied, by its file's name."""
        delivered = ((job.key, job.delivery) for job in (*records, *self._saved.values()) if job.delivery)
        jobs = [*records, *self._saved.values()]
        self._removed = {
            *self._deleted,
            *(job.job_id for job in jobs if self._horizon_of(job.era).has_removed(job)),
        }
        self.horizon = self._common_horizon(jobs)
        for key, delivery in chain(delivered, ((key, its) for _, key, its in shelved)):
            if JobId(key, delivery.era) in self._removed:
                continue
            if self._has(delivery) or self._copy(disks, key, delivery):
                self._products.setdefault(JobId(key, delivery.era), []).append(delivery)
        if left.restores_endings:
            self._refuse_unasked_stores(disks, left.lost_stores)
        self._files.update(disks.save_unclaimed(self._products.keys() | self._removed, data))
        self.keys = self._news.keys()
        """The keys whose jobs are to come from `jobs`, and not from the backup."""
        self.last_s = max(
            taken_s,
            logged_s,
            self._horizon_of(FIRST_ERA).products_s,
            *(copy.reached_s for copy in self.later.copies),
            *(job.ended_s or job.submitted_s for job in records),
        )
        """The latest mission time that the lost fleet is known to have reached."""
        self.eras = {backup.manifest.era, *disks.eras, *(job.era for job in records)}
        self.damaged, self.store_folders = sorted(disks.damaged), disks.owners
        self.under_way, self.admitted_later, self.ended_later = list[str](), list[str](), list[str]()
        self._taken: set[str] = set()

    def _noted(self, mentions: Iterable[Mention], kinship: Kinship) -> Iterator[Mention]:
        for mention in mentions:
            kinship.note(self._homes.get(mention.source, mention.source), signs_of_job(mention))
            if mention.record.removed:
                self.tombstones.setdefault(mention.record.key, mention.record)
                self._note_removals([(mention.source, mention.record.job_id)], ())
            else:
                yield mention

    def _note_removals(
        self, deleted: Iterable[tuple[Path, JobId]], horizons: Iterable[tuple[Path, Era, Horizon]]
    ) -> None:
        for source, job in deleted:
            if job not in self._deleted:
                self._deleted[job] = DELETED
                self._removers.add(source)
        for source, era, horizon in horizons:
            # The mission times of an earlier era may have passed again since.
            known = self._horizons.get(era, Horizon())
            if era >= self._backup.manifest.era and known.merged(horizon) != known:
                self._horizons[era] = known.merged(horizon)
                self._removers.add(source)

    def _horizon_of(self, era: Era) -> Horizon:
        """Return how far the jobs of an era have expired."""
        return reduce(Horizon.merged, (it for its, it in self._horizons.items() if its >= era), Horizon())

    def _common_horizon(self, jobs: Iterable[JobRecord]) -> Horizon:
        """Return the latest horizon that expires nothing which the jobs' own horizons spare.

        A product stays spared even if it is not restored, since a later restore may have its disk.
        """
        latest = self._horizon_of(FIRST_ERA)
        products_s, jobs_s, spared = latest.products_s, latest.jobs_s, set(latest.spared)
        for job in jobs:
            if job.key in (own := self._horizon_of(job.era)).spared:
                spared.add(job.key)
            if job.ended_s is not None and not own.has_passed_job(job):
                jobs_s = min(jobs_s, job.ended_s)
                products_s = products_s if own.has_passed(job) else min(products_s, job.ended_s)
        return replace(latest, products_s=products_s, jobs_s=jobs_s, spared=frozenset(spared))

    def _refuse_strangers(self, kin: set[Path], named: set[Path]) -> None:
        """Raise `InputError` if a folder would add to the backup, and is not known to be of its fleet.

        The logs in the folders `named` name their fleet. Others are of the fleet whose nodes' folders lie beside them.
        """
        nodes, homes = kin - set(self._homes.values()), set(self._homes.values())
        homes = {home for home in homes - named if any(node.is_relative_to(home) for node in nodes)}
        sources = {mention.source for mentions in self._news.values() for mention in mentions}
        folders = {self._homes.get(source, source) for source in sources | self._removers}
        if strangers := sorted(folders - kin - homes - {self._backup.folder}):
            raise InputError(
                f"{', '.join(map(str, strangers))}: would add jobs to the backup, but nothing shows that both are of "
                "one fleet, so nothing was restored. Leave out what is another fleet's. If you are sure that a folder "
                "is this fleet's, say so with --same-fleet FOLDER"
            )

    def _refuse_unasked_stores(self, disks: Survivors, lost: Collection[str]) -> None:
        """Raise `InputError` if a product that was not found was left to a store for which nothing gives the table."""
        for key, delivery in chain.from_iterable(products.items() for products in disks.uploaded.values()):
            url = min(disks.store_urls[delivery.sha256].difference(self._stores, lost), default=None)
            if url and JobId(key, delivery.era) not in self._removed and not self._has(delivery):
                raise InputError(
                    f"the product of {key!r} may be only in the object store {url}, so nothing was restored. "
                    "Give that store in the fleet file's [overfly.product_store], or copy its objects under their "
                    f"names into the store that is given there. If it is gone for good, give --lost-store {url}"
                )

    def jobs(self, now_s: float) -> Iterator[JobHistory]:
        """Yield each job that the backup does not show ended, as the new era has it, and note its key."""
        for key, mentions in self._news.items():
            history, saved = mentions[0].history, self._saved.get(key)
            record = history.record
            product = next(
                (its for its in self._products.get(record.job_id, ()) if is_own(its, history)), None
            )
            is_whole = self._has(record.delivery) if record.delivery else record.ended or product is not None
            is_whole |= record.ended and record.job_id in self._removed
            if is_whole and self._restores_endings:
                self.ended_later.append(key)
                yield carried_over(history, product, now_s)
                continue
            (self.under_way if saved and saved.era == record.era else self.admitted_later).append(key)
            sha256 = product.sha256 if product else max(mention.sha256 for mention in mentions)
            fate = (
                f"It was delivered later, with SHA-256 {sha256}"
                if sha256
                else "It may have been delivered later"
            )
            cause = f"the fleet was restored from a backup that was taken before this job ended. {fate}"
            reopened = replace(history, record=replace(record, status="accepted", delivery=None))
            yield carried_over(reopened, None, now_s, cause)

    def tombstone_of(self, record: JobRecord) -> JobRecord | None:
        """Return the tombstone of a restored job, if its product is removed and `horizon` does not say so."""
        has_expired = record.job_id in self._removed and not self.horizon.covers_product(record)
        removed = self._deleted.get(record.job_id, EXPIRED if has_expired else None)
        is_shown = record.delivery or (record.status == "failed" and removed == DELETED)
        return replace(record, removed=removed) if removed and is_shown else None

    def take_product(self, record: JobRecord) -> Path | None:
        """Return the file of a restored job's product, if the backup or a disk has it, and it has not been removed."""
        if (delivery := record.delivery) is None or record.job_id in self._removed:
            return None
        self._taken.add(name := product_name(delivery))
        return self._data / name if name in self._files else self._backup.product(delivery)

    def set_aside(self) -> dict[str, str]:
        """Delete the copies of the products that were taken. Return the key of each other one, by its file's name."""
        for name in self._taken & self._files.keys():
            (self._data / name).unlink()
        with suppress(OSError):
            (self._data / PRODUCTS).rmdir()
        return {name: key for name, key in self._files.items() if name not in self._taken}

    def _has(self, delivery: Delivery) -> bool:
        return product_name(delivery) in self._files or self._backup.product(delivery) is not None

    def _copy(self, disks: Survivors, key: str, delivery: Delivery) -> bool:
        path = self._data / product_name(delivery)
        is_good = disks.save_product(key, delivery, path) or save_stored(
            self._stores.values(), disks.owners, key, delivery, path
        )
        if is_good:
            self._files[product_name(delivery)] = key
        return is_good
