"""A plan in the making. All that it places is booked on trial, and can be taken back to any mark."""

from collections.abc import Iterable, Sequence
from itertools import groupby
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from overfly.planning.prices import cost_s
from overfly.planning.search import Network
from overfly.planning.shipping import BEGINS, ENDS, LOT, RECEIVER, ship
from overfly.planning.situation import Situation
from overfly.planning.survey import LINKS, PASSES, PROCESSORS, STORAGE
from overfly.planning.timeline import (
    END,
    FLAGS,
    NEVER,
    START,
    TO_THE_END,
    Ints,
    Rows,
    apply,
    book_first_gap,
    try_book,
    try_book_all,
    undo,
)
from overfly.planning.work import Holders, Shape


class Run(NamedTuple):
    step: str
    node: int
    start_s: int
    end_s: int
    look_end_s: int = 0
    working_rows: range = range(0)
    """For a capture: the bookings that hold its strand's working outputs, if they are held to the end."""


class Sending(NamedTuple):
    """Pieces of one output on their way, in lots."""

    step: str
    lots: list[Sequence[int]]
    hops: Ints
    arrival_s: int

    def routes(self) -> list[list[list[int]]]:
        """For each lot, its hops."""
        return [list(hops) for _, hops in groupby(self.hops.tolist(), itemgetter(LOT))]

    def saved_s(self) -> int:
        """When the last lot has made its first hop."""
        return max(route[0][ENDS] for route in self.routes())


class Mark(NamedTuple):
    rows: int
    runs: int
    sendings: int


class Sketch(NamedTuple):
    """What a draft gained since a mark, kept aside while others are tried."""

    rows: Rows
    runs: list[Run]
    sendings: list[Sending]


class Draft:
    def __init__(self, situation: Situation, shape: Shape, net: Network, limit_s: int, headroom: int) -> None:
        self.situation, self.shape, self.net = situation, shape, net
        self.books = situation.ledger.books._replace(headroom=headroom)
        self.limit_s = limit_s
        """Nothing is placed after this."""
        self.hold_until_s = limit_s + situation.linger_s
        """How long copies are held, until the delivery is known."""
        self.runs: list[Run] = []
        self.sendings: list[Sending] = []
        self.shortages = np.zeros(PASSES + 1, np.int64)

    def mark(self) -> Mark:
        return Mark(int(self.books.length[0]), len(self.runs), len(self.sendings))

    def undo(self, mark: Mark) -> None:
        undo(self.books, mark.rows)
        del self.runs[mark.runs :], self.sendings[mark.sendings :]

    def since(self, mark: Mark) -> Sketch:
        rows = self.books.journal[mark.rows : self.books.length[0]].copy()
        return Sketch(rows, self.runs[mark.runs :], self.sendings[mark.sendings :])

    def redo(self, sketch: Sketch) -> None:
        fitted = try_book_all(self.books, sketch.rows)
        assert fitted, "a sketch is redone only on the draft that it was made on"
        self.runs += sketch.runs
        self.sendings += sketch.sendings

    def capture(self, step: str, node: int, from_s: int, until_s: int) -> Run | None:
        slot_s = self.shape.slot_s[step]
        start_s = book_first_gap(self.books, self.situation.ledger.camera(node), from_s, slot_s, until_s)
        if start_s == NEVER:
            return None
        self.runs.append(Run(step, node, start_s, start_s + slot_s, until_s))
        return self.runs[-1]

    def compute(self, steps: Iterable[str], node: int, here_s: dict[str, int]) -> bool:
        """Books steps in turn. `here_s` tells from when inputs are at the node, and gains their outputs."""
        lane, ordered_s = self.situation.ledger.processor(node), int(self.situation.ordered_s[node])
        for step in steps:
            from_s = max(ordered_s, *(here_s[name] for name in self.shape.job.step[step].inputs))
            slot_s = self.shape.slot_s[step]
            start_s = book_first_gap(self.books, lane, from_s, slot_s, self.limit_s)
            if start_s == NEVER:
                self.shortages[PROCESSORS] += 1
                return False
            here_s[step] = start_s + slot_s
            self.runs.append(Run(step, node, start_s, start_s + slot_s))
        return True

    def hold(self, node: int, size_mb: float, start_s: int, end_s: int | None = None) -> bool:
        """Books storage: to the job's end, unless another end is given."""
        flags, end_s = (TO_THE_END, self.hold_until_s) if end_s is None else (0, end_s)
        if try_book(self.books, node, start_s, max(end_s, start_s + 1), self.situation.parts(size_mb), flags):
            return True
        self.shortages[STORAGE] += 1
        return False

    def hold_from(self, row: int, start_s: int) -> None:
        """Lets a store's booking begin later."""
        rows = self.books.journal[row : row + 1]
        apply(self.books, rows, -1)
        rows[0, START] = min(max(rows[0, START], start_s), rows[0, END] - 1)
        apply(self.books, rows, 1)

    def hold_to(self, delivery_s: int, mark: Mark) -> bool:
        """Sees to it that what was held to the job's end since the mark lasts for this delivery."""
        until_s = max(delivery_s, self.situation.now_s) + self.situation.linger_s
        if until_s <= self.hold_until_s:
            return True
        rows = self.since(mark).rows
        rows[rows[:, FLAGS] & TO_THE_END > 0, END] = self.hold_until_s = until_s
        undo(self.books, mark.rows)
        if try_book_all(self.books, rows):
            return True
        self.shortages[STORAGE] += 1
        return False

    def lots(self, step: str, pieces: Sequence[int]) -> tuple[list[Sequence[int]], NDArray[np.float64]]:
        piece_mb = self.shape.size_mb[step] / len(self.shape.pieces[step])
        each = max(1, int(self.situation.lot_mb / max(piece_mb, 1e-6)))
        lots = [pieces[i : i + each] for i in range(0, len(pieces), each)]
        return lots, np.array([len(lot) * piece_mb for lot in lots])

    def sources(self, holders: Holders) -> tuple[Ints, Ints]:
        """The holders, and when each could begin to send."""
        guard_s, ordered_s = self.situation.hop_guard_s, self.situation.ordered_s
        ready_s = [max(since_s + guard_s, ordered_s[node]) for node, since_s in holders.items()]
        return np.array(list(holders), np.int64), np.array(ready_s, np.int64)

    def send(
        self,
        step: str,
        pieces: Sequence[int],
        holders: Holders,
        goal: int,
        enough_s: int = 0,
        by_s: int = NEVER,
    ) -> Sending | None:
        """Ships pieces from whichever holder is best. To arrive before `enough_s` gains nothing."""
        lots, lots_mb = self.lots(step, pieces)
        sources, ready_s = self.sources(holders)
        by_s = min(by_s, self.limit_s)
        hops = ship(self.net, self.books, sources, ready_s, goal, lots_mb, enough_s, by_s, self.hold_until_s)
        if not len(hops):
            self.shortages[PASSES if goal == self.situation.ground else LINKS] += 1
            return None
        self.sendings.append(Sending(step, lots, hops, int(hops[:, ENDS].max())))
        return self.sendings[-1]

    def tolls_s(self, mark: Mark) -> float:
        """For the links and processors booked since the mark."""
        net, steps = self.net, (run for run in self.runs[mark.runs :] if not run.look_end_s)
        air_s = sum(int((s.hops[:, ENDS] - s.hops[:, BEGINS]).sum()) for s in self.sendings[mark.sendings :])
        priced_s = sum(cost_s(net.prices, run.node, run.start_s, run.end_s) for run in steps)
        return net.air_toll * air_s + net.processor_toll * priced_s

    def holders(self, stock: dict[str, list[Holders]]) -> dict[str, list[Holders]]:
        """By step and piece: the stock, and all that this draft makes or brings to rest."""
        held = {step: [dict(holders) for holders in pieces] for step, pieces in stock.items()}
        for run in self.runs:
            held[run.step] = [{run.node: run.end_s} for _ in self.shape.pieces[run.step]]
        for sending in self.sendings:
            for lot, (*_, hop) in zip(sending.lots, sending.routes(), strict=True):
                for piece in lot:
                    held[sending.step][piece][min(hop[RECEIVER], self.situation.ground)] = hop[ENDS]
        return held


def alike(pieces: list[Holders], wanted: Iterable[int]) -> list[tuple[list[int], Holders]]:
    """Groups the wanted pieces by their holders, and by when those have them, soonest first."""
    groups: dict[tuple[tuple[int, int], ...], list[int]] = {}
    for piece in wanted:
        groups.setdefault(tuple(sorted(pieces[piece].items())), []).append(piece)
    ordered = sorted(groups, key=lambda holders: min(since_s for _, since_s in holders))
    return [(groups[holders], dict(holders)) for holders in ordered]
