"""Simulates one run of a study. This is the only part of a study that calls the simulator."""

from overfly.simulation.run import STRIDE_S, Simulation, infrequent_gc
from overfly.studies.figures import Figures
from overfly.traffic.scenario import Scenario


def simulate_on_one_core(scenario: Scenario, seed: int) -> Figures:
    """Simulate `scenario` in this process, and return the same figures as `overfly simulate` would.

    No helper processes are forked, because a study already keeps every core busy with a run of its own.
    """
    with infrequent_gc():
        simulation = Simulation(scenario, seed)
        timeline = simulation.world.timeline
        simulation.start()
        while timeline.now_s < simulation.limit_s and not simulation.settled:
            timeline.run_until(timeline.now_s + STRIDE_S)
        summary = simulation.finish()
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
