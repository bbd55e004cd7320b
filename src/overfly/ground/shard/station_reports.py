"""Takes in the reports and the telemetry that stations send on a shard's own streams.

The shard keeps only telemetry, and a sound report on one of its jobs from a station that the leader hears. It returns
all else to the leader, as if the station had sent it there. The leader alone logs rejections, and reads the records of
ended jobs.
"""

from collections import defaultdict
from contextlib import suppress

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.network import messages as msg
from overfly.ground.network.border import vetted
from overfly.ground.network.clocks import tolerated_s
from overfly.ground.shard.runner import JobRunner
from overfly.ground.shard.telemetry_link import TelemetryLink
from overfly.ground.stream import messages as said
from overfly.model.codec import UnknownKind
from overfly.model.messaging.vetting import Implausible
from overfly.model.ports import Clock

_MOST_EARLY = 10_000
"""So many reports of one station may wait for a sequencer. The station repeats any others."""


class StationReports:
    def __init__(self, clock: Clock, state: FleetState, jobs: JobRunner, telemetry: TelemetryLink) -> None:
        self._clock, self._state, self._jobs, self._telemetry = clock, state, jobs, telemetry
        self._early = defaultdict[str, dict[str, msg.StationReport]](dict)
        """By station and job: the reports that have come before a sequencer has handed over all jobs."""

    def hear(self, station: str, encoded: bytes) -> None:
        if report := self.read(station, encoded):
            self.handle(report)

    def read(self, station: str, encoded: bytes) -> msg.StationReport | msg.Downlinked | None:
        now_s = self._clock.now()
        with suppress(Implausible, UnknownKind):
            report = vetted(self._state.fleet, station, encoded, now_s)
            if isinstance(report, msg.Downlinked):
                return report
            if isinstance(report, msg.StationReport) and report.at_s <= now_s + tolerated_s(self._clock):
                return report
        self._return(station, encoded)
        return None

    def handle(self, report: msg.StationReport | msg.Downlinked) -> None:
        if isinstance(report, msg.Downlinked):
            self._telemetry.open(report.body)
        elif not self._jobs.has_begun:
            if len(early := self._early[report.station]) < _MOST_EARLY:
                early[report.job] = report
        elif self._jobs.under_way(report.job) and self._state.membership.hears(report.station):
            self.take(report)
        else:
            self._return(report.station, msg.encode(report))

    def take(self, report: msg.StationReport) -> None:
        """Give a report that has been checked to its job."""
        if controller := self._jobs.under_way(report.job):
            self._jobs.handle(controller, controller.credence.of_station_report(report))

    def catch_up(self) -> None:
        """Handle the reports that came early. Call it once the jobs have begun."""
        for station in list(self._early):
            for report in self._early.pop(station).values():
                self.handle(report)

    def _return(self, station: str, encoded: bytes) -> None:
        if self._jobs.has_begun:
            self._jobs.link.send(said.Returned(station, encoded))
