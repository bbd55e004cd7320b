"""Keeps track of which jobs read which others' products, and keeps those products from being removed.

A source is *held* from before its first reader is planned until its last reader has ended. The records then have the
key `needed/KEY`, which stops a deletion and exempts the product from expiry: see `records/removals.py`. Any site may
remove a product, so a source's record is believed only if it was read after that key was written.

A source that is under way and held already costs a further reader neither a read nor a write. After that, each of its
new plans, its setbacks and its end cost one small message for each reader.

No exchange moves a source or a reader, since an exchange must make no job late. `needs.py` bounds all other moves.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from overfly.ground.products.store import ProductStore
from overfly.ground.records.registry import Registry
from overfly.ground.records.schema import HEAD, NEEDED, NEEDS, LiveJob, head_of, read_all
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.needs import Needs, Saved
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.ground.stream.messages import PlanStanding, WatchSources
from overfly.imaging.camera import is_on_tile
from overfly.imaging.extent import extent_deg_of
from overfly.model.calls.principal import POOL, Principal
from overfly.model.errors import InputError, Unavailable
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import CAPTURE, PRODUCT, Job, JobRecord, Step
from overfly.model.jobs.job_format import check_outline, check_outputs, kinds_of, rectified_tile
from overfly.model.jobs.refusals import BadInput, Obstacle, Refusal
from overfly.model.jobs.sources import FAILED_INPUT, NO_NEED, Need, NeedChanged, Source, SourcesChanged
from overfly.model.ports import Entry, Reads, SiteHost, sleep
from overfly.model.timeouts import BEAT_WALL_S, REST_WALL_S


@dataclass(slots=True)
class _Held:
    readers: dict[str, None] = field(default_factory=dict)
    is_written: bool = False
    record: JobRecord | None = None
    """The job's record, once it has ended."""
    blamed: set[str] = field(default_factory=set)
    set_back_s: float = 0


class Sources:
    def __init__(
        self,
        host: SiteHost,
        state: FleetKeeper,
        shards: Shards,
        registry: Registry,
        writer: FencedWriter,
        committer: Committer,
        saved: Mapping[str, Saved],
        products: ProductStore,
    ) -> None:
        self._host, self._state, self._shards, self._registry = host, state, shards, registry
        self._writer, self._committer, self._saved = writer, committer, saved
        self._products = products
        self._held: dict[str, _Held] = {}
        self._lack_plans: set[str] = set()
        """The jobs whose controllers say that their plans are broken."""
        self.needs = Needs(state, self._under_way, self._tell_need)
        shards.hear(WatchSources, self._watch)
        shards.hear(PlanStanding, self._note_standing)

    def is_tied(self, job: Job) -> bool:
        """Return whether a job reads another's product, or another reads its own."""
        return bool(job.product_steps) or job.key in self._held

    def needs_satellites(self, job: Job) -> bool:
        """Return whether a job has captures, or waits for a job that is under way."""
        return any(step.op == CAPTURE for step in job.steps) or any(map(self._under_way, job.source_keys))

    # Admission

    async def resolve(self, job: Job, who: Principal) -> Job | Refusal:
        """Return `job` with what its `product` steps stand for, or why `who` cannot have that. Nothing is held."""
        if job.sites and who.quota:
            return Refusal(BadInput("job: no quota counts the copies at further `sites`; remove that"))
        if not job.product_steps:
            return job
        records = await self._records(job.source_keys)
        # A source may end and be closed during any wait. Its entry is taken with its record, so that the two agree.
        lives = {key: self._saved[key].live for key in records if key in self._saved}
        if refusal := await self._refusal(job, who, records):
            return refusal
        if not all(record.ended or key in lives for key, record in records.items()):
            return Refusal(Obstacle.UNPLANNED_SOURCE)
        for record in records.values():
            if await self._is_out_of_reach(record):
                return Refusal(Obstacle.UNREACHABLE_SOURCE)
        try:
            steps = [
                await self._resolved(it, records[it.job], lives.get(it.job)) if it.op == PRODUCT else it
                for it in job.steps
            ]
            job = replace(job, steps=tuple(steps))
            check_outputs(job, self._state.fleet)
        except InputError as error:
            return Refusal(BadInput(str(error)))
        return job

    async def _is_out_of_reach(self, record: JobRecord) -> bool:
        """A third site or an object store may have a copy, so those are asked if the product's own sites are silent."""
        membership, delivery = self._state.membership, record.delivery
        if delivery is None or any(map(membership.hears, delivery.sites)):
            return False
        absence = await self._products.absence(record.key, delivery)
        return absence is not None and not membership.sites_hearing(absence.unreachable)

    async def hold(self, job: Job, who: Principal) -> Refusal | None:
        """Hold the sources of a job that `resolve` has passed, and then look at them again.

        Unless the job is then saved, the caller must `let_go`.
        """
        if not (keys := job.source_keys):
            return None
        self._add(job)
        held = {key: self._held[key] for key in keys}
        if unwritten := [key for key in keys if not held[key].is_written]:
            await self._writer.write_in_order(_keys_for(unwritten), ())
        # An exchange may have moved one just before.
        while not self._committer.unsaved.keys().isdisjoint(keys):
            if not self._state.term.is_open:
                raise Unavailable("this site leads no longer")
            await sleep(self._host, self._state.wall(REST_WALL_S))
        records = await self._records(keys)
        for key, record in records.items():
            held[key].is_written = True
            held[key].record = record if record.ended else held[key].record
        return await self._refusal(job, who, records)

    async def let_go(self, job: Job) -> None:
        if unneeded := self.unneeded_after(job):
            await self._writer.write_in_order({}, unneeded)

    def unneeded_after(self, job: Job) -> tuple[str, ...]:
        """Note that a job needs its sources no more. Return the keys that the next write in order must delete."""
        self.needs.forget(job)
        unneeded = []
        for key in (key for key in job.source_keys if key in self._held):
            self._held[key].readers.pop(job.key, None)
            if not self._held[key].readers:
                del self._held[key]
                self._committer.awaited.remove(key)
                unneeded.append(NEEDED + key)
        return tuple(unneeded)

    def _add(self, job: Job) -> None:
        for key in job.source_keys:
            self._held.setdefault(key, _Held()).readers[job.key] = None
            self._committer.awaited.add(key)
        self.needs.expect(job)

    async def _records(
        self, keys: Collection[str], at_hand: Callable[[str], object] | None = None
    ) -> dict[str, JobRecord]:
        """Return the records of those of these jobs that exist. Only one that has ended can have lost its product.

        Those are read that are not `at_hand`, which by default means under way. Others may end during a read.
        """
        at_hand, read = at_hand or self._under_way, dict[str, JobRecord | None]()
        while unread := [key for key in keys if key not in read and not at_hand(key)]:
            read |= zip(unread, await self._registry.records(unread), strict=True)
        ended = {key: it for key, it in read.items() if it and it.ended}
        return {key: it for key in keys if (it := ended.get(key) or self._record(key) or read.get(key))}

    def _under_way(self, key: str) -> Saved | None:
        job = self._saved.get(key)
        return job if job and not job.record.ended else None

    def _record(self, key: str) -> JobRecord | None:
        return self._saved[key].record if key in self._saved else self._held.get(key, _Held()).record

    async def _refusal(self, job: Job, who: Principal, records: Mapping[str, JobRecord]) -> Refusal | None:
        """A product that has outlived its time for one reader is not kept on for another."""
        has_ended = any(record.ended for record in records.values())
        horizon = head_of(await self._host.records.get(HEAD) if has_ended else None).horizon
        for step in job.product_steps:
            if (record := records.get(step.job)) is None or not who.may_merge(record):
                wrong = "is the key of no job of yours; submit that job first"
            elif record.ended and record.delivery is None:
                wrong = f"has no product, since it has ended as {record.status}"
            elif horizon.has_removed(record):
                wrong = "has had its product deleted, or that has expired; order it again under a new key"
            elif horizon.has_passed(record):
                wrong = "would have expired but for an earlier reader, and takes no other; order it again"
            else:
                continue
            return Refusal(BadInput(f"step {step.id!r}: {step.job!r} {wrong}"))
        return None

    async def _resolved(self, step: Step, record: JobRecord, live: LiveJob | None) -> Step:
        fleet, job = self._state.fleet, live.job if live else None
        if job is None:
            history = await self._registry.history(record.key)
            job = history.job if isinstance(history, JobHistory) and history.job.steps else None
        if step.outline:
            _check_outline(step, job)
        kind = kinds_of(job, fleet)[job.product] if job and fleet.has_plug_ins else None
        size_mb = record.delivery.size_mb if record.delivery else live.plan.tasks[-1].size_mb if live else 0
        extent_deg = extent_deg_of(job) if job else None
        captures = (it for it in job.steps if it.op == CAPTURE) if job and record.owner == POOL.owner else ()
        return replace(
            step,
            size_mb=size_mb,
            era=record.era,
            yields=kind or step.yields,
            extent_deg=extent_deg,
            captured_mb=sum((it.size_mb for it in captures), 0.0),
        )

    # While readers are under way

    async def of(self, job: Job) -> dict[str, Source]:
        """Return what a planner must know of a job's sources. Only those of a dry run are not known already."""
        records = await self._records(job.source_keys, self._record)
        return {key: self._source(key, records.get(key)) for key in job.source_keys}

    def changed(self, record: JobRecord) -> None:
        """Tell a job's readers that it has a new plan, or has ended."""
        self.needs.follow(record.key)
        if record.ended:
            self._lack_plans.discard(record.key)
        if held := self._held.get(record.key):
            held.record = record if record.ended else None
            if job := self._saved.get(record.key):
                held.blamed.update(_blamed(job.live))
            self._tell_readers(record.key)

    def set_back(self, key: str, about: Iterable[str], at_s: float) -> None:
        if held := self._held.get(key):
            held.blamed.update(about)
            held.set_back_s = at_s
            self._tell_readers(key)

    def _note_standing(self, word: PlanStanding) -> None:
        if self._under_way(word.key):
            (self._lack_plans.add if word.lacks_plan else self._lack_plans.discard)(word.key)
            self._tell_readers(word.key)

    def _tell_need(self, word: NeedChanged) -> None:
        if (owner := self._shards.of(word.key)).has_inherited:  # Otherwise it will hear at the `hand_over`.
            owner.send(word)

    def _tell_readers(self, key: str) -> None:
        for reader in list(self._held[key].readers) if key in self._held else ():
            self._tell(reader, [key])

    def _watch(self, word: WatchSources) -> None:
        if reader := self._under_way(word.key):
            self._tell(word.key, reader.live.job.source_keys)

    def _tell(self, reader: str, keys: Iterable[str]) -> None:
        if self._under_way(reader) and (sources := tuple(self._source(k) for k in keys if k in self._held)):
            self._shards.of(reader).send(SourcesChanged(reader, sources))

    def _source(self, key: str, record: JobRecord | None = None) -> Source:
        state, held, saved = self._state, self._held.get(key, _Held()), self._saved.get(key)
        blamed = held.blamed.union(_blamed(saved.live) if saved else ())
        source = Source(key, state.now_s, blamed=tuple(sorted(blamed)), set_back_s=held.set_back_s)
        if (record := record or self._record(key)) is None:
            return replace(source, no_product=f"{FAILED_INPUT}{key!r} was lost with the job records")
        if record.ended_s is None:
            # The sites must confirm the product, and the records must have it, before it can be taken.
            ready_s = record.expected_s + state.wall(BEAT_WALL_S)
            if saved is None:
                return replace(source, ready_s=ready_s, lacks_plan=True)
            latest, is_overdue = (
                saved.live.revisions[-1],
                state.now_s > ready_s + state.fleet.policy.stations.taking_s,
            )
            return replace(
                source,
                ready_s=ready_s,
                sites=saved.live.plan.sites,
                moved_for=latest.about if latest.cause == "outage" and held.set_back_s < latest.at_s else (),
                lacks_plan=is_overdue or key in self._lack_plans,
            )
        if record.delivery is None:
            return replace(source, no_product=_no_product(record))
        usual = state.membership.usual_sites(key, record.delivery.sites)
        sites = [site for site in usual if site in record.delivery.sites] or usual
        further = (site for site in record.delivery.sites if site not in sites)
        surely = [site for site in (*sites, *further) if state.has_run_since(site, record.ended_s)]
        return replace(source, ready_s=record.ended_s, sites=tuple(surely or sites), is_delivered=True)

    # A new term, or a new shard

    def hand_over(self, keys: Collection[str]) -> dict[str, Need]:
        """Return when those of a shard's jobs are needed that others read. It will say anew which lack a plan."""
        for key in sorted(self._lack_plans.intersection(keys)):
            self._note_standing(PlanStanding(key, lacks_plan=False))
        return {key: need for key in keys if (need := self.needs.of(key)) is not NO_NEED}

    async def recover(self, records: Reads, needs: Entry | None) -> None:
        """Hold the sources of the inherited jobs, and no others. `needs` is None if no job has ever had any."""
        for job in filter(None, map(self._under_way, self._saved)):
            self._add(job.live.job)
            self.needs.follow(job.record.key)
        if needs is None and not self._held:
            return
        written = {entry.key async for entry in read_all(records, NEEDED, 1000)}
        if missing := [key for key in self._held if NEEDED + key not in written]:
            await self._writer.write_in_order(_keys_for(missing), ())
        for key in sorted(key for key in written if key.removeprefix(NEEDED) not in self._held):
            await self._writer.write_in_order({}, (key,))
        for key, record in (await self._records(self._held)).items():
            self._held[key].is_written, self._held[key].record = True, record if record.ended else None


def _check_outline(step: Step, source: Job | None) -> None:
    if source is None or (tile := rectified_tile(source)) is None:
        raise InputError(
            f"step {step.id!r}: {step.job!r} does not just capture, mask and rectify one whole tile; remove `outline`"
        )
    try:
        check_outline(step.outline, tile.lat, tile.lon)
    except ValueError as error:
        raise InputError(f"step {step.id!r}: {error}") from None
    if not is_on_tile(replace(tile, outline=step.outline)):
        raise InputError(
            f"step {step.id!r}: `outline` reaches beyond the tile of {step.job!r}, and has none of its ground; "
            "draw it within that job's product"
        )


def _blamed(live: LiveJob) -> set[str]:
    return {node for revision in live.revisions if revision.cause != "outage" for node in revision.about}


def _keys_for(sources: Iterable[str]) -> dict[str, bytes]:
    return dict.fromkeys((NEEDS, *(NEEDED + key for key in sources)), b"")


def _no_product(record: JobRecord) -> str:
    """A long chain of readers all give the first failure, so that the reason does not grow."""
    if record.reason and record.reason.startswith(FAILED_INPUT):
        return record.reason
    return f"{FAILED_INPUT}{record.key!r} " + (
        f"failed: {record.reason}" if record.reason else "was cancelled"
    )
