"""A short run of the stage, which counts what the sequencer does for each job."""

from pathlib import Path

from benchmarks.peak import calm_peak
from benchmarks.stage.direction import Direction
from benchmarks.stage.director import play
from benchmarks.stage.measures import Measures
from tests.fleets import SMALL

MOST_FOR_A_PLAN = {
    "from shard Asked": 11,
    "from shard Asked Log": 3,
    "straight to stations": 6,
    "straight from stations": 6,
    "telemetry to link shards": 15,
    "from shard TelemetryBatch": 15,
    "to shard Reported": 12,
    "records: transactions": 7,
    "tries at a first plan": 2,
}
"""Each counts all kinds of message or write that begin so. A busy host causes repairs, so each new plan counts too."""
BY_THE_SEQUENCER = (
    "from shard Asked Relay",
    "from shard Returned",
    "in StationReport",
    "in Downlinked",
    "out Uplink",
)
"""The commands, reports and telemetry that still reach it singly. There were over ten for a plan while all did."""


def test_a_job_costs_the_sequencer_few_messages_and_writes(tmp_path: Path) -> None:
    peak = calm_peak(SMALL, 3000, 1200, seed=1, max_tiles=2, deadline_s=36_000)
    play(peak, Direction(speeds=[(0, 40)], until_s=1500), tmp_path)
    measures = Measures(tmp_path)
    run = measures.between(0, measures.end_s)
    jobs = run.events["admitted"]
    assert jobs >= 30
    plans = jobs + run.events["replanned"]
    for start, most in MOST_FOR_A_PLAN.items():
        count = sum(count for kind, count in run.counts.items() if kind.startswith(start))
        assert jobs / 2 < count <= most * plans, (start, run.counts)
    assert sum(run.counts[kind] for kind in BY_THE_SEQUENCER) <= plans, run.counts
    assert 0 < run.counts["records: keys put for telemetry"] <= run.counts["records: transactions"]
    assert not {"to shard Heard", "to shard StoreReported"} & run.counts.keys()
    assert run.duties_cpu_s["ledger: check and enter"] > 0
