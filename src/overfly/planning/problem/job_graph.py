"""A job as the planner sees it, and the part of it that is still to be placed.

A *tile pipeline* is a capture with all the steps that depend on that capture alone. It mostly runs on the satellite
that captures, because processing shrinks the data before it has to cross a link. All other steps are the *merge stage*,
which runs on one node, the *aggregator*. That is a satellite, or a station with processors. Other jobs' products
belong to neither: see `takings.py`.
"""

import math
from collections.abc import Iterable, Mapping, Sequence, Set
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.artifact import Artifact
from overfly.model.jobs.job import CAPTURE, Job, Step
from overfly.model.jobs.job_format import duration_s, output_sizes_mb
from overfly.model.jobs.plan import Progress
from overfly.model.operations.performance import Performance
from overfly.planning.problem.expectations import Expectations
from overfly.resources.timelines import Ints

_SHORT_CHAIN = 4
"""Steps after this many in a chain get twice the usual guard time.

Each step writes its output to disk after its planned end, which can take longer than one guard, and those delays add
up along the chain.
"""
_LONGEST_SLOT_S = 48 * 3600
"""No plan is this long, so a step that is reported to need more is no harder to place."""


class TilePipeline(NamedTuple):
    capture: Step
    step_ids: tuple[str, ...]
    """The steps after the capture."""
    exports: tuple[str, ...]
    """The steps whose outputs the merge stage or the downlink reads.

    The pipeline's other outputs are deleted once these have a second copy.
    """
    export_mb: float
    size_mb: float
    """The total size of the outputs of the capture and all its steps."""


def sizes_to_cut_mb(job: Job, fleet: Fleet, progress: Progress) -> dict[str, float]:
    """Return the size by which a repair cuts each output into pieces.

    All the attempts at a step that exist must have the same number. A node keeps no output that has outgrown its
    pieces, so neither that one nor any that is made from it exists yet.
    """
    planned_mb = {task.output.step: task.size_mb for task in progress.plan.tasks}
    outgrown_mb = {
        step: mb for step, mb in progress.oversize_mb.items() if fleet.has_outgrown(planned_mb[step], mb)
    }
    sizes_mb = output_sizes_mb(job, fleet, known_mb=outgrown_mb)
    return {step: max(size_mb, planned_mb[step]) for step, size_mb in sizes_mb.items()}


class JobGraph:
    def __init__(
        self,
        job: Job,
        fleet: Fleet,
        performance: Performance,
        oversize_mb: Mapping[str, float],
        least_s: Mapping[str, float],
        cut_mb: Mapping[str, float] | None = None,
    ) -> None:
        """`oversize_mb` has the real size of each output that is known to be larger than declared, and `least_s` the
        least time to book for each step that is known to be slow.
        """
        self.job = job
        self.steps = job.steps[:-1]
        """Every step but the downlink."""
        self.position = {step.id: i for i, step in enumerate(self.steps)}
        self.expectations = expected = Expectations(job, fleet, performance, oversize_mb)
        self.cut_mb = cut_mb or output_sizes_mb(job, fleet)
        """The size from which each output's number of pieces follows: the declared one, unless it has outgrown that."""
        self.artifacts = {
            step: replace(fleet.artifact(size_mb, job.readers[step]), size_mb=expected.sizes_mb[step])
            for step, size_mb in self.cut_mb.items()
        }
        self.duration_s = {
            step.id: duration_s(step, expected.sizes_mb, fleet) * expected.time_factor(step.op)
            for step in self.steps
        }
        for step in (step for step in self.steps if step.inputs and step.id in least_s):
            self.duration_s[step.id] = max(self.duration_s[step.id], min(least_s[step.id], _LONGEST_SLOT_S))
        self.capture_of: dict[str, str] = {}
        """For each step of a tile pipeline, that pipeline's capture."""
        members: dict[str, list[Step]] = {}
        for step in self.steps:
            roots = {step.id} if step.op == CAPTURE else {self.capture_of.get(name) for name in step.inputs}
            if len(roots) == 1 and (root := roots.pop()) is not None:
                self.capture_of[step.id] = root
                members.setdefault(root, []).append(step)
        self.buffer_s = expected.buffers_s(self.duration_s, self.capture_of)
        """For each step, how long after its expected end its output is booked to leave."""
        self.pipelines = {root: self._pipeline(steps) for root, steps in members.items()}
        self.merge = tuple(step.id for step in self.steps if step.inputs and step.id not in self.capture_of)
        self.exports = {job.product}.union(*(pipeline.exports for pipeline in self.pipelines.values()))
        """The steps whose outputs leave their tile pipeline or the merge stage. The others are *intermediate*."""
        self.slot_s = {capture: max(1, math.ceil(self.duration_s[capture])) for capture in self.pipelines}
        """For each step, the whole seconds of camera or processor time to reserve, including any guard time."""
        self._guard_s: dict[str, float] = {}
        for chain in (self.merge, *(pipeline.step_ids for pipeline in self.pipelines.values())):
            for i, name in enumerate(chain):
                self._guard_s[name] = expected.guards.step_s * (1 if i < _SHORT_CHAIN else 2)
                self.slot_s[name] = self.slot_at(name, 1)
        self._may_merge_on_ground = any(station.processors for station in fleet.stations)

    def slot_at(self, step: str, speedup: float) -> int:
        """Return the `slot_s` of a processing step on a node that is `speedup` times as fast as usual."""
        return max(1, math.ceil(self.duration_s[step] / speedup + self._guard_s[step]))

    def size_mb(self, steps: Iterable[str]) -> float:
        """Return the total size of the outputs of `steps`."""
        return float(sum(self.artifacts[step].size_mb for step in steps))

    def slots_s(self, steps: Sequence[str]) -> Ints:
        return np.array([self.slot_s[step] for step in steps], np.int64)

    def buffer_after_s(self, steps: Iterable[str]) -> int:
        """Return the longest buffer of `steps`."""
        return max(self.buffer_s[step] for step in steps)

    def reads(self, steps: Sequence[str]) -> list[str]:
        """Return the outputs that `steps` read from other steps."""
        inputs = (name for step in steps for name in self.job.step[step].inputs)
        return [name for name in dict.fromkeys(inputs) if name not in steps]

    def shortest_merge_s(self, merge: Sequence[str], speedup: float) -> int:
        """Return the least time from the arrival of any input of the steps in `merge` until they have all run."""
        rest_s: dict[str, int] = {}
        for step in reversed(merge):
            readers = self.artifacts[step].readers
            rest_s[step] = self.slot_at(step, speedup) + max(rest_s.get(reader, 0) for reader in readers)
        reads_inputs = (s for s in merge if not rest_s.keys() >= set(self.job.step[s].inputs))
        return min((rest_s[step] for step in reads_inputs), default=0)

    def longest_chain_s(self, steps: Set[str]) -> float:
        """Return the longest time that processing steps among `steps` take one after another, at the usual speed."""
        ends_s: dict[str, float] = {}
        for step in (step for step in self.steps if step.inputs and step.id in steps):
            ends_s[step.id] = self.duration_s[step.id] + max(ends_s.get(name, 0) for name in step.inputs)
        return max(ends_s.values(), default=0)

    def largest_need(self) -> tuple[str, float]:
        """Return the part of the job that needs the most storage on one satellite, in words, and its need in MB."""
        needs_mb = {f"'{name}' and its steps": p.size_mb for name, p in self.pipelines.items()}
        if self.merge and not self._may_merge_on_ground:
            exports_mb = sum(pipeline.export_mb for pipeline in self.pipelines.values())
            needs_mb["the steps that join its captures"] = exports_mb + self.size_mb(self.merge)
        return max(needs_mb.items(), key=lambda need: need[1], default=("its steps", 0))

    def _pipeline(self, steps: list[Step]) -> TilePipeline:
        names = tuple(step.id for step in steps)
        exports = tuple(
            name for name in names if not self.capture_of.keys() >= set(self.artifacts[name].readers)
        )
        return TilePipeline(steps[0], names[1:], exports, self.size_mb(exports), self.size_mb(names))


class Branch(NamedTuple):
    """A part of the job whose outputs must reach the aggregator, or the ground if no merge stage is left to run.

    It is a tile pipeline, or in a repair also a step of the merge stage that has already run.
    """

    outputs: tuple[str, ...]
    pipeline: TilePipeline | None
    """The pipeline, if the tile may be captured. In a repair that may be although its data still exists."""
    steps_left: tuple[str, ...] | None
    """The steps that are still to be run on the data that exists. It is None if the tile must be captured."""


class Taking(NamedTuple):
    """The site that takes another job's product for a `product` step, and from when it has it."""

    site: int
    ready_s: int


@dataclass(frozen=True)
class Work:
    """The steps that the planner must schedule, and the existing data that they can read.

    For a first plan these are all of the job's steps. For a repair they are those that must be scheduled again.
    """

    graph: JobGraph
    steps: Set[str]
    available: dict[str, Artifact] = field(default_factory=dict)
    """The outputs that exist, or will exist without any new command, with their holders."""
    lasting: dict[str, Artifact] = field(default_factory=dict)
    """The same outputs, less the copies that relays keep only for a while."""
    to_protect: list[str] = field(default_factory=list)
    """The available outputs that should have two holders."""
    old_nodes: dict[str, int] = field(default_factory=dict)
    """The satellite in the old plan, for each step that keeps its attempt number if it is scheduled there again."""
    running: Set[str] = frozenset()
    """The steps that have begun and not yet ended."""
    keeps_tiles: bool = False
    """Whether no tile may be captured again unless it must be."""
    takings: dict[str, Taking] = field(default_factory=dict)
    """The `product` steps that have just been placed. Their outputs are among those that are `available`."""

    @cached_property
    def merge(self) -> tuple[str, ...]:
        """The steps of the merge stage that must be scheduled."""
        return tuple(step for step in self.graph.merge if step in self.steps)

    @property
    def taken_s(self) -> int:
        """When the last of the `takings` is ready, or 0."""
        return max((taking.ready_s for taking in self.takings.values()), default=0)

    @property
    def merge_s(self) -> int:
        return sum(self.graph.slot_s[step] for step in self.merge)

    @cached_property
    def branches(self) -> list[Branch]:
        graph = self.graph
        outputs: dict[str, list[str]] = {}
        for name in graph.reads(self.merge) or [graph.job.product]:
            outputs.setdefault(graph.capture_of.get(name, name), []).append(name)
        # All that descends from a new capture must run again, so that is a choice only while it must run anyway.
        may_capture = (
            graph.job.product in self.steps and len(self.merge) == len(graph.merge) and not self.keeps_tiles
        )
        branches = []
        for root, names in outputs.items():
            pipeline = graph.pipelines.get(root)
            steps = pipeline.step_ids if pipeline else ()
            left = tuple(step for step in steps if step in self.steps)
            must_capture = root in self.steps
            # A tile that is late because one of its steps runs long would be no quicker for a new capture.
            is_running = not self.running.isdisjoint(steps)
            # Nor is data given up for a capture that may turn out cloudy.
            is_kept = is_running or graph.job.step[root].max_cloud_percent is not None
            pipeline = pipeline if must_capture or (may_capture and not is_kept) else None
            branches.append(Branch(tuple(names), pipeline, None if must_capture else left))
        return branches

    @property
    def old_aggregator(self) -> int | None:
        return self.old_nodes.get(self.merge[-1]) if self.merge else None
