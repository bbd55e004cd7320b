"""A stage for a story that needs a fleet file of its own."""

from pathlib import Path
from typing import NamedTuple

from overfly.workloads.workload import Submission
from tests.simulation.stage import Stage
from tests.swarm.fleets import ALL_SHAPES
from tests.swarm.jobs import Json
from tests.swarm.trial import Trial


class _Written(NamedTuple):
    source: str

    def text(self) -> str:
        return self.source


class OwnFleet(Stage):
    def __init__(self, folder: Path, fleet: str, at_s: float, asked: Json) -> None:
        ALL_SHAPES[fleet] = _Written(fleet)
        try:
            Trial.__init__(self, folder, fleet, [Submission(at_s, asked)])
        finally:
            del ALL_SHAPES[fleet]
