"""All that has been heard of one job, from orbit and from the stations. It is never stored: a new leader asks."""

from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from overfly.ground.network.notes import Landed
from overfly.model.job import Delivery
from overfly.model.messages import Bulletin, Detour, DetourKey, Report, Run
from overfly.model.plan import Output


class Heard(NamedTuple):
    at_s: float
    boot_s: float
    held: dict[Output, dict[int, float]]
    """Its pieces, and when each was first reported."""


@dataclass(slots=True)
class News:
    heard: dict[str, Heard] = field(default_factory=dict)
    """Each satellite's latest report."""
    ends_s: dict[Output, float] = field(default_factory=dict)
    """When each execution that has begun did end, or will."""
    made: set[Output] = field(default_factory=set)
    saved: set[Output] = field(default_factory=set)
    freed: set[Output] = field(default_factory=set)
    """Outputs that are no longer needed, and that a crowded holder was told to free."""
    dropped: set[Output] = field(default_factory=set)
    detours: dict[DetourKey, Detour] = field(default_factory=dict)
    missed: set[str] = field(default_factory=set)
    """The ends of every contact that a piece has missed. One miss leads to others, and it is the first that tells."""
    errors: dict[Output, str] = field(default_factory=dict)
    landed: dict[str, Landed] = field(default_factory=dict)
    ways: dict[int, dict[str, tuple[str, ...]]] = field(default_factory=dict)
    """The nodes on the way of each order, by revision. Word of a missed look can come after the next revision."""

    def take(self, bulletin: Bulletin, report: Report) -> bool:
        """False if a later report has overtaken this one."""
        last = self.heard.get(bulletin.node)
        if last is not None and last.at_s >= bulletin.at_s:
            return False
        held = {}
        for holding in report.held:
            before = last.held.get(holding.output, {}) if last else {}
            held[holding.output] = {piece: before.get(piece, bulletin.at_s) for piece in holding.pieces}
        self.heard[bulletin.node] = Heard(bulletin.at_s, bulletin.boot_s, held)
        self.ends_s.update((run.output, run.end_s) for run in report.runs)
        self.made.update(run.output for run in report.runs if run.end_s <= bulletin.at_s)
        self.saved.update(report.saved)
        self.dropped.update(report.dropped)
        self.errors.update((error.output, error.why) for error in report.errors)
        for detour in report.detours:
            self.missed.update(detour.about)
            key = detour.key
            if key not in self.detours or self.detours[key].at_s < detour.at_s:
                self.detours[key] = detour
        return True

    def runs(self) -> tuple[Run, ...]:
        return tuple(Run(output, end_s) for output, end_s in self.ends_s.items())

    def on_ground(self, since_s: float) -> dict[Output, set[int]]:
        """The pieces that stations have said they hold, since then."""
        pieces: dict[Output, set[int]] = {}
        for landed in self.landed.values():
            if landed.at_s >= since_s:
                for arrival in landed.arrivals:
                    pieces.setdefault(arrival.output, set()).update(arrival.pieces)
        return pieces

    def whole_at(self, sites: int, since_s: float, troubled_s: Callable[[str], float]) -> Delivery | None:
        """A product that this many control sites have said is whole on their disks, since then.

        One that has restarted or been found silent since it said so may have lost its disk, and must say it again.
        """
        claims = [
            a.whole
            for landed in self.landed.values()
            if landed.at_s >= max(since_s, troubled_s(landed.station))
            for a in landed.arrivals
            if a.whole
        ]
        return next((claim for claim in claims if claims.count(claim) >= sites), None)

    def is_all_down(self, since_s: float) -> bool:
        pieces = self.on_ground(since_s)
        arrivals = (arrival for landed in self.landed.values() for arrival in landed.arrivals)
        return any(len(pieces.get(arrival.output, ())) == arrival.count for arrival in arrivals)
