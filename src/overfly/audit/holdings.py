"""Who held which bytes of an output, and when: `stored`, `kept` and `released`, replayed.

Pieces may be of any size, so an output is cut into parts at every edge that an event names. A copy is
destroyed when its disk is erased, when its node is killed for good, when a starting node does not find it,
or when it goes as corrupt.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import pairwise
from typing import Literal

from msgspec import Struct

from overfly.audit.case import Case
from overfly.audit.events import Kept, Output, PieceEvent, Released
from overfly.audit.job_log import JobLog
from overfly.audit.tolerance import SIZE_MB, SKEW_S
from overfly.audit.verdict import Rule

WORD_OF_LOSS_S = 3600
"""Word of a loss has reached a node once it says so, or takes in an order from a repair that was about that loss.
A station has it after this long in any case.

A satellite hears nothing but what crosses its contacts, so for it no time is long enough.
"""


class Holding(Struct, gc=False):
    """One node's unbroken hold on one part."""

    node: str
    from_s: float
    life: int
    until_s: float = math.inf
    end: Literal["held", "released", "destroyed"] = "held"


class Part(Struct, gc=False):
    offset_mb: float
    size_mb: float
    holdings: list[Holding]
    """In order of their start."""

    def __str__(self) -> str:
        return f"MB {self.offset_mb:.2f} to {self.offset_mb + self.size_mb:.2f}"

    def holders(self, time_s: float) -> set[str]:
        return {h.node for h in self.holdings if h.from_s <= time_s < h.until_s}

    def doubled_s(self) -> float:
        """When it first had two holders."""
        reach_s = -math.inf
        for holding in self.holdings:
            if holding.from_s <= reach_s:
                return holding.from_s
            reach_s = holding.until_s
        return math.inf


class Trace:
    """The parts of one output."""

    def __init__(self, events: list[PieceEvent], size_mb: float) -> None:
        self.events = events
        pieces = {(event.offset_mb, event.size_mb) for event in events}
        snap_mb = min(SIZE_MB, min((size for _, size in pieces), default=SIZE_MB) / 4)
        edges = [0.0]
        edge_at = {}
        for value in sorted({edge for offset, size in pieces for edge in (offset, offset + size)}):
            if value - edges[-1] > snap_mb:
                edges.append(value)
            edge_at[value] = len(edges) - 1
        if size_mb - edges[-1] > SIZE_MB or len(edges) == 1:
            edges.append(size_mb)
        self.parts = [Part(low, high - low, []) for low, high in pairwise(edges)]
        self._spans = {(at, size): self.parts[edge_at[at] : edge_at[at + size]] for at, size in pieces}

    def parts_of(self, piece: PieceEvent) -> list[Part]:
        return self._spans[piece.offset_mb, piece.size_mb]

    def saved_s(self) -> float:
        """When the last of its bytes got a second holder."""
        return max(part.doubled_s() for part in self.parts)


Traces = dict[Output, Trace]


def believed_holders(case: Case, part: Part, time_s: float, believer: str) -> set[str]:
    """The holders, and those whose copy is destroyed without word of it having reached `believer`."""
    holders = set()
    for holding in part.holdings:
        if holding.from_s > time_s + SKEW_S:
            break
        if holding.until_s > time_s or (
            holding.end == "destroyed"
            and (believer not in case.stations or time_s < holding.until_s + WORD_OF_LOSS_S)
            and not any(
                holding.until_s < word.dated_s and word.heard_s < time_s
                for word in case.noticed.get((believer, holding.node), ())
            )
        ):
            holders.add(holding.node)
    return holders


def trace_outputs(case: Case, log: JobLog, sizes_mb: dict[str, float]) -> Traces:
    pieces: defaultdict[tuple[str, int], list[PieceEvent]] = defaultdict(list)
    for event in log.events:
        if isinstance(event, PieceEvent):
            pieces[event.step, event.attempt].append(event)
    traces = {}
    for step, attempt in (*pieces, *(output for output in log.made if output not in pieces)):
        traces[Output(step, attempt)] = trace = Trace(pieces[step, attempt], sizes_mb[step])
        _replay(case, trace)
    return traces


def _replay(case: Case, trace: Trace) -> None:
    held: dict[tuple[str, float], tuple[Holding, PieceEvent]] = {}
    for event in trace.events:
        node, life = event.node, case.outages.life(event.node, event.t)
        if type(event) is Kept and (death := case.outages.death(node, life - 1)) and death[1] == "dropout":
            case.flag(Rule.OUTAGE, f"{piece_named(event)} was kept on a disk erased at {death[0]:.1f} s")
        for part in trace.parts_of(event):
            place = (node, part.offset_mb)
            holding, since = held.get(place) or (None, event)
            if holding and holding.life < life:
                if type(event) is Kept and _unbroken(case, holding, life):
                    holding.life = life
                else:
                    _lose(case, holding, since)
                    del held[place]
                    holding = None
            if type(event) is not Released:
                if not holding:
                    part.holdings.append(Holding(node, event.t, life))
                    held[place] = part.holdings[-1], event
            elif holding:
                corrupt = event.why == "corrupt" and _corrupted(case, part.holdings, event.t)
                holding.until_s, holding.end = event.t, "destroyed" if corrupt else "released"
                del held[place]
    for holding, since in held.values():
        _lose(case, holding, since)


def _unbroken(case: Case, holding: Holding, life: int) -> bool:
    """A node may be killed again before it has listed its disk. A rollback may bring back what was gone."""
    deaths = (case.outages.death(holding.node, earlier) for earlier in range(holding.life, life))
    return holding.life == life - 1 or all(death and death[1] == "reboot" for death in deaths)


def _lose(case: Case, holding: Holding, since: PieceEvent) -> None:
    """End a holding that no later life of its node has taken up, if that life has ended."""
    death = case.outages.death(holding.node, holding.life)
    if death is None:
        return
    time_s, kind = death
    holding.until_s, holding.end = max(time_s, holding.from_s), "destroyed"
    restarted = case.outages.life(holding.node, math.inf) > holding.life
    if kind == "reboot" and restarted and not _corrupted(case, [holding], time_s):
        case.flag(Rule.DURABLE, f"{piece_named(since)} was not kept after the reboot at {time_s:.1f} s")


def _corrupted(case: Case, holdings: Iterable[Holding], time_s: float) -> bool:
    """Whether bytes can have flipped by then. Saying `corrupt` is no excuse otherwise."""
    return any(
        outage.kind in ("corrupt", "damage") and outage.begin_s <= time_s + case.tolerance.act_s
        for holding in holdings
        for outage in case.outages.of(holding.node)
    )


def piece_named(event: PieceEvent) -> str:
    span = f"MB {event.offset_mb:.2f} to {event.offset_mb + event.size_mb:.2f}"
    return f"job {event.job}: {event.output}, {span}, on {event.node} at {event.t:.1f} s,"
