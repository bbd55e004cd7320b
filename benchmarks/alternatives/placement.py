"""Places steps for contact graph routing: each step runs where its data is.

A tile goes to the satellite that can capture it and finish its own steps first, by a calendar of the
processors, strongly preferring few satellites per job. Steps that join tiles run on the holder of most
of that data. Links play no part in either choice.
"""

import math
from collections import Counter
from typing import NamedTuple

import numpy as np

from benchmarks.alternatives.tasking import Calendar, Request, Tasking, first_free
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import DOWNLINK
from overfly.model.jobs.job_format import duration_s, output_sizes_mb
from overfly.orbits.kernel import Floats, Ints

SPLIT_S = 4800
"""Spreading a job over one more satellite must gain this much."""
_WINDOWS_TRIED = 40


class Placement(NamedTuple):
    node: dict[str, int]
    """The node of each step. The downlink's node is the ground."""
    captured_s: dict[str, float]


class Placer:
    def __init__(self, fleet: Fleet, tasking: Tasking, end_s: float) -> None:
        self._fleet, self._tasking = fleet, tasking
        self._processors: Calendar = np.zeros((len(fleet.satellites), math.ceil(end_s)), np.bool_)

    def place(self, request: Request) -> Placement | None:
        """Place a job's steps. Returns None if some capture has no free camera before the deadline."""
        job, fleet = request.job, self._fleet
        sizes_mb = output_sizes_mb(job, fleet)
        roots: dict[str, set[str]] = {}
        for step in job.steps[:-1]:
            roots[step.id] = set().union(*(roots[name] for name in step.inputs)) or {step.id}
        placed = Placement({job.steps[-1].id: len(fleet.satellites)}, {})
        held_mb: Counter[int] = Counter()
        done_s: dict[int, float] = {}
        taken: list[tuple[int, float, float, float]] = []
        tiles = len(roots[job.product])
        for capture, *windows in self._tasking.opportunities(request):
            satellites, start_s, until_s = (column[:_WINDOWS_TRIED] for column in windows)
            if not len(satellites):
                for satellite, capture_s, end_s, work_s in taken:
                    self._tasking.mark(satellite, capture_s, taken=False)
                    self._mark(satellite, end_s, work_s, taken=False)
                return None
            own = [name for name in roots if roots[name] == {capture.id}]
            work_s = sum(duration_s(job.step[name], sizes_mb, fleet) for name in own[1:])
            ends_s = self._finish_s(satellites, start_s + self._tasking.capture_s, work_s)
            room = (until_s - start_s) // self._tasking.capture_s
            others = np.ceil(np.maximum(tiles - len(placed.captured_s) - room, 0) / room.max())
            best = int(
                np.argmin(ends_s + SPLIT_S * (others + [s not in held_mb for s in satellites.tolist()]))
            )
            satellite = int(satellites[best])
            self._tasking.mark(satellite, start_s[best])
            self._mark(satellite, ends_s[best], work_s)
            taken.append((satellite, start_s[best], ends_s[best], work_s))
            placed.node.update(dict.fromkeys(own, satellite))
            placed.captured_s[capture.id] = float(start_s[best]) + self._tasking.capture_s
            held_mb[satellite] += sum(sizes_mb[name] for name in own if set(job.readers[name]) - set(own))
            done_s[satellite] = max(done_s.get(satellite, 0), ends_s[best])
        aggregator = max(held_mb, key=held_mb.__getitem__)
        joins = [step for step in job.steps if step.op != DOWNLINK and len(roots[step.id]) > 1]
        placed.node.update((step.id, aggregator) for step in joins)
        work_s = sum(duration_s(step, sizes_mb, fleet) for step in joins)
        ends_s = self._finish_s(np.array([aggregator], np.int32), np.array([max(done_s.values())]), work_s)
        self._mark(aggregator, ends_s[0], work_s)
        return placed

    def _finish_s(self, satellites: Ints, from_s: Floats, work_s: float) -> Floats:
        last_s = np.full(len(satellites), float(self._processors.shape[1]))
        starts_s = first_free(self._processors, satellites, from_s, math.ceil(work_s), last_s)
        return np.minimum(starts_s + math.ceil(work_s), last_s)

    def _mark(self, satellite: int, end_s: float, work_s: float, taken: bool = True) -> None:
        self._processors[satellite, int(end_s) - math.ceil(work_s) : int(end_s)] = taken
