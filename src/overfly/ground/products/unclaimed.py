"""Deletes what a station has put by of a failed job's product, once its owner has deleted that or it has expired.

The station asks, so one that was away for any time, or is back on an old disk, still finds out.
"""

from contextlib import suppress
from dataclasses import dataclass
from itertools import islice

from overfly.dtn.rations import Rations
from overfly.ground.network.calls import UNSURE, Calls
from overfly.ground.network.messages import MAX_ASKED, AskRemoved
from overfly.ground.records.registry import Registry
from overfly.ground.records.schema import HEAD, head_of
from overfly.model import codec
from overfly.model.errors import Unavailable, Unreadable
from overfly.model.identity import JobId
from overfly.model.inputs.decoding import UNDECODABLE
from overfly.model.jobs.job import Answer
from overfly.model.messaging.bundles import Piece
from overfly.model.ports import UNCLAIMED, Host, Records, next_turn, sleep
from overfly.model.timeouts import CALL_WALL_S, FROZEN_WALL_S, SILENT_WALL_S


@dataclass(eq=False)
class Unclaimed:
    _host: Host
    _calls: Calls
    _rations: Rations

    async def work(self) -> None:
        host = self._host
        while True:
            await sleep(host, FROZEN_WALL_S * host.speed)
            after = ""
            while rows := dict(islice(host.disk.labels(UNCLAIMED, after), MAX_ASKED)):
                await self._delete_removed(rows)
                await sleep(host, SILENT_WALL_S * host.speed)
                after = max(rows)

    async def _delete_removed(self, rows: dict[str, bytes]) -> None:
        disk, jobs = self._host.disk, dict[str, JobId]()
        for row, label in rows.items():
            with suppress(*UNDECODABLE):
                output = codec.decode(label, Piece).output
                jobs[row] = JobId(output.job, output.era)
        answer = await self._calls.ask_leader(CALL_WALL_S, AskRemoved, tuple(dict.fromkeys(jobs.values())))
        removed = codec.decode(answer.body, list[JobId]) if answer.body else []
        for row in (row for row, job in jobs.items() if job in removed):
            with suppress(Unreadable):
                self._rations.refund(len(disk.get(UNCLAIMED, row) or b""))
            disk.delete(UNCLAIMED, row)
            await next_turn(self._host)


async def removed_among(jobs: tuple[JobId, ...], records: Records, registry: Registry) -> Answer:
    """Return a control site's answer to `AskRemoved`."""
    try:
        horizon = head_of(await records.get(HEAD)).horizon
        found = await registry.records([job.key for job in jobs])
    except Unavailable:
        return UNSURE
    return Answer(200, body=codec.encode([it.job_id for it in found if it and horizon.has_removed(it)]))
