"""All that has been reported of one job, by satellites and by stations.

The reports are kept in memory only. A new leader sends every command again, and rebuilds them from the answers.
That does not do for *verdicts*, which are cloudy looks and errors that may pass. A satellite forgets those when it
restarts, and no plan need use it again. So they are written to the job's entry in the records.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.estimation.holders import Holders
from overfly.ground.estimation.plan_index import PlanIndex
from overfly.model.jobs.plan import Output, Plan, Task
from overfly.model.jobs.sources import NO_NEED, Need, Source
from overfly.model.messaging.messages import (
    ON_TIME_S,
    Detour,
    DetourKey,
    Holding,
    Report,
    Run,
    StepError,
    Telemetry,
)
from overfly.model.operations.incident import Failure
from overfly.model.overruns import LAG_LASTS_S

NO_ATTEMPT = 0
"""The attempt number of a step that has yet to be planned. Real attempts count from 1."""
TRIES = 8
"""A job fails once so many attempts at one step have met an error that may pass. Several nodes may share a host."""
_TRIES_SAVED = 8 * TRIES


class SatelliteReport(NamedTuple):
    at_s: float
    boot_s: float
    behind: dict[Output, float]
    """The steps that are behind their slots through no failure of the satellite, each with its real or expected end."""
    sending: dict[tuple[Output, int], float]
    """The pieces that wait there on a detour, by output and number, and when each should arrive."""
    backing: frozenset[tuple[Output, int]] = frozenset()
    """The pieces that it must keep, since relays count on them."""
    strays: frozenset[tuple[Output, int]] = frozenset()
    """The pieces of which it keeps only some fragments."""
    handed_over: frozenset[tuple[Output, int]] = frozenset()
    """The pieces that it has sent as planned, and then deleted on an order."""


@dataclass(slots=True)
class JobTelemetry:
    holders: Holders
    satellites: dict[str, SatelliteReport] = field(default_factory=dict)
    """The latest report of each satellite."""
    unable: set[str] = field(default_factory=set)
    """The stations that have had the whole product, and seemed unable to read it."""
    ends_s: dict[Output, float] = field(default_factory=dict)
    """The actual or expected end time of each step execution that has been reported as started."""
    starts_s: dict[Output, float | None] = field(default_factory=dict)
    made: set[Output] = field(default_factory=set)
    saved: set[Output] = field(default_factory=set)
    oversize_mb: dict[str, float] = field(default_factory=dict)
    """The size of each step's output that has turned out larger than declared."""
    cut_short_s: dict[str, float] = field(default_factory=dict)
    """The longest that each slow step had run when a battery cut it short."""
    dropped: set[Output] = field(default_factory=set)
    """The attempts that their nodes will never run."""
    called_off: set[Output] = field(default_factory=set)
    """The attempts that a repair has replaced. If one is taken up again, it counts only by the output that exists."""
    detours: dict[DetourKey, Detour] = field(default_factory=dict)
    missed: set[str] = field(default_factory=set)
    """The nodes at both ends of every contact that a piece has missed.

    All are remembered, since one miss causes later ones and only the first points to the faulty node.
    """
    failed: set[str] = field(default_factory=set)
    """The same, but without the contacts that pieces have missed only by being late."""
    errors: dict[str, StepError] = field(default_factory=dict)
    """The first failure of a plug-in that each node has reported. It counts even if a repair replaces that attempt."""
    passing_errors: dict[str, dict[Output, StepError]] = field(default_factory=dict)
    """By step, the failures that may pass. Only the last of `TRIES` counts among the `errors`."""
    failed_on: dict[Output, str] = field(default_factory=dict)
    """The node on which each of those attempts ran."""
    cloudy: dict[Output, float] = field(default_factory=dict)
    """The captures that a mask has found too cloudy, and their cloud in per cent."""
    _verdicts_saved: int = 0
    command_paths: dict[int, dict[str, tuple[str, ...]]] = field(default_factory=dict)
    """The nodes that carried each command, by plan revision and satellite.

    Old revisions are kept, since a late command may be reported only after further repairs.
    """
    inherited_paths: dict[str, frozenset[str]] = field(default_factory=dict)
    """The nodes that carried the unanswered commands of the revisions before this leader's first, by satellite."""
    rebooked_in: dict[Output, int] = field(default_factory=dict)
    """The revision that gave each attempt its present slot, if that was not the first plan."""
    lagged_s: dict[str, float] = field(default_factory=dict)
    """When each node that has reported on the job last said that it lags."""
    sources: dict[str, Source] = field(default_factory=dict)
    """The sequencer's latest word of the job that each `product` step stands for."""
    need: Need = NO_NEED
    """The sequencer's latest word of when the job's readers need its product."""
    due_s: float = math.inf
    """The job's deadline. A piece that is overdue is not taken for slow beyond that."""
    changes_of_stock: int = 0
    """How many reports have changed what a node holds, or must keep."""
    _index: PlanIndex | None = None

    def index(self, plan: Plan) -> PlanIndex:
        """Return the index of the plan that the reports are to be held against."""
        if self._index is None or not self._index.is_of(plan):
            self._index = PlanIndex(plan, self.holders.fleet)
        return self._index

    def add(self, telemetry: Telemetry, report: Report) -> bool:
        """Take in a satellite's report. Return False, and ignore it, if a later one has overtaken it."""
        last = self.satellites.get(telemetry.node)
        if last is not None and last.at_s >= telemetry.at_s:
            return False
        held = self.holders.has_what(telemetry.node)
        self.holders.add(telemetry, report.held)
        if telemetry.lags:
            self.lagged_s[telemetry.node] = telemetry.at_s
        behind = {run.output: run.end_s for run in report.behind}
        self.satellites[telemetry.node] = latest = SatelliteReport(
            telemetry.at_s,
            telemetry.boot_s,
            behind,
            {(s.output, s.piece): s.arrival_s for s in report.sending},
            _pieces_in(report.backing),
            _pieces_in(report.strays),
            _pieces_in(report.handed_over),
        )
        if last is None or last.backing != latest.backing or held != self.holders.has_what(telemetry.node):
            self.changes_of_stock += 1
        self.ends_s.update((run.output, run.end_s) for run in report.runs)
        self.starts_s.update((run.output, run.start_s) for run in report.runs)
        self.made.update(run.output for run in report.runs if run.end_s <= telemetry.at_s)
        self.saved.update(report.saved)
        self.dropped.update(report.dropped)
        self.oversize_mb.update(report.oversize_mb)
        for step, ran_s in report.cut_short_s.items():
            self.cut_short_s[step] = max(ran_s, self.cut_short_s.get(step, 0))
        self.cloudy.update(report.cloudy)
        for error in report.errors:
            self.add_error(telemetry.node, error)
        for detour in report.detours:
            if telemetry.boot_s > detour.issued_s:
                # A satellite that has restarted knows nothing of the contacts that it missed meanwhile.
                detour = replace(detour, is_late=False)
            self.missed.update(detour.about)
            # Only the last hop is known to have failed. The piece may have been merely late for those before.
            self.failed.update(() if detour.is_late else detour.about[-2:])
            if self.is_new(detour):
                self.detours[detour.key] = detour
        return True

    def awaits_source(self, task: Task, now_s: float) -> bool:
        """Return whether `task` has yet to take a product, which will not be there in time."""
        source = self.sources.get(task.output.step)
        is_late = source is not None and source.is_late_for(task.node, task.start_s, now_s)
        return is_late and task.output not in self.made

    def is_slowed_by_hosts(self, now_s: float, plan: Plan) -> bool:
        """Return whether the job's nodes lag. That may cost it time, but none of its tries.

        One node may lie, so its word alone counts only while the job's `plan` relies on it.
        """
        lagging = [node for node, at_s in self.lagged_s.items() if now_s < at_s + LAG_LASTS_S]
        return len(lagging) > 1 or any(node in plan.nodes() for node in lagging)

    def has_overrun(self, now_s: float, plan: Plan) -> bool:
        """Return whether a step of `plan` was last reported to be running, and its slot is over."""
        running = (task for task in plan.tasks if task.output in self.ends_s and task.output not in self.made)
        return any(task.end_s < min(now_s, self.ends_s[task.output] - ON_TIME_S) for task in running)

    def ends_after_cuts_s(self) -> dict[Output, float]:
        """Return when each attempt ended that has completed a step which was once cut short."""
        ends_s = self.ends_s.items() if self.cut_short_s else ()
        return {o: end_s for o, end_s in ends_s if o.step in self.cut_short_s and o in self.made}

    def is_dropped(self, output: Output) -> bool:
        return output in self.dropped or output in self.called_off or output.attempt == NO_ATTEMPT

    def given_up_for_variation(self) -> set[str]:
        """Return the steps of which a node has dropped an attempt for being too slow or too large."""
        return self.cut_short_s.keys() | self.oversize_mb.keys() & {output.step for output in self.dropped}

    def add_error(self, node: str, error: StepError) -> None:
        if error.may_pass:
            self.failed_on[error.output] = node
            (tries := self.passing_errors.setdefault(error.output.step, {}))[error.output] = error
            if len(tries) < TRIES:
                return
        self.errors.setdefault(node, error)

    def failed_tries(self) -> tuple[tuple[str, StepError], ...]:
        """Return the latest errors that may pass, each with its node, for the next leader."""
        latest = list(self.failed_on.items())[-_TRIES_SAVED:]
        return tuple((node, self.passing_errors[output.step][output]) for output, node in latest)

    @property
    def has_unsaved_verdicts(self) -> bool:
        return len(self.cloudy) + len(self.failed_on) > self._verdicts_saved

    def note_verdicts_saved(self) -> None:
        self._verdicts_saved = len(self.cloudy) + len(self.failed_on)

    def unanswered(self, nodes: Iterable[str]) -> dict[str, frozenset[str]]:
        """Return those of `nodes` that have been sent commands and have never reported, each with their carriers."""
        every: tuple[Mapping[str, Iterable[str]], ...] = (self.inherited_paths, *self.command_paths.values())
        silent = (node for node in nodes if node not in self.satellites)
        carriers = {
            node: frozenset[str]().union(*(paths.get(node, ()) for paths in every)) for node in silent
        }
        return {node: nodes for node, nodes in carriers.items() if nodes}

    def new_failures(self, telemetry: Telemetry, report: Report, now_s: float) -> tuple[Failure, ...]:
        """Return the detours and dropped steps in a report that has not been taken in yet, unless they are known."""
        node = telemetry.node
        if report.on_plan or (node in self.satellites and self.satellites[node].at_s >= telemetry.at_s):
            return ()
        detours = {detour.about: detour.at_s for detour in report.detours if self.is_new(detour)}
        failures = [Failure("detour", about, node, at_s, now_s) for about, at_s in detours.items()]
        # Each cloudy capture drops the mask that read it, and that is no sign of a fault.
        if len(report.dropped) > len(report.cloudy) and not self.dropped.issuperset(report.dropped):
            failures.append(Failure("step_dropped", (node,), node, telemetry.at_s, now_s))
        return tuple(failures)

    def is_new(self, detour: Detour) -> bool:
        known = self.detours.get(detour.key)
        return known is None or known.at_s < detour.at_s

    def runs(self) -> tuple[Run, ...]:
        return tuple(Run(output, end_s, self.starts_s.get(output)) for output, end_s in self.ends_s.items())


def _pieces_in(holdings: Iterable[Holding]) -> frozenset[tuple[Output, int]]:
    return frozenset([(holding.output, piece) for holding in holdings for piece in holding.pieces])
