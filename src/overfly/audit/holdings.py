"""Replays `stored`, `kept` and `released` events to find which nodes held each byte of an output, and when.

Pieces may be of any size, so an output is cut into *parts* at every piece boundary that an event names. A copy counts
as destroyed when its disk is erased, when its node is killed for good, when a restarted node does not find it, or
when it is released as corrupt. A copy that is `set_aside` counts as released for that reason until it is `read_again`,
but it still takes room.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Literal

from msgspec import Struct

from overfly.audit.context import Audit
from overfly.audit.events import Kept, Output, PieceEvent, ReadAgain, Released, SetAside
from overfly.audit.job_log import JobLog
from overfly.audit.tolerance import SIZE_MB, SKEW_S
from overfly.audit.verdict import Rule

LOSS_NOTICE_S = 3600
"""How long after a copy is lost a station is assumed to know of the loss.

Any node knows of a loss once it has logged it, or has received a command from a repair that was about it. A
satellite hears nothing except through contacts, so no time limit applies to it.
"""


class Holding(Struct, gc=False):
    """An unbroken interval in which one node held one `Part`, which is a byte range of an output."""

    node: str
    from_s: float
    life: int
    until_s: float = math.inf
    end: Literal["held", "released", "destroyed"] = "held"
    is_aside: bool = False
    was_found: bool = False
    """Whether the copy is known from a `kept`, and not from a `stored`."""


class Part(Struct, gc=False):
    """A byte range of an output that lies between two piece boundaries, and so is always stored or released whole."""

    offset_mb: float
    size_mb: float
    holdings: list[Holding]
    """The intervals in which nodes held this byte range, sorted by their start."""
    aside: list[Holding] = []
    """The intervals in which nodes had it on their disks, but could not use it."""

    def __str__(self) -> str:
        return f"MB {self.offset_mb:.2f} to {self.offset_mb + self.size_mb:.2f}"

    def holders(self, time_s: float) -> set[str]:
        return {h.node for h in self.holdings if h.from_s <= time_s < h.until_s}

    def doubled_s(self) -> float:
        """Return when the part first had two holders."""
        reach_s = -math.inf
        for holding in self.holdings:
            if holding.from_s <= reach_s:
                return holding.from_s
            reach_s = holding.until_s
        return math.inf


class Trace:
    """The storage history of one output: its byte ranges, and which nodes held each range at what times."""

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
        """Return when the output was saved: the time by which each of its bytes had had two holders, or infinity."""
        return max(part.doubled_s() for part in self.parts)


Traces = dict[Output, Trace]


def assumed_holders(audit: Audit, part: Part, time_s: float, node: str) -> set[str]:
    """Return the nodes that `node` may believe to hold `part` at `time_s`.

    These are the real holders, and those whose copy was destroyed without `node` having heard of it yet.
    """
    holders = set()
    for holding in part.holdings:
        if holding.from_s > time_s + audit.tolerance.skew_s:
            break
        if holding.until_s > time_s or (
            holding.end == "destroyed"
            and (node not in audit.stations or time_s < holding.until_s + LOSS_NOTICE_S)
            and not any(
                holding.until_s < notice.about_s and notice.heard_s < time_s
                for notice in audit.noticed.get((node, holding.node), ())
            )
        ):
            holders.add(holding.node)
    return holders


def trace_outputs(audit: Audit, log: JobLog, sizes_mb: dict[str, float]) -> Traces:
    pieces: defaultdict[tuple[str, int], list[PieceEvent]] = defaultdict(list)
    for event in log.events:
        if isinstance(event, PieceEvent):
            pieces[event.step, event.attempt].append(event)
    traces = {}
    for step, attempt in (*pieces, *(output for output in log.made if output not in pieces)):
        traces[Output(step, attempt)] = trace = Trace(pieces[step, attempt], sizes_mb[step])
        _replay(audit, trace)
    return traces


def _replay(audit: Audit, trace: Trace) -> None:
    held: dict[tuple[str, float], tuple[Holding, PieceEvent]] = {}
    ended_s: dict[tuple[str, float], float] = {}
    for event in trace.events:
        node, life = event.node, audit.outages.life(event.node, event.t)
        if type(event) is Kept and (death := audit.outages.death(node, life - 1)) and death[1] == "dropout":
            audit.flag(Rule.OUTAGE, f"{piece_named(event)} was kept on a disk erased at {death[0]:.1f} s")
        for part in trace.parts_of(event):
            place = (node, part.offset_mb)
            holding, since = held.get(place) or (None, event)
            if holding and holding.life < life:
                if type(event) is Kept and _unbroken(audit, holding, life):
                    holding.life = life
                else:
                    _lose(audit, holding, since)
                    del held[place]
                    holding = None
            if type(event) is Kept and place in ended_s:
                if audit.outages.life(node, ended_s[place] - SKEW_S) == life:
                    audit.flag(Rule.EVENTS, f"{piece_named(event)} is `kept` without a start")
            elif type(event) is ReadAgain and not holding:
                audit.flag(Rule.EVENTS, f"{piece_named(event)} is `read_again`, but was not there")
            if holding and (type(event) is Released or holding.is_aside != (type(event) is SetAside)):
                corrupt = (event.why == "corrupt" if type(event) is Released else True) and (
                    _corrupted(audit, part.holdings, event.t) or _damaged(audit, since, event.t)
                )
                holding.until_s, holding.end = event.t, "destroyed" if corrupt else "released"
                ended_s[place] = event.t
                del held[place]
                if type(event) is SetAside:
                    part.aside.append(
                        Holding(node, event.t, life, is_aside=True, was_found=holding.was_found)
                    )
                    held[place] = part.aside[-1], since
            if place not in held and not isinstance(event, Released | SetAside):
                since = since if type(event) is ReadAgain else event
                part.holdings.append(Holding(node, event.t, life, was_found=type(since) is Kept))
                held[place] = part.holdings[-1], since
    for holding, since in held.values():
        _lose(audit, holding, since)


def _unbroken(audit: Audit, holding: Holding, life: int) -> bool:
    """Return whether the copy in `holding` stayed on its node's disk until that node's start number `life`.

    A node may be killed again before it has logged what is on its disk. A gap in the `kept` events is therefore
    accepted if every kill was a reboot. After any other fault, the data may have been missing in between.
    """
    deaths = (audit.outages.death(holding.node, earlier) for earlier in range(holding.life, life))
    return holding.life == life - 1 or all(death and death[1] == "reboot" for death in deaths)


def _lose(audit: Audit, holding: Holding, since: PieceEvent) -> None:
    """Mark `holding` as destroyed if its node was killed, since no later `kept` event shows that the copy survived.

    A copy that a plain reboot lost is flagged as a violation. `since` is the event that began the holding.
    """
    death = audit.outages.death(holding.node, holding.life)
    if death is None:
        return
    time_s, kind = death
    holding.until_s, holding.end = max(time_s, holding.from_s), "destroyed"
    restarted = audit.outages.life(holding.node, math.inf) > holding.life
    spoiled = _corrupted(audit, [holding], time_s) or _damaged(audit, since, time_s)
    if kind == "reboot" and restarted and not spoiled:
        audit.flag(Rule.DURABLE, f"{piece_named(since)} was not kept after the reboot at {time_s:.1f} s")


def _corrupted(audit: Audit, holdings: Iterable[Holding], time_s: float) -> bool:
    """Return whether a `corrupt` fault had struck any node of `holdings` by `time_s`.

    Without such a fault, a node that releases a piece as corrupt is not excused.
    """
    return any(
        outage.kind == "corrupt" and outage.begin_s <= time_s + audit.tolerance.act_s
        for holding in holdings
        for outage in audit.outages.of(holding.node)
    )


def _damaged(audit: Audit, since: PieceEvent, time_s: float) -> bool:
    """Return whether a `damage` fault before `time_s` can have struck the copy that the event `since` logged.

    Damage never spreads, so it excuses neither another node's copy nor one that was stored afterwards.
    """
    return any(
        outage.kind == "damage"
        and outage.begin_s <= time_s
        and (type(since) is Kept or since.t <= outage.begin_s + SKEW_S)
        for outage in audit.outages.of(since.node)
    )


def usable_changes(events: Iterable[object]) -> Iterator[tuple[PieceEvent, float]]:
    """Yield each event about a piece, with the MB that it adds to what its node can use, or takes from that.

    A copy that is set aside is taken off just once. `kept` adds only what had been set aside.
    """
    aside: list[SetAside] = []
    for event in (event for event in events if isinstance(event, PieceEvent)):
        named = [old for old in aside if event.covers(old)]
        aside = [old for old in aside if old not in named] + ([event] if type(event) is SetAside else [])
        aside_mb = sum(old.size_mb for old in named)
        if isinstance(event, Released | SetAside):
            if not named or event.size_mb - aside_mb > SIZE_MB:
                yield event, aside_mb - event.size_mb
        else:
            yield event, aside_mb if type(event) is Kept else event.size_mb


def piece_named(event: PieceEvent) -> str:
    span = f"MB {event.offset_mb:.2f} to {event.offset_mb + event.size_mb:.2f}"
    return f"job {event.job}: {event.output}, {span}, on {event.node} at {event.t:.1f} s,"
