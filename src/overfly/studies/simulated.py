"""Simulates one run of a study. This is the only part of a study that calls the simulator."""

from overfly.simulation.run import simulate
from overfly.studies.figures import Figures
from overfly.workloads.scenario import Scenario


def simulate_on_one_core(scenario: Scenario, seed: int) -> Figures:
    """Simulate `scenario` in this process, and return the same figures as `overfly simulate` would.

    No other processes are forked, because a study already keeps every core busy with a run of its own.
    """
    summary = simulate(scenario, seed, cores=1)
    return Figures(
        jobs=summary.jobs,
        delivered=summary.delivered,
        refused=summary.refused,
        failed=summary.failed,
        late=summary.late,
        wait_p50_s=summary.wait_p50_s,
        wait_p95_s=summary.wait_p95_s,
        wait_p99_s=summary.wait_p99_s,
    )
