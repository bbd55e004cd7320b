"""Takes in the previews that come to a site, hands them to the sites that ask, and discards those that are gone.

A client is shown a preview only after a read of its job's record. So a preview is shelved, and logged as `previewed`,
only once such a read has succeeded here. The previews that wait for one share it.
"""

import math
from collections.abc import Collection
from contextlib import suppress
from itertools import islice

from overfly.dtn.proofs import is_genuine_preview
from overfly.ground.network import messages as msg
from overfly.ground.network.calls import Calls
from overfly.ground.previews.shelf import PreviewShelf
from overfly.ground.records.registry import Registry
from overfly.ground.records.schema import HEAD, head_of
from overfly.model import codec
from overfly.model.codec import known_fields
from overfly.model.errors import Unavailable
from overfly.model.events.data import Previewed
from overfly.model.future import spawn
from overfly.model.identity import JobId
from overfly.model.jobs.expiry import Horizon
from overfly.model.jobs.job import Answer, JobRecord
from overfly.model.jobs.plan import Output
from overfly.model.messaging.previews import Picture, Preview, check_preview
from overfly.model.messaging.vetting import Implausible, require
from overfly.model.ports import SiteHost, sleep
from overfly.model.timeouts import BEAT_WALL_S, FROZEN_WALL_S, POLL_WALL_S

WAITING_BYTES = 32_000_000
"""The most that waits for a read of the records."""


class PreviewKeeper:
    def __init__(self, host: SiteHost, calls: Calls, registry: Registry) -> None:
        self._host, self._calls, self._registry = host, calls, registry
        self.shelf = PreviewShelf()
        self.shelved_s = -math.inf
        """When the latest preview was shelved."""
        self._waiting = PreviewShelf(WAITING_BYTES)
        self._is_shelving = self._is_sweeping = False

    def handle(self, message: msg.KeepPreview | msg.ListPreviews | msg.FetchPreview) -> None:
        if isinstance(message, msg.KeepPreview):
            self._take_in(message.preview)
        elif isinstance(message, msg.ListPreviews):
            self._calls.reply(
                message, Answer(200, body=codec.encode(self.shelf.listed(message.job, message.step)))
            )
        else:
            picture = self.shelf.picture(message.job, message.step)
            self._calls.reply(message, Answer(200, body=codec.encode(picture)) if picture else Answer(404))

    async def are_gone(self, record: JobRecord) -> bool:
        """Return whether a job may have no previews any more."""
        return _are_gone(record, await self._horizon_for([record]))

    def _take_in(self, preview: Preview) -> None:
        try:
            check_preview(preview)
            require(is_genuine_preview(preview, self._host.maker_keys), "the signature is invalid")
        except Implausible as error:
            return self._host.reject("preview", "a relay", str(error))
        # Fields that this release does not know are neither signed nor counted, and so are not kept.
        output, picture = Output(**known_fields(preview.output)), Picture(**known_fields(preview.picture))
        self._waiting.add(Preview(output, preview.captured_s, picture))
        if not self._is_shelving:
            spawn(self._shelve_waiting())

    async def _shelve_waiting(self) -> None:
        host, self._is_shelving = self._host, True
        while jobs := list(islice(self._waiting.jobs, msg.MAX_ASKED)):
            frozen_s = host.frozen_s
            try:
                wanted = await self._wanted(jobs)
            except Unavailable:
                await sleep(host, BEAT_WALL_S * host.speed)
                continue
            if host.frozen_s > frozen_s:
                continue  # The products may have been deleted while this site was paused.
            for preview in [preview for job in jobs for preview in self._waiting.remove(job)]:
                if (output := preview.output).job_id in wanted and self.shelf.add(preview):
                    self.shelved_s = host.now()
                    host.log(Previewed(output.job, output.step, output.attempt))
            if not self._is_sweeping:
                spawn(self._sweep())
            await sleep(host, POLL_WALL_S * host.speed)
        self._is_shelving = False

    async def _sweep(self) -> None:
        """Give back the memory of the previews that are gone. No client has been shown them since they went."""
        host, self._is_sweeping = self._host, True
        while self.shelf.jobs:
            await sleep(host, FROZEN_WALL_S * host.speed)
            jobs = list(self.shelf.jobs)
            for first in range(0, len(jobs), msg.MAX_ASKED):
                some = jobs[first : first + msg.MAX_ASKED]
                with suppress(Unavailable):
                    for job in set(some) - await self._wanted(some):
                        self.shelf.remove(job)
                await sleep(host, BEAT_WALL_S * host.speed)
        self._is_sweeping = False

    async def _wanted(self, jobs: Collection[JobId]) -> set[JobId]:
        records = list(filter(None, await self._registry.records([job.key for job in jobs])))
        horizon = await self._horizon_for(records)
        return {record.job_id for record in records if not _are_gone(record, horizon)}

    async def _horizon_for(self, records: Collection[JobRecord]) -> Horizon:
        """Only a failed job's record does not show by itself that it has expired."""
        has_failed = any(record.status == "failed" for record in records)
        return head_of(await self._host.records.get(HEAD)).horizon if has_failed else Horizon()


def _are_gone(record: JobRecord, horizon: Horizon) -> bool:
    """Previews go with the product. A cancelled job has none that its owner could delete, so they go at once."""
    return record.status == "cancelled" or horizon.has_removed(record)
