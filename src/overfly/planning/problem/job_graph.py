"""A job as the planner sees it, and the part of it that is still to be placed.

A *tile pipeline* is a capture with all the steps that depend on that capture alone. It runs on the satellite that
captures, because processing shrinks the data before it has to cross a link. All other steps are the *merge stage*,
which runs on one satellite, the *aggregator*.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from overfly.model.artifact import Artifact
from overfly.model.fleet import Fleet
from overfly.model.job import CAPTURE, Job, Step
from overfly.model.job_format import duration_s, output_sizes_mb

_SHORT_CHAIN = 4
"""Steps after this many in a chain get twice the usual guard time.

Each step writes its output to disk after its planned end, which can take longer than one guard, and those delays add
up along the chain.
"""


class TilePipeline(NamedTuple):
    capture: Step
    steps: tuple[Step, ...]
    """The steps after the capture."""
    exports: tuple[str, ...]
    """The steps whose outputs the merge stage or the downlink reads.

    The pipeline's other outputs are deleted once these have a second copy.
    """
    export_mb: float
    size_mb: float
    """The total size of the outputs of the capture and all its steps."""


class JobGraph:
    def __init__(self, job: Job, fleet: Fleet) -> None:
        self.job = job
        self.steps = job.steps[:-1]
        """Every step but the downlink."""
        self.position = {step.id: i for i, step in enumerate(self.steps)}
        sizes_mb = output_sizes_mb(job, fleet)
        self.artifacts = {
            step: fleet.artifact(size_mb, job.readers[step]) for step, size_mb in sizes_mb.items()
        }
        self.duration_s = {step.id: duration_s(step, sizes_mb, fleet) for step in self.steps}
        self.capture_of: dict[str, str] = {}
        """For each step of a tile pipeline, that pipeline's capture."""
        members: dict[str, list[Step]] = {}
        for step in self.steps:
            roots = {step.id} if step.op == CAPTURE else {self.capture_of.get(name) for name in step.inputs}
            if len(roots) == 1 and (root := roots.pop()) is not None:
                self.capture_of[step.id] = root
                members.setdefault(root, []).append(step)
        self.pipelines = {root: self._pipeline(steps) for root, steps in members.items()}
        self.merge = tuple(step for step in self.steps if step.id not in self.capture_of)
        self.slot_s = {capture: max(1, math.ceil(self.duration_s[capture])) for capture in self.pipelines}
        """For each step, the whole seconds of camera or processor time to reserve, including any guard time."""
        for chain in (self.merge, *(pipeline.steps for pipeline in self.pipelines.values())):
            for i, step in enumerate(chain):
                guard_s = fleet.settings.step_guard_s * (1 if i < _SHORT_CHAIN else 2)
                self.slot_s[step.id] = max(1, math.ceil(self.duration_s[step.id] + guard_s))

    def total_mb(self, steps: Collection[Step]) -> float:
        return sum(self.artifacts[step.id].size_mb for step in steps)

    def largest_need(self) -> tuple[str, float]:
        """Return the part of the job that needs the most storage on one satellite, in words, and its need in MB."""
        needs_mb = {f"'{name}' and its steps": p.size_mb for name, p in self.pipelines.items()}
        if self.merge:
            exports_mb = sum(pipeline.export_mb for pipeline in self.pipelines.values())
            needs_mb["the steps that join its captures"] = exports_mb + self.total_mb(self.merge)
        return max(needs_mb.items(), key=lambda need: need[1])

    def _pipeline(self, steps: list[Step]) -> TilePipeline:
        exports = [s for s in steps if any(r not in self.capture_of for r in self.artifacts[s.id].readers)]
        names = tuple(step.id for step in exports)
        return TilePipeline(steps[0], tuple(steps[1:]), names, self.total_mb(exports), self.total_mb(steps))


@dataclass(frozen=True)
class Work:
    """The steps that the planner must schedule, and the existing data that they can read.

    For a first plan these are all of the job's steps. For a repair they are those that must be scheduled again.
    """

    graph: JobGraph
    pipelines: list[TilePipeline]
    merge: list[Step]
    unfinished: list[list[Step]] = field(default_factory=list)
    """For each tile pipeline that needs no new capture, the later steps that must be scheduled again."""
    available: dict[str, Artifact] = field(default_factory=dict)
    """The outputs that exist, or will exist without any new command, with their holders."""
    to_protect: list[str] = field(default_factory=list)
    """The available outputs that should have two holders."""
    old_nodes: dict[str, int] = field(default_factory=dict)
    """The satellite in the old plan, for each step that keeps its attempt number if it is scheduled there again."""

    @cached_property
    def to_gather(self) -> list[str]:
        """The existing outputs that the merge stage, or else the downlink, must read, earliest first."""
        reads = [name for step in self.merge for name in step.inputs] or [self.graph.job.product]
        names = (name for name in dict.fromkeys(reads) if name in self.available)
        return sorted(names, key=lambda name: max(min(h.values()) for h in self.available[name].holders))

    @property
    def old_aggregator(self) -> int | None:
        return self.old_nodes.get(self.merge[-1].id) if self.merge else None
