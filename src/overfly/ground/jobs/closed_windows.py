"""Tells when a capture's window has closed and nothing of it is left, so that no repair can ever deliver its job.

A capture that has been taken may yet turn up, though all of its holders are silent. So the job fails at once only if
each satellite that was to take it has run all through its slot and reported since, and nothing shows that it was taken.

If it was, or its camera has restarted, any satellite may have it. Every holder that is up reminds ground control of
what it has. So the job fails once none has for `grace_s`, unless a node that may well have been given it is missing.
"""

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.estimation.telemetry import JobTelemetry
from overfly.ground.jobs.failures import WindowMissed
from overfly.ground.records.schema import LiveJob
from overfly.model.jobs.history import PlacedStep, placed_steps
from overfly.model.jobs.refusals import Refusal, WindowOver


def missed_capture(
    refusal: Refusal, live: LiveJob, state: FleetState, telemetry: JobTelemetry, stalled_s: float = 0
) -> WindowMissed | None:
    """`stalled_s` is for how long this leader has found no repair."""
    if not isinstance(refusal.cause, WindowOver):
        return None
    step = refusal.cause.capture
    placed = (*live.replaced, *placed_steps(live.plan, live.runs, state.fleet))
    attempts = [attempt for attempt in placed if attempt.step == step]
    was_taken = any(it.reported_end_s is not None for it in attempts) or any(
        output.step == step for output in (*telemetry.ends_s, *telemetry.holders.listed())
    )

    def is_missed(attempt: PlacedStep) -> bool:
        # A satellite that has restarted since may have sent the capture on, and forgotten it.
        report = telemetry.satellites.get(attempt.node)
        return report is not None and report.boot_s <= attempt.start_s and attempt.end_s < report.at_s

    if not was_taken and all(map(is_missed, attempts)):
        return WindowMissed(step, was_taken)
    grace_s = state.fleet.policy.repair.grace_s
    if stalled_s < grace_s or any(state.now_s < attempt.end_s + grace_s for attempt in attempts):
        return None
    may_turn_up = _is_reported(step, live, telemetry) or _lacks_a_holder(attempts, live, state, telemetry)
    return None if may_turn_up else WindowMissed(step, was_taken)


def _is_reported(capture: str, live: LiveJob, telemetry: JobTelemetry) -> bool:
    """Return whether a node that is up has a piece of the capture, or of anything that was made from it."""
    steps, holders = {capture}, telemetry.holders
    for task in live.plan.tasks:
        if any(source.step in steps for source in task.inputs):
            steps.add(task.output.step)
    held = {output for node in holders.working() for output in holders.has_what(node)}
    held.update(holders.on_ground(), (output for output, _ in holders.product_pieces()))
    return any(output.step in steps for output in held)


def _lacks_a_holder(
    attempts: list[PlacedStep], live: LiveJob, state: FleetState, telemetry: JobTelemetry
) -> bool:
    """Return whether a node is missing that had a part in the job, or has met one of its cameras since the slot."""
    if not state.is_in_touch or state.unreachable_stations():
        return True
    nodes = {*live.relied_on, *telemetry.satellites}
    for attempt in attempts:
        if state.detector.heard_s(attempt.node) <= attempt.end_s:
            return True
        until_s = attempt.end_s + state.fleet.policy.repair.grace_s
        nodes.update(it.peer for it in state.contacts.of(attempt.node, attempt.end_s, until_s))
    return not nodes.isdisjoint(state.detector.suspected)
