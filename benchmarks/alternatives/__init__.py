"""Puts the usual alternatives beside Overfly, on the same fleet and jobs and without faults.

python -m benchmarks alternatives RECORD [RECORD ...] --plot docs/images/alternatives.svg

A record brings its fleet, its jobs and Overfly's waits. A workload file may stand in its place, for the
alternatives alone. They take minutes, so their waits are kept by fleet and jobs; --again works them out anew.
"""

from benchmarks.alternatives.compare import add_arguments, run

__all__ = ["add_arguments", "run"]
