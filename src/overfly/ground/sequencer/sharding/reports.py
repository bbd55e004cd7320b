"""Divides the nodes' reports among the shards by key, and answers those on jobs that are not under way."""

from collections.abc import Awaitable, Callable, Iterable
from functools import partial

from msgspec.structs import replace

from overfly.ground.network import messages as msg
from overfly.ground.records.strays import Strays
from overfly.ground.sequencer.fence import OrderFence
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.ground.site_parts import SiteParts
from overfly.ground.stream import messages as said
from overfly.ground.turns import Lookups
from overfly.ground.uplink import Uplinks
from overfly.model.messaging.messages import EndJobs, Report, Telemetry


class JobReports:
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
        self._fleet, self._registry, self._state, self._shards = site.fleet, site.registry, state, shards
        self._jobs, self._uplinks, self._fence, self._read = jobs, uplinks, fence, site.read
        self._strays = Strays(site.host, site.fleet.sites, site.registry.archive, is_being_submitted)
        self._lookups = Lookups()
        shards.hear(said.Returned, self._returned)

    def _returned(self, word: said.Returned) -> None:
        if isinstance(report := self._read(word.station, word.encoded), msg.StationReport):
            self._state.tell_of_stations()
            self.station_reported(report)

    def station_reported(self, report: msg.StationReport) -> None:
        if self._jobs.is_under_way(report.job):
            self._shards.of(report.job).send(report)
        else:
            self._look_up(report.station, partial(self._tell_station_if_ended, report.station, report))

    def reported(self, telemetry: Telemetry, changed: Iterable[str], strays: Iterable[str] = ()) -> None:
        """Pass on telemetry that has been checked, and that `FleetState` has taken in.

        It shows the nodes in `changed` to have gone down, come back or restarted. `strays` are the closed jobs that the
        node holds without a reservation.
        """
        node, unknown, under_way = telemetry.node, dict.fromkeys(strays), []
        for report in telemetry.reports:
            if self._jobs.is_under_way(report.job):
                under_way.append(report)
            elif self._fleet.is_station(node):
                self._look_up(node, partial(self._tell_station_if_ended, node, report))
            else:
                unknown[report.job] = None
        for owner, reports in self._shards.divide(under_way, lambda report: report.job).items():
            owner.send(said.Reported(replace(telemetry, reports=tuple(reports))))
        for other in changed:
            self._shards.send_all(said.NodeChanged(other))
        if untold := [
            key for key in unknown if not self._uplinks.end_is_on_its_way(node, key, telemetry.at_s)
        ]:
            self._look_up(node, partial(self._tell_satellite_if_ended, telemetry, untold))

    def _look_up(self, node: str, work: Callable[[], Awaitable[None]]) -> None:
        """Read the records for a node, unless too much is being read for it. It will then report the job again."""
        if node in self._fleet.sites or self._lookups.has_room(node):
            self._state.term.spawn(partial(self._lookups.counted, node, work))

    async def _tell_satellite_if_ended(self, telemetry: Telemetry, jobs: list[str]) -> None:
        """Tell a satellite which of `jobs` have ended, according to the replicated records.

        This leader's own list is not enough, because a newer leader may have admitted jobs that it does not know. Such
        a leader may also have written an end and not logged it, so the word goes only if there is none.
        """
        records = dict(zip(jobs, await self._registry.records(jobs), strict=True))
        known = filter(None, records.values())
        if ended := [self._registry.latest_of(record) for record in known if self._jobs.may_tell_end(record)]:
            self._fence.add(partial(self._uplinks.send, telemetry.node, EndJobs(tuple(ended))))
        for report in telemetry.reports:
            if report.job in records and records[report.job] is None:
                await self._strays.reported(report)

    async def _tell_station_if_ended(self, station: str, report: Report | msg.StationReport) -> None:
        if (record := await self._registry.record(report.job)) is None:
            await self._strays.reported(report)
        elif self._jobs.may_tell_end(record):
            era = self._registry.latest_of(record).era
            ended = msg.Ended(
                report.job, None if record.removed else record.delivery, record.status == "failed", era
            )
            self._fence.add(partial(self._uplinks.tell, station, ended))
