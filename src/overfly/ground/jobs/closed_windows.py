"""Tells when a capture's window has closed without it, so that no repair can ever deliver its job.

A capture that has been taken may yet turn up, though all of its holders are silent. So the job fails at once only if
each satellite that was to take it has run all through its slot and reported since, and nothing shows that it was taken.
"""

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.failures import WindowMissed
from overfly.ground.records.schema import LiveJob
from overfly.model.jobs.history import PlacedStep, placed_steps
from overfly.model.jobs.refusals import Refusal, WindowOver


def missed_capture(
    refusal: Refusal, live: LiveJob, state: FleetState, telemetry: JobTelemetry
) -> WindowMissed | None:
    if not isinstance(refusal.cause, WindowOver):
        return None
    step = refusal.cause.capture
    if any(output.step == step for output in (*telemetry.ends_s, *telemetry.holders.listed())):
        return None

    def is_missed(attempt: PlacedStep) -> bool:
        report = telemetry.satellites.get(attempt.node)
        if attempt.reported_end_s is not None or report is None or report.at_s <= attempt.end_s:
            return False
        # A satellite that has restarted since may have sent the capture on, and forgotten it.
        return report.boot_s <= attempt.start_s

    attempts = (*live.replaced, *placed_steps(live.plan, live.runs, state.fleet))
    return WindowMissed(step) if all(is_missed(it) for it in attempts if it.step == step) else None
