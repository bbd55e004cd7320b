"""All that has been reported of one job, by satellites and by stations.

The reports are kept in memory only. A new leader sends every command again, and rebuilds them from the answers.
That does not do for *verdicts*, which are cloudy looks and errors that may pass. A satellite forgets those when it
restarts, and no plan need use it again. So they are written to the job's entry in the records.
"""

import math
from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from overfly.ground.estimation.fleet_state import FleetState
from overfly.ground.network.messages import StationReport
from overfly.model.messages import Detour, DetourKey, Holding, Report, Run, StepError, Telemetry
from overfly.model.plan import Output, Task

TRIES = 8
"""A job fails once so many attempts at one step have met an error that may pass. Several nodes may share a host."""
_TRIES_SAVED = 8 * TRIES

_REPEATS_MISSED = 2.5
"""A station's report expires once it should have been repeated this many times."""


class SatelliteReport(NamedTuple):
    at_s: float
    boot_s: float
    held: dict[Output, dict[int, float]]
    """The pieces that the satellite holds, and when each was first reported."""
    behind: dict[Output, float]
    """The steps that are behind their slots through no failure of the satellite, each with its real or expected end."""
    sending: dict[tuple[Output, int], float]
    """The pieces that wait there on a detour, by output and number, and when each should arrive."""
    backing: frozenset[tuple[Output, int]] = frozenset()
    """The pieces that it must keep, since relays count on them."""


@dataclass(slots=True)
class JobTelemetry:
    satellites: dict[str, SatelliteReport] = field(default_factory=dict)
    """The latest report of each satellite."""
    stations: dict[str, StationReport] = field(default_factory=dict)
    """The latest report of each station that has received pieces of the product, or spare copies of others."""
    unable: set[str] = field(default_factory=set)
    """The stations that have had the whole product, and seemed unable to read it."""
    stranded: set[str] = field(default_factory=set)
    """The stations from which the product has got no further. It is still asked for, but no plan counts on them."""
    ends_s: dict[Output, float] = field(default_factory=dict)
    """The actual or expected end time of each step execution that has been reported as started."""
    made: set[Output] = field(default_factory=set)
    saved: set[Output] = field(default_factory=set)
    freed: dict[str, dict[Output, set[int]]] = field(default_factory=dict)
    """The pieces that each satellite was told to delete, unless it has reported them or been sent them since."""
    _freeing_until_s: dict[str, float] = field(default_factory=dict)
    """Until this time, a satellite's reports may list pieces only because the order to delete them has not come yet."""
    oversize_mb: dict[str, float] = field(default_factory=dict)
    """The size of each step's output that has turned out larger than declared."""
    cut_short_s: dict[str, float] = field(default_factory=dict)
    """The longest that each slow step had run when a battery cut it short."""
    dropped: set[Output] = field(default_factory=set)
    """The attempts that will never run."""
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
    due_s: float = math.inf
    """The job's deadline. A piece that is overdue is not taken for slow beyond that."""

    def add(self, telemetry: Telemetry, report: Report) -> bool:
        """Take in a satellite's report. Return False, and ignore it, if a later one has overtaken it."""
        last = self.satellites.get(telemetry.node)
        if last is not None and last.at_s >= telemetry.at_s:
            return False
        held = {}
        for holding in report.held:
            before = last.held.get(holding.output, {}) if last else {}
            freed = self.freed_at(telemetry.node, holding.output)
            if freed and telemetry.at_s > self._freeing_until_s[telemetry.node]:
                freed.difference_update(holding.pieces)
            if pieces := {i: before.get(i, telemetry.at_s) for i in holding.pieces if i not in freed}:
                held[holding.output] = pieces
        behind = {run.output: run.end_s for run in report.behind}
        self.satellites[telemetry.node] = SatelliteReport(
            telemetry.at_s,
            telemetry.boot_s,
            held,
            behind,
            {(s.output, s.piece): s.arrival_s for s in report.sending},
            frozenset((holding.output, i) for holding in report.backing for i in holding.pieces),
        )
        self.ends_s.update((run.output, run.end_s) for run in report.runs)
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
            self.failed.update(() if detour.is_late else detour.about)
            if self.is_new(detour):
                self.detours[detour.key] = detour
        return True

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

    def free(self, node: str, holdings: Iterable[Holding], by_s: float) -> None:
        """Note that a satellite has been told to delete these pieces by `by_s`, so that nothing counts on them."""
        held, self._freeing_until_s[node] = self.satellites[node].held, by_s
        for holding in holdings:
            self.freed.setdefault(node, {}).setdefault(holding.output, set()).update(holding.pieces)
            held[holding.output] = {i: s for i, s in held[holding.output].items() if i not in holding.pieces}
            if not held[holding.output]:
                del held[holding.output]

    def freed_at(self, node: str, output: Output) -> set[int]:
        return self.freed.get(node, {}).get(output, set())

    def unanswered(self, nodes: Iterable[str]) -> dict[str, frozenset[str]]:
        """Return those of `nodes` that have been sent commands and have never reported, each with their carriers."""
        every: tuple[Mapping[str, Iterable[str]], ...] = (self.inherited_paths, *self.command_paths.values())
        silent = (node for node in nodes if node not in self.satellites)
        carriers = {
            node: frozenset[str]().union(*(paths.get(node, ()) for paths in every)) for node in silent
        }
        return {node: nodes for node, nodes in carriers.items() if nodes}

    def is_new(self, detour: Detour) -> bool:
        known = self.detours.get(detour.key)
        return known is None or known.at_s < detour.at_s

    def holders(self, state: FleetState, task: Task) -> int:
        """Return how many working nodes have reported the piece of the task's output that has the fewest holders."""
        detector, counts = state.detector, Counter[int]()
        for node, report in self.satellites.items():
            if (
                task.output in report.held
                and node not in detector.down
                and report.boot_s >= detector.boot_s(node)
            ):
                counts.update(report.held[task.output].keys())
        return min(counts[piece] for piece in state.fleet.artifact(task.size_mb).pieces)

    def runs(self) -> tuple[Run, ...]:
        return tuple(Run(output, end_s) for output, end_s in self.ends_s.items())

    def on_ground(self, state: FleetState, *, with_stranded: bool = False) -> dict[Output, set[int]]:
        """Return the pieces of each output that stations have reported holding, in reports that have not expired."""
        pieces: dict[Output, set[int]] = {}
        read_s = state.read_s if self.stations else state.now_s
        for report in self.stations.values():
            if report.station in self.stranded and not with_stranded:
                continue
            if report.at_s >= read_s - state.wall(_REPEATS_MISSED * report.repeat_wall_s):
                for held in (*(Holding(a.output, a.pieces) for a in report.arrivals), *report.spares):
                    pieces.setdefault(held.output, set()).update(held.pieces)
        return pieces

    def is_product_on_ground(self, state: FleetState) -> bool:
        """Return whether the stations together hold all pieces of one attempt at the product."""
        pieces = self.on_ground(state, with_stranded=True)
        arrivals = (arrival for report in self.stations.values() for arrival in report.arrivals)
        return any(len(pieces.get(arrival.output, ())) == arrival.count for arrival in arrivals)
