"""Watches the nodes that are leaving, and says when each unsettled version of the fleet can be settled.

From the commit on, no new plan uses a leaving node, and a plan that needs it after the version's start is repaired as
for an announced outage. Once the node has heard, it takes no more spares or detours. It is *drained* when no job's plan
needs it any longer, and it has since said that its store is empty. One that stays silent may hold the only copy of a
saved output, so it retires only if an operator gives its data up.

A node retires at the version's start if it is drained by then, and otherwise as soon as it is.
"""

import math
from collections.abc import Mapping

from overfly.ground.sequencer.keeper import FleetKeeper
from overfly.ground.sequencer.live_jobs import SavedJob
from overfly.ground.uplink import Uplinks
from overfly.model.fleets.almanac import FleetVersion
from overfly.model.messaging.messages import Poll

ROUND_S = 60


class Draining:
    def __init__(self, state: FleetKeeper, uplinks: Uplinks, jobs: Mapping[str, SavedJob]) -> None:
        self._state, self._uplinks, self._jobs = state, uplinks, jobs
        self._needed_s: dict[str, float] = {}
        """When each leaving node was last seen to be needed."""
        self._poll_s: dict[str, float] = {}

    def settlements(self) -> dict[int, float]:
        """Ask the leaving satellites for word. Return a time for each version that can now be settled, by number."""
        state = self._state
        leaving = state.fleet.leaving.keys() - state.fleet.retired.keys()
        for job in self._jobs.values():
            if not job.record.ended and not leaving.isdisjoint(job.live.relied_on):
                spans = job.live.plan.spans(state.now_s)
                needed = (node for node in leaving & spans.keys() if spans[node][1] > state.now_s)
                self._needed_s |= dict.fromkeys(needed, state.now_s)
        unsettled = (version for version in state.contacts.almanac.with_nodes if version.is_unsettled)
        return {one.number: time_s for one in unsettled if (time_s := self._settled_s(one)) is not None}

    def _settled_s(self, version: FleetVersion) -> float | None:
        """The contacts that are open by now may run to their ends."""
        state, nodes = self._state, version.nodes
        assert nodes is not None
        undrained = [node for node in nodes.leaving if not self._is_drained(node, version)]
        for satellite in (node for node in undrained if not state.fleet.is_station(node)):
            if self._poll_s.get(satellite, -math.inf) <= state.now_s:
                awaited = self._uplinks.router.awaited(satellite, self._uplinks.send(satellite, Poll()))
                self._poll_s[satellite] = awaited.answer_due_s
        if undrained or (nodes.refitted and state.now_s < version.from_s):
            return None
        closed_s = math.ceil(state.now_s + state.contacts.longest_s) if nodes.leaving else 0
        return float(max(version.from_s, closed_s))

    def _is_drained(self, node: str, version: FleetVersion) -> bool:
        state = self._state
        needed_s = max(self._needed_s.get(node, -math.inf), version.at_s)
        heard_s, is_empty = state.emptiness.get(node, (-math.inf, False))
        if is_empty and heard_s > max(needed_s, state.term.since_s):
            return True
        return node in version.given_up and state.now_s > needed_s
