"""Takes in the nodes' telemetry and the stations' reports, and passes each report on to the shard of its job.

A satellite's telemetry comes in a batch from its link shard, unless its station has no stream to that.

A shard hears of each change before the reports that came with it. A report may start a repair, which must know the
failed nodes.
"""

import math
from collections.abc import Iterable

from overfly.dtn.signatures import Signer
from overfly.ground.network import messages as msg
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import LiveJobs
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.ground.sequencer.telemetry.ended_jobs import EndedJobs
from overfly.ground.sequencer.telemetry.read_telemetry import ReadTelemetry
from overfly.ground.sequencer.telemetry.watch import FleetWatch
from overfly.ground.site_parts import SiteParts
from overfly.ground.stream import messages as said
from overfly.ground.stream.telemetry import Divided, check_downlinked, with_one_report
from overfly.model.messaging.vetting import Implausible

Received = msg.Downlinked | msg.StationTelemetry | msg.StationReport


class Reception:
    def __init__(
        self,
        site: SiteParts,
        state: FleetKeeper,
        shards: Shards,
        jobs: LiveJobs,
        signer: Signer,
        read: ReadTelemetry,
        watch: FleetWatch,
        ended: EndedJobs,
    ) -> None:
        self._host, self._vetted, self._state, self._shards = site.host, site.read, state, shards
        self._jobs, self._signer, self._read, self._watch, self._ended = jobs, signer, read, watch, ended
        self.telemetry_s = -math.inf
        """When any satellite's telemetry last came."""
        shards.hear(said.Returned, self._returned)
        shards.hear(said.TelemetryBatch, self._take_batch)

    def hear(self, message: Received) -> None:
        match message:
            case msg.Downlinked():
                self._open(message.body)
            case msg.StationTelemetry():
                self._take_from_station(Divided.of(message.telemetry))
            case msg.StationReport():
                return self.station_reported(message)
        self._shards.end_batch()

    def station_reported(self, report: msg.StationReport) -> None:
        self._state.tell_of_stations()
        if self._jobs.is_under_way(report.job):
            self._shards.of(report.job).send(report)
        else:
            self._ended.held_by_station(report.station, report)

    def _returned(self, word: said.Returned) -> None:
        if isinstance(message := self._vetted(word.station, word.encoded), Received):
            self.hear(message)

    def _take_batch(self, batch: said.TelemetryBatch) -> None:
        self._state.handed_over.add(batch.sound, self._shards.opened_s, self._take_verified)
        for body in batch.doubtful:
            self._open(body)
        self._shards.end_batch()

    def _take_verified(self, verified: said.Verified) -> None:
        telemetry, state = verified.divided.telemetry, self._state
        is_wanted = state.term.is_open and not state.fleet.has_retired(telemetry.node, state.now_s)
        if is_wanted and self._signer.accepts(telemetry, verified.signature):
            self._take_from_satellite(verified.divided)

    def _open(self, body: bytes) -> None:
        """Take in a satellite's telemetry if it is signed, is new and can be true."""
        if (telemetry := self._signer.open_telemetry(body)) is None:
            return
        try:
            check_downlinked(self._state.fleet, telemetry, self._host.now())
        except Implausible as error:
            return self._host.reject("control_bundle", telemetry.node, str(error))
        self._take_from_satellite(Divided.of(telemetry))

    def _take_from_satellite(self, divided: Divided) -> None:
        telemetry = divided.telemetry
        if self._read.was_read_in_an_earlier_term(telemetry):
            return self._signer.count_duplicate()
        self._read.note(telemetry)
        self.telemetry_s = self._host.now()
        changed, strays = self._watch.hear_satellite(telemetry)
        left = self._pass_on(divided, changed)
        if left or strays:
            self._ended.held_by_satellite(telemetry, strays, left)

    def _take_from_station(self, divided: Divided) -> None:
        for _, encoded in self._pass_on(divided, self._watch.hear_station(divided.telemetry)):
            self._ended.held_by_station(divided.telemetry.node, *with_one_report(encoded).reports)

    def _pass_on(self, divided: Divided, changed: Iterable[str]) -> list[tuple[str, bytes]]:
        """Pass on the reports on jobs that are under way, and return the others.

        The telemetry has shown the nodes in `changed` to have gone down, come back or restarted.
        """
        left = []
        for key, encoded in divided.reports:
            if self._jobs.is_under_way(key):
                self._shards.pass_report(key, encoded)
            else:
                left.append((key, encoded))
        for node in changed:
            self._shards.send_all(said.NodeChanged(node))
        return left
