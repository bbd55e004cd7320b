"""Answers the nodes' reports on jobs that are not under way.

A job that this leader has lately seen to its end is left to its shard. For any other, the records are read.
"""

from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from operator import attrgetter

from overfly.ground.network import messages as msg
from overfly.ground.records.strays import Strays
from overfly.ground.sequencer.fence import OrderFence
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.ground.site_parts import SiteParts
from overfly.ground.stream.messages import StillHeld
from overfly.ground.stream.telemetry import with_one_report
from overfly.ground.turns import Lookups
from overfly.ground.uplink import Uplinks
from overfly.model.messaging.messages import EndJobs, Report, Telemetry

_Encoded = Sequence[tuple[str, bytes]]


class EndedJobs:
    def __init__(
        self,
        site: SiteParts,
        state: FleetKeeper,
        shards: Shards,
        jobs: LiveJobs,
        uplinks: Uplinks,
        fence: OrderFence,
        is_being_submitted: Callable[[str], bool],
    ) -> None:
        self._fleet, self._registry, self._state = site.fleet, site.registry, state
        self._shards, self._jobs, self._uplinks, self._fence = shards, jobs, uplinks, fence
        self._strays = Strays(site.host, site.fleet.sites, site.registry.archive, is_being_submitted)
        self._lookups = Lookups()

    def held_by_station(self, station: str, report: Report | msg.StationReport) -> None:
        self._look_up(station, partial(self._tell_station_if_ended, station, report))

    def held_by_satellite(self, telemetry: Telemetry, strays: Iterable[str], reports: _Encoded) -> None:
        """`strays` are the closed jobs that the satellite holds without a reservation."""
        node, keys = telemetry.node, dict.fromkeys((*strays, *(key for key, _ in reports)))
        ends = {key: job for key in keys if (job := self._jobs.announced.get(key))}
        for owner, jobs in self._shards.divide(ends.values(), attrgetter("key")).items():
            owner.send(StillHeld(node, telemetry.at_s, tuple(jobs)))
        others = (key for key in keys if key not in ends)
        if untold := [
            key for key in others if not self._uplinks.end_is_on_its_way(node, key, telemetry.at_s)
        ]:
            self._look_up(node, partial(self._tell_satellite_if_ended, node, untold, reports))

    def _look_up(self, node: str, work: Callable[[], Awaitable[None]]) -> None:
        """Read the records for a node, unless too much is being read for it. It will then report the job again."""
        if node in self._fleet.sites or self._lookups.has_room(node):
            self._state.term.spawn(partial(self._lookups.counted, node, work))

    async def _tell_satellite_if_ended(self, satellite: str, jobs: list[str], reports: _Encoded) -> None:
        """Tell a satellite which of `jobs` have ended, according to the replicated records.

        This leader's own list is not enough, because a newer leader may have admitted jobs that it does not know. Such
        a leader may also have written an end and not logged it, so the word goes only if there is none.
        """
        records = dict(zip(jobs, await self._registry.records(jobs), strict=True))
        known = filter(None, records.values())
        if ended := [self._registry.latest_of(record) for record in known if self._jobs.may_tell_end(record)]:
            self._fence.add(partial(self._uplinks.send, satellite, EndJobs(tuple(ended))))
        for key, encoded in reports:
            if key in records and records[key] is None:
                await self._strays.reported(*with_one_report(encoded).reports)

    async def _tell_station_if_ended(self, station: str, report: Report | msg.StationReport) -> None:
        if (record := await self._registry.record(report.job)) is None:
            await self._strays.reported(report)
        elif self._jobs.may_tell_end(record):
            era = self._registry.latest_of(record).era
            ended = msg.Ended(
                report.job, None if record.removed else record.delivery, record.status == "failed", era
            )
            self._fence.add(partial(self._uplinks.tell, station, ended))
