"""Keeps the nodes that a broken plan points to out of the log while nothing shows that any of them has failed.

A piece that is slow, that gave its slot to a spare, or whose tile was too cloudy, looks like a lost one to everybody
but its holder. The plan is repaired at once. But where such a cause is possible, the nodes are only *suspects*:

- They are blamed once one of them is seen to have had a fault before the break.
- They are not if the job's own reports show cloud or variation, which the node that met it has logged.
- If neither is known when the deadline is about to pass, the piece counts as lost, and they are blamed.
"""

import math
from collections.abc import Collection

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.job_estimate import JobEstimate
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.records.schema import LiveJob
from overfly.model.jobs.history import REPAIRS
from overfly.model.jobs.job import JobRecord

SAFE_MARGIN_S = 300
"""A plan that delivers this long before the deadline meets it, unless something else goes wrong."""


def _has_cloud_limit(live: LiveJob) -> bool:
    return any(step.max_cloud_percent is not None for step in live.job.steps)


class Suspects:
    def __init__(self, state: FleetState, telemetry: JobTelemetry, record: JobRecord, live: LiveJob) -> None:
        """Take over the suspects of an earlier leader's repairs, unless it has logged a setback."""
        self._state, self._telemetry, self._from_s = state, telemetry, live.revisions[0].at_s
        self._last_s = record.due_s - live.unseen_s - SAFE_MARGIN_S
        repairs = [r for r in live.revisions if r.cause in REPAIRS and record.setback is None]
        self._broke_s = {node: repair.at_s for repair in repairs for node in repair.about}
        """When a break last pointed to each suspect."""
        self._is_explained = False
        self._listened_in = 0
        """The revision of the plan for whose break a mask's verdict has been waited for."""

    def hold(self, nodes: Collection[str], estimate: JobEstimate, live: LiveJob) -> bool:
        """Take the `nodes` that a break points to. Return whether they are only suspects, and not to be blamed yet."""
        telemetry, now_s = self._telemetry, self._state.now_s
        if any(self._has_failed(node, now_s) for node in nodes) or estimate.has_missed_a_slot:
            return False
        self._is_explained = estimate.is_behind
        may_be_innocent = (
            estimate.is_behind
            or self._state.performance.spread > 0
            or bool(telemetry.oversize_mb)
            or any(detour.is_late for detour in telemetry.detours.values())
            or _has_cloud_limit(live)
            or estimate.awaits_a_maker
        )
        if may_be_innocent:
            self._broke_s |= dict.fromkeys(nodes, now_s)
        return may_be_innocent and now_s < self.due_s

    @property
    def due_s(self) -> float:
        """When the suspects are blamed if no more becomes known."""
        if not self._broke_s:
            return math.inf
        telemetry = self._telemetry
        is_slow = telemetry.given_up_for_variation() or any(r.behind for r in telemetry.satellites.values())
        return math.inf if self._is_explained or is_slow or telemetry.cloudy else self._last_s

    def take_turn_to_listen(self, estimate: JobEstimate, live: LiveJob) -> bool:
        """Return whether to wait for word of cloud, which may be in the same pass. Each plan waits once."""
        may_be_cloudy = self._broke_s and estimate.awaits_a_maker and _has_cloud_limit(live)
        if not may_be_cloudy or self._listened_in == live.plan.revision:
            return False
        self._listened_in = live.plan.revision
        return True

    def to_blame(self, *, is_last_chance: bool) -> list[str]:
        """Return the suspects if it is time to blame them, and forget them then."""
        is_due = self.due_s < math.inf if is_last_chance else self.due_s <= self._state.now_s
        if not (is_due or any(self._has_failed(*suspect) for suspect in self._broke_s.items())):
            return []
        nodes, self._broke_s = list(self._broke_s), {}
        return nodes

    def forget(self, nodes: Collection[str]) -> None:
        for node in nodes:
            self._broke_s.pop(node, None)

    def _has_failed(self, node: str, by_s: float) -> bool:
        state = self._state
        return (
            node in self._telemetry.failed
            or state.down_since_s(node) is not None
            or state.detector.was_out(node, self._from_s, by_s)
        )
