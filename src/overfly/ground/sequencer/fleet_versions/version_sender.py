"""Brings every node the versions of the fleet that it lacks.

Heartbeats and telemetry carry the digest of their sender's almanac. A station is sent what it lacks at once. A
satellite is sent it through contacts, again and again until its telemetry has the right digest. So neither a lost
message nor an old or empty disk needs a rule of its own, and a new leader only has to ask.

A satellite does not point for a contact that was added in a version which it lacks. So the word ends its way on a
contact that the satellite does know, or on a pass in which a station hails it. One that misses an added contact may
have lost its disk, and is taken to know only the first version until it is heard.

A satellite has worked out its own version of the orbits that a stop has carried over. So it knows their contacts, but
still lacks ground control's version.
"""

import math
from bisect import bisect_left
from collections.abc import Callable
from itertools import accumulate
from operator import itemgetter

import numpy as np

from overfly.contacts.plan import MAX_LOOKAHEAD_S
from overfly.ground.estimation.cancelled import REPORTED_S
from overfly.ground.network import messages as msg
from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.stream.changes import LinksCancelled
from overfly.ground.uplink import Uplinks
from overfly.model.fleets.almanac import FIRST_DIGEST, FIRST_VERSION, FleetVersion
from overfly.model.fleets.contact import StandingLink
from overfly.model.jobs.plan import CommandRoute, Hop
from overfly.model.messaging.messages import MissedContact, NewVersions, Telemetry
from overfly.model.ports import Clock, sleep
from overfly.model.timeouts import CALL_WALL_S
from overfly.orbits.ephemeris import Propagator

_PER_ROUND = 25
_WORD_BYTES = 4_000_000
_GUARD_SHARE = 0.2
"""A round lasts a command's guard time, and sends what one uplink carries in this share of that. So no command is
held up for long, even if all of a round takes its way."""


class VersionSender:
    """The only writer of `state.behind`, for one term."""

    def __init__(
        self, clock: Clock, state: FleetKeeper, uplinks: Uplinks, tell: Callable[[str, msg.Message], None]
    ) -> None:
        self._clock, self._state, self._uplinks, self._tell = clock, state, uplinks, tell
        self._almanac = state.contacts.almanac
        self._due_s: dict[str, float] = {}
        """When each node may be sent word again."""
        self._overdue: set[str] = set()
        """The satellites that are behind, and should have answered by now."""
        self._is_calling = False

    def announce(self, known: int) -> None:
        """Send word to every satellite. All that are not behind already are taken to have the version `known`.

        They are also taken to have a version that has just been carried over, since each works that out by itself.
        Those that the latest version moves furthest are told first, since they are about to lose their contacts.
        """
        fleet, around_s = self._state.fleet, self._almanac.last_from_s + np.array((-1e-3, 0))
        before_km, after_km = Propagator(fleet, fleet.satellites, self._almanac).positions_km(around_s)
        self._due_s.clear()
        untold = [one.number for one in self._almanac.carried_over if known < one.number]
        for number in np.argsort(-np.linalg.norm(after_km - before_km, axis=1), kind="stable"):
            name = fleet.names[number]
            self._note_behind(name, max([self._state.behind.pop(name, known), *untold]))

    def hear_station(self, beat: msg.Heartbeat) -> None:
        state = self._state
        self._note_emptiness(beat.station, beat.sent_s, is_drained=beat.is_drained)
        if beat.almanac != self._almanac.stamp and state.now_s >= self._due_s.get(beat.station, -math.inf):
            self._due_s[beat.station] = state.now_s + state.wall(CALL_WALL_S)
            self._tell(beat.station, msg.Versions(self._word_after(self._almanac.number_by(beat.almanac))))

    def hear_satellite(self, telemetry: Telemetry) -> None:
        self._note_emptiness(telemetry.node, telemetry.at_s, is_drained=telemetry.is_drained)
        if telemetry.forgone:
            self._cancel_forgone(telemetry)
        if telemetry.almanac == self._almanac.stamp:
            self._state.behind.pop(telemetry.node, None)
            self._overdue.discard(telemetry.node)
        elif telemetry.at_s >= self._state.detector.heard_s(telemetry.node):
            own = (one.number for one in self._almanac.carried_over if telemetry.almanac != FIRST_DIGEST)
            self._note_behind(telemetry.node, max([self._almanac.number_by(telemetry.almanac), *own]))

    def _cancel_forgone(self, telemetry: Telemetry) -> None:
        """Keep plans off the contacts for which word came too late, such as the hail that has brought it."""
        state, node = self._state, telemetry.node
        links = (
            StandingLink(node, c.peer, c.start_s, c.end_s)
            for c in state.contacts.of(node, state.now_s, state.now_s + state.contacts.longest_s)
            if (c.peer, c.start_s) in telemetry.forgone
        )
        if new := tuple(link for link in links if link not in state.cancelled.links):
            state.publish(LinksCancelled(new, state.now_s))

    def _note_emptiness(self, node: str, at_s: float, *, is_drained: bool) -> None:
        if node in self._state.fleet.leaving:
            self._state.emptiness[node] = max(
                self._state.emptiness.get(node, (at_s, is_drained)), (at_s, is_drained)
            )

    def weigh(self, witness: str, miss: MissedContact) -> bool:
        """Note a missed contact. Return False if it came only of an old almanac at either end."""
        state, peer = self._state, miss.peer
        if self._almanac.number_at(miss.at_s) == FIRST_VERSION:
            return True
        if not state.fleet.serves(peer, miss.at_s + state.contacts.longest_s):
            return False
        lately = state.contacts.of(witness, miss.at_s - REPORTED_S, miss.at_s)
        if (contact := next((c for c in reversed(lately) if c.peer == peer), None)) is None:
            return bool(miss.cut_until_s)
        added_in = state.contacts.added_in(witness, peer, contact.start_s, contact.end_s)
        if added_in == FIRST_VERSION or state.fleet.is_station(peer):
            return True
        # A peer may be waiting for its first word, but one whose answer is overdue is as good as down.
        if state.behind.get(peer, math.inf) < added_in and peer not in self._overdue:
            return False
        self._overdue.add(peer)
        self._note_behind(peer, FIRST_VERSION)
        return True

    def _note_behind(self, satellite: str, known: int) -> None:
        known = max(known, self._almanac.joined_in(satellite))
        if self._state.behind.get(satellite) != known:
            self._state.behind[satellite] = known
            self._due_s.pop(satellite, None)
        if not self._is_calling:
            self._is_calling = True
            self._state.term.spawn(self._call_until_all_have_heard)

    async def _call_until_all_have_heard(self) -> None:
        state, round_s = self._state, max(self._state.fleet.settings.command_guard_s, 1)
        while state.behind and state.term.is_open:
            for node in state.fleet.retired:
                if not state.fleet.serves(node, state.now_s):
                    state.behind.pop(node, None)
            busy_s, due = 0.0, [(self._due_s.get(name, -math.inf), name) for name in state.behind]
            for due_s, satellite in sorted(due, key=itemgetter(0))[:_PER_ROUND]:
                if due_s <= state.now_s and busy_s < round_s:
                    busy_s += self._call(satellite) * 8e-6 / state.fleet.ground_link.up_mbps / _GUARD_SHARE
            await sleep(self._clock, max(round_s, busy_s))
        self._is_calling = False

    def _call(self, satellite: str) -> int:
        """Send a satellite what it lacks, and return about how many bytes that is."""
        state, known = self._state, self._state.behind[satellite]
        held = next((one.follows for one in self._almanac.carried_over if one.number == known), known)
        word, way = self._word_after(held), self._known_way(satellite, known)
        if satellite in self._due_s:
            self._overdue.add(satellite)
        answer_s = self._uplinks.router.awaited(satellite, way).answer_due_s
        self._due_s[satellite] = max(answer_s, state.now_s + state.fleet.policy.detection.probe_gap_s)
        if way is None:
            return 0
        self._uplinks.send(satellite, word, way)
        return sum(map(_size_bytes, word.versions))

    def _known_way(self, satellite: str, known: int) -> CommandRoute | None:
        """Return a route that ends on the first contact which word can reach: a hail, or one of version `known`."""
        state, settings, avoid = self._state, self._state.fleet.settings, self._state.to_avoid()
        strangers = {node for node in state.fleet.joined if self._almanac.joined_in(node) > known}
        for hour_s in range(0, MAX_LOOKAHEAD_S, 3600):
            for c in state.contacts.of(satellite, state.now_s + hour_s, state.now_s + hour_s + 3600):
                its = satellite, c.peer, c.start_s, c.end_s
                if c.peer in avoid or state.denied.cover(*its):
                    continue
                if not state.fleet.is_station(c.peer) and state.contacts.added_in(*its) > known:
                    continue
                if way := self._uplinks.router.route(c.peer, (satellite, *strangers - {c.peer})):
                    at_s = max(
                        c.start_s + settings.open_guard_s, state.now_s, *(hop.end_s for hop in way.route)
                    )
                    if at_s + settings.command_guard_s < c.end_s:
                        return CommandRoute(way.station, (*way.route, Hop(satellite, c.start_s, at_s, at_s)))
        return None

    def _word_after(self, known: int) -> NewVersions:
        """A node that lacks more than one word holds is sent the rest once it has answered."""
        almanac, lacking = self._almanac, self._almanac.after(known)
        count = bisect_left(list(accumulate(map(_size_bytes, lacking))), _WORD_BYTES) + 1
        return NewVersions(lacking[:count], almanac.latest, self._state.term.since_s, almanac.settled_s)


def _size_bytes(version: FleetVersion) -> int:
    return len(version.orbits) + sum(len(one.orbit) for own in version.later.values() for one in own)
