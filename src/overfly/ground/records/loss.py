"""Begins a new era from what is left at the control sites, once an operator has accepted a loss of the job records.

This is a restore in place, from one era: that of the newest records that are left, or without any the latest that a
disk knows of. The disks of that era may be ahead of the records, and then add what they have archived since.

- **An archived job is as the archive says,** even if the records are from before it was archived.
- **A segment of the archive that no disk has is given up,** and counts as empty from then on.
- **Every other job is carried over** as in `carrying_over.py`, and so is one of which only the product is left.
- **What has expired stays so,** as far as any of those disks knows.
- **No permission stays that may have been taken away:** see `families.py`.
- **No disk is outvoted.** If one has jobs that this era leaves out, only an operator can tell which side is the
  fleet's own, and chooses by moving the other side's folders away.
"""

from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import reduce

from msgspec.structs import replace

from overfly.ground.records.archive import GIVEN_UP, UNVOUCHED, Segment, Summary, era_in, summaries_in
from overfly.ground.records.carrying_over import carried_over, entries_of, found_again, is_own, jobs_in
from overfly.ground.records.families import after_loss
from overfly.ground.records.reaper import horizon_in
from overfly.ground.records.schema import (
    DRAINING,
    HEAD,
    HISTORY,
    JOB,
    LIVE,
    SEGMENT,
    TOMBSTONE,
    UNLOGGED,
    Head,
    digest_key,
    digests_in,
)
from overfly.model import codec
from overfly.model.calls.audit_log import Act, appending
from overfly.model.calls.principal import FIRST_OPERATOR
from overfly.model.codec import Extensible
from overfly.model.errors import Refused, Unavailable
from overfly.model.fleets.fleet import Fleet
from overfly.model.identity import FIRST_ERA, Era, JobId, next_era
from overfly.model.jobs.expiry import Horizon
from overfly.model.jobs.job import Delivery
from overfly.model.jobs.receipt import RECEIPTS, receipted
from overfly.model.ports import PRODUCTS


class Remains(Extensible, frozen=True):
    """What one control site's disk knows about jobs, apart from the job records."""

    era: Era
    segments: dict[int, Summary]
    products: dict[str, Delivery]
    """Those on the disk, and those that it has left to the object store."""
    horizon: Horizon = Horizon()


def remains_in(labels: Callable[[str], Iterable[tuple[str, bytes]]]) -> Remains:
    """Read the remains from a disk. `labels` lists one of its buckets, as `Disk.labels` does."""
    products = receipted(labels(RECEIPTS))
    products |= {key: codec.decode(label, Delivery) for key, label in labels(PRODUCTS)}
    eras = [FIRST_ERA, *(product.era for product in products.values())]
    with suppress(Unavailable):  # One damaged row must not keep the fleet down.
        eras.append(era_in(labels))
    horizons: dict[Era, Horizon] = {}
    with suppress(Unavailable):
        horizons.update([horizon_in(labels)])
    return Remains(max(eras), summaries_in(labels), products, horizons.get(max(eras), Horizon()))


def records_after_loss(
    old: Mapping[str, bytes],
    home: str,
    sites: Mapping[str, Remains],
    fleet: Fleet,
    now_s: float,
    unix_s: float,
) -> dict[str, bytes]:
    """Return the records with which to go on, from the remains at every site and the newest records, which `home` has.

    Raises `Refused` if the sites' folders tell of different histories.
    """
    before = codec.decode(old[HEAD], Head) if HEAD in old else Head()
    chosen = _Chosen(old, before, home, sites)
    sealed = (Segment.verified(old[name]) for name in old if name.startswith(SEGMENT))
    held = {segment.number: segment.keys + segment.deleted for segment in sealed if segment} | chosen.keys
    archived, count = {key for keys in held.values() for key in keys}, max([before.count, *held])
    era = next_era([before.era, *(site.era for site in sites.values())], unix_s)

    gone = {kind + key for key in archived for kind in (JOB, LIVE, DRAINING, HISTORY, UNLOGGED)}
    records = {name: value for name, value in after_loss(old).records.items() if name not in gone}
    records[HEAD] = codec.encode(replace(before, count=count, era=era, horizon=chosen.horizon))
    records |= {digest_key(n): chosen.digests[n] if n in held else GIVEN_UP for n in range(1, count + 1)}
    for history in list(jobs_in(records, fleet)):
        if (
            not history.record.ended
        ):  # Its plan stays, so the next leader logs its end and tells its satellites.
            products = (site.products.get(history.record.key) for site in sites.values())
            own = next((product for product in products if is_own(product, history)), None)
            records |= entries_of(carried_over(history, own, now_s))
    for key, product in sorted(chosen.products.items()):
        if JOB + key not in records and TOMBSTONE + key not in records and key not in archived:
            records |= entries_of(found_again(JobId(key, product.era), product, now_s))
    detail = "every other token was revoked, and the latest entries before this one may be lost"
    return appending(Act(now_s, FIRST_OPERATOR.signature, "loss_accepted", detail=detail), records)


def records_without_witness(records: Mapping[str, bytes], now_s: float) -> dict[str, bytes]:
    """Return the records with which to go on once an operator has ended the wait for a witness. Nothing is given up."""
    detail = "nothing was given up, but no plain station had confirmed that the sites' disks were current"
    return appending(Act(now_s, FIRST_OPERATOR.signature, "loss_accepted", detail=detail), dict(records))


class _Chosen:
    """The archive and the products of the era from which the fleet goes on."""

    def __init__(self, old: Mapping[str, bytes], head: Head, home: str, sites: Mapping[str, Remains]) -> None:
        disks = {name: site for name, site in sites.items() if site.segments or site.products}
        self._era = head.era if old else max((site.era for site in disks.values()), default=FIRST_ERA)
        horizons = (site.horizon for site in disks.values() if site.era == self._era)
        self.horizon = reduce(Horizon.merged, horizons, head.horizon)
        self.digests = digests_in(entry for entry in old.items() if entry[1] != UNVOUCHED)
        self.keys: dict[int, tuple[str, ...]] = {}
        """The keys in each segment that has jobs or tombstones, if a disk has it."""
        on_disks = (pair for site in disks.values() for pair in site.products.items())
        self.products = dict(sorted(on_disks, key=lambda pair: pair[1].era))
        """The product of each key's latest job."""
        rivals = {
            name for name in sorted(disks, key=lambda name: -disks[name].era) if not self._take(disks[name])
        }
        known = {name.removeprefix(JOB) for name in old}.union(*self.keys.values())
        rivals.update(name for name, site in disks.items() if self._has_rival_product(site, known))
        if rivals:
            backers = {name for name, site in disks.items() if site.era == self._era} | (
                {home} if old else set()
            )
            eras = {name: sites[name].era for name in rivals}
            raise Refused(_dispute(eras, sorted(backers - rivals) or [f"{home}'s job records"], self._era))

    def _take(self, site: Remains) -> bool:
        """Add a disk's segments, and return True, unless it has any that this era leaves out."""
        own = {number: summary.digest for number, summary in site.segments.items()}
        digests = own | self.digests if site.era == self._era else self.digests
        with_jobs = {
            number: keys for number, its in site.segments.items() if (keys := its.keys + its.deleted)
        }
        if site.era > self._era or any(digests.get(number) != own[number] for number in with_jobs):
            return False
        self.digests, self.keys = digests, self.keys | with_jobs
        return True

    def _has_rival_product(self, site: Remains, known: set[str]) -> bool:
        """Return whether a disk would lose a key that no record settles, to a job that it cannot have known of."""
        return any(
            key not in known
            and own.sha256 != latest.sha256
            and (site.era < latest.era or own.era == latest.era)
            for key, own in site.products.items()
            for latest in [self.products[key]]
        )


def _dispute(rivals: Mapping[str, Era], backers: list[str], era: Era) -> str:
    """Return the reason for a refusal. `rivals` has the era of each site that departs from the chosen `era`."""
    ours, theirs = ", ".join(backers), ", ".join(sorted(rivals))
    older = ours if min(rivals.values()) > era else theirs if max(rivals.values()) < era else None
    advice = (
        f". If no folder is another fleet's or from before a restore, the side to move is that of {older}, since the "
        "other knows of a later loss"
    )
    return (
        f"the loss was not accepted, and nothing was changed: the folders of {theirs} would displace jobs in those of "
        f"{ours}, or be displaced. One side is another fleet's, or is from before a restore or an earlier accepted "
        "loss. Stop the sites of that side, move their folders aside, start them again, and run `overfly accept-loss` "
        "again. Keep those folders. If they are this fleet's own, from before an earlier loss, put them back once the "
        "fleet serves, one site at a time, since they may have the only copy of a product. Keep the folder that each "
        "replaces, and wait until `/readyz` answers 200 at every site before each, or newer products may be lost"
    ) + (advice if older else "")
