"""A job as the planner sees it, and the part of it that is still to be placed.

A *strand* is a capture with all the steps that depend on that capture alone. It runs on the satellite that
captures, since its data only shrinks there. All other steps are the *trunk*, which runs on one *joiner*.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass, field
from typing import NamedTuple

from overfly.model.fleet import Fleet
from overfly.model.job import CAPTURE, Job, Step
from overfly.model.job_format import duration_s, output_sizes_mb
from overfly.model.plan import piece_count

SHORT_ROW = 4
"""A step's output is written to disk after its time is up, and a step guard may not cover that. Along a strand or
trunk the shortfalls add up, so from this many steps on the guard is doubled."""


class Strand(NamedTuple):
    capture: Step
    steps: tuple[Step, ...]
    """Those after the capture."""
    exports: tuple[str, ...]
    """The outputs that the trunk or the downlink reads."""
    export_mb: float
    size_mb: float
    """Of all its outputs. The maker frees the others, its *working* outputs, once the exports are saved."""


class Shape:
    def __init__(self, job: Job, fleet: Fleet) -> None:
        self.job = job
        self.steps = job.steps[:-1]
        self.size_mb = output_sizes_mb(job, fleet)
        self.duration_s = {step.id: duration_s(step, self.size_mb, fleet) for step in self.steps}
        piece_mb = fleet.settings.piece_mb
        self.pieces = {step.id: range(piece_count(self.size_mb[step.id], piece_mb)) for step in self.steps}
        self.strand_of: dict[str, str] = {}
        """For each step outside the trunk, its capture."""
        members: dict[str, list[Step]] = {}
        for step in self.steps:
            roots = {step.id} if step.op == CAPTURE else {self.strand_of.get(name) for name in step.inputs}
            if len(roots) == 1 and (root := roots.pop()) is not None:
                self.strand_of[step.id] = root
                members.setdefault(root, []).append(step)
        self.strands = {root: self._strand(steps) for root, steps in members.items()}
        self.trunk = tuple(step for step in self.steps if step.id not in self.strand_of)
        self.slot_s = {capture: max(1, math.ceil(self.duration_s[capture])) for capture in self.strands}
        for row in (self.trunk, *(strand.steps for strand in self.strands.values())):
            for i, step in enumerate(row):
                guard_s = fleet.settings.step_guard_s * (1 if i < SHORT_ROW else 2)
                self.slot_s[step.id] = max(1, math.ceil(self.duration_s[step.id] + guard_s))

    def total_mb(self, steps: Collection[Step]) -> float:
        return sum(self.size_mb[step.id] for step in steps)

    def needs_mb(self) -> dict[str, float]:
        """What must be in one store at once, for each strand and for the trunk."""
        needs_mb = {f"'{name}' and its steps": s.size_mb for name, s in self.strands.items()}
        if self.trunk:
            exports_mb = sum(strand.export_mb for strand in self.strands.values())
            needs_mb["the steps that join its captures"] = exports_mb + self.total_mb(self.trunk)
        return needs_mb

    def _strand(self, steps: list[Step]) -> Strand:
        exports = [s for s in steps if any(r not in self.strand_of for r in self.job.readers[s.id])]
        names = tuple(step.id for step in exports)
        return Strand(steps[0], tuple(steps[1:]), names, self.total_mb(exports), self.total_mb(steps))


Holders = dict[int, int]
"""For one piece: from when each node has it."""


@dataclass
class Work:
    """What is to be placed. For a first plan that is everything."""

    shape: Shape
    strands: list[Strand]
    trunk: list[Step]
    tails: list[list[Step]] = field(default_factory=list)
    """For each strand that is under way, its steps still to be placed."""
    stock: dict[str, list[Holders]] = field(default_factory=dict)
    """By step and piece: the copies that exist, or will without any new order."""
    to_protect: list[str] = field(default_factory=list)
    """The outputs in stock that should have two holders."""
    old_nodes: dict[str, int] = field(default_factory=dict)
    """Where steps would keep their attempt."""

    @classmethod
    def whole(cls, shape: Shape) -> "Work":
        return cls(shape, list(shape.strands.values()), list(shape.trunk))
