"""One run, from its inputs to its figures. This is what a worker is asked to do."""

import gc
import socket
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from msgspec.structs import replace

from overfly.studies.figures import Figures
from overfly.studies.inputs import Inputs


def measure(inputs: Inputs) -> Figures:
    """The planner, the simulator and the audit are imported here, so the process that leads a study needs none."""
    began_s = time.monotonic()
    with TemporaryDirectory(prefix="overfly-") as folder:
        scenario = inputs.write(Path(folder))
        if inputs.quick:
            from overfly.studies.paper import plan_on_paper

            figures = plan_on_paper(scenario)
        else:
            from overfly.studies.simulated import simulate_on_one_core

            figures = simulate_on_one_core(scenario, inputs.seed)
        if inputs.check:
            from overfly.audit.check import check

            gc.collect()  # The audit needs the memory that the simulated fleet still holds.
            figures = replace(figures, violations=list(map(str, check(scenario.out).violations)))
    return replace(figures, wall_s=round(time.monotonic() - began_s, 1), host=socket.gethostname())
