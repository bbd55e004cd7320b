"""Running totals of what the live jobs of each analyst take, so that no check of a limit goes over the jobs.

Nothing is stored for this. A new leader adds up the jobs that it reads from the records, before it admits any.
"""

from collections import Counter, defaultdict
from collections.abc import Container, Iterable
from itertools import repeat
from operator import add
from typing import NamedTuple

import numpy as np

from overfly.model import codec
from overfly.model.fleets.fleet import Fleet
from overfly.model.jobs.job import Job, JobRecord
from overfly.model.jobs.job_format import peak_data_mb
from overfly.model.jobs.plan import Plan
from overfly.model.messaging.real_sizes import output_bytes, product_bytes
from overfly.resources import timelines as tl
from overfly.resources.kinds import TRANSMITTER
from overfly.resources.ledger import Ledger

PROCESSORS, CROSSLINKS, ANTENNAS = POOLS = range(3)
"""The kinds of resource whose time is added up over the whole fleet."""
_POOL_OF = {tl.COMPUTE: PROCESSORS, tl.TRANSMIT: CROSSLINKS}
_BIN_S = 60
_HOUR_S = 3600
_STEP_BYTES = 200
"""About how much a step adds to its job's plan, beside its own text."""

_Seconds = dict[int, int]
"""The time that is reserved, by the bin's number times the number of pools, plus the pool."""
_Bytes = Counter[tuple[int, str | None]]
"""Real sizes by the hour in which the data is made, and by the station that gets it. None counts all products."""


class Use(NamedTuple):
    """The seconds of a resource that one analyst's jobs have reserved, and those that all jobs have."""

    own_s: float
    all_s: float


class Coming(NamedTuple):
    """The real size of some jobs' products, and of what those jobs bring to each station."""

    product_bytes: int
    station_bytes: Counter[str]


class _Capture(NamedTuple):
    satellite: int
    start_s: int
    end_s: int
    job: str
    owner: str


class _Counted(NamedTuple):
    owner: str
    data_mb: int
    record_bytes: int
    quota_mb: int


class _Reserved(NamedTuple):
    owner: str
    plan: Plan
    seconds: _Seconds
    captures: list[_Capture]
    sizes: _Bytes


def quota_mb(job: Job, data_mb: int) -> int:
    """Return what a quota counts for a job with so much data. It counts the captures of shared tiles for each job that
    reads them, though the fleet stores them once.
    """
    return max(data_mb, round(sum(step.captured_mb for step in job.product_steps)))


class Usage:
    def __init__(self, fleet: Fleet, ledger: Ledger) -> None:
        self._fleet, self._ledger = fleet, ledger
        self._stations = {station.name for station in fleet.stations}
        terminals = np.array([fleet.capabilities[satellite.name].terminals for satellite in fleet.satellites])
        self._ground_radios = set(
            (ledger.resources.first[TRANSMITTER, : len(terminals)] + terminals).tolist()
        )
        """A satellite's ground radio follows its terminals. Its time measures the use of the stations' antennas."""
        self.jobs, self.data_mb = Counter[str](), Counter[str]()
        """By owner: how many jobs count against the quota, and their data."""
        self.record_bytes = Counter[str]()
        """By owner: the size of those jobs themselves. Every site keeps several copies of each in memory."""
        self.quota_mb = Counter[str]()
        """By owner: what the quota counts for the data of those jobs."""
        self.all_data_mb = 0
        self._counted: dict[str, _Counted] = {}
        self._reserved: dict[str, _Reserved] = {}
        self._untallied: dict[str, tuple[str, Plan]] = {}
        """The inherited plans whose reservations are not in the sums yet, each with its owner."""
        self._own: defaultdict[str, _Seconds] = defaultdict(dict)
        self._all: _Seconds = {}
        self._captures: defaultdict[tuple[int, int], set[_Capture]] = defaultdict(set)
        """The captures by their satellite and the bin in which they begin."""
        self._longest_capture_s = 0
        self.product_bytes, self.station_bytes = 0, Counter[str]()
        """The real size of the products of all the jobs that have a plan, and of what those bring to each station."""
        self._sizes = _Bytes()

    def data_of(self, job: Job) -> int:
        """Return how many MB a job counts as."""
        return round(peak_data_mb(job, self._fleet))

    def count(self, owner: str, job: Job) -> None:
        """Count a job against its owner's quota, unless it is counted already."""
        if job.key not in self._counted:
            size_bytes = len(codec.encode(job)) + _STEP_BYTES * len(job.steps)
            data_mb = self.data_of(job)
            counted = self._counted[job.key] = _Counted(owner, data_mb, size_bytes, quota_mb(job, data_mb))
            self._add_job(counted, 1)

    def discount(self, key: str) -> None:
        """Stop counting a job against its owner's quota, since it has ended or was not admitted."""
        if key in self._counted:
            self._add_job(self._counted.pop(key), -1)

    def _add_job(self, job: _Counted, sign: int) -> None:
        self.jobs[job.owner] += sign
        self.data_mb[job.owner] += sign * job.data_mb
        self.record_bytes[job.owner] += sign * job.record_bytes
        self.quota_mb[job.owner] += sign * job.quota_mb
        self.all_data_mb += sign * job.data_mb

    def follow(self, record: JobRecord, job: Job, plan: Plan, *, is_inherited: bool = False) -> None:
        """Count a job's latest plan, in place of its last. An ended job keeps its reservations until it is closed.

        An inherited job counts against its quota at once. Its reservations wait for `tally`, since summing them would
        take a third of a new leader's time.
        """
        foreseen = self._reserved.get(job.key)
        if not (foreseen and foreseen.plan is plan and foreseen.owner == record.owner):
            self.forget(job.key)
            self._untallied[job.key] = record.owner, plan
        if not record.ended:
            self.count(record.owner, job)
        if not is_inherited:
            self.tally(job.key)

    def foresee(self, owner: str, plan: Plan) -> None:
        """Sum up a new plan's reservations ahead of `follow`, as a site does that may come to lead."""
        self._untallied[plan.job] = owner, plan
        self.tally(plan.job)

    def untallied(self) -> list[str]:
        """Return the keys of the plans that wait for `tally`."""
        return list(self._untallied)

    def tally_some(self) -> bool:
        """Tally one plan that waits, and return whether there was one."""
        if (key := next(iter(self._untallied), None)) is not None:
            self.tally(key)
        return key is not None

    def tally(self, key: str) -> None:
        if key not in self._untallied:
            return
        reserved = self._reserved[key] = self._reserved_by(*self._untallied.pop(key))
        self._add(reserved, 1)
        for capture in reserved.captures:
            self._captures[capture.satellite, capture.start_s // _BIN_S].add(capture)
            self._longest_capture_s = max(self._longest_capture_s, capture.end_s - capture.start_s)

    def forget(self, key: str) -> None:
        """Stop counting a job's reservations."""
        self._untallied.pop(key, None)
        if reserved := self._reserved.pop(key, None):
            self._add(reserved, -1)
            for capture in reserved.captures:
                self._captures[place := (capture.satellite, capture.start_s // _BIN_S)].discard(capture)
                if not self._captures[place]:
                    del self._captures[place]

    def has_plan(self, key: str) -> bool:
        return key in self._reserved or key in self._untallied

    def has_reserved(self, owner: str) -> bool:
        return owner in self._own

    def of_pool(self, owner: str, pool: int, start_s: float, span_s: int) -> Use:
        """Return the use of a pool in a span, which is taken to begin on a whole minute."""
        first = int(start_s // _BIN_S)
        keys = range(first * len(POOLS) + pool, (first + span_s // _BIN_S) * len(POOLS), len(POOLS))
        return Use(
            *(sum(map(totals.get, keys, repeat(0))) for totals in (self._own.get(owner, {}), self._all))
        )

    def of_cameras(self, owner: str, windows: Iterable[tuple[int, float, float]]) -> Use:
        """Return the use of the cameras in these windows, each of which is a satellite's number, a start and an end."""
        own_s = all_s = 0.0
        for satellite, start_s, end_s in windows:
            first = int((start_s - self._longest_capture_s) // _BIN_S)
            for number in range(first, int(end_s // _BIN_S) + 1):
                for capture in self._captures.get((satellite, number), ()):
                    overlap_s = max(0, min(capture.end_s, end_s) - max(capture.start_s, start_s))
                    own_s, all_s = own_s + overlap_s * (capture.owner == owner), all_s + overlap_s
        return Use(own_s, all_s)

    def coming_by(self, until_s: float) -> Coming:
        """Return the part of `product_bytes` and `station_bytes` that is made by the end of the hour of `until_s`."""
        products, stations, last = 0, Counter[str](), until_s // _HOUR_S
        for (hour, station), size_bytes in self._sizes.items():
            if hour > last:
                continue
            if station is None:
                products += size_bytes
            else:
                stations[station] += size_bytes
        return Coming(products, stations)

    def _add(self, reserved: _Reserved, sign: int) -> None:
        for (hour, station), size_bytes in reserved.sizes.items():
            if station is None:
                self.product_bytes += sign * size_bytes
            else:
                self.station_bytes[station] += sign * size_bytes
            if left_bytes := self._sizes.pop((hour, station), 0) + sign * size_bytes:
                self._sizes[hour, station] = left_bytes
        for totals in (self._own[reserved.owner], self._all):
            for key, seconds in reserved.seconds.items():
                if total := totals.pop(key, 0) + sign * seconds:
                    totals[key] = total
        if not self._own[reserved.owner]:
            del self._own[reserved.owner]

    def _reserved_by(self, owner: str, plan: Plan) -> _Reserved:
        rows, resources = self._ledger.unpack(plan.reservations), self._ledger.resources
        rows = rows[rows[:, tl.RESOURCE] < resources.exclusive_count]
        seconds, captures = defaultdict[int, int](int), []
        for resource, start_s, end_s, purpose in rows[
            :, [tl.RESOURCE, tl.START, tl.END, tl.PURPOSE]
        ].tolist():
            if purpose == tl.CAPTURE:
                captures.append(_Capture(resources.node.item(resource), start_s, end_s, plan.job, owner))
            elif (pool := ANTENNAS if resource in self._ground_radios else _POOL_OF.get(purpose)) is not None:
                while start_s < end_s:
                    until_s = min(end_s, (start_s // _BIN_S + 1) * _BIN_S)
                    seconds[start_s // _BIN_S * len(POOLS) + pool] += until_s - start_s
                    start_s = until_s
        return _Reserved(owner, plan, seconds, captures, self._sizes_of(plan))

    def _sizes_of(self, plan: Plan) -> _Bytes:
        """A station keeps what it makes or is brought until the job ends. It is charged for each such output whole."""
        fleet, sizes = self._fleet, _Bytes()
        places = {(task.node, task.output) for task in plan.tasks if task.node in self._stations}
        hops = ((hop.to, it.output) for it in plan.transfers for hop in it.route if hop.to in self._stations)
        places.update(hops)
        tasks, last = {task.output: task for task in plan.tasks}, plan.tasks[-1]
        whole_bytes = product_bytes(fleet.settings, last.size_mb, last.op)
        sizes[int(last.start_s // _HOUR_S), None] = whole_bytes
        for node, output in places:
            if task := tasks.get(output):
                size_bytes = whole_bytes if task is last else output_bytes(fleet.settings, task.size_mb)
                sizes[int(task.start_s // _HOUR_S), node] += size_bytes
        return sizes


class SupposedUsage(Usage):
    """The `real` totals, as they would be with some more jobs. It changes nothing in them."""

    def __init__(self, real: Usage) -> None:
        super().__init__(real._fleet, real._ledger)
        self._real = real

    def suppose(self, owner: str, job: Job, plan: Plan) -> None:
        self.count(owner, job)
        self.foresee(owner, plan)

    def take_back(self, key: str) -> None:
        self.forget(key)
        self.discount(key)

    def count_all_but(self, ended: Container[str]) -> None:
        """Count the real jobs and the supposed ones against the quotas, but for those that will have `ended`."""
        self.jobs, self.data_mb, self.record_bytes, self.all_data_mb = Counter(), Counter(), Counter(), 0
        self.quota_mb = Counter()
        for key, job in (self._real._counted | self._counted).items():
            if key not in ended:
                self._add_job(job, 1)

    def has_reserved(self, owner: str) -> bool:
        return super().has_reserved(owner) or self._real.has_reserved(owner)

    def of_pool(self, owner: str, pool: int, start_s: float, span_s: int) -> Use:
        asked = owner, pool, start_s, span_s
        return Use(*map(add, super().of_pool(*asked), self._real.of_pool(*asked)))

    def of_cameras(self, owner: str, windows: Iterable[tuple[int, float, float]]) -> Use:
        asked = owner, list(windows)
        return Use(*map(add, super().of_cameras(*asked), self._real.of_cameras(*asked)))
