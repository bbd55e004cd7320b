"""Ends the jobs that have no controller, since an exception has kept the leader from taking them on.

The next leader would meet the same exception, so it must not end this one. And an error is no reason to delete data.
The satellites go on by the saved plan, which keeps what the ledger has taken of it, until its product is overdue. A
leader that can take the job on may come before that. Otherwise the job fails, and the stations keep its product.

Each node hears of the end when it next reports the job.
"""

from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from overfly.ground.bugs import Bug
from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.records.schema import LiveJob, pack
from overfly.ground.records.writer import Deposed, FencedWriter
from overfly.ground.repeats import end_event
from overfly.ground.sequencer.booking.committer import Committer
from overfly.ground.sequencer.booking.pass_schedule import PassSchedule
from overfly.ground.sequencer.sources import Sources
from overfly.ground.sequencer.stores.vacating import Vacating
from overfly.model.jobs.history import JobHistory
from overfly.model.jobs.job import Job, JobRecord
from overfly.model.jobs.plan import Reservations
from overfly.model.ports import Host, sleep


@dataclass(eq=False)
class Unfollowed:
    _host: Host
    _state: FleetState
    _writer: FencedWriter
    _committer: Committer
    _vacating: Vacating
    _passes: PassSchedule
    _sources: Sources

    async def end(self, record: JobRecord, live: LiveJob | None, bug: Bug) -> None:
        """See a job to its end. `live` is None if it could not be read."""
        key, policy = record.key, self._state.fleet.policy.repair
        overdue_s = min(record.expected_s + policy.overdue_s, record.due_s + policy.grace_s)
        if not record.ended:
            await self._sleep_until(overdue_s)
            record = replace(record, status="failed", reason=bug.reason, ended_s=self._host.now())
            history = JobHistory(record, live.job if live else Job(key, ()), (), (), ())
            unneeded = self._sources.unneeded_after(history.job)
            await self._writer.end(record, pack(history), record.due_s, delete=unneeded)
            self._sources.changed(record)
        self._host.log(end_event(record))
        await self._writer.mark_logged(key)
        await self._sleep_until(overdue_s)
        self._passes.forget(key)
        if live is None or not await self._vacate(record, live):
            await self._writer.close(Reservations(key))
            with suppress(Exception):  # The ledger may have only a part of the plan.
                self._committer.release([Reservations(key)])

    async def _sleep_until(self, time_s: float) -> None:
        await sleep(self._host, max(0.0, time_s - self._host.now()))

    async def _vacate(self, record: JobRecord, live: LiveJob) -> bool:
        """Close the job as any other, and return False if that meets the bug too."""
        try:
            await self._vacating.close(live, live.expires_s(record))
        except Deposed:
            raise
        except Exception:
            return False
        return True
