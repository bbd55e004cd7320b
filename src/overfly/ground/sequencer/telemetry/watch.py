"""Takes in all that the nodes say of themselves and of each other, and publishes what follows for the fleet."""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from overfly.ground.estimation.incidents import IncidentLog
from overfly.ground.network import messages as msg
from overfly.ground.records.writer import FencedWriter
from overfly.ground.sequencer.booking.pass_schedule import PassSchedule
from overfly.ground.sequencer.fleet_versions.version_sender import VersionSender
from overfly.ground.sequencer.hearings import Hearings
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import SavedJob
from overfly.ground.sequencer.sharding.shards import Shards
from overfly.ground.sequencer.stores.overstays import Overstays
from overfly.ground.sequencer.stores.vacating import Vacating
from overfly.ground.sequencer.telemetry.learning import Learning
from overfly.ground.stream import messages as said
from overfly.ground.stream.changes import ChargeReported, Heard, Missed, OverdueGivenUp
from overfly.ground.uplink import Uplinks
from overfly.model.events.failures import NodeDown, StationSilent
from overfly.model.messaging.messages import (
    MissedContact,
    Poll,
    Telemetry,
)
from overfly.model.ports import SiteHost, sleep
from overfly.model.timeouts import BEAT_WALL_S, SILENT_WALL_S
from overfly.resources.flight import FlightLog

_POLLS_PER_BEAT = 25
"""Each poll takes two searches for a route, and hundreds of satellites may be suspected at once."""


@dataclass(eq=False)
class FleetWatch:
    _host: SiteHost
    _state: FleetKeeper
    _shards: Shards
    _writer: FencedWriter
    _flight: FlightLog
    _uplinks: Uplinks
    _incidents: IncidentLog
    _learning: Learning
    _hearings: Hearings
    _passes: PassSchedule
    _vacating: Vacating
    _overstays: Overstays
    _version_sender: VersionSender
    _jobs: Mapping[str, SavedJob]

    def hear(self, message: msg.MissedPass | msg.Alarm) -> None:
        match message:
            case msg.MissedPass():
                for node in self._suspect(message.station, message.missed_contact):
                    self._node_changed(node)
            case msg.Alarm():
                self._incidents.alarm(
                    message.kind, message.about, message.jobs, message.station, message.at_s
                )

    def hear_heartbeat(self, beat: msg.Heartbeat) -> None:
        self._passes.hear(beat)
        self._version_sender.hear_station(beat)
        if self._hear(beat.station, beat, beat.linked_s):
            self._node_changed(beat.station)

    def hear_satellite(self, telemetry: Telemetry) -> tuple[list[str], list[str]]:
        """Return the nodes on which this changes the verdict, and the closed jobs that the satellite still holds."""
        node = telemetry.node
        self._version_sender.hear_satellite(telemetry)
        changed = [node] if self._hear(node, telemetry, telemetry.at_s) else []
        changed += [other for miss in telemetry.missed_contacts for other in self._suspect(node, miss)]
        if telemetry.damaged_s is not None:
            self._incidents.damage(node, telemetry.damaged_s)
        self._learning.heard(telemetry)
        charge_wh = telemetry.charge_wh
        if (
            charge_wh is not None
            and self._host.is_in_cluster
            and self._state.publish(ChargeReported(node, telemetry.boot_s, telemetry.at_s, charge_wh))
        ):
            # It may have lost its gauge. Jobs would then be refused, and so no command would bring its report back.
            self._uplinks.send(node, Poll(self._state.charges.of(node)))
        if charge_wh is not None and self._flight.report(node, telemetry.at_s, charge_wh):
            self._state.term.spawn(self._writer.save_battery_records)
        strays = self._vacating.heard(telemetry, self._jobs)
        self._overstays.heard(node, self._host.shares)
        return changed, strays

    def hear_station(self, telemetry: Telemetry) -> list[str]:
        """Return the station if it has restarted. Its telemetry does not show that its antennas work."""
        has_restarted = self._hear(telemetry.node, telemetry, -math.inf)
        self._learning.heard(telemetry)
        return [telemetry.node] if has_restarted else []

    def _hear(self, node: str, word: msg.Heartbeat | Telemetry, at_s: float) -> bool:
        detector, boot_s = self._state.detector, word.boot_s
        # A host that has been replaced knows of no earlier start either.
        known = self._state.known_nodes
        is_new = detector.heard_s(node) == -math.inf and not detector.boot_s(node)
        if word.is_first_start and is_new and not known.had_run_before(node, boot_s):
            self._incidents.first_start(node, boot_s)
        known.add(node)
        if not detector.is_news(node, boot_s, at_s):
            return False
        has_restarted, heard_s = (
            boot_s > max(detector.boot_s(node), self._state.term.since_s),
            detector.heard_s(node),
        )
        if has_changed := self._state.publish(Heard(node, boot_s, at_s)):
            self._incidents.review(node, heard_s)
        if has_restarted:
            self._incidents.node_failure("restarted", node, node, boot_s)
        return has_changed

    def _suspect(self, witness: str, miss: MissedContact) -> list[str]:
        """Weigh a missed contact, and return the nodes about whose outages it changes the verdict."""
        if self._state.cancelled.explain(witness, miss) or not self._version_sender.weigh(witness, miss):
            return []
        self._incidents.missed_contact(witness, miss)
        if any(self._state.membership.was_busy(end, miss.at_s) for end in (witness, miss.peer)):
            return []
        changed = self._state.publish(Missed(witness, miss))
        for node in changed:
            self._incidents.review(node, self._state.detector.heard_s(node))
            if node in self._state.detector.down:
                self._host.log(NodeDown([node], []))
        return changed

    def _node_changed(self, node: str) -> None:
        self._shards.send_all(said.NodeChanged(node))

    def _note_silence(self, station: str) -> None:
        """A site that misses only a plain station still serves its clients, so none of their tries is lost."""
        membership = self._state.membership
        if station in self._state.fleet.sites or membership.has_just_woken:
            membership.missed(station, membership.heard_s(station))
        else:
            membership.first_tries.trouble(station, since_s=membership.heard_s(station))

    async def watch(self) -> None:
        """Watch for silent stations and for nodes that are overdue, and ask avoided satellites for a report."""
        state, unreachable, probe_due_s = self._state, set[str](), dict[str, float]()
        # The clock stays at 0 while stations start up. Let one heartbeat timeout pass before calling any of them
        # silent.
        await sleep(self._host, max(0, state.wall(SILENT_WALL_S) - state.now_s))
        for node in state.detector.down:
            self._incidents.review(node)
        while self._state.term.is_open:
            before, unreachable = unreachable, state.unreachable_stations()
            for station in sorted(unreachable ^ before):
                self._incidents.review(station)
            for station in sorted(unreachable - before):
                self._host.log(StationSilent([station], []))
                self._incidents.node_failure("station_silent", station, state.site, state.now_s)
                self._node_changed(station)
            for station in sorted((before - unreachable) & state.fleet.working_stations):
                self._node_changed(station)  # It may be back with data, or owed a command.
            for station in unreachable:
                self._note_silence(station)
            now_s = state.now_s
            for node in state.publish(OverdueGivenUp(now_s)):
                self._node_changed(node)
            with (
                self._host.logging_together()
            ):  # Hundreds may have changed, and each write may wait for the disk.
                self._incidents.tick()
            listening_s = max(state.term.listening_s, self._shards.started_s)
            self._hearings.note((job.record for job in self._jobs.values()), listening_s)
            # A satellite that plans keep off has no reason to report, so it is asked until it is cleared.
            avoided = (
                *state.detector.suspected,
                *sorted(state.stores.overfull | self._flight.unsure),
            )
            satellites = [
                node for node in avoided if not (state.fleet.is_station(node) or node in state.fleet.retired)
            ]
            probe_due_s = {node: probe_due_s.get(node, -math.inf) for node in satellites}
            first = sorted(probe_due_s, key=probe_due_s.__getitem__)[:_POLLS_PER_BEAT]
            for node in first:
                if state.overdue_s(probe_due_s[node]) > now_s:
                    break
                awaited = self._uplinks.router.awaited(node, self._uplinks.send(node, Poll()))
                probe_due_s[node] = max(
                    awaited.answer_due_s, now_s + state.fleet.policy.detection.probe_gap_s
                )
            await sleep(self._host, state.wall(BEAT_WALL_S))
