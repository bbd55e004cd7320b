"""Decides what becomes of the tiles that the mask on board has found too cloudy.

Such a capture is a cloudy *look*. The mask yields no output for it, so it cannot reach a product by any way, and its
tile is captured again for as long as that can be delivered by the deadline. After that the job fails, or, if its order
allows, it *settles* for the tile's clearest look that still exists. The mask then runs on that without a limit.

The looks and the tiles that were settled for are saved with each plan, so a new leader knows them.
"""

import math
from collections.abc import Collection

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.revival import Revival
from overfly.ground.records.schema import LiveJob, Look
from overfly.model.job import JobRecord
from overfly.model.plan import Plan, Task


class Retakes:
    """One job's cloudy looks, from its record and from the telemetry that has come since."""

    def __init__(self, state: FleetState, telemetry: JobTelemetry, revival: Revival) -> None:
        self._state, self._telemetry, self._revival = state, telemetry, revival

    def looks(self, live: LiveJob) -> tuple[Look, ...]:
        """Return the job's cloudy looks, oldest first."""
        if not (reported := self._telemetry.cloudy):
            return live.looks
        new = reported.keys() - {look.capture.output for look in live.looks}
        return live.looks + tuple(
            Look(task, reported[task.output]) for task in live.plan.tasks if task.output in new
        )

    def too_cloudy(self, live: LiveJob) -> set[str]:
        """Return the tiles for which the plan still counts on a capture that has turned out too cloudy."""
        outputs = {look.capture.output for look in self.looks(live)}
        in_plan = (task.output.step for task in live.plan.tasks if task.output in outputs)
        return set(in_plan) - live.settled if outputs else set()

    def unmet(self, live: LiveJob) -> frozenset[str]:
        """Return the tiles that have been too cloudy, and whose latest capture is not known to have passed the mask."""
        passed = {
            task.inputs[0].step
            for task in live.plan.tasks
            if task.inputs and task.output in self._telemetry.made
        }
        return frozenset(look.capture.output.step for look in self.looks(live)) - passed - live.settled

    def by_s(self, record: JobRecord, live: LiveJob) -> float:
        """Return by when a plan that captures a tile again must deliver. It leaves time to settle, if the job may."""
        policy = self._state.fleet.policy
        margin_s = (
            policy.cloud.reserve_s if live.job.if_cloudy == "deliver_best" else policy.admission.min_margin_s
        )
        return record.due_s - live.unseen_s - margin_s

    def basis(self, plan: Plan, live: LiveJob, settle: Collection[str]) -> Plan:
        """Return `plan` as a basis for the planner: without its cloudy captures, but with the best for `settle`."""
        captures = {
            step: self._best(step, live) if step in settle else None
            for step in {*self.too_cloudy(live), *settle}
        }
        return self._revival.with_attempts(plan, captures) if captures else plan

    def reason(self, live: LiveJob) -> str:
        """Return why the job fails, now that its cloudy tiles cannot be captured again."""
        tiles = self.too_cloudy(live)
        looks = [look for look in self.looks(live) if look.capture.output.step == min(tiles)]
        most_percent = live.job.step[min(tiles)].max_cloud_percent
        others = f" (and so with {len(tiles) - 1} more of its tiles)" if len(tiles) > 1 else ""
        return (
            f"too cloudy: '{min(tiles)}' had {min(look.cloud_percent for look in looks):.0f}% cloud at best, in "
            f"{len(looks)} capture{'s' * (len(looks) > 1)}, and may have {most_percent:g}%"
            f"{others}; no further capture could be delivered by the deadline"
        )

    def _best(self, step: str, live: LiveJob) -> Task | None:
        """Return the capture of the tile's clearest look whose pieces working satellites have reported, if any."""
        best, least_percent = None, math.inf
        for look in (look for look in self.looks(live) if look.capture.output.step == step):
            if look.cloud_percent < least_percent and self._exists(look.capture):
                best, least_percent = look.capture, look.cloud_percent
        return best

    def _exists(self, capture: Task) -> bool:
        detector, pieces = self._state.detector, set[int]()
        for node, report in self._telemetry.satellites.items():
            if node not in detector.down and report.boot_s >= detector.boot_s(node):
                pieces.update(report.held.get(capture.output, ()))
        return len(pieces) == self._state.fleet.artifact(capture.size_mb).piece_count
