"""The context that every rule of the check is given."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable, Sequence
from copy import copy
from functools import cached_property
from itertools import dropwhile
from typing import NamedTuple

from overfly.audit.events import Booked, Delivered, Failure, JobEvent, Ordered, Pooled, Replanned, Stored
from overfly.audit.geometry import Orbits
from overfly.audit.job_log import JobLog, JobLogs
from overfly.audit.outages import Outages
from overfly.audit.record import Contact, Record
from overfly.audit.room import Room
from overfly.audit.tolerance import Tolerance
from overfly.audit.verdict import Rule, Verdict
from overfly.model.fleets.almanac import Almanac
from overfly.model.fleets.fleet import Capabilities
from overfly.model.jobs.job import Job, Step
from overfly.model.jobs.job_format import duration_s, key_of, output_sizes_mb
from overfly.workloads.workload import run_limit_s


class Notice(NamedTuple):
    """A node's knowledge of a failure at another node: when the failure was reported, and when this node heard."""

    about_s: float
    heard_s: float


class Audit:
    """The state that all rules share while one run is checked: its record, its faults, and the verdict so far."""

    def __init__(self, record: Record) -> None:
        self.record = record
        self.fleet, self._almanac = record.fleet, Almanac(record.versions)
        self.stations = frozenset(station.name for station in record.fleet.stations)
        lead_s = record.greatest_lead.lead_s if record.greatest_lead else 0.0
        self.tolerance = Tolerance.at(0 if record.summary.simulated else record.summary.speed, lead_s)
        self.outages = Outages(record)
        self.verdict = Verdict()
        self.noticed: defaultdict[tuple[str, str], list[Notice]] = defaultdict(list)
        """What each node has learned of failures at other nodes, keyed by (observing node, failed node)."""
        self.setbacks: defaultdict[str, list[Failure]] = defaultdict(list)
        """The failure events that name each job."""
        self.found_down_s: defaultdict[str, list[float]] = defaultdict(list)
        """When ground control has concluded that each node was down."""
        for failure in record.failures:
            for node in failure.about if failure.kind == "node_down" else ():
                self.found_down_s[node].append(failure.t)
            # A `link_taken` only repeats what its node had learned before.
            for other in () if failure.kind == "link_taken" else failure.about:
                self.noticed[failure.node, other].append(Notice(failure.t, failure.t))
            for key in failure.jobs:
                self.setbacks[key].append(failure)
        for events in record.job_events.naming("replanned"):
            self._follow_repairs(events)
        self.pooled: defaultdict[str, list[Pooled]] = defaultdict(list)
        for event in record.pooled:
            self.pooled[event.job].append(event)
        self.job_logs = JobLogs(record)
        self.room = Room(record, self.job_logs, self.outages)
        self._jobs: dict[str, Job | None] = {}
        self._products_mb: dict[tuple[str, float], float] = {}
        self.overruns = [f for f in record.failures if f.kind == "overrun" and f.lag_s > 0]
        self.overruns_of: defaultdict[str, list[Failure]] = defaultdict(list)
        for overrun in self.overruns:
            for node in overrun.about or (overrun.node,):
                self.overruns_of[node].append(overrun)
        ordered = [line for line in record.workload if self.has_client(key_of(line.job) or "")]
        self.ran_out = record.end_s >= run_limit_s(ordered, record.fleet) - self.tolerance.act_s
        self.ends_without_control = self.outages.control_is_out(record.end_s, self.tolerance.act_s)

    def job(self, key: str | None) -> Job | None:
        """Return the valid job with this key, if there is one."""
        if key is not None and key not in self._jobs:
            self._jobs[key] = log.job if (log := self.job_logs.get(key)) else None
        return None if key is None else self._jobs[key]

    def has_client(self, key: str) -> bool:
        """Return whether a client of the run follows this job. None follows a shared tile, or another client's job."""
        return key not in self.record.pooled_run.cells and key not in self.record.unfollowed

    def next_overrun_s(self, from_s: float) -> float:
        """Return when any node first logged an overrun from `from_s` on, or infinity."""
        first = self._first_overrun(from_s)
        return self.overruns[first].t if first < len(self.overruns) else math.inf

    def allowed_delay_s(self, due_s: float, done_s: float) -> float:
        """Return how late a client or the fault injector may act, given the overruns until it did.

        On a host that is behind, they get its lag and the time for a restart.
        """
        act_s = self.tolerance.act_s
        overruns = self.overruns[self._first_overrun(due_s) : self._first_overrun(done_s + act_s)]
        return max((overrun.lag_s + self.tolerance.recovery_s for overrun in overruns), default=act_s)

    def _first_overrun(self, from_s: float) -> int:
        return bisect_left(self.overruns, from_s, key=lambda overrun: overrun.t)

    def flag(self, rule: Rule, message: str) -> None:
        self.verdict.flag(rule, message)

    def sizes_mb(self, job: Job) -> dict[str, float]:
        """Return the real size of each of the job's outputs."""
        return self._sizes_mb(job, self.record.variation.size_factor, math.inf)

    def declared_mb(self, job: Job) -> dict[str, float]:
        """Return the size of each of the job's outputs by the fleet file.

        Another job's product was booked by what was known of it then, so it counts as the least that it was.
        """
        return self._sizes_mb(job, None, 1)

    def _sizes_mb(
        self, job: Job, factor: Callable[[str, str], float] | None, most: float
    ) -> dict[str, float]:
        known_mb = {step.id: self._product_mb(step.job, most) for step in job.product_steps}
        return output_sizes_mb(job, self.fleet, factor, known_mb)

    def _product_mb(self, key: str, most: float) -> float:
        """Return the size of a job's product if no output varies by a factor above `most`."""
        if (key, most) not in self._products_mb:
            self._products_mb[key, most] = 0  # Jobs that were refused may name each other.
            if job := self.job(key):
                factor = self.record.variation.size_factor
                sizes_mb = self._sizes_mb(job, lambda *output: min(most, factor(*output)), most)
                self._products_mb[key, most] = sizes_mb[job.product]
        return self._products_mb[key, most]

    def wanted_until_s(self, log: JobLog) -> float:
        """Return the latest deadline of a job, of those that read its product, and so on.

        A reader wants nothing once it has ended, and passes on no other's need.
        """
        wanted_s, counts_until_s, left = log.due_s, {log.key: math.inf}, [log.key]
        while left:
            for reader in self._readers[key := left.pop()]:
                until_s = min(counts_until_s[key], reader.ended_s)
                if until_s > counts_until_s.get(reader.key, -math.inf):
                    wanted_s, counts_until_s[reader.key] = max(wanted_s, min(reader.due_s, until_s)), until_s
                    left.append(reader.key)
        return wanted_s

    @cached_property
    def _readers(self) -> defaultdict[str, list[JobLog]]:
        readers = defaultdict[str, list[JobLog]](list)
        for log in list(self.job_logs.values()):
            for source in self.sources_of(log):
                readers[source.key].append(log)
        return readers

    def sources_of(self, log: JobLog) -> list[JobLog]:
        """Return the jobs whose products one reads, as far as they were admitted before it."""
        if not (log.job and log.job.product_steps and log.all(Booked)):
            return []
        keys = dict.fromkeys(step.job for step in log.job.product_steps)
        sources = (self.job_logs[key] for key in keys if key in self.job_logs)
        return [source for source in sources if source.may_be_admitted_by(log.all(Booked)[0].t)]

    @cached_property
    def readers_of(self) -> defaultdict[str, list[str]]:
        """The keys of the admitted jobs that read each job's product."""
        readers: defaultdict[str, list[str]] = defaultdict(list)
        for log in self.job_logs.values() if self.fleet.ground else ():
            for source in self.sources_of(log):
                readers[source.key].append(log.key)
        return readers

    def without_verdict(self) -> "Audit":
        """Return this audit for a second look at a job, in which what is wrong with that is not flagged again."""
        other = copy(self)
        other.verdict = Verdict()
        return other

    def hardware(self, node: str, time_s: float, version: int | None = None) -> Capabilities:
        """Return what a node has by the fleet file that holds at a time, of all or of those up to `version`."""
        almanac = self._almanac
        if version is not None and version < almanac.roster_number:
            almanac = almanac.up_to(max(version, almanac.joined_in(node)))
        return almanac.roster(self.fleet, time_s).capabilities[node]

    def step_s(self, job: Job, step: Step, sizes_mb: dict[str, float], node: str, at_s: float = 0) -> float:
        """Return how long a processing step really takes on `node`, given the real sizes of the job's outputs."""
        return self.declared_s(step, sizes_mb, node, at_s) * self.record.variation.time_factor(
            job.key, step.id
        )

    def declared_s(self, step: Step, sizes_mb: dict[str, float], node: str, at_s: float = 0) -> float:
        """Return how long a processing step takes on `node` by the fleet file."""
        return duration_s(step, sizes_mb, self.fleet) / self.hardware(node, at_s).speedup

    def processors(self, node: str) -> int:
        """Return how many steps the node may run at once."""
        return self.fleet.capabilities[node].processors

    @cached_property
    def orbits(self) -> Orbits:
        return Orbits(self.fleet, self.record.versions)

    @cached_property
    def contacts_of(self) -> defaultdict[str, list[Contact]]:
        """Each node's contacts but its hails, in order of start."""
        contacts: defaultdict[str, list[Contact]] = defaultdict(list)
        for contact in (c for c in self.record.contacts if not c.is_hail):
            for node in {contact.a, contact.b}:
                contacts[node].append(contact)
        return contacts

    @cached_property
    def longest_contact_s(self) -> float:
        return max((contact.end_s - contact.start_s for contact in self.record.contacts), default=0)

    @cached_property
    def unheard_by(self) -> defaultdict[str, list[Contact]]:
        """The added contacts for which each node did not point."""
        contacts: defaultdict[str, list[Contact]] = defaultdict(list)
        for contact in self.record.unheard:
            contacts[contact.a].append(contact)
        return contacts

    @cached_property
    def contact_from(self) -> dict[tuple[str, str | None, float | None], Contact]:
        """Each contact that is no hail, by either of its nodes, the other node and its start."""
        contacts = (c for c in self.record.contacts if not c.is_hail)
        return {(a, b, c.start_s): c for c in contacts for a, b in ((c.a, c.b), (c.b, c.a))}

    @cached_property
    def products_copied(self) -> list[Stored]:
        """The pieces that went from one station to another after their job was delivered, in order of time."""
        events = (
            event
            for events in self.record.job_events.values()
            for event in dropwhile(lambda event: type(event) is not Delivered, events)
        )
        stored = (event for event in events if type(event) is Stored and event.source in self.stations)
        return sorted((event for event in stored if event.node in self.stations), key=lambda event: event.t)

    def _follow_repairs(self, events: Sequence[JobEvent]) -> None:
        """Add to `noticed` the failures that satellites learned of through the commands in one job's `events`.

        A command tells a satellite of the faulty nodes that its plan, and each earlier plan of the job, was made to
        avoid.
        """
        repairs = [event for event in events if isinstance(event, Replanned)]
        for command in (event for event in events if repairs and isinstance(event, Ordered)):
            for repair in repairs:
                if repair.revision is not None and repair.revision <= (command.revision or 0):
                    for other in repair.about:
                        self.noticed[command.node, other].append(Notice(repair.t, command.t))
