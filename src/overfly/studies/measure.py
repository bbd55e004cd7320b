"""Performs one run of a study and measures it. `measure` is the function that the study's workers call."""

import gc
import socket
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec import convert
from msgspec.structs import replace

from overfly.studies.figures import Figures
from overfly.studies.inputs import Inputs


def measure(inputs: Inputs) -> Figures:
    """Plan or simulate the run that `inputs` describes, audit it if `inputs.check` is set, and return its figures.

    The planner, the simulator and the audit are imported inside this function, so that the process that only
    coordinates the study does not load them.
    """
    began_s = time.monotonic()
    with TemporaryDirectory(prefix="overfly-") as folder:
        scenario = inputs.write(Path(folder))
        if inputs.quick:
            from overfly.studies.paper import plan_on_paper

            figures = plan_on_paper(scenario)
        else:
            from overfly.simulation.run import simulate

            # A study already keeps every core busy with a run of its own.
            figures = convert(simulate(scenario, inputs.seed, cores=1), Figures, from_attributes=True)
        if inputs.check:
            from overfly.audit.check import check

            gc.collect()  # The audit needs the memory that the simulated fleet still holds.
            figures = replace(figures, violations=list(map(str, check(scenario.out).violations)))
    return replace(figures, wall_s=round(time.monotonic() - began_s, 1), host=socket.gethostname())
