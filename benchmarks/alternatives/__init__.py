"""Compares Overfly with the usual designs, on the same fleet and jobs and without faults.

python -m benchmarks alternatives RECORD [RECORD ...] --plot docs/images/alternatives.svg

A record gives the fleet, the jobs and Overfly's latencies. A workload file may stand in its place, for the
alternatives alone. They take minutes, so their results are cached by fleet and jobs; --again recomputes them.
"""

from benchmarks.alternatives.compare import add_arguments, run

__all__ = ["add_arguments", "run"]
